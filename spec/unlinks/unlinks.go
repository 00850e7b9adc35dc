// Package unlinks is an exhaustive model of an unlink in a live folder that does not wait for the file's home
// (internal/kernel/fs/folder_unlink.go).
//
// The file has one name. The gateway may be granted its attributes at any time, and removes the name once. Meanwhile a user on a third
// kernel takes hold of the file, looks at its count of links and lets go, twice. It opens, runs or mounts the file, or it has made it and the news
// of that is still on its way. A chmod may make the file a program. Each pair of kernels has an ordered channel, and the home's turns are steps.
//
// Safety: once the unlink has returned, the user counts no link. Nothing waits for ever.
package unlinks

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// IgnoresOpens goes by the grant alone, though the gateway has been told of a later open.
	IgnoresOpens
	// IgnoresHome goes by what the gateway has been told alone.
	IgnoresHome
	// AlsoPrograms calls a program idle, though it can be run with no word to the gateway.
	AlsoPrograms
	// QuietMount lets a mount hold the file without recalling the grant.
	QuietMount
	// LateOpen answers an open that has lost the race at once, and not behind the news of the removal.
	LateOpen
)

// How the user comes by the file.
type way uint8

const (
	none way = iota
	opens
	runs
	mounts
)

// What the gateway has been granted.
type grant uint8

const (
	ungranted grant = iota
	inUse
	idle
)

// The messages from the gateway to the home.
const (
	unlinked = iota + 1
	awaitedUnlink
	barrier
)

// The messages from the user's kernel to the gateway.
const (
	opened = iota + 1
	closed
	awaitHeld
)

type state struct {
	// The home.
	links   uint8
	program bool
	// pinned says that it knows of the user, and cached is the user's grant: its count of links, plus one.
	pinned bool
	cached uint8

	// The gateway.
	grant             grant
	held              uint8
	removed, returned bool
	toHome            [4]uint8
	toGateway         [8]uint8

	// The user. It has the file once its call awaits neither the home nor the gateway.
	way                       way
	awaitsHome, awaitsGateway bool
	calls                     uint8
	wrong                     bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	made := state{links: 1, way: opens, pinned: true, toGateway: [8]uint8{opened}}
	return (&search.Model[state]{Start: made, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.wrong {
		return "a file has a link after its unlink has returned"
	}
	return ""
}

func (s *state) has() bool { return s.way != none && !s.awaitsHome && !s.awaitsGateway }

// recall is the beginning of any edit. The gateway's answer comes behind all that it has sent.
func (s *state) recall() {
	for s.grant != ungranted && s.toHome[0] != 0 {
		s.serve()
	}
	s.grant = ungranted
	s.recallUser()
}

func (s *state) recallUser() {
	s.pinned, s.cached = s.pinned || s.cached != 0 && s.way != none, 0
}

// serve has the home take the gateway's next message.
func (s *state) serve() {
	m := search.Take(s.toHome[:], 0)
	if s.recallUser(); m == barrier {
		s.awaitsGateway = false
	} else {
		s.links, s.returned = 0, true
	}
}

func (v Variant) next(x *search.Stepper[state]) {
	f := &x.From
	try := func(enabled bool, what string, act func(*state)) {
		if enabled {
			x.Try(search.Step{Format: what}, act)
		}
	}
	try(f.toHome[0] != 0, "the home hears from the gateway", (*state).serve)
	try(!f.program && f.links > 0, "a chmod makes it a program", func(s *state) { s.recall(); s.program = true })
	try(f.grant == ungranted && !f.removed, "the gateway is granted the attributes", func(s *state) {
		if s.grant = inUse; (!s.pinned || v == IgnoresHome) && (!s.program || v == AlsoPrograms) {
			s.grant = idle
		}
	})
	try(!f.removed, "the host has removed the name", func(s *state) {
		if s.removed, s.returned = true, s.grant == idle && (s.held == 0 || v == IgnoresOpens); s.returned {
			search.Push(s.toHome[:], unlinked)
		} else {
			search.Push(s.toHome[:], awaitedUnlink)
		}
	})
	try(f.toGateway[0] != 0, "the gateway hears from the user", v.hear)

	isFree := f.way == none && f.calls < 2 && !f.removed
	try(isFree, "an open finds the name", func(s *state) {
		s.way, s.calls, s.awaitsHome, s.awaitsGateway = opens, s.calls+1, s.cached == 0, true
		search.Push(s.toGateway[:], opened)
		search.Push(s.toGateway[:], awaitHeld)
	})
	try(isFree && f.program, "an exec finds the name", func(s *state) { s.way, s.calls, s.awaitsHome = runs, s.calls+1, s.cached == 0 })
	try(isFree, "a mount finds the name", func(s *state) { s.way, s.calls, s.awaitsHome = mounts, s.calls+1, true })
	try(f.awaitsHome, "the home answers that", func(s *state) {
		if s.way == mounts && v != QuietMount {
			s.recall()
		}
		if s.awaitsHome = false; s.way == mounts {
			s.pinned = true
		} else {
			s.cached = s.links + 1
		}
	})
	try(f.has(), "the user counts the links", func(s *state) {
		if s.cached == 0 {
			s.cached = s.links + 1
		}
		s.wrong = s.returned && s.cached > 1
	})
	try(f.has(), "the user lets go", func(s *state) {
		if s.way == opens {
			search.Push(s.toGateway[:], closed)
		}
		s.way, s.pinned = none, false
	})
	if x.Steps == 0 && (f.way != none || !f.returned) {
		x.Stuck("a call never ends")
	}
}

func (v Variant) hear(s *state) {
	switch m := search.Take(s.toGateway[:], 0); {
	case m == opened:
		s.held++
	case m == closed:
		s.held--
	case s.removed && v != LateOpen:
		search.Push(s.toHome[:], barrier)
	default:
		s.awaitsGateway = false
	}
}
