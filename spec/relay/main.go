// Relay checks how one kernel's entries commit when its mail is passed on by other seats. It is the first half of
// journal/the-new-commit.md, whose rules it cites. ../stable is the second half, and assumes what this one checks.
//
// Properties: an entry whose mail has left is in the log of every later leader, and in every log that ends at or after
// it. It is still in a file if all processes die and one disk is lost. The target of a flush is not before it.
//
// Every frame that a leader could ever have sent may arrive at any time, any number of times. That covers late frames, and
// those that one keeper forwards to another. A seat's journal may be ahead of what its Raft library has been fed. The
// last seat may restart once, with its disk or an empty one. It then has a new id and no term, and replaces its old id by a
// joint change. A membership counts from when it is in the log. Votes are given one at a time.
package main

import (
	"flag"
	"math/bits"

	"rookery/spec/search"
)

var variants = map[string]string{
	"vote-unfed":      "a seat votes by what Raft has been fed, and not by its journal",
	"feed-late":       "a seat feeds its tail after the message that raises its term, so Raft drops the tail",
	"cached-term":     "the fast path compares a frame's term with that of the last entry",
	"any-term":        "a seat relays for any entry that it holds, whatever its own term",
	"index-only":      "a seat relays if its log is long enough",
	"unwritten":       "a seat relays for an entry that is only in its memory",
	"any-id":          "a restarted seat relays a frame that names its old id",
	"drop-old-log":    "a restarted seat lets any leader overwrite its log",
	"learner-relays":  "a leader puts a learner on a path",
	"half-joint":      "in a joint change a path is a quorum of the new voters only",
	"one-relay":       "a path has one relay, however many seats there are",
	"learner-reports": "a flush counts the report of a seat that has not been made a voter",
	"report-unfed":    "a seat reports to a flush what Raft has been fed",

	"fan-counts-leader": "a receiver counts the leader's disk",
	"fan-own-unwritten": "a leader sends a copy of its own before it has written the entry",
	"fan-counts-twice":  "a receiver counts two copies from one seat",
	"fan-any-term":      "a receiver counts copies of other terms",
	"fan-any-index":     "a receiver counts copies with earlier stamps",
}

const (
	maxSeats = 5
	maxLog   = 4
	maxTerm  = 4
)

// A model is the bounds and the variant of one search.
type model struct {
	variant              string
	seats, log, terms    uint8
	restart, flush, fans bool
}

// A membership says which ids of the last seat vote.
type membership uint8

const (
	oldID membership = iota
	joint
	newID
)

type entry struct {
	term    uint8
	members membership
}

// A log has its entries from index 1.
type log struct {
	entries [maxLog + 1]entry
	last    uint8
}

type position struct{ term, index uint8 }

func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

func (l *log) at(index uint8) position { return position{l.entries[index].term, index} }
func (l *log) end() position           { return l.at(l.last) }
func (l *log) holds(p position) bool   { return p.index <= l.last && l.at(p.index) == p }
func (l *log) members() membership     { return l.entries[l.last].members }

func (l *log) truncate(last uint8) {
	clear(l.entries[last+1:])
	l.last = last
}

func (l *log) add(e entry) {
	l.last++
	l.entries[l.last] = e
}

type seat struct {
	journal log
	unfed   uint8 // entries at the journal's end that Raft has not seen
	term    uint8
	// old is the log from before a restart, which is kept until the journal ends after it.
	old log
}

// disk is the log that a recovery would read.
func (s *seat) disk() *log {
	if s.journal.end().before(s.old.end()) {
		return &s.old
	}
	return &s.journal
}

// An idSet has a bit for each seat's first id, and after those one for the id of the restarted seat.
type idSet uint8

func (ids idSet) size() uint8 { return uint8(bits.OnesCount8(uint8(ids))) }

// A term has all that its candidate did, and so says which frames may be on their way.
type term struct {
	begun, won bool
	candidate  uint8 // an id
	votes      idSet
	log        log
	// written has, for each index, the ids that wrote the entry while they were in this term.
	written [maxLog + 1]idSet
	// released is the last index whose mail has left, and fanned the last whose mail was taken from a fan.
	released, fanned uint8
	// own is the last entry that its leader had written when it sent a copy of its own.
	own uint8
}

type flush struct {
	begun        bool
	owed, target position
	reported     idSet // by seat
}

type state struct {
	seats            [maxSeats]seat
	terms            [maxTerm + 1]term
	restarted, wiped bool
	flush            flush
	tally            tally
}

func main() { search.Main(check) }

func check(args []string) search.Result {
	var m model
	flags := flag.NewFlagSet("relay", flag.ExitOnError)
	search.VariantFlag(flags, &m.variant, variants)
	search.BoundFlag(flags, &m.seats, "seats", 3, maxSeats, "seats")
	search.BoundFlag(flags, &m.log, "log", 2, maxLog, "entries in a log")
	search.BoundFlag(flags, &m.terms, "terms", 2, maxTerm, "terms")
	flags.BoolVar(&m.restart, "restart", false, "the last seat may restart")
	flags.BoolVar(&m.flush, "flush", false, "a flush may ask the seats where their logs end")
	flags.BoolVar(&m.fans, "fan", false, "mail may go through backups side by side")
	_ = flags.Parse(args) // it exits on an error
	return (&search.Model[state]{Next: m.next, Settle: m.violation}).Check()
}

// released is the last entry whose mail has left.
func (s *state) released() (last position) {
	for t := range s.terms {
		if index := s.terms[t].released; index > 0 {
			last = position{uint8(t), index}
		}
	}
	return last
}

func (m *model) violation(s *state) string {
	for t := uint8(1); t <= m.terms; t++ {
		released := position{t, s.terms[t].released}
		if released.index == 0 {
			continue
		}
		for later := t + 1; later <= m.terms; later++ {
			if s.terms[later].won && !s.terms[later].log.holds(released) {
				return "a leader lacks an entry whose mail has left"
			}
		}
		var copies uint8
		for i := range m.seats {
			journal := s.seats[i].disk()
			if !journal.holds(released) && !journal.end().before(released) {
				return "a log that lacks an entry whose mail has left would win a recovery"
			}
			if journal.holds(released) || s.wiped && i == m.seats-1 {
				copies++
			}
		}
		if copies <= m.seats/2 {
			return "mail has left whose entry was not written on a majority of the disks"
		}
	}
	if f := &s.flush; f.reported.size() > m.seats/2 && f.target.before(f.owed) {
		return "a flush misses an entry that was committed before it began"
	}
	return m.fanViolation(s)
}
