package caps

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
)

// duplicate returns a new descriptor, and counts the messages.
func (r *rig) duplicate(on node.ID, fd int) (int, int) {
	call := r.tryDuplicate(on, fd, 0, false).call
	messages := r.finish(call).Messages
	return call.Answer.(int), messages
}

func TestADuplicateIsClosedWithNoWaitAndTheLastCloseIsWhole(t *testing.T) {
	for seed := range seeds.Each(60) {
		r, random, file := newRig(t, 4), rand.New(rand.NewPCG(seed, 0)), new(testFile)
		r.span()
		original := r.tables[0].Add(NewRoot(r.Nodes[3], file, abi.O_RDWR, ""), 0)
		for round := range leastCloses + 1 {
			fd, messages := r.duplicate(1, original)
			if messages += r.finish(r.close(1, r.tables[1], fd)).Messages; round == leastCloses && messages != 3 {
				t.Fatalf("a duplicate and its close took %d messages", messages)
			}
		}
		fd, _ := r.duplicate(1, original)
		closes := []descriptor{{1, fd}, {node.ID(seed % 3), original}}
		a, b := closes[seed%2], closes[1-seed%2]
		first := r.close(a.on, r.tables[a.on], a.fd)
		for random.IntN(3) > 0 && r.DeliverAny(random) {
		}
		second := r.close(b.on, r.tables[b.on], b.fd)
		for (!first.Done || !second.Done) && r.DeliverAny(random) {
		}
		if !first.Done || !second.Done || file.closes != 1 {
			t.Fatalf("seed %d: the closes have returned: %t, %t. The file has been closed %d times", seed, first.Done, second.Done, file.closes)
		}
		r.end()
	}
}
