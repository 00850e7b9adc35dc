// Package nodetest connects bare kernels in one process, for tests that decide when each message
// arrives. Messages are really encoded, and keep their order per pair of kernels.
package nodetest

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

// A Link is one direction between two kernels.
type Link struct{ From, To node.ID }

// A Message is on its way, or was.
type Message struct {
	Link
	bytes []byte
}

// Interrupts reports whether the message only interrupts an earlier request.
func (m Message) Interrupts() bool {
	_, interrupts := node.Inspect(m.bytes)
	return interrupts
}

// Body is a copy of what the message carries: a request, a notice or an answer, which may be nil.
func (m Message) Body() any { return BodyOf(m.bytes) }

// BodyOf is Body, for a message as it is given to the survival layer.
func BodyOf(payload []byte) any {
	b, _ := node.Inspect(payload)
	if len(b) == 0 {
		return nil
	}
	body, err := codec.Decode(b)
	if err != nil {
		panic(err)
	}
	return body
}

// A Chip is some kernels, and the messages between them.
type Chip struct {
	Nodes []*node.Node
	// Held are the links on which nothing is delivered.
	Held map[Link]bool
	// Observe, if it is set, sees each message just before it is delivered.
	Observe func(Message)
	// Receive, if it is set, delivers each message in place of Node.Receive.
	Receive func(link Link, payload []byte)

	inFlight []Message
}

// New returns a chip of so many kernels.
func New(kernels int) *Chip {
	c := &Chip{Held: map[Link]bool{}}
	config := &node.Config{Cores: slices.Repeat([]node.Core{{Memory: 1 << 30}}, kernels)}
	for id := range node.ID(kernels) {
		host := node.Host{Config: config, Core: riscv.NewCore(0, nil), Send: c.Sender(id)}
		c.Nodes = append(c.Nodes, node.New(id, host))
	}
	return c
}

// Sender is how a kernel sends to the others.
func (c *Chip) Sender(from node.ID) machine.Send {
	return func(to machine.Peer, payload []byte) {
		c.inFlight = append(c.inFlight, Message{Link{from, node.ID(to)}, slices.Clone(payload)})
	}
}

// Traffic is what it took for a chip to come to rest.
type Traffic struct {
	Messages int
	// Hops is the longest run of messages of which each waited for the one before.
	Hops int
	// Hearers are the kernels that were sent anything.
	Hearers node.Set
}

// Settle delivers messages until none is left but those that are held.
func (c *Chip) Settle() (traffic Traffic) {
	for {
		batch, before := c.inFlight, traffic.Messages
		c.inFlight = nil
		var held []Message
		for _, m := range batch {
			if c.Held[m.Link] {
				held = append(held, m)
				continue
			}
			traffic.Messages++
			traffic.Hearers.Add(m.To)
			c.deliver(m)
		}
		c.inFlight = append(held, c.inFlight...)
		if traffic.Messages == before {
			return traffic
		}
		traffic.Hops++
	}
}

// DeliverAny delivers the oldest message of a link that is picked at random, if there is any.
func (c *Chip) DeliverAny(random *rand.Rand) bool {
	return len(c.inFlight) > 0 && c.DeliverNext(c.inFlight[random.IntN(len(c.inFlight))].Link)
}

// DeliverNext delivers the oldest message of a link, held or not, if there is any.
func (c *Chip) DeliverNext(link Link) bool {
	i := slices.IndexFunc(c.inFlight, func(m Message) bool { return m.Link == link })
	if i < 0 {
		return false
	}
	m := c.inFlight[i]
	c.inFlight = slices.Delete(c.inFlight, i, i+1)
	c.deliver(m)
	return true
}

func (c *Chip) deliver(m Message) {
	if c.Observe != nil {
		c.Observe(m)
	}
	if c.Receive != nil {
		c.Receive(m.Link, m.bytes)
	} else {
		c.Nodes[m.To].Receive(m.From, m.bytes)
	}
}

// A Call stands for a system call. It is not data, so a kernel cannot be saved until it is done.
type Call struct {
	Task   *node.Task
	Done   bool
	Answer any
	Err    error

	step func(t *node.Task, ask *node.Ask) (any, error)
	ask  node.Ask
}

// Start takes the first step of a call on a kernel. Every step gets the same Ask.
func (c *Chip) Start(on node.ID, step func(t *node.Task, ask *node.Ask) (any, error)) *Call {
	call := &Call{Task: c.Nodes[on].NewTask(), step: step}
	call.Task.Run(call)
	c.Nodes[on].Drain()
	return call
}

// Finish lets a call run to its end, which must be success.
func (c *Chip) Finish(t testing.TB, call *Call) Traffic {
	t.Helper()
	traffic := c.Settle()
	if !call.Done || call.Err != nil {
		t.Fatalf("the call ended with %v", call.Err)
	}
	return traffic
}

// Serve implements node.Request.
func (c *Call) Serve(t *node.Task) (any, error) {
	c.Answer, c.Err = c.step(t, &c.ask)
	c.Done = c.Err != node.ErrWait
	return c.Answer, c.Err
}
