package kernel_test

import (
	"errors"
	"fmt"
	"time"

	"rookery/internal/kernel"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/ipc/sysv"
	"rookery/internal/kernel/ipc/terminal"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/kernel/vm"
	"rookery/internal/replication/sim"
)

// A leakCheck says what a kernel still has of a job.
type leakCheck func(*node.Node) error

func filesLeft(n *node.Node) error {
	if left, used := fs.Leftovers(n), vm.Of(n).Used(); left != 0 || used != 0 {
		return fmt.Errorf("kernel %d is left with %d records of files, and %d bytes of frames", n.ID, left, used)
	}
	return nil
}

func channelsLeft(n *node.Node) error {
	left := [...]int{caps.Leftovers(n), ipc.Leftovers(n), socket.Leftovers(n), terminal.Leftovers(n), sysv.Leftovers(n), fs.WatchLeftovers(n), sysctl.Leftovers(n)}
	if left != [len(left)]int{} {
		return fmt.Errorf("kernel %d is left with %v capabilities, bytes, sockets, terminals, System V objects, watches and settings", n.ID, left)
	}
	return nil
}

// finishCleanly wants nothing left of a job a second after its end. A kernel that is coming back has not had its last
// messages, so the part of that second in which the chip was not whole is made up once it is.
func finishCleanly(chip *sim.Chip, kernels int, finish func() error, kinds ...leakCheck) error {
	const step = 10 * time.Millisecond
	err, owed := finish(), time.Duration(0)
	for passed := time.Duration(0); err == nil && passed < time.Second; passed += step {
		if err = chip.RunFor(step); !chip.Whole() {
			owed += step
		}
	}
	for ; err == nil && owed > 0 && findLeftovers(chip, kernels, kinds) != nil; owed -= step {
		if err = chip.RunFor(step); err == nil {
			err = chip.RunUntil(chip.Whole)
		}
	}
	if err != nil {
		return fmt.Errorf("%w\n%s", err, threadsOf(nodesOf(chip, kernels)))
	}
	return findLeftovers(chip, kernels, kinds)
}

// findLeftovers passes over the kernels of a whole chip that have had nothing to do.
func findLeftovers(chip *sim.Chip, kernels int, kinds []leakCheck) (err error) {
	for id := range kernels {
		if k, running := chip.Machine(id).(*kernel.Kernel); running {
			for _, left := range kinds {
				err = errors.Join(err, left(k.Node()))
			}
		} else if !chip.Whole() {
			return fmt.Errorf("kernel %d is not running", id)
		}
	}
	return err
}
