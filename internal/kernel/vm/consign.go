package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// The pages that a thread has been writing go after it through their homes, in one message to each home and
// one from there, and the destination does not have to ask.
//
// Invariant: the home lists the new holder before it sends a page on, and sends none on that it is recalling.
// So a page that is passed on is no different from one that was given up, and then granted on a guess.

func init() { codec.Register((*shipment)(nil), (*delivery)(nil)) }

// A consignment names the pages that are on their way to a thread through one home.
type consignment struct {
	Name node.Name
	Home node.ID
}

// uncopied is the bytes of a page in a notice, which are not copied: they are good only until it has been delivered.
type uncopied struct{ bytes []byte }

// Encode implements codec.Custom.
func (u *uncopied) Encode(e *codec.Encoder) { e.Bytes(u.bytes) }

// Decode implements codec.Custom.
func (u *uncopied) Decode(d *codec.Decoder) {
	if u.bytes = d.Bytes(); len(u.bytes) == 0 {
		u.bytes = nil
	}
}

type passedPage struct {
	Page       pageKey
	OwnerEpoch uint64
	Data       uncopied
	// Diffed says that Data is a diff against zeros. A page is written to three logs at its home, and to three more
	// at its destination, and that is most of what a move costs.
	Diffed bool
	Forked bool // as in a page
	// For a file: the owner's time of its last store, and whether the next owner's must ask first.
	StoredAt  int64
	Protected bool
}

// Consign gives up the pages of a leaving thread's working set that it has written and this kernel owns. It
// returns the set that is to go with the thread, for Follow.
func (x *Accessor) Consign(to node.ID) WorkingSet {
	m, w := x.Space.memory, x.Recent
	var shipments []*shipment
	for i := range w.touches {
		t := &w.touches[i]
		t.passed = t.write && m.has(t.page, owned) && m.holds.find(t.page) == nil && m.object(t.page.Object).pages.get(t.page.Index).stay != guest &&
			m.node.Switches.Use(tuning.Consignments)
		if !t.passed {
			continue
		}
		home := t.page.Object.home
		at := slices.IndexFunc(shipments, func(s *shipment) bool { return s.Home == home })
		if at < 0 {
			at, shipments = len(shipments), append(shipments, &shipment{consignment: consignment{m.node.NewName(), home}, To: to})
			w.coming = append(w.coming, shipments[at].consignment)
		}
		shipments[at].Pages = append(shipments[at].Pages, m.wrap(t.page))
	}
	for _, s := range shipments {
		if s.Home == m.node.ID {
			s.sendOwn(m)
		} else {
			m.node.Tell(s.Home, s)
			m.letGo(s.Pages)
		}
	}
	return w
}

func (m *Memory) wrap(key pageKey) passedPage {
	o := m.object(key.Object)
	p := o.pages.get(key.Index)
	passed := passedPage{Page: key, OwnerEpoch: p.ownerEpoch, StoredAt: o.storedAt, Forked: p.copiesOnWrite()}
	if p.frame != nil || o.hasBeneath(key.Index) {
		passed.fill(o.bytes(key.Index))
	}
	return passed
}

// leastDiffed is the size from which a page's bytes are worth a second look.
const leastDiffed = 512

func (p *passedPage) fill(page *[PageSize]byte) {
	p.Data.bytes = significant(page)
	if size := len(p.Data.bytes); size > leastDiffed {
		if d, ok := diffWithin(size*3/4, page, &zeros); ok {
			p.Data.bytes, p.Diffed = d, true
		}
	}
}

// bytes is the reverse of fill. The result may be in buffer.
func (p *passedPage) bytes(buffer *[PageSize]byte) []byte {
	if !p.Diffed {
		return p.Data.bytes
	}
	*buffer = zeros
	diff(p.Data.bytes).patch(buffer)
	return buffer[:]
}

func (m *Memory) letGo(pages []passedPage) {
	for _, sent := range pages {
		o := m.object(sent.Page.Object)
		o.letGo(sent.Page.Index, o.pages.at(sent.Page.Index))
	}
}

// A shipment surrenders some pages to their home, which passes on those that nobody else has asked for.
type shipment struct {
	consignment
	To    node.ID
	Pages []passedPage
}

