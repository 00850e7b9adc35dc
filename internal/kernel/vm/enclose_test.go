package vm

import (
	"encoding/binary"
	"slices"
	"testing"
	"unsafe"

	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// swap exchanges the word at the start of a page, and returns the old one with the messages that this took.
func (r *rig) swap(on node.ID, addr, word uint64) (uint64, int) {
	call := r.access(on, addr, riscv.Write, func(b *byte) any {
		at := unsafe.Slice(b, 8)
		old := binary.LittleEndian.Uint64(at)
		binary.LittleEndian.PutUint64(at, word)
		return old
	})
	messages := r.finish(call).Messages
	Of(r.Nodes[on]).Idle()
	return call.Answer.(uint64), messages
}

// trade has kernels 1 and 2 take turns to fill a region, and swap it for the other's in a page of kernel 0's. It returns each turn's messages.
func (r *rig) trade(turns int, use func(on node.ID, turn int, theirs Mapping) int) (costs []int) {
	mailbox := address(0, 0)
	r.finish(r.change(0, Fill, private(mailbox, 1)))
	for turn := range turns {
		on := node.ID(1 + turn%2)
		mine := private(address(on, 0)+uint64(turn/2)*2*PageSize, 2)
		r.finish(r.change(on, Fill, mine))
		r.finish(r.store(on, mine.Start, byte(turn)))
		theirs, messages := r.swap(on, mailbox, mine.Start)
		if theirs != 0 {
			messages += use(on, turn, private(theirs, 2))
		}
		costs = append(costs, messages)
	}
	return costs
}

func TestATradeIsOneRoundTrip(t *testing.T) {
	for _, protects := range []bool{true, false} {
		r := newRig(t, 3)
		costs := r.trade(8*mostLoans, func(on node.ID, turn int, theirs Mapping) (messages int) {
			if theirs.Prot = riscv.Read; protects {
				messages = r.finish(r.change(on, Protect, theirs)).Messages
			}
			load := r.load(on, theirs.Start)
			if messages += r.finish(load).Messages + r.finish(r.change(on, Unmap, theirs)).Messages; load.Answer != byte(turn-1) {
				t.Fatalf("turn %d read %v", turn, load.Answer)
			}
			return messages
		})
		if settled := costs[2*leastTurns:]; slices.Max(settled) != 2 {
			t.Errorf("protects %t: the turns took %v messages", protects, costs)
		}
		if left := len(r.threads[1].Space.arenaAt(address(1, 0)).mappings); left > 1 {
			t.Errorf("protects %t: the home still has %d mappings", protects, left)
		}
	}
}

// The regions stay their maker's, but for the first few.
func TestEnclosuresThatAreOfNoUseBecomeRare(t *testing.T) {
	const turns = 400
	r, recalls := newRig(t, 3), 0
	r.trade(turns, func(on node.ID, turn int, theirs Mapping) int {
		if turn < 2*leastTurns {
			r.finish(r.change(on, Unmap, theirs))
		} else if r.finish(r.change(3-on, Unmap, theirs)).Messages > 0 {
			recalls++
		}
		return 0
	})
	if recalls == 0 || recalls > turns/20 {
		t.Errorf("%d of %d regions had to be recalled", recalls, turns)
	}
}

// TestEnclosuresAmongEverything is TestPairsAmongEverything with threads that keep storing the slots' addresses in the common page.
func TestEnclosuresAmongEverything(t *testing.T) {
	usual, enclosed, unmapped := 500, 0, 0
	if testing.Short() {
		usual = 100
	}
	for seed := range seeds.Each(usual) {
		m := newMedley(t, seed)
		for range 800 {
			m.step()
			for _, x := range m.threads {
				for _, a := range x.Space.arenas {
					for _, p := range a.pages.pages.each(everything) {
						m.hastenPairing(a, p)
					}
				}
			}
			home := m.threads[0].Space.arenaAt(m.slots[0].addr)
			home.noteTakenOver(span{0, 1 + seed/2%2})
			home.loans.enclosures.skip = 0
			m.pointAtSlots()
			for _, l := range home.loans.open {
				if l.enclosed {
					enclosed++
					m.unmapIfIdle(l)
				}
				if l.enclosed && m.unmappedByBorrower(l.Pages.First<<pageShift) {
					unmapped++
				}
			}
		}
		m.end()
	}
	if t.Log(enclosed, unmapped); unmapped == 0 || unmapped == enclosed {
		t.Errorf("enclosures were out in %d steps, and had been unmapped in %d", enclosed, unmapped)
	}
}

func (m *medley) idlePlayerOn(on node.ID) *player {
	for _, p := range m.players {
		if p.on == on && p.Accessor != nil && (p.call == nil || p.call.Done) {
			return p
		}
	}
	return nil
}

// pointAtSlots is for kernel 0, which is home to the first slots, or for kernel 2.
func (m *medley) pointAtSlots() {
	p := m.idlePlayerOn(node.ID(2 * m.random.IntN(2)))
	if p == nil || m.random.IntN(4) > 0 {
		return
	}
	p.slot = nil
	m.begin(p, func(*node.Task, *node.Ask) error {
		page, err := m.instruction(p, m.common, riscv.Write)
		for i := 0; i < len(m.slots) && err == nil; i++ {
			binary.LittleEndian.PutUint64(page[16+8*i:], m.slots[i].addr)
		}
		return err
	})
}

func (m *medley) unmapIfIdle(l loan) {
	p := m.idlePlayerOn(l.borrower)
	if p == nil || m.random.IntN(8) > 0 {
		return
	}
	slots := slices.DeleteFunc(slices.Clone(m.slots), func(s *slot) bool { return !l.Pages.has(s.addr >> pageShift) })
	c := &Change{Action: Unmap, Mapping: private(l.Pages.First<<pageShift, uint64(len(slots)))}
	p.slot = nil
	m.alter(p, slots, make([]view, len(slots)), func(t *node.Task, _ *node.Ask) error {
		_, err := c.Step(t, p.Space)
		return err
	})
}
