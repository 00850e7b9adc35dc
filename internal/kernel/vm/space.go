package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() { codec.Register(findArena{}, arenaGrant{}, (*dropSpace)(nil)) }

// A Space is an address space, as one kernel knows it.
//
// Its root is the kernel in its name, which is the home of every process that uses it. The root says
// which kernel is home to each arena. An arena's home never changes: a space moves only while one
// kernel has it all, and then takes a new name (image.go). So one kernel orders all the grants and recalls
// of a page, and no message can be meant for a home that has left.
type Space struct {
	memory *Memory
	name   node.Name
	arenas []*arena // in order
	// mapsShared says that there has been a shared mapping.
	mapsShared bool
	// large says that it has mapped a program as large as a compiler (ahead.go).
	large   bool
	records uint64 // its share of Memory.records
	fetched int64  // pages, since TakeFetched
	divided uint64 // pages, since TakeDivided
	tour    tour
	lenders []*arena // the arenas that may have lent this kernel a range
	// handsOver says that another kernel has unmapped a small range of this one's.
	handsOver bool
	watched   bool
	// countsFetches says that its threads are modelled (fetched.go).
	countsFetches bool
	frozen        bool
	thawed        node.Queue
	usage         usage
	brakeLevel    uint64 // its Weight when the brake came on, or 0 if it is newer

	// The rest is kept at the root.

	users int
	// members has the other kernels that know the space. A fork takes its turn, to keep new ones out.
	members coherence.Line
	heap    heap
	// limitedChange is set during a change that a limit bounds, and has those that wait for it (measure.go).
	limitedChange *node.Queue

	lastArena  *arena            `codec:"-"` // what arenaAt last found
	firstOwn   *arena            `codec:"-"` // the first in which Room looks
	view       *riscv.View       `codec:"-"`
	viewed     map[ObjectID]bool `codec:"-"`
	viewedList []ObjectID        `codec:"-"`
}

// NewSpace returns an empty address space with one user, and its root on n.
func NewSpace(n *node.Node) *Space {
	s := Attach(n, n.NewName())
	s.users = 1
	const usualMappings, usualChunks = 12, 6 // of the least program
	a := s.learnArena(0, n.ID)
	a.mappings, a.pages.pages.chunks = make([]*Mapping, 0, usualMappings), make([]chunk, 0, usualChunks)
	return s
}

// NoSpace stands in for the space of a process that has released its own, but can still be looked at. Nothing is mapped in it.
func NoSpace(n *node.Node) *Space { return &Space{memory: Of(n), name: node.Name{Home: n.ID}} }

// Attach returns this kernel's part of a space. The root must have called Admit for it.
func Attach(n *node.Node, name node.Name) *Space {
	m := Of(n)
	if m.spaces[name] == nil {
		m.spaces[name] = &Space{memory: m, name: name}
	}
	return m.spaces[name]
}

// Admit, at the root, lists the kernel that t serves as one that knows the space. It may return ErrWait.
func (s *Space) Admit(t *node.Task) error {
	if !s.Spans() {
		s.sample(s.pagesHomed())
	}
	return s.members.Grant(t)
}

// Withdraw is for a task that gives up, and may have been waiting in Admit. A space can outlive the process that the task
// came for, and a place that was left in its line would hold up every later fork.
func Withdraw(t *node.Task, space node.Name) {
	if s := Of(t.Node).spaces[space]; s != nil {
		s.members.Unlock(t)
	}
}

// Name names the space.
func (s *Space) Name() node.Name { return s.name }

func (s *Space) atRoot() bool { return s.name.Home == s.memory.node.ID }

// Spans reports whether more than one kernel knows the space.
func (s *Space) Spans() bool { return !s.atRoot() || len(s.members.Holders()) > 0 }

// Contested reports whether a thread on another kernel might write to the space.
func (s *Space) Contested() bool { return s.mapsShared || s.Spans() }

// recount brings the space's share of the kernel's records up to date.
func (s *Space) recount() {
	s.memory.records -= s.records
	s.records = 0
	for _, a := range s.arenas {
		s.records += uint64(len(a.mappings)*mappingCost + len(a.pages.pages.chunks)*chunkCost + len(a.touched.words)*wordCost)
	}
	s.memory.records += s.records
}

// Weight is how many bytes the kernel would get back if the space ended, at most.
func (s *Space) Weight() uint64 { return s.Resident() + s.records }

// Resident is how many bytes of private memory this kernel holds.
func (s *Space) Resident() (bytes uint64) {
	for _, a := range s.arenas {
		bytes += uint64(a.pages.frames) * PageSize
	}
	return bytes
}

// TakeFetched returns how many of its pages have come from other kernels since it was last called.
func (s *Space) TakeFetched() (pages int64) {
	pages, s.fetched = s.fetched, 0
	return pages
}

// Retain adds a user, at the root.
func (s *Space) Retain() { s.users++ }

// Sole reports, at the root, whether the space has one user.
func (s *Space) Sole() bool { return s.users == 1 }

// ExchangeRights offers the Right of each mapping that is homed here for another that keeps the same things alive.
// It is for a space that no thread will use again.
func (s *Space) ExchangeRights(exchange func(Right) Right) {
	for _, a := range s.arenas {
		for _, m := range a.mappings {
			if m.right() == nil || !a.pages.atHome() {
				continue
			}
			if right := exchange(m.right()); right != m.right() {
				m.Source = new(*m.Source)
				m.Source.Right = right
			}
		}
	}
}

