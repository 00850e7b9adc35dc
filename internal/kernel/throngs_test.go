package kernel_test

import (
	"strings"
	"testing"

	"rookery/internal/replication/sim"
)

// The chip has 256 MiB, for which Linux would allow 2,048 tasks.
func TestAForkFailsOnlyWhereLinuxsWould(t *testing.T) {
	t.Parallel()
	const kernels = 2
	guest := compile(t, "testdata/throngs.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Memory, config.Cores[id].Share = 128<<20, 128<<20
	}
	for _, jobs := range []string{"busy 1500", "leak 2048, beside 0", "bomb 2048", "tables 40"} {
		t.Run(jobs, func(t *testing.T) {
			t.Parallel()
			chip := sim.New(sim.Options{Kernels: kernels, Seed: 1, Factory: guest.factoryOf(config)})
			defer chip.Close()
			var finishes []func() error
			for args := range strings.SplitSeq(jobs, ",") {
				finish, err := start(chip, strings.Fields(args)...)
				if err != nil {
					t.Fatal(err)
				}
				finishes = append(finishes, finish)
			}
			for _, finish := range finishes {
				if err := finish(); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
