package kernel_test

import (
	"fmt"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv/trace"
)

// details are what a job has told a client that wants every detail.
type details struct {
	events  []event.Event
	samples []event.Sample
	output  string
}

func runInDetail(chip *sim.Chip, arg string, meanwhile func()) (all details, _ error) {
	client, err := chip.Attach(0, sim.AnyInstance)
	if err != nil {
		return all, err
	}
	client.Send(codec.Append(nil, message.Start{
		Args: []string{"/guest", arg}, Lasting: true, Count: true, Observe: true, Profile: true, Lockstep: true, Detail: event.WithSamples | event.WithMessages,
	}))
	meanwhile()
	done := false
	err = chip.RunUntil(func() bool {
		for payload, ok := client.TryRecv(); ok; payload, ok = client.TryRecv() {
			switch m, _ := codec.Decode(payload); m := m.(type) {
			case event.Batch:
				all.events, all.samples = append(all.events, m.Events...), append(all.samples, m.Samples...)
			case event.Receipt:
				client.Send(payload)
			case message.Data:
				all.output += string(m.Bytes)
			case message.Done:
				done = true
			}
		}
		return done
	})
	return all, err
}

// check wants the samples of each thread to stand for different instructions, and each message to follow one that its sender has had.
func (all *details) check() error {
	sampled, messages := map[[2]uint64]bool{}, 0
	for _, s := range all.samples {
		steps := 0
		for range trace.Steps(s.Steps) {
			steps++
		}
		if key := [2]uint64{uint64(s.TID), s.From}; sampled[key] || steps < 1000 || uint64(steps) > s.Until-s.From || len(s.Code) == 0 {
			return fmt.Errorf("thread %d has a sample of %d steps from %d to %d, which may be its second", s.TID, steps, s.From, s.Until)
		}
		sampled[[2]uint64{uint64(s.TID), s.From}] = true
	}
	for _, e := range all.events {
		messages += len(e.Messages)
		for _, m := range e.Messages {
			caused := m.From == e.Kernel
			for _, cause := range e.Messages {
				caused = caused || cause.To == m.From && cause.Stage < m.Stage
			}
			if !caused || m.From == m.To || m.Bytes == 0 {
				return fmt.Errorf("%+v has no cause in an event of kernel %d: %+v", m, e.Kernel, e.Messages)
			}
		}
	}
	if all.output != "ok\n" || len(sampled) < 5 || messages < 20 {
		return fmt.Errorf("the guest said %q, with %d samples and %d messages", all.output, len(sampled), messages)
	}
	return nil
}

// The simulator's replays, in other slices, show that neither depends on where the core happens to stop.
func TestSamplesAndTrailsSurviveFaultsAndReloads(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/modelled.c")
	fewSeeds(t, 4, func(seed uint64) error {
		const kernels = 4
		var chip *sim.Chip
		meanwhile := func() {}
		if seed%2 == 0 {
			chip = sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
			meanwhile = func() { chip.Chaos(time.Second) }
		} else {
			chip = guest.reloadingChip(guest.config(kernels, 0), seed)
		}
		defer chip.Close()
		all, err := runInDetail(chip, "", meanwhile)
		if err != nil {
			return err
		}
		asked, polls := map[uint16]bool{}, 0
		for _, e := range all.events {
			for _, m := range e.Messages {
				if e.Name() == "munmap" && e.Args[1] == 3*4096 && m.Role == event.Answer {
					asked[m.From] = true
				}
			}
			if e.Kind == event.Poll && e.Polled > 0 {
				polls++
			}
		}
		if len(asked) != kernels-1 || polls == 0 {
			return fmt.Errorf("the unmap has heard from %v, and %d polls were told", asked, polls)
		}
		return all.check()
	})
}
