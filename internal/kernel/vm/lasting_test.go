package vm

import (
	"slices"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// patch has kernel 1 make a region writable, store to it and protect it again. It counts the messages.
func (r *rig) patch(m Mapping, value byte) int {
	messages := r.finish(r.change(1, Protect, m)).Messages + r.finish(r.store(1, m.Start, value)).Messages
	m.Prot = riscv.Read
	return messages + r.finish(r.change(1, Protect, m)).Messages
}

func TestRepeatedProtectsSendNothing(t *testing.T) {
	for _, other := range []node.ID{0, 2} {
		r, m := newRig(t, 3), private(address(0, 0), 1)
		r.finish(r.change(0, Fill, m))
		for round := range byte(6) {
			if messages := r.patch(m, round); round > 1 && messages > 0 {
				t.Fatalf("round %d took %d messages", round, messages)
			}
		}
		load, store := r.load(other, m.Start), r.store(1, m.Start, 9)
		if r.Settle(); load.Answer != byte(5) || store.Err != ErrForbidden {
			t.Errorf("kernel %d reads %v, and the borrower's store gives %v", other, load.Answer, store.Err)
		}
		store = r.store(other, m.Start, 9)
		if r.Settle(); store.Err != ErrForbidden {
			t.Errorf("a store on kernel %d gives %v", other, store.Err)
		}
	}
}

func TestRepeatedDiscardsSendNothing(t *testing.T) { emptyRepeatedly(t, Discard) }
func TestRepeatedReplacesSendNothing(t *testing.T) { emptyRepeatedly(t, Replace) }

func emptyRepeatedly(t *testing.T, action Action) {
	r, m := newRig(t, 2), private(address(0, 0), smallRange)
	r.finish(r.change(0, Fill, m))
	for round := range uint64(8) {
		addr := m.Start + round%smallRange*PageSize
		load := r.load(1, addr)
		messages := r.finish(load).Messages + r.finish(r.store(1, addr, 7)).Messages + r.finish(r.change(1, action, m)).Messages
		if round > 1 && messages > 0 || load.Answer != byte(0) {
			t.Fatalf("round %d took %d messages, and read %v", round, messages, load.Answer)
		}
	}
	r.finish(r.change(0, Probe, m))
	if o := r.threads[0].Space.arenaAt(m.Start).pages; o.frames+o.away > 0 {
		t.Errorf("%d pages still count as resident", o.frames+o.away)
	}
}

// TestLastingLoansAmongEverything is TestEverythingAtOnce with threads that also keep changing a page each.
func TestLastingLoansAmongEverything(t *testing.T) {
	t.Parallel()
	used := map[Action]int{}
	for seed := range seeds.Each(100) {
		m, own := newMedley(t, seed), map[*player]*slot{}
		for range 800 {
			m.step()
			p := m.players[m.random.IntN(len(m.players))]
			if p.Accessor == nil || p.call != nil && !p.call.Done {
				continue
			}
			if p.slot = nil; own[p] == nil || m.random.IntN(16) == 0 {
				own[p] = m.anySlot()
			}
			s := own[p]
			c, next := &Change{Action: Replace, Mapping: private(s.addr, 1)}, view{newCell(false), readWrite}
			if s.now.cell != nil && m.random.IntN(2) == 0 {
				c.Action, next = Discard, view{newCell(s.now.cell.ofFile), s.now.prot}
			} else if s.now.cell != nil && m.random.IntN(3) > 0 {
				c.Action, c.Prot = Protect, []riscv.Access{0, riscv.Read, readWrite, readWrite}[m.random.IntN(4)]
				next = view{s.now.cell, c.Prot}
			}
			if l := m.threads[m.arenaKey(s.addr).Object.home].Space.arenaAt(s.addr).loans; l != nil {
				l.repeats.wariness = -int(seed % 2)
			}
			m.alter(p, []*slot{s}, []view{next}, func(t *node.Task, _ *node.Ask) error {
				_, err := c.Step(t, p.Space)
				if a := p.Space.arenaAt(s.addr); a != nil && a.loans != nil && slices.ContainsFunc(a.loans.open, func(l loan) bool { return l.Used && l.Pages.has(s.addr>>pageShift) }) {
					used[c.Action]++
				}
				return err
			})
		}
		m.end()
	}
	if used[Protect] == 0 || used[Discard] == 0 || used[Replace] == 0 {
		t.Errorf("lasting loans served only %v", used)
	}
}
