package hostnet

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"net"
	"slices"
	"sync"
	"time"

	"rookery/internal/wait"
)

// The link between two hosts can break while both still reach a third. Every connection between the two then makes a
// detour: the third host joins it to one that it dials itself, and the two ends speak TLS through that. So trunks,
// clients and RPCs all go round alike.
//
// Each exchange reads the other hosts' clocks anyway, and that is what shows a link to be broken.
//
// Invariants: a relay dials directly, so no connection goes round in a loop. And a detour is taken only once the far
// host has answered through it, so a host that is dead or cut off has none.

const (
	// doubtAfter is how long a host may take to answer before a detour is looked for, and how long each relay is given.
	doubtAfter = time.Second
	// relaysAtOnce is how many are tried in that time. A dead host is looked for until it is back.
	relaysAtOnce = 3
	// askAgainEvery is how often a caller that has no answer asks its exchange whether the way has changed.
	askAgainEvery = 250 * time.Millisecond
	// NextWayAfter is how long a caller from outside waits for one way before it also tries the next.
	NextWayAfter = 500 * time.Millisecond
	// direct stands for the relay of a connection that has none.
	direct = -1
)

// hostLink is what an exchange knows of its way to another host.
type hostLink struct {
	doubted chan struct{} // has a token if silent may be set

	mu     sync.Mutex
	silent bool // the last direct question was not answered in time
	via    int
	// lasts ends when the way changes.
	lasts  context.Context
	change context.CancelFunc
}

func newHostLink(ctx context.Context) *hostLink {
	l := &hostLink{doubted: make(chan struct{}, 1), via: direct}
	l.lasts, l.change = context.WithCancel(ctx)
	return l
}

// way returns the relay to use, and a context that ends when that changes.
func (l *hostLink) way() (via int, lasts context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.via, l.lasts
}

func (l *hostLink) isSilent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.silent
}

func (l *hostLink) setSilent(silent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.silent = silent; silent {
		select {
		case l.doubted <- struct{}{}:
		default:
		}
	}
}

// take changes the way to a host, unless that is to a detour and the host has meanwhile answered directly.
func (x *exchange) take(ctx context.Context, host, via int) {
	l := x.links[host]
	l.mu.Lock()
	defer l.mu.Unlock()
	if via == l.via || via != direct && !l.silent {
		return
	}
	if hosts := x.chip().Hosts; via != direct {
		log.Printf("the link to the host at %s is broken: going round by %s", hosts[host], hosts[via])
	} else {
		log.Printf("no longer going round by %s to the host at %s", hosts[l.via], hosts[host])
	}
	l.change()
	l.via = via
	l.lasts, l.change = context.WithCancel(ctx)
}

// expect asks another host something directly, and doubts the link if that fails or takes long.
func (x *exchange) expect(ctx context.Context, host int, ask func() error) error {
	l := x.links[host]
	late := time.AfterFunc(doubtAfter, func() { l.setSilent(true) })
	err := ask()
	timely := late.Stop() && err == nil
	if l.setSilent(!timely); timely {
		x.take(ctx, host, direct)
	}
	return err
}

// goRound keeps a detour to a host, if there is one, for as long as that does not answer directly.
func (x *exchange) goRound(ctx context.Context, host int) {
	l := x.links[host]
	for next := x.here + host; len(x.links) > 2; { // each link has a first choice of its own
		select {
		case <-l.doubted:
		case <-ctx.Done():
			return
		}
		for l.isSilent() && x.awaitConcern(ctx, host) {
			var relays []int
			others := slices.DeleteFunc(x.layout().Members(), func(relay int) bool { return relay == host || relay == x.here })
			for ; len(relays) < min(relaysAtOnce, len(others)); next++ {
				relays = append(relays, others[next%len(others)])
			}
			round, cancel := context.WithTimeout(ctx, doubtAfter)
			if conn, via, err := x.chip().callByAny(round, host, relays, 0, request{Clock: true}); err == nil {
				x.useDetour(ctx, conn, host, via)
			} else {
				x.take(ctx, host, direct)
			}
			<-round.Done()
			cancel()
		}
	}
}

// useDetour reads a host's clock through a relay, until that fails or is no longer needed.
func (x *exchange) useDetour(ctx context.Context, conn net.Conn, host, via int) {
	defer conn.Close()
	x.take(ctx, host, via)
	for x.links[host].isSilent() && x.readClock(conn, host, 2*doubtAfter) == nil && wait.Sleep(ctx, soundEvery) {
	}
}

