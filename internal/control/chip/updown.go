package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"rookery/internal/control/chip/limits"
	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

var errHasHosts = errors.New("the chip file names hosts: run `rookery host` on each of them (see docs/hosts.md)")

// ErrHostIsThere is in the error of New for a folder that AwaitHost would wait for.
var ErrHostIsThere = errors.New("`rookery host` is using")

// New makes a chip in the folder state, starts it, and returns when it is ready. It runs until Down.
// Its durability is "power" unless opts says otherwise.
func New(ctx context.Context, state string, opts Options) (*Chip, error) {
	if len(opts.Description.Hosts) > 0 {
		return nil, errHasHosts
	}
	c, err := plan(state, opts, hostnet.Power)
	if err != nil {
		return nil, err
	}
	if err := c.MakePrivate(); err != nil {
		return nil, err
	}
	making, err := c.HoldForMaking()
	if err != nil {
		return nil, err
	}
	defer making.Close()
	err = c.Exclusively(func() error {
		if c.HostProcess().PID() != 0 {
			return fmt.Errorf("%w %s: choose another folder", ErrHostIsThere, c.State)
		}
		if hostfile.Exists(c.Path("chip.json")) || hostfile.Exists(c.Instances().Dir(0)) || c.HostProcess().IsElsewhere() {
			return fmt.Errorf("%s already holds all or part of a chip: choose another folder", c.State)
		}
		err := instance.MarkUnborn(c.Instances())
		if err == nil {
			err = c.create()
		}
		if err != nil {
			return fmt.Errorf("writing the chip's state: %w", err)
		}
		c.CountStart()
		return c.processes().StartSupervisor(ctx, process.FirstFlag)
	})
	if err != nil {
		return nil, err
	}
	return c, c.downOnFailure(ctx, c.Ready(ctx))
}

// AwaitHost returns once a `rookery host` in the folder, if there is one, has met the others and begun its instances.
func AwaitHost(ctx context.Context, state string) error {
	state, err := hostfile.Abs(state)
	if err != nil {
		return err
	}
	rpcServer := (&statedir.Dir{State: state}).HostProcess()
	if rpcServer.PID() == 0 {
		return nil
	}
	begun := func() bool {
		c, err := Open(state)
		return err == nil && c.processes().Running() || err != nil && !errors.Is(err, statedir.ErrNoChip)
	}
	if err := wait.Until(ctx, func() bool { return rpcServer.PID() == 0 || begun() }); err != nil {
		return fmt.Errorf("the host in %s is still waiting for the others: %w", state, err)
	}
	if rpcServer.PID() == 0 {
		return fmt.Errorf("`rookery host` in %s has ended before the chip was ready: see what it said", state)
	}
	return nil
}

// Up resumes a chip, lifts every fault, and returns when the chip is ready. Hosts are left slow or skewed.
// If a few disks have failed it says so in its error, and leaves the rest running.
// The chip then runs until Down, even if somebody had borrowed it.
func (c *Chip) Up(ctx context.Context) error {
	if err := c.endLoan(); err != nil {
		return err
	}
	err := c.start(ctx)
	return cmp.Or(err, c.endLoan()) // of one who found the chip down a moment before this did
}

// start is Up for a borrower too.
func (c *Chip) start(ctx context.Context) error {
	if err := cmp.Or(c.CheckBuild(), c.MakePrivate(), c.processes().CheckInReach()); err != nil {
		return err
	}
	if len(c.Hosts) > 0 { // only `rookery host` starts those
		if err := c.CheckUsable(); err != nil {
			return err
		}
		c.liftOutages(ctx)
		return c.Ready(ctx)
	}
	if err := errors.Join(hostfile.Remove(c.Files().imageReceipt()), c.Files().CheckImageIsWhole()); err != nil { // the store may be a restored one
		return err
	}
	if err := c.ClaimStore(); err != nil { // the folder may have been moved
		return err
	}
	if err := cmp.Or(c.FindMixture()); err != nil { // a supervisor may run, with all its instances held
		return err
	}
	wasRunning := c.processes().Running()
	if !wasRunning {
		if err := cmp.Or(limits.Check(c.Description), c.SyncDescription()); err != nil {
			return err
		}
	}
	err := c.Exclusively(func() error {
		if err := c.checkStillHere(); err != nil {
			return err
		}
		if !wasRunning {
			c.CountStart()
		}
		if err := errors.Join(hostnet.SetFaults(c.Instances(), hostnet.Faults{}), c.processes().Resume(c.All()), c.processes().LiftHolds(), hostfile.Remove(c.Path("down"))); err != nil {
			return err
		}
		return c.processes().WakeSupervisor(ctx)
	})
	switch {
	case err != nil:
		return err
	case wasRunning:
		return c.Ready(ctx)
	}
	if err = c.Ready(ctx); errors.Is(err, errStuck) { // its other files can still be used
		return err
	} else if err != nil && c.runsWithoutSome(ctx) {
		return fmt.Errorf("%w\nthe chip has been resumed all the same: `rookery status %s` shows whether any kernel waits for that instance", err, c.Flags())
	}
	return c.downOnFailure(ctx, err)
}

