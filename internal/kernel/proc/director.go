package proc

import (
	"cmp"
	"fmt"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/dice"
	"rookery/internal/kernel/chaos"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/riscv/rvwmo"
)

// Under --chaos one seed gives one run. A kernel is deterministic given its log, but what is in the log depends on the host: when
// a page comes, when a window ends, which other jobs run. So a director keeps all that from the job.
//
// The job stays on one kernel, and only its lead thread runs. A turn ends after a number of instructions, or at a system call. The director
// then waits until the job has settled: each thread is ready, or sleeps for what only another or a deadline can bring. Then the seed chooses
// the next lead. The job's clocks count its instructions, and jump when all sleep. Its random bytes come from the seed too.
//
// Invariant: no thread executes an instruction while any other waits for the chip. So how long that takes, a take-over or a debugger's
// halt included, changes nothing. Whatever breaks that is recorded, and the user is told.

func init() { codec.Register((*reminding)(nil), (*rollCall)(nil)) }

type director struct {
	table           *Table
	options         chaos.Options
	search          chaos.Search
	time            *node.Timeline
	dates           dateMap
	ownFiles        map[fileID]ownFile
	secret          *node.Secret
	inodes, devices labels
	memory          *rvwmo.Memory // or nil

	cast   []*Thread // in the order of their births
	births uint32
	// endings counts the threads that are gone, but whose process may yet have to close its files and tell its parent.
	// So many of them have been waited for in vain.
	endings, overdueEndings int

	// lead has the turn if performing is set, and otherwise had the last, which ended so.
	lead       *Thread
	performing bool
	ending     chaos.Ending
	turns      uint64

	// The rest is by the kernel's clock. restBegan is set while all sleep, and the job's clock is to jump at restEnds.
	restBegan, restEnds int64
	// unrested is how far the job's clock has jumped without such a wait.
	unrested int64
	// stalled is when it first found that the job had not settled, or 0.
	stalled int64
	// idleInput says that stdin has been waited for in vain.
	idleInput bool
	reminder  reminder
	rollCall  *rollCall
	nextCall  int64

	// disturbance is the first thing to have come that the seed did not choose.
	disturbance string
	// doubt is the same for what seldom matters, and so is told only of a job that fails.
	doubt string

	ready []uint32 `codec:"-"`
}

const (
	// A wait for the chip or the client is taken for a sleep after workPatience, which outlasts a take-over. One for stdin is after inputPatience.
	workPatience, inputPatience = 20 * node.Second, node.Second
	// leastRest is the least jump of the job's clock that is worth a window.
	leastRest = 2 * node.Millisecond
)

// The purposes for which a seed is used.
const (
	forSearch = iota
	forMemory
	forFirstProgram
	forGuests
)

func seedFor(purpose uint64, o *chaos.Options) uint64 {
	d := dice.Dice(o.Seed)
	d = dice.Dice(d.Roll() + purpose)
	return d.Roll()
}

// secretFor gives the random bytes for a purpose.
func secretFor(purpose uint64, program *Program) *node.Secret {
	return node.NewSecret(seedFor(purpose, program.Chaos) + uint64(program.Chaos.FirstPID(program.Argv)))
}

func (k *Table) newDirector(program *Program) *director {
	o := program.Chaos
	d := &director{table: k, options: *o, search: chaos.NewSearch(seedFor(forSearch, o), o.Weak), time: node.NewTimeline(), secret: secretFor(forGuests, program)}
	d.ownFiles = map[fileID]ownFile{}
	if d.inodes, d.devices = (labels{}), (labels{}); o.Weak {
		d.memory = rvwmo.New(seedFor(forMemory, o))
	}
	k.directors = append(k.directors, d)
	return d
}

// HasDirectors reports whether Direct may do anything.
func (k *Table) HasDirectors() bool { return len(k.directors) > 0 }

// Direct has the directors look at their jobs. No task may be ready before, and none is after.
func (k *Table) Direct() {
	if k.HasDirectors() {
		k.directAll()
	}
}

func (k *Table) directAll() {
	for again := true; again; {
		again = false
		for _, d := range k.directors {
			again = d.direct() || again
			k.node.Drain()
		}
	}
	k.directors = slices.DeleteFunc(k.directors, (*director).isDone)
}

func (d *director) isDone() bool { return len(d.cast) == 0 && d.endings == 0 }

