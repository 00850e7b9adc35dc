// Leases checks one change of one name in a live folder, beside a program of the host's (internal/kernel/fs/folder_names.go).
//
// The job opens the name for appends, makes it with O_EXCL, or removes it. Its call is awaited. The host makes the name
// with O_EXCL, and then may write the file, or else removes the name. The server looks, and then acts, with the host free to come between.
// It may die at any step. The next has the ledger, which says whether the change was begun. The job waits for that one,
// however long that takes. Only if it is killed meanwhile does its change count as won.
// What a server makes for O_EXCL has a mark, until the ledger has its id. An unlink leaves a witness, which is a mark too.
// A plain removal leaves none: it stands for rmdir and rename, and for an unlink on another mount than the ledger's.
// A deputy makes that, and writes a receipt, unless it is killed together with the server.
//
// Properties:
//   - Both win the name only if the job was killed in its call, or a deputy was killed. The job then ends with a Problem.
//   - No mark is left.
//   - A file that the host has made keeps its name beside an open, since the two may be about to lock it.
//   - There is no Problem unless both have won, or a deputy was killed.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"lease":          "the job is told that it has won while its server lives",
	"impatient":      "the job is told that it has won whenever its server dies",
	"no-deputy":      "the server itself makes a plain removal, and may die before the receipt",
	"silent-doubt":   "a removal whose deputy was killed is taken for the job's",
	"no-mark":        "whatever is found after a change was begun is taken for the job's",
	"no-witness":     "an unlink leaves no witness, and is judged as if it did",
	"early-unmark":   "the mark is taken off before the ledger has the id",
	"silent-create":  "an empty file of the host's will do for one that the job has made with O_EXCL",
	"silent-remove":  "it is no conflict that what the job has removed has gone",
	"trust-look":     "a call of the server's that fails for what has come since its look is taken to be done",
	"open-contested": "an open is treated as O_EXCL is",
}

var variant string

// The job's calls.
const (
	none uint8 = iota
	open
	exclusive
	unlink
	remove
)

// The server's steps.
const (
	sent uint8 = iota
	looked
	acted
	identified
	unmarked
	done
)

type state struct {
	call, step                     uint8
	assumed, exists, written       bool
	found                          bool // by the server's look
	jobWon, hostWon, hostDone      bool
	problem, moved                 bool
	marked, idKnown                bool
	calling, receipt, deputyKilled bool
	killed, inDoubt                bool
}

func next(x *search.Stepper[state]) {
	s := &x.From
	if s.call == none {
		for call := open; call <= remove; call++ {
			x.Try(search.Step{Format: "the job awaits call %d", A: call}, func(t *state) { t.call, t.exists = call, call >= unlink })
		}
		return
	}
	if variant == "lease" && s.step == sent {
		x.Try(search.Step{Format: "the job goes on"}, (*state).assume)
	}
	if s.step != done {
		x.Try(search.Step{Format: "the server dies"}, (*state).die)
		x.Try(search.Step{Format: "the server dies, and the call is killed"}, func(t *state) {
			t.die()
			t.assume()
			t.killed = true
		})
	}
	if !s.hostDone {
		x.Try(search.Step{Format: "the host tries for the name"}, func(t *state) {
			t.hostDone, t.hostWon, t.exists = true, t.isFree(), !t.removes()
		})
	} else if s.hostWon && s.exists && !s.written {
		x.Try(search.Step{Format: "the host writes its file"}, func(t *state) { t.written = true })
	}
	switch s.step {
	case sent:
		x.Try(search.Step{Format: "the server looks"}, func(t *state) { t.step, t.found = looked, t.exists })
	case looked:
		x.Try(search.Step{Format: "the server acts"}, (*state).act)
		if s.call == remove && s.found {
			x.Try(search.Step{Format: "the deputy is killed before its call"}, (*state).killDeputy)
			x.Try(search.Step{Format: "the deputy is killed after its call"}, func(t *state) {
				t.act()
				t.killDeputy()
			})
		}
	case acted:
		x.Try(search.Step{Format: "the server records what it has made"}, func(t *state) {
			if t.step = identified; variant != "early-unmark" {
				t.idKnown = t.idKnown || t.marked
			}
		})
	case identified:
		x.Try(search.Step{Format: "the server takes the mark off"}, func(t *state) { t.step, t.marked = unmarked, false })
	case unmarked:
		x.Try(search.Step{Format: "the server records the result"}, func(t *state) { t.step = done })
	}
}

func (s *state) killDeputy() {
	s.calling, s.receipt, s.deputyKilled = true, false, variant != "no-deputy"
	s.die()
}

func (s *state) die() {
	s.inDoubt, s.step = s.inDoubt || s.step != sent && s.found == s.removes(), sent
	if mayBeMade := s.marked || s.idKnown || s.receipt || s.calling; mayBeMade || variant == "impatient" {
		s.assume()
	}
}

func (s *state) assume() { s.assumed, s.jobWon = true, s.call != open }

// isFree reports whether the name is still to be won.
func (s *state) isFree() bool { return s.exists == s.removes() }

func (s *state) removes() bool { return s.call >= unlink }

func (s *state) act() {
	s.step = acted
	switch {
	case s.found != s.exists:
		if variant != "trust-look" {
			s.step = sent
		}
	case s.isFree():
		s.exists, s.jobWon, s.marked = !s.removes(), s.call != open, s.call == exclusive || s.call == unlink && variant != "no-witness"
		s.calling, s.receipt = false, s.call == remove
	case !s.assumed: // the call fails, or opens what is there
	case s.marked, s.idKnown, s.receipt, s.inDoubt && variant == "no-mark":
	case s.calling:
		s.problem = variant != "silent-doubt"
	case s.removes():
		s.problem = variant != "silent-remove"
	case s.call == exclusive || variant == "open-contested":
		s.problem, s.moved = s.written || variant != "silent-create", s.written
	}
}

func settle(s *state) (fault string) {
	both := s.jobWon && s.hostWon
	switch {
	case both && !s.killed && !s.deputyKilled:
		return "both have won the name, though a server could have told"
	case both && s.step == done && !s.problem:
		return "both have won the name, and nobody is told"
	case s.moved && s.call == open:
		return "an open has taken the name from the host's file"
	case s.marked && s.step == done:
		return "a mark is left"
	case s.problem && !both && !s.deputyKilled:
		return "there is a conflict with nobody"
	}
	return ""
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("leases", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // which exits on an error
	return (&search.Model[state]{Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
