// Package names is an exhaustive model of the loan of a name (internal/kernel/fs/loan.go).
//
// Two kernels make "x.new", rename it to "x", and remove either, at a shard that may lend both names to the maker.
// Messages keep their order on each link, and the links are independent.
//
// Safety: whoever serves a call knows what the names stand for. Nothing waits for ever.
//
// Not modelled: grants of names, which a shard recalls before it lends, and a shard that is spread.
package names

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// ServeWhileLent has the shard serve a call with no recall.
	ServeWhileLent
	// LendTakenStem lends though "x" exists.
	LendTakenStem
	// RecallOvertakes sends a recall by a faster way than its loan.
	RecallOvertakes
	// KeepReturned goes on using a loan that has been given back.
	KeepReturned
	// ReturnBeforeMove gives the old name's loan back, with the name gone, as the rename sets out.
	ReturnBeforeMove
	// MoveWaits has the shard of the new name wait for its loan, and not refuse.
	MoveWaits
	// DropRefused gives the old name back as gone though the rename was refused.
	DropRefused
)

const kernels, mostCalls = 2, 6

// A folder has a bit for each name that exists.
type folder uint8

const first, stem folder = 1, 2

type kind uint8

const (
	none kind = iota
	create
	rename
	removeFirst
	removeStem
	answer
	lend
	recall
	giveBack
	arrive // a file whose old name is lent to the sender
	refuse
)

func (call kind) apply(f folder) folder {
	switch {
	case call == create:
		return f | first
	case call == rename && f&first != 0:
		return stem
	case call == removeFirst:
		return f &^ first
	case call == removeStem:
		return f &^ stem
	}
	return f
}

type message struct {
	kind  kind
	names folder
}

type kernel struct {
	calling, borrows bool
	names            folder // of its loan
	up, down         [4]message
	waiting          kind // its call, at the shard
}

type state struct {
	kernels      [kernels]kernel
	truth, shard folder
	// borrower is 0, or a kernel's number plus one.
	borrower, calls uint8
	recalled, wrong bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.wrong {
		return "a call is served by one who does not know the names"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	for id := range uint8(kernels) {
		k := &from.kernels[id]
		if k.up[0].kind != none {
			x.Try(search.Step{Format: "the shard receives from %d", A: id}, func(s *state) { s.receiveAtShard(&s.kernels[id]) })
		}
		for place, m := range k.down {
			if m.kind != none && place == 0 || m.kind == recall && v == RecallOvertakes {
				x.Try(search.Step{Format: "kernel %d receives", A: id}, func(s *state) { v.receive(&s.kernels[id], place) })
			}
		}
		if k.waiting != none {
			v.serve(x, id)
		}
	}
	if x.Steps == 0 && (from.kernels[0].calling || from.kernels[1].calling) {
		x.Stuck("a call waits for ever")
	}
	for id := range uint8(kernels) {
		for call := create; call <= removeStem && from.calls < mostCalls && !from.kernels[id].calling; call++ {
			x.Try(search.Step{Format: "kernel %d makes call %d", A: id, B: uint8(call)}, func(s *state) { v.begin(s, &s.kernels[id], call) })
		}
	}
}

// do serves a call on what somebody takes the names to be.
func (s *state) do(call kind, names *folder) {
	s.wrong = s.wrong || *names != s.truth
	*names, s.truth = call.apply(*names), call.apply(s.truth)
}

func (v Variant) begin(s *state, k *kernel, call kind) {
	if s.calls++; k.borrows && call != create {
		s.do(call, &k.names)
		return
	}
	v.giveBack(k)
	k.calling = true
	search.Push(k.up[:], message{kind: call})
}

func (v Variant) giveBack(k *kernel) {
	if !k.borrows {
		return
	}
	if search.Push(k.up[:], message{giveBack, k.names}); v != KeepReturned {
		k.borrows, k.names = false, 0
	}
}

func (v Variant) serve(x *search.Stepper[state], id uint8) {
	from := &x.From
	call := from.kernels[id].waiting
	if from.borrower != 0 && v != ServeWhileLent {
		if !from.recalled {
			x.Try(search.Step{Format: "the shard recalls its loan"}, func(s *state) {
				s.recalled = true
				search.Push(s.kernels[s.borrower-1].down[:], message{kind: recall})
			})
		}
		return
	}
	reply := func(s *state, with kind) {
		s.do(call, &s.shard)
		s.kernels[id].waiting = none
		search.Push(s.kernels[id].down[:], message{kind: with})
	}
	x.Try(search.Step{Format: "the shard serves %d", A: id}, func(s *state) { reply(s, answer) })
	if call == create && from.borrower == 0 && (from.shard == 0 || from.shard == stem && v == LendTakenStem) {
		x.Try(search.Step{Format: "the shard lends to %d", A: id}, func(s *state) {
			reply(s, lend)
			s.borrower, s.shard = id+1, 0
		})
	}
}

func (v Variant) receive(k *kernel, place int) {
	switch search.Take(k.down[:], place).kind {
	case answer:
		k.calling = false
	case lend:
		k.calling, k.borrows, k.names = false, true, first
	case recall:
		v.giveBack(k)
	}
}

func (s *state) receiveAtShard(k *kernel) {
	if m := search.Take(k.up[:], 0); m.kind == giveBack {
		s.shard, s.borrower, s.recalled = m.names, 0, false
	} else {
		k.waiting = m.kind
	}
}
