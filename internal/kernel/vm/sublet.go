package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A page that keeps following one thread goes straight to the thread's next kernel, and its home is not told. The
// kernel that the home lists as the owner is then the landlord, and the one that has the page its guest. Each
// kernel remembers where it sent the page, so the landlord can have it back by a notice that follows it there.
// A guest has only the bytes: it needs the mapping from the home, like anyone else.
//
// Invariant: the home cannot tell. A landlord takes the page back before it answers anything about it. A guest
// never speaks of the page to the home, and sends it back before it would have to.

func init() { codec.Register((*sublet)(nil), wantBack{}) }

// tenancy is a kernel's part in the subletting of a page.
type tenancy uint8

const (
	ordinary tenancy = iota
	guest
	landlord
	impatient // a landlord that has asked for the page back
)

// A trail is what a kernel knows of a page that it has been guest to, or has sublet. It outlives the page, since a
// wantBack may come at any time. Each leads forward in time, and behind the page, so following them ends.
type trail struct{ Landlord, Next node.ID }

// A sublet takes pages to a guest, or back to their landlord.
type sublet struct{ Pages []subletPage }

type subletPage struct {
	Page     pageKey
	Landlord node.ID
	Data     lent
}

// maySublet reports whether a page that this kernel may write can go straight to another, which is not its home.
func (o *Object) maySublet(t touch) bool {
	p, addr := o.pages.get(t.page.Index), t.page.Index<<pageShift
	if p.tenancy == guest {
		return true
	}
	if !t.followed || o.space == nil || o.atHome() || p.frame == nil || p.slept || o.arrivals.Waiting() {
		return false
	}
	m := o.arena().find(addr)
	return m != nil && m.Source == nil
}

func (s *sublet) add(o *Object, index uint64) {
	p, owner := o.pages.get(index), o.memory.node.ID
	if p.tenancy == guest {
		owner = o.trails[index].Landlord
	}
	s.Pages = append(s.Pages, subletPage{pageKey{o.id, index}, owner, lent{significant(p.frame.Bytes)}})
}

func (s *sublet) send(m *Memory, to node.ID) {
	if len(s.Pages) == 0 {
		return
	}
	m.node.Tell(to, s)
	for _, sent := range s.Pages {
		o, index := m.object(sent.Page.Object), sent.Page.Index
		p := o.pages.at(index)
		o.letGo(index, p)
		if p.tenancy = ordinary; sent.Landlord == m.node.ID {
			p.tenancy = landlord
		}
		o.mark(index, trail{sent.Landlord, to})
	}
}

func (o *Object) mark(index uint64, t trail) {
	if o.trails == nil {
		o.trails = map[uint64]trail{}
	}
	o.trails[index] = t
}

func (s *sublet) Deliver(n *node.Node, _ node.ID) {
	for _, come := range s.Pages {
		o, index := Of(n).object(come.Page.Object), come.Page.Index
		if o == nil {
			continue // the address space has gone
		}
		p := o.pages.at(index)
		o.setFrame(p, o.frameOf(index, come.Data.bytes))
		o.doubt(index)
		n.Counters.PageTransfers++
		if p.mode, p.tenancy = owned, guest; come.Landlord != n.ID {
			o.mark(index, trail{Landlord: come.Landlord})
			continue
		}
		p.tenancy = ordinary
		delete(o.trails, index)
		o.arrivals.WakeAll()
	}
}

// wantBack follows a page's trail. One that is left over from an earlier sublet does no harm.
type wantBack struct{ Page pageKey }

func (w wantBack) Deliver(n *node.Node, _ node.ID) {
	o := Of(n).object(w.Page.Object)
	if o == nil || o.evict(w.Page.Index) {
		return
	}
	if t, passed := o.trails[w.Page.Index]; passed {
		n.Tell(t.Next, w)
	}
}

// evict sends a page back to its landlord if this kernel is its guest, and reports whether it is.
func (o *Object) evict(index uint64) bool {
	if o.pages.get(index).tenancy != guest {
		return false
	}
	var back sublet
	back.add(o, index)
	back.send(o.memory, back.Pages[0].Landlord)
	return true
}

// endSublets returns nil once this kernel is neither guest nor landlord of any page in s. Those who wait for
// the same page are woken in the order in which they came, so what the home has sent is served in order.
func (o *Object) endSublets(t *node.Task, s span) (err error) {
	if len(o.trails) == 0 {
		return nil
	}
	for index, p := range o.pages.each(s) {
		switch p.tenancy {
		case guest:
			o.evict(index)
		case landlord:
			p.tenancy = impatient
			t.Node.Tell(o.trails[index].Next, wantBack{pageKey{o.id, index}})
			fallthrough
		case impatient:
			err = node.ErrWait
		}
	}
	if err != nil {
		return o.arrivals.Wait(t)
	}
	return nil
}

// Landmarks name one page of each mapping in which a thread has pages that follow it. The kernel that reserves room
// for the thread asks for those mappings at once, since no home will send them after the pages.
type Landmarks struct{ pages []pageKey }

// Landmarks returns the thread's.
func (x *Accessor) Landmarks() (marks Landmarks) {
	const most = 4
	var seen [most]*Mapping
	for _, t := range x.Recent.touches {
		if !t.followed || !t.write || t.page.Object.isFile() || len(marks.pages) == most {
			continue
		}
		if m := x.Space.memory.arena(t.page.Object).find(t.page.Index << pageShift); !slices.Contains(seen[:], m) {
			seen[len(marks.pages)], marks.pages = m, append(marks.pages, t.page)
		}
	}
	return marks
}

// Fetch asks for the mappings that this kernel lacks.
func (marks Landmarks) Fetch(n *node.Node) {
	var b batch
	for _, key := range marks.pages {
		if a, addr := Of(n).arena(key.Object), key.Index<<pageShift; a != nil && !a.pages.atHome() && a.find(addr) == nil {
			b.add(a.home(), fetchMapping{Arena: key.Object, Addr: addr})
		}
	}
	b.start(n)
}
