package chip

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/limits"
	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// Share describes one machine's share of a chip whose description names hosts.
type Share struct {
	Options
	// Here is this machine's place among the hosts.
	Here int
	// Listener is at this host's address. Serve closes it.
	Listener net.Listener `json:"-"`
	// Key is the chip's secret: see LoadKey.
	Key []byte `json:"-"`
	// KeyFile is the absolute path of the file that has it.
	KeyFile string
	// Say is told how things stand.
	Say func(string) `json:"-"`
	// Succeeds says that a new chip takes the place of another, and so must make do with the hosts that that had. The Description then has their
	// present addresses, and Filed those that this host's chip file last gave.
	Succeeds bool
	Filed    map[string]string
	// Archive is the sum of one that a new chip is to begin with, if this host has been given any. Fill is called on just one such
	// host, once the chip runs. It must end with Filled.
	Archive string
	Fill    func(ctx context.Context, c *Chip) error `json:"-"`
}

// Serve runs the share, with its state in a folder of this machine, until ctx is done or the chip is
// taken down. It resumes what the folder holds, or else joins the other hosts. If this process is
// killed, so are its instances.
func (s Share) Serve(ctx context.Context, state string) error {
	defer s.Listener.Close()
	succession, err := readSuccession(state)
	if err == nil {
		s, err = s.succeed(state, succession)
	}
	if err != nil {
		return err
	}
	c, err := s.open(state)
	if err != nil {
		return err
	}
	o := &rpcServer{process: rand.Text(), succession: succession}
	if err := c.noteCandidacy(o.process); err != nil {
		return err
	}
	defer o.presence.end()
	if err := o.presence.show(c, o.process); err != nil {
		return err
	}
	o.chip.Store(c)
	// The RPC server stays open while the instances stop, so that they can still reach each other.
	open, hangUp := context.WithCancel(context.WithoutCancel(ctx))
	closeRPCServer := func() {
		s.Listener.Close() // first, since `down` takes the port to be free once a call has failed
		hangUp()
	}
	defer closeRPCServer()
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		if err := instance.ServeHost(open, o, s.Listener); err != nil && !errors.Is(err, net.ErrClosed) {
			s.Say(err.Error())
		}
	}()
	beginAgain := func() (err error) {
		closeRPCServer()
		<-closed
		o.presence.end()
		if s.Listener, err = net.Listen("tcp", s.Listener.Addr().String()); err != nil {
			return err
		}
		return s.Serve(ctx, state)
	}
	if c, err = s.join(ctx, open, o); err == errEnrolled {
		closeRPCServer()
		if <-closed; o.chip.Load().processes().IsDown() { // a new beginning would remove the mark
			return nil
		}
		return beginAgain()
	} else if err == errTakenDown {
		if o.busy.Lock(); o.chip.Load().isGivenUp() { // the lock is for good
			return beginAgain()
		}
		return nil
	} else if err != nil {
		return unlessStopped(ctx, err)
	}
	defer c.Close()
	err = s.watch(ctx, c, o.controller.Load(), slices.Contains(c.Founders, o.process))
	stopErr := c.processes().Down(context.WithoutCancel(ctx))
	o.busy.Lock() // for good
	if c.isGivenUp() && stopErr == nil {
		closeRPCServer()
		c.Close()
		return beginAgain()
	}
	if next, is := err.(nextProgram); is {
		if c.Close(); ctx.Err() == nil { // what did not stop cleanly recovers
			b, err := s.bequeath(c.State)
			if err == nil {
				return s.become(next, b)
			}
			s.sayCannotRun(next, err)
			return beginAgain()
		}
		err = hostfile.Remove(c.Path(RestartMark))
	}
	if theirs, is := err.(outvoted); is && stopErr == nil {
		closeRPCServer() // which ends the controller
		c.Close()
		if err := c.giveWay(theirs); err != nil {
			return err
		}
		s.Say(theirs.Error() + ", and starts again in that of the others")
		return beginAgain()
	}
	return errors.Join(err, stopErr)
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// open claims the folder, and returns the chip that it holds or that is to be made.
func (s Share) open(state string) (c *Chip, err error) {
	c, err = Open(state)
	isNew := errors.Is(err, statedir.ErrNoChip)
	if isNew {
		if c, err = plan(state, s.Options, hostnet.Power); err == nil {
			c.Here, c.OwnMemory, c.archive, c.succeeds = s.Here, c.HostMemory[0], s.Archive, s.Succeeds
		}
	} else if err == nil {
		err = errors.Join(cmp.Or(c.CheckBuild(), hostnet.CheckMembership(c.Instances()), s.agreesWith(c)), limits.Check(c.Description))
	}
	if err != nil {
		return nil, err
	}
	if hostfile.Exists(c.replacedFile()) {
		return nil, c.replacedError()
	}
	c.KeyFile = s.KeyFile
	c.Key, c.Hosts, c.LostAfter = s.Key, readdressed(c.Hosts, c.changedIn(s.Description.Hosts)), s.Description.LostAfter
	if err := c.MakePrivate(); err != nil {
		return nil, err
	}
	if c.KeyFile != "" {
		_ = c.NoteKey(c.KeyFile) // a host starts even if its store is full, and its own commands hide the key anyway
	}
	if isNew {
		making, err := c.HoldForMaking() // after which a restore sees the claim
		if err != nil {
			return nil, err
		}
		defer making.Close()
	}
	if err := os.MkdirAll(c.Path("processes"), 0o700); err != nil {
		return nil, err
	}
	if err := c.claimFolder(); err != nil {
		return nil, fmt.Errorf("another `rookery host` is using %s: give each host a folder of its own (%w)", c.State, err)
	}
	if isNew {
		// New looks for the claim and writes its chip under this lock. So it has either seen the claim, or has finished.
		err = c.Exclusively(c.checkStillEmpty)
		if err == nil && hostfile.IsGone(c.Path(statedir.SuccessionFile)) { // the folder may have begun to join another chip
			err = hostfile.Remove(c.Path(statedir.UnfilledFile))
		}
	} else {
		err = c.checkStillHere()
	}
	if err != nil {
		return nil, err
	}
	if err := hostfile.Remove(c.Path("down")); err != nil { // now, so that a `down` which comes while this host waits is not lost
		return nil, err
	}
	if err := hostfile.Remove(c.Path(nextProgramName)); err != nil {
		return nil, err
	}
	if err := hostfile.Remove(c.Files().stockedFile()); err != nil { // it may have missed jobs, or lost files, since then
		return nil, err
	}
	if _, err := store.Open(string(c.Store)); err != nil { // which makes one that has gone
		return nil, err
	}
	if c.Founders == nil { // the folder may have waited to join another chip
		return c, errors.Join(hostnet.ForgetMembership(c.Instances()), hostfile.Remove(c.voteFile()), instance.ForgetUnborn(c.State))
	}
	c.Moves = c.Instances().Moves // it may have learnt some since it last started
	c.noteMoves(s.Description.Hosts)
	if err := c.publishAddresses(c.Moves); err != nil {
		return nil, err
	}
	if r := c.Membership(); r.Len() > 0 {
		_ = hostnet.SaveMembership(c.Instances(), r.Decrees()) // which mends a damaged copy. The good one serves without that
	}
	return c, nil
}

