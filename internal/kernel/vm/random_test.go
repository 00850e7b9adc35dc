package vm

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/riscv"
)

// TestEveryLoadSeesTheLastStore has four kernels fight over two private pages and two of a file, and
// migrate, guess, take offers, map anew, read and truncate, while messages arrive in random order.
func TestEveryLoadSeesTheLastStore(t *testing.T) {
	usual := 1000
	if testing.Short() {
		usual = 50
	}
	for seed := range seeds.Each(usual) {
		f := newFight(t, seed)
		var calls [4]*nodetest.Call
		for range 400 {
			if on := node.ID(f.random.IntN(12)); on >= 4 {
				f.DeliverAny(f.random)
			} else {
				f.start(&calls, on, func() *nodetest.Call { return f.begin(on) })
			}
			f.check(&calls)
		}
		f.end(&calls)
	}
}

func newFight(t *testing.T, seed uint64) *fight {
	f := &fight{rig: newRig(t, 4), random: rand.New(rand.NewPCG(seed, 0)), seed: seed, truth: map[uint64]byte{}}
	f.finish(f.change(fightHome, Fill, private(privatePages, 2)))
	f.file = f.mapFile(fightHome, filePages, 2)
	return f
}

// start begins a kernel's next call, if its last has ended.
func (f *fight) start(calls *[4]*nodetest.Call, on node.ID, begin func() *nodetest.Call) {
	if calls[on] == nil || calls[on].Done {
		was := f.remaking
		calls[on] = begin()
		f.overlapped[on] = was != 0 && was == f.targets[on]
	}
}

// check follows every event.
func (f *fight) check(calls *[4]*nodetest.Call) {
	for on, call := range calls {
		f.overlapped[on] = f.overlapped[on] || call != nil && !call.Done && f.remaking != 0 && f.remaking == f.targets[on]
	}
	f.noteHoles()
	if err := Audit(f.Nodes); err != nil {
		f.t.Fatalf("seed %d: %v", f.seed, err)
	}
}

// end lets every call finish.
func (f *fight) end(calls *[4]*nodetest.Call) {
	f.Observe = func(nodetest.Message) { f.noteHoles() }
	for range 100 { // no thread runs on, so timed holds must end as on an idle core, and stakes by the clock
		for _, n := range f.Nodes {
			Of(n).Idle()
			n.BeginWindow(n.Now()+node.Second, 0)
			n.FireTimers()
			n.Drain()
		}
		f.Settle()
	}
	for on, call := range calls {
		if call != nil && (!call.Done || call.Err != nil && !f.metHole(on, call.Err)) {
			f.t.Fatalf("seed %d: the last call on kernel %d ended with %v", f.seed, on, call.Err)
		}
	}
	f.destroyFile()
	for _, n := range f.Nodes { // or a long run uses up the address space
		n.Core.Close()
	}
}

const fightHome = 1

var privatePages, filePages = address(fightHome, 0), address(fightHome, 1)

type fight struct {
	*rig
	random *rand.Rand
	seed   uint64
	file   *Object
	truth  map[uint64]byte
	// remaking is the page that is being unmapped and mapped again, which only odd seeds do. There is one at a
	// time, or a hole could come and go unseen within one step.
	remaking uint64
	// For each kernel, the address of its last call, and whether that page was being remade meanwhile.
	targets    [4]uint64
	overlapped [4]bool
}

