package fs

import "rookery/internal/kernel/node"

// One core keeps up with the folders of one host and a compiler besides, but not with those of many. All their builds would wait for that
// compiler's slices and checkpoints. So a gateway for which many kernels write asks the scheduler to keep programs away. See journal/waves.md.

// It is crowded for two periods after one in which leastCrowd kernels have flushed.
const leastCrowd, crowdPeriod = 24, node.Second

// A crowd has the kernels that have flushed in the present period.
type crowd struct {
	kernels node.Set
	ends    int64
}

func (c *crowd) note(n *node.Node, writer node.ID) {
	if !n.Config.ManyHosts {
		return
	}
	if n.Now() >= c.ends {
		*c = crowd{ends: n.Now() + crowdPeriod}
	}
	if c.kernels.Add(writer); len(c.kernels) >= leastCrowd {
		n.ServingUntil = c.ends + 2*crowdPeriod
	}
}
