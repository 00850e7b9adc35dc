package instance

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/machine"
)

// A chip may have many more kernels that compute than its host has cores. If Linux shared the cores out, each kernel
// would spend most of its time stopped in the middle of a slice, where it can take no message. So the kernels of a host
// take turns at long computations, and about as many have one as there are cores. The rest wait between slices, where
// their loops go on serving messages, timers and threads that have just woken.
//
// It is only advice, on which nothing but speed depends. An instance that gets none computes when it likes.

const (
	// turnLength is how long a kernel computes before it makes way. It may spend that in pieces, and until it has, it never waits.
	turnLength = 25 * time.Millisecond
	// longestWait is how long an instance waits for a turn before it takes one unasked, and redialGap how long it does
	// without an arbiter that it could not reach.
	longestWait = int64(time.Second)
	redialGap   = int64(time.Second)
)

// Each message is one byte.
const (
	wantsCore, wantsNone byte = 'r', 's' // from an instance
	mustWait, mayGo      byte = 'w', 'g' // to it
)

// theArbiter stands in for an instance, as the other end of a connection.
const theArbiter = -2

// arbiter hands out the turns of one host.
type arbiter struct {
	cores int
	timer *time.Timer

	mu               sync.Mutex
	running, waiting []*claimant
}

type claimant struct {
	conn  net.Conn
	told  byte
	left  time.Duration // of its turn, as of since
	since time.Time
}

// ServeTurns is the arbiter of a host with so many cores, until ctx is done.
func ServeTurns(ctx context.Context, chip Chip, cores int) error {
	listener, err := chip.listenAs(theArbiter)
	if err != nil {
		return fmt.Errorf("cannot listen in %s: %w", chip.socketsPath(), err)
	}
	forExchanges.setAll()
	a := &arbiter{cores: cores}
	a.timer = time.AfterFunc(turnLength, func() { a.update(nil, false) })
	return acceptAll(ctx, listener, a.serve)
}

func (a *arbiter) serve(conn net.Conn) {
	defer conn.Close()
	c, buf := &claimant{conn: conn, told: mayGo, left: turnLength}, make([]byte, 64)
	for {
		count, err := conn.Read(buf)
		a.update(c, err == nil && buf[count-1] == wantsCore)
		if err != nil {
			return
		}
	}
}

// update takes in what c wants, unless c is nil, and hands out the turns that are due.
func (a *arbiter) update(c *claimant, wants bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	for _, r := range a.running {
		r.left, r.since = r.left-now.Sub(r.since), now
	}
	is := func(other *claimant) bool { return other == c }
	switch {
	case !wants:
		a.running, a.waiting = slices.DeleteFunc(a.running, is), slices.DeleteFunc(a.waiting, is)
	case slices.Contains(a.running, c) || slices.Contains(a.waiting, c):
	case c.left > 0:
		a.running, c.since = append(a.running, c), now
	default:
		a.waiting = append(a.waiting, c)
	}
	a.running = slices.DeleteFunc(a.running, func(r *claimant) bool {
		if r.left <= 0 {
			a.waiting = append(a.waiting, r)
		}
		return r.left <= 0
	})
	for ; len(a.running) < a.cores && len(a.waiting) > 0; a.waiting = a.waiting[1:] {
		next := a.waiting[0]
		a.running, next.left, next.since = append(a.running, next), turnLength, now
	}
	soonest := turnLength
	for _, r := range a.running {
		r.tell(mayGo)
		soonest = min(soonest, r.left)
	}
	for _, w := range a.waiting {
		w.tell(mustWait)
	}
	if len(a.running)+len(a.waiting) > a.cores {
		a.timer.Reset(max(soonest, time.Millisecond))
	}
}

// tell never waits for an instance that is paused.
func (c *claimant) tell(word byte) {
	if c.told == word {
		return
	}
	if conn, err := c.conn.(*net.UnixConn).SyscallConn(); err == nil {
		_ = conn.Control(func(fd uintptr) { // a connection that has closed is noticed by its reader
			if _, errno := raw(unix.SYS_SENDTO, int(fd), []byte{word}, unix.MSG_NOSIGNAL); errno == 0 {
				c.told = word
			}
		})
	}
}

// turn is an instance's end.
type turn struct {
	fd      int // or -1
	dialAt  int64
	wants   bool
	waiting bool
	// giveUpAt is when the instance stops waiting.
	giveUpAt int64
}

// askForTurn says whether the instance has a long computation to do. It reports whether that must wait, and until when at most.
func (n *network) askForTurn(wants bool) (wait bool, until int64) {
	t := &n.turn
	if wants && t.fd < 0 && now() >= t.dialAt {
		n.dialArbiter()
	}
	if wants != t.wants && t.fd >= 0 {
		word := [1]byte{wantsNone}
		if wants {
			word[0], t.giveUpAt = wantsCore, now()+longestWait
		}
		if _, errno := raw(unix.SYS_SENDTO, t.fd, word[:], unix.MSG_NOSIGNAL); errno != 0 {
			n.loseArbiter()
		}
		t.wants = wants
	}
	if !t.waiting || !t.wants {
		return t.waiting, machine.Never
	}
	if now() >= t.giveUpAt {
		return false, machine.Never
	}
	return true, t.giveUpAt
}

func (n *network) dialArbiter() {
	fd, err := n.open(theArbiter)
	n.turn = turn{fd: -1, dialAt: now() + redialGap}
	if err == nil {
		n.turn.fd = fd
		if n.poller.watch(unix.EPOLL_CTL_ADD, fd, unix.EPOLLIN) != nil {
			n.loseArbiter()
		}
	}
}

func (n *network) loseArbiter() {
	rawClose(n.turn.fd)
	n.turn = turn{fd: -1, dialAt: now() + redialGap}
}

func (n *network) hearArbiter() {
	switch count, errno := raw(unix.SYS_READ, n.turn.fd, n.buf, 0); {
	case errno == unix.EAGAIN:
	case errno != 0 || count == 0:
		n.loseArbiter()
	default:
		n.turn.waiting, n.turn.giveUpAt = n.buf[count-1] == mustWait, now()+longestWait
	}
}
