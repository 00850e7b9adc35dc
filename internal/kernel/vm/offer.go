package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// Read-ahead stops at the end of a mapping, so reading many small ones that other kernels made costs a round
// trip each. A kernel that does so is offered the next ones with their bytes, and takes up those that it
// touches without asking. An offer is not yet a grant: unmapping a region must concern those who used it, and not
// all who might have. So before anything that is on offer changes, the home withdraws the whole offer, once,
// and lists each kernel for what it says that it took.
//
// Invariant: a page that is on offer has a line that says so, no owner, and the mapping that it was offered with.

func init() { codec.Register(askOffer{}, offerGrant{}, withdrawOffer{}, recallOffer{}, takenUp{}) }

// An offered mapping is private and anonymous.
type offered struct {
	Start uint64
	Prot  riscv.Access
	Pages [][]byte
}

func (o offered) end() uint64 { return o.Start + uint64(len(o.Pages))*PageSize }

// offers is what an arena keeps of this.
type offers struct {
	// At the home: who has been offered anything, and the pages that are on offer.
	holders node.Set
	pages   []uint64
	// Elsewhere: what has yet to be taken, in order, what has been, and whether more is on its way.
	open  []offered
	taken []span
	asked bool
	// since dates what is open, as a grant to read is dated.
	since uint64
}

// A tour is a run of faults that each needed a mapping from another kernel, to read, with no change
// of mappings by this kernel between them.
type tour struct {
	faults, offers int
	// wariness grows when offers go unused.
	wariness int
	// useful counts the offers that were taken from, since every arena was last asked.
	useful int
}

const (
	// A tour asks for offers after so many faults, and after so many offers asks every arena at once.
	faultsBeforeOffers = 2
	offersBeforeAll    = 4
	// An offer looks at so many mappings, and ends at so many bytes.
	mostOffered = 128
	offerBytes  = 32 << 10
	mostOpen    = 4 * mostOffered
	// Every change of the arena looks through the pages that are on offer.
	mostOnOffer = 1024
)

// proven reports that the last tour was a long one, so that the next need not begin slowly.
func (w *tour) proven() bool { return w.useful >= 2*offersBeforeAll }

func (w *tour) end() { w.faults, w.offers = 0, 0 }

// wantsOffer notes that a mapping must be fetched, and reports whether to ask for the next ones too.
func (a *arena) wantsOffer(access riscv.Access) bool {
	w := &a.pages.space.tour
	if access != riscv.Read {
		return false
	}
	w.faults++
	return (w.proven() || w.faults > faultsBeforeOffers+w.wariness) && !a.offers.asked && a.node().Switches.Use(tuning.Offers)
}

// canOffer reports whether a mapping is small and plain, and nobody is writing it from afar or about to.
func (a *arena) canOffer(m *Mapping) bool {
	if m.Source != nil || !m.written || m.lent || m.Prot&riscv.Read == 0 || m.End-m.Start > smallRange*PageSize {
		return false
	}
	for index := m.Start >> pageShift; index < m.End>>pageShift; index++ {
		if !a.pages.quiet(index) {
			return false
		}
	}
	return true
}

// offer is for a task that has passed the line. It begins at the first mapping that ends after addr.
func (a *arena) offer(to node.ID, addr uint64) offerGrant {
	o, grant, size := a.pages, offerGrant{Arena: a.pages.id, Since: a.pages.ownerEpochs}, 0
	ahead := a.mappings[a.search(addr):]
	for _, m := range ahead[:min(len(ahead), mostOffered)] {
		if size >= offerBytes || len(a.offers.pages) >= mostOnOffer || !a.canOffer(m) || m.holders.Has(to) {
			continue
		}
		next := offered{Start: m.Start, Prot: m.Prot}
		for index := m.Start >> pageShift; index < m.End>>pageShift; index++ {
			p := o.lined(index)
			if p.line.state != lineOffered {
				a.offers.pages = append(a.offers.pages, index)
				o.demote(index, p, shared)
				o.enter(index, p, lineOffered)
			}
			next.Pages = append(next.Pages, p.frame.data())
			size += len(next.Pages[len(next.Pages)-1])
		}
		grant.Mappings = append(grant.Mappings, next)
	}
	if len(grant.Mappings) > 0 {
		a.offers.holders.Add(to)
	}
	return grant
}

// askOffer is for an arena that a tour has yet to reach.
type askOffer struct{ Arena ObjectID }

func (r askOffer) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if a == nil {
		return nil, nil
	}
	if err := a.pages.line.Pass(t); err != nil {
		return nil, err
	}
	return a.offer(t.From, 0), nil
}

type offerGrant struct {
	Arena    ObjectID
	Since    uint64
	Mappings []offered
}

