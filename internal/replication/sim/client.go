package sim

import (
	"bytes"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/replica"
)

// AnyInstance lets a client find its own way to its kernel.
const AnyInstance = replica.AnyInstance

// Client is an attachment to one kernel.
type Client struct {
	// OnMessage, if set, is given each message as it comes, in place of Recv.
	OnMessage func(payload []byte)
	// Tamper, if set, returns what is sent in the place of each frame.
	Tamper func(frame []byte) []byte

	chip     *Chip
	end      *replica.Client
	kernel   int
	token    uint64
	stepAt   int64
	dead     bool
	spokeTo  []int
	inbox    [][]byte
	received uint64
	sent     uint64
}

// Attach steps until a kernel has issued an attachment, through instance via alone or AnyInstance.
func (c *Chip) Attach(kernel, via int) (*Client, error) {
	cl := &Client{chip: c, kernel: kernel, token: c.rand.Uint64() | 1<<63, stepAt: machine.Never}
	cl.end = replica.NewClient(c.Layout(), kernel, via, cl.token, cl.transmit)
	c.clients[cl.token] = cl
	cl.stepBy(c.now)
	return cl, cl.await(func() bool { return cl.Peer() != 0 })
}

func (cl *Client) await(done func() bool) error {
	if err := cl.chip.RunUntil(func() bool { return done() || cl.end.Err() != nil }); err != nil || done() {
		return err
	}
	return cl.chip.explain(cl.end.Err())
}

// Peer is the name by which the machine knows this client.
func (cl *Client) Peer() machine.Peer { return cl.end.Peer() }

// Err is nil until the attachment has ended.
func (cl *Client) Err() error { return cl.end.Err() }

// Send queues a message, which leaves when the chip is stepped.
func (cl *Client) Send(payload []byte) {
	cl.sent++
	cl.chip.history.message(cl.Peer(), machine.Peer(cl.kernel), cl.sent, payload)
	cl.end.Send(payload)
	cl.stepBy(cl.chip.now)
}

// Recv steps until a message has come, and returns it.
func (cl *Client) Recv() ([]byte, error) {
	if err := cl.await(func() bool { return len(cl.inbox) > 0 }); err != nil {
		return nil, err
	}
	payload, _ := cl.TryRecv()
	return payload, nil
}

// TryRecv returns a message if one has come.
func (cl *Client) TryRecv() (payload []byte, ok bool) {
	if len(cl.inbox) == 0 {
		return nil, false
	}
	payload, cl.inbox = cl.inbox[0], cl.inbox[1:]
	return payload, true
}

// Close steps until the kernel has committed the end of the attachment.
func (cl *Client) Close() error {
	cl.end.Close()
	cl.stepBy(cl.chip.now)
	return cl.chip.RunUntil(func() bool { return cl.end.Err() != nil })
}

// Die ends the client's process. Its attachment will expire.
func (cl *Client) Die() {
	c := cl.chip
	cl.dead = true
	for _, id := range cl.spokeTo {
		if p := c.instances[id].process; p != nil {
			p.do(c.net.clear[connection{from: cl.token, to: uint64(id)}], func() {
				p.node.ClientGone(cl.token, cl.kernel)
				p.stepSoon()
			})
		}
	}
}

func (cl *Client) stepBy(t int64) {
	if t >= cl.stepAt {
		return
	}
	cl.stepAt = t
	cl.chip.at(t, func() {
		if cl.stepAt == t && !cl.dead {
			cl.stepAt = machine.Never
			cl.stepBy(cl.end.Step(cl.chip.now))
		}
	})
}

func (cl *Client) transmit(to int, frame []byte) {
	c := cl.chip
	p := c.instances[to].process
	if p == nil {
		c.After(0, func() {
			cl.end.Down(to)
			cl.stepBy(c.now)
		})
		return
	}
	if !slices.Contains(cl.spokeTo, to) {
		cl.spokeTo = append(cl.spokeTo, to)
	}
	if frame = bytes.Clone(frame); cl.Tamper != nil {
		frame = cl.Tamper(frame)
	}
	for _, at := range c.net.arrivals(connection{from: cl.token, to: uint64(to)}, len(frame)) {
		p.do(at, func() {
			p.node.ReceiveClient(frame)
			p.stepSoon()
		})
	}
}

func (cl *Client) receive(from int, frame []byte) {
	if cl.dead {
		return
	}
	cl.end.Receive(cl.chip.now, from, frame)
	for payload, ok := cl.end.Recv(); ok; payload, ok = cl.end.Recv() {
		cl.received++
		cl.chip.history.delivery(machine.Peer(cl.kernel), cl.Peer(), cl.received, payload)
		if cl.OnMessage != nil {
			cl.OnMessage(payload)
		} else {
			cl.inbox = append(cl.inbox, payload)
		}
	}
	cl.stepBy(cl.chip.now)
}
