package cores

import (
	"slices"
	"time"

	"rookery/internal/machine"
)

// A chip may have many more kernels that compute than its host has cores. If Linux shared the cores out, each kernel
// would spend most of its time stopped in the middle of a slice, where it can take no message. So the kernels of a host
// take turns at long computations, and about as many have one as there are cores. The rest wait between slices, where
// their loops go on serving messages, timers and threads that have just woken.
//
// The turns go to parties (machine.Hints) in equal shares, and within a party to its kernels in order. So a job that computes on
// every kernel gets no more of a full host than one that wants its share.
//
// Equal turns would let 256 compilers grow side by side, and each hold its memory eight times as long. So a party's bulky
// computations (machine.Hints) queue: the oldest, as many as there are cores, have turns like all others, and the rest
// only those that nobody wants, and one now and then. Of their turns the very oldest have most. A long compile then ends while there is
// other work beside it, and not alone on an idle host.
//
// A fresh computation (machine.Hints) goes before the others of its party. A script that runs one short program after another would
// otherwise wait a round for each, and the work that follows it would begin only when the host had nothing else left to do.
//
// A replay after a take-over holds up all who need its kernel. It waits for no turn, and there is one fewer for each while it lasts.
//
// It is only advice, on which nothing but speed depends. An instance that gets none computes when it likes.

const (
	// turnLength is how long a kernel computes before it makes way. It may spend that in pieces, and until it has, it never waits.
	turnLength = 25 * time.Millisecond
	// Each change of turns leaves a core idle for a moment, and its caches cold. So a turn is up to longestTurn, if all who
	// wait then still have one within a round.
	longestTurn, round = 100 * time.Millisecond, 400 * time.Millisecond
	// queuedWait is how long a bulky computation that is not among the oldest goes without a turn.
	queuedWait = 2 * time.Second
	// overtakenWait is how long a computation lets fresh ones go first.
	overtakenWait = time.Second
	// LongestWait is how long an instance waits for a turn before it takes one unasked.
	LongestWait = second
)

// An Arbiter hands out the turns of one host.
type Arbiter struct {
	cores int
	// hasAll says that those are all the cores that the instances may use. Otherwise it cannot know which are best.
	hasAll bool

	running, waiting []*Claimant
	replaying        []*Claimant
	replays          int
	restraint        restraint
	occupancy        occupancy
	// now is the time of the last update, and contested when a turn last went out of order.
	now, contested time.Time
	ages           []int64     // scratch
	holders        []*Claimant // scratch, by core
}

// NewArbiter returns one that gives out so many of the cores that the instances may use.
func NewArbiter(cores, of int) *Arbiter { return &Arbiter{cores: cores, hasAll: cores == of} }

// A Claimant is an instance, as the Arbiter knows it.
type Claimant struct {
	send   func(Word) (sent bool)
	wants  Claim
	told   Word
	toldAt time.Time
	left   time.Duration // of its turn, as of since
	since  time.Time
	core   int // see binding.go
}

// NewClaimant is given the way to reach an instance, which must never wait.
func NewClaimant(send func(Word) (sent bool)) *Claimant {
	return &Claimant{send: send, told: MayGo, left: turnLength}
}

func (c *Claimant) tell(word Word, now time.Time) {
	if c.told != word && c.send(word) {
		c.told, c.toldAt = word, now
	}
}

// Update takes in what c wants, unless c is nil, and hands out the turns that are due. It returns how soon it must be called again,
// or 0 if only the next claim can change anything.
func (a *Arbiter) Update(now time.Time, c *Claimant, wants Claim) (again time.Duration) {
	a.now = now
	for _, r := range a.running {
		r.left, r.since = r.left-now.Sub(r.since), now
	}
	if c != nil {
		a.hear(c, wants)
	}
	turns := max(1, a.restraint.turns(a, now)-a.replays)
	if turns < a.cores {
		a.contested = now
	}
	a.rotate(turns)
	a.bind(len(a.waiting) > 0 && turns == a.cores || a.loopsAreBound())
	if a.loopsAreBound() {
		a.occupancy.follow(float64(len(a.running)) / float64(a.cores))
	} else {
		a.occupancy.follow(0)
	}
	soonest := longestTurn
	for _, r := range a.running {
		r.tell(r.word(), now)
		soonest = min(soonest, r.left)
	}
	for _, w := range a.waiting {
		// One that others have passed would soon help itself, and then the widest party would have the host again.
		if a.contested.After(w.toldAt) && now.Sub(w.toldAt) > time.Duration(LongestWait)/2 {
			w.told = 0
		}
		w.tell(MustWait, now)
	}
	if len(a.running)+len(a.waiting) <= turns {
		return 0
	}
	return max(soonest, time.Millisecond)
}

