package vm

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Action is what a Change does to a range.
type Action uint8

// The actions.
const (
	Unmap     Action = iota
	Protect          // as far as the first hole, which is ENOMEM
	Discard          // make private pages empty again; ENOMEM if there is a hole
	Probe            // change nothing; ENOMEM if there is a hole
	Sync             // make the next store to each page of a file move its times; ENOMEM if there is a hole
	Mark             // change the marks; ENOMEM if there is a hole
	Bind             // change the policy of what is mapped
	Shorten          // unmap what the first thread has not touched of its stack, and let the rest grow down
	privatize        // let private pages differ from their source, whatever their protection
	Replace          // map, over whatever is there
	Fill             // map; EEXIST if anything is there
	Place            // map wherever there is room, at Start if that is free
)

// A Change alters the mappings of a range, one arena after another. Set its exported fields, with the
// range aligned and below Top, and call Step until it no longer waits.
//
// Invariant: when it has returned, no kernel has a grant of what was changed.
type Change struct {
	Action Action
	// Mapping gives the range, and whatever else the action needs. The caller keeps its reference.
	Mapping
	Terms Terms

	done  uint64 // bytes
	holed bool   // see Terms.PastHoles
	ask   node.Ask
	// undo unmaps what a Fill had done in other arenas when it met its failure.
	undo    *Change
	failure error
	// For Place: whether the hint has been tried, and the request for new arenas.
	hinted bool
	allot  node.Ask
}

// Step returns the start of the range.
func (c *Change) Step(t *node.Task, s *Space) (uint64, error) {
	var err error
	switch c.Action {
	case Place:
		err = c.place(t, s)
	case Fill:
		err = c.fill(t, s)
	default:
		err = c.apply(t, s, c.Action)
	}
	if err != nil {
		return 0, err
	}
	return c.Start, nil
}

func (c *Change) apply(t *node.Task, s *Space, action Action) error {
	for c.done < c.End-c.Start {
		start := c.Start + c.done
		end := min(c.End, arenaEnd(start))
		a, err := s.reach(t, start, action >= Replace)
		if err == nil {
			err = c.send(t, a, action, start, end)
		} else if err == abi.EFAULT && (action == Unmap || action == Bind) {
			err = nil
		} else if err == abi.EFAULT {
			err = abi.ENOMEM
		}
		if err == abi.ENOMEM && c.Terms.PastHoles {
			c.holed = true
		} else if err != nil {
			return err
		}
		c.done = end - c.Start
	}
	if c.holed {
		return abi.ENOMEM
	}
	return nil
}

// fill maps all of the range or none of it. After a failure it may be called for another range.
func (c *Change) fill(t *node.Task, s *Space) error {
	if c.undo == nil {
		err := c.apply(t, s, Fill)
		if err == nil || err == node.ErrWait || c.done == 0 {
			return err
		}
		c.undo, c.failure = &Change{Action: Unmap, Mapping: Mapping{Start: c.Start, End: c.Start + c.done}}, err
	}
	if _, err := c.undo.Step(t, s); err == node.ErrWait {
		return err
	}
	c.undo, c.done = nil, 0
	return c.failure
}

var edits, editedRanges = node.NewScratch[edit](), node.NewScratch[Mapping]()

// send has the part of the change that lies in one arena made at that arena's home.
func (c *Change) send(t *node.Task, a *arena, action Action, start, end uint64) error {
	var e *edit
	if !c.ask.Begun() {
		a.pages.space.tour.end()
		if pages := spanOf(start, end); action == Unmap && a.unmapBorrowed(pages) || a.changeBorrowed(action, pages, &c.Mapping) ||
			action == Protect && c.Prot == readWrite && a.openBorrowed(pages) {
			return nil
		}
		// Only a mapping that is to be inserted outlives the edit, and that one is a copy.
		e = edits.New(t, edit{Arena: a.pages.id, Action: action, Terms: c.Terms})
		e.Mapping = editedRanges.New(t, *c.part(start, end))
		if action >= Replace {
			e.travelling = e.Mapping.export(t.Node)
		}
		e.Ended, e.Release = a.endLoans(spanOf(start, end)), a.release(action, start, end)
	}
	err := c.ask.Do(t, a.home(), e)
	if err != node.ErrWait {
		c.ask = node.Ask{}
	}
	return err
}

// place looks for room in an arena that this kernel is home to, so that the call sends nothing.
func (c *Change) place(t *node.Task, s *Space) error {
	size := c.End - c.Start
	for {
		if c.Start >= Bottom && c.End <= Top && !c.hinted {
			if err := c.fill(t, s); err != abi.EEXIST {
				return err
			}
		}
		// The gap is tried like a hint, because another thread may take it while this one waits its turn.
		if start := s.Room(size); start != 0 && !c.allot.Begun() {
			c.Start, c.End, c.hinted = start, start+size, false
			continue
		}
		c.hinted = true
		allotted, err := node.Do[arenaGrant](t, &c.allot, s.name.Home, &allotArenas{Space: s.name, Size: size})
		if err != nil {
			return err
		}
		if c.allot = (node.Ask{}); allotted.Instead != 0 {
			c.Start, c.End, c.hinted = allotted.Instead, allotted.Instead+size, false
		}
	}
}

// Room returns the start of a free range in an arena that this kernel is home to, or 0.
func (s *Space) Room(size uint64) uint64 {
	if a := s.firstOwn; a != nil {
		if start := a.gap(size); start != 0 {
			s.lastArena = a
			return start
		}
	}
	for _, a := range s.arenas {
		if a.pages.atHome() && (a.number == 0 || a.number >= firstFreeArena) {
			s.firstOwn = cmp.Or(s.firstOwn, a)
			if start := a.gap(size); start != 0 {
				return start
			}
		}
	}
	return 0
}
