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
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/proc"
	"rookery/internal/replication/sim"
)

// Processes race with random calls, as several users and under limits, and are then all killed. No kernel may halt,
// and no process, nor anything that one had open, may be left.
func TestSIGKILLEndsABrawl(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/brawl.c")
	eachSeed(t, 4, func(seed uint64) error {
		kernels := 2 + int(seed%3)
		chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: guest.factory(kernels, int(seed%2)*2000)})
		defer chip.Close()
		job := message.Start{Args: []string{"/guest", fmt.Sprint(seed), "1000"}}
		if seed%4 == 0 {
			job.PIDs = 40
		}
		finish, err := startJob(chip, "ok\n", job)
		if err != nil {
			return err
		}
		const collection = 2 * time.Minute // cycles of sockets may take some rounds
		if err := errors.Join(finish(), chip.RunFor(collection)); err != nil {
			return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
		}
		for _, n := range nodesOf(chip, kernels) {
			left := [...]int{proc.Of(n).Leftovers(), caps.Leftovers(n), ipc.Leftovers(n), socket.Leftovers(n), terminal.Leftovers(n), sysv.Leftovers(n), fs.WatchLeftovers(n)}
			if left != [len(left)]int{} {
				return fmt.Errorf("kernel %d is left with %v processes, capabilities, bytes, sockets, terminals, System V objects and watches", n.ID, left)
			}
		}
		return nil
	})
}
