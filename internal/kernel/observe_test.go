package kernel_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/proc"
	"rookery/internal/replication/sim"
)

// An observer is the client of a job that is profiled, and in lockstep.
type observer struct {
	*sim.Client
	withholds                 bool // its receipts
	events, bytes, footprints int
	profiled, mixed, counted  uint64 // instructions
	output                    string
	done                      bool
}

func observe(chip *sim.Chip, arg string) (*observer, error) {
	client, err := chip.Attach(0, sim.AnyInstance)
	if err == nil {
		client.Send(codec.Append(nil, message.Start{
			Args: []string{"/guest", arg}, Lasting: true, Count: true, Observe: true, Profile: true, Lockstep: true,
		}))
	}
	return &observer{Client: client}, err
}

// read takes what has come, and reports whether the job is done.
func (o *observer) read() bool {
	for payload, ok := o.TryRecv(); ok; payload, ok = o.TryRecv() {
		switch m, _ := codec.Decode(payload); m := m.(type) {
		case event.Batch:
			o.events, o.bytes = o.events+len(m.Events), o.bytes+len(payload)
			for _, e := range m.Events {
				o.footprints += len(e.Footprints)
			}
			for _, count := range m.Counts {
				o.profiled += count.Instructions()
			}
			for _, times := range m.Mix {
				o.mixed += times
			}
		case event.Receipt:
			if !o.withholds {
				o.Send(payload)
			}
		case message.Data:
			o.output += string(m.Bytes)
		case message.Done:
			o.done, o.counted = true, m.Counters.Instructions
		}
	}
	return o.done
}

func hasProcesses(chip *sim.Chip, kernels int) bool {
	for id := range kernels {
		if k, running := chip.Machine(id).(*kernel.Kernel); running && (len(proc.Of(k.Node()).Processes()) > 0 || proc.Of(k.Node()).InLockstep != 0) {
			return true
		}
	}
	return false
}

// The simulator's replays, in other slices, show that neither counts nor rounds depend on where the core happens to stop.
func TestAnObservedJobEndsUnderFaults(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/racers.c")
	eachSeed(t, 1, func(seed uint64) error {
		kernels := 3 + int(seed%2)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, int(seed%3)*500)})
		defer chip.Close()
		o, err := observe(chip, fmt.Sprint(seed))
		if err != nil {
			return err
		}
		if seed%2 == 0 {
			chip.Chaos(time.Second)
		}
		if err := chip.RunUntil(o.read); err != nil {
			return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
		}
		if o.profiled != o.counted || o.mixed != o.counted {
			return fmt.Errorf("the profile has %d instructions and the mix %d, of %d, and the guest said %q", o.profiled, o.mixed, o.counted, o.output)
		}
		return chip.RunUntil(func() bool { return !hasProcesses(chip, kernels) })
	})
}

func TestCountsAndFootprintsSurviveFaultsAndReloads(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/page_traffic.c")
	fewSeeds(t, 4, func(seed uint64) error {
		var chip *sim.Chip
		if seed%2 == 0 {
			chip = sim.New(sim.Options{Kernels: 3, Seed: seed, Factory: guest.factory(3, 0)})
		} else {
			chip = guest.reloadingChip(guest.config(3, 0), seed)
		}
		defer chip.Close()
		o, err := observe(chip, fmt.Sprint(seed))
		if err != nil {
			return err
		}
		if seed%2 == 0 {
			chip.Chaos(time.Second)
		}
		err = chip.RunUntil(o.read)
		if err == nil && (o.output != "ok\n" || o.profiled != o.counted || o.mixed != o.counted || o.footprints < 3) {
			err = fmt.Errorf("of %d instructions the profile has %d and the mix %d, with %d footprints, and the guest said %q",
				o.counted, o.profiled, o.mixed, o.footprints, o.output)
		}
		return err
	})
}

func TestAJobWaitsForItsObserverUntilThatHasGone(t *testing.T) {
	t.Parallel()
	const kernels, mostEvents = 3, 2 * 6000 // of 40,000
	guest := compile(t, "testdata/racers.c")
	chip := sim.New(sim.Options{Kernels: kernels, Factory: guest.factory(kernels, 0)})
	defer chip.Close()
	o, err := observe(chip, "chatter")
	if err == nil {
		o.withholds, err = true, chip.RunFor(5*time.Second)
	}
	if o.read() || err != nil || o.events == 0 || o.events > mostEvents {
		t.Fatalf("a client that takes nothing was sent %d events: %v", o.events, err)
	}
	o.Die()
	if err := chip.RunUntil(func() bool { return !hasProcesses(chip, kernels) }); err != nil {
		t.Errorf("%v\n%s", err, threadsOf(nodesOf(chip, kernels)))
	}
}

// Each of the guest's events has 132 KiB of words. By their number alone, a batch would not fit in a message.
func TestLongEventsWaitForTheirObserverToo(t *testing.T) {
	t.Parallel()
	const kernels, mostBytes = 3, 4 << 20
	chip := sim.New(sim.Options{Kernels: kernels, Factory: compile(t, "testdata/wordy.c").factory(kernels, 0)})
	defer chip.Close()
	o, err := observe(chip, "")
	if err == nil {
		o.withholds, err = true, chip.RunFor(5*time.Second)
	}
	if o.read() || err != nil || o.bytes == 0 || o.bytes > mostBytes {
		t.Fatalf("a client that takes nothing was sent %d bytes: %v", o.bytes, err)
	}
}

func TestLongCallsCountInLockstep(t *testing.T) {
	t.Parallel()
	chip := sim.New(sim.Options{Kernels: 3, Factory: compile(t, "testdata/bulky.c").factory(3, 0)})
	defer chip.Close()
	o, err := observe(chip, "")
	if err == nil {
		err = chip.RunUntil(o.read)
	}
	if err != nil || o.output != "ok\n" {
		t.Errorf("the guest said %q: %v", o.output, err)
	}
}
