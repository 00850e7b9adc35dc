package kernel_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"rookery/internal/kernel"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv"
	"rookery/internal/riscv/jit"
	"rookery/internal/tuning"
)

// TestQuickPathsAreInvisible rests on the simulator's replays, of which every other takes no quick path.
func TestQuickPathsAreInvisible(t *testing.T) {
	t.Parallel()
	playPlainCalls(t, nil, "1000")
}

// TestStreaksAreInvisibleToTheTranslator is the same with generated code, whose registers stay in the core from one quick path to the next.
func TestStreaksAreInvisibleToTheTranslator(t *testing.T) {
	t.Parallel()
	translator := jit.New("")
	if translator == nil {
		t.Skip("this host has no translator")
	}
	playPlainCalls(t, translator, "3000")
}

func playPlainCalls(t *testing.T, engine riscv.Engine, rounds string) {
	guest := compile(t, "testdata/plain.c")
	eachSeed(t, 4, func(seed uint64) error {
		kernels := 1 + int(seed%3)
		config, copies := guest.config(kernels, 0), make([]atomic.Uint32, kernels)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: func(id int, send machine.Send) machine.Machine {
			return kernel.New(config, id, kernel.Host{Disk: &guest.disk, Engine: engine, Switches: switchesOf(copies[id].Add(1), tuning.Set{})}, send)
		}})
		defer chip.Close()
		finish, err := start(chip, fmt.Sprint(seed), rounds)
		if err != nil {
			return err
		}
		return finish()
	})
}
