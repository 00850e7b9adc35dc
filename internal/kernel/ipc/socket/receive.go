package socket

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Receive)(nil), Received{}, Unreceive{}, AtMark{}, KeepFailure(0)) }

// Receive is the Operation of recvmsg. Its answer is Received.
type Receive struct {
	// Size is how much the guest asks for, and Unwritable how much at the end of that is at a bad address. A stream keeps
	// what does not fit before that. A datagram is lost, as on Linux.
	Size, Unwritable int
	Flags            uint32
	// Continued says that the call has some bytes already, and so ends at a mark (urgent.go).
	Continued bool
	// FailureFirst has a stream report a failure before the bytes that came ahead of it, as recvmmsg does.
	FailureFirst bool
	// Hold is as in caps.Read.
	Hold bool

	patience patience
}

// Received is a datagram, or part of a stream. At the end of the stream it is empty, and Stream is false.
type Received struct {
	Bytes []byte
	// Length is that of Bytes, or of the whole datagram.
	Length int
	Stream bool
	Urgent bool
	// Bounced says that it is from the queue of errors.
	Bounced bool
	// Held is as in caps.Data.
	Held bool
	// Discarded says that TCP has dropped Length bytes, as MSG_TRUNC asks, and gives none.
	Discarded bool
	From      Address
	// Rights are the receiver's to use up.
	Rights []caps.Ticket
	// Sender is zero unless the socket has SO_PASSCRED.
	Sender   Identity
	Controls []Control
}

// Apply implements caps.Operation.
func (op *Receive) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayRead)
	if err != nil {
		return nil, err
	}
	r, err := op.receive(t, s, d.Flags)
	if r.Held {
		d.Hold(t.Node)
	}
	return r, err
}

func (op *Receive) receive(t *node.Task, s *socket, status uint32) (Received, error) {
	s.async.awaitsData, s.unused = false, false
	nonblocking := status&abi.O_NONBLOCK != 0 || op.Flags&abi.MSG_DONTWAIT != 0
	if err := s.activity.AwaitHeld(t, op.Continued || !nonblocking && len(s.inbox.messages) == 0); err != nil {
		return Received{}, err
	}
	if err := s.ahead.Settle(t); err != nil {
		return Received{}, err
	}
	switch {
	case s.unix() && s.kind == abi.SOCK_STREAM && !s.connected:
		return Received{}, abi.EINVAL
	case s.kind == abi.SOCK_SEQPACKET && !s.connected:
		return Received{}, abi.ENOTCONN
	case op.FailureFirst && s.failure != 0 && !op.patience.begun && op.Flags&abi.MSG_ERRQUEUE == 0:
		return Received{}, s.takeFailure()
	case op.Flags&abi.MSG_ERRQUEUE != 0 && !s.unix() && !s.netlink():
		return op.takeBounce(s)
	case op.Flags&abi.MSG_OOB != 0 && s.kind == abi.SOCK_STREAM:
		return op.takeUrgent(s)
	case op.Flags&abi.MSG_OOB != 0 && s.unix():
		return Received{}, abi.EOPNOTSUPP
	case op.Continued && s.inbox.atMark():
		return Received{}, nil
	}
	if s.inbox.urgent {
		s.inbox.dropSpent(t.Node)
	}
	hidden := s.hidden()
	meetsMark := op.Size == 0 && s.unix() && hidden > 0 // which is all that a read of no bytes waits for
	if hidden > 0 && (op.Size > 0 || s.unix()) && op.Flags&abi.MSG_PEEK == 0 {
		s.passOver(t.Node, hidden)
		hidden = 0
	}
	op.patience.begin(s, nonblocking, receiveTimeout)
	switch at := op.start(s, hidden); {
	case s.listening && s.tcp():
		return Received{}, abi.ENOTCONN
	case s.failure != 0 && s.kind != abi.SOCK_STREAM:
		return Received{}, s.takeFailure()
	case len(s.inbox.messages) > at.message:
		if op.wantsMore(s, at) && op.patience.wait(t, s) == node.ErrWait {
			return Received{}, node.ErrWait
		}
		return op.take(t.Node, s, at), nil
	case meetsMark, op.Continued && s.failure != 0 && s.tcp(): // the call returns its count, and the next must still find the failure
		return Received{}, nil
	case s.failure != 0 && !s.gotEnd:
		return Received{}, s.takeFailure()
	case s.readShut && !(s.datagram() && nonblocking):
		return Received{}, nil
	case !s.datagram() && !s.connected:
		return Received{}, abi.ENOTCONN
	}
	err := op.patience.wait(t, s)
	s.async.awaitsData = err == node.ErrWait && s.kind == abi.SOCK_STREAM
	if err != node.ErrWait && op.Size == 0 && s.tcp() && !nonblocking { // Linux waits once, and then has all that was asked for
		err = nil
	}
	return Received{}, err
}

