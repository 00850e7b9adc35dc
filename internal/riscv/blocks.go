package riscv

import (
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// One call of the host's can show only frames that adjoin. So a view with many frames, or a large file, gets a block of
// the pool for each part of its addresses, and each frame lies where its address says.

const (
	blockSize  = 2 << 20
	blockPages = blockSize / PageSize
	// fewFrames is how many frames a view is given before it has blocks.
	fewFrames = 128
	// The host backs at most so many free pages of blocks, and as many as were ever in use at once.
	idleSlack = 4096
)

// A block is an aligned part of the pool.
type block struct {
	first  int // the number of its first frame
	taken  pageSet
	backed pageSet // by the host. The rest are zero
	used   pageSet // of those, the ones that may not be zero
	count  int     // of taken
	huge   bool    // the host backs it with one page
	// obstacle is the page that last kept a window from showing it whole, and so the first to look at.
	obstacle int

	// While any page is taken, it is the layout's block for these addresses over blockSize.
	layout *Layout
	at     uint64
}

// A Layout lays frames out by their addresses: those of a view, or the offsets in a file.
type Layout struct {
	pool     *framePool
	frames   int // that it has been given, up to fewFrames
	blocks   map[uint64]*block
	inBlocks int // the frames that it has there
	ofFile   bool
	large    bool // see legacy.go
}

// NewLayout is for a file that is known to be large.
func (c *Core) NewLayout() *Layout { return &Layout{pool: &c.frames, frames: fewFrames, ofFile: true} }

// A pageSet has a bit for each page of a block.
type pageSet [blockPages / 64]uint64

func (s *pageSet) has(i int) bool { return s[i/64]>>(i%64)&1 != 0 }
func (s *pageSet) flip(i int)     { s[i/64] ^= 1 << (i % 64) }

func (s *pageSet) count() (pages int) {
	for _, word := range s {
		pages += bits.OnesCount64(word)
	}
	return pages
}

var allPages = pageSet(slices.Repeat([]uint64{math.MaxUint64}, len(pageSet{})))

// blockPool is the part of a framePool that is in blocks.
type blockPool struct {
	blocks            []*block // by the number of the first frame over blockPages, or nil
	spare             []*block
	bequeathed        map[uint64]*block // by their addresses over blockSize
	refusals          int               // see restAfterRefusal
	taken, peak, idle int               // pages
	// ready gets the blocks that are being made huge ahead, and ordered counts those until they are taken from it.
	ready   chan readyBlock
	ordered int
}

// Alloc is the core's Alloc, for a frame that will be shown at addr.
func (l *Layout) Alloc(f *Frame, addr uint64, zero bool) {
	p, i := l.pool, int(addr>>PageShift%blockPages)
	if l.frames < fewFrames || !p.wantsFile {
		l.frames++
	} else if b := l.block(addr / blockSize); !b.taken.has(i) && p.mayTakeFrom(b, i) {
		p.give(f, b.first+i, p.takeFrom(b, i), zero)
		return
	}
	p.alloc(f, zero)
}

func (l *Layout) block(at uint64) *block {
	if b := l.blocks[at]; b != nil {
		return b
	}
	return l.addBlock(at, (l.isFull(at-1) || l.isFull(at+1)) && l.pool.affordsHuge(l))
}

// addBlock takes a block that is huge already, if that is wanted and there is one.
func (l *Layout) addBlock(at uint64, huge bool) (b *block) {
	if b = l.inheritBlock(at); b == nil && huge {
		b = l.pool.takeReady()
	}
	if b == nil {
		b = l.pool.spareBlock()
	}
	if l.blocks == nil {
		l.blocks = map[uint64]*block{}
	}
	b.layout, b.at, l.blocks[at] = l, at, b
	return b
}

// isDense reports that the blocks have, on average, as many frames as are backed ahead.
func (l *Layout) isDense() bool { return l.inBlocks >= len(l.blocks)*filling }

func (l *Layout) isFull(at uint64) bool {
	b := l.blocks[at]
	return b != nil && b.count >= blockPages*3/4
}

func (p *framePool) spareBlock() *block {
	if last := len(p.spare) - 1; last >= 0 {
		b := p.spare[last]
		p.spare = p.spare[:last]
		return p.reuse(b)
	}
	p.endBlock()
	p.beginBlock()
	b := &block{first: p.touched}
	p.blocks = append(append(p.blocks, make([]*block, p.touched/blockPages-len(p.blocks))...), b)
	p.touched += blockPages
	return b
}

// reuse goes before an empty block is given to a layout.
func (p *framePool) reuse(b *block) *block {
	if p.mayOverflow(b.first) {
		p.idle -= b.backed.count()
		*b = block{first: b.first}
	}
	return b
}

// blockOf returns nil for a frame that is in none.
func (p *blockPool) blockOf(f *Frame) *block {
	if i := int(f.number) / blockPages; i < len(p.blocks) {
		return p.blocks[i]
	}
	return nil
}

func (p *framePool) takeFrom(b *block, i int) (used bool) {
	if b.isFilling() && p.affordsHuge(b.layout) {
		p.makeHuge(b)
	}
	if !b.backed.has(i) {
		if p.idle > p.peak+idleSlack {
			p.trimBlocks()
		}
		p.back(b, i)
	}
	p.idle--
	if used = b.used.has(i); !used {
		b.used.flip(i)
	}
	b.taken.flip(i)
	b.count++
	b.layout.inBlocks++
	p.taken++
	p.peak = max(p.peak, p.taken)
	return used
}

var zeroRun [writeAround]byte

// back counts a free page as backed. If it goes on with a run, the host is made to back it now, with the
// next few: by a write to the file, which costs a third less than a fault for each.
func (p *framePool) back(b *block, first int) {
	end := first + 1
	goesOn := first == 0 && b.layout.isDense() || first > 0 && b.taken.has(first-1)
	if goesOn && b.layout.inBlocks >= blockPages/2 && p.isInFile(b.first) {
		for end%(writeAround/PageSize) != 0 && !b.backed.has(end) {
			end++
		}
		p.writeZeros(b.first+first, end-first)
	}
	for i := first; i < end; i++ {
		b.backed.flip(i)
	}
	p.idle += end - first
}

// writeZeros has the host back pages that are zero. It is short, so its call is raw. If that fails they are zero still.
func (p *framePool) writeZeros(first, count int) {
	_, _, _ = unix.RawSyscall6(unix.SYS_PWRITE64, uintptr(p.file), uintptr(unsafe.Pointer(&zeroRun)),
		uintptr(count*PageSize), uintptr(first*PageSize), 0, 0)
}

func (p *framePool) giveBack(b *block, i int) {
	b.taken.flip(i)
	p.taken--
	p.idle++
	b.layout.inBlocks--
	if b.count--; b.count == 0 {
		delete(b.layout.blocks, b.at)
		kept := p.bequeath(b)
		if b.layout = nil; kept {
			return
		}
		if p.spare = append(p.spare, b); b.huge {
			p.wipe(b)
			p.keepReady(p.worthOrdering() * 2)
		}
	}
}

// trimBlocks gives their free pages back to the host.
func (p *framePool) trimBlocks() {
	p.keepReady(0)
	for _, b := range p.blocks {
		if b == nil || b.backed == b.taken {
			continue
		}
		for i := 0; i < blockPages; i++ {
			start := i
			for i < blockPages && !b.taken.has(i) {
				i++
			}
			if i > start {
				p.discard(b.first+start, i-start)
			}
		}
		b.backed, b.used, b.huge = b.taken, b.taken, false
	}
	p.idle, p.peak = 0, p.taken
}
