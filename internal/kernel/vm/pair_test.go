package vm

import (
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
)

// TestPairsAmongEverything is TestEverythingAtOnce where one hand-over makes a pair, and kernels also ask partners that are none.
func TestPairsAmongEverything(t *testing.T) {
	usual, stays := 500, 0
	if testing.Short() {
		usual = 100
	}
	for seed := range seeds.Each(usual) {
		m := newMedley(t, seed)
		if seed%2 == 0 {
			m.slots = m.slots[:2]
		}
		for range 800 {
			m.step()
			for _, x := range m.threads {
				for _, a := range x.Space.arenas {
					for _, p := range a.pages.pages.each(everything) {
						stays += m.hastenPairing(a, p)
					}
				}
			}
		}
		m.end()
	}
	if t.Log(stays); stays == 0 {
		t.Error("no page was ever passed")
	}
}

func (m *medley) hastenPairing(a *arena, p *page) (stays int) {
	switch other := node.ID(m.random.IntN(4)); {
	case p.stay == guest:
		return 1
	case p.turns > 0:
		p.turns = leastTurns
	case p.mode == absent && p.stay == notPassed && !a.pages.atHome() && other != a.node().ID && m.random.IntN(100) == 0:
		p.partner, p.turns = other, leastTurns
	}
	return 0
}

// Kernels 1 and 2 take turns until the page is a guest on one of them, which is returned.
func (r *rig) pairUp(addr uint64) node.ID {
	r.finish(r.change(0, Fill, private(addr, 1)))
	for turn := 0; ; turn++ {
		on := node.ID(1 + turn%2)
		r.finish(r.store(on, addr, 9))
		Of(r.Nodes[on]).Idle()
		if r.threads[on].Space.arenaAt(addr).pages.pages.get(addr>>pageShift).stay == guest {
			return on
		}
	}
}

func TestWakeCannotOvertakeASleepWithinAPair(t *testing.T) {
	for _, guestSleeps := range []bool{true, false} {
		r, addr := newRig(t, 3), address(0, 0)
		sleeper := r.pairUp(addr)
		if !guestSleeps {
			sleeper = 3 - sleeper
			r.finish(r.store(sleeper, addr, 9))
			Of(r.Nodes[sleeper]).Idle()
		}
		key, waker := FutexKey{object: r.keyOf(addr).Object, offset: addr}, 3-sleeper
		slow := nodetest.Link{From: sleeper, To: 0}
		r.Held[slow] = true
		wait := &FutexWait{Key: key, Bits: 1, Deadline: machine.Never, Sight: key.Sight(r.Nodes[sleeper])}
		sleep := r.Start(sleeper, func(t *node.Task, ask *node.Ask) (any, error) { return nil, ask.Do(t, 0, wait) })
		r.finish(r.store(waker, addr, 1))
		r.finish(r.Start(waker, func(t *node.Task, ask *node.Ask) (any, error) {
			return nil, ask.Do(t, 0, FutexWake{Key: key, Bits: 1, Count: 1})
		}))
		delete(r.Held, slow)
		if r.Settle(); !sleep.Done {
			t.Errorf("the guest sleeps: %t. The wake was missed", guestSleeps)
		}
	}
}
