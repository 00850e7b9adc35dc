// Recovery checks restart and cold recovery for one kernel's seats: three, four or five.
//
// Properties: one history (no index is committed with two different entries), and no
// loss (every leader that can commit holds all that was committed before).
//
// The rule that is checked:
//   - A restarted seat is no voter. It rejoins when a quorum of the others commits its new id.
//   - A disk's log is replaced only by one whose last (epoch, term, index) is greater.
//   - Any seat may start a recovery at any time, even needlessly. It fences itself
//     first, and the round dies if it restarts or joins a later round.
//   - A seat accepts a fence only for an epoch above the one on its disk. It writes the
//     epoch and gives up its Raft id.
//   - Only when all are fenced are their logs asked for. A seat answers only if it
//     is still the process that was fenced, and has joined no other round or group.
//   - With all reports, the very process that reported the greatest log leads the first
//     term of the new epoch, unelected. Each other process that reported votes once it
//     holds that log and an entry of the new epoch. Only such an entry commits the log.
//
// With -absent a round goes on without so many seats, and so many fewer disks may be bad. Those that it leaves out may be
// alive, and lead or vote in the old group. The rule then has more to it:
//   - Only the seats that were fenced before any log was asked for may report.
//   - A seat that was left out joins as after a restart.
//
// A bare majority can thus bear no bad disk. ../memos checks how it knows that it has none.
//
// With -forks the chip is one that was put back whole to a backup, and a bad disk may also be of the history
// that was given up. It comes while every seat votes, after a recovery. That is checked for one bad disk: with more, the code
// also goes by which disks it can tell to be bad. The rule then has more to it:
//   - A disk has the rounds that it knows to have begun an epoch, and those that it has only heard of, as by their fence.
//     A round hands on all that it was told of.
//   - A round passes over a log if it knows a round that most seats have not heard of, and they know one that it has not.
//     Absent seats count among those, if there is any other.
//   - A seat that knows a round which its leader has not heard of gives up its log. No good disk may come to that.
//
// With -removals the hosts may write one of themselves off, which empties a disk that may be good. They cannot tell an old disk from
// a good one until its seat votes again. So they may do that only if the disks that are known to be bad would still be few enough with one more.
//
// Restarts are unbounded. A bad disk is empty, or an image from any earlier moment. At most
// half of the seats are bad at a time, each until it is a voter again.
// A membership change is one step, and Raft is trusted to make it so.
//
// internal/replication/replica/recovery.go does less than the rule allows: only the first seat that is there starts a
// round, after a survey, and it refuses to go on when it can tell that too many disks are bad.
package main

import (
	"flag"
	"slices"

	"rookery/spec/search"
)

var variants = map[string]string{
	"one-pass":        "a seat reports its log in its answer to the fence",
	"old-reports":     "one-pass, and the collector was not fenced before the reports were made",
	"two-reports":     "recovery goes on with one seat too few",
	"fence-unheard":   "with -absent and -forks: a disk does not note the round that fences it",
	"no-fence":        "a seat reports, and stays in the old group",
	"fence-in-memory": "the fence's epoch is not written to disk",
	"longest-log":     "'most advanced' means longest",
	"no-epoch":        "'most advanced' is Raft's (term, index), and terms start again",
	"learner-drops":   "a learner replaces its log with the first piece that it is sent",
	"id-from-disk":    "the new Raft id is a counter on the disk, so an old disk repeats one",
	"tail-committed":  "the recovered log counts as committed at once",
	"votes-early":     "a seat votes in the new epoch before it holds the recovered log",
	"no-lineage":      "with -forks: a disk does not know which rounds it comes from",
	"ahead-is-forked": "with -forks: a log is passed over if it knows a round that most do not",
	"remove-on-trust": "with -removals: every disk that is not empty is taken for a good one",
	"two-bad":         "one disk too many is bad: outside the promise",
}

// These are set by check.
var (
	variant                           string
	maxLog, maxTerm, maxRounds, seats int
	absent                            int
	images, forks, removals           bool
)

