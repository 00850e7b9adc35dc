package channel

import (
	"time"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/wire"
)

const (
	// MaxFlying bounds the bytes on one channel that have been sent and not committed, and maxBatch
	// those in one frame. One message may exceed either.
	MaxFlying = 2 << 20
	maxBatch  = 256 << 10
	// messageOverhead is about what a message costs in memory beyond its payload.
	messageOverhead = 48

	// AnswerTime is how long a sender waits for an acknowledgement before it looks for the receiver.
	AnswerTime = int64(400 * time.Millisecond)
)

// Flags are what a batch asks or tells besides its messages.
type Flags uint32

const (
	// FlagPoke asks for an answer. It goes to every seat, and makes the backups check on the leader. It follows all that has been
	// transmitted, so the answer is FlagRewind only if some of that is lost, and not if it is merely slow.
	FlagPoke Flags = 1 << iota
	// FlagRewind asks for all after got to be sent again.
	FlagRewind
	// FlagRelay asks the instance that gets a client's batch to pass it on.
	FlagRelay
	// FlagClose says that the client has sent its last message, number First-1+len(Messages).
	FlagClose
	// FlagGone says that the client's socket has closed.
	FlagGone
	// FlagExpired says that the attachment has ended.
	FlagExpired
	// FlagPatient says that the acknowledgement of these messages may wait for patientDelay longer.
	FlagPatient
	// FlagSlack says that the sender leaves its mail unread for a while, unless it is hurried.
	FlagSlack
	// FlagHurry says that the receiver should not let these messages wait for its slack.
	FlagHurry
	// FlagAnswer says that a poke has found nothing missing.
	FlagAnswer
	// FlagUser is set by a host on each batch that has come with a user's key.
	FlagUser
	// FlagDead comes with FlagGone, and says that the client is known to have ended.
	FlagDead
)

// Batch is the one frame of a channel, in either direction: some messages, and where its sender stands.
type Batch struct {
	// Peer is the sending kernel or, to or from a client, the attachment: zero until it is issued.
	Peer  machine.Peer
	Flags Flags
	// Term is that of the sending leader, and Hearsay when it last heard from a majority.
	Term    uint64
	Hearsay int64
	// Stamp is an entry of the sending kernel's log that is no earlier than any on which the messages rest (C7).
	Stamp wire.Position
	// Taken, got and acked are those of the sender's channel.
	Taken, got, Acked uint64
	ofTaken           Digest
	First             uint64 // the number of Messages[0]
	Messages          [][]byte
	// pass is that of the sender's stream, and heardPass the last that it has heard of from the other end, or zero.
	pass, heardPass uint64

	Token   uint64 // names a client's process, and is zero between kernels
	Failure string // why the kernel will never answer
}

func (b *Batch) Code(c *wire.Coder) {
	wire.Number(c, &b.Peer)
	wire.Number(c, &b.Flags)
	c.Uint(&b.Term)
	wire.Number(c, &b.Hearsay)
	for _, v := range [...]*uint64{&b.Taken, &b.got, &b.Acked, &b.First, &b.Token, &b.pass, &b.heardPass} {
		c.Uint(v)
	}
	wire.Number(c, &b.ofTaken)
	wire.Refill(c, &b.Messages, c.Bytes)
	c.String(&b.Failure)
	if b.Token == 0 && len(b.Messages) > 0 {
		b.Stamp.Code(c)
	} else if c.Reading {
		b.Stamp = wire.Position{}
	}
}

// IsOverweight reports that it has more than any End would put in it.
func (b *Batch) IsOverweight() bool {
	size := 0
	for _, payload := range b.Messages {
		if size >= maxBatch || len(payload) > machine.MaxPayload {
			return true
		}
		size += Weight(payload)
	}
	return false
}

// Route is where a kernel was last seen to be led.
type Route struct {
	Instance int
	Term     uint64
}

// End is one end of a pair of numbered streams. Messages count from 1.
//
// Invariants: Acked <= Posted, and Taken <= Got. Queue holds the messages after Acked, up to Sent.
// During a replay Acked may be ahead of Sent: those messages are made again, and dropped.
type End struct {
	Peer  machine.Peer
	Route Route

	Sent, Posted, Acked uint64 // made, transmitted, and committed by the other end
	Queue               [][]byte
	Queued, Flying      int // bytes in the queue, and of those transmitted

	Got, Taken uint64 // received, and committed here
	Told       uint64 // Taken, as last transmitted
	Owed       Flags  // to go in the next batch
	gapAt      uint64 // got+1 when a gap was last reported

	// Each rewind begins another pass over the stream, and the first is 1. Many batches may show one gap before what fills it can arrive,
	// so a request to rewind counts only in the pass that it was made for.
	rewinds, heardPass uint64

	// Shown, if it is set, is as much of this end as its batches may reveal.
	Shown *View

	Digests
	RetryAt, RetryGap int64
	hunting           bool
}

// A View is how far one end had got at some moment.
type View struct {
	Sent, Taken uint64
	ofTaken     Digest
}

// View is how far it has got now.
func (c *End) View() View { return View{c.Sent, c.Taken, c.OfTaken} }

func (c *End) shown() View {
	if c.Shown != nil {
		return *c.Shown
	}
	return c.View()
}

// Weight is about what a message costs in memory.
func Weight(payload []byte) int { return len(payload) + messageOverhead }

// Push takes the next message that this end has made. It is queued unless the other end has it already.
func (c *End) Push(payload []byte) {
	if c.Sent++; c.Sent > c.Acked {
		c.Queue = append(c.Queue, payload)
		c.Queued += Weight(payload)
	} else {
		c.Made.Add(payload)
	}
}