// Release takes a user away, at the root. No thread of that user may be left anywhere.
func (s *Space) Release() { s.Leave(nil) }

// Leave is Release for an exit or an exec, which waits until the files that were mapped are closed, on every kernel.
func (s *Space) Leave(after *Aftermath) {
	if s.users--; s.users > 0 {
		return
	}
	for _, id := range s.members.Abandon() {
		after.add(s.memory.node, id, &dropSpace{Space: s.name})
	}
	s.free(after)
}

type dropSpace struct {
	Space node.Name

	after Aftermath
}

func (d *dropSpace) Serve(t *node.Task) (any, error) {
	if s := Of(t.Node).spaces[d.Space]; s != nil {
		s.free(&d.after)
	}
	return nil, d.after.Wait(t)
}

// free wakes the requests that are left over, which are guesses that nobody waits for.
func (s *Space) free(after *Aftermath) {
	if s.view != nil {
		s.view.End()
		s.view = nil
	}
	s.memory.unview(s)
	s.memory.records -= s.records
	for _, a := range s.arenas {
		a.unmap(0, Top, after)
		a.pages.eachLine(recallRange{Spans: [2]span{everything}, Pages: discardPages}, func(_ uint64, p *page) { p.line.Abandon() })
		a.pages.arrivals.WakeAll()
		if a.loans != nil {
			a.loans.ended.WakeAll()
		}
		a.pages.blankOut(everything)
		a.pages.pages.end()
	}
	delete(s.memory.spaces, s.name)
}

// View is the core's window on the space.
func (s *Space) View() *riscv.View {
	if s.view == nil {
		s.view = s.memory.node.Core.NewView(s)
		s.tellViewOfSize()
	}
	return s.view
}

func (s *Space) flush(start, end uint64) {
	if s.view != nil {
		s.view.Flush(start, end)
	}
}

// flushFile takes some pages of a file out of the TLB, wherever they are mapped.
func (s *Space) flushFile(id ObjectID, pages span) {
	for _, a := range s.arenas {
		for _, m := range a.mappings {
			if m.Source == nil || m.Source.Object != id {
				continue
			}
			shown := spanOf(m.Offset, m.Offset+m.End-m.Start)
			if first, end := max(shown.First, pages.First), min(shown.End, pages.End); first < end {
				s.flush(m.Start+(first-shown.First)<<pageShift, m.Start+(end-shown.First)<<pageShift)
			}
		}
	}
}

func (s *Space) searchArena(number uint64) (int, bool) {
	return slices.BinarySearchFunc(s.arenas, number, func(a *arena, number uint64) int {
		return int(a.number) - int(number)
	})
}

// arenaAt returns the arena of an address, or nil if this kernel knows of none.
func (s *Space) arenaAt(addr uint64) *arena {
	if a := s.lastArena; a != nil && a.number == arenaNumber(addr) {
		return a
	}
	if i, found := s.searchArena(arenaNumber(addr)); found {
		s.lastArena = s.arenas[i]
		return s.lastArena
	}
	return nil
}

// learnArena returns an arena whose home is known. That may be the first that this kernel hears of one
// of its own, since another kernel's request can overtake the root's answer.
func (s *Space) learnArena(number uint64, home node.ID) *arena {
	i, found := s.searchArena(number)
	if !found {
		id := ObjectID{s.name, uint16(number + 1), home}
		pages := &Object{memory: s.memory, id: id, space: s, pages: table{spares: &s.memory.spareRows}}
		s.arenas = slices.Insert(s.arenas, i, &arena{number: number, pages: pages})
		s.firstOwn = nil
	}
	return s.arenas[i]
}

// reach returns the arena of an address below Top. If it has no home yet, this kernel becomes that if allot is set;
// otherwise the error is EFAULT.
func (s *Space) reach(t *node.Task, addr uint64, allot bool) (*arena, error) {
	switch a := s.arenaAt(addr); {
	case a != nil:
		return a, nil
	case !s.atRoot():
		return nil, t.Fetch(s.name.Home, findArena{s.name, arenaNumber(addr), allot})
	case allot:
		return s.learnArena(arenaNumber(addr), s.name.Home), nil
	}
	return nil, abi.EFAULT
}

type findArena struct {
	Space  node.Name
	Number uint64
	Allot  bool
}

func (r findArena) Serve(t *node.Task) (any, error) {
	s := Of(t.Node).spaces[r.Space]
	if _, found := s.searchArena(r.Number); !found && !r.Allot {
		return nil, abi.EFAULT
	}
	return arenaGrant{Space: r.Space, First: r.Number, Count: 1, Home: s.learnArena(r.Number, t.From).home()}, nil
}

// arenaGrant names the home of some arenas. It is never recalled.
type arenaGrant struct {
	Space        node.Name
	First, Count uint64
	Home         node.ID
	// Instead, if it is not 0, is where the asker's mapping is to start, if that is still free by then.
	Instead uint64
}

func (g arenaGrant) Install(n *node.Node) {
	for i := range g.Count {
		Of(n).spaces[g.Space].learnArena(g.First+i, g.Home)
	}
}
