package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register(Backed{}, backedTicket{}) }

// Backed is the vm.Right of a shared mapping of /dev/zero that was made Through a derived capability. A revoke of that
// ends it. Its pages are those of a new file, which Memory keeps alive.
type Backed struct{ Through, Memory Cap }

// Check implements vm.Right.
func (b Backed) Check(n *node.Node, t *node.Task) error { return b.Through.Check(n, t) }

// Retain implements vm.Right.
func (b Backed) Retain(n *node.Node) {
	b.Through.Retain(n)
	b.Memory.Retain(n)
}

// Release implements vm.Right.
func (b Backed) Release(n *node.Node) {
	b.Through.Release(n)
	b.Memory.Release(n)
}

// Export implements vm.Right.
func (b Backed) Export(n *node.Node) vm.Ticket {
	return backedTicket{b.Through.share(n), b.Memory.share(n)}
}

type backedTicket struct{ through, memory Ticket }

func (b backedTicket) Redeem(n *node.Node) {
	b.through.Redeem(n)
	b.memory.Redeem(n)
}
