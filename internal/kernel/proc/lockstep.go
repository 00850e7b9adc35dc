package proc

import (
	"cmp"
	"math"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// What a job does can depend on which of its threads gets on faster: a compiler that finds no token in the jobserver starts no
// worker. On the host, sixteen threads on one kernel get on sixteen times more slowly than one that is alone, and no
// model can undo that afterwards. So a job that is modelled runs in lockstep. In each round every thread may execute one quantum,
// and the next round begins when no kernel has a thread that is still working on its own.
//
// Invariant: a kernel that the anchor counts as working has been told so, or has said so in this round. So it will say when it is
// done. A job whose client has gone runs freely. spec/lockstep checks this.

func init() { codec.Register((*pacer)(nil), roundNews{}, roundBegun{}) }

const (
	// The quantum is a part of all that came before it, so that a job has a few hundred rounds, unless it is very long.
	quantaInJob               = 256
	leastQuantum, mostQuantum = 2 * Slice, 32 * Slice
	// A thread that has asked another kernel something is still working for askPatience. In one round, a kernel waits for
	// such threads for no longer than patiencePerTick nanoseconds for each tick of the quantum.
	askPatience     = 10 * node.Millisecond
	patiencePerTick = 4
	// freeRound is the last, which has no end.
	freeRound = math.MaxUint64
)

// Quantum is that of a round which follows so many instructions.
func Quantum(elapsed uint64) uint64 { return min(max(elapsed/quantaInJob, leastQuantum), mostQuantum) }

// A round of a job in lockstep.
type round struct{ Number, Quantum uint64 }

var firstRound = round{1, leastQuantum}

// A Stride is part of the context of a thread in lockstep.
type Stride struct {
	round uint64
	until uint64 // Ticks
	// stoppedIn is the round of its kernel's in which it was last counted as waiting for the next.
	stoppedIn uint64
	sharing   sharing
	// faults is how many of the thread's page faults its events have told.
	faults uint64
	// started is the program of an exec that no event has told yet.
	started string
	polls   pollCounts
	// sampler is nil unless the job tells samples, and trails says that it tells messages.
	sampler *sampler
	trails  bool
}

func newStride(p Program) *Stride {
	s := &Stride{trails: p.Detail&event.WithMessages != 0}
	if p.Detail&event.WithSamples != 0 && p.Profiled {
		s.sampler = new(sampler)
	}
	return s
}

// inherit leaves a child what its parent has left, or a chain of short processes would take no time at all.
func (s *Stride) inherit(ticks uint64) *Stride {
	if s == nil {
		return nil
	}
	return &Stride{round: s.round, until: s.until - min(s.until, ticks), sharing: s.sharing.inherit(), sampler: s.sampler.inherit(0), trails: s.trails}
}

// standing is what a kernel has told the anchor in this round.
type standing uint8

const (
	silent  standing = iota
	working          // the round must wait for it
	resting          // it need not
	stopped          // and some of its threads wait for the next
)

// A pacer keeps one job's threads on one kernel in lockstep. It is also the Request that tells the anchor when they are done.
type pacer struct {
	job    node.Name
	client machine.Peer
	round  round
	said   standing
	task   *node.Task // while it is looking

	stopped  int
	nextTurn node.Queue
	// asker is the last thread to wait for another kernel, unless it has been back since.
	asker                PID
	askedAt, patienceEnd int64
}

func (t *Thread) pacer() *pacer {
	a := t.Process.Account
	if a.pacer == nil {
		a.pacer = &pacer{job: t.Process.Job, client: t.Observer, round: firstRound}
	}
	return a.pacer
}

// JoinRound comes before a thread with a Stride takes the core. If it reports true, it has set something off.
func (t *Thread) JoinRound() bool {
	p, n := t.pacer(), t.Task.Node
	if p.said != silent || p.round.Number == freeRound {
		return false
	}
	p.work(n)
	p.tell(n)
	return true
}

func (p *pacer) tell(n *node.Node) {
	n.Tell(p.job.Home, roundNews{Job: p.job, Client: p.client, Round: p.round.Number, Standing: p.said})
}

func (p *pacer) work(n *node.Node) {
	p.said, p.patienceEnd = working, n.Now()+int64(p.round.Quantum)*patiencePerTick
}

// strideLeft is how many more instructions the thread may execute in this round.
func (t *Thread) strideLeft() uint64 {
	s, r := t.Stride, t.pacer().round
	if r.Number == freeRound {
		return math.MaxUint64
	}
	if s.round < r.Number {
		s.round, s.until, s.stoppedIn = r.Number, t.Ticks+r.Quantum, 0
	}
	return s.until - min(s.until, t.Ticks)
}

// ChargeStride takes the kernel's long work for a thread out of its quantum. One that did little but make long calls would
// otherwise hold up its round, and so all the others, for hours.
func (t *Thread) ChargeStride(ticks uint64) {
	if s := t.Stride; s != nil && !t.gone {
		left := t.strideLeft() // which may begin its quantum
		s.until -= min(ticks, left, s.until)
	}
}

// awaitRound returns ErrWait while the thread has had its quantum. One that has pinned pages uses them first.
func (t *Thread) awaitRound() error {
	if t.Stride == nil || t.strideLeft() > 0 || t.Mem.Pinning() {
		return nil
	}
	p := t.pacer()
	if t.Stride.stoppedIn != p.round.Number {
		t.Stride.stoppedIn, p.stopped = p.round.Number, p.stopped+1
		t.Process.table.InLockstep++
	}
	p.look(t.Task.Node)
	return p.nextTurn.Wait(t.Task)
}

// LeftCore follows a trap in which a thread with a Stride waits, ends or leaves.
func (t *Thread) LeftCore() {
	p, n := t.pacer(), t.Process.table.node
	if !t.gone && t.Task.Asking() && !t.Task.HasAlarm() {
		p.asker, p.askedAt = t.TID, n.Now()
	} else if p.asker == t.TID {
		p.asker = 0
	}
	p.look(n)
}

func (p *pacer) look(n *node.Node) {
	if p.task != nil {
		p.task.Wake()
	} else if p.round.Number != freeRound {
		p.task = n.Spawn(p)
	}
}

func (p *pacer) Serve(task *node.Task) (any, error) {
	n, now := task.Node, resting
	if p.stopped > 0 {
		now = stopped
	}
	patience := min(p.askedAt+askPatience, p.patienceEnd)
	switch {
	case p.round.Number == freeRound || p.said >= now || p.said == silent && now == resting || Of(n).wantsCore(p.job):
	case p.said == working && p.asker != 0 && n.Now() < patience:
		return nil, task.WakeAt(patience)
	default:
		p.task, p.said = nil, now
		p.tell(n)
		return nil, nil
	}
	p.task = nil
	return nil, nil
}

// wantsCore reports whether any thread of a job does.
func (k *Table) wantsCore(job node.Name) bool {
	ofJob := func(t *Thread) bool { return t != nil && t.Process.Job == job }
	return ofJob(k.Current) || k.Queue.crowd(job) > 0 || slices.ContainsFunc(k.Queue.urgent, ofJob)
}

// roundBegun is from the anchor, which counts this kernel as working if it says so.
type roundBegun struct {
	node.Uncounted
	Job     node.Name
	Round   round
	Working bool
}

func (r roundBegun) Deliver(n *node.Node, _ node.ID) {
	if a := Of(n).accounts[r.Job]; a != nil && a.pacer != nil {
		a.pacer.begin(n, r.Round, r.Working)
	}
}

// leaveLockstep is for an account that is being closed, which no news will reach. Its processes may go on.
func (a *Account) leaveLockstep(n *node.Node) {
	a.pacer = cmp.Or(a.pacer, new(pacer))
	a.pacer.begin(n, round{Number: freeRound}, false)
}

func (p *pacer) begin(n *node.Node, r round, counted bool) {
	if p.round.Number == freeRound {
		return
	}
	if p.round != r {
		Of(n).InLockstep -= p.stopped
		p.round, p.stopped = r, 0
		p.nextTurn.WakeAll()
	}
	if p.said = silent; counted {
		p.work(n)
		p.look(n)
	}
}

// rounds is the anchor's side.
type rounds struct {
	job     node.Name
	round   round
	elapsed uint64 // all quanta before this
	// heard are the kernels that have a part in this round. Some are working, and some have stopped threads.
	heard, working, stopped node.Set
}

type roundNews struct {
	node.Uncounted
	Job      node.Name
	Client   machine.Peer
	Round    uint64
	Standing standing
}

func (m roundNews) Deliver(n *node.Node, from node.ID) {
	o := observersPart.Of(n).byClient[m.Client]
	if o == nil {
		n.Tell(from, roundBegun{Job: m.Job, Round: round{Number: freeRound}})
		return
	}
	r := &o.rounds
	r.job = m.Job
	r.heard.Add(from)
	switch {
	case m.Round < r.round.Number:
		if !r.working.Has(from) && !r.stopped.Has(from) {
			r.working.Add(from)
			n.Tell(from, roundBegun{Job: r.job, Round: r.round, Working: true})
		}
		return
	case m.Standing == working:
		r.working.Add(from)
		return
	case m.Standing == stopped:
		r.stopped.Add(from)
	}
	if r.working.Remove(from); len(r.working) == 0 && len(r.stopped) > 0 {
		r.elapsed += r.round.Quantum
		r.begin(n, round{r.round.Number + 1, Quantum(r.elapsed)})
	}
}

func (r *rounds) begin(n *node.Node, next round) {
	heard, counted := r.heard, r.stopped
	r.round, r.heard, r.working, r.stopped = next, slices.Clone(counted), slices.Clone(counted), nil
	for _, id := range heard {
		n.Tell(id, roundBegun{Job: r.job, Round: next, Working: counted.Has(id)})
	}
}
