package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A search for a process or a thread may start on any kernel, but from its maker it follows every move. So a kernel
// remembers where it has last found one, or been signalled from, and starts there.

func init() { codec.Register(sighting{}) }

// mostSightings bounds what it remembers.
const mostSightings = 4096

// A sighting is the answer to a signal that has been sent from another kernel.
type sighting struct {
	id PID
	at node.ID
}

func (s sighting) Install(n *node.Node) {
	seen := Of(n).seen
	if len(seen) == mostSightings {
		clear(seen)
	}
	seen[s.id] = s.at
}

// exchangeSightings is for a signal's request that has found its target. It notes the sender, and returns the answer.
func exchangeSightings(t *node.Task, target, sender PID) any {
	if t.From == t.Node.ID {
		return nil
	}
	sighting{sender, t.From}.Install(t.Node)
	return sighting{target, t.Node.ID}
}

// likelyKernel is where to start the search for an id.
func (k *Table) likelyKernel(id PID) node.ID {
	if at, seen := k.seen[id]; seen && k.processes[id] == nil && k.threads[id] == nil {
		return at
	}
	return k.node.ID
}
