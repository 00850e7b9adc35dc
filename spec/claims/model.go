// Package claims is an exhaustive model of the queue's claims, and their change of dispatcher (internal/kernel/queue).
//
// Two jobs claim something of which there is enough for one: a core, which a dispatcher takes back for the first job, or memory,
// which a job gives back while it is dormant. Each claimant may find the first dispatcher silent, and each dispatcher a
// claimant, whatever the others think. Every silence ends. Messages keep their order on each link. Sizes, lanes and timers are left out.
//
// Safety: a withdrawal finds its claim. Once all has arrived, the dispatchers' copies are the claims, so nothing stays set aside
// for a job that has left, and a job waits only while another has what it wants. Both may have it: no promise rests on the queue.
package claims

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// NoWithdrawal sends nothing to a dispatcher that is silent.
	NoWithdrawal
	// SameName keeps a claim's name when it moves.
	SameName
	// NoWake does not wake a dispatcher for a withdrawal.
	NoWake
)

// A Resource is what is claimed.
type Resource uint8

// The resources.
const (
	Memory Resource = iota
	Core
)

const jobs, dispatchers, mostSilences, mostNaps = 2, 2, 2, 1

type standing uint8

const (
	absent standing = iota
	fresh
	waiting
	granted
	dormant
)

// A claim is also the message that lodges it, the order that changes it, and with no standing its withdrawal.
type claim struct {
	name     uint8
	standing standing
}

// A line is what one dispatcher has to do with one job.
type line struct {
	up, down [8]claim
	entry    claim
	silent   bool
}

type claimant struct {
	claim
	dispatcher uint8
	lines      [dispatchers]line
}

type state struct {
	jobs           [jobs]claimant
	woken          [dispatchers]bool
	silences, naps uint8
	stray          bool
}

type model struct {
	variant  Variant
	resource Resource
}

// Check visits every state of a variant.
func Check(v Variant, r Resource) search.Result {
	return (&search.Model[state]{Next: model{v, r}.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() (fault string) {
	if s.stray {
		return "a withdrawal finds no claim"
	}
	for j, c := range s.jobs {
		for d, l := range c.lines {
			var want claim
			if int(c.dispatcher) == d && c.standing != absent {
				want = c.claim
			}
			if want.standing == fresh { // it needs no order to go on
				want.standing = granted
			}
			switch {
			case l.up[0].name != 0 || l.down[0].name != 0 || l.silent || s.woken[d]:
				return ""
			case l.entry != want:
				fault = "a dispatcher's copy differs from the claim for ever"
			case c.standing == waiting && s.jobs[1-j].standing != granted && s.jobs[1-j].standing != fresh:
				fault = "a job waits for what nobody has"
			}
		}
	}
	return fault
}

func (m model) next(x *search.Stepper[state]) {
	for j := range uint8(jobs) {
		m.stepClaimant(x, j)
		for d := range uint8(dispatchers) {
			m.stepLine(x, j, d)
		}
	}
	for d := range uint8(dispatchers) {
		if x.From.woken[d] {
			x.Try(search.Step{Format: "dispatcher %d decides", A: d}, func(s *state) { m.decide(s, d) })
		}
	}
}

func (c *claimant) send(as standing) { search.Push(c.lines[c.dispatcher].up[:], claim{c.name, as}) }

func (m model) stepClaimant(x *search.Stepper[state], j uint8) {
	become := func(word string, next standing) {
		x.Try(search.Step{Format: "job %d %s", A: j, Word: word}, func(s *state) {
			c := &s.jobs[j]
			c.claim = claim{max(c.name, 1), next}
			if c.send(next); next == dormant {
				s.naps++
			}
		})
	}
	c := &x.From.jobs[j]
	switch {
	case c.name == 0 && m.resource == Core:
		become("computes", fresh)
	case c.name == 0:
		become("starts", waiting)
	case c.standing == granted && m.resource == Memory && x.From.naps < mostNaps:
		become("settles", dormant)
	case c.standing == dormant:
		become("grows", waiting)
	}
	if c.standing == absent {
		return
	}
	become("ends", absent)
	if c.dispatcher == 1 || x.From.silences < mostSilences {
		x.Try(search.Step{Format: "job %d turns to dispatcher %d", A: j, B: 1 - c.dispatcher}, func(s *state) {
			c := &s.jobs[j]
			if m.variant != NoWithdrawal || c.dispatcher == 1 {
				c.send(absent)
			}
			if m.variant != SameName {
				c.name++
			}
			c.dispatcher = 1 - c.dispatcher
			s.silences += c.dispatcher
			c.send(c.standing)
		})
	}
}

func (m model) stepLine(x *search.Stepper[state], j, d uint8) {
	try := func(format string, act func(*state, *line)) {
		x.Try(search.Step{Format: format, A: j, B: d}, func(s *state) { act(s, &s.jobs[j].lines[d]) })
	}
	from := &x.From.jobs[j].lines[d]
	if from.up[0].name != 0 {
		try("job %d is heard by dispatcher %d", func(s *state, l *line) {
			c := search.Take(l.up[:], 0)
			s.woken[d] = s.woken[d] || c.standing != absent || m.variant != NoWake
			if c.standing == absent {
				s.stray, c = l.entry.name != c.name, claim{}
			}
			l.entry = c
		})
	}
	if from.down[0].name != 0 {
		try("job %d hears dispatcher %d", func(s *state, l *line) {
			if c, order := &s.jobs[j], search.Take(l.down[:], 0); c.standing != absent && c.name == order.name && c.dispatcher == d {
				c.claim = order
			}
		})
	}
	if from.silent {
		try("job %d answers dispatcher %d again", func(s *state, l *line) { l.silent, s.woken[d] = false, true })
	} else if from.entry.name != 0 && x.From.silences < mostSilences {
		try("job %d seems silent to dispatcher %d", func(s *state, l *line) { l.silent, s.woken[d], s.silences = true, true, s.silences+1 })
	}
}

func (m model) decide(s *state, d uint8) {
	s.woken[d] = false
	for j := range s.jobs {
		l, other, next := &s.jobs[j].lines[d], &s.jobs[1-j].lines[d], granted
		if l.silent || l.entry.name == 0 || m.resource == Memory && l.entry.standing != waiting {
			continue
		}
		if !other.silent && other.entry.standing == granted && (m.resource == Memory || j > 0) {
			next = waiting
		}
		if (next == waiting) != (l.entry.standing == waiting) {
			search.Push(l.down[:], claim{l.entry.name, next})
		}
		l.entry.standing = next
	}
}
