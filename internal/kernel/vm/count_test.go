package vm

import (
	"bytes"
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

// A kernel that reads and writes a region with no mprotect has no loan of it.
func TestFarUnmapIsOneRoundTrip(t *testing.T) {
	r, m := newRig(t, 2), private(address(0, 0), 2)
	for _, write := range []bool{false, true} {
		r.finish(r.change(0, Fill, m))
		r.finish(r.store(0, m.Start, 1))
		if r.finish(r.load(1, m.Start)); write {
			r.finish(r.store(1, m.Start, 2))
		}
		if got := r.finish(r.change(1, Unmap, m)); got.Hops != 2 {
			t.Errorf("munmap took %+v, want 2 hops", got)
		}
	}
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
		if got := r.finish(r.change(1, Unmap, m)); got.Messages != 0 {
			t.Errorf("munmap took %+v, want no message", got)
		}
	}
}

// Kernel 2 reads twenty small regions of kernel 0, and kernel 1 a few of them. They are unmapped, tried and mapped again.
func TestToursAndHolesSaveRoundTrips(t *testing.T) {
	const regions = 20
	r := newRig(t, 3)
	region := func(n int) Mapping { return private(address(0, 0)+uint64(n)*2*PageSize, 1) }
	// each adds up the round trips of a call on the first so many regions.
	each := func(count int, want error, call func(Mapping) *nodetest.Call) (trips int) {
		for n := range count {
			c := call(region(n))
			if trips += r.Settle().Hops / 2; !c.Done || c.Err != want {
				t.Fatalf("the call on region %d ended with %v, want %v", n, c.Err, want)
			}
			if err := Audit(r.Nodes); err != nil {
				t.Fatal(err)
			}
		}
		return trips
	}
	load := func(on node.ID) func(Mapping) *nodetest.Call {
		return func(m Mapping) *nodetest.Call { return r.load(on, m.Start) }
	}
	fill := func(m Mapping) *nodetest.Call { return r.change(0, Fill, m) }
	unmap := func(m Mapping) *nodetest.Call { return r.change(0, Unmap, m) }
	want := func(what string, got, want int) {
		if t.Helper(); got != want {
			t.Errorf("%s took %d round trips, want %d", what, got, want)
		}
	}
	r.finish(r.change(0, Fill, private(address(0, 1), 1)))
	for on := range node.ID(3) {
		r.finish(r.store(on, address(0, 1), 1))
	}
	for round := range 2 {
		want("mapping", each(regions, nil, fill), round)
		want("reading all", each(regions, nil, load(2)), faultsBeforeOffers+1)
		want("reading a few", each(5, nil, load(1)), faultsBeforeOffers+1)
		want("unmapping", each(5, nil, unmap), 5+1)
		if got := r.finish(unmap(region(5))); got.Hearers.Has(1) {
			t.Error("kernel 1 heard of a region that it was offered and never touched")
		}
		each(regions, nil, unmap)
		want("trying them", each(regions, ErrUnmapped, load(2)), 1-round)
		r.threads[2].Space.tour.end()
	}
	for _, trips := range []int{1, 1, 1, 0} { // kernel 2 no longer tries them
		want("mapping", each(1, nil, fill), trips)
		each(1, nil, load(2))
		each(1, nil, unmap)
	}
}

// Two threads away from the home take turns to read a page and then write it. Each soon asks for
// ownership at its read, so that a turn is one transfer, and then they leave the home out.
func TestTakingTurnsIsOneTransferEach(t *testing.T) {
	r, addr := newRig(t, 3), address(0, 0)
	r.finish(r.change(0, Fill, private(addr, 1)))
	for turn := range 12 {
		on := node.ID(1 + turn%2)
		messages := r.finish(r.load(on, addr)).Messages + r.finish(r.store(on, addr, 1)).Messages
		want := 3
		if turn >= 2+leastTurns {
			want = 2
		}
		if Of(r.Nodes[on]).Idle(); turn >= 2 && messages != want {
			t.Errorf("turn %d took %d messages, want %d", turn, messages, want)
		}
	}
}

// A kernel that reads all of a file, in no order, soon gets it in blocks. One that reads a little gets little.
func TestAFileReadInNoOrderComesInBlocks(t *testing.T) {
	const pages, stride, few = 4096, 1021, 8
	r, messages := newRig(t, 2), 0
	start := address(0, 0)
	file := r.mapFile(0, start, pages)
	if err := file.WriteAt(r.Nodes[0].NewTask(), bytes.Repeat([]byte{1}, pages*PageSize), 0); err != nil {
		t.Fatal(err)
	}
	for i := range uint64(pages) {
		messages += r.finish(r.load(1, start+i*stride%pages*PageSize)).Messages
		if held := Of(r.Nodes[1]).fileFrames; i < few && held > few*(fileReadAhead+1) {
			t.Fatalf("%d faults brought %d pages", i+1, held)
		}
	}
	if messages > 200 {
		t.Errorf("reading %d pages took %d messages", pages, messages)
	}
}

// A fork keeps many pages on their way, so that it waits for few round trips.
func TestAForkAsksWellAhead(t *testing.T) {
	const owner, pages = 1, 3000
	r := newRig(t, 2)
	m := private(address(0, 0), pages)
	r.finish(r.change(0, Fill, m))
	for addr := m.Start; addr < m.End; addr += PageSize {
		r.finish(r.store(owner, addr, 1))
	}
	var fork Fork
	got := r.finish(r.Start(0, func(t *node.Task, _ *node.Ask) (any, error) { return fork.Step(t, r.threads[0].Space) }))
	if most := 32; got.Messages > 2*pages+most || got.Hops > most {
		t.Errorf("it took %+v", got)
	}
}

func TestThreadsOfAKernelShareARequest(t *testing.T) {
	const home, reader, threads = 0, 1, 4
	r := newRig(t, 2)
	addr := address(home, 0)
	r.finish(r.change(home, Fill, private(addr, 1)))
	r.finish(r.store(home, addr, 1))
	r.finish(r.load(reader, addr))
	r.finish(r.store(home, addr, 2))
	Of(r.Nodes[home]).Idle() // or it would hold the page
	before := r.Nodes[reader].Counters.Messages
	var loads []*nodetest.Call
	for range threads {
		r.threads[reader] = NewAccessor(r.threads[reader].Space, nil)
		loads = append(loads, r.load(reader, addr))
	}
	for _, load := range loads {
		r.finish(load)
	}
	if sent := r.Nodes[reader].Counters.Messages - before; sent != 1 {
		t.Errorf("%d threads sent %d messages", threads, sent)
	}
}

func TestOnlyALittleIsRegainedFromADesertedKernel(t *testing.T) {
	const deserted = 1
	for pages, comesBack := range map[uint64]bool{100: true, 2 * mostRegainedFrom: false} {
		r := newRig(t, 2)
		m := private(address(0, 0), pages)
		r.finish(r.change(0, Fill, m))
		for addr := m.Start; addr < m.End; addr += PageSize {
			r.finish(r.store(deserted, addr, 1))
		}
		r.threads[0].Space.RegainFrom(deserted)
		r.Nodes[0].Drain()
		if r.Settle(); Of(r.Nodes[0]).has(r.keyOf(m.Start), owned) != comesBack {
			t.Errorf("%d pages: want them back %v", pages, comesBack)
		}
	}
}
