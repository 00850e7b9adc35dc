package job

import (
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// A Stopped is a job of a kernel that has stopped.
type Stopped struct {
	message.Job
	// Top is the directory that is, or that is led to by, its /job.
	Top    fs.Ref
	Mounts *fs.Mounts
}

// Anchored returns the jobs of such a kernel.
func Anchored(n *node.Node) (jobs []Stopped) {
	for _, j := range part.Of(n).jobs {
		if !j.discarded {
			jobs = append(jobs, Stopped{j.describe(n, machine.MaxPayload), j.top(), j.view.Mounts})
		}
	}
	return jobs
}

func (j *job) top() fs.Ref {
	for i, top := range j.mounted {
		if m := j.start.Mounts[i]; m.Dir != "" && m.Dir == j.start.Dir && !m.ReadOnly {
			return top
		}
	}
	return j.view.Top()
}
