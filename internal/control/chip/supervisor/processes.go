package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// Processes are those of a chip on this host.
type Processes struct {
	*statedir.Dir
	// Owner is nil unless they end with this process.
	Owner *Owner
}

// StopGrace is how long an instance may take to sync its disk before it is killed.
const StopGrace = 2 * time.Minute

// IsDown reports that the chip is meant to be stopped.
func (ps Processes) IsDown() bool {
	return hostfile.Exists(ps.Path("down")) || ps.Owner != nil && ps.Owner.down.Load()
}

// Running reports that the chip is not down, and has an instance or a supervisor here.
func (ps Processes) Running() bool {
	if ps.IsDown() {
		return false
	}
	for _, id := range ps.Local() {
		if ps.Process(id).PID() != 0 {
			return true
		}
	}
	return ps.SupervisorProcess().PID() != 0
}

// CheckInReach fails if the chip runs where this process cannot signal it. It must then not be taken to have stopped.
func (ps Processes) CheckInReach() error {
	if ps.Owner == nil && slices.ContainsFunc(append(ps.ProcessesOf(ps.Local()), ps.SupervisorProcess()), process.Role.IsElsewhere) {
		return fmt.Errorf("the chip in %s runs in another container, or on another machine: give this command there", ps.State)
	}
	return nil
}

// LiftHolds lets every instance of this host start, unless the chip is down.
func (ps Processes) LiftHolds() error {
	err := ps.clearTrouble()
	for _, id := range ps.Local() {
		err = errors.Join(err, ps.Process(id).Release())
	}
	return err
}

// WakeSupervisor has the supervisor look for work, and starts one if there is none.
func (ps Processes) WakeSupervisor(ctx context.Context) error {
	if pid, err := ps.SupervisorProcess().Signal(LookAgain); pid != 0 || ps.Owner != nil || len(ps.Hosts) > 0 {
		return err
	}
	return ps.StartSupervisor(ctx)
}

// mostReplaced is how many supervisors may die before a command gives up.
const mostReplaced = 5

// StartSupervisor starts one that has no Owner, and returns when that has taken up its role. One that is killed before it has been
// seen to is replaced as any other would be: without the flags, since it may have acted on them.
func (ps Processes) StartSupervisor(ctx context.Context, flags ...string) error {
	p := ps.SupervisorProcess()
	for replaced := 0; ; replaced, flags = replaced+1, nil {
		pid, err := process.Launch{
			Args: append([]string{process.SupervisorCommand, ps.State, process.MemoFlag, fmt.Sprint(newMemoName(flags))}, flags...), Output: p.Log(),
			Sys: syscall.SysProcAttr{Setsid: true},
		}.Start()
		if err != nil {
			return err
		}
		ended := make(chan unix.WaitStatus, 1)
		go func() { ended <- process.Reap(pid) }()
		seen := false
		if err := wait.Until(ctx, func() bool {
			over := len(ended) > 0
			seen = p.PID() != 0
			return seen || over
		}); err != nil || seen {
			return err
		}
		if status := <-ended; !status.Signaled() {
			return fmt.Errorf("the supervisor did not start, and gave status %d: %s", status.ExitStatus(), p.LastWords())
		} else if replaced == mostReplaced {
			return ps.errKeepsDying()
		}
	}
}

func (ps Processes) errKeepsDying() error {
	return fmt.Errorf("the supervisor has ended %d times, perhaps for want of memory; the last that it said was: %s", mostReplaced+1, ps.SupervisorProcess().LastWords())
}

// MarkDown is called exclusively.
func (ps Processes) MarkDown() error {
	if !ps.IsDown() {
		ps.CountStop()
	}
	return hostfile.Touch(ps.Path("down"))
}

