package kernel_test

import (
	"os"
	"testing"

	"rookery/internal/replication/sim"
	"rookery/internal/riscv"
)

// No two of the chip's cores are alike, and none has all the extensions.
func TestCornersOfTheInstructionSet(t *testing.T) {
	t.Parallel()
	const path = "testdata/instructions.c"
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	guest := compile(t, path)
	config := guest.config(3, 0)
	for id, has := range []riscv.Extensions{
		riscv.V | riscv.Zbb | riscv.Zfa | riscv.Zfhmin | riscv.Zvfhmin | riscv.Zvfh, riscv.Zbc, riscv.V.WithVLEN(256),
	} {
		config.Cores[id].Extensions = has.Complete()
	}
	for _, found := range caseName.FindAllStringSubmatch(string(source), -1) {
		t.Run(found[1], func(t *testing.T) {
			t.Parallel()
			fewSeeds(t, 4, func(seed uint64) error {
				chip := sim.New(sim.Options{Kernels: 3, Seed: seed, Factory: guest.factoryOf(config)})
				defer chip.Close()
				finish, err := startExpecting(chip, "", found[1])
				if err != nil {
					return err
				}
				return finish()
			})
		})
	}
}
