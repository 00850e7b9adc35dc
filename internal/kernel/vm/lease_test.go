package vm

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/seeds"
)

// share has kernel 1 store beside a word that kernels 2 and 3 read, and returns the messages that the store took.
func (r *rig) share(addr uint64, value byte) (messages int) {
	messages = r.finish(r.store(1, addr+8, value)).Messages
	for _, n := range r.Nodes {
		Of(n).Idle()
		n.BeginWindow(n.Now()+leaseTime, 0)
		Of(n).ExpireLeases()
	}
	r.finish(r.load(2, addr))
	r.finish(r.load(3, addr))
	return messages
}

func TestAStoreRecallsNobodyWhoOnlyReadsBesideIt(t *testing.T) {
	r, addr := newRig(t, 4), address(0, 0)
	r.finish(r.change(0, Fill, private(addr, 2)))
	const rounds = leastRereads + 4
	for round := range byte(rounds) {
		if messages := r.share(addr, round); round == 1 && messages != 6 || round == rounds-1 && messages != 2 {
			t.Fatalf("store %d took %d messages", round, messages)
		}
	}
	// Kernel 2 hears of what came after a store, and kernel 3 does not.
	r.finish(r.store(1, addr+8, 99))
	r.finish(r.store(1, addr+PageSize, 1))
	Of(r.Nodes[1]).Idle()
	r.finish(r.load(2, addr+PageSize))
	for on, want := range []byte{2: 99, 3: rounds - 1}[2:] {
		call := r.load(node.ID(2+on), addr+8)
		if r.finish(call); call.Answer != want {
			t.Errorf("kernel %d reads %v, want %d", 2+on, call.Answer, want)
		}
	}
}

func TestALeaseThatIsOvertakenIsNotUsed(t *testing.T) {
	r, addr, flag := newRig(t, 4), address(0, 0), address(1, 0)
	r.finish(r.change(0, Fill, private(addr, 1)))
	r.finish(r.change(1, Fill, private(flag, 2)))
	r.finish(r.load(2, flag+PageSize))
	for round := range byte(leastRereads + 3) {
		r.share(addr, round)
	}
	late, m := nodetest.Link{From: 0, To: 2}, Of(r.Nodes[2])
	m.endLeases(func(lease) bool { return true })
	r.Held[late] = true
	var b batch
	b.add(0, acquire{Page: r.keyOf(addr), Lease: true})
	b.start(m.node)
	m.node.Drain()
	r.Settle()
	r.finish(r.store(1, addr+8, 99))
	r.finish(r.store(1, flag, 1))
	r.finish(r.load(2, flag))
	r.Held[late] = false
	Of(r.Nodes[1]).Idle()
	r.Settle()
	call := r.load(2, addr+8)
	if r.finish(call); call.Answer != byte(99) {
		t.Errorf("kernel 2 has seen the flag, and then reads %v", call.Answer)
	}
}

// TestLeasesAmongEverything is TestEveryLoadSeesTheLastStore with kernels that ask for leases at random. A load from one of those
// may see an older store, and Audit checks that it is the last of its epoch.
func TestLeasesAmongEverything(t *testing.T) {
	leases := 0
	for seed := range seeds.Each(400) {
		f := newFight(t, seed)
		var calls [4]*nodetest.Call
		for range 400 {
			if on := node.ID(f.random.IntN(12)); on >= 4 {
				f.DeliverAny(f.random)
			} else {
				m, key := Of(f.Nodes[on]), f.keyOf(privatePages+f.random.Uint64N(2)*PageSize)
				if leases += len(m.leases); on != fightHome {
					m.rereads = []reread{{page: key, count: leastRereads}}
				}
				f.start(&calls, on, func() *nodetest.Call { return f.begin(on) })
			}
			f.check(&calls)
		}
		f.end(&calls)
	}
	if leases == 0 {
		t.Error("no lease was granted")
	}
}