// KeepFailure is the Operation that leaves an error for the socket's next call.
type KeepFailure abi.Errno

// Apply implements caps.Operation.
func (op KeepFailure) Apply(_ *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayRead)
	if err == nil {
		s.failure = abi.Errno(op)
		s.activity.Changed()
	}
	return nil, err
}

// wantsMore is SO_RCVLOWAT, and MSG_WAITALL for a peek, which cannot be made in pieces. Only TCP has that.
func (op *Receive) wantsMore(s *socket, at place) bool {
	const both = abi.MSG_PEEK | abi.MSG_WAITALL
	least := min(op.Size, s.options.number(receiveLowWater))
	if op.Flags&both == both && s.tcp() {
		least = op.Size
	}
	return s.kind == abi.SOCK_STREAM && least > 1 && s.inbox.data.Len()-at.offset < least && !s.readShut && !s.inbox.urgent && s.room() > 0
}

// take leaves the inbox as it is if it begins with hidden marks.
func (op *Receive) take(n *node.Node, s *socket, at place) Received {
	messages := s.inbox.messages[at.message:]
	first, credentials := messages[0], s.unix() && s.options.on(passCredentials)
	r := Received{Length: first.length - at.within, Stream: s.kind == abi.SOCK_STREAM, From: first.from, Controls: s.controlsFor(first)}
	if r.Discarded = s.tcp() && op.Flags&abi.MSG_TRUNC != 0; r.Discarded {
		r.Length = min(op.Size, stretch(messages, false)-at.within)
	} else if r.Stream {
		r.Length = min(op.Size-op.Unwritable, stretch(messages, credentials)-at.within)
	}
	if r.Stream && r.Length == 0 && op.Size > 0 {
		return r
	}
	if credentials {
		r.Sender = first.by
	}
	if !r.Discarded {
		r.Bytes = s.inbox.data.Bytes()[at.offset:][:min(op.Size, r.Length)]
	}
	n.Charge(len(r.Bytes))
	if op.Flags&abi.MSG_PEEK == 0 && at.message == 0 {
		if first.urgency == urgent && s.unix() { // even a read of no bytes passes the mark of one that is inline
			s.inbox.messages[0].urgency, s.inbox.urgent = ordinary, false
		}
		r.Rights = s.inbox.consume(n, r.Length)
		if r.Held = op.Hold && r.Stream && len(r.Bytes) > 0; r.Held {
			s.activity.Hold(len(r.Bytes))
		} else {
			s.MadeRoom(n)
		}
	} else {
		reach := at.within + r.Length
		if r.Stream && s.unix() && op.Flags&abi.MSG_PEEK != 0 {
			// As on Linux, a peek finds the next descriptors even if its buffer is full before their message.
			reach = stretch(messages, credentials)
		}
		r.Rights = s.inbox.peekRights(at.message, reach)
		if op.peeksAtOffset(s) {
			s.inbox.peekAt, messages[0].peeked = at.offset+min(op.Size, r.Length), true
		}
	}
	return r
}

