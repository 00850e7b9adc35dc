package hostnet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/machine"
	"rookery/internal/replication/rawio"
	"rookery/internal/replication/replica"
)

// A switchboard is the loop that moves an exchange's parcels. With a goroutine for each direction of each connection,
// waking threads cost several times the rest of the work. The loop reads all that has come, and only then writes, so what
// many have sent meanwhile leaves together.
type switchboard struct {
	poller *rawio.Poller
	asleep atomic.Bool

	mu      sync.Mutex
	flagged []*jack // new, or with something to write
	closed  bool

	// Only the loop uses these.
	byFD    map[int]*jack
	pending []*jack // with something to deliver or write at a later time
	in, out []byte  // scratch
}

// A jack is one connection of a switchboard.
type jack struct {
	board *switchboard
	conn  net.Conn
	wire  *wire
	// take is given each parcel that comes, which is valid only during the call. It reports whether that made sense.
	take   func(parcel) bool
	outlet atomic.Pointer[Outlet]
	// delay, if set, is how long what has come is held back, for a fault.
	delay func() time.Duration
	// ended is closed when the connection has failed, or been closed.
	ended chan struct{}
	// failure says why, once it is.
	failure error

	isFlagged bool // guarded by the board's mu

	// Only the loop uses these.
	watched, over, blocked bool
	begun                  []byte // the start of a parcel
	delayed                []delayedBytes
	writeAt                int64 // or zero
	wroteAt                int64
}

// delayedBytes have come, and are held back until they are due.
type delayedBytes struct {
	due  int64
	data []byte
}

const (
	// Frames at leisure wait until leisureGap after the last write, and then for a leisureTick that others share.
	leisureGap, leisureTick = int64(5 * time.Millisecond), int64(time.Millisecond)
	// mostReads bounds how long one connection keeps the loop to itself.
	mostReads = 16
)

var errNonsense = errors.New("what came on it made no sense")

func startSwitchboard(ctx context.Context) (*switchboard, error) {
	p, err := rawio.NewPoller()
	if err != nil {
		return nil, err
	}
	b := &switchboard{poller: p, byFD: map[int]*jack{}, in: make([]byte, 64<<10)}
	context.AfterFunc(ctx, p.Wake)
	go b.loop(ctx)
	return b, nil
}

// connect takes over j.conn, which must have a wire beneath it.
func (b *switchboard) connect(j *jack) *jack {
	j.board, j.wire, j.ended = b, wireOf(j.conn), make(chan struct{})
	if j.failure = j.wire.seize(); j.failure != nil {
		j.over = true
		close(j.ended)
	} else if !b.flag(j) {
		j.failure = net.ErrClosed
		j.wire.release()
		close(j.ended)
	}
	return j
}

// flag has the loop attend to a jack, and reports whether there still is a loop.
func (b *switchboard) flag(j *jack) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !j.isFlagged && !b.closed {
		j.isFlagged, b.flagged = true, append(b.flagged, j)
		if b.asleep.Load() {
			b.poller.Wake()
		}
	}
	return !b.closed
}

// takeFlagged returns the flagged jacks, in exchange for an empty list. If there are none, the loop counts as asleep.
func (b *switchboard) takeFlagged(empty []*jack) (flagged []*jack) {
	b.mu.Lock()
	defer b.mu.Unlock()
	flagged, b.flagged = b.flagged, empty
	for _, j := range flagged {
		j.isFlagged = false
	}
	b.asleep.Store(len(flagged) == 0)
	return flagged
}

func (b *switchboard) loop(ctx context.Context) {
	var flagged []*jack
	for ctx.Err() == nil {
		deadline := b.attendPending()
		if flagged = b.takeFlagged(flagged[:0]); len(flagged) > 0 {
			for _, j := range flagged {
				b.watch(j)
				b.write(j)
			}
			clear(flagged)
			continue
		}
		events := b.poller.Wait(deadline, replica.Appetite{From: machine.Never})
		b.asleep.Store(false)
		for _, e := range events {
			b.attend(b.byFD[int(e.Fd)], e.Events)
		}
	}
	b.close()
}

func (b *switchboard) close() {
	b.mu.Lock()
	b.closed = true
	b.mu.Unlock()
	for _, j := range b.takeFlagged(nil) {
		b.end(j, net.ErrClosed)
	}
	for _, j := range b.byFD {
		b.end(j, net.ErrClosed)
	}
	b.poller.Close()
}

// watch begins to, unless it has. TLS may have read ahead already.
func (b *switchboard) watch(j *jack) {
	if j.watched || j.over {
		return
	}
	j.watched, b.byFD[j.wire.fd] = true, j
	if err := b.poller.Watch(unix.EPOLL_CTL_ADD, j.wire.fd, unix.EPOLLIN); err != nil {
		b.end(j, err)
	}
	b.read(j)
}

