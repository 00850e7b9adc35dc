// Package sim runs a whole chip in one goroutine: the real survival layer and any machine, over a
// network, disks and a clock that are drawn from a seed. The same seed gives the same run.
//
// A shadow copy of each kernel replays every window, in other slices and through saves and loads, and
// everything that any instance does is checked against it. The first thing that goes wrong ends the
// run, with an error that names the seed.
//
//	chip := sim.New(sim.Options{Kernels: 4, Seed: seed, Factory: factory})
//	defer chip.Close()
//	client, err := chip.Attach(0, sim.AnyInstance)
//	client.Send(request)
//	answer, err := client.Recv()
package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"rookery/internal/machine"
	"rookery/internal/replication/replica"
)

// Options describes a chip. Only Kernels and Factory must be set.
type Options struct {
	Kernels int
	Seed    uint64
	Factory machine.Factory
	// Shadows, if set, makes the shadow copies in place of Factory.
	Shadows machine.Factory
	// Name tells its disks from another chip's.
	Name string
	// AfterStep is called after every event, and an error from it ends the run.
	AfterStep func() error
	// Patience is how long, on the simulated clock, anything is waited for. The default is a minute.
	Patience time.Duration
	// Unsynced is durability "crash".
	Unsynced bool
	// Gated is durability "power" on one host: commit.SyncBeforeOutput. An instance that loses power alone then has a bad disk.
	Gated bool
	// Blackouts makes Chaos cut the power of the whole chip too, which must be Gated. Without it, Blackout must not be called.
	Blackouts bool
	// FarApart is replica.Config's.
	FarApart bool
	// Turns makes long computations wait half of the time, as on a crowded host.
	Turns bool
	// Lossy makes the network lose, repeat and reorder a few frames.
	Lossy bool
	// Skews makes Chaos set the instances' clocks too. Machines must then keep their timers going.
	Skews bool
	// OneHost lets the clock of a machine go back with the date, as far as that does.
	OneHost bool
	// Links makes Chaos break single links too.
	Links bool
	// Hangs makes Chaos hang the syncs of a chip that is Gated, for long enough that logs are copied. Blackouts are then rarer.
	Hangs bool
	// Frail makes Chaos fail reads and syncs too, and cut the power of many instances at once, tearing any file.
	Frail bool
	// EventCost, if set, puts all instances on one core, which takes this long over each frame, timer
	// or piece of work.
	EventCost time.Duration
	// Hosts, if set, is how many the chip begins on. Chaos then changes and breaks those too.
	Hosts int
	// Failures is replica.Layout's. With two, Chaos also takes two hosts at once, and has the groups widen and narrow.
	Failures int
	// OldHosts makes it put their folders back to old copies too.
	OldHosts bool
	// Crowd is how many threads the instances are told want each core of their host. It slows nothing.
	Crowd int
	// MaxLog is the bytes of log after which a checkpoint is due. The default is a megabyte.
	MaxLog int64
	// ChunkScrub is replica.Config's.
	ChunkScrub int64
	// LogRoom, AbsentAfter and Rehearse are replica.Config's.
	LogRoom               int64
	AbsentAfter, Rehearse time.Duration
	// Capacity, if set, is the size of a disk that each host's instances share.
	Capacity int64
	// HostMemory, unless it is 0, is how much the machines of each host may hold.
	HostMemory int64
	// Finds, if set, says whether an instance's host has a file, for machines that are Readers. Without it they never ask.
	Finds func(instance int, file [32]byte) bool
	// MayHalt lets a kernel halt, or be refused, without ending the run.
	MayHalt bool
	// Logf, if set, is told of faults and of what the instances say.
	Logf func(format string, args ...any)
}

// ErrTimeout says that Patience ran out.
var ErrTimeout = errors.New("nothing came of waiting")

