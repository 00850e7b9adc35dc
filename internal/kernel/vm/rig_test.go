package vm

import (
	"testing"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

func init() { codec.Register(admit{}, arrival{}) }

// A rig is one address space with its root on kernel 0, and a thread on every kernel.
type rig struct {
	*nodetest.Chip
	t       testing.TB
	threads []*Accessor
}

func newRig(t testing.TB, kernels int) *rig {
	r := &rig{Chip: nodetest.New(kernels), t: t}
	name := NewSpace(r.Nodes[0]).Name()
	for _, n := range r.Nodes {
		r.finish(r.Start(n.ID, func(t *node.Task, ask *node.Ask) (any, error) { return nil, ask.Do(t, 0, admit{name}) }))
		r.threads = append(r.threads, NewAccessor(Attach(n, name), nil))
	}
	return r
}

type admit struct{ Space node.Name }

func (a admit) Serve(t *node.Task) (any, error) { return nil, Attach(t.Node, a.Space).Admit(t) }

func (r *rig) finish(call *nodetest.Call) nodetest.Traffic {
	r.t.Helper()
	return r.Finish(r.t, call)
}

// address is the start of the n-th region, far from the others, in an arena that is meant for a kernel.
func address(home node.ID, n int) uint64 {
	return (firstFreeArena+uint64(home))<<arenaShift + uint64(n)<<24
}

func (r *rig) change(on node.ID, action Action, m Mapping) *nodetest.Call {
	c := &Change{Action: action, Mapping: m}
	return r.Start(on, func(t *node.Task, _ *node.Ask) (any, error) { return c.Step(t, r.threads[on].Space) })
}

func private(addr, pages uint64) Mapping {
	return Mapping{Start: addr, End: addr + pages*PageSize, Prot: riscv.Read | riscv.Write}
}

// mapFile makes a file on a kernel, and maps it shared.
func (r *rig) mapFile(on node.ID, addr, pages uint64) *Object {
	file, m := NewObject(r.Nodes[on], image.Hash{}, int64(pages*PageSize)), private(addr, pages)
	m.Shared, m.Source = true, &Source{Object: file.ID()}
	r.finish(r.change(on, Fill, m))
	return file
}

// access takes a thread through the faults of one instruction, and then has use stand for that. With a
// nil use the thread does not get to run, and so keeps its pins.
func (r *rig) access(on node.ID, addr uint64, how riscv.Access, use func(*byte) any) *nodetest.Call {
	x := r.threads[on]
	return r.Start(on, func(t *node.Task, _ *node.Ask) (any, error) {
		x.task = t
		err := x.Fault(addr, how)
		if err == node.ErrWait {
			x.Waiting()
			return nil, err
		}
		if use == nil {
			return nil, err
		}
		defer x.Unpin()
		if err != nil {
			return nil, err
		}
		page, ok := x.Space.Resolve(addr, how)
		if !ok {
			r.t.Fatalf("kernel %d served a fault at %#x, and the core may still not use the page", on, addr)
		}
		return use(&page.Bytes[addr%PageSize]), nil
	})
}

func (r *rig) load(on node.ID, addr uint64) *nodetest.Call {
	return r.access(on, addr, riscv.Read, func(b *byte) any { return *b })
}

func (r *rig) store(on node.ID, addr uint64, value byte) *nodetest.Call {
	return r.access(on, addr, riscv.Write, func(b *byte) any { *b = value; return nil })
}

// migrate does to memory what a hand-off does. The thread that is on the other kernel stands for the
// one that arrives.
func (r *rig) migrate(from, to node.ID) {
	x := r.threads[from]
	x.Unpin()
	r.Nodes[from].Tell(to, arrival{x.Space.Name(), x.Consign(to)})
	x.Recent = WorkingSet{}
	r.Nodes[from].Drain()
}

type arrival struct {
	Space  node.Name
	Recent WorkingSet
}

func (a arrival) Deliver(n *node.Node, _ node.ID) {
	NewAccessor(Attach(n, a.Space), nil).Follow(a.Recent)
}

// guess asks for a page ahead of need, as the neighbour of a fault is.
func (r *rig) guess(on node.ID, key pageKey, write bool) {
	var b batch
	b.add(key.Object.home, Of(r.Nodes[on]).request(key, write, true))
	b.start(r.Nodes[on])
	r.Nodes[on].Drain()
}

// askOffer asks an arena for an offer, as a tour does.
func (r *rig) askOffer(on node.ID, addr uint64) {
	var b batch
	id := r.keyOf(addr).Object
	b.add(id.home, askOffer{id})
	b.start(r.Nodes[on])
	r.Nodes[on].Drain()
}

// keyOf names the page at an address that its arena's home has mapped.
func (r *rig) keyOf(addr uint64) pageKey {
	a := r.threads[addr>>arenaShift-firstFreeArena].Space.arenaAt(addr)
	if m := a.find(addr); m != nil && m.Shared {
		return m.sourcePage(addr)
	}
	return pageKey{a.pages.id, addr >> pageShift}
}
