// Package check holds a chip to the promises of docs/promises.md, from outside.
//
// Clients drive agents, which are guest threads that make one call for each request. Teams of them race
// on files, names, mappings, capabilities and processes, and migrate, while the chip's real processes are
// killed, stopped, robbed of their disks and cut off. All that was sent and got back goes into a History,
// with the host's time. Verify then judges that record, and knows nothing else.
//
// The checks were drawn up from the documents, before their author had read the kernel or the replicas.
// Keep it so: this package may use only what a user can.
package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/harness/bench"
	"rookery/internal/replication/hostnet"
)

// Options describes a run.
type Options struct {
	Chip chip.Options
	// Running, if set, is tried in place of a new chip. The checker then does no faults of its own, and reads
	// those that others did from the file Diary, if there is one (outside.go).
	Running *chip.Chip
	Diary   string
	// Hosts, unless zero, is how many a new chip is to have. Each is a process of Binary on this machine (rack.go).
	Hosts  int
	Binary string
	// Duration is how long faults go on. It is stretched until there has been one of each kind.
	Duration time.Duration
	// Seed decides the faults and the calls. The host decides how they fall together.
	Seed uint64
	// Faults are some of FaultKinds or, with Hosts, of FaultsOnHosts.
	Faults []string
	// Loads are some of bench.Backgrounds. They run beside the agents, again and again, as Bench says.
	Loads []string
	Bench bench.Options
	// Patience is how long anything may take that is promised to happen at all. It is no measure of speed.
	Patience time.Duration
	// Evidence is the folder for the history of a run that fails. If empty, a temporary one is made.
	Evidence string
	// Progress, if set, is told of each fault.
	Progress io.Writer
}

// run is one run. Its goroutines end, by runtime.Goexit, in whatever they wait for when it is over.
type run struct {
	Options
	ctx     context.Context
	stop    context.CancelCauseFunc
	chip    *chip.Chip
	rack    *rack // with Hosts
	scratch string
	program string
	loads   []background
	began   time.Time

	jobs            sync.WaitGroup
	ending          atomic.Bool // the faults are over: finish the round, and audit
	objects, values atomic.Int64
	signal          atomic.Pointer[chan struct{}] // set during an ambush

	mutex   sync.Mutex
	history History
}

// errJudge ends a run whose history is to be judged. Any other cause is the checker's own failure.
var errJudge = errors.New("the run is over")

// Run starts a chip, tries it and destroys it, or tries one that is Running. An error says that there is no verdict.
func Run(ctx context.Context, o Options) (report Report, err error) {
	if o.Running != nil {
		if err := o.Running.CheckUsable(); err != nil { // or its refusal of the first job would count as a broken promise
			return report, err
		}
		o.Chip.Description = o.Running.Description
	}
	if o.Chip.Description.Kernels() < 3 {
		return report, errors.New("nothing is promised of fewer than three kernels; give --kernels 3 or more")
	}
	if err := o.checkFaults(); err != nil {
		return report, err
	}
	r := &run{Options: o}
	if r.scratch, err = os.MkdirTemp("", "rookery-check-"); err != nil {
		return report, err
	}
	defer os.RemoveAll(r.scratch)
	if r.program, err = buildGuest(ctx, r.scratch, "agent", "-E main.start"); err != nil {
		return report, err
	}
	if err := r.prepareLoads(ctx); err != nil {
		return report, err
	}
	o.Chip.Description.Durability = cmp.Or(o.Chip.Description.Durability, hostnet.Power)
	r.chip = o.Running
	if o.Hosts > 0 {
		if r.rack, r.chip, err = startRack(ctx, o, r.scratch); err != nil {
			return report, err
		}
		defer r.rack.close()
	} else if r.chip == nil {
		o.Chip.FolderServer = true
		if r.chip, err = chip.Temporary(o.Chip); err != nil {
			return report, err
		}
	}
	defer r.chip.Close()
	if err := r.chip.Ready(ctx); err != nil {
		return report, err
	}

	r.ctx, r.stop = context.WithCancelCause(ctx)
	r.began = time.Now()
	if o.Running != nil { // it may still have the files of an earlier run
		r.objects.Store(r.began.UnixMilli())
	}
	var all sync.WaitGroup
	all.Go(func() { r.fail("the chip gave up: %v", r.chip.Watch(r.ctx)) })
	all.Go(func() { r.conduct(&all) })
	all.Wait()
	r.jobs.Wait()
	if cause := context.Cause(r.ctx); cause != errJudge {
		return report, cause
	}
	return r.judge(ctx)
}

