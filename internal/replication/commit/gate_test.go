package commit

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/replication/wire"
)

// The seats of a kernel that has keepers.
const ownSeat, firstKeeper, secondKeeper = 0, 1, 2

func TestATicketIsOpenAtOnceWhereNothingIsFlushed(t *testing.T) {
	for _, mode := range []Mode{Unsynced, SyncBeforeMail} {
		g := NewGate(GateConfig{Mode: mode, Kernels: 8, Instances: 10})
		if !g.IsOpen(g.Hold(0)) || g.Step(1) != never {
			t.Errorf("mode %d waits for a flush", mode)
		}
	}
}

func TestAFlushAsksOnlyKeepersAndEachSyncsOnce(t *testing.T) {
	w := newGateWorld(t, 16, 4)
	flushEntry := func(index uint64) int64 {
		for kernel := range 16 {
			w.write(kernel, index, ownSeat, firstKeeper+kernel/4%2)
		}
		return w.flush(3)
	}
	flushEntry(4) // from which they learn whose markers to expect
	for _, in := range w.instances {
		in.asks, in.syncs = 0, 0
	}
	if took, want := flushEntry(5), 3*hop+syncTime; took != want {
		t.Errorf("it took %d ns, and not %d", took, want)
	}
	for kernel := range 16 {
		w.expectSafe(kernel, 5)
	}
	for id, in := range w.instances {
		if want := id / 16; in.asks != want || in.syncs != want {
			t.Errorf("instance %d was asked %d times, and made %d syncs", id, in.asks, in.syncs)
		}
	}
	frames := w.frames
	if w.runFor(60 * second); w.frames != frames {
		t.Errorf("%d frames were sent with no ticket taken", w.frames-frames)
	}
	if took := w.flush(3); took != 2*hop || w.frames != frames+2*4 {
		t.Errorf("with nothing unsynced it took %d ns, and %d frames", took, w.frames-frames)
	}
}

func TestAFlushThatIsUnderWayDoesNotCount(t *testing.T) {
	w := newGateWorld(t, 8, 2)
	w.write(1, 1, ownSeat, firstKeeper)
	in := w.instances[0]
	first := in.Hold(w.now)
	w.runFor(syncTime / 2)
	w.write(1, 2, ownSeat, firstKeeper)
	later := in.Hold(w.now)
	if !w.runUntil(second, func() bool { return in.IsOpen(first) }) || in.IsOpen(later) {
		t.Fatal("the first flush has opened both tickets, or neither")
	}
	if !w.runUntil(second, func() bool { return in.IsOpen(later) }) {
		t.Fatal("no second flush has ended")
	}
	w.expectSafe(1, 2)
}

func TestOneFlushServesAllWhoCanWait(t *testing.T) {
	w := newGateWorld(t, 16, 4)
	var tickets []Ticket
	for kernel, in := range w.instances[:16] {
		w.write(kernel, 1, ownSeat, firstKeeper)
		tickets = append(tickets, in.Hold(w.now+50*millisecond))
		w.runFor(millisecond)
	}
	w.runFor(50 * millisecond)
	for kernel, ticket := range tickets {
		if w.expectSafe(kernel, 1); !w.instances[kernel].IsOpen(ticket) {
			t.Errorf("the ticket of kernel %d is not open", kernel)
		}
	}
	if asks := w.instances[17].asks; asks != 1 {
		t.Errorf("there were %d flushes", asks)
	}
}

func TestARequestOutlivesEveryKeeper(t *testing.T) {
	w := newGateWorld(t, 8, 2)
	w.write(1, 1, ownSeat, firstKeeper)
	w.instances[8].isStopped, w.instances[9].isStopped = true, true
	ticket := w.instances[0].Hold(w.now + 50*millisecond)
	if !w.runUntil(5*second, func() bool { return w.instances[0].IsOpen(ticket) }) {
		t.Fatal("it does not open")
	}
	w.expectSafe(1, 1)
}

func TestASilentKeeperCostsTimeOnce(t *testing.T) {
	w := newGateWorld(t, 16, 4)
	w.seat(1, firstKeeper).isStopped = true
	for index, most := range []int64{answerPatience + 5*syncTime, 2 * syncTime, 2 * syncTime} {
		w.write(1, uint64(index+1), ownSeat, secondKeeper)
		if took := w.flush(6); took > most {
			t.Errorf("flush %d took %d ns", index, took)
		}
		w.expectSafe(1, uint64(index+1))
	}
	if w.instances[6].asks > 0 || len(w.orders) > 0 {
		t.Errorf("a kernel with both its keepers was asked, or the rescuer: %v", w.orders)
	}
}

// The entry was on the leader's disk and on one that has been emptied.
func TestASeatThatIsNotSettledDoesNotReport(t *testing.T) {
	w := newGateWorld(t, 8, 2)
	w.write(1, 7, ownSeat)
	w.seat(1, firstKeeper).isUnsettled = true
	w.seat(1, ownSeat).isStopped = true
	w.flush(0)
	if w.seat(1, ownSeat).synced[1] != 7 {
		t.Error("the only log that has the entry is not synced")
	}
}

func TestAKernelThatIsRecoveringHoldsNobodyUp(t *testing.T) {
	w := newGateWorld(t, 8, 2)
	w.write(1, 7, ownSeat, secondKeeper)
	for _, in := range w.instances {
		in.isUnsettled = true
	}
	if took := w.flush(0); took > answerPatience || len(w.orders) > 0 {
		t.Errorf("it took %d ns, and these orders: %v", took, w.orders)
	}
	w.expectSafe(1, 7)
}

