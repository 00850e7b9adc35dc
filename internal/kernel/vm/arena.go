package vm

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() { codec.Register(fetchMapping{}, mappingGrant{}) }

// The layout of an address space. A program starts with everything in arena 0, which is as large as Linux's addresses under
// Sv39, and has the stack and the libraries where those have them. Runtimes tell the layout by that.
const (
	arenaShift = 36
	arenaSize  = 1 << arenaShift
	// Bottom and Top bound the addresses that can be mapped.
	Bottom = 0x1000
	Top    = 1 << 47
	// firstTop is the end of arena 0.
	firstTop = 1 << 38
	// StackTop is the end of the first thread's stack, which may grow by up to MaxStack.
	StackTop = firstTop - 1<<20
	MaxStack = 1 << 30
	// mmap chooses addresses in arena 0 from mmapTop down to mmapFloor.
	mmapTop, mmapFloor = firstTop - 2*MaxStack, 1 << 36
	// In the others it begins up to 60 times arenaOffset below the end, so an empty one has a gap for up to largestGap.
	arenaOffset = 48 << 20
	largestGap  = arenaSize - 61*arenaOffset
	// MostMappings is Linux's usual limit, applied to each arena.
	MostMappings = 65530
)

// An arena is a large aligned part of an address space, with a home of its own. There, mappings is the
// truth. Elsewhere it holds the copies that have been granted.
type arena struct {
	number        uint64
	mappings      []*Mapping // in order
	pages         *Object
	offers        offers
	remoteAtomics []*remoteAtomic // that are pending, at the home
	vacancies     vacancies
	loans         *loans
	// touched has the pages of sources that are resident, apart from codePages. The home has yet to hear of the unreported (touched.go).
	touched, unreported pageSet
	codePages           int

	last   *Mapping `codec:"-"` // what find last found
	newest *Mapping `codec:"-"` // what QuickMap last made, to which nothing outside the arena refers
	packed uint64   `codec:"-"` // if not 0, gap has found nothing free above it
}

func (a *arena) home() node.ID    { return a.pages.id.home }
func (a *arena) node() *node.Node { return a.pages.memory.node }
func (a *arena) end() uint64      { return endOfArena(a.number) }

func arenaNumber(addr uint64) uint64 {
	if addr < firstTop {
		return 0
	}
	return addr >> arenaShift
}

func endOfArena(number uint64) uint64 { return max(firstTop, (number+1)<<arenaShift) }

// arenaEnd returns the end of the arena that holds addr.
func arenaEnd(addr uint64) uint64 { return endOfArena(arenaNumber(addr)) }

