package fs

import (
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// Every build waits for its gateway many times in each compile, and so would wait for the slices and checkpoints of a compiler there.
// So a gateway for which many kernels write asks the scheduler to keep programs away. See journal/waves.md and journal/cheaper-builds.md.

// It is crowded for two periods after one in which a crowd of kernels has flushed.
const crowdPeriod = node.Second

// A crowd has the kernels that have flushed in the present period.
type crowd struct {
	kernels node.Set
	ends    int64
}

func (c *crowd) note(n *node.Node, writer node.ID) {
	if n.Now() >= c.ends {
		*c = crowd{ends: n.Now() + crowdPeriod}
	}
	if c.kernels.Add(writer); n.IsCrowd(len(c.kernels)) && n.Switches.Use(tuning.SparedGateway) {
		n.ServingUntil = max(n.ServingUntil, c.ends+2*crowdPeriod)
	}
}