// checkStillHere is for one that has waited for a lock, during which an upgrade or a give-up may have replaced the chip, or begun to.
func (c *Chip) checkStillHere() error {
	if _, err := Open(c.State); err != nil {
		return err
	}
	return cmp.Or(c.CheckSame(), c.CheckBuild())
}

// liftOutages lifts on every host those faults that can keep the chip from ever being ready.
// A failure is left to Ready, which waits: a host that is away lifts its own when it starts, and a user may lift none.
func (c *Chip) liftOutages(ctx context.Context) {
	if f, _ := c.faults(ctx); len(f.Cuts)+len(f.Mute)+len(f.Links)+len(f.HostLinks)+len(f.FullDisks) > 0 {
		_ = c.changeNetwork(nil, func(f *hostnet.Faults) { f.Cuts, f.Mute, f.Links, f.HostLinks, f.FullDisks = nil, nil, nil, nil, nil })
	}
	_ = c.everywhere(ctx, revive, c.All())
}

// downOnFailure is given the result of Ready. It leaves no processes of a chip that did not start.
func (c *Chip) downOnFailure(ctx context.Context, err error) error {
	if err != nil && err != errTakenDown {
		err = errors.Join(err, c.Down(context.WithoutCancel(ctx)))
	}
	return err
}

// Down stops the chip's processes. Guests are not told, and carry on after Up. It fails unless every member is known to have stopped.
// It does not wait for the hosts themselves to end, so one of them may call it.
func (c *Chip) Down(ctx context.Context) error {
	return c.takeDown(ctx, func(context.Context, int) error { return nil })
}

// DownAndWait is Down, but first has the kernels saved, and returns when the hosts' ports are free.
func (c *Chip) DownAndWait(ctx context.Context) error {
	resting, end := context.WithCancel(ctx)
	defer end()
	c.rest(resting)
	return c.takeDown(ctx, c.awaitPort)
}

// awaitPort returns when a host that has been taken down answers no more, or has been started again.
func (c *Chip) awaitPort(ctx context.Context, host int) error {
	waiting, cancel := context.WithTimeout(ctx, supervisor.StopGrace)
	defer cancel()
	if err := wait.Until(waiting, func() bool {
		asking, cancel := context.WithTimeout(ctx, hostTimeout)
		defer cancel()
		o, _ := c.peers().askRPCServer(asking, host, rpc{Verb: greet})
		return !o.Greeting.Down
	}); err != nil {
		return fmt.Errorf("host %s has stopped its instances, but still runs: %w", c.HostName(host), err)
	}
	return nil
}

