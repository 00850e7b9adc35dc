package riscv

import (
	"fmt"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Frame is a page of memory that can change. The kernel embeds it in an object of its own, and must
// not copy or move it between Alloc and Free.
type Frame struct {
	Bytes *[PageSize]byte

	code     *codePage // the addresses at which it has been executed, if the core has an engine
	copy     *textCopy // what it has been copied into
	number   uint32    // in the pool
	rewrites uint8     // how often a store has thrown its translation away
	exposed  bool      // a window may let the guest store to it
	sealed   bool      // see seal.go
}

// Alloc gives f a page, outside the Go heap. Without zero, the page holds anything, and the kernel must
// overwrite all of it.
func (c *Core) Alloc(f *Frame, zero bool) { c.frames.alloc(f, zero) }

func (p *framePool) alloc(f *Frame, zero bool) {
	number, used := p.take()
	p.give(f, number, used, zero)
}

func (p *framePool) give(f *Frame, number int, used, zero bool) {
	*f = Frame{Bytes: (*[PageSize]byte)(p.from(number)), number: uint32(number)}
	if o := &p.overflow; o.has(number) {
		used, o.unsealed = true, append(o.unsealed, f) // even its zeros may have rotted
	} else {
		o.note(number, f)
	}
	if used && zero {
		clear(f.Bytes[:])
	}
}

// Free takes back f's page. The kernel must flush every view that shows it before that view next runs.
func (c *Core) Free(f *Frame) {
	c.Modify(f)
	if b := c.frames.blockOf(f); b != nil {
		c.frames.giveBack(b, int(f.number)-b.first)
	} else {
		c.frames.used.add(int(f.number))
	}
	c.frames.overflow.note(int(f.number), nil)
	f.Bytes, f.sealed = nil, false
}

// Modify says that the kernel is about to write to f itself.
func (c *Core) Modify(f *Frame) {
	if f.code != nil {
		c.forgetCode(f)
	}
	if f.copy != nil {
		c.forgetCopy(f)
	}
}

// extentPages is how much address space is reserved at once, which bounds the host's mappings.
const extentPages = 1 << 15

// A framePool hands out pages that the host has backed before any others, since those are dear to touch.
// It goes by number, so that frames which are allocated together mostly lie together, and a window can
// show them with one mapping.
type framePool struct {
	extents [][]byte
	used    numberSet // free, and holding anything
	trimmed numberSet // free, and given back to the host, so zero
	touched int       // the pages from here on have never been handed out
	blockPool
	overflow overflow

	// If the pool is to serve windows, its first pages are in a file that no other process has.
	wantsFile bool
	file      int
	inFile    int
}

func (p *framePool) take() (number int, used bool) {
	if number = p.used.takeLeast(); number >= 0 {
		return number, true
	}
	if p.trimmed.count > 0 && p.overflow.trimmed.count == 0 && p.isCrowded() {
		p.addOverflow()
	}
	if number = p.overflow.trimmed.takeLeast(); number >= 0 {
		return number, false
	}
	if number = p.trimmed.takeLeast(); number >= 0 {
		return number, false
	}
	if p.touched%blockPages == 0 {
		p.beginBlock()
	}
	p.touched++
	return p.touched - 1, false
}

// addTrimmed takes a page that is free and zero.
func (p *framePool) addTrimmed(number int) {
	if p.overflow.has(number) {
		p.overflow.trimmed.add(number)
	} else {
		p.trimmed.add(number)
	}
}

// endBlock leaves what has not been touched of the last block for later.
func (p *framePool) endBlock() {
	for ; p.touched%blockPages != 0; p.touched++ {
		p.addTrimmed(p.touched)
	}
}

// beginBlock comes before the first page of each block is touched.
func (p *framePool) beginBlock() {
	if p.touched == len(p.extents)*extentPages {
		p.grow()
	}
	p.mayOverflow(p.touched)
}

// from returns the memory from a page to the end of its extent.
func (p *framePool) from(number int) []byte {
	return p.extents[number/extentPages][number%extentPages*PageSize:]
}

func (p *framePool) grow() {
	var extent []byte
	if p.wantsFile {
		extent = p.growFile()
	}
	if extent == nil {
		p.wantsFile, extent = false, reserve(extentPages*PageSize)
	}
	p.extents = append(p.extents, extent)
}

// growFile returns nil if the host refuses.
func (p *framePool) growFile() (extent []byte) {
	var err error
	if p.inFile == 0 {
		if p.file, err = memoryFile(); err != nil {
			return nil
		}
	}
	const size = extentPages * PageSize
	end := int64(p.inFile) * PageSize
	if unix.Ftruncate(p.file, end+size) == nil {
		extent = mapAligned(p.file, end, size)
	}
	if extent != nil {
		p.inFile += extentPages
	} else if p.inFile == 0 {
		unix.Close(p.file)
	}
	return extent
}

// mapAligned maps a part of a file where the host can give it huge pages, or returns nil.
func mapAligned(file int, offset int64, size uintptr) []byte {
	room, err := unix.MmapPtr(-1, 0, nil, size+blockSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil
	}
	before := -uintptr(room) % blockSize
	start, err := unix.MmapPtr(file, offset, unsafe.Add(room, before), size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	if err != nil {
		_ = unix.MunmapPtr(room, size+blockSize) // a failure only wastes address space
		return nil
	}
	_ = unix.MunmapPtr(room, before) // likewise
	_ = unix.MunmapPtr(unsafe.Add(start, size), blockSize-before)
	return unsafe.Slice((*byte)(start), size)
}

func memoryFile() (int, error) { return unix.MemfdCreate("rookery-frames", unix.MFD_CLOEXEC) }

func (p *framePool) sparePages() int { return p.used.count + p.idle + p.ordered*blockPages }

// trim gives the free pages back to the host.
func (p *framePool) trim() {
	if unix.Getpagesize() != PageSize {
		return
	}
	for next := p.used.takeLeast(); next >= 0; {
		first, count := next, 0
		for ; next == first+count && (count == 0 || next%blockPages != 0); next = p.used.takeLeast() {
			p.addTrimmed(next)
			count++
		}
		p.discard(first, count)
	}
	p.trimBlocks()
}

// discard zeroes some pages of one block.
func (p *framePool) discard(first, count int) {
	if p.overflow.has(first) {
		clear(p.from(first)[:count*PageSize])
	} else if first < p.inFile {
		discard(p.from(first)[:count*PageSize], unix.MADV_REMOVE)
	} else {
		discard(p.from(first)[:count*PageSize], unix.MADV_DONTNEED)
	}
}

func (p *framePool) close() {
	p.keepReady(0)
	for _, extent := range p.extents {
		release(extent)
	}
	if p.inFile > 0 {
		unix.Close(p.file)
	}
	p.overflow.close()
	*p = framePool{}
}

// A numberSet is a bitmap, with a second one of the words that are not zero.
type numberSet struct {
	words, summary []uint64
	skip           int // so much of summary is zero
	count          int
}

func (s *numberSet) add(n int) {
	for n/64 >= len(s.words) {
		s.words, s.summary = append(s.words, make([]uint64, 64)...), append(s.summary, 0)
	}
	s.words[n/64] |= 1 << (n % 64)
	s.summary[n/64/64] |= 1 << (n / 64 % 64)
	s.skip, s.count = min(s.skip, n/64/64), s.count+1
}

// takeLeast returns -1 if the set is empty.
func (s *numberSet) takeLeast() int {
	for ; s.skip < len(s.summary); s.skip++ {
		if summary := &s.summary[s.skip]; *summary != 0 {
			w := s.skip*64 + bits.TrailingZeros64(*summary)
			n := w*64 + bits.TrailingZeros64(s.words[w])
			if s.words[w] &= s.words[w] - 1; s.words[w] == 0 {
				*summary &= *summary - 1
			}
			s.count--
			return n
		}
	}
	return -1
}

// reserve returns zeroed memory that the host backs as it is touched.
func reserve(size int) []byte {
	start, err := unix.MmapPtr(-1, 0, nil, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		panic(fmt.Sprintf("riscv: the host refused %d bytes of address space: %v; raise ulimit -v or allow overcommit", size, err))
	}
	memory := unsafe.Slice((*byte)(start), size)
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // fails only if the host has no huge pages anyway
	return memory
}

// discard zeroes memory, if it can by giving it back to the host with this advice.
func discard(memory []byte, advice int) {
	if unix.Madvise(memory, advice) != nil {
		clear(memory)
	}
}

func release(memory []byte) {
	if err := unix.MunmapPtr(unsafe.Pointer(&memory[0]), uintptr(len(memory))); err != nil {
		panic(fmt.Sprintf("riscv: unmapping the core's own memory: %v", err))
	}
}
