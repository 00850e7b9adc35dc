package socket

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(uncorkLater{}) }

const (
	// segmentSize is about what TCP sends at once on Linux's loopback. A cork holds less than that.
	segmentSize = 32 << 10
	// corkTimeout is how long TCP waits for more.
	corkTimeout = 200 * node.Millisecond
)

// A cork is what TCP or UDP holds back because the sender has said that more is coming, by MSG_MORE or TCP_CORK.
// Unix sockets take no notice of either.
type cork struct {
	data ipc.Buffer
	to   Address // of UDP: where the first part was sent
	due  int64   // of TCP
}

// holdSegment reports whether it has held all of a send back. If not, it has sent what was held before.
func (s *socket) holdSegment(n *node.Node, data []byte, flags uint32) bool {
	held := 0
	if s.cork != nil {
		held = s.cork.data.Len()
	}
	if s.unix() || flags&abi.MSG_MORE == 0 && !s.options.on(tcpCork) || held+len(data) >= segmentSize || ipc.Spare(n) != nil {
		s.uncork(n)
		return false
	}
	if s.cork == nil {
		s.cork = &cork{due: n.Now() + corkTimeout}
		n.Spawn(uncorkLater{s, s.cork})
	}
	s.cork.data.Put(n, data)
	return true
}

// uncork sends what TCP holds, room or not, and drops what UDP does.
func (s *socket) uncork(n *node.Node) {
	if s.cork == nil {
		return
	}
	data := s.takeCork(n)
	if other := s.other(n); other != nil && !s.datagram() {
		other.enqueue(n, message{}, data)
	}
	s.activity.Departed()
}

func (s *socket) takeCork(n *node.Node) []byte {
	data := s.cork.data.Take(n, s.cork.data.Len())
	s.cork = nil
	return data
}

type uncorkLater struct {
	socket *socket
	cork   *cork
}

func (u uncorkLater) Serve(t *node.Task) (any, error) {
	switch {
	case u.socket.cork != u.cork:
	case t.Node.Now() >= u.cork.due:
		u.socket.uncork(t.Node)
	default:
		u.socket.activity.Report(t, 0) // so that it ends with the cork
		return nil, t.WakeAt(u.cork.due)
	}
	return nil, nil
}

// assemble adds a send to the datagram that is being built, if there is one. Unless more is to come, it leaves
// the whole in op.datagram and reports true.
func (op *Send) assemble(n *node.Node, s *socket) (whole bool, err error) {
	more := !s.unix() && op.Flags&abi.MSG_MORE != 0
	switch {
	case s.cork == nil && !more:
		op.datagram = op.Bytes
		return true, nil
	case ipc.Spare(n) != nil:
		return false, abi.ENOBUFS
	case s.cork == nil:
		s.cork = &cork{to: op.to}
	case s.cork.data.Len()+len(op.Bytes) > maxUDP:
		s.takeCork(n)
		return false, abi.EMSGSIZE
	}
	if s.cork.data.Put(n, op.Bytes); more {
		return false, nil
	}
	op.to = s.cork.to
	op.datagram = s.takeCork(n)
	return true, nil
}
