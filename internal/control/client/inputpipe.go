package client

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"rookery/internal/kernel/job/message"
)

const (
	// pipeCheckEvery is how often a client that has sent bytes ahead looks for other readers, and confirms what it has consumed.
	pipeCheckEvery = 10 * time.Millisecond
	// turnRetry is the longest pause between two tries for the turn at a pipe.
	turnRetry = 4 * time.Millisecond
	// longestTurn is how long a job that keeps reading lets another client wait. Each new turn sends up to a window again.
	longestTurn = 500 * time.Millisecond
	// headSize is how much of the pipe such a check compares.
	headSize = 4096
	// bulkInput is how much a job reads before its pipe is widened. Linux bounds the size of all of a user's pipes together.
	bulkInput = 64 << 10
)

var errSharedInput = errors.New("another program read the job's input at the same moment as the job, so both may have got the same bytes, or neither: " +
	"do not trust what they made, and give each an input of its own")

var errLostPlace = errors.New("the pipe's bytes repeat, and the job's last client was killed just as it read from it, or could leave no note of its place, " +
	"so the job may have missed some: do not trust what it made")

// A doubt is why a job's input cannot be trusted. The greater is the graver.
type doubt uint8

const (
	noDoubt      doubt = iota
	guessedPlace       // in what earlier clients sent
	sharedBytes        // the job has read what another program took, or snatched bytes have gone with a link
)

// An inputPipe sends a stdin that is a pipe or a stream socket. It sends ahead what waits there, and consumes only what the
// job has read, so the rest is left to the next command.
//
// Invariant: the pipe begins with ahead, unless another program has read from it. While ahead has bytes, this client has the turn.
type inputPipe struct {
	in *input

	mu       sync.Mutex // is taken before in.mu
	peeker   *peeker
	bookmark *bookmark
	// position is that of the pipe's first byte, and confirmed the last that the kernel was told.
	position, confirmed int64
	ahead               []byte
	// inherited is what earlier clients sent ahead, until this one has found its place in that.
	inherited *message.Lookahead
	// claim is yet to be answered. snatched is what was consumed for one in the place of the bytes that it meant, and is sent next.
	claim     *message.Claim
	snatched  []byte
	checkedAt time.Time
	// turnAt is when it last began to send ahead, and claimedAt when the job last read.
	turnAt, claimedAt time.Time
	yieldedAt         time.Time // when it last gave up its turn
	recalling         bool
	stale             bool // the pipe no longer begins with ahead
	doubt             doubt
	some              bool // the pipe has had bytes for the job
	over              bool
}

func (p *inputPipe) run(ctx context.Context) {
	stop := context.AfterFunc(ctx, p.wake)
	defer stop()
	p.mu.Lock()
	defer p.mu.Unlock()
	for ctx.Err() == nil && !p.over {
		timeout := p.step(ctx)
		p.mu.Unlock()
		p.peeker.wait(timeout)
		p.mu.Lock()
	}
	p.over = true
	p.peeker.close()
	p.bookmark.close()
}

func (p *inputPipe) wake() { p.change(func() {}) }

// change does nothing once the pipe is no longer the job's.
func (p *inputPipe) change(do func()) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.over {
		do()
		p.peeker.wake()
	}
}

// step does what can be done now, and returns how soon it must be called again, or 0 if only news calls for that.
func (p *inputPipe) step(ctx context.Context) time.Duration {
	p.answerClaim(ctx)
	room := p.in.update(ctx, func() {})
	if p.inherited != nil || room > 0 && !p.recalling {
		if len(p.ahead) == 0 && (time.Since(p.yieldedAt) < 2*turnRetry || !p.peeker.takeTurn()) {
			return 1 + rand.N(turnRetry)
		} else if len(p.ahead) == 0 {
			p.turnAt = time.Now()
		}
		if overtaken := p.findPlace(); overtaken {
			p.recall(ctx)
			room = 0
		}
		p.answerClaim(ctx)
		p.sendAhead(ctx, room)
	}
	if len(p.ahead) == 0 {
		p.peeker.endTurn()
	}
	if p.stale || time.Since(p.checkedAt) >= pipeCheckEvery {
		p.check(ctx)
	}
	if len(p.ahead) == 0 && p.confirmed == p.position {
		return 0
	}
	return pipeCheckEvery
}

