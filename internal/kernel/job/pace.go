package job

import "rookery/internal/kernel/node"

// Other programs may read a job's stdin too. So a read takes effect on the host before it returns, which costs a round trip to the client.
//
// Invariant: a job that has a client reads ahead of the host only on the client's word that no other program can read that input.

// flatOut is the longest pause after which a read still goes ahead. A job that is slower loses little by waiting.
const flatOut = 10 * node.Millisecond

type pace struct {
	// alone is as in message.Claimed. contended says that another reader has been noticed all the same.
	alone, contended bool
	rivals           uint64 // as in message.Claimed, with those that are yet to start
	readAt           int64
}

// hurries reports whether a call that begins now need not wait for the client.
func (p *pace) hurries(n *node.Node) bool {
	pause := n.Now() - p.readAt
	p.readAt = n.Now()
	return p.alone && !p.contended && pause < flatOut
}

// answered follows the client's answer to a call.
func (p *pace) answered(n *node.Node, alone bool) { p.alone, p.readAt = alone, n.Now() }
