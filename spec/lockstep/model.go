// Package lockstep is an exhaustive model of the rounds of a job that is being modelled (internal/kernel/proc/lockstep.go).
//
// Threads wake on each of three kernels, run, and then block or use up their quantum. One may arrive with none left, and one that has
// stopped may be killed. The kernels tell the anchor how they stand, and it begins rounds. Messages keep their order on each link.
//
// Progress: when nothing more can happen, no thread waits for a round. Nothing else rests on rounds, so there is no property of safety.
//
// Not modelled: time, and the end of the job or of its client, which lets all run freely.
package lockstep

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// DropStaleNews ignores a kernel that has missed some rounds.
	DropStaleNews
	// CountUntold counts such a kernel as working, and does not tell it.
	CountUntold
	// TrustTheCounted lets a kernel that is counted as working say nothing until one of its threads has left the core.
	TrustTheCounted
)

const (
	kernels = 3
	wakings = 4
)

type standing uint8

const (
	silent standing = iota
	working
	resting
	stopped
)

// A message is news from a kernel, or else the anchor's word of a round and of how it counts that kernel.
type message struct {
	round    uint8
	standing standing
}

type kernel struct {
	round                      uint8
	said                       standing
	runnable, stopped, looking bool
	up, down                   [8]message
	// At the anchor:
	heard   bool
	counted standing
}

type state struct {
	kernels      [kernels]kernel
	round, woken uint8
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	start := state{round: 1}
	for id := range start.kernels {
		start.kernels[id].round = 1
	}
	return (&search.Model[state]{Start: start, Next: v.next}).Check()
}

func (v Variant) next(x *search.Stepper[state]) {
	try := func(id int, what string, act func(*state, *kernel)) {
		x.Try(search.Step{Format: "kernel %d: %s", A: uint8(id), Word: what}, func(s *state) { act(s, &s.kernels[id]) })
	}
	waits := false
	for id, k := range x.From.kernels {
		waits = waits || k.stopped
		if k.runnable && k.said == silent {
			try(id, "a thread takes the core", func(_ *state, k *kernel) { k.say(working) })
		} else if k.runnable {
			try(id, "the last thread blocks", func(_ *state, k *kernel) { k.runnable, k.looking = false, true })
		}
		if k.looking {
			try(id, "it looks at its threads", func(_ *state, k *kernel) { k.look() })
		}
		if k.up[0].round != 0 {
			try(id, "its news comes", func(s *state, k *kernel) { v.hear(s, k, search.Take(k.up[:], 0)) })
		}
		if k.down[0].round != 0 {
			try(id, "it hears of a round", func(_ *state, k *kernel) { v.begin(k, search.Take(k.down[:], 0), true) })
			try(id, "it hears of a round, and its stopped threads are dead", func(_ *state, k *kernel) { v.begin(k, search.Take(k.down[:], 0), false) })
		}
	}
	if x.Steps == 0 && waits {
		x.Stuck("a thread waits for a round that never comes")
	}
	for id := 0; id < kernels && x.From.woken < wakings; id++ {
		try(id, "a thread wakes", func(s *state, k *kernel) { s.woken, k.runnable = s.woken+1, true })
		try(id, "a thread has no quantum left", func(s *state, k *kernel) { s.woken, k.stopped, k.looking = s.woken+1, true, true })
	}
}

func (k *kernel) say(now standing) {
	k.said = now
	search.Push(k.up[:], message{k.round, now})
}

func (k *kernel) look() {
	now := resting
	if k.stopped {
		now = stopped
	}
	if k.looking = false; k.said < now && !(k.said == silent && now == resting) && !k.runnable {
		k.say(now)
	}
}

func (v Variant) begin(k *kernel, m message, alive bool) {
	if k.round != m.round {
		k.round, k.runnable, k.stopped = m.round, k.runnable || k.stopped && alive, false
	}
	k.said = m.standing
	k.looking = k.looking || m.standing == working && v != TrustTheCounted
}

func (v Variant) hear(s *state, k *kernel, m message) {
	k.heard = true
	if m.round < s.round {
		if k.counted != working && k.counted != stopped && v != DropStaleNews {
			if k.counted = working; v != CountUntold {
				search.Push(k.down[:], message{s.round, working})
			}
		}
		return
	}
	k.counted = m.standing
	var count [stopped + 1]int
	for _, other := range s.kernels {
		count[other.counted]++
	}
	if count[working] > 0 || count[stopped] == 0 {
		return
	}
	s.round++
	for id := range s.kernels {
		other, now := &s.kernels[id], silent
		if other.counted == stopped {
			now = working
		}
		if other.heard {
			search.Push(other.down[:], message{s.round, now})
		}
		other.heard, other.counted = now == working, now
	}
}
