package vm

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/harness/seeds"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
	"rookery/internal/machine"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

func init() { codec.Register(traveller{}) }

// TestEverythingAtOnce has six threads on four kernels use every protocol of this package, on a few pages of
// two arenas, while messages arrive in random order. Each answer is checked against model_test.go, and each
// moment by Audit. In the end every call has returned, no sleeper has missed its wake, and nothing is left.
func TestEverythingAtOnce(t *testing.T) {
	usual := 500
	if testing.Short() {
		usual = 50
	}
	for seed := range seeds.Each(usual) {
		m := newMedley(t, seed)
		for range 800 {
			m.step()
		}
		m.end()
	}
}

type medley struct {
	*rig
	seed    uint64
	random  *rand.Rand
	weights []int // of the actions, which differ from seed to seed
	players []*player
	slots   []*slot
	stores  uint32
	stalled nodetest.Link

	file       *Object
	truncating bool
	pasts      []past // during a fork

	// One page, which is never taken away, has a futex, and after it a counter.
	common   uint64
	word     uint32
	sleepers []napper
	tickets  map[uint64]bool
}

// A player is a thread. It has no Accessor while it travels.
type player struct {
	*Accessor
	on   node.ID
	call *nodetest.Call
	// The access in progress, and whether it may fail.
	slot    *slot
	access  riscv.Access
	excused bool
	// owesWake says that it has changed the futex's word.
	owesWake bool
}

type napper struct {
	call *nodetest.Call
	saw  *uint32
}

func newMedley(t *testing.T, seed uint64) *medley {
	m := &medley{rig: newRig(t, 4), seed: seed, random: rand.New(rand.NewPCG(seed, 1)), tickets: map[uint64]bool{}}
	for range medleyActions {
		m.weights = append(m.weights, []int{0, 1, 1, 4}[m.random.IntN(4)])
	}
	m.weights[0] += 6
	for home := range node.ID(2) {
		for _, page := range []uint64{0, 1, 3}[:2+seed%2] {
			s := &slot{addr: address(home, 0) + page*PageSize, now: view{newCell(false), readWrite}}
			m.finish(m.change(home, Fill, private(s.addr, 1)))
			m.slots = append(m.slots, s)
		}
	}
	m.common, m.file = address(1, 1), NewObject(m.Nodes[2], image.Hash{}, 2*PageSize)
	m.finish(m.change(1, Fill, private(m.common, 1)))
	for i := range node.ID(6) {
		m.players = append(m.players, &player{Accessor: NewAccessor(m.threads[i%4].Space, nil), on: i % 4})
	}
	playing = m
	return m
}

func (m *medley) require(ok bool, format string, args ...any) {
	if !ok {
		m.t.Fatalf("repeat with -after %d -seeds 2: %s", max(m.seed, 1)-1, fmt.Sprintf(format, args...))
	}
}

func (m *medley) step() {
	switch choice := m.random.IntN(40); {
	case choice == 0:
		m.pass(m.Nodes[m.random.IntN(4)], node.Millisecond)
	case choice < 16+int(m.seed%5)*4:
		m.deliver()
	default:
		if p := m.players[m.random.IntN(len(m.players))]; p.Accessor != nil && (p.call == nil || p.call.Done) {
			m.act(p)
		}
	}
	m.observe()
	err := Audit(m.Nodes)
	m.require(err == nil, "%v", err)
}

// deliver holds one link back, in two seeds of three, so that whole conversations can overtake a message.
func (m *medley) deliver() {
	if m.seed%3 == 0 {
		m.DeliverAny(m.random)
		return
	}
	if m.random.IntN(60) == 0 {
		m.stalled = nodetest.Link{From: node.ID(m.random.IntN(4)), To: node.ID(m.random.IntN(2))}
	}
	for _, i := range m.random.Perm(16) {
		if link := (nodetest.Link{From: node.ID(i / 4), To: node.ID(i % 4)}); link != m.stalled && m.DeliverNext(link) {
			return
		}
	}
}

// pass lets time go by on an idle kernel.
func (m *medley) pass(n *node.Node, time int64) {
	Of(n).Idle()
	n.BeginWindow(n.Now()+time, 0)
	n.FireTimers()
	n.Drain()
}

// observe notes what calls in progress could have seen by now.
func (m *medley) observe() {
	for _, p := range m.players {
		p.excused = p.excused || p.slot != nil && p.slot.mayRefuse(p.access)
	}
	for i := range m.pasts {
		m.pasts[i].note(m.slots[i])
	}
}

var medleyActions = []func(*medley, *player){
	(*medley).touch, (*medley).move, (*medley).guessAhead, (*medley).edit, (*medley).remap,
	(*medley).truncate, (*medley).fork, (*medley).sleep, (*medley).signal, (*medley).add,
}

