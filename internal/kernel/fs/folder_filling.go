package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A job may be root on the chip while its folder's user is not. For any other user, tar, cp and rsync keep what they make writable
// until they have filled it. For root they make it read-only first. So the job that has itself made a file read-only may
// change its names and its extended attributes, as root may on Linux. What anybody else has made read-only stays protected.
//
// A caller that is not root has been refused before it comes to this.

// fillerOf is the filler of a file that is given a mode.
func (v *Volume) fillerOf(mode uint32) uint32 {
	if v.deniedBy(mode)&abi.W_OK == 0 {
		return 0
	}
	return v.Mount
}

func (in *inode) isFilledBy(v *Volume) bool {
	return in.live.filler != 0 && in.live.filler == v.Mount && in.Mode&0o200 == 0 && !in.ReadOnly && !in.Foreign
}

// isFilled is the Fills of a Target in a directory. The jobs of a sparse folder have their user's own ids.
func (f *folder) isFilled(n *node.Node, dir Ref) bool {
	in := part.Of(n).inodes.Look(dir.Inode)
	return in != nil && !f.name.Sparse && in.isFilledBy(&dir.Volume)
}
