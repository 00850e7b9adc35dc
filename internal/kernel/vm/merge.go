package vm

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"rookery/internal/failpoint"
)

// What fork has shared stays shared when processes move. Most pages of a forked process are still its parent's, and
// its siblings have the same. So a kernel lists the frames that such pages came in, and gives a later arrival with the
// same bytes the same frame, as Linux's same-page merging would. It then has nothing to fill, nothing more to
// checkpoint, and nothing to compare when the process leaves again.
//
// Invariant: the list holds a reference to each of its frames, so none is ever written in place. It lets go when no
// other reference is left, so it keeps no frame alive.

// longestMerged bounds what is kept beside a frame.
const longestMerged = PageSize / 2

// merging is the record of a listed frame.
type merging struct {
	key uint64
	// A cache of diffOf the frame and base.
	base *[PageSize]byte
	diff diff
}

func (f *frame) mergeKey() uint64 {
	if f.merged == nil {
		return 0
	}
	return f.merged.key
}

// diffFrom returns diffOf the frame and base. The caller must not change it.
func (f *frame) diffFrom(base *[PageSize]byte) diff {
	if f.merged == nil {
		return diffOf(f.page(), base)
	}
	if f.merged.base != base {
		f.merged.base, f.merged.diff = base, diffOf(f.page(), base)
	}
	return f.merged.diff
}

// mergedFrame returns a reference to a frame with the bytes of a page that has moved. The key only finds a
// candidate, which is then compared in full.
func (o *Object) mergedFrame(moved movedPage, base *[PageSize]byte) *frame {
	m, key := o.memory, xxh3.HashSeed(moved.diff, moved.index)|1
	listed := m.merged[key]
	if listed != nil && bytes.Equal(listed.diffFrom(base), moved.diff) {
		if !failpoint.On(failpoint.WriteMergedFrame) {
			listed.refs++
		}
		return listed
	}
	f := o.patchedFrame(moved, base)
	if listed == nil {
		m.merged[key], f.merged = f, &merging{key, base, moved.diff}
		f.refs++
	}
	return f
}

// unmerge takes a frame off the list, with the list's reference.
func (m *Memory) unmerge(f *frame) {
	delete(m.merged, f.merged.key)
	f.merged = nil
	f.refs--
}
