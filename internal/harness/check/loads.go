package check

import (
	"context"
	"strings"
	"sync"
	"time"

	"rookery/internal/control/client"
	"rookery/internal/harness/bench"
)

// A Round is one run of a background workload.
type Round struct {
	Load, Command string
	Start, End    time.Duration
	// Done counts what it did, in its own unit. Wrong, if not empty, says how it failed.
	Done  int
	Wrong string
}

// background is a workload that runs again and again beside the agents, and whose answers are known.
type background struct {
	name string
	next func() (bench.Round, error)
}

func (r *run) prepareLoads(ctx context.Context) error {
	o := r.Bench
	o.Seed, o.Quick = r.Seed, true
	for _, name := range r.Loads {
		next, err := bench.Background(ctx, name, o, r.scratch)
		if err != nil {
			return err
		}
		r.loads = append(r.loads, background{name, next})
	}
	return nil
}

// repeat runs rounds until the faults are over, and at least one.
func (r *run) repeat(load background) {
	for first := true; first || !r.ending.Load(); first = false {
		next, err := load.next()
		r.try(err)
		var stdout, stderr strings.Builder
		round := Round{Load: load.name, Command: strings.Join(next.Job.Args, " "), Start: r.now()}
		job := client.Job{Args: next.Job.Args, Cwd: "/job", Stdin: strings.NewReader(next.Stdin), Stdout: &stdout, Stderr: &stderr}
		if next.Job.Dir != "" { // outputs may hold its path, and must equal qemu-user's
			job.Mounts = []client.Mount{{Host: next.Job.Dir, Guest: "/job"}}
		}
		result, err := client.Run(r.ctx, r.chip, job)
		r.exitIfOver()
		if round.End = r.now(); err != nil || result.Status != 0 || len(result.Notes) > 0 {
			round.Wrong = describeEnd(result, err, stderr.String())
		} else if round.Done, err = next.Judge(stdout.String()); err != nil {
			round.Wrong = err.Error()
		}
		r.record(func(h *History) { h.Rounds = append(h.Rounds, round) })
		if r.say("%s ended after %.1f s, and did %d", round.Command, (round.End - round.Start).Seconds(), round.Done); round.Wrong != "" {
			r.fail("stopped for %s", load.name)
		}
	}
}

// awaitLoads waits for the last rounds, with no fault in force.
func (r *run) awaitLoads(loads *sync.WaitGroup) {
	const patiences = 4 // a round is many calls
	stuck := time.AfterFunc(patiences*r.Patience, func() {
		r.fail("the last round of one of %v did not end in %v, with no fault in force", r.Loads, patiences*r.Patience)
	})
	defer stuck.Stop()
	loads.Wait()
}
