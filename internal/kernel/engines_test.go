package kernel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv"
	"rookery/internal/riscv/jit"
)

// TestLogReplaysWithEitherEngine gives each copy of a kernel the translator or the interpreter at random:
// the first run, the shadow that replays it, and each heir after a fault. The simulator compares them at
// every window.
func TestLogReplaysWithEitherEngine(t *testing.T) {
	t.Parallel()
	guest, translator := compile(t, "testdata/churn.c"), jit.New("")
	if translator == nil {
		t.Skip("this host has no translator")
	}
	eachSeed(t, 2, func(seed uint64) error {
		const kernels = 4
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.eitherEngine(guest.config(kernels, 0), translator, seed)})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed), "200")
		if err != nil {
			return err
		}
		chip.Chaos(time.Second)
		return finish()
	})
}

func (p *program) eitherEngine(config node.Config, translator riscv.Engine, seed uint64) machine.Factory {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(id int, send machine.Send) machine.Machine {
		engine := []riscv.Engine{nil, translator}[random.IntN(2)]
		return kernel.New(config, id, kernel.Host{Disk: &p.disk, Engine: engine}, send)
	}
}