// takeDown calls stopped for each host whose instances have, before it stops the relay that leads there.
func (c *Chip) takeDown(ctx context.Context, stopped func(ctx context.Context, host int) error) error {
	if len(c.Hosts) == 0 {
		return c.processes().Down(ctx)
	}
	heartbeats, refusing := c.peers().survey(ctx)
	if !c.IsOutside() && !c.Layout().IsMember(c.Here) && !slices.ContainsFunc(c.Others(c.Here), func(host int) bool { return heartbeats[host] != nil }) {
		err := fmt.Errorf("the host in %s has left the chip, and none of the members that it knows of answers: there may be others by now, so use the state of a member", c.State)
		_, own := c.ask(ctx, c.Here, rpc{Verb: down})
		return errors.Join(err, own)
	}
	allHere := c.isAllHere(heartbeats)
	hidden := c.peers().stillHeard(ctx, heartbeats, refusing)
	// A host that others are reached through goes after them. Or else their refusal to be reached would pass for their end.
	r, relays := c.Membership(), c.relays(ctx)
	errs, unheard, obeyed := make([]error, r.Hosts()), make([]bool, r.Hosts()), make([]bool, r.Hosts())
	var tunnelled atomic.Bool
	takeDown := func(host int) {
		ask, asking, member := c.ask, ctx, r.Layout().IsMember(host)
		if host == c.Here && c.Exclusively(c.processes().MarkDown) != nil { // `rookery host` has no other way to learn of it
			ask = c.peers().askRPCServer
		} else if host == c.Here { // one that is out of reach sees the mark, and stops by itself
			waiting, cancel := context.WithTimeout(ctx, supervisor.StopGrace)
			defer cancel()
			_ = wait.Until(waiting, func() bool { return c.processes().CheckInReach() == nil }) // or else the RPC fails
		}
		if !member { // it may be gone for good
			var cancel context.CancelFunc
			asking, cancel = context.WithTimeout(ctx, hostTimeout)
			defer cancel()
		}
		o, err := ask(asking, host, rpc{Verb: down})
		if c.Instances().Knowing(o.Decrees); len(o.Afar) > 0 {
			tunnelled.Store(true)
		}
		switch refused := errors.Is(err, syscall.ECONNREFUSED); {
		case err == nil:
			errs[host], obeyed[host] = stopped(ctx, host), true
		case refused && slices.Contains(hidden, host):
			errs[host] = c.errBehindFirewall(host)
		case member && !refused:
			errs[host] = err
		case member:
			unheard[host] = !obeyed[host]
		}
		if err != nil && host != c.Here {
			told, err := c.downAtFormerAddresses(ctx, r, host)
			if errs[host] = errors.Join(errs[host], err); told {
				errs[host], unheard[host], obeyed[host] = err, false, true
			}
		}
	}
	var first sync.WaitGroup
	for host := range errs {
		if !slices.Contains(relays, host) {
			first.Go(func() { takeDown(host) })
		}
	}
	first.Wait()
	for _, host := range relays {
		takeDown(host)
	}
	// A member takes a host in only while its instances run. So by now each has told of all those that it has taken in meanwhile.
	for known := r.Len(); known < c.Membership().Len(); known = r.Len() {
		r = c.Membership()
		for len(errs) < r.Hosts() {
			errs, unheard, obeyed = append(errs, nil), append(unheard, false), append(obeyed, false)
		}
		for host := range errs {
			if slices.ContainsFunc(r.Decrees()[known:], func(d members.Decree) bool { return d.Wish.Host == host && d.Wish.Wanted }) {
				takeDown(host)
			}
		}
	}
	for host, err := range errs {
		obeyed[host] = obeyed[host] || err != nil // enough has been said of it
	}
	return errors.Join(errors.Join(errs...), c.checkStopped(ctx, placesOf(unheard), placesOf(obeyed), allHere && !tunnelled.Load()))
}

func placesOf(marked []bool) (hosts []int) {
	for host, is := range marked {
		if is {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// downAtFormerAddresses is for a host that `hosts add` has given another address. It runs on where it was until it is started again.
func (c *Chip) downAtFormerAddresses(ctx context.Context, r *members.Membership, host int) (told bool, failures error) {
	former := map[string]bool{}
	if host < len(c.Hosts) {
		former[c.Hosts[host].Address] = true
	}
	for _, d := range r.Decrees() {
		if d.Wish.Host == host && d.Wish.Address != "" {
			former[d.Wish.Address] = true
		}
	}
	delete(former, c.AddressOf(host))
	for address := range former {
		if c.whoAnswers(ctx, address) != c.HostName(host) {
			continue
		}
		caller := *c
		if !c.IsOutside() { // or it would take this host's way round, whose relay calls the new address
			caller.Here, caller.Entry = hostnet.Outside, c.Here
		}
		caller.Moves = map[int]hostnet.Move{host: {Address: address, After: c.Membership().Len()}}
		if _, err := caller.ask(ctx, host, rpc{Verb: down}); !errors.Is(err, syscall.ECONNREFUSED) {
			told, failures = true, errors.Join(failures, err)
		}
	}
	return told, failures
}

// relays lists the hosts that calls to other members go through, in an order in which they can be done without.
func (c *Chip) relays(ctx context.Context) []int {
	members, last := c.Layout().Members(), c.Here
	if c.IsOutside() { // which finds its ways by trying them
		c.feelHosts(ctx)
		last = c.Entry
	}
	detours := c.Instances().Detours(ctx)
	var relays []int
	for _, host := range members {
		if via, found := detours[host]; found && via != last && !slices.Contains(relays, via) {
			relays = append(relays, via)
		}
	}
	if len(detours) > 0 {
		relays = append(relays, last)
	}
	return relays
}
