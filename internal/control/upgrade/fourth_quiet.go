package upgrade

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
	"rookery/internal/release"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// The drain of release.Fourth does not keep out `cp` or `export`, nor does it stop what jobs have left running.
//
// Invariant: such a chip is stopped only after a save since whose beginning no job has run, and no process was seen to work in a folder.
// On one host with no process at work, it is stopped with its disks as they were before that was seen.

// A fourthStatus is a part of that release's `status --json`.
type fourthStatus struct {
	Counters struct {
		Instructions uint64
		StateChanges uint64 `json:"state_changes"`
	}
	Jobs struct{ Unfinished int }
	// Uses are those of the short cuts that only live folders have.
	Uses struct {
		Retention, Companions uint64
		LateCloses            uint64 `json:"late-closes"`
	}
}

// readyToStop returns when the old chip has nothing to replay that could halt it. It may have stopped its instances by then.
func (h *host) readyToStop(ctx, draining context.Context) error {
	if !release.IsFourth(h.old.chip.Build) {
		return nil
	}
	told := false
	for deadline := time.Now().Add(savePatience); ; {
		found, err := h.saveAndLook(ctx, deadline)
		switch {
		case ctx.Err() != nil && found != quiet:
			return context.Cause(ctx)
		case err != nil || found == quiet || !h.old.isRunning():
			return err
		case found == jobRuns && h.wasIdle:
			h.awaitIdle(draining)
			deadline = time.Now().Add(savePatience)
		case time.Now().After(deadline):
			return fmt.Errorf("a stop could halt a kernel of the old chip, since %s", found)
		case found == folderInUse && !told:
			told = true
			h.Say(fmt.Sprintf("waiting, since %s: see `%s ps --state %s`", found, h.old.path, h.dir))
		}
	}
}

// An unrest is what has gone on since a save began.
type unrest string

const (
	quiet       unrest = ""
	noStatus    unrest = "it does not give its status"
	jobRuns     unrest = "a job runs"
	jobHasRun   unrest = "jobs keep starting, as for `cp` or `export`"
	folderInUse unrest = "a process that has outlived its job still works in a folder"
)

// saveAndLook gives up at a deadline on disks that change though no guest runs.
func (h *host) saveAndLook(ctx context.Context, deadline time.Time) (unrest, error) {
	var before, after fourthStatus
	beforeErr := h.old.run(ctx, &before, "status", "--json")
	if err := h.old.saveKernels(ctx, h.work()); err != nil {
		return noStatus, err
	}
	for {
		disks := h.diskStamps()
		switch err := h.old.run(ctx, &after, "status", "--json"); {
		case err != nil || beforeErr != nil:
			return noStatus, nil
		case after.Jobs.Unfinished > 0:
			return jobRuns, nil
		case after != before && !h.old.hasGuests(ctx):
			return jobHasRun, nil
		case after.Uses != before.Uses:
			return folderInUse, nil
		case after != before, h.manyHosts(), h.killIfUnchanged(disks), time.Now().After(deadline):
			return quiet, nil
		}
	}
}

func (o *oldChip) hasGuests(ctx context.Context) bool {
	processes, _ := o.Processes(ctx) // or else the kernels are saved again
	return len(processes) > 0
}

type diskStamp struct{ size, mtime int64 }

// diskStamps has one for each file of this host's instances. Those of an idle chip do not change.
func (h *host) diskStamps() map[string]diskStamp {
	stamps := map[string]diskStamp{}
	_ = fs.WalkDir(os.DirFS(h.dir), "instances", func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			if info, err := e.Info(); err == nil { // or else it has just been removed
				stamps[path] = diskStamp{info.Size(), info.ModTime().UnixNano()}
			}
		}
		return nil
	})
	return stamps
}

// killIfUnchanged pauses the instances, so that nothing comes between its look and their end. It reports whether it has ended them.
func (h *host) killIfUnchanged(disks map[string]diskStamp) bool {
	instances := h.old.chip.ProcessesOf(h.old.chip.Local())
	signal := func(sig unix.Signal) {
		for _, p := range instances {
			_, _ = p.Signal(sig) // `down` says what is wrong with one that is out of reach
		}
	}
	signal(unix.SIGSTOP)
	pausing, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = wait.Until(pausing, func() bool { // any that is slower is in a call, and makes no other
		return !slices.ContainsFunc(instances, func(p process.Role) bool { return p.PID() != 0 && !process.IsPaused(p.PID()) })
	})
	if !maps.Equal(disks, h.diskStamps()) {
		signal(unix.SIGCONT)
		return false
	}
	_ = hostfile.Touch(h.path(downMark)) // or else they are started again, from the same disks
	signal(unix.SIGKILL)
	return true
}
