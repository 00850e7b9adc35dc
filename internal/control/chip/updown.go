package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/parallel"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/storage/hostfile"
)

// stopGrace is how long an instance may take to sync its disk before it is killed.
const stopGrace = 2 * time.Minute

var errHasHosts = errors.New("the chip file names hosts: run `rookery host` on each of them (see docs/hosts.md)")

// ErrHostIsThere is in the error of New for a folder that AwaitHost would wait for.
var ErrHostIsThere = errors.New("`rookery host` is using")

// New makes a chip in the folder state, starts it, and returns when it is ready. It runs until Down.
// Its durability is "power" unless opts says otherwise.
func New(ctx context.Context, state string, opts Options) (*Chip, error) {
	if len(opts.Description.Hosts) > 0 {
		return nil, errHasHosts
	}
	c, err := plan(state, opts, instance.Power)
	if err != nil {
		return nil, err
	}
	if err := c.makePrivate(); err != nil {
		return nil, err
	}
	err = c.exclusively(func() error {
		if c.rpcServer().pid() != 0 {
			return fmt.Errorf("%w %s: choose another folder", ErrHostIsThere, c.State)
		}
		if exists(c.path("chip.json")) || exists(c.Instances().Dir(0)) || c.rpcServer().isElsewhere() {
			return fmt.Errorf("%s already holds all or part of a chip: choose another folder", c.State)
		}
		err := instance.MarkUnborn(c.Instances())
		if err == nil {
			err = c.create()
		}
		if err != nil {
			return fmt.Errorf("writing the chip's state: %w", err)
		}
		c.countStart()
		return c.startSupervisor(ctx, firstFlag)
	})
	if err != nil {
		return nil, err
	}
	return c, c.readyOrDown(ctx)
}

// AwaitHost returns once a `rookery host` in the folder, if there is one, has met the others and begun its instances.
func AwaitHost(ctx context.Context, state string) error {
	state, err := hostfile.Abs(state)
	if err != nil {
		return err
	}
	rpcServer := (&Chip{State: state}).rpcServer()
	if rpcServer.pid() == 0 {
		return nil
	}
	begun := func() bool {
		c, err := Open(state)
		return err == nil && c.running() || err != nil && !errors.Is(err, ErrNoChip)
	}
	if err := until(ctx, func() bool { return rpcServer.pid() == 0 || begun() }); err != nil {
		return fmt.Errorf("the host in %s is still waiting for the others: %w", state, err)
	}
	if rpcServer.pid() == 0 {
		return fmt.Errorf("`rookery host` in %s has ended before the chip was ready: see what it said", state)
	}
	return nil
}

// Up resumes a chip, lifts every fault, and returns when the chip is ready.
func (c *Chip) Up(ctx context.Context) error {
	if err := cmp.Or(c.checkBuild(), c.makePrivate(), c.checkInReach()); err != nil {
		return err
	}
	if len(c.Hosts) > 0 { // only `rookery host` starts those
		if err := c.CheckUsable(); err != nil {
			return err
		}
		return c.Ready(ctx)
	}
	if err := errors.Join(remove(c.imageReceipt()), c.CheckImageIsWhole()); err != nil { // the store may be a restored one
		return err
	}
	if err := c.claimStore(); err != nil { // the folder may have been moved
		return err
	}
	if err := cmp.Or(c.findMixture()); err != nil { // a supervisor may run, with all its instances held
		return err
	}
	wasRunning := c.running()
	if !wasRunning {
		if err := cmp.Or(checkLimits(c.Description), c.syncDescription()); err != nil {
			return err
		}
	}
	err := c.exclusively(func() error {
		if !wasRunning {
			c.countStart()
		}
		if err := errors.Join(instance.SetFaults(c.Instances(), instance.Faults{}), c.resumeHere(c.All()), c.liftHolds(), remove(c.path("down"))); err != nil {
			return err
		}
		return c.wakeSupervisor(ctx)
	})
	switch {
	case err != nil:
		return err
	case wasRunning:
		return c.Ready(ctx)
	}
	return c.readyOrDown(ctx)
}

