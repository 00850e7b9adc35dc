package sysv

import (
	"math"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*queue)(nil), (*Send)(nil), (*Receive)(nil), Message{}) }

// messageCost is about what a message takes of the kernel's memory beside its text.
const messageCost = 64

// A Message is a struct msgbuf. Its Text is never written to.
type Message struct {
	Type int64
	Text []byte
}

// A queue holds messages. One leaves only in the step that answers its receiver, so a receiver that is
// interrupted while it waits has taken nothing.
type queue struct {
	header
	messages           []Message
	bytes, capacity    uint64
	sent, received     stamp
	senders, receivers node.Queue
}

// A stamp says who last did something, and when.
type stamp struct {
	pid  int32
	time int64
}

func newQueue(_ *node.Node, c *create) (object, error) { return &queue{capacity: c.limits.Bytes}, nil }

func (q *queue) size() uint64 { return 0 }

func (q *queue) describe(_ *node.Node, into *Status) {
	into.Queue = abi.MsqidDS{
		Perm: q.perm, Stime: q.sent.time, Rtime: q.received.time, Ctime: q.ctime,
		Cbytes: q.bytes, Qnum: uint64(len(q.messages)), Qbytes: q.capacity, Lspid: q.sent.pid, Lrpid: q.received.pid,
	}
}

func (q *queue) remove(n *node.Node) {
	unlist(n, Queue, q)
	ipc.Release(n, int(q.bytes)+len(q.messages)*messageCost)
	q.senders.WakeAll()
	q.receivers.WakeAll()
}

// A QueueCall is what Send and Receive have in common.
type QueueCall struct {
	ID    ID
	Flags uint32
	PID   int32
	By    *cred.Credentials

	waited bool
}

func (c *QueueCall) queue(n *node.Node, access uint32) (*queue, error) {
	q, err := find[*queue](n, Queue, c.ID)
	if err != nil && c.waited {
		return nil, abi.EIDRM
	} else if err != nil {
		return nil, err
	}
	return q, q.permit(c.By, access)
}

// wait waits for a change, or fails with refusal if the call must not wait. No handler's SA_RESTART restarts it.
func (c *QueueCall) wait(t *node.Task, on *node.Queue, refusal abi.Errno) error {
	switch {
	case c.Flags&abi.IPC_NOWAIT != 0:
		return refusal
	case t.Interrupted():
		return abi.ERESTARTNOHAND
	}
	t.Awaits(node.AwaitsEvent)
	c.waited = true
	return on.Wait(t)
}

// Send is the request of msgsnd.
type Send struct {
	QueueCall
	Message Message

	bill caps.Bill // while it waits
}

// Serve implements node.Request.
func (s *Send) Serve(t *node.Task) (any, error) {
	s.bill.Refund(t.Node)
	q, err := s.queue(t.Node, abi.W_OK)
	if err != nil {
		return nil, err
	}
	// The capacity bounds the number of messages too, since they may be empty.
	size := len(s.Message.Text)
	if q.bytes+uint64(size) > q.capacity || uint64(len(q.messages)) >= q.capacity {
		if err = s.wait(t, &q.senders, abi.EAGAIN); err == node.ErrWait && !s.bill.Keep(t, size) {
			err = abi.ENOMEM
		}
		return nil, err
	}
	if err := ipc.AwaitHold(t, size+messageCost); err != nil {
		return nil, err
	}
	if !ipc.Hold(t.Node, size+messageCost) {
		return nil, abi.ENOMEM
	}
	t.Node.Charge(size)
	q.messages, q.bytes, q.sent = append(q.messages, s.Message), q.bytes+uint64(size), stamp{s.PID, seconds(t.Node)}
	q.receivers.WakeAll()
	return nil, nil
}

// Receive is the request of msgrcv. Its answer is a Message of at most Size bytes.
type Receive struct {
	QueueCall
	Size uint64
	Type int64
}

// Serve implements node.Request.
func (r *Receive) Serve(t *node.Task) (any, error) {
	q, err := r.queue(t.Node, abi.R_OK)
	if err != nil {
		return nil, err
	}
	i := r.choose(q.messages)
	if i < 0 {
		return nil, r.wait(t, &q.receivers, abi.ENOMSG)
	}
	m := q.messages[i]
	size := uint64(len(m.Text))
	switch {
	case size > r.Size && r.Flags&abi.MSG_NOERROR == 0:
		return nil, abi.E2BIG
	case size > r.Size && r.Flags&abi.MSG_COPY != 0:
		return nil, abi.EINVAL
	case r.Flags&abi.MSG_COPY == 0:
		q.messages, q.bytes, q.received = slices.Delete(q.messages, i, i+1), q.bytes-size, stamp{r.PID, seconds(t.Node)}
		ipc.Release(t.Node, len(m.Text)+messageCost)
		q.senders.WakeAll()
	}
	t.Node.Charge(len(m.Text) + len(q.messages))
	return Message{m.Type, m.Text[:min(size, r.Size)]}, nil
}

// choose returns the place of the message that is asked for, or -1.
func (r *Receive) choose(messages []Message) int {
	switch {
	case r.Flags&abi.MSG_COPY != 0: // the type is a place
		if r.Type < 0 || r.Type >= int64(len(messages)) {
			return -1
		}
		return int(r.Type)
	case r.Type < 0: // the first of the lowest type, up to that
		best, bound := -1, -max(r.Type, -math.MaxInt64)
		for i, m := range messages {
			if m.Type <= bound {
				best, bound = i, m.Type-1
			}
		}
		return best
	}
	except := r.Flags&abi.MSG_EXCEPT != 0
	return slices.IndexFunc(messages, func(m Message) bool { return r.Type == 0 || (m.Type == r.Type) != except })
}
