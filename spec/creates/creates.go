// Package creates is an exhaustive model of a create in a live folder, by a kernel that is not the gateway (internal/kernel/fs/folder_made.go).
//
// The host gives the new file its number. The gateway tells the file's home of that, and gives the file its name without waiting for an answer.
// It may first have to check the folder. That ends only when it has acted on the host's earlier reports, of which one may edit the file.
// A third kernel looks at the file as soon as it finds the name.
//
// Safety: nobody sees the file without its number, and nothing waits for ever.
package creates

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// NoTurn has the home serve others while its file waits for a number.
	NoTurn
	// LongTurn keeps them waiting until the create has returned.
	LongTurn
)

// The messages from the gateway to the home, in one ordered channel.
const (
	number = iota + 1
	edit
	answer
)

type state struct {
	toHome [4]uint8
	// The gateway.
	made, checking, reported, named bool
	// The home. An edit waits for the turn aside from the channel.
	numbered, editWaits, edited, returned bool
	looked, wrong                         bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.wrong {
		return "the file has been seen without its number"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	f := &x.From
	try := func(enabled bool, what string, act func(*state)) {
		if enabled {
			x.Try(search.Step{Format: what}, act)
		}
	}
	isFree := v == NoTurn || f.returned || f.numbered && v != LongTurn
	try(!f.made, "the host has made the file", func(s *state) { s.made = true; search.Push(s.toHome[:], number) })
	try(f.made && !f.checking && !f.named, "the gateway checks the folder", func(s *state) { s.checking = true })
	try(f.made && !f.reported, "the host reports a change of the file", func(s *state) { s.reported = true; search.Push(s.toHome[:], edit) })
	try(f.made && !f.named && (!f.checking || f.reported == f.edited), "the gateway gives the name", func(s *state) {
		s.named = true
		search.Push(s.toHome[:], answer)
	})
	try(f.toHome[0] != 0, "the home receives", func(s *state) {
		switch search.Take(s.toHome[:], 0) {
		case number:
			s.numbered = true
		case edit:
			s.editWaits = true
		case answer:
			s.returned, s.wrong = true, !s.numbered
		}
	})
	try(f.editWaits && isFree, "the edit has its turn", func(s *state) { s.editWaits, s.edited = false, true })
	try(f.named && !f.looked && isFree, "the third kernel's look has its turn", func(s *state) { s.looked, s.wrong = true, !s.numbered })
	if x.Steps == 0 && !(f.returned && f.looked) {
		x.Stuck("a call never ends")
	}
}
