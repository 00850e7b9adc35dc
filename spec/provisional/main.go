// Provisional checks a commit rule that is designed and not built: see journal/provisional-entries.md.
//
// Mail goes straight, and its receiver's leader puts it in an entry before the entry that made it has committed. Seats sync such an entry
// at once, but vouch for it only when they have proof, in memory, that the entry on which it rests is committed. A quorum of vouches commits it.
//
// Properties: no committed entry is dropped. No entry is kept or committed whose cause is dropped. And recoveries never wait for each other.
// A take-over reads no seat of another kernel, so one that is blocked holds up none.
//
// Two kernels of three seats exchange a chain of entries, each of which rests on the one before. Each kernel has one take-over or
// recovery. Any seat may lose power at any time, and forgets its proofs. Messages may be delayed for ever.
package main

import (
	"cmp"
	"flag"
	"slices"

	"rookery/spec/search"
)

var variants = map[string]string{
	"vouch-unproven": "a seat vouches for an entry as soon as it has synced it",
	"vouch-fenced":   "a seat vouches for an old term's entry after it has voted",
	"keep-synced":    "a new leader keeps what is on its voters' disks",
	"vote-forgetful": "a seat that has lost its proofs votes",
	"drop-doubtful":  "a recovery drops the entries for which no seat has proof",
	"decide-whole":   "a recovery decides no entry until it can decide all",
}

// These are set by check.
var (
	variant string
	entries uint8
)

const kernels, seats, quorum, mostEntries = 2, 3, 2, 6

type fate uint8

const (
	open fate = iota
	kept
	dropped
)

// A seat has a prefix of its kernel's entries on its disk, and has vouched for a shorter one. Those count entries of that kernel.
type seat struct {
	synced, vouched uint8
	// forgot says that it has lost power, and so what it had vouched for.
	forgot, fenced bool
}

type kernel struct {
	seats [seats]seat
	// ended says that the old term has, by a take-over or by a recovery that has fenced all seats.
	ended bool
}

// Entry e is of kernel e%kernels, and rests on entry e-1.
type state struct {
	kernels [kernels]kernel
	fates   [mostEntries]fate
}

func is(v string) bool { return variant == v }

// entry is the number of a kernel's next, after so many.
func entry(k, count uint8) uint8 { return count*kernels + k }

func (s *state) count(e uint8, has func(seat) uint8) (count int) {
	for _, seat := range s.kernels[e%kernels].seats {
		if has(seat) > e/kernels {
			count++
		}
	}
	return count
}

func vouched(s seat) uint8 { return s.vouched }
func synced(s seat) uint8  { return s.synced }

func (s *state) isCommitted(e uint8) bool { return s.fates[e] == kept || s.count(e, vouched) >= quorum }

func (s *state) isProven(e uint8) bool { return e == 0 || s.isCommitted(e-1) }

func next(x *search.Stepper[state]) {
	for k := range uint8(kernels) {
		for i, seat := range x.From.kernels[k].seats {
			i := uint8(i)
			if entry(k, seat.synced) < entries && !seat.fenced && !seat.forgot {
				x.Try(search.Step{Format: "seat %d of kernel %d syncs entry %d", A: i, B: k, C: entry(k, seat.synced)}, func(s *state) { s.kernels[k].seats[i].synced++ })
			}
			e := entry(k, seat.vouched)
			if seat.vouched < seat.synced && !seat.forgot && (!seat.fenced || is("vouch-fenced")) && (x.From.isProven(e) || is("vouch-unproven")) {
				x.Try(search.Step{Format: "seat %d of kernel %d vouches for entry %d", A: i, B: k, C: e}, func(s *state) { s.kernels[k].seats[i].vouched++ })
			}
			if !seat.forgot {
				x.Try(search.Step{Format: "seat %d of kernel %d loses power", A: i, B: k}, func(s *state) { s.kernels[k].seats[i].forgot = true })
			}
			if !x.From.kernels[k].ended {
				takeOver(x, k, i, (i+1)%seats)
			}
		}
		if !x.From.kernels[k].ended {
			x.Try(search.Step{Format: "kernel %d begins a recovery", A: k}, func(s *state) { s.fence(k, 0, 1, 2) })
		} else if e, can := x.From.decidable(k); can {
			x.Try(search.Step{Format: "kernel %d's recovery decides entry %d", A: k, B: e}, func(s *state) { s.decide(e) })
		}
	}
}

