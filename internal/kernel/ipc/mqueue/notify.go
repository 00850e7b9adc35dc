package mqueue

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() { codec.Register(Notify{}) }

// CookieSize is the length of what libc is sent, through a netlink socket, so that it starts a thread.
const CookieSize = 32

// The last byte of a cookie says what has happened.
const (
	wokenUp = 1
	removed = 2
)

// A Request is a process's wish to be told, once, of a message that comes to an empty queue.
type Request struct {
	PID    int32
	How    int32
	Signal abi.Signal
	Value  uint64
	// Socket and Cookie are for SIGEV_THREAD.
	Socket caps.Cap
	Cookie [CookieSize]byte
}

func (r *Request) sendCookie(outcome byte) node.Request {
	r.Cookie[CookieSize-1] = outcome
	return r.Socket.Request(socket.Inject{Bytes: slices.Clone(r.Cookie[:])})
}

// notify uses the request up. The sender waits for the round, so that a signal is pending when its call returns.
func (q *queue) notify(t *node.Task, round *node.Round, sender socket.Identity) {
	r := q.request
	q.request = nil
	switch {
	case r == nil:
	case r.How == abi.SIGEV_THREAD:
		round.Ask(t, r.Socket.Home, r.sendCookie(wokenUp))
	case r.How == abi.SIGEV_SIGNAL:
		round.Ask(t, t.Node.ID, proc.KillRequest(r.PID, abi.SigInfo{Signal: r.Signal, Code: abi.SI_MESGQ, HasPID: true, PID: sender.PID, UID: int32(sender.UID), Value: r.Value}))
	}
}

// cancel takes a process's request back.
func (q *queue) cancel(n *node.Node, pid int32) {
	r := q.request
	if r == nil || r.PID != pid {
		return
	}
	q.request = nil
	if r.How == abi.SIGEV_THREAD {
		n.Post(r.Socket.Home, r.sendCookie(removed))
	}
}

// Unlock implements caps.Locker: a request ends when its process closes any descriptor of the queue, as a record lock does.
func (e *end) Unlock(t *node.Task, _ *caps.Call, process int32, through node.Name) error {
	e.queue.cancel(t.Node, process)
	return e.queue.locks.Unlock(t, process, through)
}

// Notify is the Operation of mq_notify. The process must have called caps.Table.OwnLocks.
type Notify struct {
	Request
	Cancel bool
}

// Apply implements caps.Operation.
func (op Notify) Apply(t *node.Task, d *caps.Description) (any, error) {
	q, err := queueOf(d, 0)
	switch {
	case err != nil:
		return nil, err
	case op.Cancel:
		q.cancel(t.Node, op.PID)
	case q.request != nil:
		return nil, abi.EBUSY
	default:
		q.request = new(op.Request)
	}
	return nil, nil
}
