package vm

import (
	"slices"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/riscv"
)

func (r *rig) unmappedByBorrower(addr uint64) bool {
	return slices.ContainsFunc(r.threads, func(x *Accessor) bool {
		a := x.Space.arenaAt(addr)
		return a != nil && a.loans != nil && slices.ContainsFunc(a.loans.open, func(l loan) bool { return l.Unmapped && l.Pages.has(addr>>pageShift) })
	})
}

// lend has kernel 0 fill a region, and kernel 1 protect it.
func (r *rig) lend(m Mapping) nodetest.Traffic {
	r.finish(r.change(0, Fill, m))
	r.finish(r.store(0, m.Start, 7))
	m.Prot = riscv.Read
	return r.finish(r.change(1, Protect, m))
}

func TestTakingARegionOverIsOneRoundTrip(t *testing.T) {
	r := newRig(t, 2) // whose first round also finds the arena
	for round := range uint64(4 * mostLoans) {
		m := private(address(0, 0)+round*2*PageSize, 2)
		messages := r.lend(m).Messages
		load := r.load(1, m.Start)
		if messages += r.finish(load).Messages + r.finish(r.change(1, Unmap, m)).Messages; messages != 2 && round > 0 || load.Answer != byte(7) {
			t.Fatalf("round %d took %d messages, and read %v", round, messages, load.Answer)
		}
		if left := len(r.threads[0].Space.arenaAt(m.Start).mappings); left != 1 {
			t.Fatalf("after round %d the home has %d mappings", round, left)
		}
	}
}

func TestNobodyFindsWhatABorrowerHasUnmapped(t *testing.T) {
	m := private(address(0, 0), 2)
	ask := func(r *rig, f func(*Space, *node.Task, *node.Ask) (any, error)) any {
		call := r.Start(0, func(t *node.Task, ask *node.Ask) (any, error) { return f(r.threads[0].Space, t, ask) })
		r.finish(call)
		return call.Answer
	}
	fails := func(r *rig, call *nodetest.Call, want error) bool { r.Settle(); return call.Err == want }
	for name, gone := range map[string]func(*rig) bool{
		"the home's load":  func(r *rig) bool { return fails(r, r.load(0, m.Start), ErrUnmapped) },
		"the home's store": func(r *rig) bool { return fails(r, r.store(0, m.Start, 1), ErrUnmapped) },
		"its own load":     func(r *rig) bool { return fails(r, r.load(1, m.Start), ErrUnmapped) },
		"another's load":   func(r *rig) bool { return fails(r, r.load(2, m.Start+PageSize), ErrUnmapped) },
		"mmap":             func(r *rig) bool { return fails(r, r.change(2, Fill, m), nil) },
		"maps": func(r *rig) bool {
			var round node.Round
			return ask(r, func(s *Space, t *node.Task, _ *node.Ask) (any, error) {
				all, err := s.Mappings(t, &round)
				return len(all), err
			}) == 0
		},
		"limits": func(r *rig) bool {
			return ask(r, func(s *Space, t *node.Task, ask *node.Ask) (any, error) { return s.Measure(t, ask, 0, Top) }) == Measured{}
		},
		"size": func(r *rig) bool {
			return ask(r, func(s *Space, t *node.Task, _ *node.Ask) (any, error) { return s.Size(), s.CallIn(t) }) == uint64(0)
		},
	} {
		r := newRig(t, 3)
		r.lend(m)
		if r.finish(r.change(1, Unmap, m)).Messages != 0 || !gone(r) {
			t.Errorf("%s: the range was not lent, or is still there", name)
		}
	}
}

func TestLoanEndsWhenItsPageLeaves(t *testing.T) {
	r, m := newRig(t, 3), private(address(0, 0), 1)
	r.finish(r.change(0, Fill, m))
	r.finish(r.store(0, m.Start, 7))
	r.finish(r.change(1, Protect, m))
	r.threads[1].Recent.add(r.keyOf(m.Start), true)
	r.migrate(1, 2)
	r.Settle()
	r.finish(r.change(1, Unmap, m))
	if load := r.load(2, m.Start); load.Done && load.Err == nil {
		t.Error("kernel 2 can still read the page")
	}
}

// TestLoansAmongEverything is TestEverythingAtOnce with threads that also protect a page and unmap it soon after.
func TestLoansAmongEverything(t *testing.T) {
	usual, unmapped := 500, 0
	if testing.Short() {
		usual = 100
	}
	for seed := range seeds.Each(usual) {
		m, taken := newMedley(t, seed), map[*player]*slot{}
		for range 800 {
			m.step()
			p := m.players[m.random.IntN(len(m.players))]
			if p.Accessor == nil || p.call != nil && !p.call.Done || m.random.IntN(8) > 0 {
				continue
			}
			s, action, next := taken[p], Unmap, view{}
			if p.slot, taken[p] = nil, nil; s == nil {
				s, action = m.anySlot(), Protect
				taken[p], next = s, view{s.now.cell, readWrite}
			}
			if s.now.cell == nil {
				action, next = Replace, view{newCell(false), readWrite}
			}
			if l := m.threads[m.arenaKey(s.addr).Object.home].Space.arenaAt(s.addr).loans; l != nil {
				l.skip = 0
			}
			c := &Change{Action: action, Mapping: private(s.addr, 1)}
			m.alter(p, []*slot{s}, []view{next}, func(t *node.Task, _ *node.Ask) error {
				_, err := c.Step(t, p.Space)
				return err
			})
			if m.unmappedByBorrower(s.addr) {
				unmapped++
			}
		}
		m.end()
	}
	if unmapped == 0 {
		t.Error("no borrower ever unmapped anything")
	}
}