// search returns the place of the first mapping that ends after addr.
func (a *arena) search(addr uint64) int {
	low, high := 0, len(a.mappings)
	for low < high {
		if middle := (low + high) / 2; a.mappings[middle].End <= addr {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// find returns the mapping that holds addr, or nil.
func (a *arena) find(addr uint64) *Mapping {
	if m := a.last; m != nil && m.Start <= addr && addr < m.End {
		return m
	}
	if i := a.search(addr); i < len(a.mappings) && a.mappings[i].Start <= addr {
		a.last = a.mappings[i]
		return a.last
	}
	return nil
}

// overlap returns the places of the mappings that touch [start, end).
func (a *arena) overlap(start, end uint64) (int, int) {
	first := a.search(start)
	last := first
	for last < len(a.mappings) && a.mappings[last].Start < end {
		last++
	}
	return first, last
}

func (a *arena) within(start, end uint64) []*Mapping {
	first, last := a.overlap(start, end)
	return a.mappings[first:last]
}

// covers reports whether all of [start, end) is mapped.
func (a *arena) covers(start, end uint64) bool { return a.mappedUpTo(start, end) >= end }

// mappedUpTo returns where the first hole of [start, end) begins, or at least end if it has none.
func (a *arena) mappedUpTo(start, end uint64) uint64 {
	for _, m := range a.within(start, end) {
		if m.Start > start {
			break
		}
		start = m.End
	}
	return start
}

// holders returns the kernels that may have a copy of a mapping in [start, end).
func (a *arena) holders(start, end uint64) (holders node.Set) {
	for _, m := range a.within(start, end) {
		holders.AddAll(m.holders)
	}
	return holders
}

// split makes addr a boundary between mappings. It is given the place of the first mapping that ends after addr, and
// returns that of the first from addr on.
func (a *arena) split(i int, addr uint64) int {
	if i == len(a.mappings) || a.mappings[i].Start >= addr {
		return i
	}
	m := a.mappings[i]
	upper := m.part(addr, m.End)
	if a.pages.atHome() {
		upper.retain(a.node()).holders = slices.Clone(m.holders)
	}
	m.End = addr
	a.mappings = slices.Insert(a.mappings, i+1, upper)
	return i + 1
}

// isolate is delimit, for mappings that are about to be changed.
func (a *arena) isolate(start, end uint64) (first, last int) {
	first, last = a.delimit(start, end)
	if first < last {
		a.pages.space.flush(start, end)
	}
	return first, last
}

// delimit returns the places of the mappings of exactly [start, end).
func (a *arena) delimit(start, end uint64) (first, last int) {
	first = a.split(a.search(start), start)
	for last = first; last < len(a.mappings) && a.mappings[last].End <= end; {
		last++
	}
	return first, a.split(last, end)
}

// remove takes the mappings out of [start, end), and leaves the pages.
func (a *arena) remove(start, end uint64) { a.unmap(start, end, nil) }

// unmap is remove at the home, for a call that waits until the files that were mapped are closed.
func (a *arena) unmap(start, end uint64, after *Aftermath) {
	first, last := a.isolate(start, end)
	for _, m := range a.mappings[first:last] {
		a.countCode(m, -1)
		if m.Source != nil && a.pages.atHome() {
			m.release(a.node(), after)
		}
	}
	a.untouch(spanOf(start, end))
	a.mappings, a.last, a.packed = slices.Delete(a.mappings, first, last), nil, 0
}

// protect changes the protection of a range, of which no other kernel has a copy any more.
// A mapping that has never been writable shows zeros whoever holds its pages, so no recall of those would flush it.
func (a *arena) protect(start, end uint64, prot riscv.Access) {
	first, last := a.delimit(start, end)
	for _, m := range a.mappings[first:last] {
		if s := a.pages.space; m.Source != nil || !m.written && m.Prot != 0 || m.Prot&riscv.Execute != 0 || prot == 0 {
			s.flush(m.Start, m.End)
		} else if m.Prot&^prot&riscv.Write != 0 && s.view != nil {
			s.view.Protect(m.Start, m.End) // plain data stays readable
		}
		a.countCode(m, -1)
		m.setProt(prot)
		a.countCode(m, 1)
		m.holders = nil
	}
	a.join(last)
	a.join(first)
}

// insert adds a mapping where there is none.
func (a *arena) insert(m *Mapping) {
	i := a.search(m.Start)
	a.mappings = slices.Insert(a.mappings, i, m)
	a.countCode(m, 1)
	a.pages.space.noteSize(m)
	if m.Shared {
		a.pages.space.mapsShared = true
		a.noteMapping(m)
	}
	a.pages.memory.cleanFor(m)
	a.join(i + 1)
	a.join(i)
}

// join makes one mapping of that at a place and the one before, if they meet and are alike.
func (a *arena) join(i int) {
	if i == 0 || i >= len(a.mappings) || !a.mappings[i].continues(a.mappings[i-1]) {
		return
	}
	a.mappings[i-1].End = a.mappings[i].End
	a.mappings, a.last = slices.Delete(a.mappings, i, i+1), nil
}

// recountAtTimes follows a change of the mappings.
func (a *arena) recountAtTimes() {
	if len(a.mappings)%64 == 0 {
		a.pages.space.recount()
	}
}

// gap returns the start of the highest free range of this size, or 0.
func (a *arena) gap(size uint64) uint64 {
	// Arenas start at different offsets, so that their first pages do not meet in the TLB.
	floor, end := max(a.number<<arenaShift, Bottom), a.end()-(5+a.number%56)*arenaOffset
	if a.number == 0 {
		floor, end = mmapFloor, mmapTop
	}
	end = cmp.Or(a.packed, end)
	a.packed = end
	for i := min(a.search(end), len(a.mappings)-1); i >= 0; i-- {
		m := a.mappings[i]
		if m.End >= a.packed {
			a.packed = min(a.packed, m.Start)
		}
		if start := placeBetween(m.End, end, size); start != 0 {
			return start
		}
		end = min(end, m.Start)
	}
	return placeBetween(floor, end, size)
}

// placeBetween returns the highest start for a mapping, or 0. One of whole huge pages is aligned to them, as on Linux, and so is one
// that may be of a large file.
func placeBetween(floor, end, size uint64) uint64 {
	if end < size {
		return 0
	}
	start := end - size
	if size%riscv.BlockSize == 0 || size >= largeFile {
		start &^= riscv.BlockSize - 1
	}
	if start < floor {
		return 0
	}
	return start
}

// fetchMapping asks an arena's home for the mapping that holds an address. EFAULT: there is none.
type fetchMapping struct {
	Arena ObjectID
	Addr  uint64
	// Access, if it is not 0, asks for the page as well, which saves a round trip.
	Access riscv.Access
	// Touring asks for an offer of the next mappings (offer.go).
	Touring bool
}

func (r fetchMapping) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if a == nil {
		return nil, abi.EFAULT
	}
	if err := a.pages.line.Pass(t); err != nil {
		return nil, err
	}
	if err := a.callIn(t, spanOf(r.Addr, r.Addr+1)); err != nil {
		return nil, err
	}
	m := a.find(r.Addr)
	if m == nil {
		if r.Access != 0 {
			a.grantHoles(t.From, r.Addr)
		}
		return nil, abi.EFAULT
	}
	if r.Access != 0 && m.isCode() {
		a.enter(m)
	}
	m.holders.Add(t.From)
	if r.Touring && a.canOffer(m) {
		t.Node.Tell(t.From, a.offer(t.From, m.End))
	}
	a.pages.countGrant(t.From)
	grant := mappingGrant{r.Arena, m.part(m.Start, m.End)}
	if !m.written || m.Prot&r.Access == 0 {
		return grant, nil
	}
	// The mapping goes now, since a recall of it may follow while the page is waited for.
	t.Node.Tell(t.From, grant)
	return t.Become(acquire{Page: pageKey{r.Arena, r.Addr >> pageShift}, Write: r.Access == riscv.Write})
}

type mappingGrant struct {
	Arena   ObjectID
	Mapping *Mapping
}

func (g mappingGrant) Install(n *node.Node) {
	if a := Of(n).arena(g.Arena); a != nil {
		a.remove(g.Mapping.Start, g.Mapping.End)
		a.insert(g.Mapping)
		a.pages.received++
	}
}

func (g mappingGrant) Deliver(n *node.Node, _ node.ID) { g.Install(n) }

// arena returns what this kernel knows of an arena, or nil if its address space has gone.
func (m *Memory) arena(id ObjectID) *arena {
	if s := m.spaces[id.name]; s != nil {
		return s.learnArena(uint64(id.arena-1), id.home)
	}
	return nil
}
