package replica

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/wire"
)

const (
	// maxFlying bounds the bytes on one channel that have been sent and not committed, and maxBatch
	// those in one frame. One message may exceed either.
	maxFlying = 2 << 20
	maxBatch  = 256 << 10
	// messageOverhead is about what a message costs in memory beyond its payload.
	messageOverhead = 48

	// answerTime is how long a sender waits for an acknowledgement before it looks for the receiver.
	answerTime = 400 * millisecond
)

type flags uint32

const (
	// flagPoke asks for an answer. It goes to every seat, and makes the backups check on the leader.
	flagPoke flags = 1 << iota
	// flagRewind asks for all after got to be sent again.
	flagRewind
	// flagRelay asks the instance that gets a client's batch to pass it on.
	flagRelay
	// flagClose says that the client has sent its last message, number first-1+len(messages).
	flagClose
	// flagGone says that the client's socket has closed.
	flagGone
	// flagExpired says that the attachment has ended.
	flagExpired
	// flagPatient says that the acknowledgement of these messages may wait for patientDelay longer.
	flagPatient
	// flagSlack says that the sender leaves its mail unread for a while, unless it is hurried.
	flagSlack
)

// batch is the one frame of a channel, in either direction: some messages, and where its sender stands.
type batch struct {
	// peer is the sending kernel or, to or from a client, the attachment: zero until it is issued.
	peer  machine.Peer
	flags flags
	// term is that of the sending leader, and stamp when it last heard from a majority.
	term  uint64
	stamp int64
	// taken, got and acked are those of the sender's channel.
	taken, got, acked uint64
	ofTaken           digest
	first             uint64 // the number of messages[0]
	messages          [][]byte

	token   uint64 // names a client's process, and is zero between kernels
	failure string // why the kernel will never answer
}

func (b *batch) Code(c *wire.Coder) {
	wire.Number(c, &b.peer)
	wire.Number(c, &b.flags)
	c.Uint(&b.term)
	wire.Number(c, &b.stamp)
	for _, v := range [...]*uint64{&b.taken, &b.got, &b.acked, &b.first, &b.token} {
		c.Uint(v)
	}
	wire.Number(c, &b.ofTaken)
	if n := c.Count(len(b.messages)); c.Reading {
		b.messages = slices.Grow(b.messages[:0], n)[:n] // nothing keeps the list of a batch that was read
	}
	for i := range b.messages {
		c.Bytes(&b.messages[i])
	}
	c.String(&b.failure)
}

// route is where a kernel was last seen to be led.
type route struct {
	instance int
	term     uint64
}

func firstRoute(kernel int) route { return route{kernel, wire.FoundingTerm(wire.FirstEpoch)} }

// channel is one end of a pair of numbered streams. Messages count from 1.
//
// Invariants: acked <= posted, and taken <= got. queue holds the messages after acked, up to sent.
// During a replay acked may be ahead of sent: those messages are made again, and dropped.
type channel struct {
	peer  machine.Peer
	route route

	sent, posted, acked uint64 // made, transmitted, and committed by the other end
	queue               [][]byte
	queued, flying      int // bytes in the queue, and of those transmitted

	got, taken uint64 // received, and committed here
	told       uint64 // taken, as last transmitted
	owed       flags  // to go in the next batch
	gapAt      uint64 // got+1 when a gap was last reported

	digests
	retryAt, retryGap int64
	hunting           bool
}

func weight(payload []byte) int { return len(payload) + messageOverhead }

func (c *channel) push(payload []byte) {
	if c.sent++; c.sent > c.acked {
		c.queue = append(c.queue, payload)
		c.queued += weight(payload)
	} else {
		c.made.add(payload)
	}
}

// hear takes in where the other end stands. from is the instance that spoke for it. It reports whether what
// was transmitted is to be sent again.
func (c *channel) hear(from int, b *batch) (rewound bool) {
	for ; c.acked < b.taken && len(c.queue) > 0; c.acked++ {
		c.made.add(c.queue[0])
		w := weight(c.queue[0])
		if c.queued -= w; c.acked < c.posted {
			c.flying -= w
		}
		if c.queue[0] = nil; len(c.queue) == 1 {
			c.queue = c.queue[:0] // keeps the room for the next
		} else {
			c.queue = c.queue[1:]
		}
	}
	if b.taken >= c.acked {
		c.acked, c.heard = b.taken, b.ofTaken
	}
	c.posted = max(c.posted, c.acked)
	if b.flags&flagPoke != 0 {
		c.owed |= flagRewind
	}
	if b.term < c.route.term {
		return false // what a deposed leader has merely received counts for nothing
	}
	rewound = c.route != route{from, b.term} || b.flags&flagRewind != 0
	if c.route = (route{from, b.term}); rewound {
		c.posted, c.flying = max(c.acked, min(b.got, c.sent)), 0
		for _, payload := range c.queue[:c.posted-c.acked] {
			c.flying += weight(payload)
		}
	}
	return rewound
}

// answered reports whether b shows that the other end is alive and is not waiting for a lost message.
func (c *channel) answered(b *batch) bool {
	return b.term >= c.route.term && (b.taken > c.acked || b.flags&flagRewind != 0)
}

// accept returns those of b's messages that come next, and counts them as received.
func (c *channel) accept(b *batch) [][]byte {
	if len(b.messages) == 0 || b.first == 0 {
		return nil
	}
	if b.first > c.got+1 {
		if c.gapAt != c.got+1 {
			c.gapAt, c.owed = c.got+1, c.owed|flagRewind
		}
		return nil
	}
	repeats := min(c.got+1-b.first, uint64(len(b.messages)))
	if failpoint.On(failpoint.DeliverTwice) {
		repeats = 0
	}
	if repeats > 0 {
		c.told = 0 // the sender has missed an acknowledgement
	}
	c.got += uint64(len(b.messages)) - repeats
	return b.messages[repeats:]
}

// pending reports whether a batch is due.
func (c *channel) pending() bool { return c.owed != 0 || c.posted < c.sent && c.flying < maxFlying }

// header returns a batch with no messages.
func (c *channel) header(f flags) batch {
	c.told = c.taken
	taken := c.taken
	if failpoint.Compiled && failpoint.On(failpoint.AckUncommitted) {
		taken = c.got
	}
	return batch{flags: f, taken: taken, got: c.got, acked: c.acked, ofTaken: c.ofTaken, first: c.posted + 1}
}

// next returns the next batch, and counts its messages as transmitted.
func (c *channel) next() batch {
	b := c.header(c.owed)
	c.owed = 0
	unposted, size := c.queue[c.posted-c.acked:], 0
	for len(b.messages) < len(unposted) && size < maxBatch && c.flying+size < maxFlying {
		size += weight(unposted[len(b.messages)])
		b.messages = unposted[:len(b.messages)+1]
	}
	c.posted += uint64(len(b.messages))
	c.flying += size
	return b
}

// searchAgain sets the time of the next poke. Pokes go to every seat and make the backups probe, so
// where silence may just be overload they are sparing.
func (c *channel) searchAgain(now, slack int64) {
	if c.retryGap == 0 {
		c.retryGap = answerTime
	}
	c.retryAt, c.retryGap = now+c.retryGap+slack, min(2*c.retryGap, 3*answerTime)
}

// hunt starts poking at once and often: the other end is known to have moved, or to be about to.
func (c *channel) hunt(now int64) {
	if !c.hunting {
		c.hunting, c.retryAt, c.retryGap = true, now, 10*millisecond
	}
}

// found ends any search.
func (c *channel) found() { c.hunting, c.retryAt, c.retryGap = false, never, 0 }
