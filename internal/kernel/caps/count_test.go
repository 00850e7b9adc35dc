package caps

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

func TestMovingSendsNothingAndStaysSmall(t *testing.T) {
	for _, others := range []bool{false, true} {
		t.Run(fmt.Sprint("others hold it too: ", others), func(t *testing.T) {
			r, file, random := newRig(t, 16), new(testFile), rand.New(rand.NewPCG(1, 0))
			r.open(0, file)
			mover, stayers := r.tables[0], []*Table(nil)
			largest := 0
			for hop := range 100_000 {
				mover = r.move(mover, node.ID(1+random.IntN(15)))
				if others && hop < 8 {
					stayers = append(stayers, mover.Fork())
				}
				ticket := part.Of(mover.node).holdings[mover.slots[0].cap].ticket
				largest = max(largest, len(codec.Append(nil, ticket)))
			}
			if traffic := r.Settle(); traffic.Messages != 0 || largest > 64 {
				t.Errorf("moving took %+v, and a ticket grew to %d bytes", traffic, largest)
			}
			for _, table := range stayers {
				r.finish(r.exit(table))
			}
			if traffic := r.finish(r.exit(mover)); file.closes != 1 || traffic.Messages != 2 {
				t.Errorf("the last exit took %+v, and the file was closed %d times", traffic, file.closes)
			}
			r.requireEmpty()
		})
	}
}

// Processes fork, move and exit, and the reports of their exits arrive in any order.
func TestFileIsClosedByTheLastExitAndNoSooner(t *testing.T) {
	for seed := range seeds.Each(300) {
		r, file, random := newRig(t, 5), new(testFile), rand.New(rand.NewPCG(seed, 0))
		r.open(0, file)
		live := []*Table{r.tables[0]}
		var exits []*nodetest.Call
		for step := 0; len(live) > 0; step++ {
			switch i, pick := random.IntN(len(live)), random.IntN(10); {
			case pick < 3 && step < 200:
				live = append(live, live[i].Fork())
			case pick < 6:
				live[i] = r.move(live[i], node.ID(random.IntN(5)))
			case pick < 8:
				r.DeliverAny(random)
			default:
				exits = append(exits, r.exit(live[i]))
				live = slices.Delete(live, i, i+1)
			}
			if file.closes > 0 && len(live) > 0 {
				t.Fatalf("seed %d: closed while %d processes have it open", seed, len(live))
			}
		}
		for slices.ContainsFunc(exits, func(c *nodetest.Call) bool { return !c.Done }) && r.DeliverAny(random) {
		}
		if file.closes != 1 {
			t.Fatalf("seed %d: closed %d times when the last exit returned", seed, file.closes)
		}
		r.requireEmpty()
	}
}

func TestExitAsksEachHomeOnce(t *testing.T) {
	r := newRig(t, 9)
	for i := range 80 {
		home := r.Nodes[1+i%8]
		r.tables[0].Add(NewRoot(home, new(testFile), abi.O_RDONLY, ""), 0)
	}
	if traffic := r.finish(r.exit(r.tables[0])); traffic.Messages != 16 || traffic.Hops != 2 {
		t.Errorf("the exit took %+v, want 16 messages in 2 hops", traffic)
	}
	r.requireEmpty()
}

func TestCallInProgressKeepsItsFileOpen(t *testing.T) {
	r, file := newRig(t, 2), new(testFile)
	d := r.open(0, file)
	read := r.apply(1, r.capOf(d), &Read{Size: 1})
	r.Settle()
	if r.finish(r.close(0, r.tables[0], d.fd)); file.closes != 0 {
		t.Fatal("closed under a read")
	}
	read.Task.Interrupt()
	if r.Settle(); read.Err != abi.ERESTARTSYS || file.closes != 1 {
		t.Errorf("the read gave %v, and the file was closed %d times", read.Err, file.closes)
	}
	r.requireEmpty()
}

func TestPrivateFamilyMovesWithItsProcess(t *testing.T) {
	r := newRig(t, 2)
	root := r.open(0, &testFile{portable: true})
	child, sibling := r.derive(0, root), r.derive(0, root)
	grandchild := r.derive(0, child)
	shared := r.open(0, &testFile{portable: true})
	elsewhere := r.capOf(r.derive(1, shared))
	other := r.tables[1]

	r.tables[1] = r.move(r.tables[0], 1)
	child.on, sibling.on, grandchild.on, shared.on = 1, 1, 1, 1
	if traffic := r.finish(r.apply(1, r.capOf(child), new(Revoke))); traffic.Messages != 0 {
		t.Errorf("a revoke after the move took %+v", traffic)
	}
	r.requireRevoked(grandchild)
	r.finish(r.apply(1, r.capOf(sibling), new(Stat)))
	r.finish(r.apply(1, elsewhere, new(Stat)))
	if r.capOf(shared).Home != 0 {
		t.Error("a family moved although another process holds a part of it")
	}
	r.finish(r.exit(r.tables[1]))
	r.finish(r.exit(other))
	r.requireEmpty()
}

func TestFileThatWasLeftBehindIsSummonedOnceItIsPrivate(t *testing.T) {
	r := newRig(t, 2)
	fd := r.open(0, &testFile{portable: true}).fd
	child := r.tables[0].Fork()
	parent := r.move(r.tables[0], 1)
	use := func(times int) (messages int) {
		for range times {
			messages += r.finish(r.Start(1, func(t *node.Task, _ *node.Ask) (any, error) { return nil, parent.Summon(t, fd) })).Messages
		}
		return messages
	}
	if messages := use(100); messages != 6 || parent.slots[fd].cap.Home != 0 {
		t.Fatalf("while it was shared, summoning took %d messages and left it at %v", messages, parent.slots[fd].cap)
	}
	r.finish(r.exit(child))
	if messages := use(1000); messages != 2 || parent.slots[fd].cap.Home != 1 {
		t.Fatalf("summoning took %d messages and left it at %v", messages, parent.slots[fd].cap)
	}
	r.finish(r.exit(parent))
	r.requireEmpty()
}
