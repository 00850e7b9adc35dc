package commit

import (
	"slices"
	"testing"
)

// coordinators counts the instances that have ever made a flush, and those that have used a rescuer.
func (w *gateWorld) coordinators() (flushing, rescuing int) {
	for _, in := range w.instances {
		if in.parties != nil {
			flushing++
		}
		if slices.ContainsFunc(w.orders, func(o RescueOrder) bool { return o.Owner == in.id }) {
			rescuing++
		}
	}
	return flushing, rescuing
}

// Every kernel takes a ticket, and then has to wait for twenty seconds, or for a second at each frame.
func TestLatenessMakesNoMoreCoordinators(t *testing.T) {
	const kernels, keepers, lasts = 64, 4, 20 * second
	forKeepers := func(set func(in *gateInstance, on bool)) func(*gateWorld) {
		return func(w *gateWorld) {
			for _, in := range w.instances[kernels:] {
				set(in, true)
				w.after(lasts, func() { set(in, false) })
			}
		}
	}
	for _, c := range []struct {
		name     string
		strike   func(*gateWorld)
		hold     func(g *Gate, due int64) Ticket
		within   int64
		most     int // coordinators
		mostEach int // frames for each kernel
	}{
		{"a slow disk", func(w *gateWorld) {
			w.spareHangs = true
			forKeepers(func(in *gateInstance, on bool) { in.syncsHang = on })(w)
		}, (*Gate).Hold, 50 * millisecond, 1, 500},
		{"keepers that stand still", forKeepers(func(in *gateInstance, on bool) { in.isStopped = on }), (*Gate).HoldUnawaited, 50 * millisecond, keepers, 100},
		{"a crowded host", func(w *gateWorld) { w.crowding = second }, (*Gate).Hold, 0, 1, 10},
	} {
		w := newGateWorld(t, kernels, keepers)
		c.strike(w)
		var tickets []Ticket
		for kernel, in := range w.instances[:kernels] {
			w.write(kernel, 1, ownSeat, firstKeeper)
			tickets = append(tickets, c.hold(in.Gate, w.now+c.within))
		}
		for kernel, ticket := range tickets {
			if !w.runUntil(lasts+2*second, func() bool { return w.instances[kernel].IsOpen(ticket) }) {
				t.Fatalf("with %s, the ticket of kernel %d does not open", c.name, kernel)
			}
			w.expectSafe(kernel, 1)
		}
		flushing, rescuing := w.coordinators()
		t.Logf("with %s, %d instances have made flushes and %d have had rescuers, by %d frames", c.name, flushing, rescuing, w.frames)
		if flushing > c.most || rescuing > c.most || w.frames > c.mostEach*kernels {
			t.Error("the lateness has fed on itself")
		}
	}
}

func TestAKeeperThatStopsAfterSayingThatItIsBusyIsPassedOver(t *testing.T) {
	w := newGateWorld(t, 16, 4)
	w.write(1, 1, ownSeat, firstKeeper)
	in, holders := w.instances[6], []*gateInstance{w.seat(1, ownSeat), w.seat(1, firstKeeper)}
	holders[0].syncsHang, holders[1].syncsHang = true, true
	ticket := in.Hold(w.now + leisure)
	if w.runUntil(second, func() bool { return in.IsOpen(ticket) }) || in.request.keeper != 16 {
		t.Fatalf("the ticket has opened, or has gone to keeper %d", in.request.keeper)
	}
	w.instances[16].isStopped, holders[0].syncsHang, holders[1].syncsHang = true, false, false
	if !w.runUntil(second, func() bool { return in.IsOpen(ticket) }) {
		t.Fatal("the ticket stays with the keeper")
	}
	w.expectSafe(1, 1)
}

func TestARequestGetsPastEveryStoppedKeeperOnACrowdedHost(t *testing.T) {
	const kernels, keepers = 16, 8
	w := newGateWorld(t, kernels, keepers)
	w.crowding = second / 2
	for _, in := range w.instances[kernels : kernels+keepers-1] {
		in.isStopped = true
	}
	w.write(1, 1, ownSeat, firstKeeper)
	w.flush(0)
	w.expectSafe(1, 1)
}
