package kernel_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/kernel/chaos"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv"
	"rookery/internal/riscv/jit"
)

// A seededRun is all that the user of a job with a seed gets.
type seededRun struct {
	output, notes string
	status        int
	instructions  uint64
}

// runSeeded calls onOutput, unless that is nil, with the job's first output.
func runSeeded(chip *sim.Chip, anchor int, options chaos.Options, args string, onOutput func(*sim.Client)) (seededRun, error) {
	return runCounted(chip, anchor, message.Start{Chaos: &options}, args, onOutput)
}

func runCounted(chip *sim.Chip, anchor int, job message.Start, args string, onOutput func(*sim.Client)) (run seededRun, _ error) {
	client, err := chip.Attach(anchor, sim.AnyInstance)
	if err != nil {
		return run, err
	}
	job.Args, job.Count = append([]string{"/guest"}, strings.Fields(args)...), true
	tell(client, job)
	for {
		m, err := hear(client)
		if err != nil {
			return run, fmt.Errorf("%w; the guest had printed %q", err, run.output)
		}
		switch m := m.(type) {
		case message.Data:
			if run.output == "" && onOutput != nil {
				onOutput(client)
			}
			run.output += string(m.Bytes)
		case message.Refused:
			return run, errors.New(m.Reason)
		case message.Exited:
			run.status = m.Status()
		case message.Done:
			run.notes, run.instructions = strings.Join(m.Notes, "\n"), m.Counters.Instructions
			return run, client.Close()
		}
	}
}

// runSeededAlone is on a chip of one kernel, which nothing disturbs.
func runSeededAlone(guest *program, options chaos.Options, args string, onOutput func(*sim.Client)) (seededRun, error) {
	chip := sim.New(sim.Options{Kernels: 1, Factory: guest.factory(1, 0)})
	defer chip.Close()
	return runSeeded(chip, 0, options, args, onOutput)
}

// withEitherEngine gives each copy of a kernel the translator or the interpreter, at random.
func withEitherEngine(guest *program, config node.Config, translator riscv.Engine, seed uint64) *sim.Chip {
	random := rand.New(rand.NewPCG(seed, 0))
	return sim.New(sim.Options{Kernels: len(config.Cores), Seed: seed, Factory: func(id int, send machine.Send) machine.Machine {
		engine := []riscv.Engine{nil, translator}[random.IntN(2)]
		return kernel.New(config, id, kernel.Host{Disk: &guest.disk, Engine: engine}, send)
	}})
}

// The simulator replays each log with other slices, so this also shows that a turn ends at the same place every time.
func TestAnEmulatorsThreadsLoseUpdatesThatAreNotAtomic(t *testing.T) {
	t.Parallel()
	guest, translator := compile(t, "testdata/seeded.c"), jit.New("")
	modes := []string{"sound", "increment", "lock", "processes"}
	eachSeed(t, len(modes), func(seed uint64) error {
		mode, want := modes[int(seed)%len(modes)], 3*min(int(seed)%len(modes), 1)
		chip := withEitherEngine(guest, guest.config(3, 0), translator, seed)
		defer chip.Close()
		if seed%3 == 0 {
			chip.Chaos(time.Second)
		}
		run, err := runCounted(chip, 0, message.Start{Jostle: true}, mode+" 20000", nil)
		if err != nil || run.status != want {
			return fmt.Errorf("%s gave %+v, %v", mode, run, err)
		}
		return nil
	})
}

// The medley sleeps, polls, forks, takes timers' signals and a lock that another kernel keeps, and prints a hash of the order of all that.
func TestASeedGivesOneRunWhateverTheChipDoes(t *testing.T) {
	t.Parallel()
	const args = "medley 40"
	guest, translator := compile(t, "testdata/seeded.c"), jit.New("")
	eachSeed(t, 2, func(seed uint64) error {
		options, kernels := chaos.Options{Seed: seed, Weak: seed%2 == 0}, 3+int(seed%3)
		want, err := runSeededAlone(guest, options, args, nil)
		if err != nil || want.status != 0 || want.notes != "" {
			return fmt.Errorf("alone, it gave %+v, %v", want, err)
		}
		chip := withEitherEngine(guest, guest.config(kernels, int(seed%2)*2000), translator, seed)
		defer chip.Close()
		finishNeighbour, err := startExpecting(chip, "", "sound", "20000")
		if err != nil {
			return err
		}
		chip.Chaos(time.Second)
		return finishCleanly(chip, kernels, func() error {
			got, err := runSeeded(chip, int(seed/3)%kernels, options, args, nil)
			if err == nil && got != want {
				err = fmt.Errorf("alone it gave\n%+v\nand beside another job, through faults,\n%+v", want, got)
			}
			return errors.Join(err, finishNeighbour())
		}, channelsLeft)
	})
}

