package replica

import (
	"bytes"
	"errors"
	"math"

	"rookery/internal/machine"
	"rookery/internal/replication/channel"
	"rookery/internal/replication/wire"
)

// AnyInstance lets a Client find its own way to its kernel.
const AnyInstance = -1

// keepAlive is how often a client shows that it lives, and checks that its kernel does.
const keepAlive = 500 * millisecond

// ErrExpired ends an attachment that its kernel no longer knows.
var ErrExpired = errors.New("the attachment has expired")

// Client is the outer end of an attachment. Like a Node it does no I/O: give it what has arrived, and
// then call Step.
type Client struct {
	channel.End
	kernel int
	seats  []int // the instances that it talks to
	always channel.Flags
	token  uint64
	send   func(instance int, frame []byte)
	buf    []byte

	inbox   [][]byte
	untold  int
	ackAt   int64
	aliveAt int64
	closing bool
	err     error
}

// NewClient starts to attach to a kernel, through instance via alone or through AnyInstance. token
// is random, and not zero. send may lose frames, which are valid only during the call.
func NewClient(layout Layout, kernel, via int, token uint64, send func(instance int, frame []byte)) *Client {
	c := &Client{kernel: kernel, seats: layout.Seats(kernel), token: token, send: send, ackAt: never}
	c.Hunt(0) // the chip may be starting
	if c.Route = firstRoute(kernel); via != AnyInstance {
		c.seats, c.always, c.Route.Instance = []int{via}, channel.FlagRelay, via
	}
	return c
}

// SetLayout takes a later version of the Layout.
func (c *Client) SetLayout(layout Layout) {
	if c.always&channel.FlagRelay == 0 {
		c.seats = layout.Seats(c.kernel)
	}
}

// Seats lists the instances that it talks to.
func (c *Client) Seats() []int { return c.seats }

// Name is what ReceiveClient returns for its frames.
func (c *Client) Name() (token uint64, kernel int) { return c.token, c.kernel }

// Peer is the name of the attachment, or zero until the kernel has issued it.
func (c *Client) Peer() machine.Peer { return c.End.Peer }

// Err is nil until the attachment ends. After Close, ErrExpired is the confirmation.
func (c *Client) Err() error { return c.err }

// Send queues a copy of a message.
func (c *Client) Send(payload []byte) { c.Push(bytes.Clone(payload)) }

// Unacknowledged is about the bytes sent that the kernel is not known to have committed.
func (c *Client) Unacknowledged() int { return c.Queued }

// Recv returns the next message, if one has come.
func (c *Client) Recv() (payload []byte, ok bool) {
	if len(c.inbox) == 0 {
		return nil, false
	}
	payload, c.inbox[0], c.inbox = c.inbox[0], nil, c.inbox[1:]
	return payload, true
}

// HasMore reports whether Recv would return one.
func (c *Client) HasMore() bool { return len(c.inbox) > 0 }

// Close detaches, after all that was sent.
func (c *Client) Close() { c.closing, c.Owed = true, c.Owed|channel.FlagClose }

// Down says that the connection to an instance has closed or been refused.
func (c *Client) Down(instance int) {
	if instance == c.Route.Instance {
		c.Hunt(0)
	}
}

// Receive takes a frame from an instance. The frame is valid only during the call.
func (c *Client) Receive(now int64, from int, frame []byte) {
	kind, kernel, body, ok := splitFrame(frame, c.kernel+1)
	var b channel.Batch
	if !ok || kind != frameToClient || kernel != c.kernel || !wire.Decode(body, &b) || b.Token != c.token || c.err != nil {
		return
	}
	switch {
	case b.Failure != "":
		c.err = errors.New(b.Failure)
		return
	case c.End.Peer != 0 && b.Peer != c.End.Peer:
		return
	case b.Flags&channel.FlagExpired != 0:
		c.err = ErrExpired
		return
	}
	if c.End.Peer = b.Peer; c.Answered(&b) {
		c.Found()
	}
	c.Hear(from, &b)
	for _, payload := range c.Accept(&b) {
		c.inbox = append(c.inbox, bytes.Clone(payload))
		c.untold += channel.Weight(payload)
		c.OfTaken.Add(payload)
	}
	if c.Taken = c.Got; c.Told < c.Taken {
		c.ackAt = min(c.ackAt, now+ackDelay)
	}
}

// Step sends what is due, and returns when it next wants to be called.
func (c *Client) Step(now int64) int64 {
	if c.err != nil {
		return never
	}
	for c.End.Peer != 0 && (c.Pending() || c.untold >= ackBytes || now >= c.ackAt) {
		c.transmit(c.Route.Instance, c.Next())
	}
	if now >= min(c.RetryAt, c.aliveAt) {
		if c.aliveAt = now + keepAlive; now >= c.RetryAt {
			c.SearchAgain(now, 0)
		}
		for _, instance := range c.seats {
			c.transmit(instance, c.Header(channel.FlagPoke))
		}
	}
	if c.RetryAt == never && (len(c.Queue) > 0 || c.closing) {
		c.RetryAt = now + channel.AnswerTime
	}
	return min(c.RetryAt, c.aliveAt, c.ackAt)
}

func (c *Client) transmit(instance int, b channel.Batch) {
	b.Peer, b.Token, b.Flags = c.End.Peer, c.token, b.Flags&^channel.FlagClose|c.always
	if c.closing && c.Posted >= c.Sent {
		b.Flags |= channel.FlagClose
	}
	c.untold, c.ackAt = 0, never
	c.buf = appendFrame(c.buf, frameBatch, c.kernel, &b)
	c.send(instance, c.buf)
	c.buf = wire.Reuse(c.buf)
}

// MarkMessages returns the frame of a user's Client, with each message replaced by what mark makes of it. ok is false for any other frame.
func MarkMessages(frame []byte, mark func([]byte) []byte) (marked []byte, ok bool) {
	kind, kernel, body, ok := splitFrame(frame, math.MaxInt32)
	var b channel.Batch
	if !ok || kind != frameBatch || !wire.Decode(body, &b) || b.Token == 0 || b.IsOverweight() {
		return nil, false
	}
	for i, message := range b.Messages {
		b.Messages[i] = mark(message)
	}
	b.Flags, b.Failure = b.Flags|channel.FlagUser, ""
	return appendFrame(nil, kind, kernel, &b), true
}