func (g offerGrant) Install(n *node.Node) {
	a := Of(n).arena(g.Arena)
	if a == nil {
		return
	}
	f := &a.offers
	if f.asked, f.since = false, g.Since; len(f.open) == 0 || len(f.open) >= mostOpen {
		f.open = g.Mappings
		return
	}
	f.open = append(f.open, g.Mappings...)
	slices.SortStableFunc(f.open, func(a, b offered) int { return int(a.Start) - int(b.Start) })
}

// Deliver is for an offer that comes with the mapping that a thread is waiting for.
func (g offerGrant) Deliver(n *node.Node, _ node.ID) {
	g.Install(n)
	s := Of(n).spaces[g.Arena.name]
	if s == nil || len(g.Mappings) == 0 {
		return
	}
	if s.tour.offers++; s.tour.offers != offersBeforeAll && !s.tour.proven() {
		return
	}
	s.tour.faults, s.tour.offers, s.tour.useful = max(s.tour.faults, faultsBeforeOffers), offersBeforeAll, 0
	var b batch
	for _, a := range s.arenas {
		if !a.pages.atHome() && len(a.offers.open) == 0 && !a.offers.asked && a.pages.id != g.Arena {
			a.offers.asked = true
			b.add(a.home(), askOffer{a.pages.id})
		}
	}
	b.start(n)
}

// takeUp returns the mapping that holds addr if that is on offer, and otherwise nil.
func (a *arena) takeUp(addr uint64) *Mapping {
	o, f := a.pages, &a.offers
	i, found := slices.BinarySearchFunc(f.open, addr, func(o offered, addr uint64) int { return int(o.Start) - int(addr) })
	if !found {
		i--
	}
	if i < 0 || addr >= f.open[i].end() {
		return nil
	}
	taken := f.open[i]
	a.remove(taken.Start, taken.end())
	a.insert(&Mapping{Start: taken.Start, End: taken.end(), Prot: taken.Prot, written: true})
	for n, data := range taken.Pages {
		if p := o.pages.at(taken.Start>>pageShift + uint64(n)); p.mode == absent {
			o.receive(p, o.frameOf(taken.Start>>pageShift+uint64(n), data))
			p.mode, p.ownerEpoch = shared, f.since
			a.node().Counters.PageTransfers++
		}
	}
	f.open, f.taken = slices.Delete(f.open, i, i+1), append(f.taken, spanOf(taken.Start, taken.end()))
	return a.find(addr)
}

// withdraw returns nil once nothing of a range is on offer. t must have its turn.
func (a *arena) withdraw(t *node.Task, s span) error {
	o, f := a.pages, &a.offers
	if !slices.ContainsFunc(f.pages, s.has) {
		return nil
	}
	if err := o.line.Recall(t, f.holders, recallOffer{o.id}); err != nil {
		return err
	}
	for _, index := range f.pages {
		p := o.pages.at(index)
		o.enter(index, p, lineShared)
		o.tidy(p)
	}
	f.holders, f.pages = nil, nil
	return nil
}

// withdrawOffer is how the home makes way for a store.
type withdrawOffer struct{ Page pageKey }

func (r withdrawOffer) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Page.Object)
	if a == nil {
		return nil, nil
	}
	if err := a.pages.line.Lock(t); err != nil {
		return nil, err
	}
	if err := a.withdraw(t, span{r.Page.Index, r.Page.Index + 1}); err != nil {
		return nil, err
	}
	a.pages.line.Unlock(t)
	return nil, nil
}

type recallOffer struct{ Arena ObjectID }

func (r recallOffer) Serve(t *node.Task) (any, error) {
	a := Of(t.Node).arena(r.Arena)
	if a == nil {
		return nil, nil
	}
	answer, w := takenUp{r.Arena, t.Node.ID, a.offers.taken}, &a.pages.space.tour
	if w.wariness += 2 * faultsBeforeOffers; len(answer.Mappings) > 0 {
		w.wariness, w.useful = 0, w.useful+1
		a.pages.received++ // not before, or it could make up for a grant that is on its way
	}
	a.offers.taken = nil
	if !failpoint.On(failpoint.KeepOffersOpen) {
		a.offers.open = nil
	}
	w.end()
	return answer, nil
}

// takenUp turns offers into grants.
type takenUp struct {
	Arena    ObjectID
	By       node.ID
	Mappings []span
}

func (u takenUp) Install(n *node.Node) {
	a := Of(n).arena(u.Arena)
	if a == nil {
		return
	}
	for _, s := range u.Mappings {
		if failpoint.On(failpoint.UnlistedOfferTaker) {
			break
		}
		for _, m := range a.within(s.First<<pageShift, s.End<<pageShift) {
			m.holders.Add(u.By)
		}
		for index := s.First; index < s.End; index++ {
			a.pages.pages.at(index).line.Add(u.By)
		}
	}
	if len(u.Mappings) > 0 {
		a.pages.countGrant(u.By)
	}
}