// liftHolds lets every instance of this host start, unless the chip is down.
func (c *Chip) liftHolds() error {
	err := c.clearTrouble()
	for _, id := range c.local() {
		err = errors.Join(err, c.process(id).release())
	}
	return err
}

// readyOrDown leaves no processes of a chip that did not start.
func (c *Chip) readyOrDown(ctx context.Context) error {
	err := c.Ready(ctx)
	if err != nil && err != errTakenDown {
		err = errors.Join(err, c.Down(context.WithoutCancel(ctx)))
	}
	return err
}

// Down stops the chip's processes. Guests are not told, and carry on after Up.
func (c *Chip) Down(ctx context.Context) error { return c.DownWith(ctx, func(string) {}) }

// DownWith is Down, and tells of hosts that it takes to have stopped, and cannot know to have.
func (c *Chip) DownWith(ctx context.Context, say func(string)) error {
	if len(c.Hosts) == 0 {
		return c.downHere(ctx)
	}
	heartbeats, refusing := c.survey(ctx)
	if !c.IsOutside() && !c.Layout().IsMember(c.Here) && !slices.ContainsFunc(c.others(c.Here), func(host int) bool { return heartbeats[host] != nil }) {
		err := fmt.Errorf("the host in %s has left the chip, and none of the members that it knows of answers: there may be others by now, so use the state of a member", c.State)
		_, own := c.ask(ctx, c.Here, rpc{Verb: down})
		return errors.Join(err, own)
	}
	hidden := c.stillHeard(ctx, heartbeats, refusing)
	// A host that others are reached through goes after them. Or else their refusal to be reached would pass for their end.
	r, relays := c.membership(), c.relays(ctx)
	errs, unheard := make([]error, r.Hosts()), make([]bool, r.Hosts())
	takeDown := func(host int) {
		ask, asking, member := c.ask, ctx, r.Layout().IsMember(host)
		if host == c.Here && c.exclusively(c.markDown) != nil { // `rookery host` has no other way to learn of it
			ask = c.askRPCServer
		} else if host == c.Here { // one that is out of reach sees the mark, and stops by itself
			waiting, cancel := context.WithTimeout(ctx, stopGrace)
			defer cancel()
			_ = until(waiting, func() bool { return c.checkInReach() == nil }) // or else the RPC fails
		}
		if !member { // it may be gone for good
			var cancel context.CancelFunc
			asking, cancel = context.WithTimeout(ctx, hostTimeout)
			defer cancel()
		}
		o, err := ask(asking, host, rpc{Verb: down})
		c.Instances().Knowing(o.Decrees)
		switch refused := errors.Is(err, syscall.ECONNREFUSED); {
		case refused && slices.Contains(hidden, host):
			errs[host] = fmt.Errorf("host %s still runs, but takes no new connection, as behind a firewall: stop it there (%w)", c.hostName(host), err)
		case member && !refused:
			errs[host] = err
		case member:
			unheard[host] = true
		}
		if err != nil && host != c.Here {
			told, err := c.downAtFormerAddresses(ctx, r, host)
			if errs[host] = errors.Join(errs[host], err); told {
				errs[host], unheard[host] = err, false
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
	for known := r.Len(); known < c.membership().Len(); known = r.Len() {
		r = c.membership()
		for len(errs) < r.Hosts() {
			errs, unheard = append(errs, nil), append(unheard, false)
		}
		for host := range errs {
			if slices.ContainsFunc(r.Decrees()[known:], func(d members.Decree) bool { return d.Wish.Host == host && d.Wish.Wanted }) {
				takeDown(host)
			}
		}
	}
	for host, is := range unheard {
		if is {
			say(fmt.Sprintf("host %s refuses the connection, and is taken to have stopped: if it is behind a firewall, stop it there", c.hostName(host)))
		}
	}
	if slices.Contains(unheard, true) && !slices.ContainsFunc(heartbeats, func(p *heartbeat) bool { return p != nil }) {
		say(fmt.Sprintf("no host that is known in %s answers: if others have joined since its own last ran, use the state of one of those", c.State))
	}
	return errors.Join(errs...)
}

// survey returns by host the heartbeats of those that answer, and lists those that refuse the connection. It learns their decrees, and
// asks whom those bring in: the folder of a host that has stopped knows nothing of later members.
func (c *Chip) survey(ctx context.Context) (heartbeats []*heartbeat, refusing []int) {
	for known := -1; known != c.membership().Len(); {
		r := c.membership()
		known, heartbeats, refusing = r.Len(), make([]*heartbeat, r.Hosts()), nil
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
			if errors.Is(err, syscall.ECONNREFUSED) && r.Layout().IsMember(host) {
				refusing = append(refusing, host)
			}
		}
	}
	return heartbeats, refusing
}

// stillHeard lists those of some hosts that go on answering others, or calling them. A firewall refuses a connection just as a host that has stopped does.
func (c *Chip) stillHeard(ctx context.Context, before []*heartbeat, hosts []int) []int {
	const heartbeats = 2 // more than can have been on their way
	if len(hosts) == 0 || !slices.ContainsFunc(before, func(p *heartbeat) bool { return p != nil && len(p.Hears) > 0 }) {
		return nil
	}
	sleep(ctx, (heartbeats+1)*heartbeatEvery)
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
	delete(former, c.addressOf(host))
	for address := range former {
		if c.whoAnswers(ctx, address) != c.hostName(host) {
			continue
		}
		caller := *c
		if !c.IsOutside() { // or it would take this host's way round, whose relay calls the new address
			caller.Here, caller.entry = instance.Outside, c.Here
		}
		caller.Moves = map[int]instance.Move{host: {Address: address, After: c.membership().Len()}}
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
		last = c.entry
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

// markDown is called exclusively.
func (c *Chip) markDown() error {
	if !c.isDown() {
		c.countStop()
	}
	return touch(c.path("down"))
}

func (c *Chip) downHere(ctx context.Context) error {
	return c.exclusively(func() error {
		if err := c.checkInReach(); err != nil {
			return err
		}
		maybeCopied := c.owner == nil && c.rpcServer().pid() == 0 && !c.running()
		// A disk that is full or has failed may not take the mark. Then an owner remembers it, or else the supervisor goes first.
		if unmarked := c.markDown() != nil; unmarked && c.owner != nil {
			c.owner.down.Store(true)
		} else if unmarked {
			if err := stop(ctx, []process{c.supervisor()}, syscall.SIGKILL); err != nil {
				return err
			}
		}
		if err := stop(ctx, []process{c.folderServer()}, syscall.SIGTERM); err != nil {
			return err
		}
		graceful, cancel := context.WithTimeout(ctx, stopGrace)
		defer cancel()
		if stop(graceful, c.processes(c.local()), syscall.SIGTERM) != nil {
			if err := stop(ctx, c.processes(c.local()), syscall.SIGKILL); err != nil {
				return err
			}
		}
		if c.owner == nil && len(c.Hosts) == 0 { // or else it ends with its owner
			// It ends by itself once it has reaped the instances.
			if err := stop(ctx, []process{c.supervisor()}, lookAgain); err != nil {
				return err
			}
		}
		if maybeCopied {
			return errors.Join(c.seal(), c.syncFolder())
		}
		return c.seal()
	})
}

// seal syncs what a stopped chip has left unsynced: the names in its store, and the disks of the instances that did not stop cleanly.
// The logs of another build are left as they are.
func (c *Chip) seal() error {
	if c.Durability == instance.Power || c.Fleeting || c.checkBuild() != nil || !c.isDescribed() {
		return nil
	}
	chip, ids := c.Instances(), c.local()
	failures := make([]error, len(ids))
	_ = parallel.Each(len(ids), 16, func(i int) error {
		if mark := c.process(ids[i]).sealMark(); !exists(mark) && exists(chip.Dir(ids[i])) {
			if failures[i] = instance.Seal(chip, ids[i]); failures[i] == nil {
				_ = touch(mark) // without it, the next `down` only does the same again
			}
		}
		return nil
	})
	if err := c.Store.Sync(); !errors.Is(err, fs.ErrNotExist) {
		failures = append(failures, err)
	}
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("the chip has stopped, but may not outlive a reboot until `rookery down` has succeeded: %w", err)
	}
	return nil
}

// syncFolder is for one in which nothing ran. It may be a fresh copy, whose marks say that all has been synced.
func (c *Chip) syncFolder() error {
	if c.Fleeting || !c.isDescribed() {
		return nil
	}
	err := filepath.WalkDir(c.State+"/.", func(path string, e fs.DirEntry, err error) error {
		// Closing a lock file would release a lock that this process has, and none of that folder is worth keeping but names.
		if err == nil && (e.IsDir() || e.Type().IsRegular() && filepath.Dir(path) != c.path("processes")) {
			err = hostfile.SyncDir(path) // which serves for a file too
		}
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // what it may not read, such as lost+found, is not the chip's
			return nil
		}
		return err
	})
	if err = errors.Join(err, hostfile.SyncDir(filepath.Dir(c.State))); err != nil {
		return fmt.Errorf("the chip has stopped, but may not outlive a reboot until `rookery down` has succeeded: %w", err)
	}
	return nil
}

// syncDescription is for a folder that may be a fresh copy. Each instance syncs its own files.
func (c *Chip) syncDescription() error {
	_ = c.mendDescription() // the good copy serves without that
	f, err := os.Open(c.path("chip.json"))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close(), hostfile.SyncDir(c.State), hostfile.SyncDir(filepath.Dir(c.State)))
}

func (c *Chip) processes(ids []int) []process {
	list := make([]process, len(ids))
	for i, id := range ids {
		list[i] = c.process(id)
	}
	return list
}

// stop signals processes, all at once, and waits until they have ended and let go of their files.
func stop(ctx context.Context, list []process, sig syscall.Signal) error {
	pids, lives := make([]int, len(list)), make([]life, len(list))
	for i, p := range list {
		var err error
		_, lives[i] = lookUp(p.pid())
		if pids[i], err = p.signal(sig); err != nil {
			return err
		}
		if pids[i] != 0 && sig != syscall.SIGKILL {
			_ = unix.Kill(pids[i], syscall.SIGCONT) // it may have ended already
		}
	}
	for i, pid := range pids {
		if pid == 0 {
			continue
		}
		if err := until(ctx, func() bool {
			return list[i].pid() != pid && (hasEnded(pid) || lives[i].pid == pid && lives[i].isOver())
		}); err != nil {
			return fmt.Errorf("waiting for process %d to end: %w", pid, err)
		}
	}
	return nil
}

// wakeSupervisor has the supervisor look for work, and starts one if there is none.
func (c *Chip) wakeSupervisor(ctx context.Context) error {
	if pid, err := c.supervisor().signal(lookAgain); pid != 0 || c.owner != nil || len(c.Hosts) > 0 {
		return err
	}
	return c.startSupervisor(ctx)
}

func (c *Chip) startSupervisor(ctx context.Context, flags ...string) error {
	p := c.supervisor()
	pid, err := launch{
		args: append([]string{supervisorCommand, c.State, memoFlag, fmt.Sprint(newMemoName(flags))}, flags...), output: p.log(),
		sys: syscall.SysProcAttr{Setsid: true},
	}.start()
	if err != nil {
		return err
	}
	go reap(pid)
	if err := until(ctx, func() bool { return p.pid() != 0 || hasEnded(pid) }); err != nil || p.pid() != 0 {
		return err
	}
	return fmt.Errorf("the supervisor did not start: %s", p.lastWords())
}

// exclusively keeps commands that start and stop processes from crossing. It does not lock the state folder itself, which other users
// may be able to read, and so to lock.
func (c *Chip) exclusively(do func() error) error {
	_ = os.Mkdir(c.path("processes"), 0o700) // if it is missing still, Open says so
	dir, err := os.Open(c.path("processes"))
	if err != nil {
		return err
	}
	defer dir.Close()
	_ = dir.Chmod(0o700) // for one that was restored with other modes
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Flock(int(dir.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return fmt.Errorf("locking %s: %w", c.State, err)
	}
	return do()
}