func (m *medley) act(p *player) {
	if p.slot = nil; p.owesWake && m.random.IntN(4) > 0 {
		m.wake(p)
		return
	}
	total := 0
	for _, weight := range m.weights {
		total += weight
	}
	choice, i := m.random.IntN(total), 0
	for ; choice >= m.weights[i]; i++ {
		choice -= m.weights[i]
	}
	medleyActions[i](m, p)
}

// begin starts a player's call, which must succeed. It may keep its pins for a while, as a thread does that has yet to run.
func (m *medley) begin(p *player, step func(*node.Task, *node.Ask) error) {
	p.call = m.Start(p.on, func(t *node.Task, ask *node.Ask) (any, error) {
		p.task = t
		err := step(t, ask)
		if err == node.ErrWait {
			p.Waiting()
			return nil, err
		}
		if m.require(err == nil, "a call on kernel %d ended with %v", p.on, err); m.random.IntN(3) > 0 {
			p.Unpin()
		}
		return nil, nil
	})
}

// instruction returns the page for an access, as the core would find it after the fault.
func (m *medley) instruction(p *player, addr uint64, access riscv.Access) (*[PageSize]byte, error) {
	if err := p.Fault(addr, access); err != nil {
		return nil, err
	}
	if err := p.Space.Thaw(p.task); err != nil {
		return nil, err
	}
	page, found := p.Space.Resolve(addr, access)
	m.require(found, "kernel %d served a fault at %#x, and the core may still not use the page", p.on, addr)
	return page.Bytes, nil
}

func (m *medley) anySlot() *slot { return m.slots[m.random.IntN(len(m.slots))] }

func (m *medley) touch(p *player) {
	s, access := m.anySlot(), []riscv.Access{riscv.Read, riscv.Write}[m.random.IntN(2)]
	p.slot, p.access, p.excused = s, access, s.mayRefuse(access)
	m.begin(p, func(*node.Task, *node.Ask) error {
		page, err := m.instruction(p, s.addr, access)
		if m.observe(); (err == ErrUnmapped || err == ErrForbidden) && p.excused {
			return nil
		} else if err != nil {
			return err
		}
		found, stored := binary.LittleEndian.Uint32(page[:]), uint32(0)
		if access == riscv.Write {
			m.stores++
			stored = m.stores
			binary.LittleEndian.PutUint32(page[:], stored)
		}
		m.require(s.use(access, found, stored), "kernel %d had access %d to %#x, and found %d", p.on, access, s.addr, found)
		return nil
	})
}

// playing is how a traveller finds its medley.
var playing *medley

type traveller struct {
	Player int
	Recent WorkingSet
}

func (t traveller) Deliver(n *node.Node, _ node.ID) {
	p := playing.players[t.Player]
	p.Accessor, p.on = NewAccessor(playing.threads[n.ID].Space, nil), n.ID
	p.Follow(t.Recent)
}

func (m *medley) move(p *player) {
	x, to := p.Accessor, (p.on+1+node.ID(m.random.IntN(3)))%4
	x.Unpin()
	p.Accessor = nil
	m.Nodes[p.on].Tell(to, traveller{slices.Index(m.players, p), x.Consign(to)})
	m.Nodes[p.on].Drain()
}

func (m *medley) guessAhead(p *player) {
	if addr := m.anySlot().addr; m.random.IntN(2) == 0 {
		m.guess(p.on, m.arenaKey(addr), m.random.IntN(2) == 0)
	} else if m.arenaKey(addr).Object.home != p.on {
		m.askOffer(p.on, addr)
	}
}

func (m *medley) arenaKey(addr uint64) pageKey {
	return pageKey{m.threads[addr>>arenaShift-firstFreeArena].Space.arenaAt(addr).pages.id, addr >> pageShift}
}

// alter begins a call that takes slots from now to next, unless another is changing any of them.
func (m *medley) alter(p *player, slots []*slot, next []view, step func(*node.Task, *node.Ask) error) {
	if slices.ContainsFunc(slots, func(s *slot) bool { return s.changing }) {
		return
	}
	for i, s := range slots {
		s.changing, s.next = true, next[i]
	}
	m.observe()
	m.begin(p, func(t *node.Task, ask *node.Ask) error {
		err := step(t, ask)
		if m.observe(); err == nil {
			for _, s := range slots {
				s.changing, s.now = false, s.next
			}
		}
		return err
	})
}

