package job

import (
	"cmp"

	"rookery/internal/kernel/node"
)

// clientGrace is how long a call on a host's file waits for a client that does not answer, where it cannot wait for ever.
const clientGrace = 5 * node.Second

// A grace lets an interrupted call wait on. Calls on files know no EINTR, and one that started again at each signal would
// never end under a fast timer. But a client that is stopped must not keep a signal from its process.
type grace struct{ endsAt int64 }

func (g *grace) begin(t *node.Task) { g.endsAt = cmp.Or(g.endsAt, t.Node.Now()+clientGrace) }

// isSpent reports whether the call must now let the signal in, as it does at once for one that is fatal. If not, the task is woken when it must.
func (g *grace) isSpent(t *node.Task) bool {
	if !t.Interrupted() {
		return false
	}
	g.begin(t)
	if t.Killed() || t.Node.Now() >= g.endsAt {
		return true
	}
	_ = t.WakeAt(g.endsAt)
	return false
}
