package socket

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(Inject{}) }

// Inject is the Operation by which the kernel sends a netlink socket a datagram. With no Bytes it only checks the socket.
type Inject struct{ Bytes []byte }

// Apply implements caps.Operation.
func (op Inject) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	switch {
	case err != nil:
		return nil, err
	case !s.netlink():
		return nil, abi.EINVAL
	case len(op.Bytes) == 0:
		return nil, nil
	}
	return nil, s.put(t.Node, message{from: Address{Family: abi.AF_NETLINK}}, op.Bytes)
}
