package vm

import (
	"slices"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
)

// reserve has a kernel map so many pages, of which only the first may be touched.
func (r *rig) reserve(home node.ID, addr, pages uint64) {
	all := private(addr, pages)
	all.Prot = 0
	r.finish(r.change(home, Fill, all))
	r.finish(r.change(home, Protect, private(addr, 1)))
}

func TestGrowingAHeapFromAfarSeldomAsks(t *testing.T) {
	const pages = 4 * mostReserve
	r, heap, messages := newRig(t, 3), address(0, 0), 0
	r.reserve(0, heap, 2*pages)
	for page := range uint64(pages) {
		addr := heap + (1+page)*PageSize
		messages += r.finish(r.change(1, Protect, private(addr, 1))).Messages + r.finish(r.store(1, addr, 7)).Messages
	}
	if messages > 12 {
		t.Errorf("%d pages took %d messages", pages, messages)
	}
	last, beyond := r.load(2, heap+pages*PageSize), r.load(0, heap+(pages+1)*PageSize)
	if r.Settle(); last.Answer != byte(7) || beyond.Err != ErrForbidden {
		t.Errorf("the last page gives %v, %v, and the next %v", last.Answer, last.Err, beyond.Err)
	}
	if left := len(r.threads[0].Space.arenaAt(heap).mappings); left > 4 {
		t.Errorf("the home is left with %d mappings", left)
	}
}

func TestWhatWasOpenedFollowsAThread(t *testing.T) {
	r, heap := newRig(t, 3), address(0, 0)
	r.reserve(0, heap, 2*leastReserve)
	r.finish(r.change(1, Protect, private(heap+PageSize, 1)))
	addr := heap + 2*PageSize
	if r.finish(r.change(1, Protect, private(addr, 1))).Messages+r.finish(r.store(1, addr, 7)).Messages != 0 {
		t.Fatal("the reserve was not lent")
	}
	r.threads[1].Recent.add(r.keyOf(addr), true)
	r.migrate(1, 2)
	r.Settle()
	load := r.load(2, addr)
	if r.Settle(); load.Answer != byte(7) {
		t.Errorf("kernel 2 finds %v, %v", load.Answer, load.Err)
	}
}

func TestFillingMemoryFromAfarAsksForRuns(t *testing.T) {
	const pages = 2048
	r, m, messages := newRig(t, 2), private(address(0, 0), pages), 0
	r.finish(r.change(0, Fill, m))
	for addr := m.Start; addr < m.End; addr += PageSize {
		call := r.store(1, addr, 1)
		if messages += r.finish(call).Messages; call.Err != nil {
			t.Fatal(call.Err)
		}
	}
	if messages > pages/16 {
		t.Errorf("%d pages took %d messages", pages, messages)
	}
}

// TestReservesAmongEverything is TestEverythingAtOnce with a heap that grows, runs of guesses at its pages, and homes that regain all.
func TestReservesAmongEverything(t *testing.T) {
	usual, opened := 1000, 0
	if testing.Short() {
		usual = 200
	}
	for seed := range seeds.Each(usual) {
		m, heap := newMedley(t, seed), address(0, 2)
		m.reserve(0, heap, 2*leastReserve)
		var growing []*slot
		for page := range uint64(6) {
			growing = append(growing, &slot{addr: heap + (1+page)*PageSize, now: view{newCell(false), 0}})
		}
		m.slots = append(m.slots[:1], growing...)
		for range 300 {
			m.step()
			p := m.players[m.random.IntN(len(m.players))]
			if p.Accessor == nil || p.call != nil && !p.call.Done {
				continue
			}
			if p.slot = nil; p.on != 0 && m.random.IntN(30) == 0 {
				key := m.arenaKey(m.anySlot().addr)
				m.Nodes[p.on].Spawn(&runFetch{run: acquireRun{key.Object, []uint64{key.Index, key.Index + 1}, m.random.IntN(2) == 0}})
				m.Nodes[p.on].Drain()
			}
			if m.random.IntN(150) == 0 {
				p.Space.Regain()
				m.Nodes[p.on].Drain()
			}
			next := slices.IndexFunc(growing, func(s *slot) bool { return s.now.cell != nil && s.now.prot == 0 })
			if next < 0 || p.on != 1 && m.random.IntN(20) > 0 {
				continue
			}
			s := growing[next]
			c := &Change{Action: Protect, Mapping: private(s.addr, 1)}
			m.alter(p, []*slot{s}, []view{{s.now.cell, readWrite}}, func(t *node.Task, _ *node.Ask) error {
				_, err := c.Step(t, p.Space)
				return err
			})
			if p.on != 0 && s.now.prot == readWrite {
				opened++
			}
		}
		m.threads[1].Space.Regain()
		m.end()
	}
	if opened == 0 {
		t.Error("no borrower ever opened anything")
	}
}
