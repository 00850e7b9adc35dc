package caps

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

func init() { codec.Register((*testFile)(nil), arrival{}) }

// A testFile can be mapped, and never has anything to read.
type testFile struct {
	Inert
	closes   int
	portable bool
	readers  node.Queue
}

func (f *testFile) Read(t *node.Task, _ *Call, _ int) ([]byte, error) {
	return nil, f.readers.WaitInterruptibly(t)
}
func (f *testFile) Map(*node.Task, *Call) (vm.Source, error) { return vm.Source{}, nil }
func (f *testFile) Close(*node.Task, *Call) error            { f.closes++; return nil }
func (f *testFile) Unpack(*node.Node) File                   { return f }

func (f *testFile) Pack(*node.Node) Luggage {
	if f.portable {
		return f
	}
	return nil
}

// A rig is a chip with one process on each kernel, whose table is homed there.
type rig struct {
	*nodetest.Chip
	t         testing.TB
	tables    []*Table
	creations []creation
	now       int64
	// escorts, if it is set, may set a descriptor aside.
	escorts func(on node.ID, limit int) *nodetest.Call
}

func newRig(t testing.TB, kernels int) *rig {
	r := &rig{Chip: nodetest.New(kernels), t: t}
	for _, n := range r.Nodes {
		r.tables = append(r.tables, NewTable(n))
	}
	return r
}

// A descriptor is one of those processes'.
type descriptor struct {
	on node.ID
	fd int
}

func (r *rig) capOf(d descriptor) Cap { return r.tables[d.on].slots[d.fd].cap }

func (r *rig) finish(call *nodetest.Call) nodetest.Traffic {
	r.t.Helper()
	return r.Finish(r.t, call)
}

// pass lets time go by, and reports whether any kernel had a timer.
func (r *rig) pass(time int64) (timed bool) {
	r.now += time
	for _, n := range r.Nodes {
		timed = timed || n.Sleepers() > 0
		n.BeginWindow(r.now, 0)
		n.FireTimers()
	}
	return timed
}

func (r *rig) open(on node.ID, file File) descriptor {
	return descriptor{on, r.tables[on].Add(NewRoot(r.Nodes[on], file, abi.O_RDWR, "test"), 0)}
}

func (r *rig) apply(on node.ID, c Cap, op Operation) *nodetest.Call {
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return DoCap[any](t, ask, c, op) })
}

func (r *rig) derive(on node.ID, parent descriptor) descriptor {
	call := r.apply(on, r.capOf(parent), Derive{Rights: AllRights})
	r.finish(call)
	return descriptor{on, r.tables[on].Add(call.Answer.(Ticket), 0)}
}

// mmap leaves a reference on d's kernel, and returns the name that the mapping would keep.
func (r *rig) mmap(d descriptor) Cap {
	r.finish(r.Start(d.on, func(t *node.Task, ask *node.Ask) (any, error) {
		return Map(t, ask, r.tables[d.on], d.fd, riscv.Read, true, false)
	}))
	return r.capOf(d)
}

// load is a thread's access to a mapping, on any kernel.
func (r *rig) load(on node.ID, c Cap) *nodetest.Call {
	return r.Start(on, func(t *node.Task, _ *node.Ask) (any, error) { return nil, c.Check(t.Node, t) })
}

func (r *rig) close(on node.ID, table *Table, fd int) *nodetest.Call {
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) { return table.Close(t, ask, fd, fd) })
}

func (r *rig) exit(table *Table) *nodetest.Call {
	return r.Start(table.node.ID, func(t *node.Task, _ *node.Ask) (any, error) { return nil, table.CloseAll(t) })
}

// move takes a table to another kernel, through bytes.
func (r *rig) move(table *Table, to node.ID) *Table {
	image, err := codec.Decode(codec.Append(nil, arrival{image: table.Export()}))
	if err != nil {
		r.t.Fatal(err)
	}
	return ImportTable(r.Nodes[to], image.(arrival).image)
}

// An arrival brings a process's descriptors, or only the name that a thread's mapping has.
type arrival struct {
	image *TableImage
	name  Cap
}

var arrivals = node.NewPart(func(*node.Node) *[]arrival { return new([]arrival) })

func (a arrival) Deliver(n *node.Node, _ node.ID) { *arrivals.Of(n) = append(*arrivals.Of(n), a) }

// requireEmpty checks that no kernel keeps anything.
func (r *rig) requireEmpty() {
	r.t.Helper()
	for _, n := range r.Nodes {
		if Leftovers(n) > 0 {
			r.t.Errorf("kernel %d still has %+v", n.ID, *part.Of(n))
		}
	}
}
