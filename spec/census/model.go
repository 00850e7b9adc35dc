// Package census is an exhaustive model of how a chip finds that it can do without a file (internal/control/chip/census.go).
//
// There is one file. A client holds it, puts it in the store unless it is there, names it to a kernel, and lets go once that has committed.
// Two kernels pass the name between them and forget it as they like. Each has one other seat, whose disk may be copied and put back at any time.
//
// The census has each kernel saved and then looked through, with all that it takes in afterwards. When every seat has those checkpoints it
// has each saved again, and when they have those too, they forget the entries before them. It then removes the file, unless it was
// seen or has been held since the census began.
//
// Safety: the store has the file while a kernel or a message names it, or a seat that may lead would meet it in a replay.
package census

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// Deaf looks only at the checkpoints.
	Deaf
	// NoOutbox overlooks the messages that a checkpoint has yet to deliver.
	NoOutbox
	// LeadersOnly waits for no other seat.
	LeadersOnly
	// OneCheckpoint does without the second.
	OneCheckpoint
	// KeepsEntries lets an old disk catch up by the entries that the leader still has in memory.
	KeepsEntries
	// OpenHoldsOnly overlooks a hold that has ended during the census.
	OpenHoldsOnly
	// NoFence lets a client look in the store while a removal that has not seen its hold can still be made.
	NoFence
)

// A kernel's history has three parts: before the census's first checkpoint, between the two, and after the second.
type kernel struct {
	names, sends bool
	part         uint8
	// named has a bit for each part in which it has named the file.
	named uint8
	// oldest is the first part of which the leader has entries to send.
	oldest     uint8
	seat, copy disk
}

// A disk has the checkpoint at which one part begins, and entries up to some place in another.
type disk struct{ base, end uint8 }

// The steps of the client.
const (
	idle = iota
	holding
	naming
	done
)

// The steps of the census. Each begins when the last is done on all kernels.
const (
	unbegun = iota
	saving
	spreading
	savingAgain
	spreadingAgain
	removing
	over
)

type state struct {
	kernels        [2]kernel
	client, census uint8
	stored         bool
	// seen is the census's finding. heldSince says that a hold has been open since it began, and fence that a removal can be made.
	seen, heldSince, fence bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	for i := range s.kernels {
		k := &s.kernels[i]
		if k.names {
			k.named |= 1 << k.part
		}
		switch {
		case s.stored:
		case k.names || k.sends:
			return "a kernel names a file that has gone"
		case k.named>>k.seat.base != 0:
			return "a seat cannot replay its log"
		}
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	v.stepClient(x)
	v.stepCensus(x)
	for i := range uint8(2) {
		v.stepKernel(x, i)
	}
}

func (v Variant) stepClient(x *search.Stepper[state]) {
	switch x.From.client {
	case idle:
		x.Try(search.Step{Format: "the client holds the file"}, func(s *state) { s.client, s.heldSince = holding, true })
	case holding:
		x.Try(search.Step{Format: "the client finds or puts the file"}, func(s *state) { s.client, s.stored, s.fence = naming, true, s.fence && v == NoFence })
	case naming:
		x.Try(search.Step{Format: "kernel 0 takes the client's message"}, func(s *state) { s.client = done; v.take(s, 0) })
	case done:
		x.Try(search.Step{Format: "the client lets go"}, func(s *state) { s.client, s.heldSince = idle, s.heldSince && v != OpenHoldsOnly })
	}
}

func (v Variant) take(s *state, i uint8) {
	s.kernels[i].names = true
	s.seen = s.seen || v != Deaf && s.kernels[i].part == 1 && s.census < spreadingAgain
}

func (v Variant) stepKernel(x *search.Stepper[state], i uint8) {
	k := x.From.kernels[i]
	try := func(when bool, format string, act func(*state, *kernel)) {
		if when {
			x.Try(search.Step{Format: format, A: i}, func(s *state) { act(s, &s.kernels[i]) })
		}
	}
	try(k.names, "kernel %d sends the name", func(_ *state, k *kernel) { k.sends = true })
	try(k.names, "kernel %d forgets the name", func(_ *state, k *kernel) { k.names = false })
	try(k.sends, "kernel %d's message commits", func(s *state, k *kernel) { k.sends = false; v.take(s, 1-i) })
	try(true, "kernel %d's seat takes entries", func(_ *state, k *kernel) { k.seat.end = k.part })
	try(true, "kernel %d's seat syncs the checkpoint", func(_ *state, k *kernel) { k.seat = disk{k.part, k.part} })
	try(true, "kernel %d's seat is copied", func(_ *state, k *kernel) { k.copy = k.seat })
	// One that ends any earlier must take the leader's checkpoint before it votes, and loses any recovery.
	try(k.copy.end >= k.oldest, "kernel %d's seat is put back, and catches up by entries", func(s *state, k *kernel) {
		if k.seat = (disk{k.copy.base, k.part}); s.census > unbegun && s.census < removing {
			s.census = over
		}
	})
	try(x.From.census == saving && k.part == 0, "kernel %d is saved", func(s *state, k *kernel) {
		k.part, s.seen = 1, s.seen || k.names || k.sends && v != NoOutbox
	})
	try(x.From.census == savingAgain && k.part < v.lastPart(), "kernel %d is saved again", func(_ *state, k *kernel) { k.part++ })
}

func (v Variant) lastPart() uint8 {
	if v == OneCheckpoint {
		return 1
	}
	return 2
}

func (v Variant) stepCensus(x *search.Stepper[state]) {
	f := x.From
	all := func(is func(kernel) bool) bool { return is(f.kernels[0]) && is(f.kernels[1]) }
	spread := v == LeadersOnly || all(func(k kernel) bool { return k.seat.base == k.part })
	switch {
	case f.census == unbegun:
		x.Try(search.Step{Format: "the census begins"}, func(s *state) { s.census, s.heldSince = saving, s.client != idle })
	case f.census == saving && all(func(k kernel) bool { return k.part == 1 }), f.census == spreading && spread,
		f.census == savingAgain && all(func(k kernel) bool { return k.part == v.lastPart() }):
		x.Try(search.Step{Format: "the census goes on"}, func(s *state) { s.census++ })
	case f.census == spreadingAgain && spread:
		x.Try(search.Step{Format: "the seats forget their old entries, and the census reads the holds"}, func(s *state) {
			if s.census, s.fence = removing, !s.seen && !s.heldSince; v != KeepsEntries {
				s.kernels[0].oldest, s.kernels[1].oldest = v.lastPart(), v.lastPart()
			}
		})
	case f.census == removing:
		x.Try(search.Step{Format: "the census removes the file, if it may"}, func(s *state) { s.census, s.stored = over, s.stored && !s.fence })
	}
}
