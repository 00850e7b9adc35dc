package vm

import (
	"testing"

	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/riscv"
)

// TestSubletPagesComeBack has a thread tour four kernels with two pages, while the others now and then do
// whatever a fight has. In a fight itself a page is seldom left alone for long enough to be sublet.
func TestSubletPagesComeBack(t *testing.T) {
	seeds, sublets := *fights, 0
	if testing.Short() {
		seeds = 50
	}
	for seed := range seeds {
		f := newFight(t, seed)
		var calls [4]*nodetest.Call
		at, chores, calm := node.ID(0), 0, 1<<(2+seed%5)
		f.Observe = func(m nodetest.Message) {
			if _, is := m.Body().(*sublet); is {
				sublets++
			}
		}
		for range 600 {
			switch on := node.ID(f.random.IntN(4)); {
			case f.random.IntN(calm) == 0:
				f.start(&calls, on, func() *nodetest.Call { return f.begin(on) })
			case f.random.IntN(1+int(seed%7)) > 0:
				f.DeliverAny(f.random)
			default:
				f.start(&calls, at, func() *nodetest.Call { return f.tour(&at, &chores) })
			}
			f.check(&calls)
		}
		f.end(&calls)
	}
	if sublets < int(seeds) {
		t.Errorf("only %d sublets in %d seeds", sublets, seeds)
	}
}

// tour stores in both pages, and then moves on.
func (f *fight) tour(at *node.ID, chores *int) *nodetest.Call {
	if *chores++; *chores%3 == 0 {
		from := *at
		*at = (from + 1 + node.ID(f.random.IntN(3))) % 4
		f.migrate(from, *at)
		return nil
	}
	addr := privatePages + uint64(*chores%3-1)*PageSize
	f.targets[*at] = addr
	return f.access(*at, addr, riscv.Write, func(b *byte) any { f.see(addr, *b); *b++; f.truth[addr] = *b; return nil })
}
