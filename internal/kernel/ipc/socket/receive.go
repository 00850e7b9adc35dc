package socket

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Receive)(nil), Received{}, AtMark{}) }

// Receive is the Operation of recvmsg. Its answer is Received.
type Receive struct {
	// Size is how much the guest asks for, and Unwritable how much at the end of that is at a bad address. A stream keeps
	// what does not fit before that. A datagram is lost, as on Linux.
	Size, Unwritable int
	Flags            uint32

	patience patience
}

// Received is a datagram, or part of a stream. At the end of the stream it is empty, and Stream is false.
type Received struct {
	Bytes []byte
	// Length is that of Bytes, or of the whole datagram.
	Length int
	Stream bool
	From   Address
	// Rights are the receiver's to use up.
	Rights []caps.Ticket
	// Sender is zero unless the socket has SO_PASSCRED.
	Sender   int32
	Controls []Control
}

// Apply implements caps.Operation.
func (op *Receive) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayRead)
	if err != nil {
		return nil, err
	}
	return op.receive(t, s, d.Flags)
}

func (op *Receive) receive(t *node.Task, s *socket, status uint32) (Received, error) {
	s.async.awaitsData = false
	if err := s.activity.AwaitSplice(t); err != nil {
		return Received{}, err
	}
	if err := s.ahead.Settle(t); err != nil {
		return Received{}, err
	}
	switch {
	case op.Flags&abi.MSG_OOB != 0 && s.kind == abi.SOCK_STREAM: // none can have been sent
		return Received{}, abi.EINVAL
	case op.Flags&abi.MSG_OOB != 0 && s.unix():
		return Received{}, abi.EOPNOTSUPP
	case op.Flags&abi.MSG_ERRQUEUE != 0:
		return Received{}, abi.EAGAIN
	case len(s.inbox.messages) > 0:
		return op.take(t.Node, s), nil
	case s.failure != 0:
		return Received{}, s.takeFailure()
	case s.readShut, op.Size == 0 && s.kind == abi.SOCK_STREAM && s.connected:
		return Received{}, nil
	case s.unix() && s.kind == abi.SOCK_STREAM && !s.connected:
		return Received{}, abi.EINVAL
	case !s.datagram() && !s.connected:
		return Received{}, abi.ENOTCONN
	}
	op.patience.begin(s, status&abi.O_NONBLOCK != 0 || op.Flags&abi.MSG_DONTWAIT != 0, receiveTimeout)
	err := op.patience.wait(t, s)
	s.async.awaitsData = err == node.ErrWait && s.kind == abi.SOCK_STREAM
	return Received{}, err
}

func (op *Receive) take(n *node.Node, s *socket) Received {
	first, credentials := s.inbox.messages[0], s.unix() && s.options.on(passCredentials)
	r := Received{Length: first.length, Stream: s.kind == abi.SOCK_STREAM, From: first.from, Controls: s.controlsFor(first)}
	if r.Stream {
		r.Length = min(op.Size-op.Unwritable, s.inbox.stretch(credentials))
	}
	if r.Stream && r.Length == 0 && op.Size > 0 {
		return r
	}
	if credentials {
		r.Sender = first.pid
	}
	r.Bytes = s.inbox.data.Bytes()[:min(op.Size, r.Length)]
	n.Charge(len(r.Bytes))
	if op.Flags&abi.MSG_PEEK == 0 {
		r.Rights = s.inbox.consume(n, r.Length)
		s.madeRoom(n)
	} else {
		r.Rights = s.inbox.peekRights(r.Length)
	}
	return r
}

// madeRoom wakes senders. Those of a connection wait on their own socket, and others on this one.
func (s *socket) madeRoom(n *node.Node) {
	if other := s.other(n); other != nil {
		if s.room() > 0 {
			other.async.noteRoom()
		}
		other.activity.Departed()
	}
	if s.datagram() {
		s.activity.Departed()
	}
}

func (s *socket) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if c.State == nil {
		c.State = &Receive{Size: size}
	}
	r, err := c.State.(*Receive).receive(t, s, c.Flags)
	for _, ticket := range r.Rights {
		ticket.Drop(t.Node)
	}
	return r.Bytes, err
}

// ReadAhead implements caps.Stream.
func (s *socket) ReadAhead() *caps.ReadAhead { return &s.ahead }

// Lendable implements caps.Stream. TCP lends nothing, since a cork is pulled by calls that cannot wait for a loan.
func (s *socket) Lendable() []byte {
	if in := &s.inbox; s.unix() && s.kind == abi.SOCK_STREAM && len(in.messages) == 1 && len(in.messages[0].rights) == 0 && s.activity.Held() == 0 {
		return in.data.Bytes()
	}
	return nil
}

// Skip implements caps.Stream.
func (s *socket) Skip(n *node.Node, count int) {
	s.inbox.consume(n, count)
	s.madeRoom(n)
}

// Await implements caps.Awaiter.
func (s *socket) Await(t *node.Task, c *caps.Call) (bool, error) {
	if s.kind != abi.SOCK_STREAM {
		return false, caps.ReadAnyway{}
	}
	if c.State == nil {
		c.State = &Receive{Size: 1, Unwritable: 1}
	}
	r, err := c.State.(*Receive).receive(t, s, c.Flags)
	return r.Stream, err
}

// AtMark is the Operation of SIOCATMARK. Its answer, an int32, is always 0, since no byte is ever out of band.
type AtMark struct{}

// Apply implements caps.Operation.
func (AtMark) Apply(_ *node.Task, d *caps.Description) (any, error) {
	if s, err := of(d, 0); err != nil || s.datagram() && !s.unix() {
		return nil, abi.ENOTTY
	}
	return int32(0), nil
}