func (s *state) fence(k uint8, which ...uint8) {
	s.kernels[k].ended = true
	for _, i := range which {
		s.kernels[k].seats[i].fenced = true
	}
}

// takeOver keeps what either of two voters has vouched for.
func takeOver(x *search.Stepper[state], k, a, b uint8) {
	one, other := x.From.kernels[k].seats[a], x.From.kernels[k].seats[b]
	if (one.forgot || other.forgot) && !is("vote-forgetful") {
		return
	}
	x.Try(search.Step{Format: "seats %d and %d take kernel %d over", A: a, B: b, C: k}, func(s *state) {
		s.fence(k, a, b)
		keeps := max(one.remembers(), other.remembers())
		if is("keep-synced") {
			keeps = max(one.synced, other.synced)
		}
		for e := k; e < entries; e += kernels {
			if s.fates[e] = dropped; e/kernels < keeps {
				s.fates[e] = kept
			}
		}
	})
}

func (s seat) remembers() uint8 {
	if s.forgot {
		return 0
	}
	return s.vouched
}

// decidable returns the first open entry of a kernel that is being recovered, unless that must wait for the fate of its cause.
func (s *state) decidable(k uint8) (first uint8, can bool) {
	for first = k; first < entries && s.fates[first] != open; {
		first += kernels
	}
	waits := func(e uint8) bool {
		return s.count(e, synced) > 0 && !s.isProven(e) && s.fates[e-1] == open && !is("drop-doubtful")
	}
	for e := first; is("decide-whole") && e < entries; e += kernels {
		if waits(e) {
			return first, false
		}
	}
	return first, first < entries && !waits(first)
}

func (s *state) decide(e uint8) {
	proven := s.isProven(e)
	if is("drop-doubtful") {
		proven = s.count(e, seat.remembers) > 0
	}
	if s.fates[e] = dropped; s.count(e, synced) > 0 && proven && (e < kernels || s.fates[e-kernels] == kept) {
		s.fates[e] = kept
	}
}

func (s seat) rank() (rank int) {
	for _, flag := range []bool{s.forgot, s.fenced} {
		if rank *= 2; flag {
			rank++
		}
	}
	return rank<<16 | int(s.synced)<<8 | int(s.vouched)
}

func settle(s *state) (fault string) {
	for k := range s.kernels { // the seats are alike
		slices.SortFunc(s.kernels[k].seats[:], func(a, b seat) int { return cmp.Compare(a.rank(), b.rank()) })
	}
	undecided, stuck := false, true
	for e := range entries {
		switch {
		case s.fates[e] == dropped && s.isCommitted(e):
			return "a committed entry is lost"
		case e > 0 && s.isCommitted(e) && s.fates[e-1] == dropped:
			return "an entry stands whose cause is dropped"
		}
		undecided = undecided || s.fates[e] == open
	}
	for k := range uint8(kernels) {
		_, can := s.decidable(k)
		stuck = stuck && s.kernels[k].ended && !can
	}
	if undecided && stuck {
		return "the recoveries wait for each other"
	}
	return ""
}

func check(args []string) search.Result {
	flags := flag.NewFlagSet("provisional", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	count := flags.Uint("entries", 4, "the length of the chain, up to 6")
	_ = flags.Parse(args) // it exits on an error
	entries = uint8(min(*count, mostEntries))
	return (&search.Model[state]{Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
