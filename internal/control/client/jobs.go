package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/parallel"
)

// Jobs lists the jobs that run or wait to be collected, in the order of their ids. If ctx ends before every kernel
// has answered, it returns the jobs of those that have, and an error that names the others.
func Jobs(ctx context.Context, c *chip.Chip) ([]message.Job, error) {
	return ListJobs(ctx, c, message.ListJobs{})
}

// ListJobs is Jobs, but may give up on kernels sooner.
func ListJobs(ctx context.Context, c *chip.Chip, question message.ListJobs) (jobs []message.Job, _ error) {
	noted := findBookmarks(c)
	l, err := askAny(ctx, c, question)
	if err != nil {
		return nil, err
	}
	defer l.Close()
	silent, waiters := c.KernelIDs(), map[message.JobID]message.Waiter{}
	for left := len(silent); left > 0 && err == nil; left-- {
		var m any
		m, err = l.receive(ctx)
		if answer, ok := m.(message.Jobs); ok && !answer.Silent {
			jobs = append(jobs, answer.List...)
			for _, w := range answer.Waiters {
				waiters[w.Job] = w
			}
			silent = slices.DeleteFunc(silent, func(kernel int) bool { return kernel == answer.Kernel })
		}
	}
	for i := range jobs {
		j := &jobs[i]
		if w, waits := waiters[j.ID]; waits && !j.Unsettled && (j.State == message.Running || j.WaitsFor == w.For) {
			j.State, j.WaitsFor, j.Place = message.Queued, w.For, w.Place
		}
	}
	if len(silent) > 0 {
		err = fmt.Errorf("the jobs of kernels %v are missing: %w", silent, cmp.Or(err, noAnswer(c)))
	} else {
		noted.keepOnly(jobs)
	}
	slices.SortFunc(jobs, func(a, b message.Job) int { return cmp.Compare(a.ID, b.ID) })
	return jobs, err
}

// Kill returns when a job has no process left, and tells whether it had ended before. The job's results wait for
// Attach, unless they are to be discarded.
func Kill(ctx context.Context, c *chip.Chip, id message.JobID, discard bool) (already bool, _ error) {
	if err := c.CheckUsable(); err != nil {
		return false, err
	}
	l, answer, err := question[message.Killed](ctx, c, id, message.Kill{Job: id, Discard: discard})
	if err == nil {
		l.Close()
	}
	if err == nil && discard {
		findBookmarks(c).remove(id)
	}
	return answer.Already, err
}

// KillsAtOnce is how many jobs are ended side by side, since each may take a second.
const KillsAtOnce = 64

// KillAll is Kill for every job that the caller may end. Those of a kernel that is silent are left, and the error says so.
func KillAll(ctx context.Context, c *chip.Chip, discard bool) error {
	jobs, unlisted := ListJobs(ctx, c, message.ListJobs{Partial: true})
	user := c.User()
	jobs = slices.DeleteFunc(jobs, func(j message.Job) bool {
		return j.HasEnded() && !discard || user != "" && j.Owner != user
	})
	return errors.Join(unlisted, parallel.Each(len(jobs), KillsAtOnce, func(i int) error {
		l, _, err := question[message.Killed](ctx, c, jobs[i].ID, message.Kill{Job: jobs[i].ID, Discard: discard, IfThere: true})
		if err == nil {
			l.Close()
		}
		if err == nil && discard {
			findBookmarks(c).remove(jobs[i].ID)
		}
		return err
	}))
}