// direct reports whether it has set something off that it must look at again.
func (d *director) direct() bool {
	if d.performing && !d.lead.gone && !d.lead.isStopped() {
		return false
	} else if d.isDone() {
		d.reminder.set(d.table.node, 0)
		return false
	}
	d.endTurn(chaos.Called)
	if !d.hasSettled() {
		return d.rollCall != nil && !d.rollCall.begun
	}
	d.ready = d.ready[:0]
	next, sleeper := d.time.Next(), (*Thread)(nil)
	for _, t := range d.cast {
		switch r := t.Role; {
		case r.ready && t.interrupted != 0:
			r.cue() // its call begins again, which is no turn
			return false
		case r.ready:
			d.ready = append(d.ready, r.weak.ID)
		case r.deadline < next && t.inCall():
			next, sleeper = r.deadline, t
		}
	}
	switch {
	case next <= d.time.Now() && sleeper != nil:
		sleeper.Role.deadline, sleeper.Attention = machine.Never, true
		sleeper.Task.Interrupt() // when it begins again, its time is up
	case next <= d.time.Now():
		d.time.Ring()
	case len(d.ready) > 0:
		d.beginTurn(next)
		return false
	default:
		return d.rest(next)
	}
	return true
}

func (d *director) beginTurn(nextDeadline int64) {
	var last uint32
	if d.lead != nil {
		last = d.lead.Role.weak.ID
	}
	id, turn := d.search.Next(d.ready, last, d.ending)
	turn.Run = min(turn.Run, uint64(nextDeadline-d.time.Now()))
	at, _ := slices.BinarySearchFunc(d.cast, id, func(t *Thread, id uint32) int { return cmp.Compare(t.Role.weak.ID, id) })
	t := d.cast[at]
	if t != d.lead {
		t.preemptSequence()
	}
	if t != d.lead && d.memory != nil && slices.ContainsFunc(d.cast, t.isPinnedWith) {
		d.memory.Settle()
	}
	d.lead, d.performing, d.turns = t, true, d.turns+1
	t.Role.given, t.Role.turn = turn, t.beginTurn(turn)
	t.Role.cue()
}

// endTurn does nothing if the turn is over.
func (d *director) endTurn(how chaos.Ending) {
	if !d.performing {
		return
	}
	d.performing, d.ending, d.lead.Attention = false, how, true
	if how == chaos.Called && d.memory != nil {
		d.memory.Settle() // the kernel sees what real memory has
	}
}

// rest moves the job's clock on to the next deadline, while all its threads sleep. That takes as long as it would have, or a wait
// for the outside world would time out at once. It reports whether it has.
func (d *director) rest(until int64) bool {
	n, length := d.table.node, until-d.time.Now()
	if until == machine.Never {
		return false
	}
	if d.restBegan == 0 && length < leastRest-d.unrested {
		d.unrested += length
	} else if d.restBegan == 0 {
		d.restBegan, d.restEnds, d.unrested = n.Now(), n.Now()+min(length, 1<<61)+d.unrested, 0
	}
	if d.restBegan != 0 && n.Now() < d.restEnds {
		d.reminder.set(n, d.restEnds)
		return false
	}
	d.restBegan = 0
	d.time.Advance(length)
	return true
}

// isWatching reports whether the order of events would be changed by one that came now.
func (d *director) isWatching() bool { return d.performing || d.restBegan != 0 }

// remark records what the seed did not choose.
func (d *director) remark(format string, args ...any) {
	if d.disturbance == "" {
		d.disturbance = fmt.Sprintf(format, args...)
	}
}

// disturb is remark for what has come from outside. It ends a rest.
func (d *director) disturb(format string, args ...any) {
	if d.remark(format, args...); d.restBegan != 0 {
		d.time.Advance(min(d.table.node.Now(), d.restEnds) - d.restBegan)
		d.restBegan = 0
	}
}

// hasSettled reports whether each thread is ready or asleep. Otherwise it sees to it that Direct is called again.
func (d *director) hasSettled() bool {
	n := d.table.node
	waits := node.AwaitsEvent
	if d.endings > d.overdueEndings {
		waits = node.AwaitsClient
	}
	var asking bool
	for _, t := range d.cast {
		switch r := t.Role; {
		case r.ready || r.overdue || t.isStopped():
		case !t.inCall():
			return false
		case t.Task.Asking():
			asking = true
		default:
			waits = max(waits, cmp.Or(t.Task.Awaiting(), node.AwaitsClient))
		}
	}
	if waits != node.AwaitsEvent || asking {
		if len(d.cast) == 1 && !d.cast[0].Role.ready && min(d.time.Next(), d.cast[0].Role.deadline) == machine.Never {
			return false // there is nothing else to get on with
		}
		d.stalled = cmp.Or(d.stalled, n.Now())
		if asking && waits != node.AwaitsClient {
			waits = max(waits, d.callRoll())
		}
		if !d.outwait(waits) {
			return false
		}
	}
	d.stalled, d.rollCall, d.nextCall = 0, nil, 0
	for _, t := range d.cast {
		if r := t.Role; !r.ready && !r.asleep && t.inCall() {
			r.asleep, r.sleptAfter = true, d.turns
		}
	}
	return true
}

