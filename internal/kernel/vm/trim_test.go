package vm

import (
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/riscv"
)

func (r *rig) loadByte(on node.ID, addr uint64) *nodetest.Call {
	return r.access(on, addr, riscv.Read, func(b *byte) any { return *b })
}

// trimmedFile returns the address of a page with a 7, which kernel 1 has read and is being asked to forget. The link is held.
func trimmedFile(t *testing.T, slow nodetest.Link) (*rig, uint64) {
	r, addr := newRig(t, 3), address(0, 0)
	r.mapFile(0, addr, 1)
	r.finish(r.store(0, addr, 7))
	r.finish(r.loadByte(1, addr))
	r.Held[slow] = true
	r.finish(r.Start(0, func(t *node.Task, _ *node.Ask) (any, error) {
		t.Node.Spawn(trimLines{})
		return nil, nil
	}))
	r.Settle()
	return r, addr
}

func TestATrimWaitsForNoReader(t *testing.T) {
	r, addr := trimmedFile(t, nodetest.Link{From: 0, To: 1})
	load := r.loadByte(2, addr)
	if r.Settle(); !load.Done {
		t.Error("a reader waits for another that is blocked")
	}
}

func TestATrimLeavesAReaderThatHasBeenGrantedThePageAgain(t *testing.T) {
	slow := nodetest.Link{From: 0, To: 1}
	r, addr := trimmedFile(t, slow)
	Of(r.Nodes[1]).DropCopies()
	again := r.loadByte(1, addr)
	if r.Settle(); again.Done {
		t.Fatal("the copy was not dropped")
	}
	delete(r.Held, slow)
	r.finish(again)
	r.finish(r.store(0, addr, 8))
	Of(r.Nodes[0]).Idle() // which ends its hold on the page
	load := r.loadByte(1, addr)
	if r.finish(load); load.Answer != byte(8) {
		t.Errorf("after a store of 8, the reader has %v", load.Answer)
	}
}

func TestEveryLoadSeesTheLastStoreAmidTrims(t *testing.T) {
	for seed := range seeds.Each(200) {
		f := newFight(t, seed)
		var calls [4]*nodetest.Call
		for range 400 {
			switch on := node.ID(f.random.IntN(14)); {
			case on < 4:
				f.start(&calls, on, func() *nodetest.Call { return f.begin(on) })
			case on == 4:
				f.Nodes[fightHome].Spawn(trimLines{})
				f.Nodes[fightHome].Drain()
			default:
				f.DeliverAny(f.random)
			}
			f.check(&calls)
		}
		f.end(&calls)
	}
}
