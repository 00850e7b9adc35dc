package sim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/sim"
)

// TestLaggingBackups adds to TestChaos what leaves backups far behind, each at another place: slow checkpoints,
// slow senders and long cuts. Half of the seeds then lose one instance for good, and must finish without it.
func TestLaggingBackups(t *testing.T) {
	t.Parallel()
	eachSeed(t, 8, laggingChaos)
}

// A late refusal asks for a checkpoint that the kernel's own seat has by then, and the kernel is idle.
func TestIdleKernelIsHandedBackAfterALateRefusal(t *testing.T) {
	t.Parallel()
	if err := laggingChaos(3006800010, nil); err != nil {
		t.Error(err)
	}
}

func laggingChaos(seed uint64, logf func(string, ...any)) error {
	const stormy = 8 * time.Second
	kernels, r := []int{3, 3, 3, 5, 9}[seed%5], rand.New(rand.NewPCG(seed, 4))
	chip := sim.New(sim.Options{
		Kernels: kernels, Seed: seed, Factory: toy.Factory(kernels, false), Logf: logf,
		Lossy: seed%3 == 0, MaxLog: 2000 << (seed % 7),
	})
	defer chip.Close()
	instances := chip.Layout().Instances() // the backups of a large chip are on its keepers
	l, err := startLoad(chip, seed, kernels)
	if err != nil {
		return err
	}
	// One that has restarted is no use to a quorum until it has rejoined, so no restart comes before a loss for good.
	forGood := seed%2 == 0
	if !forGood {
		chip.Chaos(stormy)
	}
	for began := chip.Now(); chip.Now().Sub(began) < stormy; {
		l.lag(r, instances)
		if err := chip.RunFor(time.Duration(r.Int64N(int64(2 * time.Second)))); err != nil {
			return err
		}
	}
	if forGood {
		victim := (l.via + 1 + r.IntN(instances-1)) % instances
		chip.Kill(victim)
		chip.Heal()
		l.stopped = true
		if err := chip.RunUntil(func() bool { return len(l.pending) == 0 }); err != nil {
			return fmt.Errorf("without instance %d, %d jobs are not answered: %w", victim, len(l.pending), err)
		}
		chip.Restart(victim)
	}
	chip.Heal()
	return l.finish()
}

// lag changes the network, and gives each client a job that is larger than what a leader keeps behind a checkpoint.
func (l *load) lag(r *rand.Rand, instances int) {
	some := func() []int { return r.Perm(instances)[:1+r.IntN(instances)] }
	switch r.IntN(4) {
	case 0:
		l.chip.Heal()
		l.chip.Cut(r.IntN(instances))
	case 1:
		l.chip.DelayFrom(time.Duration(r.Int64N(int64(2*time.Second)>>r.IntN(6))), some()...)
	default:
		l.chip.Heal()
	}
	l.chip.SlowCheckpoints(time.Duration(r.Int64N(int64(5*time.Second))), some()...)
	for _, client := range l.clients {
		l.next++
		job := toy.Job{ID: l.next, Hops: r.IntN(3), Cargo: make([]byte, 150_000)}
		l.pending[job.ID] = job.Cargo
		client.Send(job.Encode())
	}
}
