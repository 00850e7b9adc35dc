// Package image describes immutable file trees, named by content hash. They stand for the chip's
// disk: the only thing that kernels share. This package does no I/O; image/store does.
package image

// Disk gives a kernel the immutable files.
//
// A kernel's behaviour must not depend on the host, so only CanGive may fail: a hash that is in a log
// and not on the disk is waited for, or is a panic. A call that can fail asks Node.CanRead first.
type Disk interface {
	// CanGive reports whether Content would succeed, or Tree for an index. Once it has said so, that holds while any kernel names the file.
	CanGive(Hash) bool

	// Tree returns the tree whose index has this hash, or an empty one for the zero Hash.
	Tree(Hash) *Tree

	// Content returns the bytes of a file that is not empty. They are read-only, start on a page
	// boundary and stay valid while any kernel names the file; their capacity reaches to the next page boundary, with zeros.
	// The host has to watch them for damage from then on, so Map and ReadAt are cheaper.
	Content(Hash) []byte

	// Map is Content for a caller that reads the bytes only for as long as it keeps the result.
	Map(Hash) *Mapped

	// ReadAt copies a file's bytes from an offset on, and returns how many there were.
	ReadAt(file Hash, to []byte, offset int64) int
}

// Mapped is a file that is being read in place. Its Bytes are as Disk.Content describes them.
type Mapped struct {
	Bytes  []byte
	Keeper *Keeper
}

// A Keeper stands for the mapping of a file, which the collector cannot see. That stays for as long as the Keeper is reachable.
type Keeper struct{ _ *byte } // an allocation of its own

// PageSize is the alignment of what Disk.Content returns.
const PageSize = 4096
