// Histories checks the decrees of a chip that has been put back whole to a backup, beside a host of the history that was given up.
//
// Property: once every member is up, no member learns a decree of that history.
//
// The backup has one decree. The stranger has up to two more, and may call at any time. So may a member's disk be swapped for one like it, once.
// A decree is one step here, which needs a majority that agree on those before it: ../decrees checks that step.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"no-mark":    "a host is up as soon as it has resumed",
	"any-longer": "a host learns any list that is longer than its own",
	"hearsay":    "a host is up on the word of a member, before it has that one's decrees",
	"one-voice":  "a host gives way to a single member that has other decrees",
}

var variant string

const (
	members  = 3
	stranger = members
)

// The kinds of decree. Zero is none.
const (
	backedUp = 1 + iota
	givenUp
	mark
	later
)

type list [5]uint8

func (l list) len() (n int) {
	for n < len(l) && l[n] != 0 {
		n++
	}
	return n
}

func (l list) agrees(other list) bool {
	for i := range min(l.len(), other.len()) {
		if l[i] != other[i] {
			return false
		}
	}
	return true
}

func (l list) count(kind uint8) (n int) {
	for _, d := range l {
		if d == kind {
			n++
		}
	}
	return n
}

type state struct {
	lists [members + 1]list
	up    [members]bool
	// made is the longest list that the members have decreed.
	made list
	// Once they all have been up, inherited is how many decrees of the other history they had.
	wereUp    bool
	inherited uint8
	swapped   uint8 // the member, counted from 1
}

func is(v string) bool { return variant == v }

func next(x *search.Stepper[state]) {
	s := &x.From
	try := func(format string, a, b int, act func(*state)) {
		x.Try(search.Step{Format: format, A: uint8(a), B: uint8(b)}, act)
	}
	if l := s.lists[stranger]; l.len() < 3 && l.count(mark)+l.count(later) == 0 {
		try("the stranger turns out to have a decree more", 0, 0, func(t *state) { t.lists[stranger][l.len()] = givenUp })
	}
	for h := range members {
		own, agreeing, opposed := s.lists[h], 0, 0
		for from, other := range s.lists {
			if from < members && other == own {
				agreeing++
			} else if from < members && !other.agrees(own) {
				opposed++
			}
		}
		for from, other := range s.lists {
			if other.len() > own.len() && (other.agrees(own) || is("any-longer")) {
				try("%d learns from %d", h, from, func(t *state) { t.lists[h] = other })
			}
			if from < members && s.up[from] && other.agrees(own) && (other.len() <= own.len() || is("hearsay")) {
				try("%d is up on the word of %d", h, from, func(t *state) { t.up[h] = true })
			}
			if from < members && !other.agrees(own) && (2*opposed > members || is("one-voice")) {
				try("%d gives way to %d", h, from, func(t *state) { t.lists[h], t.up[h] = other, false })
			}
		}
		if is("no-mark") {
			try("%d is up", h, 0, func(t *state) { t.up[h] = true })
		}
		for _, kind := range []uint8{mark, later} {
			if 2*agreeing > members && own.len() >= s.made.len() && own.count(kind) == 0 {
				try("%d has a decree of kind %d made", h, int(kind), func(t *state) {
					t.lists[h][own.len()] = kind
					t.made, t.up[h] = t.lists[h], t.up[h] || kind == mark
				})
			}
		}
		if s.wereUp && s.swapped == 0 {
			try("%d gets a disk like the stranger's", h, 0, func(t *state) { t.lists[h], t.up[h], t.swapped = t.lists[stranger], false, uint8(h+1) })
		}
	}
}

func settle(s *state) (fault string) {
	// A host that has parted ways with another cannot be reached by it.
	a, b, c := s.lists[0], s.lists[1], s.lists[2]
	if !s.wereUp && s.up == [members]bool{true, true, true} && a.agrees(b) && b.agrees(c) && c.agrees(a) {
		s.wereUp, s.inherited = true, uint8(max(a.count(givenUp), b.count(givenUp), c.count(givenUp)))
	}
	for h := range members {
		if s.wereUp && int(s.swapped) != h+1 && s.lists[h].count(givenUp) > int(s.inherited) {
			return "a member has learned a decree of the history that was given up"
		}
	}
	return ""
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("histories", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	start := state{made: list{backedUp}}
	for h := range start.lists {
		start.lists[h] = start.made
	}
	return (&search.Model[state]{Start: start, Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
