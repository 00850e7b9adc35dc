package socket

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

const (
	// messageCost is charged for each message beside its bytes, so that empty ones fill an inbox too.
	messageCost = 256
	// maxQueued bounds the descriptors that wait in one kernel's inboxes.
	maxQueued = 1 << 14
	// grownBuffer is about what TCP's send buffer grows to on Linux's loopback.
	grownBuffer = 2 << 20
	// largestPiece is the most that Linux puts in one buffer of a unix stream.
	largestPiece = 36544
)

// An inbox is what a socket has been sent. The lengths of its messages add up to that of its data.
type inbox struct {
	data     ipc.Buffer
	messages []message
	// taken counts the times that references have left the socket, or been copied (garbage.go).
	taken uint64
	// urgent says that one of the messages is (urgent.go).
	urgent bool
	// peekAt is SO_PEEK_OFF, if that is set. Reads may take it below zero, which counts as zero, so that Rewind can undo them.
	peekAt int
}

// A message is a datagram, or a stretch of a stream. Descriptors go with its first byte. They are only
// references to capabilities, whose homes are asked at each use, so a revoke reaches them here too.
type message struct {
	length  int
	from    Address
	by      Identity
	header  ipHeader // of UDP
	date    int64    // when it came, unless it is a part of a stream
	rights  []caps.Ticket
	urgency urgency
	peeked  bool      // with SO_PEEK_OFF, which shows an empty datagram once
	sender  node.Name // of a unix datagram
}

func (m *message) plain() bool { return len(m.rights) == 0 && m.urgency == ordinary }

// Holds implements caps.Holder.
func (s *socket) Holds() int { return s.inbox.data.Len() }

// room is how much more the socket's inbox should take.
func (s *socket) room() int {
	return max(s.options.number(receiveBuffer), bufferSize) - s.waiting()
}

func (s *socket) waiting() int {
	return s.inbox.data.Len() + s.activity.Held() + messageCost*len(s.inbox.messages)
}

// roomIn is how much more the socket may send to the other end. All that waits there for a unix connection counts against
// the sender's SO_SNDBUF. TCP has that buffer on top of the receiver's while memory is plentiful, and unless it has been set,
// it is as large as Linux lets it grow.
func (s *socket) roomIn(n *node.Node, other *socket) int {
	switch size := s.options.number(sendBuffer); {
	case size < bufferSize && s.unix() && !s.datagram():
		return size - other.waiting()
	case !s.tcp() || !ipc.Plentiful(n):
		return other.room()
	case s.options[sendBuffer] == nil:
		return other.room() + grownBuffer
	default:
		return other.room() + size
	}
}

// wholePieces is how much of a write to a stream goes into some room. As on Linux, a unix stream takes a whole piece if it has
// any room, so the short writes of several writers are never mixed.
func (s *socket) wholePieces(room int) int {
	if !s.unix() {
		return room
	}
	piece := min(s.options.number(sendBuffer)/2-64, largestPiece)
	return (room + piece - 1) / piece * piece
}

// put adds a message to the socket's inbox.
func (s *socket) put(n *node.Node, m message, data []byte) error {
	if err := admit(n, m); err != nil {
		return err
	}
	s.enqueue(n, m, data)
	return nil
}

// admit refuses a message for which the kernel has no room.
func admit(n *node.Node, m message) error {
	if err := ipc.Spare(n); err != nil {
		return abi.ENOBUFS
	}
	if part.Of(n).queued+len(m.rights) > maxQueued {
		return abi.ETOOMANYREFS
	}
	return nil
}

// enqueue is put, for what cannot be refused.
func (s *socket) enqueue(n *node.Node, m message, data []byte) {
	in := &s.inbox
	part.Of(n).queued += len(m.rights)
	if len(m.rights) > 0 {
		s.watchCarrier(n)
	}
	if !s.unix() && !s.netlink() {
		if traffic := part.Of(n).trafficOf(s.namespace()); traffic != nil {
			traffic.Bytes, traffic.Packets = traffic.Bytes+uint64(len(data)), traffic.Packets+1
		}
	}
	in.data.Put(n, data)
	if m.length = len(data); s.kind != abi.SOCK_STREAM {
		m.date = n.Date()
	}
	if last := len(in.messages) - 1; s.kind == abi.SOCK_STREAM && last >= 0 && continues(in.messages[last], m) {
		in.messages[last].length += m.length
	} else {
		in.messages = append(in.messages, m)
	}
	s.async.noteData()
	s.activity.Onsets.Note(n, abi.POLLIN)
	s.activity.Arrived()
}

// Activity implements ipc.Source.
func (s *socket) Activity() *ipc.Activity { return &s.activity }

// Rewind implements ipc.Source.
func (s *socket) Rewind(n *node.Node, data []byte) {
	s.inbox.data.PutFirst(n, data)
	s.inbox.peekAt += len(data)
	s.inbox.messages = slices.Insert(s.inbox.messages, 0, message{length: len(data), from: s.peerAddress, by: Identity{PID: s.peerIdentity.PID, Owner: s.peerIdentity.Owner}})
	s.activity.Arrived()
}

func continues(last, m message) bool { return last.by == m.by && last.plain() && m.plain() }

// stretch is how much of a stream one read may take: up to the end of the first message that has
// descriptors, or up to a mark, and if senders matter, only what one sent.
func stretch(messages []message, oneSender bool) int {
	length := 0
	for i, m := range messages {
		if oneSender && m.by != messages[0].by || i > 0 && m.urgency != ordinary {
			break
		}
		if length += m.length; len(m.rights) > 0 {
			break
		}
	}
	return length
}

// consume removes so many bytes, or an empty message, and returns the descriptors that went with them.
func (in *inbox) consume(n *node.Node, count int) (rights []caps.Ticket) {
	in.data.Take(n, count)
	in.peekAt = max(0, in.peekAt) - count
	for first := true; first || count > 0; first = false {
		m := &in.messages[0]
		rights, m.rights = append(rights, m.rights...), nil
		taken := min(count, m.length)
		count, m.length = count-taken, m.length-taken
		if m.length == 0 {
			in.messages, in.urgent = in.messages[1:], in.urgent && m.urgency != urgent
		}
	}
	part.Of(n).queued -= len(rights)
	in.taken += uint64(len(rights))
	return rights
}

// peekRights returns copies of the descriptors that consume would, from a message on.
func (in *inbox) peekRights(from, count int) (rights []caps.Ticket) {
	for i := from; i == from || count > 0; i++ {
		m := &in.messages[i]
		for k := range m.rights {
			rights = append(rights, m.rights[k].Copy())
		}
		count -= m.length
	}
	in.taken += uint64(len(rights))
	return rights
}

func (in *inbox) discard(n *node.Node, closing *caps.Closing) {
	for len(in.messages) > 0 {
		for _, ticket := range in.consume(n, in.messages[0].length) {
			closing.Add(n, ticket)
		}
	}
}