// Down stops them all, and syncs what they have left unsynced.
func (ps Processes) Down(ctx context.Context) error {
	return ps.Exclusively(func() error {
		if err := ps.CheckInReach(); err != nil {
			return err
		}
		maybeCopied := ps.Owner == nil && ps.HostProcess().PID() == 0 && !ps.Running()
		// A disk that is full or has failed may not take the mark. Then an owner remembers it, or else the supervisor goes first.
		if unmarked := ps.MarkDown() != nil; unmarked && ps.Owner != nil {
			ps.Owner.down.Store(true)
		} else if unmarked {
			if err := process.Stop(ctx, []process.Role{ps.SupervisorProcess()}, syscall.SIGKILL); err != nil {
				return err
			}
		}
		if err := process.Stop(ctx, []process.Role{ps.FolderProcess()}, syscall.SIGTERM); err != nil {
			return err
		}
		graceful, cancel := context.WithTimeout(ctx, StopGrace)
		defer cancel()
		if process.Stop(graceful, ps.ProcessesOf(ps.Local()), syscall.SIGTERM) != nil {
			if err := process.Stop(ctx, ps.ProcessesOf(ps.Local()), syscall.SIGKILL); err != nil {
				return err
			}
		}
		if ps.Owner == nil && len(ps.Hosts) == 0 { // or else it ends with its owner
			// It ends by itself once it has reaped the instances.
			if err := process.Stop(ctx, []process.Role{ps.SupervisorProcess()}, LookAgain); err != nil {
				return err
			}
		}
		if maybeCopied {
			return errors.Join(ps.seal(), ps.SyncFolder())
		}
		return ps.seal()
	})
}

// seal syncs what a stopped chip has left unsynced: the names in its store, and the disks of the instances that did not stop cleanly.
// The logs of another build are left as they are.
func (ps Processes) seal() error {
	if ps.Fleeting || ps.CheckBuild() != nil || !ps.IsDescribed() {
		return nil
	}
	chip := ps.Instances()
	ids := slices.DeleteFunc(ps.Local(), func(id int) bool {
		return hostfile.Exists(ps.Process(id).SealMark()) || !hostfile.Exists(chip.Dir(id))
	})
	if ps.Durability == hostnet.Power {
		instance.NameEnds(chip, ids)
		return nil
	}
	failures := make([]error, len(ids))
	_ = parallel.Each(len(ids), 16, func(i int) error {
		if failures[i] = instance.Seal(chip, ids[i]); failures[i] == nil {
			_ = hostfile.Touch(ps.Process(ids[i]).SealMark()) // without it, the next `down` only does the same again
		}
		return nil
	})
	if err := ps.Store.Sync(); !errors.Is(err, fs.ErrNotExist) {
		failures = append(failures, err)
	}
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("the chip has stopped, but may not outlive a reboot until `rookery down` has succeeded: %w", err)
	}
	return nil
}

// KeepSupervised is an instance's watch over what it depends on. It ends the process once the state folder has been removed,
// since no command could find it any more. On a chip with no owner, it replaces a supervisor that has stayed away for a while.
func (ps Processes) KeepSupervised(ctx context.Context, isDisowned func() bool) {
	const lookEvery = 2500 * time.Millisecond
	for missed := false; wait.Sleep(ctx, lookEvery); {
		if isDisowned() {
			log.Fatal("the state folder has been removed")
		}
		missing := len(ps.Hosts) == 0 && !ps.Fleeting && ps.SupervisorProcess().PID() == 0
		if missing && missed {
			if err := ps.Exclusively(func() error { return ps.replaceSupervisor(ctx) }); err != nil {
				log.Print(err)
			}
		}
		missed = missing
	}
}

// Minder returns a function for a wait that only a supervisor can end, to call at each look. Instances replace one that has died, but none
// runs before the rollback is over. The function fails when several have died in a row.
func (ps Processes) Minder(ctx context.Context) func() error {
	replaced := 0
	return func() error {
		p := ps.SupervisorProcess()
		if ps.Owner != nil || len(ps.Hosts) > 0 || ps.Fleeting || p.PID() != 0 || p.IsElsewhere() {
			return nil
		}
		if replaced++; replaced > mostReplaced {
			return ps.errKeepsDying()
		}
		return ps.Exclusively(func() error { return ps.replaceSupervisor(ctx) })
	}
}

func (ps Processes) replaceSupervisor(ctx context.Context) error {
	if ps.IsDown() || ctx.Err() != nil || !ps.IsDescribed() {
		return nil
	}
	if os.Getenv("GOMAXPROCS") == "1" { // which the last one gave to this instance
		os.Unsetenv("GOMAXPROCS")
	}
	return ps.WakeSupervisor(ctx)
}
