package jit

import (
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/riscv"
)

// The C library extends a thread's heap by one mprotect for each page. To map a page costs the host three times as much as to
// change its protection. So the next few are mapped together and ahead, with no access.

// A stage is such a range, of the window's one file of frames.
//
// Invariant: the host maps all of it from that offset on, and allows no access. Whatever maps anything over a part of it ends it.
type stage struct {
	start, end uint64
	offset     int64
}

// mostStages is for as many heaps as grow at once.
const mostStages = 32

func (w *window) Stage(addr, size uint64, file int, offset int64) {
	wanted := stage{addr, addr + size, offset}
	if wanted.end > w.size || slices.ContainsFunc(w.stages, func(s stage) bool { return s.start == addr }) {
		return
	}
	for at := addr; at < wanted.end; at += riscv.PageSize {
		if w.Allows(at) != 0 {
			return
		}
	}
	done := w.change(2, func() error {
		// The host fills its page tables only for what may be accessed, and keeps them when that is taken away.
		if err := w.replace(addr, size, writable, unix.MAP_SHARED|unix.MAP_POPULATE, file, offset); err != nil {
			return err
		}
		return w.protect(addr, size, unix.PROT_NONE)
	})
	if done {
		w.stages = append(slices.Delete(w.stages, 0, len(w.stages)/mostStages), wanted)
	}
}

// takeStaged reports whether a range is the front of a stage, which it then no longer is.
func (w *window) takeStaged(addr, size uint64, offset int64) bool {
	for i := range w.stages {
		if s := &w.stages[i]; s.start == addr && s.offset == offset && addr+size <= s.end {
			if s.start, s.offset = addr+size, offset+int64(size); s.start == s.end {
				w.stages = slices.Delete(w.stages, i, i+1)
			}
			return true
		}
	}
	return false
}

func (w *window) unstage(addr, size uint64) {
	w.stages = slices.DeleteFunc(w.stages, func(s stage) bool { return s.start < addr+size && addr < s.end })
}
