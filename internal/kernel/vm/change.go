package vm

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() { codec.Register((*edit)(nil)) }

// Action is what a Change does to a range.
type Action uint8

// The actions.
const (
	Unmap   Action = iota
	Protect        // ENOMEM if there is a hole
	Discard        // make private pages empty again; ENOMEM if there is a hole
	Probe          // change nothing; ENOMEM if there is a hole
	Replace        // map, over whatever is there
	Fill           // map; EEXIST if anything is there
	Place          // map wherever there is room, at Start if that is free
)

// A Change alters the mappings of a range, one arena after another. Set its exported fields, with the
// range aligned and below Top, and call Step until it no longer waits.
//
// Invariant: when it has returned, no kernel has a grant of what was changed.
type Change struct {
	Action Action
	// Mapping gives the range, and whatever else the action needs. The caller keeps its reference.
	Mapping

	done uint64 // bytes
	ask  node.Ask
	// For Place: whether the hint has been tried, and the request for new arenas.
	hinted bool
	allot  node.Ask
}

// Step returns the start of the range.
func (c *Change) Step(t *node.Task, s *Space) (uint64, error) {
	if c.Action == Place {
		return c.place(t, s)
	}
	for c.done < c.End-c.Start {
		start := c.Start + c.done
		end := min(c.End, arenaEnd(start))
		a, err := s.reach(t, start, c.Action >= Replace)
		if err == nil {
			err = c.send(t, a, c.Action, start, end)
		} else if err == abi.EFAULT && c.Action == Unmap {
			err = nil
		} else if err == abi.EFAULT {
			err = abi.ENOMEM
		}
		if err != nil {
			return 0, err
		}
		c.done = end - c.Start
	}
	return c.Start, nil
}

var edits, editedRanges = node.NewScratch[edit](), node.NewScratch[Mapping]()

// send has the part of the change that lies in one arena made at that arena's home.
func (c *Change) send(t *node.Task, a *arena, action Action, start, end uint64) error {
	var e *edit
	if !c.ask.Begun() {
		// Only a mapping that is to be inserted outlives the edit, and that one is a copy.
		e = edits.New(t, edit{Arena: a.pages.id, Action: action})
		e.Mapping = editedRanges.New(t, *c.part(start, end))
		if action >= Replace {
			e.travelling = e.Mapping.export(t.Node)
		}
		a.pages.space.tour.end()
		if e.Release = a.release(action, start, end); action == Protect {
			a.expectUse(e.Mapping)
		}
	}
	err := c.ask.Do(t, a.home(), e)
	if err != node.ErrWait {
		c.ask = node.Ask{}
	}
	return err
}

// place looks for room in an arena that this kernel is home to, so that the call sends nothing.
func (c *Change) place(t *node.Task, s *Space) (uint64, error) {
	size := c.End - c.Start
	for {
		if c.Start >= Bottom && c.Start>>arenaShift == (c.End-1)>>arenaShift && c.End <= Top && !c.hinted {
			a, err := s.reach(t, c.Start, true)
			if err == nil {
				err = c.send(t, a, Fill, c.Start, c.End)
			}
			if err != abi.EEXIST {
				return c.Start, err
			}
		}
		// The gap is tried like a hint, because another thread may take it while this one waits its turn.
		if start := s.Room(size); start != 0 && !c.allot.Begun() {
			c.Start, c.End, c.hinted = start, start+size, false
			continue
		}
		c.hinted = true
		allotted, err := node.Do[arenaGrant](t, &c.allot, s.name.Home, allotArenas{s.name, (size + arenaSize - 1) >> arenaShift})
		if err != nil {
			return 0, err
		}
		if c.allot = (node.Ask{}); allotted.Count > 1 {
			c.Action, c.Start, c.End = Fill, allotted.First<<arenaShift, allotted.First<<arenaShift+size
			return c.Step(t, s)
		}
	}
}

// Room returns the start of a free range in an arena that this kernel is home to, or 0.
func (s *Space) Room(size uint64) uint64 {
	for _, a := range s.arenas {
		if a.pages.atHome() && (a.number == 0 || a.number >= firstFreeArena) {
			if start := a.gap(size); start != 0 {
				return start
			}
		}
	}
	return 0
}

// edit is a change within one arena, served at its home.
type edit struct {
	Arena   ObjectID
	Action  Action
	Release release
	travelling
}

func (e *edit) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(e.Arena)
	if err := a.lockToChange(t); err != nil {
		return nil, err
	}
	err := e.check(a)
	if err == nil {
		err = e.recall(t, a)
	}
	if err == node.ErrWait {
		return nil, err
	}
	m := e.arrive(t.Node)
	if err == nil {
		e.apply(a, m)
		if len(a.mappings)%64 == 0 {
			a.pages.space.recount()
		}
	} else if e.Ticket != nil {
		m.release(t.Node)
	}
	a.pages.line.Unlock(t)
	return nil, err
}

func (e *edit) check(a *arena) error {
	start, end := e.Mapping.Start, e.Mapping.End
	if len(a.mappings) >= mostMappings && e.Action != Unmap {
		return abi.ENOMEM
	}
	switch e.Action {
	case Fill:
		if len(a.within(start, end)) > 0 {
			return abi.EEXIST
		}
	case Protect, Discard, Probe:
		if !a.covers(start, end) {
			return abi.ENOMEM
		}
	}
	if e.Action == Protect {
		for _, m := range a.within(start, end) {
			if m.Source != nil && m.Source.denies(m.Shared, e.Mapping.Prot) {
				return abi.EACCES
			}
		}
	}
	return nil
}

// denies reports whether a mapping may not have this protection. A private one can always be written.
func (s *Source) denies(shared bool, prot riscv.Access) bool {
	if !shared {
		prot &^= riscv.Write
	}
	return s.Denied&prot != 0
}

func (e *edit) recall(t *node.Task, a *arena) error {
	pages, o := spanOf(e.Mapping.Start, e.Mapping.End), a.pages
	recall := recallRange{Object: e.Arena, Spans: [2]span{pages}, Pages: discardPages, Mappings: true}
	var occupied span
	switch e.Action {
	case Probe:
		return nil
	case Discard:
		recall.Mappings = false
	case Protect:
		recall.Pages, recall.Patient = leavePages, true
	case Fill, Replace:
		occupied = pages
	}
	holders, err := a.prepare(t, recall, occupied)
	if err != nil {
		return err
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
	case Probe:
	case Protect:
		for _, changed := range a.isolate(m.Start, m.End) {
			changed.setProt(m.Prot)
			changed.holders = nil
		}
		a.join(m.End)
		a.join(m.Start)
	case Discard:
		a.pages.drop(spanOf(m.Start, m.End))
	default:
		a.remove(m.Start, m.End)
		a.pages.drop(spanOf(m.Start, m.End))
		if e.Action != Unmap {
			m.setProt(m.Prot)
			a.insert(m)
		}
	}
}
