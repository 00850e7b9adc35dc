// Package image describes immutable file trees, named by content hash. They stand for the chip's
// disk: the only thing that kernels share. This package does no I/O; image/store does.
package image

// Disk gives a kernel the immutable files.
//
// A kernel's behaviour must not depend on the host, so Tree and Content never fail: a hash that is in a log
// and not on the disk is a panic, which halts the kernel with a report. A call that can fail asks Node.CanRead first.
type Disk interface {
	// CanGive reports whether Content would succeed, or Tree for an index. Once it has said so, that holds for ever.
	CanGive(Hash) bool

	// Tree returns the tree whose index has this hash, or an empty one for the zero Hash.
	Tree(Hash) *Tree

	// Content returns the bytes of a file that is not empty. They are read-only, start on a page
	// boundary and stay valid for ever; their capacity reaches to the next page boundary, with zeros.
	Content(Hash) []byte
}

// PageSize is the alignment of what Disk.Content returns.
const PageSize = 4096
