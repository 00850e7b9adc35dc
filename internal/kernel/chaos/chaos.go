// Package chaos chooses when threads that share a core take turns, so that their races show. It only throws the dice: package
// proc runs the threads (proc/turn.go, jostle.go and director.go). journal/finding-races.md has the reasons and the figures.
package chaos

import (
	"fmt"
	"hash/fnv"
	"math/bits"
	"path"
	"slices"

	"rookery/internal/dice"
)

// Options ask for a job in which one seed gives one run.
type Options struct {
	Seed uint64
	// Weak has its memory follow RVWMO, and not be sequentially consistent.
	Weak bool
	// Twin tells the job from like ones that were running when it began. It is 0 if there was none.
	Twin uint32
}

// FirstPID is that of the job's first process, and its random bytes follow from it too. Jobs that run side by side name files by
// those, so it depends on the command as well as the seed. Folders are left out, so that a test can be repeated in another.
func (o Options) FirstPID(argv []string) int32 {
	const least, choices = 1_000_000, 3_000_000
	hash := fnv.New64a()
	fmt.Fprint(hash, o.Seed, o.Twin)
	for _, word := range argv {
		fmt.Fprint(hash, "\x00", path.Base(word))
	}
	return least + int32(hash.Sum64()%choices)
}

// The variables that stand for the flags which give Options.
const (
	SeedVariable  = "ROOKERY_CHAOS"
	ModelVariable = "ROOKERY_MEMORY_MODEL"
)

// Recipe tells a user how to ask for the same again.
func (o Options) Recipe() string {
	if o.Weak {
		return fmt.Sprintf("--chaos %d --memory-model rvwmo, or with %s=%[1]d %[3]s=rvwmo", o.Seed, SeedVariable, ModelVariable)
	}
	return fmt.Sprintf("--chaos %d, or with %s=%[1]d", o.Seed, SeedVariable)
}

// A Turn ends between any two instructions. Translated code stops only at some jumps, so a thread first runs to the next such
// place after Run instructions, unless that is 0, and is then stepped through exactly Steps more.
type Turn struct{ Run, Steps uint64 }

// turnBelow draws a turn of up to about 1<<scale instructions. Of those it steps through at most 1<<stepScale.
func turnBelow(d *dice.Dice, scale, stepScale int) Turn {
	turn := Turn{Steps: 1 + d.Below(1<<min(scale, stepScale))}
	if scale > stepScale {
		turn.Run = 1 + d.Below(1<<scale)
	}
	return turn
}

// usualStepScale reaches the far end of most loops' bodies.
const usualStepScale = 6

// A Jostler gives one thread of an ordinary job short turns while it can afford them. That is at first, and whenever it has long had
// its core to itself, which is when threads begin on their work together.
type Jostler struct {
	// paidUntil is the count of its instructions by which it will have earned all its turns so far.
	paidUntil uint64
}

const (
	// A thread earns a turn in every jostleCost instructions. Its turns are twice as long for each turnsPerScale that it owes.
	jostleScale   = 19
	jostleCost    = 1 << (jostleScale - 1)
	turnsPerScale = 32
	leastScale    = 5
)

// Next returns the turn of a thread that has executed so many instructions.
func (j *Jostler) Next(d dice.Dice, executed uint64) Turn {
	j.paidUntil = max(j.paidUntil, executed) + jostleCost
	owed := (j.paidUntil - executed) / jostleCost
	return turnBelow(&d, int(min(leastScale+owed/turnsPerScale, jostleScale+1)), usualStepScale)
}

// A Search chooses all the turns of a job, from a seed. No one kind of schedule finds every bug: a lost update needs short turns,
// and a use before a start, or after an end, needs one thread to fall far behind. So it goes through phases of different kinds.
//
// Invariant: a thread that can run gets a turn before long, and the search costs little more than the job itself, beyond a grace.
type Search struct {
	dice  dice.Dice
	weak  bool
	phase phase
	line  startLine
	// These count the instructions of turns for which there was a choice, and how many of those the job has ended itself.
	contested, calls uint64
	// cost is what the search has added, in instructions of translated code.
	cost uint64
}

