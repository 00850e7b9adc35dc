package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// An allocator often reserves a large range that nobody may touch, and makes it writable from the front, a page or two
// at a time. Away from the arena's home each step would be a round trip. So a kernel that has taken such a step is lent the next
// part of the reserve, with its pages, and opens that with no message. It is a loan like any other (loan.go).
//
// Invariant: only the borrower has a copy of a reserve's mapping, and it only adds rights. The home, which
// does not know how far it has got, recalls the loan before it tells or allows anyone anything about the range.

func init() { codec.Register(reserveGrant{}) }

const (
	// A reserve that is lent has so many pages.
	leastReserve, mostReserve = 16, 256
	// mostReserves bounds how many an arena has out.
	mostReserves = 256

	readWrite = riscv.Read | riscv.Write
)

// reserveGrant answers a Protect that is the latest step into a reserve.
type reserveGrant struct {
	Mapping mappingGrant
	Reserve span
	Pages   runGrant
}

func (g reserveGrant) Install(n *node.Node) {
	g.Mapping.Install(n)
	g.Pages.Install(n)
	if a := Of(n).arena(g.Mapping.Arena); a != nil {
		a.openLoan(loan{Pages: g.Reserve, Reserve: true})
	}
}

// lendReserve is for a task that has its turn, and has just protected [start, end) for another kernel. It returns nil
// if that was no step into a reserve.
func (a *arena) lendReserve(t *node.Task, start, end uint64) any {
	plain := func(m *Mapping, prot riscv.Access) bool {
		return m != nil && m.Prot == prot && m.Source == nil && !m.Shared && !m.lent
	}
	opened, next := a.find(start), a.find(end)
	if !plain(a.find(start-1), readWrite) || !plain(opened, readWrite) || opened.End != end || !plain(next, 0) ||
		next.End-end < leastReserve*PageSize || slices.ContainsFunc(next.holders, func(id node.ID) bool { return id != t.From }) {
		return nil
	}
	if l := a.loans; l != nil && (len(l.open) >= mostReserves || l.beingRecalled()) || !t.Node.Switches.Use(tuning.Reserves) {
		return nil
	}
	reserve := spanOf(end, min(next.End, end+mostReserve*PageSize))
	var pages []uint64
	for index := max(start>>pageShift, reserve.First-min(reserve.First, mostReserve)); index < reserve.End; index++ {
		pages = append(pages, index)
	}
	grant := reserveGrant{Reserve: reserve, Pages: a.pages.grantRun(t, pages, true)}
	grant.Pages.Disputed = nil

	a.isolate(end, reserve.End<<pageShift)
	next.lent, next.written, next.holders = true, true, node.Set{t.From}
	a.openLoan(loan{Pages: reserve, Reserve: true, borrower: t.From})
	opened.holders.Add(t.From)
	a.join(a.search(start))
	opened = a.find(start)
	a.pages.countGrant(t.From)
	grant.Mapping = mappingGrant{a.pages.id, opened.part(opened.Start, opened.End)}
	return grant
}

// openBorrowed makes a range writable if it is the next of a reserve that is lent to this kernel, and reports whether it was.
func (a *arena) openBorrowed(pages span) bool {
	if a.loans == nil || a.pages.atHome() {
		return false
	}
	for i := range a.loans.open {
		if l := &a.loans.open[i]; l.Reserve && pages.First == l.Pages.First+l.Opened && pages.End <= l.Pages.End {
			l.Opened = pages.End - l.Pages.First
			a.remove(pages.First<<pageShift, pages.End<<pageShift)
			a.insert(&Mapping{Start: pages.First << pageShift, End: pages.End << pageShift, Prot: readWrite, written: true})
			return true
		}
	}
	return false
}

// usedUp reports whether a borrower has opened all of a reserve.
func (l loan) usedUp() bool { return l.Reserve && l.Pages.First+l.Opened == l.Pages.End }

// takeBackReserve brings the home's mappings up to date. The borrower keeps what it has opened, as an ordinary grant.
func (a *arena) takeBackReserve(back loan) {
	start, end := back.Pages.First<<pageShift, (back.Pages.First+back.Opened)<<pageShift
	a.find(start).lent = false
	if start < end {
		first, last := a.isolate(start, end)
		a.mappings[first].setProt(readWrite)
		a.join(last)
		a.join(first)
	}
}
