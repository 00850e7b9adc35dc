package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	codec.Register((*losingLock)(nil))
	fs.StopJob = func(job node.Name) node.Request { return &losingLock{proc.Tally{Job: job, Kill: true}} }
}

// losingLock kills a job that has lost a lock in a folder, or what it has left running. There is no grace, since a
// program's last acts would rely on the lock too.
type losingLock struct{ Kill proc.Tally }

func (r *losingLock) Serve(t *node.Task) (any, error) {
	if j := part.Of(t.Node).named[r.Kill.Job]; j != nil {
		j.stop(t.Node, 0)
	}
	return r.Kill.Serve(t)
}
