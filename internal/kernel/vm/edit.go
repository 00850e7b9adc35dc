package vm

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() { codec.Register((*edit)(nil)) }

// edit is a change within one arena, served at its home.
type edit struct {
	Arena   ObjectID
	Action  Action
	Terms   Terms
	Release release
	// Ended are loans that the caller gives back.
	Ended []loan
	travelling

	judged, lasts bool       // whether it is to be answered with a lasting loan
	stopped       error      // why a Protect has been cut short
	ofFiles       node.Round // asks the homes of the files that are mapped
	after         Aftermath
}

// Serve takes its turn, checks, recalls, and only then applies. The turn keeps new grants out meanwhile.
func (e *edit) Serve(t *node.Task) (any, error) {
	if e.after.begun() {
		return nil, e.after.Wait(t)
	}
	a := Of(t.Node).arena(e.Arena)
	if e.Ended != nil {
		a.takeBack(e.Ended)
		e.Ended = nil
	}
	if err := a.lockToChange(t); err != nil {
		return nil, err
	}
	if err := a.callIn(t, spanOf(e.Mapping.Start, e.Mapping.End)); err != nil {
		return nil, err
	}
	if !e.judged {
		e.judged, e.lasts = true, t.From != t.Node.ID && a.wouldLast(t.From, e)
	}
	e.stopAtObstacle(a)
	err := e.check(a)
	if err == nil {
		err = e.recall(t, a)
	}
	if err == node.ErrWait {
		return nil, err
	}
	m := e.arrive(t.Node)
	var answer any
	if err == nil {
		e.apply(a, m)
		if e.Action == Unmap && t.From != t.Node.ID {
			a.noteTakenOver(spanOf(m.Start, m.End))
		}
		if e.lasts {
			answer = a.lendLasting(t, m.Start, m.End)
		}
		if answer == nil && e.Action == Protect && e.stopped == nil && t.From != t.Node.ID {
			answer = a.grantProtected(t, m.Start, m.End)
		}
		if err = e.stopped; e.Terms.PastHoles && !a.covers(m.Start, m.End) {
			err = abi.ENOMEM
		}
		a.recountAtTimes()
	} else if e.Ticket != nil {
		m.release(t.Node, nil)
	}
	a.pages.line.Unlock(t)
	if e.after.Wait(t) != nil { // only an Unmap or a Replace, which have no answer
		return nil, node.ErrWait
	}
	return answer, err
}

// stopAtObstacle has a Protect change what lies before its first hole, or the first mapping that refuses it, as on Linux.
func (e *edit) stopAtObstacle(a *arena) {
	m := e.Mapping
	if e.Action != Protect {
		return
	}
	if hole := a.mappedUpTo(m.Start, m.End); m.Start < hole && hole < m.End {
		m.End, e.stopped = hole, abi.ENOMEM
	}
	if refuser := e.refuser(a); refuser != nil && refuser.Start > m.Start {
		m.End, e.stopped = refuser.Start, abi.EACCES
	}
}

// refuser returns the first mapping that a Protect may not change, or nil.
func (e *edit) refuser(a *arena) *Mapping {
	for _, m := range a.within(e.Mapping.Start, e.Mapping.End) {
		if m.Source != nil && m.Source.denies(m.Shared, e.Mapping.Prot) {
			return m
		}
	}
	return nil
}

func (e *edit) check(a *arena) error {
	start, end := e.Mapping.Start, e.Mapping.End
	if len(a.mappings) >= MostMappings && e.mayAddMapping(a) {
		return abi.ENOMEM
	}
	switch e.Action {
	case Fill:
		if len(a.within(start, end)) > 0 {
			return abi.EEXIST
		}
	case Protect, Discard, Probe, Sync, Mark:
		if !e.Terms.overHoles && !e.Terms.PastHoles && !a.covers(start, end) {
			return abi.ENOMEM
		}
		for _, m := range a.within(start, end) {
			if err := e.Terms.check(m); err != nil {
				return err
			}
		}
	}
	if e.Action == Protect && e.refuser(a) != nil {
		return abi.EACCES
	}
	return nil
}

func (e *edit) mayAddMapping(a *arena) bool {
	switch e.Action {
	case Discard, Probe, Sync:
		return false
	case Unmap:
		m := a.find(e.Mapping.Start)
		return m != nil && m.Start < e.Mapping.Start && e.Mapping.End < m.End
	}
	return !e.Terms.overHoles
}

// denies reports whether a mapping may not have this protection. A private one can always be written.
func (s *Source) denies(shared bool, prot riscv.Access) bool {
	if !shared {
		prot &^= riscv.Write
	}
	return s.Denied&prot != 0
}

// recall returns nil once no other kernel holds anything that the edit is about to change.
func (e *edit) recall(t *node.Task, a *arena) error {
	pages, o := spanOf(e.Mapping.Start, e.Mapping.End), a.pages
	recall := recallRange{Object: e.Arena, Spans: [2]span{pages}, Pages: discardPages, Mappings: true}
	var occupied span
	switch e.Action {
	case Probe, Mark:
		return nil
	case Bind:
		return a.bindShared(t, &e.ofFiles, e.Mapping)
	case Sync:
		return a.sync(t, &e.ofFiles, e.Mapping.Start, e.Mapping.End)
	case Discard:
		recall.Mappings = e.lasts
	case Shorten:
		recall.Pages = returnPages
	case Protect, privatize:
		recall.Pages, recall.Patient = leavePages, true
	case Fill, Replace:
		occupied = pages
	}
	holders, err := a.prepare(t, recall, occupied)
	if err != nil {
		return err
	}
	if failpoint.Compiled && failpoint.On(failpoint.UnmapReturnsEarly) && e.Action == Unmap {
		for _, id := range holders {
			var b batch
			b.add(id, &recall)
			b.start(t.Node)
		}
		return nil
	}
	if o.fence == nil && (len(holders) > 0 || e.Release.Made) {
		recall.Vacate = e.Action == Unmap && a.vacancies.wanted(holders)
		o.raiseFence(recall, holders)
		if e.Release.holds(o, t.From) {
			o.fence.holders.Remove(t.From)
		}
		if recall.Vacate {
			a.vacancies.list(pages, o.fence.holders)
		}
	}
	return o.reclaim(t, recall, holders)
}

func (e *edit) apply(a *arena, m *Mapping) {
	switch e.Action {
	case Probe, Sync:
	case Mark:
		a.mark(m.Start, m.End, m.Marks, e.Terms.Clear)
	case Bind:
		a.bind(m)
	case Protect:
		a.protect(m.Start, m.End, m.Prot)
	case privatize:
		a.privatize(m.Start, m.End)
	case Discard:
		a.untouch(spanOf(m.Start, m.End))
		a.pages.drop(spanOf(m.Start, m.End))
	case Shorten: // the floor is found in this step, since a thread may have gone deeper meanwhile
		floor := max(m.Start, min(a.stackFloor(), m.End))
		if floor > m.Start {
			a.remove(m.Start, floor)
			a.pages.drop(spanOf(m.Start, floor))
		}
		a.mark(floor, StackTop, GrowsDown, 0)
	default:
		a.unmap(m.Start, m.End, &e.after)
		a.pages.drop(spanOf(m.Start, m.End))
		if e.Action != Unmap {
			m.setProt(m.Prot)
			a.insert(m)
		}
	}
}
