package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() { codec.Register((*stragglers)(nil)) }

// stragglerPause is the time between two looks at the processes that a job has left.
const stragglerPause = 10 * node.Second

// stragglers keeps a forgotten job's folders in use while it has processes, and then closes its accounts.
type stragglers struct {
	job     node.Name
	folders []fs.Volume

	next   int64
	census *proc.Census
	last   proc.Presence
}

func watchStragglers(n *node.Node, job node.Name, folders []fs.Volume) {
	fs.KeepFolders(n, folders, true)
	n.Spawn(&stragglers{job: job, folders: folders, last: proc.Presence{Threads: -1}})
}

func (s *stragglers) Serve(t *node.Task) (any, error) {
	for n := t.Node; ; s.census = nil {
		if n.Now() < s.next {
			return nil, t.WakeAt(s.next)
		} else if s.census == nil {
			s.census = &proc.Census{Job: s.job}
		}
		if err := s.census.Step(t); err != nil {
			return nil, err
		}
		if s.census.Threads > 0 || s.census.Travelling() {
			s.next = n.Now() + stragglerPause
		} else if s.census.Presence == s.last {
			fs.KeepFolders(n, s.folders, false)
			part.Of(n).forgetLeftBy(s.job)
			n.Spawn(&proc.Tally{Job: s.job})
			return nil, nil
		}
		s.last = s.census.Presence
	}
}
