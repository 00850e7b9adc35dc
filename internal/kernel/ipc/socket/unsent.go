package socket

import (
	"math/bits"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A unix socket's queue for sending is the memory of what it has sent and nobody has read, which waits in other sockets' inboxes.

func init() { codec.Register((*Unsent)(nil), askUnsent{}) }

// Unsent is the Operation of SIOCOUTQ. Its answer is an int32, or ENOTSOCK.
type Unsent struct{ receivers node.Round }

// Apply implements caps.Operation.
func (op *Unsent) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	if err != nil {
		return nil, err
	}
	size := 0
	switch other := s.other(t.Node); {
	case !s.unix():
		size = s.corked()
	case s.datagram():
		if err := op.receivers.AskAll(t, s.sentTo, askUnsent{s.name}); err != nil {
			return nil, err
		}
		for i := range op.receivers.Len() {
			answer, _ := op.receivers.Answer(i)
			some, _ := answer.(int)
			size += some
		}
	case other != nil:
		if err := other.ahead.Settle(t); err != nil {
			return nil, err
		}
		size = other.chargeTo(s.name)
	}
	return int32(size), nil
}

// askUnsent answers with the memory of a socket's datagrams on one kernel.
type askUnsent struct{ sender node.Name }

func (a askUnsent) Serve(t *node.Task) (any, error) {
	sockets, size := part.Of(t.Node).sockets, 0
	for _, name := range sortedNames(sockets) {
		size += sockets[name].chargeTo(a.sender)
	}
	return size, nil
}

// corked is all that TCP or UDP has not sent, since the rest arrives at once.
func (s *socket) corked() int {
	if s.cork == nil {
		return 0
	}
	return s.cork.data.Len()
}

// A charge is memory in an inbox, and the socket that it counts against.
type charge struct {
	sender node.Name
	size   int
}

// charges counts the writes to a stream that the inbox has joined as one.
func (s *socket) charges() (all []charge) {
	if !s.unix() {
		return nil
	}
	for _, m := range s.inbox.messages {
		c := charge{s.peer, bufferMemory(s.kind, m.length)}
		if s.datagram() {
			c.sender = m.sender
		}
		all = append(all, c)
	}
	return all
}

func (s *socket) chargeTo(sender node.Name) (size int) {
	for _, c := range s.charges() {
		if c.sender == sender {
			size += c.size
		}
	}
	return size
}

// bufferMemory is Linux's truesize of one send: for each sk_buff, a head whose size is a power of two, and whole pages.
func bufferMemory(kind, length int) int {
	const page, skBuff, sharedInfo, leastHead = 4096, 256, 320, 512
	mostInHead := 4*page - sharedInfo
	if kind == abi.SOCK_STREAM {
		if length > largestPiece {
			return bufferMemory(kind, largestPiece) + bufferMemory(kind, length-largestPiece)
		}
		mostInHead = page - sharedInfo
	}
	paged := (max(0, length-mostInHead) + page - 1) / page * page
	head := max(leastHead, length-paged+sharedInfo)
	return skBuff + 1<<bits.Len(uint(head-1)) + paged
}
