package vm

import (
	"maps"
	"slices"

	"rookery/internal/kernel/node"
)

// The most private memory that a space has had, for ru_maxrss. Each page counts at its arena's home, whichever kernels have it.
// While a space spans kernels, each keeps a short history of its count, and the root adds those up when it is asked. So no fault
// sends anything. Kernels whose counts peak in the same period are taken to have peaked at once.

const (
	firstPeriodShift = 20 // about a millisecond
	mostPeriods      = 64 // beyond which they are made twice as long
)

// A History is one kernel's count of a space's pages over time.
type History struct {
	Shift   uint8
	Periods []period // in which it changed
	Pages   int      // since the last of them
}

type period struct {
	Number      int64
	First, Most int
}

// Peak is the most private memory that the space has had, in bytes, as far as this kernel has heard.
func (s *Space) Peak() uint64 {
	peak := max(s.peak, s.Resident())
	if len(s.heard) == 0 {
		return peak
	}
	histories := []History{s.History()}
	for _, id := range slices.Sorted(maps.Keys(s.heard)) {
		histories = append(histories, s.heard[id])
	}
	return max(peak, uint64(mostAtOnce(histories))*PageSize)
}

// History is for the root's Hear.
func (s *Space) History() History {
	h := History{Pages: s.pagesHomed()}
	if s.history != nil {
		h.Shift, h.Periods = s.history.Shift, slices.Clone(s.history.Periods)
	}
	return h
}

// Hear takes in another kernel's History.
func (s *Space) Hear(from node.ID, h History) {
	if s.heard == nil {
		s.heard = map[node.ID]History{}
	}
	s.heard[from] = h
}

func (s *Space) pagesHomed() (pages int) {
	for _, a := range s.arenas {
		if a.pages.atHome() {
			pages += a.pages.frames + a.pages.away
		}
	}
	return pages
}

// noteFrame comes before a page of o gets a frame, or loses one. The sum is taken only where it turns.
func (s *Space) noteFrame(o *Object, had, has bool) {
	if s.grown && !has {
		s.peak = max(s.peak, s.Resident())
	}
	s.grown = has
	if had != has && o.atHome() {
		s.notePage(has)
	}
}

// noteAway comes before another kernel begins or ceases to own a page of o.
func (o *Object) noteAway(away bool) {
	if o.space != nil {
		o.space.notePage(away)
	}
	if away {
		o.away++
	} else {
		o.away--
	}
}

// notePage comes before pagesHomed changes by one.
func (s *Space) notePage(gained bool) {
	if !s.Spans() {
		return
	}
	if s.history == nil {
		s.history = &History{Shift: firstPeriodShift}
	}
	h, now := s.history, s.memory.node.LearntTime()
	for len(h.Periods) >= mostPeriods {
		h.coarsen(h.Shift + 1)
	}
	if len(h.Periods) == 0 || h.Periods[len(h.Periods)-1].Number != now>>h.Shift {
		h.Pages = s.pagesHomed()
		h.Periods = append(h.Periods, period{now >> h.Shift, h.Pages, h.Pages})
	}
	if last := &h.Periods[len(h.Periods)-1]; gained {
		h.Pages++
		last.Most = max(last.Most, h.Pages)
	} else {
		h.Pages--
	}
}

func (h *History) coarsen(shift uint8) {
	var longer []period
	for _, p := range h.Periods {
		p.Number >>= shift - h.Shift
		if last := len(longer) - 1; last >= 0 && longer[last].Number == p.Number {
			longer[last].Most = max(longer[last].Most, p.Most)
		} else {
			longer = append(longer, p)
		}
	}
	h.Shift, h.Periods = shift, longer
}

// mostAtOnce is the greatest sum in any period.
func mostAtOnce(histories []History) (most int) {
	var shift uint8
	for _, h := range histories {
		shift = max(shift, h.Shift)
	}
	sum, steps := 0, map[int64]int{}
	for _, h := range histories {
		h.coarsen(shift)
		level := h.Pages
		for _, p := range slices.Backward(h.Periods) {
			steps[p.Number+1] += level - p.Most
			steps[p.Number] += p.Most - p.First
			level = p.First
		}
		sum += level
	}
	most = sum
	for _, number := range slices.Sorted(maps.Keys(steps)) {
		sum += steps[number]
		most = max(most, sum)
	}
	return most
}
