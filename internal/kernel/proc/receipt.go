package proc

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Channels never push back, and many kernels can make events faster than one client takes them. So a diary asks now and then
// for a receipt, and its threads wait while it lacks two.
//
// Invariant: a client that has gone holds nobody up.

func init() { codec.Register((*receipt)(nil), (*awaitReceipt)(nil)) }

const (
	receiptEvery = 2048 // events
	mostOwed     = 2
)

// observers has those that are attached to this kernel.
type observers struct{ byClient map[machine.Peer]*observer }

var observersPart = node.NewPart(func(*node.Node) *observers { return &observers{map[machine.Peer]*observer{}} })

// An observer counts the receipts that a client has been asked for, and those that it has given.
type observer struct {
	asked, given uint64
	waiting      node.Queue
	rounds       rounds // lockstep.go
}

// AddObserver is for a client that is about to observe a job.
func AddObserver(n *node.Node, client machine.Peer) {
	observersPart.Of(n).byClient[client] = &observer{rounds: rounds{round: firstRound}}
}

// TakeReceipt is for an event.Receipt from a client.
func TakeReceipt(n *node.Node, client machine.Peer) {
	if o := observersPart.Of(n).byClient[client]; o != nil {
		o.given++
		o.waiting.WakeAll()
	}
}

// RemoveObserver is for any client that has gone.
func RemoveObserver(n *node.Node, client machine.Peer) {
	all := observersPart.Of(n).byClient
	if o := all[client]; o != nil {
		delete(all, client)
		o.waiting.WakeAll()
		o.rounds.begin(n, round{Number: freeRound})
	}
}

// A receipt is a diary's wait for one. Its request follows the batches to the anchor, and from there to the client.
type receipt struct {
	diary *diary
	ask   node.Ask
}

func (r *receipt) Serve(t *node.Task) (any, error) {
	d := r.diary
	if r.ask.Do(t, d.anchor, &awaitReceipt{Client: d.client}) == node.ErrWait {
		return nil, node.ErrWait
	}
	d.owed--
	d.heldUp.WakeAll()
	return nil, nil
}

type awaitReceipt struct {
	node.Uncounted
	Client machine.Peer
	number uint64
}

func (r *awaitReceipt) Serve(t *node.Task) (any, error) {
	o := observersPart.Of(t.Node).byClient[r.Client]
	if o == nil {
		return nil, nil
	}
	if r.number == 0 {
		o.asked++
		r.number = o.asked
		t.Node.TellClient(r.Client, event.Receipt{})
	}
	if o.given < r.number {
		return nil, o.waiting.Wait(t)
	}
	return nil, nil
}

// awaitObserver returns ErrWait while the thread's client is too far behind.
func (t *Thread) awaitObserver() error {
	if d := t.Process.Account.diary; d != nil && d.owed >= mostOwed {
		return d.heldUp.Wait(t.Task)
	}
	return nil
}