func (m *medley) edit(p *player) {
	i := m.random.IntN(len(m.slots))
	slots := m.slots[i : i+1]
	if i+1 < len(m.slots) && m.slots[i+1].addr == slots[0].addr+PageSize && m.random.IntN(2) == 0 {
		slots = m.slots[i : i+2]
	}
	c := &Change{Action: []Action{Unmap, Protect, Discard, Replace}[m.random.IntN(4)], Mapping: private(slots[0].addr, uint64(len(slots)))}
	if slices.ContainsFunc(slots, func(s *slot) bool { return s.now.cell == nil }) {
		c.Action = Replace
	}
	if c.Action == Protect {
		c.Prot = []riscv.Access{0, riscv.Read, readWrite, readWrite}[m.random.IntN(4)]
	} else if c.Action == Replace && !m.truncating && m.random.IntN(3) == 0 {
		c.Source = &Source{Object: m.file.ID()}
	}
	next := make([]view, len(slots))
	for i, s := range slots {
		switch c.Action {
		case Protect:
			next[i] = view{s.now.cell, c.Prot}
		case Discard:
			next[i] = view{newCell(s.now.cell.ofFile), s.now.prot}
		case Replace:
			next[i] = view{newCell(c.Source != nil), readWrite}
		}
	}
	m.alter(p, slots, next, func(t *node.Task, _ *node.Ask) error {
		_, err := c.Step(t, p.Space)
		return err
	})
}

func (m *medley) remap(p *player) {
	if from, to := m.anySlot(), m.anySlot(); from != to && from.now.cell != nil {
		m.alter(p, []*slot{from, to}, []view{{}, from.now}, func(t *node.Task, ask *node.Ask) error {
			_, err := Remap{Start: from.addr, Size: PageSize, NewSize: PageSize, MayMove: true, To: to.addr}.Do(t, ask, p.Space)
			return err
		})
	}
}

// truncate empties the file and grows it again, which loses every private copy of its pages.
func (m *medley) truncate(p *player) {
	var slots []*slot
	var next []view
	for _, s := range m.slots {
		if slices.ContainsFunc(s.views(), func(v view) bool { return v.cell != nil && v.cell.ofFile }) {
			slots, next = append(slots, s), append(next, view{newCell(true), s.now.prot})
		}
	}
	if p.on != m.file.ID().home || m.truncating {
		return
	}
	m.alter(p, slots, next, func(t *node.Task, _ *node.Ask) error {
		for _, past := range m.pasts { // a child loses its copies too, also where its parent has since unmapped the file
			past.values[0] = past.values[0] || past.ofFile
		}
		err := m.file.Truncate(t, 0, nil, nil)
		if m.truncating = err != nil; err != nil {
			return err
		}
		return m.file.Truncate(t, 2*PageSize, nil, nil)
	})
}

func (m *medley) fork(p *player) {
	if p.on != 0 || m.pasts != nil {
		return
	}
	for range m.slots {
		m.pasts = append(m.pasts, past{values: map[uint32]bool{}})
	}
	m.observe()
	var fork Fork
	var child *Accessor
	read := 0
	m.begin(p, func(t *node.Task, _ *node.Ask) error {
		if child == nil {
			space, err := fork.Step(t, p.Space)
			if err != nil {
				return err
			}
			child = NewAccessor(space, t)
		}
		for m.observe(); read < len(m.slots); read++ {
			var word [4]byte
			err := child.Read(m.slots[read].addr, word[:])
			if child.Unpin(); err == node.ErrWait {
				return err
			}
			found, past := binary.LittleEndian.Uint32(word[:]), m.pasts[read]
			m.require(err == nil && past.values[found] || err != nil && past.unreadable, "a child read %d in slot %d: %v", found, read, err)
		}
		child.Space.Release()
		m.pasts = nil
		return nil
	})
}

// sleep has a thread of its own sleep on whatever the futex's word is.
func (m *medley) sleep(p *player) {
	if m.word <= uint32(m.seed%7) && m.random.IntN(2) == 0 {
		m.stalled = nodetest.Link{From: p.on, To: 1}
	}
	x, saw := NewAccessor(p.Space, nil), new(uint32)
	m.sleepers = append(m.sleepers, napper{saw: saw, call: m.Start(p.on, func(t *node.Task, ask *node.Ask) (any, error) {
		if x.task = t; ask.Begun() {
			return nil, ask.Do(t, 0, nil)
		}
		defer x.Unpin()
		key, err := x.FutexKey(m.common, true)
		if *saw = m.word; err == nil {
			err = x.Expect(m.common, *saw)
		}
		if m.require(err == nil || err == node.ErrWait, "a sleeper's check ended with %v", err); err != nil {
			return nil, err
		}
		return nil, ask.Do(t, key.Home(), &FutexWait{Key: key, Bits: 1, Deadline: machine.Never, Sight: key.Sight(t.Node)})
	})})
}

