package replica

import (
	"testing"

	"rookery/internal/machine"
	"rookery/internal/replication/cores"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
)

// pacedMachine has urgent work in each window, and then computes for ever, at a tick a nanosecond. It is its own host's clock.
type pacedMachine struct {
	machine.Machine
	Host
	send               machine.Send
	now                int64
	ticks, urgentUntil uint64
	computed           int64
	// sends and panics say what its urgent work does.
	sends, panics bool
	// unvouched says that it has done something which must not show yet.
	unvouched bool
	vouches   int
}

func (m *pacedMachine) Apply(int64, int64, uint64, []machine.Input) {
	m.urgentUntil, m.unvouched = m.ticks+1000, true
}

func (m *pacedMachine) RunUrgent(uint64) {
	m.now, m.ticks = m.now+int64(m.urgentUntil-m.ticks), m.urgentUntil
	m.unvouched = m.unvouched || m.sends || m.panics
	if m.sends {
		m.send(1, []byte{0})
	}
	if m.panics {
		panic("rot")
	}
}

func (m *pacedMachine) Run(target uint64) {
	took := int64(target - m.ticks)
	m.now, m.computed, m.ticks = m.now+took, m.computed+took, target
}

func (m *pacedMachine) Hints() machine.Hints {
	return machine.Hints{Paced: true, Urgent: m.ticks < m.urgentUntil}
}

func (m *pacedMachine) Vouch()                     { m.unvouched, m.vouches = false, m.vouches+1 }
func (m *pacedMachine) Now() int64                 { return m.now }
func (m *pacedMachine) Clock() int64               { return m.now }
func (m *pacedMachine) Ticks() uint64              { return m.ticks }
func (m *pacedMachine) Hash() uint64               { return m.ticks }
func (m *pacedMachine) Idle() bool                 { return false }
func (m *pacedMachine) NextTimer() int64           { return never }
func (m *pacedMachine) Unsaved() int64             { return 0 }
func (m *pacedMachine) Counters() machine.Counters { return machine.Counters{} }

func (m *pacedMachine) start() *Engine {
	factory := func(_ int, send machine.Send) machine.Machine {
		m.send = send
		return m
	}
	e := newEngine(&Config{Layout: Layout{Kernels: 2}, Host: m, Factory: factory}, 0, snapshot.Checkpoint{}, nil, new(snapshot.Hold), nil)
	e.Work(Brief)
	return e
}

// runWindow gives an engine its next window, and works it as a loop does: until it is humble. It calls worked after each piece.
func runWindow(e *Engine, worked func()) {
	w := &Window{Term: 1, Index: e.window.Index + 1, previous: e.window, successor: true, Cut: e.cut(0), Length: uint64(second)}
	e.feed(job{window: w, early: true}, true)
	for !e.Humble() && e.Work(Brief) != Stalled {
		worked()
	}
}

func TestNothingShowsBeforeTheMachineHasVouchedForIt(t *testing.T) {
	for name, m := range map[string]*pacedMachine{"a hash": {}, "a message": {sends: true}, "a panic": {panics: true}} {
		e := m.start()
		runWindow(e, func() {
			if m.unvouched {
				t.Errorf("%s is published too soon", name)
			}
		})
		mail, p := e.collect(nil)
		if e.window != (wire.Position{Term: 1, Index: 1}) || p.begun != 1 || len(mail) > 0 != m.sends || p.failure != nil != m.panics {
			t.Errorf("in place of %s there are %d messages and %+v", name, len(mail), p)
		}
		if m.vouches != 1 {
			t.Errorf("%s takes %d looks for rot", name, m.vouches)
		}
	}
}

func TestAReplayVouchesOnlyNowAndThen(t *testing.T) {
	const windows, each = 1000, 100 * microsecond
	m := &pacedMachine{}
	e := m.start()
	for i := range uint64(windows) {
		e.feed(job{window: &Window{Term: 1, Index: i + 1, previous: wire.Position{Term: min(i, 1), Index: i}, successor: true}}, false)
	}
	shown, reports := 0, 0
	for e.Replaying() {
		m.now += each
		m.send(1, []byte{0})
		if e.Work(Brief) == Reported {
			reports++
		}
		mail, _ := e.collect(nil)
		if shown += len(mail); len(mail) > 0 && m.unvouched {
			t.Fatal("a message is published too soon")
		}
	}
	if most := int(windows*each/replayNews) + 2; shown != windows || m.vouches > most || reports > most {
		t.Errorf("%d windows have shown %d messages, with %d looks for rot and %d reports", windows, shown, m.vouches, reports)
	}
}

func TestAComputationHasItsRationAndNoMore(t *testing.T) {
	const period, windows = 10 * millisecond, 1000
	// In each period, the host leaves a humble computation so many slices.
	for slices, want := range map[int]float64{0: 1.0 / cores.RationPart, 1: 1.0/cores.RationPart - float64(computingSlice)/float64(period), 14: 0} {
		m := new(pacedMachine)
		e, rationed := m.start(), int64(0)
		for i := range int64(windows) {
			m.now = i * period
			before := m.computed
			runWindow(e, func() {})
			rationed += m.computed - before
			for range slices {
				e.Work(Anything)
			}
		}
		if got := float64(rationed) / float64(windows*period); got < want-0.01 || got > want+0.01 {
			t.Errorf("with %d humble slices in a period, it gives way to nobody for %.3f of the time, not %.3f", slices, got, want)
		}
	}
}

// consultedMachine only computes.
type consultedMachine struct {
	pacedMachine
	consulted bool
}

func (m *consultedMachine) Hints() machine.Hints { return machine.Hints{Consulted: m.consulted} }

func TestAKernelThatOthersConsultRunsInShortSlices(t *testing.T) {
	m := new(consultedMachine)
	e := m.start()
	e.machine, e.now.rate = m, 1
	for _, consulted := range []bool{false, true} {
		m.consulted = consulted
		w := &Window{Term: 1, Index: e.window.Index + 1, previous: e.window, successor: true, Cut: e.cut(0), Length: uint64(second)}
		e.feed(job{window: w, early: true}, true)
		e.Work(Brief)
		for _, want := range []int64{firstConsultedSlice, consultedSlice, consultedSlice} {
			if !consulted {
				want = sliceTime
			}
			began := m.now
			if e.Work(Brief); m.now-began != want {
				t.Errorf("consulted is %v, and a slice took %d ns, not %d", consulted, m.now-began, want)
			}
		}
	}
}
