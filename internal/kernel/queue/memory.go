package queue

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A job with a limit on its memory runs its first instruction once that much is set aside for it. But it may be waiting for a
// job that is behind it, as in a pipeline of two. So while others wait, one that has stopped growing becomes dormant: it gives
// back what it does not use, and is parked and queues again if it grows after all. If all that have memory are then idle or parked, they
// may be waiting for each other. So the first that is parked gets its whole limit, and what does not fit is a debt (../promise.go).
// If none is parked, the next begins with a little, until the debt is as large as the pool.

func init() { codec.Register((*Reservation)(nil), askUnclaimed{}) }

const (
	// gatheringTime covers the time between one claimant's turning to a new dispatcher, and the last one's.
	gatheringTime = 3 * node.Second
	reminderGap   = 2 * node.Second
	// A job is dormant when it has not grown for sleeperPatience and hardly runs, or else for spinnerPatience.
	sleeperPatience, spinnerPatience = 10 * node.Second, 300 * node.Second
	// One hardly runs if it takes idleTime for each instruction.
	idleTime = 20
	// leeway is by how much a dormant job may grow.
	leeway = 4 << 20
	// One that has been asked to end may grow by an eighth of its limit, and at least by leastReprieve.
	leastReprieve = 16 << 20
)

// A Reservation is the task that has a job's claim on memory, at its anchor.
type Reservation struct {
	// Changed is woken when Waits may give another answer.
	Changed node.Queue

	root        *proc.Root
	wants       uint64
	claimant    *claimant
	task        *node.Task
	begun, over bool
	// reprieved is what the job may have even while it waits, or 0.
	reprieved uint64

	meter *proc.Meter // while it is being read
	// The job had peak bytes, and had run so many instructions, at the time since. It has hardly run from idleSince on.
	peak, instructions        uint64
	since, idleSince, metered int64
}

// Reserve parks a job that has just been spawned, until it can have so many bytes.
func Reserve(n *node.Node, root *proc.Root, bytes uint64) *Reservation {
	r := &Reservation{root: root, wants: bytes}
	root.Park(n)
	r.task = n.Spawn(r)
	return r
}

// Waits reports whether the job is parked. r may be nil.
func (r *Reservation) Waits() bool {
	return r != nil && !r.over && (r.claimant == nil || r.claimant.claim.Standing == waiting)
}

// Release ends the reservation. r may be nil.
func (r *Reservation) Release() {
	if r != nil {
		r.over = true
		r.task.Wake()
	}
}

// Reprieve is for a job that has been asked to end. It may run though it waits, so that it can act on that. r may be nil.
func (r *Reservation) Reprieve() {
	if r != nil && r.begun && !r.over {
		r.reprieved, r.since = min(r.root.Memory()+max(r.wants/8, leastReprieve), r.wants), 0
		r.task.Wake()
	}
}

// Serve implements node.Request.
func (r *Reservation) Serve(t *node.Task) (any, error) {
	n := t.Node
	if r.claimant == nil {
		r.claimant = newClaimant(t, claim{Rank: proc.Of(n).RankOf(r.root.Job), Wants: r.wants, Standing: waiting})
	}
	c := r.claimant
	r.Changed.WakeAll()
	if r.over {
		c.withdraw()
		r.root.Allow(n, r.wants)
		return nil, nil
	}
	if c.follow(); c.claim.Standing == waiting {
		if r.reprieved > 0 {
			r.root.Allow(n, r.reprieved)
		}
		return nil, node.ErrWait
	}
	if r.begun = true; r.look(t) {
		r.giveBack(n.Now())
	}
	if r.root.Allow(n, max(c.claim.Has, r.reprieved)); r.root.Outgrows(t) {
		c.claim.Standing, c.claim.Has, c.claim.Idle, r.since = waiting, min(r.root.Memory(), r.wants), false, 0
		c.send()
	}
	return nil, node.ErrWait
}

// look meters the job each time that it has heard that others wait, and reports whether that has just been done.
func (r *Reservation) look(t *node.Task) bool {
	if r.claimant.contended && r.meter == nil {
		r.meter = &proc.Meter{Job: r.root.Job}
	}
	if r.claimant.contended = false; r.meter == nil || r.meter.Step(t) != nil {
		return false
	}
	now, ran := t.Node.Now(), r.meter.Instructions-r.instructions
	if bytes := r.root.Memory(); r.since == 0 || bytes > r.peak {
		r.peak, r.since, r.idleSince = bytes, now, now
	} else if int64(ran)*idleTime > now-r.metered {
		r.idleSince = now
	}
	r.instructions, r.metered, r.meter = r.meter.Instructions, now, nil
	return true
}

