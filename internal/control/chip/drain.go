package chip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/controller"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// While a chip drains, new jobs wait in their clients, which outlast the chip itself. Whoever drains it holds the DrainLock
// of each host's state folder, and whoever is starting a job holds the DoorLock. Each takes its own and then looks for the other's.
// Every later release must keep to this, since their upgrades take part.
//
// Invariant: once a drain has seen nobody at the door, each job that was let in has started or never will.

// ErrDraining says that a new job must wait.
var ErrDraining = errors.New("the chip is being drained")

// RestartMark is in the state folder of a host that an upgrade has stopped, until `rookery host` runs there again. New jobs wait for that too.
const RestartMark = "processes/to-be-restarted"

// A Door is held open for a job until that has started. Close may be called again.
type Door = io.Closer

// Enter returns a Door into the chip of a state folder, or ErrDraining. It needs no chip there, since that may be being replaced.
func Enter(state string) (Door, error) {
	door, err := statedir.DoorLock.ShareIfThere(state)
	if err != nil {
		return io.NopCloser(nil), nil // nobody drains such a folder either, and the caller finds what is wrong with it
	}
	if door.SeesOther(statedir.DrainLock) || hostfile.Exists(state+"/"+RestartMark) {
		door.Close()
		return nil, ErrDraining
	}
	return door, nil
}

// drainWarning is for a status. It is empty unless new jobs wait on this host.
func (c *Chip) drainWarning() []string {
	door, err := Enter(c.State)
	if err != nil {
		return []string{"new jobs wait, for `rookery drain` or an upgrade"}
	}
	door.Close()
	return nil
}

// EnterFromOutside is Enter at any host.
func (c *Chip) EnterFromOutside(ctx context.Context) (Door, error) {
	var door Door
	err := c.peers().onAnyHost(func(host int) error {
		conn, err := c.peers().hold(ctx, host, enter)
		if door = conn; errors.Is(err, ErrDraining) {
			door = nil
			return nil
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("cannot connect to the chip: %w", err)
	} else if door == nil {
		return nil, ErrDraining
	}
	return door, nil
}

// A Drain has new jobs wait on one host, until it is closed.
type Drain struct{ statedir.Held }

// DrainHere begins one, in a state folder of this machine.
func DrainHere(state string) (Drain, error) {
	lock, err := statedir.DrainLock.Share(state)
	return Drain{lock}, err
}

// AwaitStarts returns when the jobs that were let in before have started.
func (d Drain) AwaitStarts(ctx context.Context) error {
	return wait.Until(ctx, func() bool { return !d.SeesOther(statedir.DoorLock) })
}

// drainForAll is DrainHere for one who drains every host. The host tells of that in its greeting.
func (c *Chip) drainForAll() (Drain, error) {
	own, err := DrainHere(c.State)
	if err != nil {
		return own, err
	}
	if err := own.ShareAlso(statedir.DrainerLock); err != nil {
		return own, errors.Join(err, own.Close())
	}
	return own, nil
}

// Drain has new jobs wait on every host until ctx is done. It returns when those that were let in before have started,
// on all hosts that answer. It goes on calling the others, and those that are added.
func (c *Chip) Drain(ctx context.Context) error {
	if !c.IsOutside() {
		own, err := c.drainForAll()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { own.Close() })
		if err := own.AwaitStarts(ctx); err != nil {
			return err
		}
	}
	called := map[int]bool{c.Here: true}
	callNew := func() *sync.WaitGroup {
		var untried sync.WaitGroup
		for host := range c.Instances().Hosts {
			if !called[host] && c.Membership().Concerns(host) {
				called[host] = true
				untried.Add(1)
				go c.keepDrained(ctx, host, sync.OnceFunc(untried.Done))
			}
		}
		return &untried
	}
	callNew().Wait()
	go func() {
		for len(c.Hosts) > 0 && wait.Sleep(ctx, time.Second) {
			if c.IsOutside() {
				c.peers().catchUp(ctx)
			}
			callNew()
		}
	}()
	return context.Cause(ctx)
}

// joinDrain is for a host that is about to start its instances, and has heard some greetings. Whoever drains the chip has yet to call it,
// so it keeps its own door shut for as long as another host tells of that, or until ctx is done.
func (c *Chip) joinDrain(ctx context.Context, heard []greeting) error {
	isDrained := func(g greeting) bool { return g.Drained }
	if !slices.ContainsFunc(heard, isDrained) {
		return nil
	}
	own, err := DrainHere(c.State)
	if err != nil {
		return err
	}
	go func() {
		defer own.Close()
		for wait.Sleep(ctx, controller.HeartbeatEvery) && !own.SeesOther(statedir.DrainerLock) && c.anyMember(ctx, isDrained) {
		}
	}()
	return nil
}

func (c *Chip) keepDrained(ctx context.Context, host int, tried func()) {
	for again := true; again; again = wait.Sleep(ctx, controller.HeartbeatEvery) {
		conn, err := c.peers().hold(ctx, host, drain)
		tried()
		if err == nil {
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			_, _ = io.Copy(io.Discard, conn) // until either end has gone
			stop()
			conn.Close()
		}
	}
}

// hold has a host take the lock of enter or drain, and keep it for as long as the connection lasts.
func (c rpcClient) hold(ctx context.Context, host int, v verb) (net.Conn, error) {
	conn, err := c.open(ctx, host, rpc{Verb: v})
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var o outcome
	switch err = json.NewDecoder(impatient{conn}).Decode(&o); {
	case o.Error == ErrDraining.Error():
		err = ErrDraining
	case o.Error != "":
		err = c.failureOf(host, o)
	case err == nil:
		return conn, conn.SetReadDeadline(time.Time{})
	}
	conn.Close()
	return nil, err
}

// serveLock is the other end of hold. It returns nil once the caller has hung up.
func (c *Chip) serveLock(ctx context.Context, conn net.Conn, v verb, st *controller.Controller) error {
	ctx, hungUp := context.WithCancel(ctx)
	defer hungUp()
	go func() {
		_, _ = io.Copy(io.Discard, conn)
		hungUp()
	}()
	if v == enter {
		door, err := Enter(c.State)
		if err != nil {
			return err
		}
		defer door.Close()
	} else {
		own, err := c.drainForAll()
		if err != nil {
			return err
		}
		defer own.Close()
		stop := showLife(conn, st)
		_ = own.AwaitStarts(ctx) // it fails only if nobody listens any more
		stop()
	}
	_ = json.NewEncoder(conn).Encode(outcome{}) // the caller notices
	<-ctx.Done()
	return nil
}

// IsRunning reports whether this host has its processes.
func (c *Chip) IsRunning() bool { return c.processes().Running() }
