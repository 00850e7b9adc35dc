package riscv

import (
	"cmp"
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Frame is a page of memory that can change. The kernel embeds it in an object of its own, and must
// not copy or move it between Alloc and Free.
type Frame struct {
	Bytes *[PageSize]byte

	code     *codePage // the addresses at which it has been executed, if the core has an engine
	rewrites uint8     // how often a store has thrown its translation away
}

// Alloc gives f a page, outside the Go heap. Without zero, the page holds anything, and the kernel must
// overwrite all of it.
func (c *Core) Alloc(f *Frame, zero bool) { *f = Frame{Bytes: c.frames.take(zero)} }

// Free takes back f's page. The kernel must flush every view that shows it before that view next runs.
func (c *Core) Free(f *Frame) {
	c.Modify(f)
	c.frames.dirty = append(c.frames.dirty, f.Bytes)
	f.Bytes = nil
}

// Modify says that the kernel is about to write to f itself.
func (c *Core) Modify(f *Frame) {
	if f.code != nil {
		c.forgetCode(f)
	}
}

const (
	chunkSize = 2 << 20 // one huge page of the host
	// smallChunks is how many chunks a core takes page by page before it asks for huge pages, so that
	// a kernel which runs little stays small.
	smallChunks = 2
	// extentSize is how much address space is reserved at once, which bounds the host's mappings.
	extentSize = 64 * chunkSize
)

// A framePool hands out pages, the most recently freed first: they are in the host's caches, and
// memory that the host has never backed is dear to touch.
type framePool struct {
	dirty   []*[PageSize]byte
	clean   []*[PageSize]byte // given back to the host, so zero
	fresh   []byte            // never used, so zero
	extents [][]byte
}

func (p *framePool) take(zero bool) (page *[PageSize]byte) {
	if n := len(p.dirty) - 1; n >= 0 {
		page, p.dirty = p.dirty[n], p.dirty[:n]
		if zero {
			clear(page[:])
		}
		return page
	}
	if n := len(p.clean) - 1; n >= 0 {
		page, p.clean = p.clean[n], p.clean[:n]
		return page
	}
	if len(p.fresh) == 0 {
		p.grow()
	}
	page, p.fresh = (*[PageSize]byte)(p.fresh), p.fresh[PageSize:]
	return page
}

func (p *framePool) grow() {
	extent := reserve(extentSize + chunkSize)
	p.fresh = extent[-uintptr(unsafe.Pointer(&extent[0]))%chunkSize:][:extentSize]
	huge := p.fresh
	if len(p.extents) == 0 {
		huge = huge[smallChunks*chunkSize:]
	}
	_ = unix.Madvise(huge, unix.MADV_HUGEPAGE) // only advice
	p.extents = append(p.extents, extent)
}

// trim gives the free pages back to the host.
func (p *framePool) trim() {
	if unix.Getpagesize() != PageSize {
		return
	}
	address := func(page *[PageSize]byte) uintptr { return uintptr(unsafe.Pointer(page)) }
	slices.SortFunc(p.dirty, func(a, b *[PageSize]byte) int { return cmp.Compare(address(a), address(b)) })
	for rest := p.dirty; len(rest) > 0; {
		n := 1
		for n < len(rest) && address(rest[n]) == address(rest[n-1])+PageSize {
			n++
		}
		discard(unsafe.Slice(&rest[0][0], n*PageSize))
		rest = rest[n:]
	}
	slices.Reverse(p.dirty)
	p.clean, p.dirty = append(p.clean, p.dirty...), nil
}

func (p *framePool) close() {
	for _, extent := range p.extents {
		release(extent)
	}
	*p = framePool{}
}

// reserve returns zeroed memory that the host backs as it is touched.
func reserve(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("riscv: the host refused %d bytes of address space: %v; raise ulimit -v or allow overcommit", size, err))
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // fails only if the host has no huge pages anyway
	return memory
}

// discard zeroes memory, if it can by giving it back to the host.
func discard(memory []byte) {
	if unix.Madvise(memory, unix.MADV_DONTNEED) != nil {
		clear(memory)
	}
}

func release(memory []byte) {
	if err := unix.Munmap(memory); err != nil {
		panic(fmt.Sprintf("riscv: unmapping the core's own memory: %v", err))
	}
}
