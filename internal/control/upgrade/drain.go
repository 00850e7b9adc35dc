package upgrade

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/control/backup"
	"rookery/internal/kernel/job/message"
	"rookery/internal/release"
	"rookery/internal/wait"
)

// The old chip is stopped when it has no job. Its `drain` has new ones wait meanwhile, on every host. The first three releases have
// none, so there a job may slip in as the chip stops. The copy shows that, and the old chip is then run again until it is idle.

// doorPatience bounds the wait for jobs that are just starting. Their chip may not answer until it has been started again.
const doorPatience = time.Minute

// awaitIdle notes whether the old chip has come to have no job that runs, and ends them if it is to. It has new ones wait until ctx is done.
func (h *host) awaitIdle(ctx context.Context) {
	h.Step("waiting for jobs")
	if release.Drains(h.old.chip.Build) {
		h.old.drain(ctx)
	}
	// A failure to list the jobs, as when a host restarts, does not end them. But a chip that has never answered may do so
	// only once it is started again, and another host may have stopped it already.
	hasJobs := false
	jobs := backup.Exporter{Source: h.old, EndJobs: h.EndJobs, Say: func(text string) {
		hasJobs = true
		h.Say(text)
	}}
	_, err := jobs.AwaitJobs(ctx)
	for failed := time.Now(); err != nil && (hasJobs || time.Since(failed) < doorPatience) && wait.Sleep(ctx, time.Second) && h.old.isRunning(); {
		_, err = jobs.AwaitJobs(ctx)
	}
	ended := jobs.Ended()
	if h.wasIdle, h.ended = err == nil, append(h.ended, ended...); len(ended) > 0 { // now, since a client may collect one, and the upgrade may fail
		h.Say("--end-jobs has ended jobs: " + strings.Trim(fmt.Sprint(ended), "[]"))
	}
}

// drain returns when no more jobs start, or the command has failed. That runs until ctx is done.
func (o *oldChip) drain(ctx context.Context) {
	cmd := o.command(ctx, "drain")
	stdout, err := cmd.StdoutPipe()
	if err != nil || cmd.Start() != nil {
		return
	}
	said := make(chan struct{})
	go func() {
		bufio.NewScanner(stdout).Scan()
		close(said)
		_ = cmd.Wait() // the upgrade does without it
	}()
	select {
	case <-said:
	case <-time.After(doorPatience):
	}
}

// drainForFourth is chip.DrainHere for the clients of release 0.4.0, which look for a lock on the first byte of the state folder itself.
func drainForFourth(state string) (end func()) {
	dir, err := os.Open(state)
	if err != nil {
		return func() {} // so they fail while the chip is stopped, as those of earlier releases do
	}
	_ = unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Len: 1}) // likewise
	return func() { dir.Close() }
}

// startCopyOfIdle has every host run a copy of the old chip, from a moment at which no job had slipped in.
func (t *team) startCopyOfIdle(ctx context.Context) error {
	for h := t.leader; ; {
		if err := t.orderAll(ctx, order{Do: copyOld}, order{Do: startCopy}); err != nil || !h.hasLateJob(ctx) {
			return err
		}
		h.Say("a job has started as the old chip stopped, so that runs again until it is idle")
		if err := t.orderAll(ctx, order{Do: dropCopy}, order{Do: resumeOld}); err != nil {
			return err
		}
		draining, end := context.WithCancel(ctx)
		h.awaitIdle(draining)
		err := h.readyToStop(ctx, draining)
		if err == nil {
			_ = h.old.run(ctx, nil, "down") // each host sees to it that its own share has stopped
		}
		if end(); err != nil {
			return err
		}
		if err := t.orderAll(ctx, order{Do: stopOld}); err != nil {
			return err
		}
	}
}

// hasLateJob reports whether the copy has a job that began after the old chip was seen to be idle. Those of release.First can finish there.
func (h *host) hasLateJob(ctx context.Context) bool {
	if !h.wasIdle || h.EndJobs || release.IsFirst(h.old.chip.Build) {
		return false
	}
	jobs, _ := h.copy.Jobs(ctx) // the export says what is wrong with a copy that does not answer
	return slices.ContainsFunc(jobs, func(j message.Job) bool { return !j.HasEnded() })
}

// resumeOld returns when the old chip is ready again.
func (h *host) resumeOld(ctx context.Context) error {
	h.release()
	if !h.manyHosts() {
		return h.old.run(ctx, nil, "up")
	}
	return h.serveOld(ctx, h.old)
}

func (h *host) stopResumed() error {
	_ = h.stop() // the locks show whether it has
	return h.lockOld()
}
