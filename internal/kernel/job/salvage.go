package job

import (
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Anchored returns the jobs of a kernel that has stopped, and the view of the tree that each has.
func Anchored(n *node.Node) (jobs []message.Job, views []fs.Context) {
	for _, j := range part.Of(n).jobs {
		if !j.discarded {
			jobs, views = append(jobs, j.describe(n, machine.MaxPayload)), append(views, j.view)
		}
	}
	return jobs, views
}