// outwait reports whether the job is to go on though some threads wait for that.
func (d *director) outwait(what node.Awaited) bool {
	n, patience := d.table.node, workPatience
	switch {
	case what == node.AwaitsEvent:
		return true
	case what == node.AwaitsInput && d.idleInput:
		patience = 0
	case what == node.AwaitsInput:
		patience = inputPatience
	}
	if n.Now() < d.stalled+patience {
		d.reminder.set(n, d.stalled+patience)
		return false
	}
	if d.idleInput = d.idleInput || what == node.AwaitsInput; d.endings > d.overdueEndings {
		d.overdueEndings = d.endings
		d.disturb("a process took more than %d s to end", workPatience/node.Second)
	}
	for _, t := range d.cast {
		t.Role.overdue = t.Role.overdue || t.inCall() && (t.Task.Asking() || t.Task.Awaiting() != node.AwaitsEvent)
	}
	return true
}

// callRoll returns what the threads that have asked other kernels wait for, or AwaitsClient while that is not known. Most will soon
// have their answers, so it leaves those a moment before it begins.
func (d *director) callRoll() node.Awaited {
	const leastPause, mostPause = node.Millisecond, 50 * node.Millisecond
	n, c := d.table.node, d.rollCall
	switch {
	case c != nil && !c.over:
		return node.AwaitsClient
	case c != nil && (c.found == node.AwaitsEvent || c.found == node.AwaitsInput) && c.covers(d.cast):
		return c.found
	case c != nil || d.nextCall == 0 && slices.ContainsFunc(d.cast, func(t *Thread) bool { return t.isAsking() && !t.Role.asleep }):
		d.rollCall, d.nextCall = nil, n.Now()+min(max(n.Now()-d.stalled, leastPause), mostPause)
	}
	if n.Now() < d.nextCall {
		d.reminder.set(n, d.nextCall)
		return node.AwaitsClient
	}
	d.rollCall = &rollCall{found: node.AwaitsEvent}
	// A call that has just begun may wake those that slept before it, so it is asked first.
	for _, slept := range [...]bool{false, true} {
		for _, t := range d.cast {
			if t.isAsking() && t.Role.asleep == slept {
				d.rollCall.threads = append(d.rollCall.threads, t)
			}
		}
	}
	n.Spawn(d.rollCall)
	return node.AwaitsClient
}

func (t *Thread) isAsking() bool { return !t.Role.overdue && t.inCall() && t.Task.Asking() }

// A rollCall probes some threads, one after another.
type rollCall struct {
	threads     []*Thread
	next        int
	probe       node.Probe
	begun, over bool
	found       node.Awaited
}

func (c *rollCall) Serve(t *node.Task) (any, error) {
	for c.begun = true; c.next < len(c.threads); c.next, c.probe = c.next+1, (node.Probe{}) {
		sleep, err := c.probe.Step(t, c.threads[c.next].Task)
		if err != nil {
			return nil, err
		}
		c.found = max(c.found, cmp.Or(sleep.Awaits, node.AwaitsClient))
	}
	c.over = true
	return nil, nil
}

// covers reports whether just those threads are still asking.
func (c *rollCall) covers(cast []*Thread) bool {
	return !slices.ContainsFunc(cast, func(t *Thread) bool { return t.isAsking() != slices.Contains(c.threads, t) })
}

// A reminder has the kernel given a window at some time, and so calls Direct.
type reminder struct {
	alarm *reminding
	task  *node.Task
}

type reminding struct{ at int64 }

// set keeps an earlier time that is still to come. 0 cancels any.
func (r *reminder) set(n *node.Node, at int64) {
	switch {
	case r.task != nil && r.task.Busy() && at < r.alarm.at:
		r.alarm.at = at
		r.task.Wake()
	case at != 0 && (r.task == nil || !r.task.Busy()):
		r.alarm = &reminding{at}
		r.task = n.Spawn(r.alarm)
	}
}

func (r *reminding) Serve(t *node.Task) (any, error) {
	if t.Node.Now() < r.at {
		return nil, t.WakeAt(r.at)
	}
	return nil, nil
}

// untilDeadline is how long it is until the next by the job's clock, or machine.Never.
func (d *director) untilDeadline() int64 {
	next := d.time.Next()
	for _, t := range d.cast {
		next = min(next, t.Role.deadline)
	}
	if next == machine.Never {
		return next
	}
	return max(0, next-d.time.Now())
}

// Chaos returns the options of a job that has a seed, or nil, and what has come from outside to change its course, if anything.
func (r *Root) Chaos() (_ *chaos.Options, disturbance, doubt string) {
	if r.director == nil {
		return nil, "", ""
	}
	return &r.director.options, r.director.disturbance, r.director.doubt
}

func callName(number uint64) string {
	if number < uint64(len(abi.SyscallNames)) {
		return abi.SyscallNames[number]
	}
	return "a system call"
}
