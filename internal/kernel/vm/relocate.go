package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*relocate)(nil), (*exchange)(nil), (*collected)(nil)) }

// relocate is a Remap that concerns more than one arena, served at the root. No one home can make it in
// one step, so the space is frozen meanwhile, as for a fork: nobody sees the range in both places or in neither.
type relocate struct {
	Space node.Name
	Remap

	freezing, thawing, search node.Round
	planned                   bool
	plan                      []*exchange // what is left to do, in order
	ask                       node.Ask
	load                      parcel // at its new addresses
	failure                   error
}

func (r *relocate) Serve(t *node.Task) (any, error) {
	s := Of(t.Node).spaces[r.Space]
	if err := s.freezeAll(t, &r.freezing); err != nil {
		return nil, err
	}
	if !r.planned {
		err := r.makePlan(t, s)
		if err == node.ErrWait {
			return nil, err
		}
		r.planned, r.failure = true, err
	}
	for r.failure == nil && len(r.plan) > 0 {
		next := r.plan[0]
		if next.Step == deliver && !r.ask.Begun() {
			next.Load = r.load.unload(t.Node, next.Start, next.End)
		}
		taken, err := node.Do[*collected](t, &r.ask, next.Arena.home, next)
		if err == node.ErrWait {
			return nil, err
		}
		if r.plan[0], r.plan, r.ask, r.failure = nil, r.plan[1:], (node.Ask{}), err; taken != nil {
			r.take(t.Node, &taken.parcel)
			r.plan = slices.Concat(r.sequel(t, s, next, taken.End), r.plan)
		}
	}
	if err := s.thawAll(t, &r.thawing); err != nil {
		return nil, err
	}
	return r.To, r.failure
}

// exchanges returns a step for each arena of a range. The caller's kernel becomes the home of any that is new.
func exchanges(t *node.Task, s *Space, step exchangeStep, start, end uint64) (list []*exchange) {
	for ; start < end; start = arenaEnd(start) {
		a := s.learnArena(arenaNumber(start), t.From)
		list = append(list, &exchange{Arena: a.pages.id, Step: step, Start: start, End: min(end, a.end())})
	}
	return list
}

// makePlan puts all that can fail first. It may return ErrWait.
func (r *relocate) makePlan(t *node.Task, s *Space) error {
	end, kept := r.Start+r.Size, min(r.Size, r.NewSize)
	for addr := r.Start; addr < r.mappedEnd(); addr = arenaEnd(addr) {
		if s.arenaAt(addr) == nil {
			return abi.EFAULT
		}
	}
	add := func(step exchangeStep, start, end uint64) {
		r.plan = append(r.plan, exchanges(t, s, step, start, end)...)
	}
	r.plan = nil
	add(verify, r.Start, r.mappedEnd())
	for addr := r.Start + kept; addr < end; addr = arenaEnd(addr) {
		if s.arenaAt(addr) != nil {
			add(deliver, addr, min(end, arenaEnd(addr))) // nothing is bound for there, so this unmaps it
		}
	}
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
		return nil
	}
	if r.To == 0 {
		first, found := s.freeArenas(r.NewSize)
		to, err := first<<arenaShift, error(nil)
		if !found {
			if to, err = s.searchRoom(t, &r.search, r.NewSize); err != nil {
				return err
			}
		}
		r.To = to
		add(vacant, r.To, r.To+r.NewSize)
	}
	add(collect, r.Start, r.Start+kept)
	return nil
}

// sequel delivers what a step has collected, up to an address, and then collects the rest of that step's range.
func (r *relocate) sequel(t *node.Task, s *Space, step *exchange, reached uint64) []*exchange {
	end := r.To + reached - r.Start
	if reached == r.Start+r.Size {
		end = r.To + r.NewSize
	}
	return append(exchanges(t, s, deliver, r.To+step.Start-r.Start, end), exchanges(t, s, collect, reached, step.End)...)
}

// take makes the load of a piece that was collected. The last mapping grows to the new size.
func (r *relocate) take(n *node.Node, taken *parcel) {
	r.load = parcel{}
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
	collect                     // unmap it, or as much as makes one piece, and answer with what is collected
	deliver                     // put Load in place of what it holds
)

// exchange is one arena's share of a relocate. It is the only change that is made to a frozen space.
type exchange struct {
	Arena      ObjectID
	Step       exchangeStep
	Start, End uint64
	Load       parcel

	reach uint64 // where it will end, once it has its turn
	after Aftermath
}

// collected is what a range held, up to End.
type collected struct {
	parcel
	End uint64
}

func (x *exchange) Serve(t *node.Task) (answer any, err error) {
	if x.after.begun() {
		return nil, x.after.Wait(t)
	}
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
	if err == nil {
		err = x.after.Wait(t)
	}
	return answer, err
}

func (x *exchange) replace(t *node.Task, a *arena) (taken any, err error) {
	if x.reach == 0 {
		x.reach = x.pieceEnd(a)
	}
	pages := spanOf(x.Start, x.reach)
	recall := recallRange{Object: x.Arena, Spans: [2]span{pages}, Pages: discardPages, Mappings: true}
	if x.Step == collect {
		recall.Pages = returnPages
	}
	if err := a.reclaim(t, recall, pages); err != nil {
		return nil, err
	}
	if x.Step == collect {
		c := &collected{End: x.reach}
		c.pack(a, x.Start, x.reach)
		taken = c
		a.remove(x.Start, x.reach)
	} else {
		a.unmap(x.Start, x.reach, &x.after)
	}
	a.pages.drop(pages)
	x.Load.unpack(a.pages.space)
	return taken, nil
}

func (x *exchange) pieceEnd(a *arena) uint64 {
	if x.Step != collect {
		return x.End
	}
	count := 0
	for index := range a.pages.pages.each(spanOf(x.Start, x.End)) {
		if count++; count > mostInPiece {
			return index << pageShift
		}
	}
	return x.End
}