func (a *Arbiter) hear(c *Claimant, wants Claim) {
	more := wants.Replays - c.wants.Replays
	a.replays, c.wants = a.replays+more, wants
	if more != 0 {
		a.directReplays(c)
	}
	is := func(other *Claimant) bool { return other == c }
	switch {
	case wants.Party == 0:
		a.running, a.waiting = slices.DeleteFunc(a.running, is), slices.DeleteFunc(a.waiting, is)
	case slices.Contains(a.running, c) || slices.Contains(a.waiting, c):
	case c.left > 0:
		a.running, c.since = append(a.running, c), a.now
	default:
		a.waiting = append(a.waiting, c)
	}
}

// rotate ends the turns that are used up, and begins others until there are so many.
func (a *Arbiter) rotate(turns int) {
	a.running = slices.DeleteFunc(a.running, func(r *Claimant) bool {
		if r.left <= 0 {
			a.waiting = append(a.waiting, r)
		}
		return r.left <= 0
	})
	length := min(max(round*time.Duration(a.cores)/time.Duration(len(a.waiting)+1), turnLength), longestTurn)
	for len(a.running) < turns && len(a.waiting) > 0 {
		next := a.takeNext()
		a.running, next.left, next.since = append(a.running, next), length, a.now
	}
}

// takeNext removes from the queue one whose party has fewest cores. The rest of that party go to the back, so that
// parties take turns where there are more of them than cores.
func (a *Arbiter) takeNext() *Claimant {
	party := a.waiting[0].wants.Party
	if slices.ContainsFunc(a.waiting, func(w *Claimant) bool { return w.wants.Party != party }) {
		party, a.contested = a.nextParty(), a.now
	}
	i := a.nextOf(party)
	next := a.waiting[i]
	if a.waiting = slices.Delete(a.waiting, i, i+1); i > 0 {
		a.contested = a.now
	}
	return next
}

func (a *Arbiter) nextParty() uint64 {
	cores := map[uint64]int{}
	for _, r := range a.running {
		cores[r.wants.Party]++
	}
	party := slices.MinFunc(a.waiting, func(x, y *Claimant) int { return cores[x.wants.Party] - cores[y.wants.Party] }).wants.Party
	var others, fellows []*Claimant
	for _, w := range a.waiting {
		if w.wants.Party != party {
			others = append(others, w)
		} else {
			fellows = append(fellows, w)
		}
	}
	a.waiting = append(others, fellows...)
	return party
}

// nextOf finds whose turn it is in a party.
func (a *Arbiter) nextOf(party uint64) int {
	next := a.nextInOrder(party)
	fresh := slices.IndexFunc(a.waiting, func(w *Claimant) bool { return w.wants.Party == party && w.wants.Fresh })
	if fresh >= 0 && a.now.Sub(a.waiting[next].since) < overtakenWait {
		return fresh
	}
	return next
}

// nextInOrder finds the first of a party who waits and need not queue, or else the oldest who must. If the first is bulky and
// has not waited long, it changes places with the oldest.
func (a *Arbiter) nextInOrder(party uint64) int {
	last, oldest := a.lastAdmitted(party), a.oldestBulky(party)
	for i, w := range a.waiting {
		switch {
		case w.wants.Party != party:
		case w.wants.BulkySince == 0 || a.now.Sub(w.since) >= queuedWait:
			return i
		case w.wants.BulkySince <= last:
			a.waiting[i], a.waiting[oldest] = a.waiting[oldest], w
			return i
		}
	}
	return oldest
}

// oldestBulky is among those of a party who wait, or -1.
func (a *Arbiter) oldestBulky(party uint64) int {
	oldest := -1
	for i, w := range a.waiting {
		if w.wants.Party == party && w.wants.BulkySince != 0 && (oldest < 0 || w.wants.BulkySince < a.waiting[oldest].wants.BulkySince) {
			oldest = i
		}
	}
	return oldest
}

// lastAdmitted is the latest BulkySince with which one of a party need not queue.
func (a *Arbiter) lastAdmitted(party uint64) int64 {
	a.ages = a.ages[:0]
	for _, list := range [...][]*Claimant{a.running, a.waiting} {
		for _, c := range list {
			if c.wants.Party == party && c.wants.BulkySince != 0 {
				a.ages = append(a.ages, c.wants.BulkySince)
			}
		}
	}
	if len(a.ages) <= a.cores {
		return machine.Never
	}
	slices.Sort(a.ages)
	return a.ages[a.cores-1]
}
