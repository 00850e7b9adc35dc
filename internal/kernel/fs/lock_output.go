package fs

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A job's output reaches the host through its client, and the release of a lock in a folder through that folder's server.
//
// Invariant: such a lock is given up or weakened only after the client has written what the job had printed. It waits before it
// takes the file's turn, so that a client which is stopped holds up no other lock. A change by a path waits likewise, since
// a name may be a lock too, or a sign that the output is whole.

func init() { codec.Register(NoOutput) }

// AwaitOutput is served at the home of a job's name. It is answered once the job's client, if it has one, has written the
// output so far, with an OutputLeft. One that restarts fails with ERESTARTNOINTR to let a signal in. Package job sets it.
var AwaitOutput func(job node.Name, how Awaiting) node.Request

// An OutputLeft says what a job's client has yet to write, as that wait ends.
type OutputLeft uint8

const (
	// NoOutput is left.
	NoOutput OutputLeft = iota
	// UnawaitedOutput may be, since the job has no client, or one that lags.
	UnawaitedOutput
	// LaterOutput may have been printed during the wait.
	LaterOutput
)

// Awaiting says what ends that wait sooner.
type Awaiting struct {
	// Restarts lets a signal.
	Restarts bool
	// UnlessLagging lets a reader that is far behind. It is for writes, which are many. A lock or a name may order output with another job's.
	UnlessLagging bool
}

// An outputWait comes before one change of a live file's locks.
type outputWait struct {
	begun bool
	round node.Round
}

// step returns nil or ErrWait. ends picks the locks that the change may end.
func (w *outputWait) step(t *node.Task, file node.Name, ends func(lock) bool) error {
	if !w.begun {
		w.begun = true
		var jobs []node.Name
		for _, l := range locksOn(t.Node, file) {
			if ends(l) && l.Job != (node.Name{}) && !slices.Contains(jobs, l.Job) {
				jobs = append(jobs, l.Job)
				w.round.Ask(t, l.Job.Home, AwaitOutput(l.Job, Awaiting{}))
			}
		}
	}
	return w.round.Wait()
}

// awaitOutput returns nil, ErrWait or ERESTARTNOINTR. It comes before the use of a last name.
func (p *Path) awaitOutput(t *node.Task) error {
	job := p.caller.Printer
	if p.purpose != toChange || p.stage != atName || p.dir.Volume.Kind != Live || job == (node.Name{}) {
		return nil
	}
	more := p.progress()
	round := &more.printed
	if round.Len() == 0 {
		if more.wasSilent = more.wasSilent || useSilence(t.Node, job) == NoOutput; more.wasSilent {
			return nil
		}
		round.Ask(t, job.Home, &awaitSilence{Job: job, ForPath: true})
	}
	if err := round.Wait(); err != nil {
		return err
	}
	_, err := round.Answer(0)
	return err
}

// replaces reports whether setting l takes away some of an older lock.
func (l lock) replaces(old lock) bool {
	return l.Owner == old.Owner && l.Type != old.Type && l.overlaps(old)
}
