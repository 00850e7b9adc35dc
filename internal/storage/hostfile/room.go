package hostfile

import "golang.org/x/sys/unix"

// BytesIn converts one of a disk's counts of blocks. Their unit is Frsize. Bsize is only the best size for a transfer, and may be far larger.
func BytesIn(disk *unix.Statfs_t, blocks uint64) uint64 { return blocks * uint64(disk.Frsize) }

// Free is how many more bytes a disk takes from an ordinary user.
func Free(disk *unix.Statfs_t) uint64 { return BytesIn(disk, disk.Bavail) }