func (s *shipment) Deliver(n *node.Node, from node.ID) {
	var buffer [PageSize]byte
	d := &delivery{Name: s.Name}
	for _, given := range s.Pages {
		o, index := Of(n).object(given.Page.Object), given.Page.Index
		if o == nil {
			continue
		}
		if line := o.pages.get(index).line; s.To != n.ID && line.ownerEpoch == given.OwnerEpoch && !line.Busy() && !o.fenced(index) {
			o.strike(line, from)
			o.storedAt = max(o.storedAt, given.StoredAt)
			d.add(o, given, s.To)
			o.enter(index, o.pages.at(index), lineModified)
			continue
		}
		surrender{returnedPage{given.Page, given.bytes(&buffer), given.StoredAt}, given.OwnerEpoch}.Deliver(n, from)
		if s.To == n.ID {
			o.doubt(index)
		}
	}
	n.Tell(s.To, d)
}

// sendOwn is Deliver for a thread that leaves the pages' home.
func (s *shipment) sendOwn(m *Memory) {
	d := &delivery{Name: s.Name}
	for _, given := range s.Pages {
		o := m.object(given.Page.Object)
		if index := given.Page.Index; o.pages.get(index).line == nil && !o.fenced(index) {
			o.lined(index)
			d.add(o, given, s.To)
		}
	}
	m.node.Tell(s.To, d)
	m.letGo(d.Pages)
	for _, sent := range d.Pages {
		o := m.object(sent.Page.Object)
		o.enter(sent.Page.Index, o.pages.at(sent.Page.Index), lineModified)
	}
}

// A delivery grants pages to be written, and their mappings, to a kernel that has not asked.
type delivery struct {
	Name     node.Name
	Mappings []mappingGrant
	Pages    []passedPage
}

// add lists the destination as the owner of a page that has no holder, and as a holder of its mapping.
func (d *delivery) add(o *Object, given passedPage, to node.ID) {
	given.OwnerEpoch = o.newOwnerEpoch(o.pages.get(given.Page.Index).line, to)
	given.Protected = o.admitStorer(to)
	o.countGrant(to)
	d.Pages = append(d.Pages, given)
	if o.space == nil || o.line.Busy() {
		return
	}
	// A mapping that allows nothing may be a reserve that has been opened since (reserve.go).
	addr := given.Page.Index << pageShift
	if m := o.space.arenaAt(addr).find(addr); m != nil && (m.Prot != 0 || failpoint.On(failpoint.SendReserveMapping)) && !m.holders.Has(to) {
		m.holders.Add(to)
		o.countGrant(to)
		d.Mappings = append(d.Mappings, mappingGrant{o.id, m.part(m.Start, m.End)})
	}
}

func (d *delivery) Deliver(n *node.Node, _ node.ID) {
	for _, g := range d.Mappings {
		g.Install(n)
	}
	var buffer [PageSize]byte
	for _, p := range d.Pages {
		pageGrant{Page: p.Page, Mode: owned, OwnerEpoch: p.OwnerEpoch, Data: p.bytes(&buffer), Follows: true, Forked: p.Forked, Protected: p.Protected}.Install(n)
	}
	Of(n).meet(d.Name)
}

// meet is called twice for each consignment, in either order: when the thread comes, and when the pages do.
func (m *Memory) meet(name node.Name) {
	if waiters := m.halfCome[name]; waiters != nil {
		waiters.WakeAll()
		delete(m.halfCome, name)
	} else {
		m.halfCome[name] = new(node.Queue)
	}
}

// awaitDelivery returns ErrWait while pages are on their way to the thread from a home. It saves asking for them.
func (x *Accessor) awaitDelivery(home node.ID) error {
	for _, c := range x.coming {
		if waiters := x.Space.memory.halfCome[c.Name]; waiters != nil && c.Home == home {
			return waiters.Wait(x.task)
		}
	}
	return nil
}

// awaitMapping is awaitDelivery for a mapping that this kernel lacks.
func (x *Accessor) awaitMapping(addr uint64) error {
	if len(x.coming) == 0 {
		return nil
	}
	if a := x.Space.arenaAt(addr); a != nil && a.find(addr) == nil {
		return x.awaitDelivery(a.home())
	}
	return nil
}