// detours gives the relay for each host that has one.
func (x *exchange) detours() map[int]int {
	all := map[int]int{}
	for host, l := range x.links {
		if via, _ := l.way(); via != direct {
			all[host] = via
		}
	}
	return all
}

// Detours asks this host's exchange which hosts it reaches only through another, and through which. It has none if
// that does not answer at once. From outside, they are the ways that this process last took.
func (c Chip) Detours(ctx context.Context) (via map[int]int) {
	if c.Here == Outside {
		via = map[int]int{}
		for host, address := range c.Hosts {
			if way, tried := lastWays.Load(address); tried && way != direct {
				via[host] = way.(int)
			}
		}
	} else if len(c.Hosts) > 2 {
		ctx, cancel := context.WithTimeout(ctx, askAgainEvery)
		defer cancel()
		if frame, err := c.Ask(ctx, TheExchange, RoleStatus); err == nil {
			_ = json.Unmarshal(frame, &via) // it is this program that wrote it
		}
	}
	return via
}

// callHost connects to a host by the way that this host's exchange takes, and begins again if that changes meanwhile.
func (c Chip) callHost(ctx context.Context, host int, req request) (net.Conn, error) {
	if c.Here == Outside {
		return c.callFromOutside(ctx, host, req)
	}
	way := func(ctx context.Context) int {
		if via, found := c.Detours(ctx)[host]; found {
			return via
		}
		return direct
	}
	for {
		via := way(ctx)
		call, cancel := context.WithCancelCause(ctx)
		go func() {
			for wait.Sleep(call, askAgainEvery) {
				if now := way(call); now != via && now != direct {
					cancel(errWayChanged)
				}
			}
		}()
		conn, err := c.callVia(call, via, host, req)
		if cancel(nil); err == nil || context.Cause(call) != errWayChanged {
			return conn, err
		}
	}
}

// lastWays has, by the address of each host, the way by which this process last reached it from outside.
var lastWays sync.Map

// callFromOutside has no exchange to ask. It tries the way that last worked, and then the direct one and a few relays, since
// a person's machine may be able to reach only some of the hosts.
func (c Chip) callFromOutside(ctx context.Context, host int, req request) (net.Conn, error) {
	ways := []int{direct}
	relays := c.Layout().Members()
	if !slices.Contains(relays, c.Entry) { // it may still run, and be the only one that can be reached
		relays = slices.Concat([]int{c.Entry}, relays)
	}
	for i := range min(len(relays), relaysAtOnce) {
		if relay := relays[(slices.Index(relays, c.Entry)+i)%len(relays)]; relay != host && c.Identity != "" { // until then these are mere addresses
			ways = append(ways, relay)
		}
	}
	last, _ := lastWays.Load(c.Hosts[host])
	if i := slices.IndexFunc(ways, func(way int) bool { return last == way }); i > 0 {
		ways[0], ways[i] = ways[i], ways[0]
	}
	conn, via, err := c.callByAny(ctx, host, ways, NextWayAfter, req)
	lastWays.Store(c.Hosts[host], via)
	return conn, err
}

var errWayChanged = errors.New("the way to the host has changed")

// callByAny tries several ways to a host, and returns the first that works.
// The error is the first way's, unless the host itself has given one: no other way would do better.
func (c Chip) callByAny(ctx context.Context, host int, ways []int, gap time.Duration, req request) (net.Conn, int, error) {
	call := func(ctx context.Context, i int) (net.Conn, error) { return c.callVia(ctx, ways[i], host, req) }
	conn, i, err := firstToConnect(ctx, len(ways), gap, call, func(err error) bool {
		var answer hostError
		return errors.As(err, &answer) && answer.host == host
	})
	if i == noneAnswered {
		return nil, direct, err
	}
	return conn, ways[i], err
}

// dialVia returns a connection to a host's port, on which TLS has yet to begin.
func (c Chip) dialVia(ctx context.Context, via, host int, patience time.Duration, forClient bool) (net.Conn, error) {
	if via != direct {
		return c.callVia(ctx, direct, via, request{Relay: &host, Patience: patience, Client: forClient})
	}
	conn, err := dialTCP(ctx, c.Hosts[host], patience)
	if err != nil {
		return nil, err
	}
	return &wire{Conn: conn}, nil
}
