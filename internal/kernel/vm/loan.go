package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// A kernel that protects a small range from afar is about to use it, so the answer brings the mapping and a page.
// If another kernel has filled the range and nobody else holds it, the caller has probably taken it over, as from a queue,
// and will unmap it next. Then the range is lent: the borrower owns every page, and may unmap it with no message.
// The home hears of that with the borrower's next change of the arena or the next page that it passes (pair.go), or when it recalls the loan.
//
// Invariant: while a loan is out, its home does not know whether the range is mapped. So it recalls the loan before it
// grants, uses, changes or reports any of it. And a borrower unmaps only pages that it has owned ever since they were lent, so
// that no other kernel has a copy. That is promise 2.

func init() { codec.Register(protected{}, recallLoan{}, loansEnded{}) }

// loans is what an arena keeps of this, at the home or at a borrower. Most have none.
type loans struct {
	open []loan

	// At the home: the tasks that wait for a loan to end, and what says when to make each kind.
	ended node.Queue
	caution
	repeats    repeats
	enclosures enclosures
}

// caution lets chances to lend go, after a loan that was of no use.
type caution struct{ wariness, skip int }

// skips reports whether this chance is one of those.
func (c *caution) skips() bool {
	skips := c.skip > 0
	c.skip = max(c.skip-1, 0)
	return skips
}

func (c *caution) judge(paid bool) {
	if paid {
		c.wariness /= 2
	} else {
		c.wariness = min(2*c.wariness+1, mostLoansSkipped)
		c.skip = c.wariness
	}
}

type loan struct {
	Pages span
	// At the home.
	borrower           node.ID
	recalled, enclosed bool
	// At the borrower: the owner epoch of the last page, and whether the range has been unmapped.
	ownerEpoch uint64
	Unmapped   bool
	// Reserve marks a second kind of loan (reserve.go), of which the borrower has Opened so many pages.
	Reserve bool
	Opened  uint64
	// Lasting marks the third (lasting.go). Prot is what the borrower has made of it, and Used says that it has saved a round trip.
	Lasting, Used bool
	Prot          riscv.Access
}

const (
	// mostLoans bounds an arena's loans, and so the memory that stays behind after they have been unmapped.
	mostLoans = 8
	// mostLoansSkipped bounds wariness.
	mostLoansSkipped = 1 << 10
)

// protected answers a Protect from afar, or a Discard that is given a loan.
type protected struct {
	Mapping       mappingGrant
	Pages         []pageGrant
	Lent, Lasting bool
}

func (p protected) Install(n *node.Node) {
	pages := spanOf(p.Mapping.Mapping.Start, p.Mapping.Mapping.End) // before it is joined to a neighbour
	p.Mapping.Install(n)
	for _, g := range p.Pages {
		g.Install(n)
	}
	if a := Of(n).arena(p.Mapping.Arena); a != nil && (p.Lent || p.Lasting) {
		a.openLoan(loan{Pages: pages, ownerEpoch: p.Pages[len(p.Pages)-1].OwnerEpoch, Lasting: p.Lasting, Prot: p.Mapping.Mapping.Prot})
		if s := a.pages.space; !slices.Contains(s.lenders, a) {
			s.lenders = append(s.lenders, a)
		}
	}
}

func (a *arena) keepLoans() *loans {
	if a.loans == nil {
		a.loans = new(loans)
	}
	return a.loans
}

func (a *arena) openLoan(l loan) { a.keepLoans().open = append(a.keepLoans().open, l) }

