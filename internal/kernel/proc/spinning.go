package proc

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// A thread that waits in a loop has the same registers again and again. One that works hardly ever does.

// Pose hashes the registers that a loop can change.
func (t *Thread) Pose() uint64 {
	r := &t.Registers
	hash := r.PC
	if t.Vectors != nil {
		hash ^= xxh3.Hash(t.Vectors.Bytes)
	}
	for i := range r.X {
		hash = bits.RotateLeft64(hash^r.X[i], 27)*0x9e3779b97f4a7c15 + r.F[i]
	}
	return hash
}

// notePose comes at the end of a window, and counts it as spinning if an earlier one of its burst has ended alike.
// That finds a wait that stores, as on a lock that is taken by swapping, and one that is too short for a nap.
func (f *footprints) notePose(pose uint64) {
	place := (f.windows - 1) % windowsInBurst
	if slices.Contains(f.poses[:place], pose) {
		f.spinning++
	}
	f.poses[place] = pose
}
