package riscv

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// The host spends about 5 µs to back, map, unmap and free a small page of a memory file, and a tenth of that for each
// page of a huge one. So a block that is going to be filled is made one huge page while it is still nearly empty, when
// there is nothing to copy, and a window shows it whole.

// BlockSize is the size and alignment of what Expect is told of.
const BlockSize = blockSize

const (
	// A view needs so many frames in blocks before any is huge, so that a small process stays small.
	leastForHuge = blockPages / 2
	// A block that nobody has announced is taken to be filling once it has so many.
	filling = writeAround / PageSize
	// The host backs at most so many free pages for the sake of huge ones, and a quarter of those in use.
	hugeSlack = 3 * blockPages
)

// Expect says that all the pages of the block at addr are about to be given frames.
func (l *Layout) Expect(addr uint64) {
	if p := l.pool; p.wantsFile && l.blocks[addr/blockSize] == nil {
		l.frames = fewFrames
		p.makeHuge(l.addBlock(addr/blockSize, true))
	}
}

// isFilling is asked before each page is taken. A large program is given so many pages at once that a few such times prove nothing.
func (b *block) isFilling() bool {
	if b.layout.large {
		return b.count > 2*filling && b.count%filling == 0
	}
	return b.count == filling
}

func (p *framePool) affordsHuge(l *Layout) bool {
	return l.large && len(l.blocks) <= mostBequeathed || l.inBlocks >= leastForHuge && p.idle <= hugeSlack+p.taken/4
}

// makeHuge leaves b as it is if the host refuses.
func (p *framePool) makeHuge(b *block) {
	if b.huge || !p.isInFile(b.first) {
		return
	}
	if p.refusals > 0 {
		p.refusals--
		return
	}
	p.backFirst(b)
	// It is raw, as a window's calls are.
	_, _, errno := unix.RawSyscall(unix.SYS_MADVISE, uintptr(unsafe.Pointer(&p.from(b.first)[0])), blockSize, unix.MADV_COLLAPSE)
	p.collapsed(b, errno == 0)
}

// backFirst goes before a collapse. That needs no setting of the host's, but a range that is not empty.
func (p *framePool) backFirst(b *block) {
	if !b.backed.has(0) {
		p.writeZeros(b.first, 1)
		b.backed.flip(0)
		p.idle++
	}
}

func (p *framePool) collapsed(b *block, ok bool) {
	if !ok {
		p.refusals = restAfterRefusal
		return
	}
	p.idle += blockPages - b.backed.count()
	b.huge, b.backed = true, allPages
}

// wipe gives an empty block back to the host. That zeroes the next huge one as cheaply as the core could clear this, and
// meanwhile other kernels can have the memory.
func (p *framePool) wipe(b *block) {
	p.discard(b.first, blockPages)
	p.idle -= b.backed.count()
	*b = block{first: b.first}
}

// restAfterRefusal is for how many blocks the host is not asked again. One that has no huge page to spare may search long for one.
const restAfterRefusal = 64
