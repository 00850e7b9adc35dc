package riscv

import "golang.org/x/sys/unix"

// On a virtual machine a small page costs microseconds to back, to show in a window and to take out of it, and a
// miss in the host's TLB walks two sets of tables. So a view that fills its blocks gets huge pages for them. Hosts
// seldom give those to a memory file, but will collapse a block into one if asked. That changes no byte, and so
// is done in the background, a block ahead of need.

// leastForHuge is how many frames a view must have in blocks.
const leastForHuge = 2 * blockPages

// fillsBlocks reports whether v's next block should be a huge page. Those thus at most double its memory.
func (v *View) fillsBlocks() bool {
	return v.inBlocks >= leastForHuge && 2*v.inBlocks >= len(v.blocks)*blockPages
}

// makeHuge asks for huge pages for a block that has just been taken, and for the one that will be next.
func (p *framePool) makeHuge(b *block) {
	if p.noHuge.Load() {
		return
	}
	next := p.spareBlock()
	p.spare = append(p.spare, next)
	p.collapse(b)
	p.collapse(next)
}

// collapse is for a block without frames.
func (p *framePool) collapse(b *block) {
	if b.huge || b.first >= p.inFile {
		return
	}
	b.huge = true
	for i := range blockPages {
		if !b.backed.has(i) {
			b.backed.flip(i)
			p.idle++
		}
	}
	memory := p.from(b.first)[:blockSize]
	p.collapsing.Go(func() {
		// The host collapses no block that is empty.
		if unix.Madvise(memory[:PageSize], unix.MADV_POPULATE_WRITE) == unix.EINVAL || unix.Madvise(memory, unix.MADV_COLLAPSE) == unix.EINVAL {
			p.noHuge.Store(true)
		}
	})
}
