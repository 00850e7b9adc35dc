package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"rookery/internal/control/chip/process"
	"rookery/internal/wait"
)

// ProcessTimeout bounds the wait for Linux to end, pause or start a process.
const ProcessTimeout = time.Minute

// Kill ends instances with SIGKILL. They stay down until Restart.
func (ps Processes) Kill(ctx context.Context, ids []int) error {
	for _, id := range ids {
		if err := ps.Process(id).Hold(); err != nil {
			return err
		}
	}
	return process.Stop(ctx, ps.ProcessesOf(ids), syscall.SIGKILL)
}

// Stop is Kill for instances that may first write what they hold only in memory.
func (ps Processes) Stop(ctx context.Context, ids []int) error {
	for _, id := range ids {
		if err := ps.Process(id).Hold(); err != nil {
			return err
		}
	}
	graceful, cancel := context.WithTimeout(ctx, ProcessTimeout/2)
	defer cancel()
	_ = process.Stop(graceful, ps.ProcessesOf(ids), syscall.SIGTERM) // those that are left are killed
	return ps.Kill(ctx, ids)
}

// Wipe is Kill, and empties their disks.
func (ps Processes) Wipe(ctx context.Context, ids []int) error {
	if err := ps.Kill(ctx, ids); err != nil {
		return err
	}
	for _, id := range ids {
		dir := ps.Instances().Dir(id)
		if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
			return err
		}
	}
	return nil
}

// Restart kills those of the instances that run, and returns when they all have new processes.
func (ps Processes) Restart(ctx context.Context, ids []int) error {
	err := errors.Join(ps.Kill(ctx, ids), ps.clearTrouble())
	for _, id := range ids {
		err = errors.Join(err, ps.Process(id).Release())
	}
	if err = errors.Join(err, ps.WakeSupervisor(ctx)); err != nil {
		return err
	}
	for _, id := range ids {
		// If the hosts change meanwhile, it may be for another to start, or for none.
		if wait.Until(ctx, func() bool {
			return ps.Process(id).PID() != 0 || ps.Trouble() != nil || !slices.Contains(ps.Local(), id)
		}) != nil {
			return fmt.Errorf("instance %d did not start: see %s", id, ps.SupervisorProcess().Log())
		}
	}
	return cmp.Or(ps.Trouble(), ps.CheckInstances(ids...))
}

// Revive lets the instances that are held down start, and wakes those that are paused.
func (ps Processes) Revive(ctx context.Context) error {
	return errors.Join(ps.LiftHolds(), ps.Resume(ps.Local()), ps.WakeSupervisor(ctx))
}

// Pause returns when instances are frozen with SIGSTOP.
func (ps Processes) Pause(ctx context.Context, ids []int) error {
	var err error
	// The signal is repeated, since a resume takes no lock and may undo it before it has been seen to work.
	stopped := wait.Until(ctx, func() bool {
		var pids []int
		pids, err = ps.signal(ids, syscall.SIGSTOP)
		return !slices.ContainsFunc(pids, func(pid int) bool { return !process.IsPaused(pid) && !process.HasEnded(pid) })
	})
	return cmp.Or(err, stopped)
}

// Resume wakes paused instances.
func (ps Processes) Resume(ids []int) error {
	_, err := ps.signal(ids, syscall.SIGCONT)
	return err
}

// signal returns the pids of those instances that had a process.
func (ps Processes) signal(ids []int, sig syscall.Signal) (pids []int, err error) {
	for _, id := range ids {
		pid, err := ps.Process(id).Signal(sig)
		if err != nil {
			return nil, err
		}
		if pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}
