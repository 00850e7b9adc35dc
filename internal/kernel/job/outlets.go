package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// outlets are the pipes, sockets and nameless files that a job has inherited from the host, and can write to.
type outlets []caps.Cap

// add is told of each such descriptor, whatever it is open for.
func (all *outlets) add(c caps.Cap, flags uint32) {
	if flags&abi.O_ACCMODE != abi.O_RDONLY {
		*all = append(*all, c)
	}
}

func (all outlets) anyOpen(n *node.Node) bool {
	return slices.ContainsFunc(all, func(c caps.Cap) bool {
		_, err := caps.Find(n, c)
		return err == nil || err == caps.ErrElsewhere
	})
}

// stalled reports whether a writer waits for a pipe's reader. It may do so in a poll, which does not say for what.
func (all outlets) stalled(n *node.Node) bool {
	return slices.ContainsFunc(all, func(c caps.Cap) bool {
		d, _ := caps.Find(n, c)
		if d == nil {
			return false
		}
		p, isPipe := d.File().(*inheritedPipe)
		return isPipe && p.written && p.events()&(abi.POLLOUT|pipeEnds) == 0 && p.activity.Awaited()
	})
}
