package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/self"
	"rookery/internal/kernel/job/message"
	"rookery/internal/release"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

func init() { commands = append(commands, drainCommand) }

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain --state DIR",
		Short: "Have new jobs wait, and let those that run end",
		Args:  cobra.NoArgs,
	}
	cmd.Long = cmd.Short + `.

It prints "draining" once no more jobs start, and "drained" once none runs.
New jobs wait in their commands until this one is ended, as by Ctrl-C, and until the chip is up.
"rookery upgrade" does this by itself.`
	state, jobs := addStateFlag(cmd), backup.Exporter{Say: sayLine}
	addEndJobsFlag(cmd, &jobs.EndJobs)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, err := state.openAsAdministrator()
		if err == nil {
			err = c.CheckUsable()
		}
		if err != nil {
			return err
		}
		ctx, stop := interruptible(cmd, syscall.SIGHUP)
		defer stop()
		if err := c.Drain(ctx); err != nil {
			return err
		}
		if _, err := fmt.Println("draining"); err != nil { // the upgrades of later releases wait for this line
			return err
		}
		jobs.Source = backup.ThisRelease(c)
		if _, err := jobs.AwaitJobs(ctx); err != nil {
			return err
		}
		if _, err := fmt.Println("drained"); err != nil {
			return err
		}
		<-ctx.Done()
		return nil
	}
	return cmd
}

// openForJob is open for a command that starts a job. It waits while the chip is drained, for the job's timeout at most.
// If the chip has been upgraded meanwhile, the command goes on as the new release, with argv. tell is told why it waits.
func (f *stateFlag) openForJob(ctx context.Context, timeout *time.Duration, argv []string, tell func(string)) (*chip.Chip, chip.Door, error) {
	const lookEvery = 200 * time.Millisecond
	_, wasWaiting := os.LookupEnv(waitingVariable)
	os.Unsetenv(waitingVariable)
	c, door, err := f.enter(ctx)
	if errors.Is(err, chip.ErrDraining) {
		tell(fmt.Sprintf("waiting: %v, as for an upgrade", err))
	} else if !wasWaiting {
		return c, door, err
	}
	began := time.Now()
	for err != nil && wait.Sleep(ctx, lookEvery) {
		if *timeout > 0 && time.Since(began) >= *timeout {
			say("timed out after %v before the chip took the job", *timeout)
			return nil, nil, exitStatus(message.TimedOut)
		}
		c, door, err = f.enter(ctx)
		switch {
		case errors.Is(err, chip.ErrDraining):
		case f.address == "" && err == nil && !release.Shares(c.Build):
			return nil, nil, errors.Join(c.CheckBuild(), become(c.Path(statedir.BinaryName), argv))
		case f.address == "" && err == nil && !c.IsRunning():
			door.Close()
			err = chip.ErrDown
		case f.address == "":
			return c, door, err
		case errors.Is(err, hostnet.ErrRevoked):
			return nil, nil, err
		case errors.Is(err, hostnet.ErrRefused) && strings.Contains(err.Error(), release.Version()): // as every release refuses another
			installed, _ := os.Executable() // with no path there is nothing to become
			return nil, nil, errors.Join(err, os.Setenv(waitingVariable, ""), become(installed, argv))
		} // from outside, hosts that an upgrade has stopped fail in all other ways
	}
	if *timeout > 0 {
		*timeout = max(*timeout-time.Since(began), time.Nanosecond)
	}
	return c, door, err
}

// waitingVariable tells the program that a command from outside becomes to go on waiting. The hosts may have yet to join each other.
const waitingVariable = "ROOKERY_WAS_WAITING"

func (f *stateFlag) enter(ctx context.Context) (c *chip.Chip, door chip.Door, err error) {
	if f.address != "" {
		if c, err = f.open(); err == nil {
			door, err = c.EnterFromOutside(ctx)
		}
		return c, door, err
	}
	if door, err = chip.Enter(f.dir); err != nil {
		return nil, nil, err
	}
	if c, err = f.open(); err != nil {
		door.Close()
	}
	return c, door, err
}

// become runs this command again as another program. It returns nil if that is missing, or is this one.
func become(program string, argv []string) error {
	if !hostfile.Exists(program) || hostfile.SameContents(program, process.Self) {
		return nil
	}
	return self.Exec(program, argv)
}
