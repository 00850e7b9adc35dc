package chip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/wait"
)

// rpcClient calls the RPC servers of a chip's hosts.
type rpcClient struct {
	*statedir.Dir
	anyHistory bool // Chip's
}

// unreachableError is the failure of an RPC that may not have been done.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() error { return e.error }

// fullError is the failure of an RPC on a host that has no room.
type fullError struct{ error }

func (fullError) Is(target error) bool { return target == syscall.ENOSPC }

func isUnreachable(err error) bool { return errors.As(err, new(unreachableError)) }

func (c rpcClient) askRPCServer(ctx context.Context, host int, e rpc) (o outcome, err error) {
	return c.askWith(ctx, host, e, func(net.Conn) error { return nil })
}

// askWith has an RPC done on another host, and writes what is to follow it. The host may refuse before it has read all that.
func (c rpcClient) askWith(ctx context.Context, host int, e rpc, write func(net.Conn) error) (o outcome, err error) {
	err = c.call(ctx, host, e, func(conn net.Conn) error {
		failed := make(chan error, 1)
		go func() { // it ends with the connection
			if err := write(conn); err != nil {
				failed <- err
				conn.Close()
			}
		}()
		err := json.NewDecoder(impatient{conn}).Decode(&o)
		if err != nil && len(failed) > 0 {
			return <-failed
		}
		return err
	})
	if err == nil {
		err = c.failureOf(host, o)
	}
	return o, err
}

// failureOf is the error that a host has answered with, if any.
func (c rpcClient) failureOf(host int, o outcome) error {
	if o.Error == "" {
		return nil
	}
	err := fmt.Errorf("host %s: %s", c.HostName(host), o.Error)
	if o.Full {
		err = fullError{err}
	}
	if o.Unreachable {
		return unreachableError{err}
	}
	return err
}

// call sends an RPC to another host, and has the answer read.
func (c rpcClient) call(ctx context.Context, host int, e rpc, read func(net.Conn) error) error {
	conn, err := c.open(ctx, host, e)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return c.noteCall(host, read(conn))
}