// conduct starts the agents, does the faults, and lets the agents finish.
func (r *run) conduct(all *sync.WaitGroup) {
	random := rand.New(rand.NewPCG(r.Seed, 0))
	var ready, playing sync.WaitGroup
	start := func(prepare func(random *rand.Rand) (play func())) {
		random := branch(random)
		ready.Add(1)
		playing.Go(func() {
			prepared := sync.OnceFunc(ready.Done)
			defer prepared()
			play := prepare(random)
			prepared()
			play()
		})
	}
	b := &breaker{run: r, witnesses: r.cast(random, start), random: branch(random)}
	all.Go(playing.Wait)
	r.awaitGroup(&ready, "start")
	var loads sync.WaitGroup
	for _, load := range r.loads {
		loads.Go(func() { r.repeat(load) })
	}
	all.Go(loads.Wait)
	if r.Running != nil {
		b.endure()
	} else {
		b.strike(r.Faults, r.now()+r.Duration)
	}
	r.ending.Store(true)
	r.awaitGroup(&playing, "finish")
	r.awaitLoads(&loads)
	r.stop(errJudge)
}

// cast starts as many agents of each sort as suit the chip, and returns the witnesses.
func (r *run) cast(random *rand.Rand, start func(func(*rand.Rand) func())) (witnesses []*agent) {
	const mostWitnesses, mostRoamers = 64, 5
	kernels := r.chip.Kernels()
	for i, home := range random.Perm(kernels)[:min(kernels, mostWitnesses)] {
		witnesses = append(witnesses, r.newAgent("witness", home, true, false))
		if i < mostRoamers {
			witnesses = append(witnesses, r.newAgent(fmt.Sprint("witness/on", home), home, false, false))
		}
	}
	for _, a := range witnesses {
		start(func(*rand.Rand) func() { a.settle(); return a.witness })
	}
	teams := min(4+kernels/8, 12)
	for number := range teams {
		start(func(random *rand.Rand) func() { return r.newTeam(number, "", random).play })
	}
	start(func(random *rand.Rand) func() { return func() { r.visit(random) } })
	start(func(random *rand.Rand) func() { return func() { r.desert(random, "") } })
	var workers []*agent
	for number := range min(2+kernels/16, 6) {
		a := r.newAgent(fmt.Sprint("worker", number), random.IntN(kernels), number%2 == 1, true)
		workers = append(workers, a)
	}
	var known sync.WaitGroup
	known.Add(len(workers))
	for _, a := range workers {
		start(func(*rand.Rand) func() {
			defer known.Done()
			a.learnPID()
			return a.work
		})
	}
	start(func(random *rand.Rand) func() {
		known.Wait()
		return func() { r.newAgent("pusher", 0, false, true).push(workers, random) }
	})
	// A team with an odd number is of processes, so these are three jobs in one folder.
	start(func(random *rand.Rand) func() { return r.newTeam(teams|1, r.newFolder(), random).play })
	start(func(random *rand.Rand) func() { return func() { r.desert(random, r.newFolder()) } })
	return witnesses
}

// awaitGroup waits for agents, with no fault in force. Their work may be long on a slow host, so it fails
// only when a call has gone unanswered for half of its patience, or none is made in the whole of it.
func (r *run) awaitGroup(agents *sync.WaitGroup, to string) {
	done := make(chan struct{})
	go func() { agents.Wait(); close(done) }()
	for since := r.now(); ; since = r.now() {
		select {
		case <-done:
			r.exitIfOver()
			return
		case <-time.After(r.Patience):
		}
		stuck := false
		r.record(func(h *History) {
			stuck = len(h.Calls) == 0 || h.Calls[len(h.Calls)-1].Start < since ||
				slices.ContainsFunc(h.Calls, func(c *Call) bool { return !c.answered() && c.Start < since+r.Patience/2 })
		})
		if stuck {
			r.fail("the agents did not %s: one was stuck for %v, with no fault in force", to, r.Patience/2)
		}
	}
}

func (r *run) now() time.Duration { return time.Since(r.began) }

// unique returns a value that stays unique when a few ones are added to it.
func (r *run) unique() uint64 { return uint64(r.values.Add(1000)) }

func (r *run) record(change func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.history)
}

// fail ends the run with trouble that is the chip's, unless it is over.
func (r *run) fail(format string, args ...any) {
	r.record(func(h *History) {
		if r.ctx.Err() == nil {
			h.Trouble = append(h.Trouble, fmt.Sprintf("at %.3f s, ", r.now().Seconds())+fmt.Sprintf(format, args...))
			r.stop(errJudge)
		}
	})
}

// try ends the run if the checker itself could not do something.
func (r *run) try(err error) {
	if err != nil {
		r.stop(err)
	}
	r.exitIfOver()
}

func (r *run) exitIfOver() {
	if r.ctx.Err() != nil {
		runtime.Goexit()
	}
}

func await[T any](r *run, c <-chan T) (value T) {
	select {
	case value = <-c:
	case <-r.ctx.Done():
		runtime.Goexit()
	}
	return value
}

func (r *run) sleep(d time.Duration) { await(r, time.After(d)) }

func (r *run) say(format string, args ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, "%7.1f s  %s\n", r.now().Seconds(), fmt.Sprintf(format, args...))
	}
}