// signal changes the futex's word. The wake comes later, and perhaps from another kernel.
// There are few, since each would make up for the ones before.
func (m *medley) signal(p *player) {
	if m.word > uint32(m.seed%7) || m.stalled.To != 1 && m.seed%3 != 0 {
		return
	}
	m.begin(p, func(*node.Task, *node.Ask) error {
		page, err := m.instruction(p, m.common, riscv.Write)
		if err == nil {
			m.word, p.owesWake = m.word+1, true
			binary.LittleEndian.PutUint32(page[:], m.word)
		}
		return err
	})
}

func (m *medley) wake(p *player) {
	var key FutexKey
	p.owesWake = false
	m.begin(p, func(t *node.Task, ask *node.Ask) (err error) {
		if !ask.Begun() {
			if key, err = p.WakeKey(m.common, true); err != nil {
				return err
			}
		}
		return ask.Do(t, key.Home(), FutexWake{Key: key, Bits: 1, Count: 1 << 20})
	})
}

// add takes a ticket from the counter, by a remote atomic if it can. So few kernels make no rush, so it stands in for one.
func (m *medley) add(p *player) {
	key, add := m.arenaKey(m.common), riscv.RemoteAtomic{Op: riscv.AMOADD, Wide: true, Addr: m.common + 8, Operand: 1}
	if line := Of(m.Nodes[1]).object(key.Object).pages.get(key.Index).line; line != nil {
		line.throng.credit, line.throng.rushed = 1, m.Nodes[1].Now()
	}
	m.begin(p, func(t *node.Task, ask *node.Ask) error {
		ticket, err := uint64(0), error(errDeclined)
		if p.on != key.Object.home {
			ticket, err = node.Do[uint64](t, ask, key.Object.home, &remoteAtomic{Arena: key.Object, RemoteAtomic: add})
		}
		if err == errDeclined {
			var page *[PageSize]byte
			if page, err = m.instruction(p, add.Addr, riscv.Write); err == nil {
				ticket = add.Do(page)
			}
		}
		if err == nil {
			m.require(!m.tickets[ticket], "ticket %d was taken twice", ticket)
			m.tickets[ticket] = true
		}
		return err
	})
}

// rest lets every thread run on, and every message arrive.
func (m *medley) rest() {
	for range 40 {
		for _, p := range m.players {
			if p.Accessor != nil && (p.call == nil || p.call.Done) {
				p.Unpin()
			}
		}
		for _, n := range m.Nodes {
			m.pass(n, node.Second)
		}
		m.Settle()
	}
	for _, p := range m.players {
		m.require(p.call == nil || p.call.Done, "a call on kernel %d never returns", p.on)
	}
}

func (m *medley) end() {
	m.rest()
	for _, p := range m.players {
		if p.owesWake {
			m.wake(p)
		}
	}
	m.rest()
	for _, s := range m.sleepers {
		m.require(s.call.Done || *s.saw == m.word, "a thread sleeps on %d, and the word is %d", *s.saw, m.word)
	}
	for ticket := range uint64(len(m.tickets)) {
		m.require(m.tickets[ticket], "nobody has ticket %d", ticket)
	}
	m.wake(m.players[0])
	m.rest()
	for _, p := range m.players { // which leaves guesses on their way as the process ends
		m.guessAhead(p)
	}
	m.threads[0].Space.Release()
	m.file.Destroy()
	m.rest()
	for _, n := range m.Nodes {
		m.require(Of(n).Used() == 0, "kernel %d is left with %d bytes", n.ID, Of(n).Used())
	}
}

// TestCopiesMayBeDroppedAtAnyTime is the same, on kernels that keep running short of memory.
func TestCopiesMayBeDroppedAtAnyTime(t *testing.T) {
	for seed := range seeds.Each(100) {
		m := newMedley(t, seed)
		for range 800 {
			if m.step(); m.random.IntN(8) == 0 {
				Of(m.Nodes[m.random.IntN(4)]).DropCopies()
			}
		}
		m.end()
	}
}

// TestPagesMayGoHomeAtAnyTime is the same, on kernels that keep sending back what they own.
func TestPagesMayGoHomeAtAnyTime(t *testing.T) {
	for seed := range seeds.Each(100) {
		m := newMedley(t, seed)
		for range 800 {
			if m.step(); m.random.IntN(3) == 0 {
				Of(m.Nodes[m.random.IntN(4)]).sendHome(abode{node.ID(m.random.IntN(4)), m.random.IntN(2) == 0}, 3)
			}
		}
		m.end()
	}
}