type phase struct {
	turnsLeft        uint64
	scale, stepScale int
	// laggard, unless it is 0, runs only when the others wait or yield.
	laggard uint32
	// One call in callsPerSwitch has the next thread drawn anew.
	callsPerSwitch uint64
}

const (
	switchCost, stepCost, weakStepCost = 12_000, 60, 200
	// grace is what a job may cost before it has run at all: about a tenth of a second, or ten times that with weak memory.
	grace, weakGrace = 300e6, 3000e6
	// A turn is below 1<<firstScale at first, 1<<mostScale later, and 1<<calmScale while the search has cost too much.
	firstScale, mostScale, calmScale = 7, 15, 18
	// weakScale is about as far as the memory model reaches.
	weakScale = 8
	// loneTurn only bounds how late a thread that runs alone notices its CPU timers, or another that was woken from outside.
	loneTurn = 1 << 20
)

// NewSearch returns the search that has a seed.
func NewSearch(seed uint64, weak bool) Search { return Search{dice: dice.Dice(seed), weak: weak} }

// An Ending is how a thread's turn has ended.
type Ending uint8

// Called is for a system call or a signal, and Yielded for sched_yield or a pause.
const (
	Expired Ending = iota
	Called
	Yielded
)

// Next chooses among the threads that can run, which it may reorder. last has had the latest turn. No dice are thrown while there is no choice,
// so what a program does before it has threads, with its paths and its environment, has no bearing on their order.
func (s *Search) Next(ready []uint32, last uint32, ending Ending) (uint32, Turn) {
	if len(ready) == 1 {
		s.line = startLine{}
		return ready[0], Turn{Run: loneTurn}
	}
	if ready = s.line.hold(ready); len(ready) == 1 {
		return ready[0], Turn{Run: s.line.patience}
	}
	if s.phase.turnsLeft == 0 {
		s.beginPhase(ready)
	}
	p := &s.phase
	p.turnsLeft--
	shunned := p.laggard
	if ending == Yielded {
		shunned = last
	}
	ready = slices.DeleteFunc(ready, func(id uint32) bool { return id == shunned })
	next := ready[s.dice.Below(uint64(len(ready)))]
	if ending == Called && !s.dice.OneIn(p.callsPerSwitch) && slices.Contains(ready, last) {
		next = last
	}
	if ending == Expired {
		s.cost += switchCost
	} else {
		s.calls++
	}
	return next, turnBelow(&s.dice, p.scale, p.stepScale)
}

// Ran counts some instructions of a turn, which were stepped through or not.
func (s *Search) Ran(id uint32, turn Turn, executed uint64, stepped bool) {
	if s.line.ran(id, executed); turn.Steps > 0 {
		s.contested += executed
	}
	if stepped && s.weak {
		s.cost += executed * weakStepCost
	} else if stepped {
		s.cost += executed * stepCost
	}
}

// beginPhase may make one of ready its laggard.
func (s *Search) beginPhase(ready []uint32) {
	const shortest, mostTurnsScale, mostCallsScale = 2, 8, 4
	d := &s.dice
	p := phase{turnsLeft: 4 + d.Below(1<<(1+d.Below(mostTurnsScale))), stepScale: usualStepScale, callsPerSwitch: 1 << d.Below(mostCallsScale+1)}
	if d.OneIn(4) && len(ready) > 0 {
		p.laggard = ready[d.Below(uint64(len(ready)))]
	}
	// No phase is much longer than all before it, or one could take up the whole of a short test.
	longest, allowed := min(max(bits.Len64(s.contested>>mostTurnsScale), firstScale), mostScale), uint64(grace)
	if s.weak {
		allowed = weakGrace
	}
	if s.weak && !d.OneIn(8) {
		longest, p.stepScale = min(longest, weakScale), weakScale
	}
	if p.scale = shortest + int(d.Below(uint64(longest-shortest+1))); s.cost > allowed+(s.contested+s.calls*switchCost)/2 {
		p.scale, p.stepScale = calmScale, usualStepScale
	}
	s.phase = p
}