func (f *fight) begin(on node.ID) *nodetest.Call {
	Of(f.Nodes[on]).Idle()
	f.Nodes[on].Drain()
	page := f.random.Uint64N(2) * PageSize
	addr := []uint64{privatePages, filePages}[f.random.IntN(2)] + page
	f.targets[on] = addr
	switch choice := f.random.IntN(10); {
	case choice < 2:
		return f.access(on, addr, riscv.Read, func(b *byte) any { f.see(addr, *b); return nil })
	case choice < 5:
		return f.access(on, addr, riscv.Write, func(b *byte) any { f.see(addr, *b); *b++; f.truth[addr] = *b; return nil })
	case choice < 6 && on != fightHome && f.random.IntN(2) == 0:
		f.askOffer(on, privatePages)
	case choice < 6:
		f.guess(on, f.keyOf(addr), f.random.IntN(2) == 0)
	case on == fightHome:
		if f.targets[on] = filePages + page; choice == 6 {
			f.targets[on] = privatePages + page
		}
		return f.changeAtHome(choice, page)
	case choice < 9:
		f.migrate(on, (on+1+node.ID(f.random.IntN(3)))%4)
	case f.seed%2 == 0 || f.remaking != 0 || addr >= filePages:
		return f.change(on, Protect, private(addr, 1))
	default:
		return f.remake(on, addr)
	}
	return nil
}

// remake unmaps a page from afar, and maps it again.
func (f *fight) remake(on node.ID, addr uint64) *nodetest.Call {
	unmap, fill := &Change{Action: Unmap, Mapping: private(addr, 1)}, &Change{Action: Fill, Mapping: private(addr, 1)}
	return f.Start(on, func(t *node.Task, _ *node.Ask) (_ any, err error) {
		if _, err = unmap.Step(t, f.threads[on].Space); err == nil {
			if f.unmappedByBorrower(addr) { // so the home will never be seen with the hole
				f.truth[addr] = 0
			}
			_, err = fill.Step(t, f.threads[on].Space)
		}
		if f.remaking = addr; err != node.ErrWait {
			f.remaking = 0
		}
		if err == abi.EEXIST { // the home has mapped it anew in between
			return nil, nil
		}
		return nil, err
	})
}

// noteHoles makes a page that its home has unmapped read as zero, once it is mapped again.
func (f *fight) noteHoles() {
	for addr := privatePages; addr < privatePages+2*PageSize; addr += PageSize {
		if f.threads[fightHome].Space.arenaAt(addr).find(addr) == nil {
			f.truth[addr] = 0
		}
	}
}

// metHole reports whether a remake is the reason for a call's error.
func (f *fight) metHole(on int, err error) bool {
	return f.overlapped[on] && (err == abi.EFAULT || err == abi.ENOMEM)
}

// changeAtHome begins a call that takes effect in the step in which it returns.
func (f *fight) changeAtHome(choice int, page uint64) *nodetest.Call {
	change := &Change{Action: []Action{Replace, Discard}[f.random.IntN(2)], Mapping: private(privatePages+page, 1)}
	return f.Start(fightHome, func(t *node.Task, _ *node.Ask) (_ any, err error) {
		var b [1]byte
		switch choice {
		case 6:
			if _, err = change.Step(t, f.threads[fightHome].Space); err == nil {
				f.truth[privatePages+page] = 0
			}
		case 7:
			if _, err = f.file.ReadAt(t, b[:], int64(page)); err == nil {
				f.see(filePages+page, b[0])
			}
		case 8:
			if err = f.file.WriteAt(t, []byte{9}, int64(page)); err == nil {
				f.truth[filePages+page] = 9
			}
		default: // cut the file after its first byte, and grow it again
			if err = f.file.Truncate(t, 1, nil, nil); err == nil {
				f.truth[filePages+PageSize], err = 0, f.file.Truncate(t, 2*PageSize, nil, nil)
			}
		}
		return nil, err
	})
}

func (f *fight) see(addr uint64, value byte) {
	if f.noteHoles(); value != f.truth[addr] {
		f.t.Fatalf("seed %d: %#x holds %d, want %d", f.seed, addr, value, f.truth[addr])
	}
}

// destroyFile requires that no kernel then keeps any record of it.
func (f *fight) destroyFile() {
	f.file.Destroy()
	f.Nodes[fightHome].Drain()
	f.Settle()
	for _, x := range f.threads {
		if m := x.Space.memory; m.files.Len()+len(m.viewers)+len(x.Space.viewed) > 0 {
			f.t.Fatalf("seed %d: kernel %d keeps a record of a file that has been destroyed", f.seed, m.node.ID)
		}
	}
}
