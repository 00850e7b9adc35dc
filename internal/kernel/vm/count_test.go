package vm

import (
	"fmt"
	"slices"
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/riscv"
)

// TestChangeAsksEachHolderOnce counts the messages of each change to a range, on 64 kernels that all
// run the process. The range is homed on kernel 5, and k others have read one page of it and written
// two more each. What a file's attributes add to a truncate is counted in package test.
func TestChangeAsksEachHolderOnce(t *testing.T) {
	const home, far = 5, 6
	for _, call := range []string{"munmap", "mprotect", "MAP_FIXED", "MADV_DONTNEED", "truncate"} {
		for _, k := range []int{0, 1, 4, 62} {
			for _, caller := range []node.ID{home, far} {
				if call == "truncate" && caller != home {
					continue
				}
				t.Run(fmt.Sprintf("%s/%d holders/by k%d", call, k, caller), func(t *testing.T) {
					r := newRig(t, 64)
					others := slices.DeleteFunc(r.Nodes[0].Everyone(), func(id node.ID) bool { return id == home || id == far })
					want := nodetest.Traffic{Messages: 2 * k, Hops: 2 * min(k, 1), Hearers: slices.Clone(others[:k])}
					if caller != home {
						want.Messages, want.Hops = want.Messages+2, want.Hops+2
						want.Hearers.Add(caller)
					}
					if want.Messages > 0 {
						want.Hearers.Add(home)
					}
					got := r.finish(r.shareAndChange(call, home, caller, others[:k]))
					if got.Messages != want.Messages || got.Hops != want.Hops || !slices.Equal(got.Hearers, want.Hearers) {
						t.Errorf("it took %+v, want %+v", got, want)
					}
					if err := Audit(r.Nodes); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// shareAndChange has holders use a range, and begins a call on it. Every kernel uses another range of
// the same arena, which is no reason for it to hear of this one.
func (r *rig) shareAndChange(call string, home, caller node.ID, holders node.Set) *nodetest.Call {
	const pages = 1024
	m := private(address(home, 0), pages)
	var file *Object
	if call == "truncate" {
		file = r.mapFile(home, m.Start, pages)
	} else {
		r.finish(r.change(home, Fill, m))
	}
	r.finish(r.change(home, Fill, private(address(home, 1), 1)))
	r.finish(r.store(home, m.Start, 1))
	for _, n := range r.Nodes {
		r.finish(r.load(n.ID, address(home, 1)))
	}
	for _, id := range holders {
		r.finish(r.load(id, m.Start))
		r.finish(r.store(id, m.Start+(16*uint64(id)+4)*PageSize, 1))
		r.finish(r.store(id, m.Start+(16*uint64(id)+8)*PageSize, 1))
	}
	switch call {
	case "munmap":
		return r.change(caller, Unmap, m)
	case "mprotect":
		m.Prot = riscv.Read
		return r.change(caller, Protect, m)
	case "MAP_FIXED":
		return r.change(caller, Replace, m)
	case "MADV_DONTNEED":
		return r.change(caller, Discard, m)
	}
	return r.Start(home, func(t *node.Task, _ *node.Ask) (any, error) { return nil, file.Truncate(t, 100, nil, nil) })
}

// A kernel takes over a small region that another has filled, as from a queue: it protects, reads and unmaps it.
func TestFarCallerIsNotRecalled(t *testing.T) {
	r, m := newRig(t, 2), private(address(0, 0), 2)
	for _, write := range []bool{false, true} {
		r.finish(r.change(0, Fill, m))
		r.finish(r.store(0, m.Start, 1))
		r.finish(r.load(1, m.Start+PageSize))
		if got := r.finish(r.change(1, Protect, m)); got.Hops != 2 {
			t.Errorf("mprotect took %+v, want 2 hops", got)
		}
		if got := r.finish(r.load(1, m.Start)); got.Messages != 0 {
			t.Errorf("the load took %+v, want no message", got)
		}
		if write {
			r.finish(r.store(1, m.Start, 2))
		}
		if got := r.finish(r.change(1, Unmap, m)); got.Hops != 2 {
			t.Errorf("munmap took %+v, want 2 hops", got)
		}
	}
}

// Two threads away from the home take turns to read a page and then write it. Each soon asks for
// ownership at its read, so that a turn is one transfer.
func TestTakingTurnsIsOneTransferEach(t *testing.T) {
	r, addr := newRig(t, 3), address(0, 0)
	r.finish(r.change(0, Fill, private(addr, 1)))
	for turn := range 8 {
		on := node.ID(1 + turn%2)
		messages := r.finish(r.load(on, addr)).Messages + r.finish(r.store(on, addr, 1)).Messages
		if Of(r.Nodes[on]).Idle(); turn >= 2 && messages != 3 {
			t.Errorf("turn %d took %d messages, want 3", turn, messages)
		}
	}
}