// entry's round stands for its content. The protocol never looks at it.
type entry struct{ epoch, term, round uint8 }

type log struct {
	e [5]entry // index 0 is unused
	n uint8
}

type disk struct {
	log   log
	fence uint8
	known uint8 // bit per round, with -forks
	heard uint8 // those, and more
}

// lacks reports whether other knows a round that d has not heard of.
func (d disk) lacks(other disk) bool { return other.known&^d.heard != 0 }

// givenUp is a round of the history that was given up.
const givenUp = 7

type seat struct {
	disk
	image         disk // an old copy that may come back
	bad           bool
	emptied       bool // with -removals: it is bad, and knows that
	voter, leader bool
	group         entry   // a voter's epoch and term, and the round that made its group
	round         uint8   // the recovery that this process has answered
	runs          bool    // it is collecting that recovery's reports
	fenced        uint8   // bit per unfinished round that has this seat's answer to its fence
	reported      uint8   // bit per unfinished round that has this seat's log
	best          uint8   // bit per round in which that log is the greatest
	told          [4]disk // with -forks, what it reported to each unfinished round
	// Its last acknowledgement, which may outlive it. Three seats need none: one commits.
	ackedIn entry
	acked   uint8
}

type round struct {
	epoch   uint8
	best    log
	decided bool
	known   uint8
	heard   uint8
}

type global struct {
	rounds    [4]round // index 0 is unused
	started   uint8
	committed log // history
}

type state struct {
	s [5]seat
	global
}

func is(v string) bool { return variant == v }

// rank orders logs by how advanced they are.
func (l *log) rank() int {
	e := l.e[l.n]
	return int(e.epoch)<<16 | int(e.term)<<8 | int(l.n)
}

// recoveryRank is rank, unless a variant gets it wrong.
func (l *log) recoveryRank() int {
	switch {
	case is("longest-log"):
		return int(l.n)<<24 | l.rank()
	case is("no-epoch"):
		return l.rank() & 0xffff
	}
	return l.rank()
}

func (l log) prefix(n uint8) log {
	clear(l.e[n+1:])
	l.n = n
	return l
}

func (s *seat) leave() { s.voter, s.leader, s.group, s.round, s.runs = false, false, entry{}, 0, false }

func (s *seat) follows(l *seat) bool {
	return s.voter && s.group.round == l.group.round && s.group.term <= l.group.term
}

func (s *state) commit(l log) string {
	n := min(l.n, s.committed.n)
	if l.prefix(n) != s.committed.prefix(n) {
		return "a committed entry was replaced: two histories"
	}
	if l.n > n {
		s.committed = l
	}
	return ""
}

// quorum reports whether enough seats have answered round r.
func (s *state) quorum(r uint8, answered func(*seat) uint8) bool {
	count := 0
	for i := range s.s {
		count += int(answered(&s.s[i]) >> r & 1)
	}
	return count >= seats-absent || count == seats-absent-1 && is("two-reports")
}

// reading reports whether any seat has told round r of its log.
func (s *state) reading(r uint8) bool {
	return slices.ContainsFunc(s.s[:], func(n seat) bool { return n.reported>>r&1 == 1 })
}

func (s *state) fence(i, r uint8) {
	n := &s.s[i]
	if !is("no-fence") {
		n.leave()
	}
	n.fence, n.round, n.runs = s.rounds[r].epoch, r, false
	if forks && !is("fence-unheard") {
		n.heard |= 1 << r
	}
	if absent > 0 && s.reading(r) {
		n.round = 0
		return
	}
	n.fenced |= 1 << r
	if is("one-pass") || is("old-reports") {
		s.report(i, r)
	}
}