// grantProtected is for a task that has its turn, and has just protected [start, end) for another kernel.
func (a *arena) grantProtected(t *node.Task, start, end uint64) any {
	o, m, pages := a.pages, a.find(start), spanOf(start, end)
	if grant := a.lendReserve(t, start, end); grant != nil {
		return grant
	}
	if m.Prot == 0 || end-start > smallRange*PageSize {
		return nil
	}
	answer := protected{Lent: end <= m.End && a.worthLending(t.From, m, pages) && t.Node.Switches.Use(tuning.RangeLoans)}
	switch first := o.pages.get(pages.First); {
	case answer.Lent:
		a.isolate(start, end)
		m = a.find(start)
		m.lent = true
		a.openLoan(loan{Pages: pages, borrower: t.From})
		for index := pages.First; index < pages.End; index++ {
			answer.Pages = append(answer.Pages, o.grantAtOnce(t, index, true))
		}
	case m.written && m.Prot&riscv.Read != 0 && o.quiet(pages.First):
		fresh := m.Prot&riscv.Write != 0 && first.frame == nil && first.line == nil
		answer.Pages = []pageGrant{o.grantAtOnce(t, pages.First, fresh)}
	}
	m.holders.Add(t.From)
	o.countGrant(t.From)
	answer.Mapping = mappingGrant{o.id, m.part(m.Start, m.End)}
	return answer
}

// quiet reports whether the home has a page's bytes, and nobody is writing it or about to.
func (o *Object) quiet(index uint64) bool {
	line := o.pages.get(index).line
	return (line == nil || !line.exclusive() && !line.Busy()) && o.memory.holds.find(pageKey{o.id, index}) == nil
}

// grantAtOnce grants a quiet page. If that is for writing, no third kernel may have a copy.
func (o *Object) grantAtOnce(t *node.Task, index uint64, write bool) pageGrant {
	grant, _ := acquire{Page: pageKey{o.id, index}, Write: write}.grant(t, o, o.lined(index))
	return grant
}

// worthLending reports whether some pages of m are to be lent now.
func (a *arena) worthLending(to node.ID, m *Mapping, pages span) bool {
	if m.Source != nil || !m.written || m.Marks != 0 {
		return false
	}
	filled := false
	for index := pages.First; index < pages.End; index++ {
		p := a.pages.pages.get(index)
		if !a.pages.quiet(index) || p.line != nil && (p.line.state == lineOffered || !slices.Equal(p.line.Holders(), node.Set{to})) {
			return false
		}
		filled = filled || p.frame != nil
	}
	return filled && (a.loans == nil || !a.loans.skips() && a.hasRoomToLend())
}

// hasRoomToLend makes room for the next loan, if there is none for this.
func (a *arena) hasRoomToLend() bool {
	switch l := a.loans; {
	case l.beingRecalled():
		return false
	case len(l.open) >= mostLoans:
		a.recallLoan(&l.open[0])
		return false
	}
	return true
}

// beingRecalled forbids new loans, or a task that waits for them all might never see the last.
func (l *loans) beingRecalled() bool {
	return slices.ContainsFunc(l.open, func(open loan) bool { return open.recalled })
}

// callIn, at the home, returns nil if nothing of a range is lent. If not, it recalls that, and returns ErrWait.
// Only a task that has its turn on the line can be sure that nothing is lent again between its steps.
func (a *arena) callIn(t *node.Task, pages span) error {
	return a.callInSome(t, func(l loan) bool { return l.Pages.overlaps(pages) })
}

func (a *arena) callInSome(t *node.Task, picked func(loan) bool) error {
	if a.loans == nil || !slices.ContainsFunc(a.loans.open, picked) {
		return nil
	}
	for i := range a.loans.open {
		if l := &a.loans.open[i]; picked(*l) {
			a.recallLoan(l)
		}
	}
	t.Crossed = true
	return a.loans.ended.Wait(t)
}

func (a *arena) lends(pages span) bool {
	return a.loans != nil && slices.ContainsFunc(a.loans.open, func(l loan) bool { return l.Pages.overlaps(pages) })
}

// CallIn returns nil once nothing is lent from the arenas that are homed here, so that Size counts nothing that has been unmapped.
func (s *Space) CallIn(t *node.Task) (err error) {
	for _, a := range s.arenas {
		if a.pages.atHome() && a.callIn(t, everything) != nil {
			err = node.ErrWait
		}
	}
	return err
}

