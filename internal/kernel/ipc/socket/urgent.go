package socket

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// Out-of-band data. The last byte of a send with MSG_OOB is urgent. It keeps its place in the stream as a message of
// its own, the mark, before which a read stops. The next read passes over it, unless the socket has SO_OOBINLINE.
//
// Invariant: at most one message of an inbox is urgent, and every mark is one byte long.

type urgency uint8

const (
	ordinary urgency = iota
	urgent
	spent // it has been received with MSG_OOB, and only marks the place
)

// putUrgent adds a mark, and makes the one before it an ordinary byte. TCP does so even if that has been received,
// and loses it if a read had come up to it.
func (s *socket) putUrgent(n *node.Node, m message, data []byte) {
	in := &s.inbox
	if !s.unix() && s.hidden() > 0 {
		s.passOver(n, 1)
	}
	for i := range in.messages {
		if old := &in.messages[i]; old.urgency == urgent || !s.unix() {
			old.urgency = ordinary
		}
	}
	m.urgency = urgent
	s.enqueue(n, m, data)
	in.urgent = true
	if d, err := caps.Find(n, s.cap); err == nil && d.Async != nil {
		caps.SignalUrgent(n, d)
	}
}

// hidden is how many marks at the front of the inbox a read passes over.
func (s *socket) hidden() int {
	for i, m := range s.inbox.messages {
		if !s.hides(m) {
			return i
		}
	}
	return len(s.inbox.messages)
}

func (s *socket) hides(m message) bool {
	return m.urgency != ordinary && (!s.options.on(urgentInline) || m.urgency == spent && s.unix())
}

func (s *socket) passOver(n *node.Node, marks int) {
	caps.Discard(n, s.inbox.consume(n, marks))
	s.MadeRoom(n)
}

// dropSpent removes marks that a later one has replaced, so that a read goes on past them.
func (in *inbox) dropSpent(n *node.Node) {
	offset := 0
	in.messages = slices.DeleteFunc(in.messages, func(m message) bool {
		if m.urgency != spent || len(m.rights) > 0 {
			offset += m.length
			return false
		}
		in.data.PutFirst(n, in.data.Take(n, offset+1)[:offset])
		return true
	})
}

// atMark reports whether the next byte of the stream is, or was, the latest to be urgent.
func (in *inbox) atMark() bool {
	for _, m := range in.messages {
		if m.urgency != spent || !in.urgent {
			return m.urgency != ordinary
		}
	}
	return false
}

// nextRun returns how many of the next bytes, up to most, are ordinary. If the first is urgent, it returns that one.
func (in *inbox) nextRun(most int) (size int, isUrgent bool) {
	if !in.urgent {
		return most, false
	}
	if before := in.beforeMark(); before > 0 {
		return min(most, before), false
	}
	return 1, true
}

// beforeMark counts the bytes before the urgent one.
func (in *inbox) beforeMark() (count int) {
	for _, m := range in.messages {
		if m.urgency == urgent {
			break
		}
		count += m.length
	}
	return count
}

// unreadOfStream is FIONREAD, which for TCP stops at the mark.
func (s *socket) unreadOfStream() (count int) {
	for _, m := range s.inbox.messages {
		if m.urgency != ordinary && !s.unix() && !s.options.on(urgentInline) {
			break
		}
		if m.urgency != spent || !s.unix() {
			count += m.length
		}
	}
	return count
}

// takeUrgent is a receive with MSG_OOB, which never waits.
func (op *Receive) takeUrgent(s *socket) (Received, error) {
	in := &s.inbox
	switch {
	case s.listening && !s.unix():
		return Received{}, abi.ENOTCONN
	case !in.urgent || s.options.on(urgentInline):
		return Received{}, abi.EINVAL
	}
	mark, offset := slices.IndexFunc(in.messages, func(m message) bool { return m.urgency == urgent }), in.beforeMark()
	if op.Flags&abi.MSG_PEEK == 0 {
		in.messages[mark].urgency, in.urgent = spent, false
	}
	return Received{Bytes: in.data.Bytes()[offset:][:min(op.Size, 1)], Length: 1, Urgent: true}, nil
}

// AtMark is the Operation of SIOCATMARK. Its answer is an int32.
type AtMark struct{}

// Apply implements caps.Operation.
func (AtMark) Apply(t *node.Task, d *caps.Description) (any, error) {
	s, err := of(d, 0)
	if err != nil || s.datagram() && !s.unix() {
		return nil, abi.ENOTTY
	} else if s.kind != abi.SOCK_STREAM {
		return nil, abi.EOPNOTSUPP
	}
	if err := s.ahead.Settle(t); err != nil {
		return nil, err
	}
	if s.inbox.atMark() && s.activity.Held() == 0 {
		return int32(1), nil
	}
	return int32(0), nil
}
