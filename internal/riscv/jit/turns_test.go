package jit

import (
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// A waiter is a small view that has run, and has then lost its space to others like it. It has kept its entries of the TLB.
type waiter struct {
	*rt.Space
	data    []*riscv.Frame // which its text stores to
	lookups int
}

func (w *waiter) Resolve(addr uint64, access riscv.Access) (riscv.Page, bool) {
	w.lookups++
	return w.Space.Resolve(addr, access)
}

func (w *waiter) store(word uint32) riscv.Cause {
	_, trap := w.Core.Run(w.View, &riscv.Registers{PC: nearCode, X: [32]uint64{a1: uint64(word), a2: dataAt + loopStep}}, 10)
	return trap.Cause
}

func newWaiter(t *testing.T) *waiter {
	engine := newEngine(t, "")
	core, store := riscv.NewCore(0, engine), rt.Assemble(rt.S(rt.SW, a1, a2, 0), rt.ECALL).Pages()
	t.Cleanup(core.Close)
	var views [12]*waiter
	for i := range views {
		w := &waiter{Space: rt.NewSpace(core)}
		w.View = core.NewView(w)
		translateNow(engine, w.MapText(nearCode, store), nil)
		w.data = w.Load(dataAt, medleyPage(1), rt.All)
		w.store(uint32(addStep(1)))
		views[i], w.lookups = w, 0
	}
	return views[len(views)-2]
}

func TestViewThatWaitsItsTurnAsksForNoPageAgain(t *testing.T) {
	if w := newWaiter(t); w.store(0) != riscv.Ecall || w.lookups != 0 {
		t.Errorf("it asked %d times", w.lookups)
	}
	w := newWaiter(t)
	if w.Core.FlushAll(); w.store(0) != riscv.Ecall || w.lookups < 2 {
		t.Errorf("after FlushAll it asked only %d times, for its text and its data", w.lookups)
	}
}

func TestViewThatWaitsItsTurnLosesWhatIsFlushed(t *testing.T) {
	for _, addr := range []uint64{dataAt, nearCode} {
		w := newWaiter(t)
		if w.Map(addr, w.data[0], riscv.Read); w.store(0) != riscv.Fault {
			t.Errorf("it still used the page at %#x", addr)
		}
	}
}

func TestViewThatWaitsItsTurnMayNotStoreToNewCode(t *testing.T) {
	w := newWaiter(t)
	other := rt.NewSpace(w.Core)
	other.Load(dataAt, []byte{0}, rt.All)
	other.Map(nearCode, w.data[0], rt.All)
	loop := func(budget uint64) uint64 {
		r := riscv.Registers{PC: nearCode, X: [32]uint64{a2: dataAt, a3: dataAt, a4: nearCode + function}}
		w.Core.Run(other.View, &r, budget)
		return r.X[a0]
	}
	loop(riscv.MaxSlice)
	if w.store(uint32(addStep(7))); loop(1) != 7 {
		t.Error("the old code has run")
	}
}
