package vm

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*relocate)(nil), (*exchange)(nil)) }

// relocate is a Remap that concerns more than one arena, served at the root. No one home can make it in
// one step, so the space is frozen meanwhile, as for a fork: nobody sees the range in both places or in neither.
type relocate struct {
	Space node.Name
	Remap

	freezing, thawing node.Round
	planned           bool
	plan              []*exchange // what is left to do, in order
	ask               node.Ask
	load              parcel // at its new addresses
	failure           error
}

func (r *relocate) Serve(t *node.Task) (any, error) {
	s := Of(t.Node).spaces[r.Space]
	if err := s.freezeAll(t, &r.freezing); err != nil {
		return nil, err
	}
	if !r.planned {
		r.planned, r.failure = true, r.makePlan(s, t.From)
	}
	for ; r.failure == nil && len(r.plan) > 0; r.plan, r.ask = r.plan[1:], (node.Ask{}) {
		next := r.plan[0]
		if next.Step == deliver && !r.ask.Begun() {
			next.Load = r.load.unload(t.Node, next.Start, next.End)
		}
		taken, err := node.Do[*parcel](t, &r.ask, next.Arena.home, next)
		if err == node.ErrWait {
			return nil, err
		}
		if r.failure = err; taken != nil {
			r.take(t.Node, taken)
		}
	}
	if err := s.thawAll(t, &r.thawing); err != nil {
		return nil, err
	}
	return r.To, r.failure
}

// makePlan puts all that can fail first. The caller's kernel becomes the home of any new arena.
func (r *relocate) makePlan(s *Space, caller node.ID) error {
	end, kept := r.Start+r.Size, min(r.Size, r.NewSize)
	for addr := r.Start; addr < end; addr = arenaEnd(addr) {
		if s.arenaAt(addr) == nil {
			return abi.EFAULT
		}
	}
	add := func(step exchangeStep, start, end uint64) {
		for ; start < end; start = arenaEnd(start) {
			a := s.learnArena(start>>arenaShift, caller)
			r.plan = append(r.plan, &exchange{Arena: a.pages.id, Step: step, Start: start, End: min(end, a.end())})
		}
	}
	add(verify, r.Start, end)
	add(deliver, r.Start+kept, end) // nothing is bound for there, so this unmaps it
	if r.To == 0 && r.NewSize <= r.Size {
		r.To = r.Start
		return nil
	}
	if r.To == 0 && !r.MayMove {
		if r.Start+r.NewSize > Top {
			return abi.ENOMEM
		}
		// Only the last page is taken up, so that its mapping comes back longer.
		r.To = r.Start
		add(vacant, end, r.Start+r.NewSize)
		add(collect, end-PageSize, end)
		add(deliver, end-PageSize, r.Start+r.NewSize)
		return nil
	}
	if r.To == 0 {
		first, found := s.freeArenas((r.NewSize + arenaSize - 1) >> arenaShift)
		if !found {
			return abi.ENOMEM
		}
		r.To = first << arenaShift
	}
	add(collect, r.Start, r.Start+kept)
	add(deliver, r.To, r.To+r.NewSize)
	return nil
}

// take adds what was collected from one arena to the load. The last mapping grows to the new size.
func (r *relocate) take(n *node.Node, taken *parcel) {
	for _, arrived := range taken.Mappings {
		m := arrived.arrive(n)
		if m.End == r.Start+r.Size {
			m.End = r.Start + r.NewSize
		}
		m.Start, m.End = m.Start-r.Start+r.To, m.End-r.Start+r.To
		r.load.Mappings = append(r.load.Mappings, travelling{Mapping: m})
	}
	for _, p := range taken.Pages {
		p.index += r.To>>pageShift - r.Start>>pageShift
		r.load.Pages = append(r.load.Pages, p)
	}
	for _, run := range taken.Touched {
		r.load.Touched = append(r.load.Touched, run.moved(r.Start, r.To))
	}
}

type exchangeStep uint8

const (
	verify  exchangeStep = iota // EFAULT if the range has a hole
	vacant                      // ENOMEM if anything is mapped there
	collect                     // unmap it, and answer with a parcel of what it held
	deliver                     // put Load in place of what it holds
)

// exchange is one arena's share of a relocate. It is the only change that is made to a frozen space.
type exchange struct {
	Arena      ObjectID
	Step       exchangeStep
	Start, End uint64
	Load       parcel
}

func (x *exchange) Serve(t *node.Task) (answer any, err error) {
	a := Of(t.Node).arena(x.Arena)
	if err := a.pages.line.Lock(t); err != nil {
		return nil, err
	}
	if err := a.callIn(t, spanOf(x.Start, x.End)); err != nil {
		return nil, err
	}
	switch {
	case x.Step == collect || x.Step == deliver:
		answer, err = x.replace(t, a)
	case x.Step == verify && !a.covers(x.Start, x.End):
		err = abi.EFAULT
	case x.Step == vacant && len(a.within(x.Start, x.End)) > 0:
		err = abi.ENOMEM
	}
	if err != node.ErrWait {
		a.pages.line.Unlock(t)
	}
	return answer, err
}

func (x *exchange) replace(t *node.Task, a *arena) (taken any, err error) {
	pages := spanOf(x.Start, x.End)
	recall := recallRange{Object: x.Arena, Spans: [2]span{pages}, Pages: discardPages, Mappings: true}
	if x.Step == collect {
		recall.Pages = returnPages
	}
	if err := a.reclaim(t, recall, pages); err != nil {
		return nil, err
	}
	if x.Step == collect {
		p := new(parcel)
		p.pack(a, x.Start, x.End)
		taken = p
	}
	a.remove(x.Start, x.End)
	a.pages.drop(pages)
	x.Load.unpack(a.pages.space)
	return taken, nil
}