// Forget is for an end that has not heard from the other, which is known to have committed so many messages.
func (c *End) Forget(taken uint64) {
	c.dequeue(taken)
	c.Posted, c.Heard = max(c.Posted, c.Acked), c.Made
}

func (c *End) dequeue(taken uint64) {
	for ; c.Acked < taken && len(c.Queue) > 0; c.Acked++ {
		c.Made.Add(c.Queue[0])
		w := Weight(c.Queue[0])
		if c.Queued -= w; c.Acked < c.Posted {
			c.Flying -= w
		}
		if c.Queue[0] = nil; len(c.Queue) == 1 {
			c.Queue = c.Queue[:0] // keeps the room for the next
		} else {
			c.Queue = c.Queue[1:]
		}
	}
}

// Hear takes in where the other end stands. from is the instance that spoke for it.
func (c *End) Hear(from int, b *Batch) {
	if c.dequeue(b.Taken); b.Taken >= c.Acked {
		c.Acked, c.Heard = b.Taken, b.ofTaken
	}
	c.Posted = max(c.Posted, c.Acked)
	if b.Flags&FlagPoke != 0 && b.First > c.Got+1 {
		c.Owed |= FlagRewind
	} else if b.Flags&FlagPoke != 0 {
		c.Owed |= FlagAnswer
	}
	if b.Term < c.Route.Term {
		return // what a deposed leader has merely received counts for nothing
	}
	rewound := c.Route != Route{from, b.Term} || b.Flags&FlagRewind != 0 && (b.heardPass == 0 || b.heardPass == c.rewinds+1)
	if c.Route, c.heardPass = (Route{from, b.Term}), b.pass; rewound {
		c.rewinds++
		c.Posted, c.Flying = max(c.Acked, min(b.got, c.Sent)), 0
		for _, payload := range c.Queue[:c.Posted-c.Acked] {
			c.Flying += Weight(payload)
		}
	}
}

// Answered reports whether b shows that the other end is alive and is not waiting for a lost message.
func (c *End) Answered(b *Batch) bool {
	return b.Term >= c.Route.Term && (b.Taken > c.Acked || b.Flags&(FlagRewind|FlagAnswer) != 0)
}

// Accept returns those of b's messages that come next, and counts them as received.
func (c *End) Accept(b *Batch) [][]byte {
	if len(b.Messages) == 0 || b.First == 0 {
		return nil
	}
	if b.First > c.Got+1 {
		if c.gapAt != c.Got+1 {
			c.gapAt, c.Owed = c.Got+1, c.Owed|FlagRewind
		}
		return nil
	}
	repeats := min(c.Got+1-b.First, uint64(len(b.Messages)))
	if failpoint.On(failpoint.DeliverTwice) {
		repeats = 0
	}
	if repeats > 0 {
		c.Told = 0 // the sender has missed an acknowledgement
	}
	c.Got += uint64(len(b.Messages)) - repeats
	return b.Messages[repeats:]
}

// Pending reports whether a batch is due.
func (c *End) Pending() bool { return c.Owed != 0 || c.PendingUpTo(c.Sent) }

// PendingUpTo reports whether a message that is no later than last is due.
func (c *End) PendingUpTo(last uint64) bool {
	return c.Posted < min(last, c.shown().Sent) && c.Flying < MaxFlying
}

// Rewind has all that is not acknowledged transmitted again.
func (c *End) Rewind() { c.Posted, c.Flying, c.rewinds = c.Acked, 0, c.rewinds+1 }

// Header returns a batch with no messages.
func (c *End) Header(f Flags) Batch {
	v := c.shown()
	c.Told = v.Taken
	if failpoint.Compiled && failpoint.On(failpoint.AckUncommitted) {
		v.Taken = c.Got
	}
	return Batch{Flags: f, Taken: v.Taken, got: c.Got, Acked: c.Acked, ofTaken: v.ofTaken, First: c.Posted + 1, pass: c.rewinds + 1, heardPass: c.heardPass}
}

// Next returns the next batch, and counts its messages as transmitted.
func (c *End) Next() Batch { return c.NextUpTo(c.Sent) }

// NextUpTo is Next with no message after last.
func (c *End) NextUpTo(last uint64) Batch {
	b := c.Header(c.Owed)
	c.Owed = 0
	unposted, size := c.Queue[c.Posted-c.Acked:max(min(last, c.shown().Sent), c.Posted)-c.Acked], 0
	for len(b.Messages) < len(unposted) && size < maxBatch && c.Flying+size < MaxFlying {
		size += Weight(unposted[len(b.Messages)])
		b.Messages = unposted[:len(b.Messages)+1]
	}
	c.Posted += uint64(len(b.Messages))
	c.Flying += size
	return b
}

// SearchAgain sets the time of the next poke. Pokes go to every seat and make the backups probe, so
// where silence may just be overload they are sparing.
func (c *End) SearchAgain(now, slack int64) {
	if c.RetryGap == 0 {
		c.RetryGap = AnswerTime
	}
	c.RetryAt, c.RetryGap = now+c.RetryGap+slack, min(2*c.RetryGap, 3*AnswerTime)
}

// Hunt starts poking at once and often: the other end is known to have moved, or to be about to.
func (c *End) Hunt(now int64) {
	if !c.hunting {
		c.hunting, c.RetryAt, c.RetryGap = true, now, int64(10*time.Millisecond)
	}
}

// Found ends any search.
func (c *End) Found() { c.hunting, c.RetryAt, c.RetryGap = false, machine.Never, 0 }