func TestASeedFixesPIDsAndInodesOnAChipThatStaysUp(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/seeded.c")
	eachSeed(t, 1, func(seed uint64) error {
		options, kernels := chaos.Options{Seed: seed}, 3+int(seed%3)
		want, err := runSeededAlone(guest, options, "numbers 0", nil)
		if err != nil || want.status != 0 || want.notes != "" {
			return fmt.Errorf("alone, it gave %+v, %v", want, err)
		}
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		return finishCleanly(chip, kernels, func() error {
			for _, anchor := range []int{1, 2, 1} {
				if got, err := runSeeded(chip, anchor, options, "numbers 0", nil); err != nil || got != want {
					return fmt.Errorf("alone it gave\n%+v\nand after other jobs\n%+v, %v", want, got, err)
				}
			}
			return nil
		}, filesLeft, channelsLeft)
	})
}

func TestASeedNumbersStreamsApartFromFiles(t *testing.T) {
	t.Parallel()
	if run, err := runSeededAlone(compile(t, "testdata/seeded.c"), chaos.Options{}, "apart 0", nil); err != nil || run.status != 0 {
		t.Errorf("it gave %+v, %v", run, err)
	}
}

func TestSeedsFindRacesAndNothingElse(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/seeded.c")
	const seeds = 20
	for _, c := range []struct {
		args        string
		weak        bool
		least, most int
	}{
		{"increment 3000", false, 18, seeds}, {"lock 3000", false, 18, seeds}, {"processes 3000", false, 18, seeds}, {"peterson 1000", true, 18, seeds},
		{"hasty 100", true, 18, seeds}, {"early 0", false, 2, seeds - 2},
		{"peterson 1000", false, 0, 0}, {"fenced 300", true, 0, 0}, {"sound 300", false, 0, 0}, {"sound 100", true, 0, 0},
	} {
		t.Run(fmt.Sprintf("%s weak=%t", c.args, c.weak), func(t *testing.T) {
			t.Parallel()
			found, lengths := 0, map[uint64]bool{}
			for seed := range uint64(seeds) {
				options := chaos.Options{Seed: seed, Weak: c.weak}
				run, err := runSeededAlone(guest, options, c.args, nil)
				if lengths[run.instructions] = true; run.status == 3 && strings.Contains(run.notes, options.Recipe()) {
					found++
				} else if err != nil || run.status != 0 || run.notes != "" {
					t.Fatalf("seed %d gave %+v, %v", seed, run, err)
				}
			}
			if found < c.least || found > c.most || c.most == 0 && len(lengths) < seeds/2 {
				t.Errorf("%d seeds of %d failed, and not %d to %d. Their runs had %d different lengths", found, seeds, c.least, c.most, len(lengths))
			}
		})
	}
}

func TestWeakMemoryShowsWhatRVWMOAllows(t *testing.T) {
	t.Parallel()
	// All the other shapes are forbidden but for LB, which is allowed and never given.
	const allowed = "SB SB+fence.tsos SB+acquire+release MP MP+po+fence MP+po+addr MP+fence+po MP+fence+ctrl MP+amo+aq MP+rl+lr 2+2W "
	guest := compile(t, "testdata/litmus.c")
	for name, c := range map[string]struct {
		args, want string
		weak       bool
	}{"threads": {"1500", allowed, true}, "processes": {"1500 apart", allowed, true}, "sequential consistency": {"100", "", false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if run, err := runSeededAlone(guest, chaos.Options{Seed: 1, Weak: c.weak}, c.args, nil); err != nil || run.status != 0 || run.output != c.want {
				t.Errorf("it gave %+v, %v, and not the weak outcomes of %q", run, err, c.want)
			}
		})
	}
}

func TestAJobSaysWhatItsSeedDidNotChoose(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/seeded.c")
	for args, c := range map[string]struct {
		send any
		want string
	}{
		"input 0":      {message.Data{Stream: message.Stdin, Bytes: []byte("x")}, "it has read a pipe or a terminal"},
		"load 0":       {nil, "it has read /proc/loadavg"},
		"address 1":    {nil, "it has read the port or name that a socket was given"},
		"address 2":    {nil, "it has read the port or name that a socket was given"},
		"identifier 0": {nil, "it has read the identifier of a System V object"},
		"terminal 0":   {nil, "it has read the number of a terminal"},
		"signal 0":     {message.Signal{Number: 10}, "a signal came from outside"},
	} {
		run, err := runSeededAlone(guest, chaos.Options{}, args, func(client *sim.Client) { tell(client, c.send) })
		if err != nil || run.status != 0 || !strings.Contains(run.notes, "may not repeat this run, since "+c.want) {
			t.Errorf("%s gave %+v, %v", args, run, err)
		}
	}
}
