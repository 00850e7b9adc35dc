package kernel_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// TestMounts is TestFiles and TestFilesWhileWatched for mounts and namespaces, none of which may outlive its job.
func TestMounts(t *testing.T) {
	t.Parallel()
	plain := func(guest *program, name string, seed uint64, round int) error {
		return useMounts(guest, name, seed, 3+round%5, round%3*1000, round%2 == 1)
	}
	watched := func(guest *program, name string, seed uint64, round int) error {
		return useMounts(guest, name, seed, 3+round%4, round%2*2000, round%3 == 1)
	}
	for _, subject := range []string{"mounts", "namespaces"} {
		eachCase(t, subject, 2, plain)
		t.Run(subject+"_watched", func(t *testing.T) {
			eachSeed(t, 1, casesOf(t, subject, watched, "testdata/watching.c", "-Wl,--wrap=chdir"))
		})
	}
}

// useMounts counts what is left only once the chip is whole, since a kernel that is coming back has not had its last messages.
func useMounts(guest *program, name string, seed uint64, kernels, leastMoves int, faults bool) error {
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, leastMoves)})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	if faults {
		chip.Chaos(time.Second)
	}
	if err = errors.Join(finish(), chip.RunFor(time.Second)); err == nil && !chip.Whole() {
		err = errors.Join(chip.RunUntil(chip.Whole), chip.RunFor(time.Second))
	}
	if err != nil {
		return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
	}
	for _, n := range nodesOf(chip, kernels) {
		left := [...]int{
			fs.Leftovers(n), int(vm.Of(n).Used()), caps.Leftovers(n), ipc.Leftovers(n), socket.Leftovers(n), terminal.Leftovers(n),
			sysv.Leftovers(n), fs.WatchLeftovers(n), sysctl.Leftovers(n),
		}
		if left != [len(left)]int{} {
			return fmt.Errorf("kernel %d is left with %v files, frames, capabilities, bytes, sockets, terminals, System V objects, watches and settings", n.ID, left)
		}
	}
	return nil
}