func (p *inputPipe) sendAhead(ctx context.Context, room int) {
	for room > 0 {
		p.compareHead()
		if p.stale {
			return
		}
		if size := min(room, len(p.snatched)); size > 0 {
			room = p.send(ctx, p.snatched[:size])
			p.position, p.snatched = p.position+int64(size), p.snatched[size:]
			p.bookmark.put(place{p.position, p.position})
			continue
		}
		data, err := p.peeker.peek(len(p.ahead), min(room, inputChunk))
		switch {
		case err == syscall.EINTR:
			continue
		case err == syscall.EAGAIN:
			return
		case len(data) == 0:
			if err != nil || p.peeker.endsAfter(len(p.ahead)) {
				p.in.end(ctx, err, p.some)
			}
			return
		}
		p.bookmark.begin(p.position)
		p.ahead, room = append(p.ahead, data...), p.send(ctx, data)
	}
}

// send returns the credit that is left.
func (p *inputPipe) send(ctx context.Context, data []byte) (room int) {
	p.some, p.confirmed = true, p.position
	return p.in.update(ctx, func() {
		p.in.recent, p.in.consumed = append(p.in.recent, data...), p.position
		p.in.ended, p.in.endSent = false, false // a FIFO may get a new writer
	})
}

// answerClaim consumes the bytes that the job is about to read. If the pipe no longer begins with them, all are recalled.
func (p *inputPipe) answerClaim(ctx context.Context) {
	if p.claim == nil || p.inherited != nil {
		return
	}
	position := p.claim.Position
	p.claim, p.claimedAt = nil, time.Now()
	p.compareHead()
	if size := int(min(position-p.position, int64(len(p.ahead)))); size > 0 && !p.stale {
		p.bookmark.put(place{p.position, position})
		data, _ := p.peeker.consume(size) // sendAhead meets any error again
		if p.stale = !bytes.Equal(data, p.ahead[:size]); p.stale {
			p.snatched = append(p.snatched, data...)
		} else {
			p.advance(size)
		}
	}
	if p.stale {
		p.check(ctx)
	} else if p.position == position {
		p.confirmed = position
	}
	alone := p.in.solitude.afterCall()
	p.in.tell(ctx, message.Claimed{Position: position, Granted: p.position >= position, Alone: alone, Rivals: p.in.solitude.counted})
}

func (p *inputPipe) recall(ctx context.Context) {
	p.recalling = true
	p.in.dropUnsent()
	p.in.tell(ctx, message.RecallInput{Consumed: p.position, Contended: p.stale})
}

// compareHead notices that another program has read from the pipe.
func (p *inputPipe) compareHead() {
	if len(p.ahead) == 0 || p.stale {
		return
	}
	head, _ := p.peeker.peek(0, min(len(p.ahead), headSize)) // an empty pipe shows in its size
	p.stale = !bytes.HasPrefix(p.ahead, head) || p.peeker.unread() < len(p.ahead)
}

// check confirms what has been consumed, and recalls the rest if another reader has taken it or waits for it.
func (p *inputPipe) check(ctx context.Context) {
	p.checkedAt = time.Now()
	if p.confirmed != p.position {
		p.confirmed = p.position
		p.in.tell(ctx, message.Consumed{Position: p.position})
	}
	p.compareHead()
	busy := time.Since(p.claimedAt) < pipeCheckEvery && time.Since(p.turnAt) < longestTurn
	if len(p.ahead) > 0 && !p.recalling && (p.stale || !busy && p.peeker.lockedByAnother(waiterByte)) {
		p.recall(ctx)
	}
}

