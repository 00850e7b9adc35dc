package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"rookery/internal/control/client"
	"rookery/internal/kernel/chaos"
)

// chaosFlags ask for a search for races, which a seed repeats.
type chaosFlags struct {
	seed *uint64
	weak bool
}

const (
	seedHelp  = "switch threads as `SEED` chooses, a number or random: one seed gives one run"
	modelHelp = "the `MODEL` of memory: sc, or rvwmo to show by the seed what missing fences allow"
)

// add is for run and exec.
//
// Both are off because the job then has one core, clocks of its own and random bytes that follow from the seed, and threads that
// compete take about twice as long. Turn them on to look for a race, or to repeat one. See journal/finding-races.md.
func (f *chaosFlags) add(cmd *cobra.Command) {
	cmd.Flags().Func("chaos", seedHelp+" (default: $"+chaos.SeedVariable+")", f.setSeed)
	cmd.Flags().Func("memory-model", modelHelp+" (default: $"+chaos.ModelVariable+")", f.setModel)
}

// readVariables stands in for the flags that were not given. An empty variable is none.
func (f *chaosFlags) readVariables(cmd *cobra.Command) error {
	read := func(flag, variable string, set func(string) error) error {
		if text := os.Getenv(variable); !cmd.Flags().Changed(flag) {
			if err := unlessEmpty(set, text); err != nil {
				return fmt.Errorf("%s=%s: %w", variable, text, err)
			}
		}
		return nil
	}
	return cmp.Or(read("chaos", chaos.SeedVariable, f.setSeed), read("memory-model", chaos.ModelVariable, f.setModel))
}

func unlessEmpty(set func(string) error, text string) error {
	if text == "" {
		return nil
	}
	return set(text)
}

// randomSeed is short enough to be typed again.
func randomSeed() uint64 { return uint64(rand.Uint32()) }

func (f *chaosFlags) setSeed(text string) error {
	if strings.TrimSpace(text) == "random" {
		f.seed = new(randomSeed())
		return nil
	}
	digits, err := readCount(new(pflag.Flag), text)
	if err != nil {
		return errors.New(`a seed is "random", or a whole number of at most 64 bits that is not negative`)
	}
	seed, err := strconv.ParseUint(digits, 10, 64)
	f.seed = &seed
	return err
}

func (f *chaosFlags) setModel(text string) error {
	switch model := strings.ToLower(strings.TrimSpace(text)); model {
	case "sc", "rvwmo":
		f.weak = model == "rvwmo"
		return nil
	}
	return errors.New(`the memory model is "sc", for sequential consistency, or "rvwmo"`)
}

// apply follows the flags that look into the job.
func (f *chaosFlags) apply(job *client.Job) error {
	switch {
	case f.seed == nil && !f.weak:
		return nil
	case job.Profile || job.Lockstep:
		return fmt.Errorf("a job with a seed runs one thread at a time, so it has no report, trace or profile: leave those out, or else --chaos, --memory-model, $%s and $%s",
			chaos.SeedVariable, chaos.ModelVariable)
	}
	job.Chaos = &chaos.Options{Seed: *cmp.Or(f.seed, new(randomSeed())), Weak: f.weak}
	claimPID(job.Chaos, job.Args)
	return nil
}

// claimPID makes the job a twin if a command on this machine has its pid, since two such would share names like /tmp/x.$$, even on
// two chips. The claim is the name of a socket, which lasts until this process ends. Where none can be made, the job goes without.
func claimPID(options *chaos.Options, argv []string) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	for err == nil && unix.Bind(fd, &unix.SockaddrUnix{Name: fmt.Sprint("@rookery-pid-", options.FirstPID(argv))}) == unix.EADDRINUSE {
		options.Twin++
	}
}
