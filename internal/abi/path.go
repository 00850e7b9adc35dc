package abi

import "encoding/binary"

// Limits on names. PATH_MAX counts the final zero.
const (
	NAME_MAX = 255
	PATH_MAX = 4096
)

// AT_FDCWD stands for the working directory, in place of a descriptor.
const AT_FDCWD = -100

// Flags of the calls whose names end in "at".
const (
	AT_SYMLINK_NOFOLLOW = 0x100
	AT_REMOVEDIR        = 0x200
	AT_EACCESS          = 0x200
	AT_SYMLINK_FOLLOW   = 0x400
	AT_NO_AUTOMOUNT     = 0x800
	AT_EMPTY_PATH       = 0x1000
	AT_STATX_SYNC_TYPE  = 0x6000
)

// LinkAcrossShm is not Linux's. As all the flags of root's linkat, it lets the link enter or leave /dev/shm. Archives can have such links.
const LinkAcrossShm = 0x524b0000

// What access asks about.
const (
	X_OK = 1 << iota
	W_OK
	R_OK
)

// Bits of a mode beside the type and the permissions.
const (
	S_ISUID = 0o4000
	S_ISGID = 0o2000
	S_ISVTX = 0o1000
)

// Flags of renameat2.
const (
	RENAME_NOREPLACE = 1
	RENAME_EXCHANGE  = 2
)

// Values of tv_nsec that utimensat knows.
const (
	UTIME_NOW  = 1<<30 - 1
	UTIME_OMIT = 1<<30 - 2
)

// Modes of fallocate: to leave the length alone, and to turn a range into zeros.
const (
	FALLOC_FL_KEEP_SIZE  = 1
	FALLOC_FL_PUNCH_HOLE = 2
)

// Operations of flock.
const (
	LOCK_SH = 1 << iota
	LOCK_EX
	LOCK_NB
	LOCK_UN
)

// Types of record lock.
const (
	F_RDLCK = iota
	F_WRLCK
	F_UNLCK
)

// Flock is struct flock.
type Flock struct {
	Type, Whence int16
	_            int32
	Start, Len   int64
	PID          int32
	_            int32
}

// Flags of memfd_create.
const (
	MFD_CLOEXEC       = 1
	MFD_ALLOW_SEALING = 2
)

// Seals.
const (
	F_SEAL_SEAL = 1 << iota
	F_SEAL_SHRINK
	F_SEAL_GROW
	F_SEAL_WRITE
	F_SEAL_FUTURE_WRITE
)

// Statfs is struct statfs.
type Statfs struct {
	Type, BlockSize          int64
	Blocks, Free, Available  uint64
	Files, FreeFiles         uint64
	ID                       uint64
	NameLength, FragmentSize int64
	Flags                    int64
	_                        [4]int64
}

// Types and flags of file systems.
const (
	EROFS_SUPER_MAGIC   = 0xe0f5e1e2
	TMPFS_MAGIC         = 0x01021994
	PROC_SUPER_MAGIC    = 0x9fa0
	SYSFS_MAGIC         = 0x62656572
	NSFS_MAGIC          = 0x6e736673
	DEVPTS_SUPER_MAGIC  = 0x1cd1
	SOCKFS_MAGIC        = 0x534f434b
	ANON_INODE_FS_MAGIC = 0x09041934
	PID_FS_MAGIC        = 0x50494446
	MQUEUE_MAGIC        = 0x19800202
	PIPEFS_MAGIC        = 0x50495045

	ST_RDONLY  = 1
	ST_VALID   = 0x20
	ST_NOATIME = 0x400
)

// Device joins a major and a minor number, as makedev does.
func Device(major, minor uint32) uint64 {
	return uint64(major&^0xfff)<<32 | uint64(major&0xfff)<<8 | uint64(minor&^0xff)<<12 | uint64(minor&0xff)
}

// SplitDevice undoes Device.
func SplitDevice(device uint64) (major, minor uint32) {
	return uint32(device>>32)&^0xfff | uint32(device>>8)&0xfff, uint32(device>>12)&^0xff | uint32(device)&0xff
}

// Statx lays it out as struct statx, with the basic fields.
func (s *Stat) Statx() []byte {
	const basicStats = 0x7ff
	b, le := make([]byte, 256), binary.LittleEndian
	le.PutUint32(b[0:], basicStats)
	le.PutUint32(b[4:], BlockSize)
	le.PutUint32(b[16:], s.Nlink)
	le.PutUint32(b[20:], s.UID)
	le.PutUint32(b[24:], s.GID)
	le.PutUint16(b[28:], uint16(s.Mode))
	le.PutUint64(b[32:], s.Ino)
	le.PutUint64(b[40:], uint64(s.Size))
	le.PutUint64(b[48:], uint64(s.Blocks()))
	for i, t := range [...]Timespec{JoinTime(s.Atime, s.Far.Atime), {}, NewTimespec(s.Ctime), JoinTime(s.Mtime, s.Far.Mtime)} {
		le.PutUint64(b[64+16*i:], uint64(t.Sec))
		le.PutUint32(b[72+16*i:], uint32(t.Nsec))
	}
	for i, device := range [...]uint64{s.Rdev, s.Dev} {
		major, minor := SplitDevice(device)
		le.PutUint32(b[128+8*i:], major)
		le.PutUint32(b[132+8*i:], minor)
	}
	return b
}

// DirentSize is the length of the struct linux_dirent64 for a name.
func DirentSize(name string) int { return (19 + len(name) + 1 + 7) &^ 7 }

// AppendDirent lays out a struct linux_dirent64. mode gives the type of the file.
func AppendDirent(b []byte, inode, next uint64, mode uint32, name string) []byte {
	le, end := binary.LittleEndian, len(b)+DirentSize(name)
	b = le.AppendUint16(le.AppendUint64(le.AppendUint64(b, inode), next), uint16(DirentSize(name)))
	b = append(append(b, byte(mode>>12)), name...)
	return append(b, make([]byte, end-len(b))...)
}

// How openat2 may resolve a path.
const (
	RESOLVE_NO_XDEV = 1 << iota
	RESOLVE_NO_MAGICLINKS
	RESOLVE_NO_SYMLINKS
	RESOLVE_BENEATH
	RESOLVE_IN_ROOT
	RESOLVE_CACHED
)