func (a *arena) recallLoan(l *loan) {
	if !l.recalled {
		l.recalled = true
		a.node().Tell(l.borrower, recallLoan{a.pages.id, l.Pages})
	}
}

// recallLoan may cross the loan's end. It cannot meet a later loan, which would follow it on the same channel.
type recallLoan struct {
	Arena ObjectID
	Pages span
}

func (r recallLoan) Deliver(n *node.Node, home node.ID) {
	if a := Of(n).arena(r.Arena); a != nil {
		if ended := a.endLoans(r.Pages); len(ended) > 0 {
			n.Tell(home, loansEnded{r.Arena, ended})
		}
	}
}

// endLoans ends a borrower's loans in a range, and those that it has unmapped. The home must be told in the same step.
// What is still mapped stays here, as ordinary grants.
func (a *arena) endLoans(pages span) (ended []loan) {
	if a.loans == nil || a.pages.atHome() {
		return nil
	}
	a.loans.open = slices.DeleteFunc(a.loans.open, func(l loan) bool {
		over := l.Unmapped || l.usedUp() || l.Pages.overlaps(pages)
		if over {
			ended = append(ended, loan{Pages: l.Pages, Unmapped: l.Unmapped, Reserve: l.Reserve, Opened: l.Opened, Lasting: l.Lasting, Used: l.Used, Prot: l.Prot})
			if l.Lasting && !l.Unmapped {
				a.pages.surrenderEmpty(l.Pages)
			}
			if failpoint.On(failpoint.ForgetOpenedReserve) {
				ended[len(ended)-1].Opened = loan{}.Opened
			}
		}
		return over
	})
	return ended
}

// unmapBorrowed unmaps a range if that is a loan to this kernel, and reports whether it was.
func (a *arena) unmapBorrowed(pages span) bool {
	if a.loans == nil || a.pages.atHome() {
		return false
	}
	i := slices.IndexFunc(a.loans.open, func(l loan) bool { return l.Pages == pages && !l.Reserve && !l.Unmapped })
	if i < 0 {
		return false
	}
	l := &a.loans.open[i]
	for index := pages.First; index < pages.End; index++ {
		if p := a.pages.pages.get(index); !failpoint.On(failpoint.UnmapDepartedLoan) && (p.mode != owned || p.ownerEpoch > l.ownerEpoch) || p.stay == guest {
			return false // it has gone after a thread that moved
		}
	}
	l.Unmapped = true
	a.remove(pages.First<<pageShift, pages.End<<pageShift)
	a.pages.drop(pages)
	return true
}

type loansEnded struct {
	Arena ObjectID
	Loans []loan
}

func (e loansEnded) Deliver(n *node.Node, _ node.ID) {
	if a := Of(n).arena(e.Arena); a != nil {
		a.takeBack(e.Loans)
	}
}

// takeBack is for the home. It needs no turn, since whoever has that has left what is lent alone.
func (a *arena) takeBack(ended []loan) {
	l := a.loans
	for _, back := range ended {
		i := slices.IndexFunc(l.open, func(open loan) bool { return open.Pages == back.Pages })
		if l.open[i].enclosed {
			l.enclosures.judge(back.Unmapped)
		}
		l.open = slices.Delete(l.open, i, i+1)
		start, end := back.Pages.First<<pageShift, back.Pages.End<<pageShift
		if back.Reserve {
			a.takeBackReserve(back)
		} else if back.Unmapped {
			l.repeats.forget(back.Pages)
			l.judge(true)
			a.noteTakenOver(back.Pages)
			a.pages.dropLines(recallRange{Spans: [2]span{back.Pages}, Pages: discardPages})
			a.remove(start, end)
			a.pages.drop(back.Pages)
		} else if back.Lasting {
			a.takeBackLasting(back)
		} else {
			l.judge(false)
			a.find(start).lent = false
		}
		l.ended.WakeAll()
	}
}
