package caps

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// A load or store cannot ask the home, so a kernel uses a mapping of a derived capability under a
// grant. A thread that moves takes only the name along, and its new kernel fetches a grant of its own.
//
// Invariant: a kernel that has a grant is in the description's grants. It is listed before the grant
// is sent, none is sent once the capability is marked, and the recall follows on the same channel.

func init() {
	codec.Register(fetchGrant{}, grant{}, recall{}, forgetGrant{}, (*mapping)(nil), mapped{})
}

// Check implements vm.Right.
func (c Cap) Check(n *node.Node, t *node.Task) error {
	switch {
	case !c.Derived:
		return nil
	case c.Home == n.ID:
		if _, err := Find(n, c); err != nil {
			return abi.EKEYREVOKED
		}
		return nil
	case part.Of(n).granted[c]:
		return nil
	case t == nil:
		return node.ErrWait
	}
	if failpoint.On(failpoint.CarryRightWithThread) {
		if _, recalled := part.Of(n).granted[c]; !recalled {
			part.Of(n).granted[c] = true
			return nil
		}
	}
	return t.Fetch(c.Home, fetchGrant{c})
}

type fetchGrant struct{ cap Cap }

func (f fetchGrant) Serve(t *node.Task) (any, error) {
	d, err := Find(t.Node, f.cap)
	if err != nil {
		return nil, abi.EKEYREVOKED
	}
	d.grants.Add(t.From)
	return grant(f), nil
}

type grant struct{ cap Cap }

func (g grant) Install(n *node.Node) {
	if g.cap.Derived && g.cap.Home != n.ID {
		part.Of(n).granted[g.cap] = true
	}
}

// recallGrants asks each kernel that holds a grant of any of the victims, once.
func recallGrants(t *node.Task, round *node.Round, victims []*Description) {
	var holders node.Set
	var held map[node.ID][]Cap
	for _, d := range victims {
		for _, holder := range d.grants {
			if held == nil {
				held = map[node.ID][]Cap{}
			}
			holders.Add(holder)
			held[holder] = append(held[holder], d.Cap)
		}
		d.grants = nil
	}
	if failpoint.On(failpoint.SkipGrantHolder) {
		holders = holders[min(1, len(holders)):]
	}
	for _, holder := range holders {
		round.Ask(t, holder, recall{held[holder]})
	}
}

type recall struct{ caps []Cap }

func (r recall) Serve(t *node.Task) (any, error) {
	for _, c := range r.caps {
		delete(part.Of(t.Node).granted, c)
		if failpoint.On(failpoint.CarryRightWithThread) {
			part.Of(t.Node).granted[c] = false
		}
	}
	vm.Invalidate(t.Node)
	return nil, nil
}

// forgetGrant frees the grant of a capability that is closed, and so is mapped nowhere.
type forgetGrant struct{ cap Cap }

func (f forgetGrant) Deliver(n *node.Node, _ node.ID) { delete(part.Of(n).granted, f.cap) }

// Map returns what a mapping of a descriptor shows. The Source's Right, if it has one, comes with one
// reference on this kernel, however often Map is called with the same ask.
func Map(t *node.Task, ask *node.Ask, table *Table, fd int, prot riscv.Access, shared, library bool) (vm.Source, error) {
	var c Cap
	var m mapped
	var err error
	if !ask.Begun() {
		if c, err = table.Lookup(t, fd); err != nil {
			return m.source, err
		}
	}
	m, err = DoCap[mapped](t, ask, c, &mapping{write: shared && prot&riscv.Write != 0, execute: prot&riscv.Execute != 0, call: Call{Shared: shared, Library: library}})
	return m.source, err
}

type mapping struct {
	write, execute bool
	call           Call
}

// Use implements User.
func (*mapping) Use() Use { return Polling }

func (m *mapping) Apply(t *node.Task, d *Description) (any, error) {
	file, ok := d.File().(Mapper)
	switch rights := d.Cap.Rights; {
	case !rights.Has(MayRead), m.write && !rights.Has(MayWrite):
		return nil, abi.EACCES
	case !ok:
		return nil, abi.ENODEV
	case !rights.Has(MayMap):
		return nil, abi.EACCES
	}
	m.call.MayStore = m.call.Shared && d.Cap.Rights.Has(MayWrite)
	source, err := file.Map(t, &m.call)
	switch {
	case err != nil:
		return nil, err
	case d.revoked != nil:
		source.Made(t.Node)
		return nil, abi.EKEYREVOKED
	case m.write && source.Denied&riscv.Write != 0:
		return nil, abi.EPERM
	case m.execute && source.Denied&riscv.Execute != 0:
		source.Made(t.Node)
		return nil, abi.EPERM
	}
	return d.mapThrough(t.Node, t.From, source), nil
}

// mapThrough completes a Source for the kernel that asked, which is given a grant at once.
// Immutable content keeps its file open only while something is watched, so that the close is told when it is unmapped.
func (d *Description) mapThrough(n *node.Node, holder node.ID, source vm.Source) mapped {
	if !source.Zeros() {
		source.Path = d.Path()
	}
	if !d.Cap.Rights.Has(MayWrite) {
		source.Denied |= riscv.Write
	}
	if !d.Cap.Derived && source.Object == (vm.ObjectID{}) && (!n.Watching || source.Origin == nil) {
		return mapped{source: source} // nothing to keep alive, and nothing to revoke
	}
	if d.Cap.Roams {
		d = d.proxy(n)
	}
	if d.Cap.Derived {
		// The home is listed too, since a thread may come here and use the mapping without a fetch.
		d.grants.Add(holder)
		d.grants.Add(d.Cap.Home)
	}
	source.Right = d.Cap
	return mapped{source, d.Share()}
}

type mapped struct {
	source vm.Source
	ticket Ticket
}

func (m mapped) Install(n *node.Node) {
	if m.source.Right != nil {
		m.ticket.Redeem(n)
		grant{m.ticket.Cap}.Install(n)
	}
}
