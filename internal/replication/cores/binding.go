package cores

import "slices"

// With as many turns as cores, Linux still leaves a tenth of the cores idle while two computations share another: it is slow
// to move a thread, and slowest for a nice one. So while some must wait, each turn is bound to a core of its own. The cores are
// numbered from 1, among those that the process may use.

// Any stands for no core in particular.
const Any = 0

// bind gives each turn a core if all cores are wanted, and otherwise frees them all. A turn keeps the core that it has,
// or else gets the next that is free from its loop's on.
func (a *Arbiter) bind(wanted bool) {
	wanted = wanted && a.hasAll && a.cores <= mostBound
	a.holders = slices.Grow(a.holders[:0], a.cores+1)[:a.cores+1]
	clear(a.holders)
	for _, r := range a.running {
		if wanted && r.core != Any && a.holders[r.core] == nil {
			a.holders[r.core] = r
		} else {
			r.core = Any
		}
	}
	for _, r := range a.running {
		if wanted && r.core == Any {
			r.core = a.freeFrom(r.wants.Home)
			a.holders[r.core] = r
		}
	}
}

// freeFrom returns Any if no core is free.
func (a *Arbiter) freeFrom(first int) int {
	for i := range a.cores {
		if core := 1 + (max(first, 1)-1+i)%a.cores; a.holders[core] == nil {
			return core
		}
	}
	return Any
}

// loopsAreBound reports that the host is full, however few the turns are.
func (a *Arbiter) loopsAreBound() bool {
	return slices.ContainsFunc(a.running, func(r *Claimant) bool { return r.wants.Home != Any })
}

// word is what one who has a turn is told.
func (c *Claimant) word() Word {
	if c.core == Any {
		return MayGo
	}
	return OnCore + Word(c.core)
}

// A Range is the cores from First to Last. The zero value is any core.
type Range struct{ First, Last int }

// Only is the range of one core, or of Any.
func Only(core int) Range { return Range{core, core} }
