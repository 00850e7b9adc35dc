package vm

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// A thread that has moved goes on protecting, discarding and replacing small ranges that it mapped elsewhere. A kernel that
// repeats such a change is given a lasting loan (loan.go), under which it makes the next ones with no message, and may unmap the range.
//
// Invariant: only the borrower has a copy of the mapping, and the home's allows nothing until the loan ends.
// A borrower discards only pages that it owns, so to the protocol of pages that is a store of zeros.

const (
	// mostRepeats bounds how often a change must be repeated, after loans that were of no use.
	mostRepeats = 1 << 10
	// An arena remembers the changes of so many ranges.
	mostRanges = 32
)

// repeats are the small ranges that other kernels have lately changed, oldest first.
type repeats struct {
	seen     []repeat
	wariness int
}

type repeat struct {
	pages span
	by    node.ID
	times int
	// proven says that a loan of the range has been of use. Its thread has probably moved.
	proven bool
}

// note counts a change, and reports whether it has become a habit.
func (r *repeats) note(pages span, by node.ID) bool {
	next := repeat{pages: pages, by: by}
	if i := slices.IndexFunc(r.seen, func(s repeat) bool { return s.pages == pages && (s.by == by || s.proven) }); i >= 0 {
		next.times, next.proven = r.seen[i].times+1, r.seen[i].proven
	}
	r.add(next)
	return next.proven || next.times > r.wariness
}

func (r *repeats) add(latest repeat) {
	if r.forget(latest.pages); len(r.seen) == mostRanges {
		r.seen = slices.Delete(r.seen, 0, 1)
	}
	r.seen = append(r.seen, latest)
}

func (r *repeats) forget(pages span) {
	r.seen = slices.DeleteFunc(r.seen, func(s repeat) bool { return s.pages.overlaps(pages) })
}

func (r *repeats) judge(back loan) {
	if r.forget(back.Pages); back.Used {
		r.wariness /= 2
		r.add(repeat{pages: back.Pages, proven: true})
	} else {
		r.wariness = min(2*r.wariness+1, mostRepeats)
	}
}

// mayBeBorrowed reports whether a change is of a kind that a lasting loan serves.
func mayBeBorrowed(action Action, old, next *Mapping) bool {
	plain := func(m *Mapping) bool {
		return m != nil && m.Source == nil && !m.Shared && m.Marks == 0 && m.Policy == nil
	}
	return action == Discard || next.Prot&riscv.Execute == 0 && (action == Protect || action == Replace && plain(old) && plain(next))
}

// wouldLast is asked once for each edit from afar, when that has its turn. It reports whether a lasting loan should answer it.
func (a *arena) wouldLast(by node.ID, e *edit) bool {
	start, end := e.Mapping.Start, e.Mapping.End
	m := a.find(start)
	if !mayBeBorrowed(e.Action, m, e.Mapping) || end-start > smallRange*PageSize || m == nil || end > m.End ||
		m.Source != nil || !m.written || m.Marks&^Sparse != 0 || m.Prot&riscv.Execute != 0 {
		if a.loans != nil {
			a.loans.repeats.forget(spanOf(start, end))
		}
		return false
	}
	return a.keepLoans().repeats.note(spanOf(start, end), by) && a.hasRoomToLend() && a.node().Switches.Use(tuning.LastingLoans)
}

// lendLasting follows the edit, which has recalled every copy of the mapping. It returns nil if a third kernel has to do with a page.
func (a *arena) lendLasting(t *node.Task, start, end uint64) any {
	o, pages := a.pages, spanOf(start, end)
	if a.loans.beingRecalled() {
		return nil
	}
	for index := pages.First; index < pages.End; index++ {
		line := o.pages.get(index).line
		if o.memory.holds.find(pageKey{o.id, index}) != nil || line != nil &&
			(line.Busy() || line.state != lineShared && line.state != lineModified || !slices.Equal(line.Holders(), node.Set{t.From})) {
			return nil
		}
	}
	return a.openLasting(t, pages)
}

// openLasting lends pages that are quiet, and of which nobody but t's asker has a copy. That goes for their mapping too.
func (a *arena) openLasting(t *node.Task, pages span) protected {
	o, start, end := a.pages, pages.First<<pageShift, pages.End<<pageShift
	a.isolate(start, end)
	m := a.find(start)
	m.written = true
	answer := protected{Mapping: mappingGrant{o.id, m.part(start, end)}, Lasting: true}
	for index := pages.First; index < pages.End; index++ {
		answer.Pages = append(answer.Pages, o.grantAtOnce(t, index, true))
	}
	m.Prot, m.lent, m.holders = 0, true, node.Set{t.From}
	o.countGrant(t.From)
	a.openLoan(loan{Pages: pages, borrower: t.From})
	return answer
}

// changeBorrowed makes a change under a lasting loan to this kernel, and reports whether it could.
func (a *arena) changeBorrowed(action Action, pages span, next *Mapping) bool {
	start, end := pages.First<<pageShift, pages.End<<pageShift
	if a.loans == nil || a.pages.atHome() {
		return false
	}
	i := slices.IndexFunc(a.loans.open, func(l loan) bool { return l.Lasting && !l.Unmapped && l.Pages == pages })
	if i < 0 || !mayBeBorrowed(action, a.find(start), next) || action != Protect && !a.pages.emptyOwned(pages) {
		return false
	}
	l := &a.loans.open[i]
	if l.Used = true; action != Discard {
		a.protect(start, end, next.Prot)
		l.Prot = next.Prot
	}
	return true
}

// emptyOwned empties some pages if this kernel owns them all, and reports whether it does.
func (o *Object) emptyOwned(pages span) bool {
	for index := pages.First; index < pages.End; index++ {
		if p := o.pages.get(index); p.mode != owned || p.stay != notPassed {
			return false
		}
	}
	o.flush(pages)
	for _, p := range o.pages.each(pages) {
		o.setFrame(p, nil)
		p.clear(pageSpare)
	}
	return true
}

// surrenderEmpty goes before the end of a lasting loan, since the home takes each page that is away to be in use.
func (o *Object) surrenderEmpty(pages span) {
	for index, p := range o.pages.each(pages) {
		if p.mode == owned && p.frame == nil && p.stay == notPassed && o.memory.holds.find(pageKey{o.id, index}) == nil {
			o.surrender(index, p)
		}
	}
}

// takeBackLasting brings the home's mapping up to date. The borrower keeps its copy, as an ordinary grant.
func (a *arena) takeBackLasting(back loan) {
	m := a.find(back.Pages.First << pageShift)
	m.Prot, m.lent = back.Prot, false
	a.loans.repeats.judge(back)
}
