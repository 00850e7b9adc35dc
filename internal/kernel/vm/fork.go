package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(freeze{}, describeArena{}, (*arenaListing)(nil)) }

// Fork copies an address space, at its root. The copy lives on that kernel alone, and shares frames
// until they are written.
//
// A space that spans kernels is frozen meanwhile: none of its threads runs anywhere, so the copy is
// one snapshot although it is collected page by page.
type Fork struct {
	freezing, listing, thawing node.Round
	child                      *Space
	arena, page                int // how far the pages have been collected
	asked                      int // and how far those of that arena have been asked for
	// taking says that there may be no room for the pages twice. So the root takes them from their homes, and not copies.
	taking bool
}

// Step returns the copy, or ErrWait.
func (f *Fork) Step(t *node.Task, s *Space) (*Space, error) {
	if !s.Spans() && f.freezing.Len() == 0 {
		return s.forkHere(), nil
	}
	if err := s.freezeAll(t, &f.freezing); err != nil {
		return nil, err
	}
	if err := f.copyMappings(t, s); err != nil {
		return nil, err
	}
	if err := f.copyPages(t, s); err != nil {
		return nil, err
	}
	if err := s.thawAll(t, &f.thawing); err != nil {
		return nil, err
	}
	f.child.heedMarks()
	f.child.recount()
	return f.child, nil
}

func (s *Space) newChild() *Space {
	child := NewSpace(s.memory.node)
	child.heap.start, child.heap.end = s.heap.start, s.heap.end
	return child
}

func (s *Space) forkHere() *Space {
	n, child := s.memory.node, s.newChild()
	for _, a := range s.arenas {
		copied := child.learnArena(a.number, n.ID)
		for _, m := range a.mappings {
			copied.insert(m.part(m.Start, m.End).retain(n))
		}
		for index, p := range a.pages.pages.each(everything) {
			if p.frame != nil {
				copied.pages.share(index, p.frame)
			}
		}
		n.Ticks += uint64(a.pages.frames)
	}
	s.flush(0, Top)
	child.heedMarks()
	child.recount()
	return child
}

func (f *Fork) copyMappings(t *node.Task, s *Space) error {
	if f.listing.Len() == 0 {
		for _, a := range s.arenas {
			f.listing.Ask(t, a.home(), describeArena{a.pages.id})
		}
	}
	if err := f.listing.Wait(); err != nil || f.child != nil {
		return err
	}
	f.child = s.newChild()
	afar := uint64(0)
	for i := range f.listing.Len() {
		if listing := f.listed(i); listing.Arena.home != t.Node.ID {
			afar += uint64(len(listing.Pages)) * PageSize
		}
		f.taking = afar > s.memory.Unused()
		for _, m := range f.listed(i).Mappings {
			f.child.learnArena(arenaNumber(m.Mapping.Start), t.Node.ID).insert(m.arrive(t.Node))
		}
	}
	return nil
}

func (f *Fork) listed(i int) *arenaListing {
	listing, _ := f.listing.Answer(i)
	return listing.(*arenaListing)
}

// copyPages gets each page in the usual way, and shares its frame with the child.
func (f *Fork) copyPages(t *node.Task, s *Space) error {
	m := s.memory
	for ; f.arena < f.listing.Len(); f.arena, f.page, f.asked = f.arena+1, 0, 0 {
		listing := f.listed(f.arena)
		o := m.object(listing.Arena)
		for ; f.page < len(listing.Pages); f.page++ {
			index := listing.Pages[f.page]
			if !m.has(pageKey{o.id, index}, shared) {
				f.askAhead(m, listing)
				return t.Fetch(o.id.home, acquire{Page: pageKey{o.id, index}, Write: f.taking})
			}
			if frame := o.pages.get(index).frame; frame != nil {
				o.flush(span{index, index + 1})
				f.child.learnArena(arenaNumber(index<<pageShift), t.Node.ID).pages.share(index, frame)
			}
		}
	}
	return nil
}

// mostAheadOfFork is how many pages a fork has on their way. It is several runs, so that their owners pack one while another is unpacked.
const mostAheadOfFork = 8 * mostRun

// askAhead asks for the pages after the one that is waited for, once each.
func (f *Fork) askAhead(m *Memory, listing *arenaListing) {
	id, pages := listing.Arena, listing.Pages
	for f.asked = max(f.asked, f.page+1); f.asked < min(len(pages), f.page+mostAheadOfFork); f.asked += mostRun {
		m.guess(id, pages[f.asked:min(f.asked+mostRun, len(pages))], f.taking)
	}
}

// freezeAll, at the root, returns nil once no thread of the space runs anywhere. Every step must come back to
// it until thawAll has returned nil.
func (s *Space) freezeAll(t *node.Task, round *node.Round) error {
	if err := s.members.Lock(t); err != nil {
		return err
	}
	s.frozen = true
	return round.AskAll(t, s.members.Holders(), freeze{s.name, true})
}

func (s *Space) thawAll(t *node.Task, round *node.Round) error {
	if err := round.AskAll(t, s.members.Holders(), freeze{s.name, false}); err != nil {
		return err
	}
	s.setFrozen(false)
	s.members.Unlock(t)
	return nil
}

type freeze struct {
	Space  node.Name
	Frozen bool
}

func (r freeze) Serve(t *node.Task) (any, error) {
	s := Attach(t.Node, r.Space)
	if s.setFrozen(r.Frozen); r.Frozen {
		s.flush(0, Top) // at once is far cheaper than page by page, as they are asked for
	} else {
		s.forgetWrites()
	}
	return nil, nil
}

// forgetWrites has the next load of each page ask only for a copy. To own it in case it is stored to would part it from
// the fork's, for good.
func (s *Space) forgetWrites() {
	for _, a := range s.arenas {
		for _, p := range a.pages.pages.each(everything) {
			p.clear(pageMigratory)
		}
	}
}

func (s *Space) setFrozen(frozen bool) {
	if s.frozen = frozen; !frozen {
		s.thawed.WakeAll()
	}
}

// Frozen reports that no thread may run in the space now.
func (s *Space) Frozen() bool { return s.frozen }

// Thaw returns ErrWait while the space is frozen.
func (s *Space) Thaw(t *node.Task) error {
	if s.frozen {
		return s.thawed.Wait(t)
	}
	return nil
}

// lockToChange returns nil once it is t's turn to change an arena. A call that began before a fork's
// freeze may get here after it, and must not take away pages that the fork has listed and not yet copied.
func (a *arena) lockToChange(t *node.Task) error {
	if s := a.pages.space; s.frozen && !a.pages.line.Queued(t) {
		return s.Thaw(t)
	}
	return a.pages.line.Lock(t)
}

type describeArena struct{ Arena ObjectID }

// arenaListing has an arena's mappings, and the numbers of its pages that may not be empty.
type arenaListing struct {
	Arena    ObjectID
	Mappings []travelling
	Pages    []uint64
}

func (r describeArena) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if err := a.pages.line.Pass(t); err != nil {
		return nil, err
	}
	if err := a.callIn(t, everything); err != nil {
		return nil, err
	}
	listing := &arenaListing{Arena: r.Arena}
	for _, m := range a.mappings {
		listing.Mappings = append(listing.Mappings, m.export(t.Node))
		for index, p := range a.pages.pages.each(spanOf(m.Start, m.End)) {
			if p.frame != nil || p.line != nil {
				listing.Pages = append(listing.Pages, index)
			}
		}
	}
	return listing, nil
}