// Chip is a simulated chip.
type Chip struct {
	// Aged counts the hosts that Chaos has put back.
	Aged int
	// Rollbacks counts those that have been completed, and Orphans the entries that they have given up.
	Rollbacks, Orphans int

	opts   Options
	rand   *rand.Rand
	now    int64
	events eventQueue
	serial uint64
	memos  uint64 // that have been named
	err    error

	layout    replica.Layout
	hosts     []*host
	ailing    []int
	instances []*instance // each where the latest Layout has it
	clients   map[uint64]*Client
	history   history
	// spares has the rescuers' folders, by name.
	spares map[string]*disk
	// dark is set from a Blackout until PowerOn.
	dark  bool
	boots int
	net   network
	// busy is the time that the machines have taken in this event.
	busy int64
	// setBack is how far Skew has set the date back, in all.
	setBack time.Duration
	// furthestAhead is the greatest skew that there has been.
	furthestAhead time.Duration
	// coreFree is when the core of Options.EventCost has done all that is waiting for it.
	coreFree int64
	rescues  int   // orders that rescuers have done
	hidden   int64 // see HideRoom
}

// epoch is when every simulated chip starts: 2027-01-01.
const epoch = 1_798_761_600 * int64(time.Second)

// New starts a chip.
func New(opts Options) *Chip {
	if opts.Patience == 0 {
		opts.Patience = time.Minute
	}
	if opts.MaxLog == 0 {
		opts.MaxLog = 1 << 20
	}
	c := &Chip{opts: opts, rand: rand.New(rand.NewPCG(opts.Seed, 1)), now: epoch, clients: map[uint64]*Client{}, spares: map[string]*disk{}}
	c.history.init(c)
	c.net.init(c)
	c.layout = replica.Layout{Kernels: opts.Kernels, Hosts: opts.Hosts, Failures: opts.Failures}
	c.place()
	for _, in := range c.instances {
		c.start(in, true, 0)
	}
	return c
}

// Close releases the machines.
func (c *Chip) Close() {
	for h := range c.hosts {
		c.eachOn(h, c.kill)
	}
	c.history.close()
}

// Now is the simulated time.
func (c *Chip) Now() time.Time { return time.Unix(0, c.now) }

// Err is what ended the run, or nil.
func (c *Chip) Err() error { return c.err }

// Machine returns the copy of a kernel that is furthest on, or nil if none is running: before its
// first window, and during a take-over. It must only be looked at.
func (c *Chip) Machine(kernel int) machine.Machine {
	for _, m := range slices.Backward(c.history.kernels[kernel].live) {
		if !m.closed {
			return m.Machine
		}
	}
	return nil
}

// Step handles the next event, and reports whether there was one and the run goes on.
func (c *Chip) Step() bool {
	if c.err != nil || len(c.events) == 0 {
		return false
	}
	e := c.events.pop()
	c.now, c.busy = e.at, 0
	if e.do(); c.opts.AfterStep != nil && c.err == nil {
		if err := c.opts.AfterStep(); err != nil {
			c.fail(err)
		}
	}
	return c.err == nil
}

// RunFor lets time pass.
func (c *Chip) RunFor(d time.Duration) error {
	over := false
	c.After(d, func() { over = true })
	for !over && c.Step() {
	}
	return c.err
}

// RunUntil steps until done holds, for at most Options.Patience.
func (c *Chip) RunUntil(done func() bool) error {
	for deadline := c.now + int64(c.opts.Patience); c.err == nil && !done(); c.Step() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			return c.explain(ErrTimeout)
		}
	}
	return c.err
}

// After calls f from a later Step.
func (c *Chip) After(d time.Duration, f func()) { c.at(c.now+int64(d), f) }

func (c *Chip) at(t int64, f func()) {
	c.serial++
	c.events.push(event{max(t, c.now), c.serial, f})
}

func (c *Chip) explain(err error) error {
	return fmt.Errorf("seed %d, %d kernels, at %v: %w", c.opts.Seed, c.opts.Kernels, time.Duration(c.now-epoch), err)
}

func (c *Chip) fail(err error) {
	if c.err == nil {
		c.err = c.explain(err)
	}
}

func (c *Chip) logf(format string, args ...any) {
	if c.opts.Logf != nil {
		c.opts.Logf("%12v %s", time.Duration(c.now-epoch).Round(time.Microsecond), fmt.Sprintf(format, args...))
	}
}

// between draws a duration.
func (c *Chip) between(least, most time.Duration) time.Duration {
	return least + time.Duration(c.rand.Int64N(int64(most-least)+1))
}