// claimFolder waits for a host that has been taken down, which frees its port a moment before it ends.
func (c *Chip) claimFolder() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), hostTimeout)
	defer cancel()
	_ = wait.Until(ctx, func() bool { // err says what failed
		err = c.HostProcess().Claim()
		return err != process.ErrTaken || !c.processes().IsDown()
	})
	return err
}

func (c *Chip) checkStillEmpty() error {
	if c.IsDescribed() {
		return fmt.Errorf("`rookery up` has just made another chip in %s: take that down and remove it, and give `up` only once this host has said that it waits", c.State)
	}
	return nil
}

func (s Share) agreesWith(c *Chip) error {
	d := s.Description
	if d.Durability == "" {
		d.Durability = c.Durability
	}
	if !d.SameButForHosts(c.Description) || d.Hosts[s.Here].Name != c.HostName(c.Here) {
		return fmt.Errorf("%s holds another chip, or another host's share: give the same chip file and name as before, or an empty folder", c.State)
	}
	if s.HostMemory != 0 && c.Here < len(c.HostMemory) && s.HostMemory < c.ownMemory() {
		return fmt.Errorf("the chip in %s was made with a --host-memory of %v for this host, which cannot change", c.State, c.ownMemory())
	}
	return nil
}

// join returns the chip with its instances started. Its controller works for as long as the RPC server is open.
func (s Share) join(ctx, open context.Context, o *rpcServer) (_ *Chip, err error) {
	c := *o.chip.Load()
	said := ""
	waiting := func(what string) {
		if what != said {
			s.Say(what)
		}
		said = what
	}
	var flags []string
	var heard []greeting
	if c.Founders != nil {
		if heard, _, err = o.greetAll(ctx); err == nil {
			err = c.awaitUnmixed(ctx, waiting)
		}
	} else {
		if c, err = o.enrol(ctx, waiting); err == nil {
			err = hostnet.BeginMembership(c.Instances())
		}
		if s.Succeeds {
			c.Filed = s.Filed
		}
		if slices.Contains(c.Founders, o.process) {
			flags, err = append(flags, process.FirstFlag), cmp.Or(err, instance.MarkUnborn(c.Instances()))
		} else if err == nil {
			heard = c.peers().greetings(ctx, c.Others(c.Here))
		}
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(o.presence.show(&c, o.process), c.createShare(), c.publishAddresses(c.Moves), c.processes().LiftHolds(), hostfile.Remove(c.Path("faults.json"))); err != nil {
		return nil, err
	}
	if slices.Contains(flags, process.FirstFlag) && !s.Succeeds && !c.IsUnfilled() { // a chip that begins empty has had no users
		_ = c.addToRecord(c.wholeMark()) // or else it catches up
	}
	c.CountStart()
	if opened := o.chip.Load(); c.Here != opened.Here || !config.SameNames(c.Hosts, opened.Hosts) {
		return nil, errEnrolled
	}
	if err := c.joinDrain(open, heard); err != nil {
		return nil, err
	}
	var st *controller.Controller
	if len(c.Hosts) >= replica.LeastHosts {
		if st, err = newController(&c, o.process, slices.Contains(flags, process.FirstFlag), cmp.Or(s.HostMemory, limits.HostMemory()), s.Say); err != nil {
			return nil, err
		}
	}
	if c.owner, err = supervisor.NewOwner(&c.Dir, process.TiedFlag, flags...); err != nil {
		return nil, err
	}
	o.controller.Store(st)
	o.chip.Store(&c)
	if st != nil {
		st.Start(open)
		go c.keepPools(open, st, slices.Contains(flags, process.FirstFlag))
		go c.standSentry(open, func() bool { // it takes more than one host out to block a kernel
			layout := c.Layout()
			return len(st.HeardMembers(layout)) < len(layout.Members())-1
		})
		go c.followMoves(open, s.Description.Hosts)
	}
	remake := sync.OnceFunc(func() { c.Store.Remake(c.ImageName, c.Image) }) // hosts that share a store lose the image together
	err = wait.Until(ctx, func() bool {
		err := c.Files().pullTrees(ctx, []image.Hash{c.Image}, c.Layout().Members()[0])
		if err != nil {
			remake()
			waiting(fmt.Sprintf("waiting for the image %q: %v", c.ImageName, err))
		}
		return err == nil || c.processes().IsDown()
	})
	if err != nil {
		c.Close()
		return nil, err
	}
	c.owner.Proceed()
	// This is no reason to refuse: a service gives the same flags for ever, and of the hosts' images only the first counts.
	if s.Image != "" {
		if err := c.Files().CheckImage(s.Image); err != nil {
			s.Say(fmt.Sprintf("%v, so --image %s is passed over: a chip keeps its image for good", err, s.Image))
		}
	}
	if len(c.Hosts) > 1 {
		go c.keepStocked(open, st)
	}
	go c.keepFreeing(open)
	go c.keepRecordWhole(open)
	go instance.WatchRoom(open, c.Instances())
	c.countAs(open, instance.HostHelper)
	return &c, nil
}

// watch returns when ctx is done or the chip has been taken down, or with the reason why this host must stop.
func (s Share) watch(ctx context.Context, c *Chip, st *controller.Controller, founded bool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.keepUnmixed(ctx, s.Say)
	go c.heedSuccessions(ctx, st)
	go c.keepAfarNoted(ctx)
	go func() {
		s.Say(fmt.Sprintf("host %s runs %d of the %d instances", c.HostName(c.Here), len(c.Local()), len(c.All())))
		if wait.Until(ctx, c.processes().Running) == nil {
			_ = hostfile.Remove(c.Path(RestartMark)) // a disk that cannot do that stops the host's instances too
		}
		err := c.Ready(ctx)
		if errors.Is(err, errStuck) {
			s.Say(err.Error())
		}
		for errors.Is(err, errStuck) {
			err = c.Ready(ctx)
		}
		if err == nil && c.fills {
			err = s.Fill(ctx, c)
		} else if err == nil && c.archive != "" && !founded {
			s.Say("the other hosts have a chip already, so --from is passed over")
		}
		if err == nil {
			err = c.awaitFilled(ctx, s.Say)
		}
		if err == nil {
			if !hostfile.Exists(c.wholeMark()) { // before anybody is told that a host may go
				c.catchUpRecord(ctx)
			}
			if err := c.revokeAgain(ctx, s.Say); unlessStopped(ctx, err) != nil { // this host refuses such keys all the same
				s.Say(err.Error())
			}
			c.dropAside()
			s.Say("the chip is ready: use it with --state " + c.State)
			err = c.watchHere(ctx)
		}
		if unlessStopped(ctx, err) != nil && err != errTakenDown {
			s.Say(err.Error())
		}
	}()
	_ = wait.Until(ctx, func() bool { // both ends are good ones
		if st != nil && st.IsReplaced() {
			err = errors.Join(c.replacedError(), hostfile.Touch(c.replacedFile()))
		} else if st != nil {
			err = c.checkHistory(ctx, st)
		}
		if err != nil || c.processes().IsDown() || !c.IsDescribed() {
			return true
		}
		err = s.askedToRoll(c)
		return err != nil
	})
	if err == nil && len(c.Hosts) > 1 && c.IsDescribed() {
		c.finishSpares()
	}
	return err
}

// replacedFile keeps a host from starting. A service starts it again and again, and it would stall its successor's kernels each time.
func (c *Chip) replacedFile() string { return c.Path("replaced") }

func (c *Chip) replacedError() error {
	return fmt.Errorf("the other hosts know another process as host %s, so this one stops: if it is the right one, "+
		"stop the other, remove %s, start this one, and run `rookery hosts add %[1]s ADDRESS`", c.HostName(c.Here), c.replacedFile())
}