// rewatch asks for the events that j now waits for.
func (b *switchboard) rewatch(j *jack) {
	events := uint32(unix.EPOLLIN)
	if j.blocked {
		events |= unix.EPOLLOUT
	}
	if j.over {
		return
	}
	if err := b.poller.Watch(unix.EPOLL_CTL_MOD, j.wire.fd, events); err != nil {
		b.end(j, err)
	}
}

func (b *switchboard) attend(j *jack, events uint32) {
	if j == nil {
		return
	}
	if events&unix.EPOLLOUT != 0 {
		b.write(j)
	}
	if events != unix.EPOLLOUT {
		b.read(j)
	}
}

func (b *switchboard) postpone(j *jack) {
	if !slices.Contains(b.pending, j) {
		b.pending = append(b.pending, j)
	}
}

// attendPending does what has been postponed until now, and returns when the next is due.
func (b *switchboard) attendPending() int64 {
	next, t := machine.Never, rawio.Now()
	b.pending = slices.DeleteFunc(b.pending, func(j *jack) bool {
		b.deliverDelayed(j, t)
		if j.writeAt != 0 && j.writeAt <= t {
			j.writeAt = 0
			b.flag(j)
		}
		if next = min(next, cmp.Or(j.writeAt, next)); len(j.delayed) > 0 {
			next = min(next, j.delayed[0].due)
		}
		return len(j.delayed) == 0 && j.writeAt == 0
	})
	return next
}

func (b *switchboard) deliverDelayed(j *jack, until int64) {
	for ; len(j.delayed) > 0 && j.delayed[0].due <= until; j.delayed = j.delayed[1:] {
		if !j.over && !j.deliver(j.delayed[0].data) {
			b.end(j, errNonsense)
		}
	}
}

// receive delivers bytes, at once or after the jack's delay.
func (b *switchboard) receive(j *jack, data []byte) {
	if j.delay != nil && len(data) > 0 && (len(j.delayed) > 0 || j.delay() > 0) {
		j.delayed = append(j.delayed, delayedBytes{rawio.Now() + int64(j.delay()), bytes.Clone(data)})
		b.postpone(j)
	} else if !j.deliver(data) {
		b.end(j, errNonsense)
	}
}

func (b *switchboard) read(j *jack) {
	j.wire.setDrained(false)
	for reads := 1; !j.over; reads++ {
		count, err := j.conn.Read(b.in)
		if b.receive(j, b.in[:count]); err != nil && !errors.Is(err, errWouldWait) {
			b.deliverDelayed(j, machine.Never)
			b.end(j, err)
		}
		if err != nil {
			return
		}
		if reads == mostReads { // TLS still gives up what it holds, and the poller tells of the rest
			j.wire.setDrained(true)
		}
	}
}

// deliver takes the next bytes of the stream, and reports whether they made sense.
func (j *jack) deliver(data []byte) bool {
	continued := len(j.begun) > 0
	if continued {
		j.begun = append(j.begun, data...)
		data = j.begun
	}
	rest := data
	for size := FrameSize(rest); size <= len(rest); size = FrameSize(rest) {
		if size < parcelHeader || !j.take(rest[:size]) {
			return false
		}
		rest = rest[size:]
	}
	if !continued || len(rest) < len(data) {
		j.begun = append(emptied(j.begun), rest...) // which may write over rest
	}
	return FrameSize(j.begun) <= MaxFrame
}

// write takes no more from the outlet while the socket is full, so that it is the outlet's limit that counts.
func (b *switchboard) write(j *jack) {
	if j.over {
		return
	}
	all, err := j.wire.send()
	if o, t := j.outlet.Load(), rawio.Now(); all && o != nil && t < j.wroteAt+leisureGap && o.atLeisure() {
		j.writeAt = (j.wroteAt + leisureGap + leisureTick - 1) / leisureTick * leisureTick
		b.postpone(j)
	} else if all && o != nil {
		j.writeAt = 0
		if b.out = o.take(j, emptied(b.out)); len(b.out) > 0 {
			j.wroteAt = t
			if _, err = j.conn.Write(b.out); err == nil {
				all, err = j.wire.send()
			}
		}
	}
	if err != nil {
		b.end(j, err)
	} else if j.blocked == all {
		j.blocked = !all
		b.rewatch(j)
	}
}

func (b *switchboard) end(j *jack, why error) {
	if j.over {
		return
	}
	j.over, j.failure = true, why
	delete(b.byFD, j.wire.fd)
	_ = b.poller.Watch(unix.EPOLL_CTL_DEL, j.wire.fd, 0) // a child between fork and exec would keep it watched
	j.wire.release()
	close(j.ended)
	b.poller.Park()
}
