package pages

import "rookery/spec/search"

// With Reserves, the mapping begins as part of a heap's reserve, and allows nothing. A kernel that opens the page before it is
// lent the reserve, and may then open this page too with no message. The home's own record stays as it was until the loan ends.

// A loan is how far a borrower has got.
type loan uint8

const (
	unborrowed loan = iota
	borrowed
	opened
)

func (s *state) reserveSteps(on uint8, x *stepper) {
	if s.left.Reserves > 0 {
		x.Try(search.Step{Format: "k%d opens the page before", A: on}, func(s *state) {
			s.left.Reserves--
			s.ask(message{kind: stepIntoReserve, from: on})
		})
	}
	if s.kernels[on].loan == borrowed {
		x.Try(search.Step{Format: "k%d opens what it has borrowed", A: on}, func(s *state) {
			k := &s.kernels[on]
			k.loan, k.mapping, k.barred, s.wasOpened = opened, owned, false, true
		})
	}
}

// lenderSteps stand for all else that makes the home look: its own threads, a fork, or a reader of /proc.
func (s *state) lenderSteps(x *stepper) {
	if s.borrower != home && !s.calledIn {
		x.Try(search.Step{Format: "the home calls the loan in"}, func(s *state) { s.callIn() })
	}
}

// lendReserve ends a change of the page before, which needed a turn on the arena.
func (s *state) lendReserve(r message) {
	if s.busy() {
		s.parked.push(r)
		return
	}
	if !s.reserved || s.borrower != home || s.mappers&^(1<<r.from) != 0 && s.variant != LendWhatOthersKnow {
		return
	}
	if s.holders == 0 && s.line[0].kind == none && !s.pinned(home) {
		s.deliver(r.from, false)
	}
	s.borrower, s.mappers = r.from, 1<<r.from
	s.countGrant(r.from, message{kind: reserveGrant})
}

// callIn reports whether the reserve is lent, and if so recalls it.
func (s *state) callIn() bool {
	if s.borrower != home && !s.calledIn {
		s.calledIn = true
		s.send(home, s.borrower, message{kind: recallLoan})
	}
	return s.borrower != home
}

// endLoan is the borrower's last word on a loan. What it has opened stays, as an ordinary grant.
func (k *kernel) endLoan() (ended loan) {
	ended, k.loan = k.loan, unborrowed
	return ended
}

func (s *state) takeBack(ended loan) {
	if ended == opened && s.variant != ForgetOpened {
		s.reserved, s.kernels[home].mapping = false, owned
	}
	s.borrower, s.calledIn = home, false
}

// allowed is what the mapping allows, as of the last call to have returned.
func (s *state) allowed() level {
	if s.wasOpened {
		return owned
	}
	return s.kernels[home].mapping
}

func (s *state) misbelief() string {
	for _, k := range s.kernels {
		if k.barred && (s.wasOpened || !s.reserved) {
			return "a kernel takes for a reserve what no longer is one"
		}
	}
	if s.wasOpened && s.borrower == home && s.kernels[home].mapping != owned {
		return "the home does not know what its borrower has opened"
	}
	return ""
}