// MadeRoom wakes senders. Those of a connection wait on their own socket, and others on this one.
func (s *socket) MadeRoom(n *node.Node) {
	if other := s.other(n); other != nil {
		if other.roomIn(n, s) > 0 {
			other.async.noteRoom()
			other.activity.Onsets.Note(n, ipc.If(!s.tcp() || other.activity.Full(), abi.POLLOUT))
		}
		if s.tcp() {
			other.activity.Wake()
		} else {
			other.activity.Departed()
		}
	}
	if s.datagram() {
		s.activity.Departed()
	}
}

// noteRoom is ipc.Activity.NoteRoom.
func (s *socket) noteRoom(n *node.Node) {
	if other := s.other(n); other != nil && s.tcp() {
		s.activity.NoteRoom(s.roomIn(n, other) > 0)
	}
}

func (s *socket) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if c.State == nil {
		c.State = &Receive{Size: size, Hold: c.Hold}
	}
	r, err := c.State.(*Receive).receive(t, s, c.Flags)
	caps.Discard(t.Node, r.Rights)
	if c.Faults && r.Length > len(r.Bytes) { // a part must not pass for the datagram
		return nil, abi.EFAULT
	}
	return r.Bytes, err
}

// ReadAhead implements caps.Stream.
func (s *socket) ReadAhead() *caps.ReadAhead { return &s.ahead }

// Lendable implements caps.Stream. TCP lends nothing, since a cork is pulled by calls that cannot wait for a loan.
func (s *socket) Lendable() []byte {
	if len(s.inbox.messages) == 1 {
		return s.Front()
	}
	return nil
}

// Front implements caps.Flow.
func (s *socket) Front() []byte {
	if in := &s.inbox; s.unix() && s.kind == abi.SOCK_STREAM && len(in.messages) > 0 && in.messages[0].plain() && s.activity.Held() == 0 && s.options[receiveLowWater] == nil {
		return in.data.Bytes()[:in.messages[0].length]
	}
	return nil
}

// Outgoing implements caps.Duplex.
func (s *socket) Outgoing(n *node.Node) *caps.ReadAhead {
	if other := s.other(n); other != nil {
		return &other.ahead
	}
	return nil
}

// Skip implements caps.Stream.
func (s *socket) Skip(n *node.Node, count int) {
	s.inbox.consume(n, count)
	s.MadeRoom(n)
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

// Holding implements caps.Awaiter.
func (s *socket) Holding() bool { return s.activity.Held() > 0 }

// Release implements caps.Awaiter.
func (s *socket) Release(n *node.Node) {
	s.activity.Release()
	s.MadeRoom(n)
}

// PutBack implements caps.Awaiter.
func (s *socket) PutBack(t *node.Task, data []byte) error { return Unreceive{Bytes: data}.put(t, s) }

// Unreceive is the Operation that puts back the end of what was Received from a stream, which the caller could not store.
type Unreceive struct {
	Bytes []byte
	// Rights are used up if the answer is not an error.
	Rights []caps.Ticket
	Sender Identity
}

// Apply implements caps.Operation.
func (op Unreceive) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, caps.MayRead)
	if err != nil {
		return nil, err
	}
	return nil, op.put(t, s)
}

func (op Unreceive) put(t *node.Task, s *socket) error {
	if s.kind != abi.SOCK_STREAM { // Linux loses a datagram
		return abi.EFAULT
	}
	if err := s.activity.OutwaitHeld(t); err != nil {
		return err
	}
	if err := s.ahead.Settle(t); err != nil {
		return err
	}
	s.Rewind(t.Node, op.Bytes)
	first := &s.inbox.messages[0]
	first.by, first.rights = cmp.Or(op.Sender, first.by), slices.Clone(op.Rights)
	if part.Of(t.Node).queued += len(op.Rights); len(op.Rights) > 0 {
		s.watchCarrier(t.Node)
	}
	return nil
}
