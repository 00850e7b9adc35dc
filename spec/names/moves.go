package names

import "rookery/spec/search"

// This is a second model, of what a borrower does with names of two shards (internal/kernel/fs, prefix.go and lentmove.go).
//
// Each of two names has a shard of its own, which may lend it, whether it exists or not, with the answer to any call. Two kernels
// make either name, remove it, and rename it to the other. A kernel that has borrowed only the old name takes that loan out of
// use, has the other shard take the file or refuse at once, and then gives the loan back. A rename with no loan is taken as one step,
// once neither name is lent. Safety and progress are as in the first model.

type (
	name  = uint8
	mover struct {
		calling bool
		// has are the names that it has borrowed, and exists those of them that it takes to exist. leaving is a loan that is out of use.
		has, exists, leaving folder
		up, down             [2][4]message
		waiting              [2]kind
	}
	twoShards struct {
		kernels       [kernels]mover
		truth, shards folder
		borrower      [2]uint8
		recalled      folder
		calls         uint8
		wrong         bool
	}
)

const mostMoverCalls = 5

func bit(n name) folder { return 1 << n }

// CheckMoves visits every state of a variant of the second model.
func CheckMoves(v Variant) search.Result {
	return (&search.Model[twoShards]{Next: v.nextMove, Settle: func(s *twoShards) string {
		return (&state{wrong: s.wrong}).violation()
	}}).Check()
}

func (v Variant) nextMove(x *search.Stepper[twoShards]) {
	from := &x.From
	for id := range uint8(kernels) {
		for n := range name(2) {
			k := &from.kernels[id]
			if k.up[n][0].kind != none {
				x.Try(search.Step{Format: "shard %d receives from %d", A: n, B: id}, func(s *twoShards) { s.receiveAtShard(id, n) })
			}
			if k.down[n][0].kind != none {
				x.Try(search.Step{Format: "kernel %d receives from shard %d", A: id, B: n}, func(s *twoShards) { v.hear(&s.kernels[id], n) })
			}
			if k.waiting[n] != none {
				v.serveMove(x, id, n)
			}
		}
	}
	if x.Steps == 0 && (from.kernels[0].calling || from.kernels[1].calling) {
		x.Stuck("a call waits for ever")
	}
	for id := range uint8(kernels) {
		for n := range name(2) {
			for call := create; call <= removeFirst && from.calls < mostMoverCalls && !from.kernels[id].calling; call++ {
				x.Try(search.Step{Format: "kernel %d makes call %d on name %d", A: id, B: uint8(call), C: n}, func(s *twoShards) {
					v.beginMove(s, &s.kernels[id], call, n)
				})
			}
		}
	}
}

// needs are the names that a call on n must know.
func (call kind) needs(n name) folder {
	if call == rename {
		return bit(0) | bit(1)
	}
	return bit(n)
}

func (call kind) applyTo(f folder, n name) folder {
	switch {
	case call == create:
		return f | bit(n)
	case call == rename && f&bit(n) != 0:
		return bit(1 - n)
	}
	return f &^ bit(n)
}

func (s *twoShards) do(call kind, n name, names *folder) {
	s.wrong = s.wrong || (*names^s.truth)&call.needs(n) != 0
	*names, s.truth = call.applyTo(*names, n), call.applyTo(s.truth, n)
}

func (v Variant) beginMove(s *twoShards, k *mover, call kind, n name) {
	s.calls++
	switch {
	case k.has&call.needs(n) == call.needs(n):
		s.do(call, n, &k.exists)
	case call == rename && k.exists&bit(n) != 0:
		if v == ReturnBeforeMove {
			k.exists &^= bit(n)
			k.giveBack(n)
		} else {
			k.has, k.exists, k.leaving = k.has&^bit(n), k.exists&^bit(n), bit(n)
		}
		k.calling = true
		search.Push(k.up[1-n][:], message{kind: arrive})
	default:
		k.giveBack(n)
		k.calling = true
		search.Push(k.up[n][:], message{kind: call})
	}
}

func (k *mover) giveBack(n name) {
	if k.has&bit(n) != 0 {
		search.Push(k.up[n][:], message{giveBack, k.exists & bit(n)})
		k.has, k.exists = k.has&^bit(n), k.exists&^bit(n)
	}
}

func (v Variant) hear(k *mover, n name) {
	m := search.Take(k.down[n][:], 0)
	if m.kind == recall {
		k.giveBack(n)
		return
	}
	if k.calling = false; m.kind == lend {
		k.has, k.exists = k.has|bit(n), k.exists|m.names
	}
	if k.leaving != 0 {
		left := message{kind: giveBack}
		if m.kind == refuse && v != DropRefused {
			left.names = k.leaving
		}
		search.Push(k.up[1-n][:], left)
		k.leaving = 0
	}
}

func (s *twoShards) receiveAtShard(id uint8, n name) {
	if m := search.Take(s.kernels[id].up[n][:], 0); m.kind == giveBack {
		s.shards, s.borrower[n], s.recalled = s.shards&^bit(n)|m.names, 0, s.recalled&^bit(n)
	} else {
		s.kernels[id].waiting[n] = m.kind
	}
}

func (v Variant) serveMove(x *search.Stepper[twoShards], id uint8, n name) {
	from := &x.From
	call, lent := from.kernels[id].waiting[n], false
	reply := func(s *twoShards, m message) {
		s.kernels[id].waiting[n] = none
		search.Push(s.kernels[id].down[n][:], m)
	}
	if call == arrive && v != MoveWaits {
		x.Try(search.Step{Format: "shard %d refuses %d", A: n, B: id}, func(s *twoShards) { reply(s, message{kind: refuse}) })
	}
	for other := range name(2) {
		if call.needs(n)&bit(other) == 0 || from.borrower[other] == 0 {
			continue
		}
		if lent = true; from.recalled&bit(other) == 0 {
			x.Try(search.Step{Format: "shard %d recalls its loan", A: other}, func(s *twoShards) {
				s.recalled |= bit(other)
				search.Push(s.kernels[s.borrower[other]-1].down[other][:], message{kind: recall})
			})
		}
	}
	if lent {
		return
	}
	serve := func(s *twoShards) {
		if call != arrive {
			s.do(call, n, &s.shards)
			return
		}
		names := s.shards | bit(1-n)
		s.do(rename, 1-n, &names)
		s.shards |= bit(n)
	}
	x.Try(search.Step{Format: "shard %d serves %d", A: n, B: id}, func(s *twoShards) { serve(s); reply(s, message{kind: answer}) })
	x.Try(search.Step{Format: "shard %d lends to %d", A: n, B: id}, func(s *twoShards) {
		serve(s)
		s.borrower[n] = id + 1
		reply(s, message{lend, s.shards & bit(n)})
	})
}
