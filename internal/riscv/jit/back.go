package jit

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// An image is written from front to back, so the host would find its memory one page after another, while every compiler
// waits. In a virtual machine that takes several times as long as the translating. So all cores ask for it first.
// It is only for speed, and any of it may fail.

// backingShare is what one call asks for.
const backingShare = 2 * hugePage

// back has the host back memory, with advice that says for which access.
func back(memory []byte, advice int) {
	inParallel(runtime.NumCPU(), len(memory)/backingShare, func(_, i int) {
		_ = unix.Madvise(memory[i*backingShare:][:backingShare], advice)
	})
}

// backFile does that for a new file that is about to be written.
func backFile(file *os.File, size int) {
	if size < 2*backingShare || file.Truncate(int64(size)) != nil {
		return
	}
	holes, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return
	}
	_ = unix.Madvise(holes, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(holes, unix.MADV_RANDOM) // or each call would read ahead into the next one's share
	back(holes, unix.MADV_POPULATE_READ)
	_ = unix.Munmap(holes)
}

// likelySize is a little less than the size of most images.
func (s *source) likelySize() (size int) {
	const growth = 4
	for _, section := range s.sections {
		size += growth * int(section.end-section.start)
	}
	return size
}
