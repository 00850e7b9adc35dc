package insight

import "rookery/internal/kernel/proc"

// Threads that are on cores at the same time slow each other down if one writes a page that another uses:
//
//   - A thread waits for one transfer in each window in which it writes the page, but no more often than the others use it,
//     and in each in which it only reads it, but no more often than the others write it.
//   - The page serves one writer at a time, or all readers. If that is more than it has time for, they queue.
//   - A mutex serves one thread at a time, likewise. Its page is counted apart from it.
//   - It never gets worse than taking turns, with a transfer in each slice: the kernels let a core keep a hot page for that long.
//     A design in which hot pages bounce has no such bound.

// demand is what the threads that are on cores want of one page.
type demand struct {
	readers, writers int
	// used and written add up their shares of windows.
	used, written float64
}

// add counts a thread in, or with a sign of -1 out.
func (d *demand) add(use contestedPage, sign int) {
	if use.written > 0 {
		d.writers += sign
	} else {
		d.readers += sign
	}
	d.used, d.written = d.used+float64(sign)*use.used, d.written+float64(sign)*use.written
}

// A thread with contested pages looks at its rivals again after so many instructions. That is soon at the start of a step,
// since threads often start within moments of each other.
const leastContestedChunk, contestedChunk = 8192, proc.Slice / 4

// use makes a footprint, which may be nil, the one that an actor has on its core.
func (p *player) use(a *actor, f *footprint) {
	if a.using == f {
		return
	}
	p.addDemand(a.using, -1)
	p.addDemand(f, 1)
	a.using = f
}

func (p *player) addDemand(f *footprint, sign int) {
	if f != nil {
		for _, page := range f.contested {
			p.demands[page.number].add(page, sign)
		}
	}
}

// A slowdown says how many times longer than usual an instruction takes just now, how many pages it fetches, and which is most to blame, if one is.
type slowdown struct {
	factor, pages float64
	culprit       *contestedPage
}

// slowdown takes the time of a page's transfer, in instructions.
func (p *player) slowdown(s *sharing, transfer float64) slowdown {
	byTurns := func(turns int) float64 { return float64(turns) * (1 + min(transfer/proc.Slice, 1)) }
	handOffs := slowdown{factor: 1 + s.handOffs*transfer, pages: s.handOffs}
	if s.crowd > 0 && !p.bounces && byTurns(s.crowd) < handOffs.factor {
		handOffs = slowdown{factor: byTurns(s.crowd), pages: min(s.handOffs, float64(s.crowd)/proc.Slice)}
	}
	f := s.footprint
	if f == nil {
		return handOffs
	}
	// From here on, times are in windows.
	window := float64(max(f.Instructions, 1)) / float64(f.Windows)
	wait := transfer / window
	allMisses, queue, worst, mostTurns := 0.0, 0.0, 0.0, 0
	var fight slowdown
	for i, page := range f.contested {
		all := p.demands[page.number]
		if all.writers == 0 || all.writers+all.readers < 2 {
			continue
		}
		misses := min(page.written, all.used-page.used) + min(page.used-page.written, all.written-page.written)
		turns := all.writers + min(all.readers, 1)
		load := (all.written + min(all.used-all.written, all.written, 1)) * (1 + wait)
		// A thread that seldom wants a busy page waits for at most all the turns each time.
		queued := min(load, 1+misses*float64(turns)*(1+wait))
		if page.isMutex {
			misses, queued = 0, min(all.written, 1+page.written*float64(turns))
		}
		if harm := max(queued, 1+misses*wait); harm > worst {
			worst, fight.culprit = harm, &f.contested[i]
		}
		allMisses, queue, mostTurns = allMisses+misses, max(queue, queued), max(mostTurns, turns)
	}
	fight.factor, fight.pages = max(1+allMisses*wait, queue), allMisses/window
	if !p.bounces && byTurns(mostTurns) < fight.factor {
		fight.factor, fight.pages = byTurns(mostTurns), min(fight.pages, 1.0/proc.Slice)
	}
	// Hand-offs, fetches and these misses are three views of the same transfers.
	fight.factor, fight.pages = fight.factor-s.fetches*transfer, max(fight.pages-s.fetches, 0)
	if fight.factor <= handOffs.factor {
		return handOffs
	}
	return fight
}
