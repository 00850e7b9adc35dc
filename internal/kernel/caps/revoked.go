package caps

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A revoked capability stays so, and to close it has no effect. So a kernel that has heard of the revoke refuses its
// uses, and closes it, with no wait. Nothing rests on that: any other kernel hears it from the home.
// A revoke tells only a kernel that asks to be told, as one does that has lately read through a revoked capability.

const (
	// So many uses ask, after each such read.
	curiousUses = 4
	// mostNamed bounds an ownRevoked.
	mostNamed = 16
)

func init() { codec.Register(revokedAfar{}, ownRevoked(nil), refuseRevoked{}, dropRevoked{}) }

// NoteRevoked says that a read through the capability has failed with EKEYREVOKED. That proves nothing, since a file may pass on another's error.
func (c Cap) NoteRevoked(n *node.Node) {
	if c.Derived && c.Home != n.ID && n.Switches.Use(tuning.NewsOfRevokes) {
		part.Of(n).curiosity = curiousUses
	}
}

// curious counts a use, and reports whether that is to ask.
func (c Cap) curious(n *node.Node) bool {
	if !c.Derived || c.Home == n.ID || part.Of(n).curiosity == 0 {
		return false
	}
	part.Of(n).curiosity--
	return true
}

type revokedAfar struct{ cap Cap }

func (r revokedAfar) Deliver(n *node.Node, _ node.ID) {
	if h := part.Of(n).holdings[r.cap]; h != nil {
		h.revoked = true
	}
}

// ownRevoked answers a Revoke from afar, with the victims that its caller's kernel had derived.
type ownRevoked []Cap

func (o ownRevoked) Install(n *node.Node) {
	for _, c := range o {
		revokedAfar{c}.Deliver(n, c.Home)
	}
}

func (c Cap) knownRevoked(n *node.Node) bool {
	if !c.Derived || c.Home == n.ID {
		return false
	}
	h := part.Of(n).holdings[c]
	return h != nil && h.revoked
}

type refuseRevoked struct{}

func (refuseRevoked) Serve(*node.Task) (any, error) { return nil, abi.EKEYREVOKED }

// dropRevoked brings the home a reference that has been closed.
type dropRevoked struct{ ticket Ticket }

func (d dropRevoked) Deliver(n *node.Node, _ node.ID) { d.ticket.Drop(n) }
