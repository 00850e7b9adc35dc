package kernel_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// The file stays open, and its pages go to the disk before the host has had them.
func TestAFoldersOutputCanOutgrowThePool(t *testing.T) {
	t.Parallel()
	const kernels, share, mib = 3, 6 << 20, 32
	guest := compile(t, "testdata/outputs.c")
	config := guest.config(kernels, 0)
	for id := range config.Cores {
		config.Cores[id].Share = share
	}
	fewSeeds(t, 2, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factoryOf(config)})
		defer chip.Close()
		folder, err := serveFolder(chip)
		if err != nil {
			return err
		}
		finish, err := startJob(chip, "ok\n", guest.withFolder(message.Start{Args: []string{"/guest", "large", fmt.Sprint(mib)}}))
		if err != nil {
			return err
		} else if err := errors.Join(finish(), folder.failure); err != nil {
			return err
		}
		out := folder.read("out")
		for at := 0; at < mib<<20; at += vm.PageSize {
			if len(out) != mib<<20 || binary.LittleEndian.Uint64(out[at:]) != uint64(at/vm.PageSize+1) {
				return fmt.Errorf("the host has %d bytes, and lacks those at %d", len(out), at)
			}
		}
		return nil
	})
}

func TestStoresDoNotPileUpWhileAFolderIsAway(t *testing.T) {
	t.Parallel()
	const kernels, rounds, mostKept = 3, 30, 28 << 20
	guest := compile(t, "testdata/outputs.c")
	fewSeeds(t, 1, func(seed uint64) error {
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, 0)})
		defer chip.Close()
		folder, err := serveFolder(chip)
		if err != nil {
			return err
		}
		finish, err := startJob(chip, "ok\n", guest.withFolder(message.Start{Args: []string{"/guest", "counters", fmt.Sprint(rounds)}}))
		for err == nil && len(folder.read("out")) == 0 {
			err = chip.RunFor(100 * time.Millisecond)
		}
		if err != nil {
			return err
		}
		folder.server.Die()
		if err := chip.RunFor(6 * time.Second); err != nil {
			return err
		}
		if kept := vm.Of(chip.Machine(int(flatName.Account)).(*kernel.Kernel).Node()).Kept(); kept > mostKept {
			return fmt.Errorf("the gateway keeps %d MiB", kept>>20)
		}
		if err := errors.Join(folder.attach(chip), finish(), folder.failure); err != nil {
			return err
		}
		for at, out := 0, folder.read("out"); at < 2<<20; at += vm.PageSize {
			if out[at] != rounds {
				return fmt.Errorf("the host has round %d at %d", out[at], at)
			}
		}
		return nil
	})
}
