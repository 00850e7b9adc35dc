package job

import "rookery/internal/kernel/node"

// Other programs may read a job's stdin too. So a read takes effect on the host before it returns, which costs a round trip to the
// client. But a shell reads a byte at a time. So a job that has spent its allowance reads what it was sent ahead, and the host follows.
//
// Invariant: if another program moves the input while the host is behind, the client notices, and the command fails.

const (
	// mostAllowance is the waiting that a job begins with. It earns back 1/allowanceShare of the time in which it does not wait.
	mostAllowance  = node.Second
	allowanceShare = 10
	// mostCharge is the most that one call counts for, so that a client which is stopped or slow does not use the allowance up.
	mostCharge = 10 * node.Millisecond
)

type allowance struct {
	spent, at int64
	// contended says that another reader has been noticed. From then on every call waits.
	contended bool
}

func (a *allowance) spentBy(now int64) int64 { return max(0, a.spent-(now-a.at)/allowanceShare) }

// hasRoom reports whether the next call is to wait for the client.
func (a *allowance) hasRoom(n *node.Node) bool {
	return a.contended || a.spentBy(n.Now()) < mostAllowance
}

func (a *allowance) charge(n *node.Node, begunAt int64) {
	a.spent, a.at = a.spentBy(begunAt)+min(n.Now()-begunAt, mostCharge), n.Now()
}
