package kernel_test

import (
	"errors"
	"flag"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/replication/sim"
)

var subjects = flag.String("subjects", "pipe,socket,turns,roaming,flow,terminal,sysv,poll,owners,kinds", "the files of guest/tests to simulate")

var caseName = regexp.MustCompile(`(?m)^(?:CHIP_|ROOT_|MOUNT_)?CASE\((\w+)\)`)

// TestCommunication runs the guest tests of pipes, sockets, terminals, System V IPC, polling and owners with messages delayed
// at random, threads on the move, and in every third run instances failing. So each kind of blocked call is saved,
// loaded and replayed, and nothing may be left when its files are closed.
func TestCommunication(t *testing.T) {
	t.Parallel()
	for subject := range strings.SplitSeq(*subjects, ",") {
		eachCase(t, subject, 8, communicate)
	}
}

func communicate(guest *program, name string, seed uint64, round int) error {
	kernels := 3 + round%4
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, round%2*2000)})
	defer chip.Close()
	finish, err := startExpecting(chip, "", name)
	if err != nil {
		return err
	}
	if round%3 == 1 {
		chip.Chaos(time.Second)
	}
	if err := errors.Join(finish(), chip.RunFor(time.Second)); err != nil {
		return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
	}
	for _, n := range nodesOf(chip, kernels) {
		left := [...]int{caps.Leftovers(n), ipc.Leftovers(n), socket.Leftovers(n), terminal.Leftovers(n), sysv.Leftovers(n), fs.WatchLeftovers(n), sysctl.Leftovers(n)}
		if left != [len(left)]int{} {
			return fmt.Errorf("kernel %d is left with %v capabilities, bytes, sockets, terminals, System V objects, watches and settings", n.ID, left)
		}
	}
	return nil
}
