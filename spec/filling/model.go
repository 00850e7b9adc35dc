// Package filling models how the hosts of a new chip take no job until it has an archive (internal/control/chip/filling.go).
//
// Some hosts are given the archive. Host 0 founds the chip once all have greeted it, and its record says whether the chip is unfilled,
// and which process is to fill it. The others adopt that from any host that names the founders. The filler tells each host when it
// has finished, and a host that misses that learns of it from another. Any process can be killed, and started again.
//
// Checked: no host takes a job while the chip lacks some of an archive that it was founded for; no two processes fill it; and once one host
// takes jobs, all come to.
package filling

import "rookery/spec/search"

const (
	hosts    = 3
	maxKills = 2
)

// A Variant is the design, or a plausible mistake in it.
type Variant int

const (
	Correct Variant = iota
	// OnlyFillerMarks has no other host know of the archive.
	OnlyFillerMarks
	// MarkLate has a host name the founders before it has written its mark.
	MarkLate
	// AllFill has each host that was given the archive import it.
	AllFill
	// NeverAsk has a host wait for the filler's word.
	NeverAsk
	// These are for CheckRivals. OwnLockOnly has a command ask no other host, and AskFirst has it ask before it takes its own lock.
	OwnLockOnly
	AskFirst
	// LookOnce has it act on the chip that it opened, whichever is there under the lock.
	LookOnce
)

type host struct {
	// Founded and Marked are on its disk.
	Founded, Marked bool
	// These end with its process. OwesMark is only for MarkLate.
	HasArchive, Fills, Finished, OwesMark bool
}

type state struct {
	Hosts [hosts]host
	// Filler is one more than the host that the record names, until that process ends.
	Filler, Imports, Kills uint8
	Wanted, Whole          bool
}

type model struct{ variant Variant }

// Check explores a variant.
func Check(v Variant) search.Result {
	m := search.Model[state]{Next: model{v}.next, Settle: check}
	return m.Check()
}

func (h host) takesJobs() bool { return h.Founded && !h.Marked && !h.OwesMark }

func check(s *state) string {
	for _, h := range s.Hosts {
		if h.takesJobs() && s.Wanted && !s.Whole {
			return "a host takes jobs on a chip that lacks some of its archive"
		}
	}
	if s.Imports > 1 {
		return "two processes fill the chip"
	}
	return ""
}

func (m model) adopt(s *state, id uint8, unfilled bool) {
	h := &s.Hosts[id]
	h.Founded, h.Fills = true, s.Filler == id+1 || m.variant == AllFill && h.HasArchive
	switch m.variant {
	case OnlyFillerMarks:
		h.Marked = h.Fills
	case MarkLate:
		h.OwesMark = unfilled
	default:
		h.Marked = unfilled
	}
}

func (m model) found(s *state) {
	for id, h := range s.Hosts {
		if h.HasArchive && !s.Wanted {
			s.Wanted, s.Filler = true, uint8(id)+1
		}
	}
	m.adopt(s, 0, s.Wanted)
}

func (m model) next(x *search.Stepper[state]) {
	if !x.From.Hosts[0].Founded {
		x.Try(search.Step{Format: "host 0 founds the chip"}, m.found)
	}
	serving, waiting := false, false
	for id := range uint8(hosts) {
		m.work(x, id)
		serving, waiting = serving || x.From.Hosts[id].takesJobs(), waiting || !x.From.Hosts[id].takesJobs()
	}
	if x.Steps == 0 && serving && waiting {
		x.Stuck("a host never learns that the chip is filled")
	}
	for id := range uint8(hosts) {
		if !x.From.Hosts[0].Founded && !x.From.Hosts[id].HasArchive {
			x.Try(search.Step{Format: "host %d is started with the archive", A: id}, func(s *state) { s.Hosts[id].HasArchive = true })
		}
		if x.From.Kills < maxKills {
			x.Try(search.Step{Format: "host %d is killed, and started again", A: id}, func(s *state) {
				if s.Kills++; s.Filler == id+1 {
					s.Filler = 0
				}
				s.Hosts[id] = host{Founded: s.Hosts[id].Founded, Marked: s.Hosts[id].Marked}
			})
		}
	}
}

func (m model) work(x *search.Stepper[state], id uint8) {
	h := x.From.Hosts[id]
	step := func(format string, act func(*state)) { x.Try(search.Step{Format: format, A: id}, act) }
	if h.OwesMark {
		step("host %d writes its mark", func(s *state) { s.Hosts[id].Marked, s.Hosts[id].OwesMark = true, false })
	}
	if h.Fills && !h.Finished {
		step("host %d fills the chip", func(s *state) { s.Imports, s.Whole, s.Hosts[id].Finished = s.Imports+1, true, true })
	}
	for _, other := range x.From.Hosts {
		switch {
		case !other.Founded:
		case !h.Founded:
			step("host %d adopts the record", func(s *state) { m.adopt(s, id, other.Marked) })
		case h.Marked && other.Finished:
			step("host %d is told that the chip is filled", func(s *state) { s.Hosts[id].Marked = false })
		case h.Marked && !other.Marked && m.variant != NeverAsk:
			step("host %d meets one with no mark", func(s *state) { s.Hosts[id].Marked = false })
		}
	}
}
