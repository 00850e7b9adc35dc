package kernel_test

import (
	"fmt"
	"testing"

	"rookery/internal/kernel"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv"
	"rookery/internal/riscv/jit"
)

// The simulator's replay, in other slices and by the other engine, shows that the surcharge is the same.
func TestCostlyInstructionsMoveThePositionFurther(t *testing.T) {
	t.Parallel()
	guest, translator := compile(t, "testdata/costly.c"), jit.New("")
	config := guest.config(1, 0)
	config.Cores[0].Extensions = riscv.V.Complete()
	for _, c := range []struct {
		args  []string
		least uint64 // ticks
	}{{nil, 20_000 * 32 * 8}, {[]string{"scalar"}, 30e6}, {[]string{"late"}, 10_000 * 2 * 32 * 16}, {[]string{"sysinfo"}, 10_000 * 500}} {
		fewSeeds(t, 2, func(seed uint64) error {
			copies := seed
			chip := sim.New(sim.Options{Kernels: 1, Seed: seed, Factory: func(id int, send machine.Send) machine.Machine {
				copies++
				return kernel.New(config, id, kernel.Host{Disk: &guest.disk, Engine: []riscv.Engine{nil, translator}[copies%2]}, send)
			}})
			defer chip.Close()
			finish, err := start(chip, c.args...)
			if err == nil {
				err = finish()
			}
			if err != nil {
				return err
			}
			if m := chip.Machine(0); m.Ticks() < c.least {
				return fmt.Errorf("%d instructions took %d ticks", m.Counters().Instructions, m.Ticks())
			}
			return nil
		})
	}
}
