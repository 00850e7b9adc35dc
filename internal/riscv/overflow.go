package riscv

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A fault can leave a host with more guests than it has memory for, and none of them may be killed or stopped for that. So while the host
// is full, each block that the pool begins to use is put in a file on a disk, from where the host pages it in and out. No window shows those.
// Pages of other blocks that have been given back to the host are not taken again meanwhile. The host's processes may grow later, so
// blocks that are in use go there too, until it is full no longer.
//
// Invariant: the disk has room for all of such a block for as long as the pool lasts, so no store to it can fail.

// An Overflow is where frames go that the host has no memory for. It changes nothing but speed.
type Overflow interface {
	// Backs says that the host's memory has so many more bytes of a core's frames, or fewer.
	Backs(more int64)
	// Wanted reports whether frames should go there now.
	Wanted() bool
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
	// inMemory has, by number, the frames that are in use and not here: inUse of them. Backs has been told of so many bytes.
	// It is in rows, since a guest whose pages lie far apart has a block for each.
	inMemory []*[rowPages]*Frame
	inUse    int
	told     int64
	// passedOver is how many of them the last spill left, since they lie far apart.
	passedOver int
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

// note records the frame that uses a page of the host's memory, or with nil that none does any more.
func (o *overflow) note(number int, f *Frame) {
	if o.to == nil {
		return
	}
	row := number / rowPages
	for row >= len(o.inMemory) {
		o.inMemory = append(o.inMemory, make([]*[rowPages]*Frame, blockPages/rowPages)...)
	}
	if o.inMemory[row] == nil {
		o.inMemory[row] = new([rowPages]*Frame)
	}
	user := &o.inMemory[row][number%rowPages]
	if f != nil {
		o.inUse++
	} else if *user != nil {
		o.inUse--
	}
	*user = f
}

const rowPages = 16

// framesOf lists those that note has recorded in the block that begins at a page.
func (o *overflow) framesOf(first int) (frames []*Frame) {
	for _, row := range o.inMemory[first/rowPages:][:blockPages/rowPages] {
		if row != nil {
			frames = append(frames, row[:]...)
		}
	}
	return slices.DeleteFunc(frames, func(f *Frame) bool { return f == nil })
}

// tell says how many pages the host's memory has.
func (o *overflow) tell(pages int) {
	if bytes := int64(pages) * PageSize; bytes != o.told {
		o.to.Backs(bytes - o.told)
		o.told = bytes
	}
}

func (p *framePool) wantsOverflow() bool {
	o := &p.overflow
	if o.to == nil {
		return false
	}
	o.tell(min(o.inUse+p.sparePages(), p.touched-len(o.blocks)*blockPages+blockPages)) // some spare pages may be on the disk
	return o.to.Wanted()
}

// leastSpilled is how many frames a block must have to be worth its room on the disk.
const leastSpilled = blockPages / 16

// shouldSpill reports that the host is full, and may have such a block in its memory.
func (p *framePool) shouldSpill() bool {
	o := &p.overflow
	o.passedOver = min(o.passedOver, o.inUse)
	return p.wantsOverflow() && o.inUse >= o.passedOver+leastSpilled
}

// spill moves blocks that are in use to the disk, the newest first. Every view must be flushed before it next runs.
func (p *framePool) spill() {
	if !p.shouldSpill() {
		return
	}
	o := &p.overflow
	p.keepReady(0)
	p.trim()
	p.endBlock()
	o.passedOver = 0
	for first := len(o.inMemory)*rowPages - blockPages; first >= 0; first -= blockPages {
		frames := o.framesOf(first)
		if len(frames) < leastSpilled {
			o.passedOver += len(frames)
			continue
		}
		if !p.mayOverflow(first, frames...) {
			break
		}
		o.unsealed = append(o.unsealed, frames...)
		for _, f := range frames {
			o.note(int(f.number), nil)
		}
	}
	trimmed := p.trimmed
	p.trimmed = numberSet{}
	for number := trimmed.takeLeast(); number >= 0; number = trimmed.takeLeast() {
		p.addTrimmed(number)
	}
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

// mayOverflow takes the first page of a block, and its frames that are in use. If it moves that to the disk it reports so, and the
// free pages are then zero. Where the disk refuses, the block stays in memory.
func (p *framePool) mayOverflow(first int, frames ...*Frame) bool {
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
	for _, f := range frames {
		(*[blockPages][PageSize]byte)(mapped)[f.number%blockPages] = *f.Bytes
	}
	if _, err := unix.MremapPtr(mapped, blockSize, unsafe.Pointer(&p.from(first)[0]), blockSize, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED); err != nil {
		_ = unix.MunmapPtr(mapped, blockSize) // a failure only wastes address space
		return false
	}
	if p.isInFile(first) {
		_ = unix.Fallocate(p.file, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, at, blockSize) // a failure only wastes memory
	}
	b := &diskBlock{of: o, start: uintptr(unsafe.Pointer(&p.from(first)[0]))}
	o.blocks[first/blockPages] = b
	diskBlocks.Store(b.start, b)
	return true
}

func (o *overflow) close() {
	o.tell(0)
	for _, b := range o.blocks {
		diskBlocks.CompareAndDelete(b.start, b) // another core may have the address by now
	}
	if o.blocks != nil {
		unix.Close(o.file)
	}
}
