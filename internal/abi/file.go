package abi

import "encoding/binary"

// Flags of open, and of an open file description.
const (
	O_RDONLY    = 0
	O_WRONLY    = 1
	O_RDWR      = 2
	O_ACCMODE   = 3
	O_CREAT     = 0o100
	O_EXCL      = 0o200
	O_NOCTTY    = 0o400
	O_TRUNC     = 0o1000
	O_APPEND    = 0o2000
	O_NONBLOCK  = 0o4000
	O_DSYNC     = 0o10000
	O_ASYNC     = 0o20000
	O_DIRECT    = 0o40000
	O_LARGEFILE = 0o100000
	O_DIRECTORY = 0o200000
	O_NOFOLLOW  = 0o400000
	O_NOATIME   = 0o1000000
	O_CLOEXEC   = 0o2000000
	O_PATH      = 0o10000000
	O_TMPFILE   = 0o20200000
)

// The kinds of file, in a mode.
const (
	S_IFMT   = 0o170000
	S_IFSOCK = 0o140000
	S_IFLNK  = 0o120000
	S_IFREG  = 0o100000
	S_IFBLK  = 0o060000
	S_IFDIR  = 0o040000
	S_IFCHR  = 0o020000
	S_IFIFO  = 0o010000
)

// Where lseek counts from.
const (
	SEEK_SET = iota
	SEEK_CUR
	SEEK_END
	SEEK_DATA
	SEEK_HOLE
)

// Commands of fcntl, and its one flag of a descriptor.
const (
	F_DUPFD         = 0
	F_GETFD         = 1
	F_SETFD         = 2
	F_GETFL         = 3
	F_SETFL         = 4
	F_GETLK         = 5
	F_SETLK         = 6
	F_SETLKW        = 7
	F_SETOWN        = 8
	F_GETOWN        = 9
	F_SETSIG        = 10
	F_GETSIG        = 11
	F_SETOWN_EX     = 15
	F_GETOWN_EX     = 16
	F_OFD_GETLK     = 36
	F_OFD_SETLK     = 37
	F_OFD_SETLKW    = 38
	F_DUPFD_QUERY   = 1027
	F_CREATED_QUERY = 1028
	F_DUPFD_CLOEXEC = 1030
	F_SETPIPE_SZ    = 1031
	F_GETPIPE_SZ    = 1032
	F_ADD_SEALS     = 1033
	F_GET_SEALS     = 1034
	F_GET_RW_HINT   = 1035
	F_SET_RW_HINT   = 1036

	FD_CLOEXEC = 1
)

// RWH_WRITE_LIFE_EXTREME is the greatest hint of F_SET_RW_HINT.
const RWH_WRITE_LIFE_EXTREME = 5

// Commands of ioctl that are not for one kind of file.
const (
	FIONREAD = 0x541b

	FS_IOC_FIEMAP = 0xc020660b
	FIONBIO       = 0x5421
	FIOASYNC      = 0x5452
	FIONCLEX      = 0x5450
	FIOCLEX       = 0x5451
)

// Flags of close_range.
const (
	CLOSE_RANGE_UNSHARE = 2
	CLOSE_RANGE_CLOEXEC = 4
)

// Flags of preadv2 and pwritev2.
const (
	RWF_HIPRI = 1 << iota
	RWF_DSYNC
	RWF_SYNC
	RWF_NOWAIT
	RWF_APPEND
)

// Flags of splice. SPLICE_F_NONBLOCK makes it treat its pipe as non-blocking, and the others are hints.
const (
	SPLICE_F_NONBLOCK = 2
	SPLICE_F_ALL      = 0xf
)

// Limits of one read or write.
const (
	IOV_MAX      = 1024
	MAX_RW_COUNT = 0x7ffff000
)

// PIPE_BUF is the most that can be written to a pipe with no risk of being split.
const PIPE_BUF = 4096

// Stat is what struct stat says. Times are in Unix nanoseconds.
type Stat struct {
	Dev, Ino            uint64
	Mode, Nlink         uint32
	UID, GID            uint32
	Rdev                uint64
	Size                int64
	Atime, Mtime, Ctime int64
	Far                 FarTimes
	// Holes is how many whole blocks take no room.
	Holes int64
}

// BlockSize is every file's st_blksize.
const BlockSize = 4096

// Blocks is st_blocks.
func (s *Stat) Blocks() int64 { return ((s.Size+BlockSize-1)/BlockSize - s.Holes) * (BlockSize / 512) }

// Bytes lays it out as struct stat.
func (s *Stat) Bytes() []byte {
	b, le := make([]byte, 128), binary.LittleEndian
	le.PutUint64(b[0:], s.Dev)
	le.PutUint64(b[8:], s.Ino)
	le.PutUint32(b[16:], s.Mode)
	le.PutUint32(b[20:], s.Nlink)
	le.PutUint32(b[24:], s.UID)
	le.PutUint32(b[28:], s.GID)
	le.PutUint64(b[32:], s.Rdev)
	le.PutUint64(b[48:], uint64(s.Size))
	le.PutUint32(b[56:], BlockSize)
	le.PutUint64(b[64:], uint64(s.Blocks()))
	for i, t := range [...]Timespec{JoinTime(s.Atime, s.Far.Atime), JoinTime(s.Mtime, s.Far.Mtime), NewTimespec(s.Ctime)} {
		le.PutUint64(b[72+16*i:], uint64(t.Sec))
		le.PutUint64(b[80+16*i:], uint64(t.Nsec))
	}
	return b
}

// RNDGETENTCNT asks a random device for its entropy, which Linux has long said is always EntropyBits.
const (
	RNDGETENTCNT = 0x80045200
	EntropyBits  = 256
)

// Owner is struct f_owner_ex: who is signalled when a file becomes ready.
type Owner struct{ Kind, ID int32 }

// Kinds of Owner.
const (
	F_OWNER_TID = iota
	F_OWNER_PID
	F_OWNER_PGRP
)
