package riscv

import "golang.org/x/sys/unix"

// A huge page takes the host 0.2 ms to make, and up to 3 ms on a virtual machine whose memory is backed at its first touch. That was
// a sixth of a linker's time. So a pool that is large, and growing, has a few made ahead by other threads.
//
// Invariant: a block that has been ordered is in no layout and is not spare, and the pool gives none of its memory back.

const (
	// One block is kept ready for each readyShare that are in use, up to mostReady.
	readyShare, mostReady = 16, 8
)

// A readyBlock has been collapsed, unless the host refused.
type readyBlock struct {
	*block
	ok bool
}

func (p *framePool) worthOrdering() int { return min(p.taken/blockPages/readyShare, mostReady) }

// takeReady returns a block that was ordered, or nil if none was, and orders more. To wait for one is no slower than to make one.
func (p *framePool) takeReady() (b *block) {
	if p.ordered > 0 {
		b = p.receive(<-p.ready)
	}
	for p.ordered < p.worthOrdering() && p.refusals == 0 && p.wantsFile {
		next := p.spareBlock()
		if !p.isInFile(next.first) {
			p.spare = append(p.spare, next)
			break
		}
		p.order(next)
	}
	return b
}

func (p *framePool) order(b *block) {
	if p.ready == nil {
		p.ready = make(chan readyBlock, mostReady)
	}
	p.backFirst(b)
	p.ordered++
	memory, ready := p.from(b.first)[:blockSize], p.ready
	go func() { ready <- readyBlock{b, unix.Madvise(memory, unix.MADV_COLLAPSE) == nil} }()
}

func (p *framePool) receive(r readyBlock) *block {
	p.ordered--
	p.collapsed(r.block, r.ok)
	return r.block
}

// keepReady gives all but so many of the ordered blocks back to the host. It waits for those that are still being made.
func (p *framePool) keepReady(most int) {
	for p.ordered > most {
		b := p.receive(<-p.ready)
		if p.spare = append(p.spare, b); b.huge {
			p.wipe(b)
		}
	}
}