// open returns the connection on which it has sent an RPC.
func (c rpcClient) open(ctx context.Context, host int, e rpc) (net.Conn, error) {
	chip := c.Instances()
	e.Identity = chip.Identity
	var history members.History
	if e.Verb != greet && !c.IsOutside() && !c.anyHistory {
		history = chip.Membership().History()
	}
	conn, err := hostnet.CallRPCServer(ctx, chip, host, history)
	if err != nil {
		return nil, c.noteCall(host, err)
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := json.NewEncoder(conn).Encode(e); err != nil {
		conn.Close()
		return nil, c.noteCall(host, err)
	}
	return conn, nil
}

func (c rpcClient) noteCall(host int, err error) error {
	silent.Store(host, err != nil)
	if err != nil {
		return unreachableError{fmt.Errorf("host %s: %w", c.HostName(host), err)}
	}
	return nil
}

// silent says of each host whether this process's last call to it failed.
var silent sync.Map

// answeringFirst puts those hosts last, for a caller whom any will do. A frozen one takes many seconds to fail, each time.
func answeringFirst(hosts []int) []int {
	var first, last []int
	for _, host := range hosts {
		if failed, _ := silent.Load(host); failed == true {
			last = append(last, host)
		} else {
			first = append(first, host)
		}
	}
	return append(first, last...)
}

// silenceLimit is how long a host may send nothing in the middle of a file, or of an RPC. Only tests change it.
var silenceLimit = 15 * time.Second

// impatient gives up on a host that has stopped sending.
type impatient struct{ net.Conn }

func (r impatient) Read(b []byte) (int, error) {
	_ = r.SetReadDeadline(time.Now().Add(silenceLimit)) // if it fails, so does the read
	return r.Conn.Read(b)
}

// onAnyHost tries one other host after another, until one has done something.
func (c rpcClient) onAnyHost(do func(host int) error) (failures error) {
	for _, host := range answeringFirst(c.Others(c.Entry)) {
		err := do(host)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// greetings returns those of some hosts, as far as they answer and are of this chip.
func (c rpcClient) greetings(ctx context.Context, hosts []int) []greeting {
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	heard := make([]greeting, len(hosts))
	_ = parallel.Each(len(hosts), max(1, len(hosts)), func(i int) error {
		o, _ := c.askRPCServer(ctx, hosts[i], rpc{Verb: greet})
		heard[i] = o.Greeting
		return nil
	})
	return slices.DeleteFunc(heard, func(g greeting) bool { return g.Founders == nil || !slices.Equal(g.Founders, c.Founders) })
}

// askAcceptor is a members.Ask.
func (c rpcClient) askAcceptor(ctx context.Context, host int, req members.Request) (members.Answer, error) {
	o, err := c.askRPCServer(ctx, host, rpc{Verb: decide, Request: req})
	return o.Answer, err
}

// proclaim tells all hosts of new decrees at once, since two that differ in them do not work together. It waits only for
// this one or, from outside, for any. One that misses them finds them in a heartbeat.
func (c rpcClient) proclaim(ctx context.Context, r *members.Membership) {
	tell := func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, members.AskTime)
		defer cancel()
		_, err := c.askAcceptor(ctx, host, members.Request{Decrees: r.Decrees()})
		return err
	}
	if c.IsOutside() {
		c.Instances().Knowing(r.Decrees())
		defer c.onAnyHost(tell)
	} else {
		defer tell(c.Here)
	}
	for host := range r.Hosts() {
		if host != c.Here {
			go tell(host)
		}
	}
}

// survey returns by host the heartbeats of those that answer, and lists those that refuse the connection. It learns their decrees, and
// asks whom those bring in: the folder of a host that has stopped knows nothing of later members.
func (c rpcClient) survey(ctx context.Context) (heartbeats []*controller.Heartbeat, refusing []int) {
	for known := -1; known != c.Membership().Len(); {
		r := c.Membership()
		known, heartbeats, refusing = r.Len(), make([]*controller.Heartbeat, r.Hosts()), nil
		errs := make([]error, len(heartbeats))
		asking, cancel := context.WithTimeout(ctx, queryTimeout)
		_ = parallel.Each(len(heartbeats), len(heartbeats), func(host int) error {
			o, err := c.askRPCServer(asking, host, rpc{Verb: feel, Known: known})
			if errs[host] = err; err == nil {
				heartbeats[host] = &o.Heartbeat
				c.Instances().Knowing(o.Heartbeat.Decrees)
			}
			return nil
		})
		cancel()
		for host, err := range errs {
			if errors.Is(err, syscall.ECONNREFUSED) && r.Concerns(host) {
				refusing = append(refusing, host)
			}
		}
	}
	return heartbeats, refusing
}

// stillHeard lists those of some hosts that go on answering others, or calling them. A firewall refuses a connection just as a host that has stopped does.
func (c rpcClient) stillHeard(ctx context.Context, before []*controller.Heartbeat, hosts []int) []int {
	const heartbeats = 2 // more than can have been on their way
	if len(hosts) == 0 || !slices.ContainsFunc(before, func(p *controller.Heartbeat) bool { return p != nil && len(p.Hears) > 0 }) {
		return nil
	}
	wait.Sleep(ctx, (heartbeats+1)*controller.HeartbeatEvery)
	after, _ := c.survey(ctx)
	return slices.DeleteFunc(hosts, func(host int) bool {
		for other, p := range before {
			if p != nil && after[other] != nil && max(after[other].Hears[host].Heartbeats-p.Hears[host].Heartbeats, after[other].Asked[host]-p.Asked[host]) >= heartbeats {
				return false
			}
		}
		return true
	})
}

// catchUp learns of new decrees, from the first host that answers. A host needs none of that, since it has its controller.
// It reports whether one has answered whose decrees agree with those that are known here.
func (c rpcClient) catchUp(ctx context.Context) (agreed bool) {
	if !c.IsOutside() {
		return false
	}
	_ = c.onAnyHost(func(host int) error { // the caller asks again
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.askRPCServer(ctx, host, rpc{Verb: greet})
		if err == nil && !slices.Equal(o.Greeting.Founders, c.Founders) { // any RPC server greets
			return errors.New("it belongs to another chip")
		}
		known := c.Instances().Knowing(o.Greeting.Decrees).Membership()
		agreed = err == nil && members.Agree(known.Decrees(), o.Greeting.Decrees)
		return err
	})
	return agreed
}

// otherHistory is catchUp, and returns the membership with which the chip has gone on from a backup, if that has parted ways with the one
// that is known here. No later decree can be learnt then. It takes the word of most of that membership's members: one host may be of the history that was given up.
func (c rpcClient) otherHistory(ctx context.Context) *members.Membership {
	if c.catchUp(ctx) {
		return nil
	}
	hosts := make([]int, c.Membership().Hosts()) // the backup's members may have been removed since it was made
	for host := range hosts {
		hosts[host] = host
	}
	heard := c.greetings(ctx, hosts)
	known := c.Membership().Decrees()
	best, backers := mostAgreed(slices.DeleteFunc(heard, func(g greeting) bool { return members.Agree(g.Decrees, known) }))
	if theirs := members.Found(c.Description.Layout().Weighted(c.Weights)).With(best.Decrees); 2*backers > len(theirs.Layout().Members()) {
		return theirs
	}
	return nil
}