func TestTheFilesOfStoppedSeatsAreSyncedForThem(t *testing.T) {
	w := newGateWorld(t, 16, 4)
	w.seat(1, ownSeat).isStopped, w.seat(1, firstKeeper).isStopped = true, true
	for index, most := range []int64{rescueAfter + 3*answerPatience, 5 * syncTime} {
		w.write(1, uint64(index+1), ownSeat, firstKeeper)
		if took := w.flush(6); took > most {
			t.Errorf("flush %d took %d ns", index, took)
		}
		w.expectSafe(1, uint64(index+1))
	}
	if w.ordered(CopyLogs) {
		t.Error("logs were copied")
	}
}

func TestLogsWhoseSyncsHangAreCopiedUntilTheyDoNot(t *testing.T) {
	w := newGateWorld(t, 16, 4)
	in, holders := w.instances[6], []*gateInstance{w.seat(1, ownSeat), w.seat(1, firstKeeper)}
	holders[0].syncsHang, holders[1].syncsHang, holders[0].isStopped, holders[1].isStopped = true, true, true, true
	w.write(1, 3, ownSeat, firstKeeper)
	w.flush(6)
	if w.expectSafe(1, 3); !in.RestsOnCopies(1) || in.RestsOnCopies(2) || !in.HasCopies() {
		t.Error("it does not say which kernel rests on copies")
	}
	w.runFor(10 * second)
	w.expectSafe(1, 3)
	holders[0].syncsHang, holders[1].syncsHang = false, false
	if !w.runUntil(5*second, func() bool { return !in.HasCopies() }) || len(w.copies) > 0 || in.RestsOnCopies(1) {
		t.Error("the copies stay")
	}
	w.expectSafe(1, 3)
}

func TestNothingIsCopiedWhileEveryDiskIsSlow(t *testing.T) {
	w := newGateWorld(t, 8, 2)
	w.write(1, 3, ownSeat, firstKeeper)
	setHung := func(hung bool) {
		for _, in := range w.instances {
			in.syncsHang, w.spareHangs = hung, hung
		}
	}
	setHung(true)
	w.after(30*second, func() { setHung(false) })
	w.flush(0)
	if w.expectSafe(1, 3); w.ordered(CopyLogs) {
		t.Error("logs were copied")
	}
}

// One holder of the entry can be neither synced nor read, and the other is stopped. Only its memo shows that its disk is not old.
func TestTheRescuerReportsOnlyForASeatThatIsSure(t *testing.T) {
	w := newGateWorld(t, 16, 4)
	sealed, stopped := w.seat(1, firstKeeper), w.seat(1, ownSeat)
	sealed.isStopped, sealed.syncsHang, sealed.readsHang, stopped.isStopped, stopped.hasNoMemo = true, true, true, true, true
	w.write(1, 3, ownSeat, firstKeeper)
	in := w.instances[6]
	ticket := in.Hold(w.now)
	if w.runUntil(30*second, func() bool { return in.IsOpen(ticket) }) {
		t.Fatal("the flush has believed a disk that may be old")
	}
	stopped.hasNoMemo = false
	if !w.runUntil(second, func() bool { return in.IsOpen(ticket) }) {
		t.Fatal("the flush does not end")
	}
	w.expectSafe(1, 3)
}

func TestEveryTicketOpensAndOnlyWhenItIsSafe(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		shape := [][2]int{{1, 0}, {3, 0}, {4, 0}, {5, 0}, {7, 0}, {8, 2}, {9, 3}}[seed%7]
		w := newGateWorld(t, shape[0], shape[1])
		w.loses = func() bool { return seed%2 == 0 && r.IntN(10) == 0 }
		committed := make([]uint64, w.kernels)
		commit := func() {
			kernel := r.IntN(w.kernels)
			seats := r.Perm(len(w.seats(kernel)))
			committed[kernel]++
			w.write(kernel, committed[kernel], seats[:len(seats)/2+1]...)
		}
		for range 20 {
			victim := w.instances[r.IntN(len(w.instances))]
			victim.isStopped, victim.syncsHang = victim.id > 0 && r.IntN(3) == 0, r.IntN(8) == 0
			for range 10 {
				commit()
				w.after(r.Int64N(5*syncTime), commit)
			}
			owed, in := slices.Clone(committed), w.instances[0]
			ticket := in.Hold(w.now + r.Int64N(2)*2*leisure)
			if !w.runUntil(60*second, func() bool { return in.IsOpen(ticket) }) {
				t.Fatalf("seed %d: a ticket does not open", seed)
			}
			for kernel, index := range owed {
				w.expectSafe(kernel, index)
			}
		}
	}
}

func TestFramesOfAnotherShapeAreIgnored(t *testing.T) {
	w := newGateWorld(t, 8, 2)
	in := w.instances[8]
	in.Hold(w.now)
	in.Step(w.now)
	name := in.nameOf(1)
	for _, f := range []FlushFrame{
		{kind: flushKinds}, {kind: flushMarker, coordinator: 10}, {kind: flushRequest, within: -1},
		{kind: flushReport, name: name, seats: []seatReport{{kernel: 8, end: wire.Position{Index: 1}}}},
		{kind: flushStable, name: FlushName{name.Process + 1, 1}}, {kind: flushStable, name: in.nameOf(2)},
	} {
		if in.Receive(w.now, 9, &f); in.IsOpen(1) || len(in.guests)+len(in.questions) > 0 {
			t.Errorf("%+v was believed", f)
		}
	}
}