// giveBack leaves a job that is idle what it uses. One that computes keeps its peak, to which it will probably come again.
func (r *Reservation) giveBack(now int64) {
	c, idle := r.claimant, now-r.idleSince >= sleeperPatience
	before := c.claim
	if idle {
		r.peak = r.root.Memory()
	}
	if idle || now-r.since >= spinnerPatience {
		c.claim.Standing, c.claim.Has, r.reprieved = dormant, min(r.peak+leeway, c.claim.Has), 0
	}
	if c.claim.Idle = idle; c.claim != before {
		c.send()
	}
}

// shareMemory grants the claims in order. But those that have some memory already go first, if they fit, since they can then end and free that.
func (d *dispatcher) shareMemory(t *node.Task) {
	n, entries := t.Node, inTouch(t, d.memory, node.LongPatience)
	waits := func(e *entry) bool { return e.Standing == waiting }
	if !slices.ContainsFunc(entries, waits) {
		return
	} else if n.Now() < d.gathered {
		_ = t.WakeAt(d.gathered)
		return
	}
	var taken uint64
	for _, e := range entries {
		taken += e.Has
	}
	anyIs := func(s standing) bool {
		return slices.ContainsFunc(entries, func(e *entry) bool { return e.Standing == s })
	}
	computes := func(e *entry) bool { return e.Standing == dormant && !e.Idle }
	size, first := n.PoolSize(), true
	begunFirst := func(a, b *entry) int { return cmp.Compare(min(b.Has, 1), min(a.Has, 1)) }
	for _, e := range slices.SortedStableFunc(slices.Values(entries), begunFirst) {
		if !waits(e) || !first && e.Has == 0 {
			continue
		}
		bytes, room := e.Wants, size-min(size, taken-e.Has)
		switch spare, stuck := size/16, n.Now() >= d.stirred+sleeperPatience; {
		case bytes <= room:
		case !first || anyIs(granted):
			first = false
			continue
		case !anyIs(dormant): // nothing will ever come free
		case stuck && room > e.Has+spare+leeway: // they may be waiting for it
			bytes = room - spare
		case stuck && e.Has > 0 && !slices.ContainsFunc(entries, computes):
		case stuck && taken < 2*size && !slices.ContainsFunc(entries, computes): // it is parked if that is too little
			bytes = min(bytes, spare+leeway)
		default:
			first = false
			continue
		}
		taken, e.Has, d.stirred = taken-e.Has+bytes, bytes, n.Now()
		e.tell(n, granted)
	}
	if !first {
		d.remind(t, entries)
	}
}

// remind tells those who have memory that others wait for it.
func (d *dispatcher) remind(t *node.Task, entries []*entry) {
	if n := t.Node; n.Now() >= d.nextReminder {
		d.nextReminder = n.Now() + reminderGap
		for _, e := range entries {
			if e.Standing != waiting {
				n.Tell(e.Name.Home, order{Claim: e.Name, Contended: true})
			}
		}
	}
	_ = t.WakeAt(d.nextReminder)
}

// IsUnclaimed reports whether this kernel's pool has so many bytes that no job has asked for, or all that it has. It may return ErrWait.
func IsUnclaimed(t *node.Task, ask *node.Ask, bytes uint64) (bool, error) {
	pool := t.Node.Pool()
	return node.Do[bool](t, ask, pool[len(pool)-1], askUnclaimed{Bytes: bytes})
}

// askUnclaimed is served by a pool's first choice of a dispatcher.
type askUnclaimed struct {
	node.Uncounted
	Bytes uint64
}

func (r askUnclaimed) Serve(t *node.Task) (any, error) {
	left := t.Node.PoolSize()
	wanted := min(r.Bytes, left)
	if d := part.Of(t.Node).dispatcher; d != nil {
		for _, e := range d.memory {
			if e.Standing == dormant {
				left -= min(left, e.Has)
			} else {
				left -= min(left, e.Wants)
			}
		}
	}
	return wanted <= left, nil
}
