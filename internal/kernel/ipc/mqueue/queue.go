package mqueue

import (
	"fmt"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() {
	codec.Register((*end)(nil), (*Send)(nil), (*Receive)(nil), Message{}, GetSet{}, Attributes{}, (*namespace.Translator)(nil))
}

// Linux's limits, for root.
const (
	MostPriority   = 32767
	LargestMessage = 16 << 20
	MostMessages   = 65536
)

// Attributes are a struct mq_attr.
type Attributes struct {
	Flags, MostMessages, MessageSize, Messages int64
	Reserved                                   [4]int64
}

// A Message is one that is queued.
type Message struct {
	Priority uint32
	Text     []byte
}

// overhead is charged for a queue, and for a message beside its bytes.
const overhead = 128

type queue struct {
	stat       abi.Stat
	most, size int
	messages   []Message // highest priority first, and then oldest first
	maker      uint32
	opens      int
	named      bool
	activity   ipc.Activity
	locks      fs.StreamLocks
	receivers  int // that wait
	request    *Request
}

// An end is one open of a queue.
type end struct {
	caps.Inert
	queue *queue
}

func queueOf(d *caps.Description, need caps.Rights) (*queue, error) {
	if e, ok := d.File().(*end); ok && d.Cap.Rights.Has(need) {
		return e.queue, nil
	}
	return nil, abi.EBADF
}

// reap frees a queue that has no name and is not open.
func (q *queue) reap(n *node.Node) {
	if q.named || q.opens > 0 {
		return
	}
	for _, m := range q.messages {
		ipc.Release(n, len(m.Text)+overhead)
	}
	caps.Unreserve(n, overhead)
	charged := part.Of(n).charged
	if charged[q.maker] -= charge(int64(q.most), int64(q.size)); charged[q.maker] == 0 {
		delete(charged, q.maker)
	}
}

func (e *end) Close(t *node.Task, _ *caps.Call) error {
	e.queue.opens--
	e.queue.reap(t.Node)
	return nil
}

func (e *end) Stat(*node.Task, *caps.Call) (abi.Stat, error) { return e.queue.stat, nil }

// Inode implements fs.Unnamed.
func (e *end) Inode() *abi.Stat { return &e.queue.stat }

func (e *end) Size(*node.Task, *caps.Call) (int64, error) { return e.queue.stat.Size, nil }

// Read gives the line that describes the queue.
func (e *end) Read(t *node.Task, c *caps.Call, size int) ([]byte, error) {
	if c.State == nil {
		c.State = new(namespace.Translator)
	}
	translator := c.State.(*namespace.Translator)
	if err := translator.Wait(); err != nil { // the request may have ended since it asked
		return nil, err
	}
	var bytes int
	var r Request
	for _, m := range e.queue.messages {
		bytes += len(m.Text)
	}
	if e.queue.request != nil {
		r = *e.queue.request
	}
	if err := translator.Show(t, c.Caller.Credentials.PIDs().Name(), &r.PID); err != nil {
		return nil, err
	}
	line := fmt.Appendf(nil, "QSIZE:%-10d NOTIFY:%-5d SIGNO:%-5d NOTIFY_PID:%-6d\n", bytes, r.How, r.Signal, r.PID)
	line = line[min(c.Offset, int64(len(line))):]
	return line[:min(size, len(line))], nil
}

func (e *end) Poll(t *node.Task) caps.Readiness {
	q := e.queue
	return q.activity.Report(t, ipc.If(len(q.messages) > 0, abi.POLLIN)|ipc.If(len(q.messages) < q.most, abi.POLLOUT))
}

// wait waits for the queue to change, until a date.
func (q *queue) wait(t *node.Task, d *caps.Description, deadline int64) error {
	nonblocking := d.Flags&abi.O_NONBLOCK != 0
	if !nonblocking && t.Node.Date() >= deadline {
		return abi.ETIMEDOUT
	}
	if err := q.activity.Wait(t, nonblocking); err != node.ErrWait || deadline == machine.Never {
		return err
	}
	return t.WakeBy(node.Realtime, deadline)
}

// Send is the Operation of mq_timedsend.
type Send struct {
	Message
	// Size is what the caller gave. Text is short if that is too much, or Unreadable is set.
	Size       uint64
	Unreadable bool
	Deadline   int64
	Sender     socket.Identity

	notice node.Round
	bill   caps.Bill // while it waits
}

// Apply implements caps.Operation.
func (op *Send) Apply(t *node.Task, d *caps.Description) (any, error) {
	op.bill.Refund(t.Node)
	q, err := queueOf(d, caps.MayWrite)
	switch {
	case op.notice.Len() > 0:
		return nil, op.notice.Wait()
	case err != nil:
		return nil, err
	case op.Size > uint64(q.size):
		return nil, abi.EMSGSIZE
	case op.Unreadable:
		return nil, abi.EFAULT
	case len(q.messages) >= q.most:
		if err = q.wait(t, d, op.Deadline); err == node.ErrWait && !op.bill.Keep(t, len(op.Text)) {
			err = abi.ENOMEM
		}
		return nil, err
	}
	if err := ipc.AwaitHold(t, len(op.Text)+overhead); err != nil {
		return nil, err
	}
	if !ipc.Hold(t.Node, len(op.Text)+overhead) {
		return nil, abi.ENOMEM
	}
	at := len(q.messages)
	for at > 0 && q.messages[at-1].Priority < op.Priority {
		at--
	}
	t.Node.Charge(len(op.Text))
	q.messages = slices.Insert(q.messages, at, op.Message)
	q.activity.Onsets.Note(t.Node, abi.POLLIN)
	q.activity.Arrived()
	if len(q.messages) == 1 && q.receivers == 0 {
		q.notify(t, &op.notice, op.Sender)
	}
	return nil, op.notice.Wait()
}

// Receive is the Operation of mq_timedreceive. Its answer is a Message.
type Receive struct {
	Size     uint64
	Deadline int64

	waiting bool
}

// Apply implements caps.Operation.
func (op *Receive) Apply(t *node.Task, d *caps.Description) (any, error) {
	q, err := queueOf(d, caps.MayRead)
	if err != nil {
		return nil, err
	} else if op.Size < uint64(q.size) {
		return nil, abi.EMSGSIZE
	}
	if op.waiting {
		op.waiting = false
		q.receivers--
	}
	if len(q.messages) == 0 {
		if err = q.wait(t, d, op.Deadline); err == node.ErrWait {
			op.waiting = true
			q.receivers++
		}
		return nil, err
	}
	m := q.messages[0]
	q.messages[0], q.messages = Message{}, q.messages[1:]
	ipc.Release(t.Node, len(m.Text)+overhead)
	q.activity.Onsets.Note(t.Node, abi.POLLOUT)
	q.activity.Departed()
	return m, nil
}

// GetSet is the Operation of mq_getsetattr. Its answer is the Attributes from before.
type GetSet struct {
	Set   bool
	Flags uint32
}

// Apply implements caps.Operation.
func (op GetSet) Apply(_ *node.Task, d *caps.Description) (any, error) {
	q, err := queueOf(d, 0)
	if err != nil {
		return nil, err
	}
	old := Attributes{Flags: int64(d.Flags & abi.O_NONBLOCK), MostMessages: int64(q.most), MessageSize: int64(q.size), Messages: int64(len(q.messages))}
	if op.Set {
		d.Flags = d.Flags&^abi.O_NONBLOCK | op.Flags
	}
	return old, nil
}

// Locks is for package fs.
func (e *end) Locks() *fs.StreamLocks { return &e.queue.locks }
