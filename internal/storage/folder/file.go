package folder

import (
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// An inode tells a file from all others that exist now. Unlike a path, it is the same through every mount and spelling.
type inode struct{ Device, Number uint64 }

// A status is what statx says of a file. The zero status stands for no file.
type status struct {
	id                    foldermsg.FileID
	version               foldermsg.Version
	mode, links, uid, gid uint32
	atime, blocks         int64
	far                   abi.FarTimes
	immutable, appendOnly bool
	mount                 uint64 // through which it was reached
	device                uint64 // as Linux numbers it now. The one in id may be from before a reboot
	rdev                  uint64
	// born is set by systems.stat.
	born foldermsg.Born
}

func (st status) inode() inode    { return inode{st.device, st.id.Inode} }
func (st status) size() int64     { return st.version.Size }
func (st status) kind() uint32    { return st.mode & unix.S_IFMT }
func (st status) perm() uint32    { return st.mode &^ unix.S_IFMT }
func (st status) exists() bool    { return st.mode != 0 }
func (st status) isDir() bool     { return st.kind() == unix.S_IFDIR }
func (st status) isRegular() bool { return st.kind() == unix.S_IFREG }
func (st status) isSymlink() bool { return st.kind() == unix.S_IFLNK }
func (st status) isDevice() bool  { return st.kind() == unix.S_IFCHR || st.kind() == unix.S_IFBLK }

// statx follows no link, and goes past the cache of a network file system. The name "" is dir itself, of any type.
func statx(dir int, name string) (status, error) {
	const flags = unix.AT_SYMLINK_NOFOLLOW | unix.AT_EMPTY_PATH | unix.AT_STATX_FORCE_SYNC
	var x unix.Statx_t
	err := retry(func() error {
		return unix.Statx(dir, name, flags, unix.STATX_BASIC_STATS|unix.STATX_BTIME|unix.STATX_MNT_ID, &x)
	})
	if err != nil {
		return status{}, err
	}
	st := status{
		id:      foldermsg.FileID{Device: unix.Mkdev(x.Dev_major, x.Dev_minor), Inode: x.Ino},
		version: foldermsg.Version{Size: int64(x.Size), Mtime: nanoseconds(x.Mtime), Ctime: nanoseconds(x.Ctime)},
		mode:    uint32(x.Mode), links: x.Nlink, uid: x.Uid, gid: x.Gid,
		atime: nanoseconds(x.Atime), blocks: int64(x.Blocks),
		immutable: x.Attributes&unix.STATX_ATTR_IMMUTABLE != 0, appendOnly: x.Attributes&unix.STATX_ATTR_APPEND != 0,
		mount: x.Mnt_id, rdev: unix.Mkdev(x.Rdev_major, x.Rdev_minor),
	}
	st.device = st.id.Device
	_, st.far.Atime = abi.SplitTime(abi.Timespec{Sec: x.Atime.Sec})
	_, st.far.Mtime = abi.SplitTime(abi.Timespec{Sec: x.Mtime.Sec})
	if x.Mask&unix.STATX_BTIME != 0 {
		st.id.Birth = nanoseconds(x.Btime)
	}
	return st, nil
}

func nanoseconds(t unix.StatxTimestamp) int64 {
	nearest, _ := abi.SplitTime(abi.Timespec{Sec: t.Sec, Nsec: int64(t.Nsec)})
	return nearest
}

// A system is what is known of a file system.
type system struct {
	// number is the Device in its files' ids.
	number     uint64
	local      bool // see hostfile.IsLocal
	keepsTimes bool // see hostfile.KeepsTimes
	keepsModes bool // with their sticky bits
	// layered says that a file gets a new time of birth when it is first changed.
	layered bool
	// plainIDs says that the chip knows its directories with no stand-in for a time of birth, as 0.2.0 did.
	plainIDs bool
	// mayFollowLinks says that dating a symbolic link may date what it leads to, as on sshfs.
	mayFollowLinks bool
}

// systems has the file systems that have been met, by device.
type systems map[uint64]system

// stat is statAt, with an id that lasts as long as the file does. Where times of birth do not, a directory's has a negative stand-in.
func (all systems) stat(dir int, name string) (status, error) {
	st, err := statAt(dir, name)
	if err != nil {
		return st, err
	}
	on, known := all[st.device]
	if !known {
		on, err = systemAt(dir, name)
		if err != nil {
			return status{}, err
		}
		on.number = st.device
		for device, other := range all {
			if other.number == st.device { // so the two exchange their numbers
				on.number = device
			}
		}
		all[st.device] = on
	}
	st.id.Device = on.number
	if on.layered {
		if st.isDir() && st.links > 1 { // overlayfs counts one link for a directory that has been copied up
			st.born = foldermsg.Born(st.id.Birth)
		}
		st.id.Birth = 0
	}
	if st.id.Birth == 0 && st.isDir() && !on.plainIDs {
		sum, err := on.handleSum(dir, name)
		if err != nil {
			return status{}, err
		}
		st.id.Birth = -int64(sum)
	}
	return st, nil
}

func (all systems) of(st status) system { return all[st.device] }

// isSameAcrossBoots reports whether two ids are of one file. A reboot may give its disk another number.
func isSameAcrossBoots(a, b foldermsg.FileID) bool {
	return a == b || a.Inode == b.Inode && a.Birth == b.Birth && a.Birth > 0
}

// keepNumber has the files of a folder keep the ids that the chip knows, if its top had another in an earlier boot.
// The top's file system must be the only one that has been met.
func (all systems) keepNumber(top *file, was foldermsg.FileID) {
	plain := top.id.Birth < 0 && was == foldermsg.FileID{Device: top.id.Device, Inode: top.id.Inode}
	if top.exists() && (plain || isSameAcrossBoots(top.id, was)) {
		on := all[top.device]
		on.number, on.plainIDs, top.id = was.Device, plain, was
		all[top.device] = on
	}
}

func systemAt(fd int, name string) (_ system, err error) {
	if name != "" {
		fd, err = openAt(fd, name, unix.O_PATH, 0)
		if err != nil {
			return system{}, err
		}
		defer unix.Close(fd)
	}
	facts, err := statfs(fd)
	return system{
		local: hostfile.IsLocal(&facts), keepsTimes: hostfile.KeepsTimes(&facts),
		keepsModes: keepsModes(&facts),
		layered:    facts.Type == unix.OVERLAYFS_SUPER_MAGIC, mayFollowLinks: facts.Type == unix.FUSE_SUPER_MAGIC,
	}, err
}

// keepsModes leaves out ZFS, where a chmod may be refused or may drop an ACL.
func keepsModes(facts *unix.Statfs_t) bool {
	switch uint32(facts.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC,
		unix.OVERLAYFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return true
	}
	return false
}

func statfs(fd int) (facts unix.Statfs_t, err error) {
	err = retry(func() error { return unix.Fstatfs(fd, &facts) })
	return facts, err
}

// A file is a descriptor opened with O_PATH, and the status that it had then. Such a descriptor keeps no program from being run,
// and opening it has no effect on a device or a FIFO.
type file struct {
	fd int
	status
	// writer is the server's open file for a guest that writes it, or nil: see writing.go. It is not closed with fd.
	writer *os.File
}

func (all systems) open(dir int, name string) (file, error) {
	fd, err := openAt(dir, name, unix.O_PATH, 0)
	if err != nil {
		return file{}, err
	}
	return all.adopt(fd)
}

// duplicate returns another descriptor of a file, with its present status.
func (all systems) duplicate(fd int) (file, error) {
	fd, err := duplicate(fd)
	if err != nil {
		return file{}, err
	}
	return all.adopt(fd)
}

func duplicate(fd int) (int, error) { return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 3) }