// findPlace finds out how much of what earlier clients sent is still in the pipe. If no mark fits, they have consumed it all,
// or another program has read on from where they stopped. In that case it reports that the kernel has bytes which are not the job's.
func (p *inputPipe) findPlace() (overtaken bool) {
	earlier := p.inherited
	if earlier == nil {
		return false
	}
	p.inherited = nil
	p.peeker.widen() // as the earlier client may have
	last, noted := p.bookmark.get()
	left := last.Place
	for i, mark := range earlier.Marks {
		if mark.Position < left.From {
			continue
		}
		size := int(earlier.End - mark.Position)
		if size <= 0 {
			break
		}
		data, _ := p.peeker.peek(0, size) // sendAhead meets any error again
		if len(data) == size && bytes.HasPrefix(data, mark.Sample) {
			p.position, p.ahead, p.some = mark.Position, bytes.Clone(data), true
			if mark.Position < left.To && p.fitsLater(earlier, left.To) ||
				!noted && slices.ContainsFunc(earlier.Marks[i+1:], func(m message.Mark) bool { return p.fitsLater(earlier, m.Position) }) {
				p.raise(guessedPlace)
			}
			p.consumeTo(earlier.Taken)
			return false
		}
	}
	p.position, p.some = max(earlier.Taken, min(left.From, earlier.End)), true
	if noted && left.From < earlier.Taken && left.To < earlier.End {
		p.raise(sharedBytes)
	}
	return p.position < earlier.End
}

// fitsLater reports whether the pipe, which seems to begin at position, may as well begin at a later one.
func (p *inputPipe) fitsLater(earlier *message.Lookahead, later int64) bool {
	return later >= earlier.End || bytes.HasPrefix(p.ahead, p.ahead[later-p.position:])
}

// consumeTo removes from the pipe what the job has read.
func (p *inputPipe) consumeTo(position int64) {
	if p.inherited != nil {
		p.inherited.Taken = position
		return
	}
	size := int(min(position-p.position, int64(len(p.ahead))))
	if size <= 0 {
		return
	}
	p.compareHead()
	p.bookmark.put(place{p.position, p.position + int64(size)})
	for rest := p.ahead[:size]; len(rest) > 0 && !p.stale; {
		data, err := p.peeker.consume(len(rest)) // in one call, so that a kill leaves the pipe at a mark
		p.stale = err != nil && err != syscall.EINTR || !bytes.HasPrefix(rest, data)
		rest = rest[len(data):]
	}
	if p.stale {
		p.raise(sharedBytes)
	}
	p.advance(size)
	p.stale = p.stale && len(p.ahead) > 0
}

// raise comes before the bookmark moves on, since the next client takes that for certain.
func (p *inputPipe) raise(d doubt) {
	p.doubt = max(p.doubt, d)
	p.bookmark.putDoubt(p.doubt)
}

// advance follows the consuming of so much of ahead.
func (p *inputPipe) advance(size int) {
	p.position, p.ahead = p.position+int64(size), p.ahead[size:]
	p.bookmark.put(place{p.position, p.position})
	if p.position >= bulkInput {
		p.peeker.widen()
	}
}

// taken acts at once, so that output which the job wrote after a read is seen only after that read has had its effect.
func (p *inputPipe) taken(m message.Taken) {
	p.change(func() {
		p.consumeTo(m.Position)
		if m.Recalled {
			p.ahead, p.recalling, p.stale, p.yieldedAt = nil, false, false, time.Now()
			if m.Position < p.position {
				p.raise(sharedBytes)
				p.position = m.Position
			}
			p.peeker.endTurn()
			p.in.dropCredit()
		}
	})
}

// resume makes up for the messages that were lost with a link.
func (p *inputPipe) resume(ctx context.Context, m message.Attached) {
	p.change(func() {
		p.claim = nil
		p.consumeTo(m.Lookahead.Taken)
		p.confirmed = m.Lookahead.Marks[0].Position
		p.in.resume(ctx, m.Input)
		if p.recalling {
			p.recall(ctx)
		}
	})
}

// finish is told how far the job has read in all.
func (p *inputPipe) finish(position int64) {
	p.change(func() {
		p.findPlace()
		p.consumeTo(position)
		p.over = true
	})
}

// failure is not nil if some bytes may have gone both to the job and to another program.
func (p *inputPipe) failure() error {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.doubt == sharedBytes || len(p.snatched) > 0 {
		return errSharedInput
	} else if p.doubt == guessedPlace {
		return errLostPlace
	}
	return nil
}
