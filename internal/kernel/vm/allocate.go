package vm

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

const (
	// allocationPiece is how many pages an Allocation finds room for at once. A larger demand would pass for a want of memory
	// that files are not to blame for.
	allocationPiece = 256
	// After allocationStride pages it waits for allocationPause, so that the kernel's other work goes on.
	allocationStride = 16 * allocationPiece
	allocationPause  = 100 * node.Microsecond
)

// An Allocation gives a range of a file frames at its home, as fallocate does on tmpfs. They may lie beyond the end.
// A write to a page that has a frame, on any kernel, is never refused.
type Allocation struct {
	done  uint64 // pages
	added []span
	pause int64 // when it ends
}

// Step returns nil, ErrWait, or ENOSPC once it has freed what it took.
func (a *Allocation) Step(t *node.Task, o *Object, start, end uint64) error {
	o.touch()
	n, pages := t.Node, spanOf(start, end)
	if most := max(n.PoolSize(), o.memory.Allowance()); end-start > most {
		return abi.ENOSPC
	}
	if o.tier != inMemory {
		o.moveTo(resident)
	}
	for pages.First+a.done < pages.End {
		if n.Now() < a.pause {
			return t.WakeAt(a.pause)
		}
		piece := span{pages.First + a.done, min(pages.First+a.done+allocationPiece, pages.End)}
		if err := a.fill(t, o, piece); err == node.ErrWait {
			return err
		} else if err != nil {
			for _, s := range a.added {
				o.freeUnwritten(s)
			}
			return err
		}
		if a.done += allocationPiece; a.done%allocationStride == 0 {
			a.pause = n.Now() + allocationPause
		}
	}
	return nil
}

func (a *Allocation) fill(t *node.Task, o *Object, piece span) error {
	if err := o.gatherWithRoom(t, piece); err != nil {
		return err
	}
	for index := piece.First; index < piece.End; index++ {
		if o.extents.has(index) {
			continue
		}
		if o.pages.get(index).frame == nil {
			o.own(index, o.beneath(index))
			t.Node.Ticks++
			a.added = appendPage(a.added, index)
		}
		o.pages.at(index).set(pageReserved)
	}
	return nil
}

// gatherWithRoom returns nil if the home owns all of s, and may give frames to the pages that have none.
func (o *Object) gatherWithRoom(t *node.Task, s span) error {
	lacking := s.End - s.First
	for _, p := range o.pages.each(s) {
		if p.filled() {
			lacking--
		}
	}
	if lacking > 0 {
		await := o.memory.AwaitRoom
		if o.hasAllOf(s) { // to write over what is stored is a rewrite
			await = o.memory.AwaitMemory
		}
		if err := await(t, lacking*PageSize); err != nil {
			return err
		}
	}
	return o.gather(t, s, owned)
}

// hasAllOf reports whether each page of s is filled or stored.
func (o *Object) hasAllOf(s span) bool {
	for index := s.First; index < s.End; index++ {
		if p := o.pages.get(index); !p.filled() && !o.extents.has(index) {
			return false
		}
	}
	return true
}

// freeUnwritten empties the pages of s that nobody has changed or been granted.
func (o *Object) freeUnwritten(s span) {
	var runs []span
	for index, p := range o.pages.each(s) {
		if p.line == nil && p.frame != nil && *p.frame.page() == *o.beneath(index) {
			runs = appendPage(runs, index)
		}
	}
	for _, run := range runs {
		o.drop(run)
	}
}

// Reach is the file's size, or the end of what an Allocation has left beyond that.
func (o *Object) Reach() int64 {
	return max(o.size, int64(o.pages.framesEnd(RoundUp(uint64(o.size))>>pageShift)<<pageShift))
}

// FreeBeyondEnd frees what an Allocation has left beyond the file's end, of the whole pages in [start, end).
func (o *Object) FreeBeyondEnd(start, end uint64) {
	o.touch()
	if s := (span{RoundUp(max(start, uint64(o.size))) >> pageShift, end >> pageShift}); s.First < s.End {
		o.freeUnwritten(s)
	}
}
