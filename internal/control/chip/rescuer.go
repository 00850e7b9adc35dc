package chip

import (
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
)

// startRescuer is instance.Config's StartRescuer.
func (c *Chip) startRescuer(id int, conn *os.File) (kill func(), err error) {
	pid, err := process.Launch{
		Args: []string{process.RescuerCommand, c.State}, Stdin: conn, Output: c.Process(id).Log(),
		Env: []string{"GOMAXPROCS=2"}, // or each would start a thread for every core
	}.Start()
	return func() {
		_ = unix.Kill(pid, unix.SIGKILL) // it cannot fail for a child that has not been reaped
		go process.Reap(pid)             // which takes as long as a sync hangs
	}, err
}

// serveRescues is the life of a rescuer. It ends with its instance, which has the other end of its standard input.
func serveRescues(state string) error {
	c, err := Open(state)
	if err != nil {
		return err
	}
	chip := c.Instances()
	return instance.ServeRescues(chip, os.Stdin, func(id int) replica.Memo {
		return supervisor.CopyMemo(id, chip.Layout(), c.Process(id), c.SupervisorProcess())
	})
}