func (s *state) report(i, r uint8) {
	n, rd := &s.s[i], &s.rounds[r]
	first := !s.reading(r)
	n.reported |= 1 << r
	if first || n.log.recoveryRank() > rd.best.recoveryRank() {
		for j := range s.s {
			s.s[j].best &^= 1 << r
		}
		rd.best, n.best = n.log, n.best|1<<r
	}
	rd.decided = s.quorum(r, func(n *seat) uint8 { return n.reported })
	for j := range s.s {
		if o := &s.s[j]; absent > 0 && rd.decided && o.round == r && o.reported>>r&1 == 0 {
			o.round, o.runs = 0, false // it is left out
		}
	}
	if forks {
		if n.told[r] = n.disk; rd.decided {
			s.passOverForks(r)
		}
	}
}

// passOverForks decides round r anew, and works out what it hands on.
func (s *state) passOverForks(r uint8) {
	rd := &s.rounds[r]
	var rest []*seat
	rd.best, rd.known, rd.heard = log{}, 1<<r, 1<<r
	for i := range seats {
		n := &s.s[i]
		n.best &^= 1 << r
		own := n.told[r]
		against := s.count(func(o *seat) bool {
			other := o.told[r]
			return o.reported>>r&1 == 1 && (other.lacks(own) && own.lacks(other) || is("ahead-is-forked") && own.known&^other.known != 0)
		})
		if n.reported>>r&1 == 1 && (against == 0 || against+absent <= others() || is("no-lineage")) {
			rest, rd.known, rd.heard = append(rest, n), rd.known|own.known, rd.heard|own.heard
			if own.log.rank() > rd.best.rank() {
				rd.best = own.log
			}
		}
	}
	for _, n := range rest {
		if n.told[r].log == rd.best {
			n.best |= 1 << r
			return
		}
	}
}

// open reports whether round r can still take reports.
func (s *state) open(r uint8) bool {
	alive := is("old-reports")
	for i := range s.s {
		alive = alive || s.s[i].runs && s.s[i].round == r
	}
	return alive && !s.rounds[r].decided
}

// tidy forgets what can no longer matter, to keep the search small.
func (s *state) tidy() {
	for i := range s.s {
		n := &s.s[i]
		n.emptied = n.emptied && n.bad
		if n.acked > 0 && !slices.ContainsFunc(s.s[:], func(l seat) bool { return l.leader && l.group == n.ackedIn }) {
			n.ackedIn, n.acked = entry{}, 0
		}
	}
	for r := uint8(1); r <= s.started; r++ {
		if s.open(r) {
			continue
		}
		awaited := false
		for i := range s.s {
			n := &s.s[i]
			n.fenced &^= 1 << r
			n.reported &^= 1 << r
			n.told[r] = disk{}
			if n.round != r || !s.rounds[r].decided {
				n.best &^= 1 << r
			}
			if n.round == r {
				n.runs = false
				if awaited = s.rounds[r].decided; !awaited {
					n.round = 0
				}
			}
		}
		if !awaited {
			s.rounds[r] = round{decided: true}
		}
	}
}

// check visits every state within the bounds that args give.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("recovery", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.IntVar(&maxLog, "log", 2, "entries, at most 4")
	flags.IntVar(&maxTerm, "terms", 2, "terms in each epoch")
	flags.IntVar(&maxRounds, "rounds", 2, "cold recoveries, finished or not, at most 3")
	flags.IntVar(&seats, "seats", 3, "seats, at most 5")
	flags.IntVar(&absent, "absent", 0, "seats that a round goes on without")
	flags.BoolVar(&images, "images", true, "old disks as well as empty ones")
	// This adds a kind of bad disk, and the tests turn it on at small bounds. It is off because it multiplies the states, by a factor
	// that was not measured. Turn it on after a change to lineages. See journal/bugs/c5-disk-of-an-earlier-chip-wins.md.
	flags.BoolVar(&forks, "forks", false, "disks of a history that was given up as well")
	flags.BoolVar(&removals, "removals", false, "hosts that are written off as well")
	_ = flags.Parse(args) // which exits on an error
	var start state
	for i := range seats {
		start.s[i].voter = true
	}
	key := func(s *state) search.Fingerprint { return search.Symmetric(s.s[:seats], &s.global) }
	return (&search.Model[state]{Start: start, Next: next, Key: key}).Check()
}

func main() { search.Main(check) }
