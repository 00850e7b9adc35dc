package node

import (
	"encoding/binary"
	"math"

	"rookery/internal/kernel/event"
)

// The model of a fabric must know which messages a call has caused, on any kernel. So the task of such a thread has a Trail, and so has
// each task that serves one of its requests. An answer takes its task's trail back to the asker. What the receiver of a notice
// does is not followed, since nothing comes back from that.
//
// Invariant: during a step, Node.trail is the Trail of the task that is being stepped.

// A Trail is the messages that a task has sent, and that were sent for its requests.
type Trail struct {
	messages []event.Message
	stage    uint16 // the latest that the task has heard from
}

// longestTrail has room for a round trip to every kernel, twice over.
const longestTrail = 4096

// Take empties the trail, which may be nil.
func (t *Trail) Take() (messages []event.Message) {
	if t != nil {
		messages, *t = t.messages, Trail{}
	}
	return messages
}

func (t *Trail) add(messages ...event.Message) {
	t.messages = append(t.messages, messages[:min(len(messages), longestTrail-len(t.messages))]...)
}

// stepOnTrail is step, for a task whose trail is not the present one.
func (t *Task) stepOnTrail() {
	n := t.Node
	outer := n.trail
	n.trail = t.Trail
	t.step()
	n.trail = outer
}

// sendOnTrail is send, while there is a trail.
func (n *Node) sendOnTrail(to ID, h header, body, about any) {
	t, counted := n.trail, n.Counters.Messages
	b := n.encode(h, body, about)
	if n.Counters.Messages == counted {
		n.sendEncoded(to, b)
		return
	}
	m := event.Message{From: uint16(n.ID), To: uint16(to), Bytes: uint32(len(b)), Stage: min(t.stage, math.MaxUint16-1) + 1, Role: n.roleOf(h)}
	if t.add(m); m.Role == event.Notice {
		n.sendEncoded(to, b)
		return
	}
	var carried []event.Message
	if m.Role != event.Request {
		carried = t.Take()
	}
	wrapped := binary.AppendUvarint([]byte{byte(kindTrailed) << 1}, uint64(m.Stage))
	wrapped = binary.AppendUvarint(wrapped, uint64(len(carried)))
	for _, m := range carried {
		for _, field := range [...]uint32{uint32(m.From), uint32(m.To), m.Bytes, uint32(m.Stage), uint32(m.Role)} {
			wrapped = binary.AppendUvarint(wrapped, uint64(field))
		}
	}
	n.sendEncoded(to, append(wrapped, b...))
}

func (n *Node) roleOf(h header) event.Role {
	switch {
	case h.kind == kindAnswer || h.kind == kindRefusal:
		return event.Answer
	case h.kind != kindRequest || h.question == Name{}:
		return event.Notice
	case h.question.Home != n.ID:
		return event.Forwarded
	}
	return event.Request
}

// receiveTrailed is given a stage, a trail and a message.
func (n *Node) receiveTrailed(from ID, b []byte) {
	next := func() uint64 {
		v, size := binary.Uvarint(b)
		b = b[size:]
		return v
	}
	trail := &Trail{stage: uint16(next())}
	for range next() {
		trail.add(event.Message{From: uint16(next()), To: uint16(next()), Bytes: uint32(next()), Stage: uint16(next()), Role: event.Role(next())})
	}
	h, _, _, _ := parse(b)
	if q := n.asked[h.question.Serial]; h.question.Home == n.ID && q != nil && q.task.Trail != nil {
		own := q.task.Trail
		own.add(trail.messages...)
		own.stage, trail = max(own.stage, trail.stage), own
	}
	if h.kind == kindRequest {
		n.trail = trail // for its task
	}
	n.receive(from, b)
	n.trail = nil
}
