package hostfile

import (
	"os"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"rookery/internal/abi"
)

const zfsMagic = 0x2fc12fc1

// KeepsTimes reports whether a file system is known to move a file's ctime for each write, and for the first
// store to a mapped page, and to have no writers but this host's. That leaves out tmpfs, FUSE, and those of a network.
func KeepsTimes(system *unix.Statfs_t) bool {
	switch uint32(system.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC,
		zfsMagic, unix.OVERLAYFS_SUPER_MAGIC, unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1:
		return true
	}
	return false
}

// Nanoseconds is a file's time as the chip can hold it. One after 2262 or before 1678 becomes the nearest that fits.
func Nanoseconds(t unix.Timespec) int64 {
	nearest, beyond := abi.SplitTime(abi.Timespec{Sec: t.Sec, Nsec: t.Nsec})
	if beyond != 0 { // to the whole second, as stored stamps have it
		return nearest - t.Nsec
	}
	return nearest
}

// IsImage reports whether a file system is of a kind that a program makes whole, with whatever times it likes.
func IsImage(system *unix.Statfs_t) bool {
	return uint32(system.Type) == unix.SQUASHFS_MAGIC || uint32(system.Type) == unix.EROFS_SUPER_MAGIC_V1
}

// MountOf returns a number for the mount that has a name in an open directory, which no other mount will ever have. It is 0 before Linux 6.8.
func MountOf(dir int, name string) uint64 {
	var st unix.Statx_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.Statx(dir, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_MNT_ID_UNIQUE, &st) != nil || st.Mask&unix.STATX_MNT_ID_UNIQUE == 0 {
		return 0
	}
	return xxh3.HashSeed(boot, st.Mnt_id)
}

// ChangesWillShow reports whether it is certain that from now on a file's bytes cannot change unless its ctime
// does. The file is open for reading, on a file system that KeepsTimes.
func ChangesWillShow(fd int) bool { return AskWriters(fd).AllowWatch(fd) }

// WriteBack cleans a file's pages, so that the next store to each is a first one again. It asks for the file's
// extents, since overlayfs does not pass sync_file_range on, fsync would also wait for the disk's cache, and this
// fails where the layer is a tmpfs.
func WriteBack(fd int) bool {
	const fiemap, syncFirst = 0xc020660b, 1 // FS_IOC_FIEMAP, FIEMAP_FLAG_SYNC
	request := struct {
		start, length            uint64
		flags, mapped, wanted, _ uint32
	}{length: 1, flags: syncFirst}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), fiemap, uintptr(unsafe.Pointer(&request)))
	return errno == 0
}
