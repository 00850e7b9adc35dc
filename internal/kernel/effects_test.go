package kernel_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/sim"
)

// TestEffectsComeFirst runs the cases of testdata/effects.c, in which a guest's news could overtake the kernel's.
func TestEffectsComeFirst(t *testing.T) {
	t.Parallel()
	const path = "testdata/effects.c"
	source, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	guest := compile(t, path)
	for _, match := range caseName.FindAllStringSubmatch(string(source), -1) {
		t.Run(match[1], func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 1, func(seed uint64) error { return withABrokenLink(guest, match[1], seed) })
		})
	}
}

func withABrokenLink(guest *program, name string, seed uint64) error {
	const kernels, home, away, third = 6, 1, 2, 3
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
	defer chip.Close()
	client, err := chip.Attach(0, 0)
	if err != nil {
		return err
	}
	client.Send(codec.Append(nil, message.Start{Args: []string{"/guest", name}}))
	for complaint := ""; ; {
		payload, err := client.Recv()
		if err != nil {
			return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
		}
		switch m, _ := codec.Decode(payload); m := m.(type) {
		case message.Data:
			if m.Stream != message.Stdout {
				complaint += string(m.Bytes)
			} else if string(m.Bytes) == "2" { // two links, of which the second stays broken for longer
				chip.CutLink(home, away)
				chip.CutLink(third, home)
				chip.After(150*time.Millisecond, func() { chip.Heal(); chip.CutLink(third, home) })
				chip.After(time.Second, chip.Heal)
			} else if len(m.Bytes) > 0 {
				chip.CutLink(home, away)
				chip.CutLink(away, home)
				chip.After(time.Second, chip.Heal)
			}
		case message.Refused:
			return errors.New(m.Reason)
		case message.Exited:
			if m != (message.Exited{}) || complaint != "" {
				return fmt.Errorf("the guest ended with %+v, and printed %q", m, complaint)
			}
		case message.Done:
			return client.Close()
		}
	}
}