// adopt closes fd if it fails.
func (all systems) adopt(fd int) (file, error) {
	st, err := all.stat(fd, "")
	if err != nil {
		unix.Close(fd)
		return file{}, err
	}
	return file{fd: fd, status: st}, nil
}

// close does nothing to the zero file.
func (f file) close() {
	if f.exists() {
		unix.Close(f.fd)
	}
}

// reopen opens a regular file or a directory for I/O.
func (f file) reopen(flags int) (*os.File, error) {
	if !f.isRegular() && !f.isDir() {
		return nil, unix.EINVAL
	}
	fd, err := retryFor(func() (int, error) { return unix.Open(pathOf(f.fd), flags|unix.O_CLOEXEC, 0) })
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "the file"), nil
}

// sum names the bytes that a regular file has now.
func (f file) sum() (image.Hash, error) {
	if err := store.CheckHoles(f.size(), f.blocks); err != nil {
		return image.Hash{}, unix.EFBIG
	}
	r, err := f.reopen(unix.O_RDONLY)
	if err != nil {
		return image.Hash{}, err
	}
	defer r.Close()
	h, _, err := store.Sum(r)
	return h, err
}

func (f file) chmodLocked(perm uint32) error {
	if f.isSymlink() {
		return unix.EOPNOTSUPP
	}
	return retry(func() error { return unix.Chmod(pathOf(f.fd), perm) })
}

// touch has the file system date a file by its own clock.
func (f file) touch() error {
	return retry(func() error { return unix.UtimesNanoAt(unix.AT_FDCWD, pathOf(f.fd), nil, 0) })
}

func readLink(dir int, name string) (string, error) {
	var buf [unix.PathMax]byte
	n, err := retryFor(func() (int, error) { return unix.Readlinkat(dir, name, buf[:]) })
	return string(buf[:max(n, 0)]), err
}
