package riscv

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// A fault can leave a host with more guests than it has memory for, and none of them may be killed or stopped for that. So while the host
// is full, each block that the pool begins to use is put in a file on a disk, from where the host pages it in and out. No window shows those.
// Pages of other blocks that have been given back to the host are not taken again meanwhile.
//
// Invariant: the disk has room for all of such a block for as long as the pool lasts, so no store to it can fail.

// An Overflow is where frames go that the host has no memory for. It changes nothing but speed.
type Overflow interface {
	// Wanted reports whether more frames should go there now, for a core that has at least so many bytes of them, of which some are there already.
	Wanted(has, onDisk int64) bool
	// Open returns the descriptor of an empty file that no other process has.
	Open() (int, error)
	// Damaged says that a frame has rotted in that file, and is about to be used.
	Damaged()
}

// SetOverflow is for a core that has no frames yet.
func (c *Core) SetOverflow(o Overflow) { c.frames.overflow.to = o }

// overflow is the part of a framePool that is on a disk.
type overflow struct {
	to     Overflow // or nil
	file   int      // unless blocks is nil
	blocks map[int]*diskBlock
	// unsealed has the frames that have been used since the last Seal.
	unsealed []*Frame
	// trimmed is the pool's, for the pages that are here. They are used first, so that the file grows no more than it must.
	trimmed numberSet
	// crowded is the last answer of Wanted, unless the disk has refused since. It holds for so many more pages.
	crowded  bool
	holdsFor int
}

func (o *overflow) has(number int) bool {
	return len(o.blocks) > 0 && o.blocks[number/blockPages] != nil
}

// isInFile reports whether a frame is in the file that windows show.
func (p *framePool) isInFile(number int) bool { return number < p.inFile && !p.overflow.has(number) }

func (p *framePool) wantsOverflow() bool {
	o := &p.overflow
	return o.to != nil && o.to.Wanted(int64(p.taken)*PageSize, min(int64(len(o.blocks))*blockSize, int64(p.taken)*PageSize))
}

// isCrowded is asked for each page that the host would have to back, in a block that cannot move because others of its pages may be in use.
func (p *framePool) isCrowded() bool {
	o := &p.overflow
	if o.holdsFor--; o.holdsFor < 0 {
		o.crowded, o.holdsFor = p.wantsOverflow(), blockPages
	}
	return o.crowded
}

// mayTakeFrom reports whether a free page of a block is to be used, or one from elsewhere.
func (p *framePool) mayTakeFrom(b *block, i int) bool {
	return b.count == 0 || b.backed.has(i) || p.overflow.has(b.first) || !p.isCrowded()
}

// addOverflow puts a new block on the disk, if that will have it, for frames that are laid out nowhere.
func (p *framePool) addOverflow() {
	p.endBlock()
	if p.overflow.trimmed.count > 0 {
		return
	}
	p.beginBlock()
	if p.overflow.crowded = p.overflow.has(p.touched); p.overflow.crowded {
		p.overflow.trimmed.add(p.touched)
		p.touched++
		p.endBlock()
	}
}

// mayOverflow takes the first page of a block that is all free. If it moves that to the disk it reports so, and the block is then all zeros.
// Where the disk refuses, the block stays in memory.
func (p *framePool) mayOverflow(first int) bool {
	o := &p.overflow
	if o.has(first) || !p.wantsOverflow() {
		return false
	}
	if o.blocks == nil {
		file, err := o.to.Open()
		if err != nil {
			return false
		}
		o.file, o.blocks = file, map[int]*diskBlock{}
	}
	at := int64(first) * PageSize
	if unix.Fallocate(o.file, 0, at, blockSize) != nil {
		return false
	}
	// A mapping that failed in place could leave a hole.
	mapped, err := unix.MmapPtr(o.file, at, nil, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	if p.isInFile(first) {
		_ = unix.Fallocate(p.file, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, blockSize) // a failure only wastes memory
	}
	if _, err := unix.MremapPtr(mapped, blockSize, unsafe.Pointer(&p.from(first)[0]), blockSize, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED); err != nil {
		_ = unix.MunmapPtr(mapped, blockSize) // a failure only wastes address space
		return false
	}
	b := &diskBlock{of: o, start: uintptr(unsafe.Pointer(&p.from(first)[0]))}
	o.blocks[first/blockPages] = b
	diskBlocks.Store(b.start, b)
	return true
}

func (o *overflow) close() {
	for _, b := range o.blocks {
		diskBlocks.CompareAndDelete(b.start, b) // another core may have the address by now
	}
	if o.blocks != nil {
		unix.Close(o.file)
	}
}
