package caps

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

// span gives the process of kernel 0 a thread on every kernel.
func (r *rig) span() {
	for _, n := range r.Nodes[1:] {
		r.tables[n.ID] = AttachTable(n, r.tables[0].Name())
	}
}

func (r *rig) lookup(on node.ID, fd int) *nodetest.Call {
	return r.Start(on, func(t *node.Task, _ *node.Ask) (any, error) { return r.tables[on].Lookup(t, fd) })
}

func (r *rig) install(on node.ID, file File) *nodetest.Call {
	ticket := NewRoot(r.Nodes[on], file, abi.O_RDWR, "")
	return r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
		return r.tables[on].Install(t, ask, 4, false, ticket)
	})
}

func TestCloseRecallsFromHoldersOnly(t *testing.T) {
	r := newRig(t, 64)
	r.span()
	d := r.open(0, new(testFile))
	for _, on := range []node.ID{5, 9} {
		r.finish(r.lookup(on, d.fd))
	}
	if traffic := r.finish(r.close(0, r.tables[0], d.fd)); traffic.Messages != 4 || traffic.Hops != 2 {
		t.Errorf("the close took %+v, want 4 messages in 2 hops", traffic)
	}
	again := r.lookup(5, d.fd)
	if r.Settle(); again.Err != abi.EBADF {
		t.Errorf("a lookup after the close gave %v", again.Err)
	}
}

func TestOpenAndCloseAwayFromHomeAreOneRoundTripEach(t *testing.T) {
	r, file := newRig(t, 2), new(testFile)
	r.span()
	opened, used := r.finish(r.install(1, file)), r.finish(r.lookup(1, 0))
	closed := r.finish(r.close(1, r.tables[1], 0))
	if opened.Messages != 2 || used.Messages != 0 || closed.Messages != 2 || file.closes != 1 {
		t.Errorf("open %+v, use %+v, close %+v; the file was closed %d times", opened, used, closed, file.closes)
	}
}

// isOnItsWayHome reports whether the home still takes a descriptor to be delegated to a kernel that has no block of it.
func (r *rig) isOnItsWayHome(holder *Table, fd int) bool {
	d := r.tables[0].delegated
	return d != nil && len(d.from(fd)) > 0 && d.from(fd)[0].has(fd) && d.from(fd)[0].holder == holder.node.ID
}

// Threads on all kernels fight over four slots.
func TestEveryUsableCopyOfASlotIsCurrent(t *testing.T) {
	for seed := range seeds.Each(300) {
		r, random := newRig(t, 4), rand.New(rand.NewPCG(seed, 0))
		r.span()
		var calls []*nodetest.Call
		for range 300 {
			on, fd, target := node.ID(random.IntN(4)), random.IntN(4), random.IntN(4)
			switch random.IntN(12) {
			case 0:
				calls = append(calls, r.install(on, new(testFile)))
			case 1:
				calls = append(calls, r.close(on, r.tables[on], fd))
			case 2:
				calls = append(calls, r.Start(on, func(t *node.Task, ask *node.Ask) (any, error) {
					return r.tables[on].Duplicate(t, ask, fd, target, true, false, 4)
				}))
			case 3, 4:
				calls = append(calls, r.lookup(on, fd))
			default:
				r.DeliverAny(random)
			}
			for _, table := range r.tables[1:] {
				for fd := range 4 {
					if _, copied := table.copies[fd]; !copied {
						continue
					}
					if table.blockOf(fd) != nil { // Lookup answers from the block, and the home's slot is empty
						if table.closing[fd] == 0 {
							t.Fatalf("seed %d: kernel %d has both a block and a usable copy of slot %d", seed, table.node.ID, fd)
						}
						continue
					}
					if r.isOnItsWayHome(table, fd) { // whatever would change it waits for that, and then finds the copy listed
						continue
					}
					if c, err := table.Lookup(table.node.NewTask(), fd); err == nil && (!r.tables[0].has(fd) || r.tables[0].slots[fd].cap != c) {
						t.Fatalf("seed %d: kernel %d has a stale copy of slot %d", seed, table.node.ID, fd)
					}
				}
			}
		}
		for r.Settle(); r.pass(node.Second); {
			r.Settle()
		}
		for _, call := range calls {
			if !call.Done {
				t.Fatalf("seed %d: a call never ended", seed)
			}
		}
		r.end()
	}
}
