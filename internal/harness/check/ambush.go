package check

import (
	"math/rand/v2"
	"time"
)

// An unmap or a revoke takes milliseconds, so a fault at a random time seldom meets one. In an ambush the
// teams hold theirs back, and the breaker lets them all go at the moment of a fault.

// ambush gathers the teams, and returns what lets them go.
func (b *breaker) ambush() (spring func()) {
	signal := make(chan struct{})
	b.signal.Store(&signal)
	b.rest(800, 1200)
	return func() {
		b.signal.Store(nil)
		close(signal)
	}
}

// amidWithdrawals returns, half of the time, while withdrawals are under way.
func (b *breaker) amidWithdrawals() {
	if b.random.IntN(2) == 0 {
		b.ambush()()
		b.sleep(time.Duration(b.random.IntN(4000)) * time.Microsecond)
	}
}

// lurk waits for the breaker's signal, if it has laid an ambush.
func (t *team) lurk() {
	if signal := t.run.signal.Load(); signal != nil {
		t.lurking.Store(true)
		await(t.run, *signal)
	}
}

// choose picks a use. A team that lurks only loads, with each member at its client's kernel: that needs no
// other kernel, so it goes on for a while behind a cut, where no recall can reach it.
func (t *team) choose(random *rand.Rand, uses []Op) Op {
	if t.lurking.Load() {
		return Load
	}
	return pick(random, uses...)
}
