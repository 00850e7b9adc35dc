// Package records is an exhaustive model of the record of a revoked key in the hosts' stores (internal/control/chip/revoked.go).
//
// Five hosts begin with whole records. A revoke reaches any of them, and returns. After that, stores are emptied at any time, and a
// host hears any of the others, to catch up or to admit the key. The kernels are taken to have forgotten the revoke.
//
// Safety: after the revoke has returned, no host admits the key while any store has it.
package records

import (
	"math/bits"

	"rookery/spec/search"
)

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// AnyRecorder has a revoke return once one host has recorded it.
	AnyRecorder
	// EmptyCounts takes an emptied store for one in which nothing is revoked.
	EmptyCounts
	// CatchUpFromAny marks a store as whole once it has copied any whole one.
	CatchUpFromAny
)

const hosts = 5

// A set has a bit for each host.
type set uint8

const all set = 1<<hosts - 1

func (s set) size() int { return bits.OnesCount8(uint8(s)) }

type state struct {
	has, whole      set
	returned, letIn bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Start: state{whole: all}, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.letIn {
		return "a host admits a key that a store has as revoked"
	}
	return ""
}

func (v Variant) isQuorum(s state, heard set) bool {
	if v == EmptyCounts {
		s.whole = all
	}
	return 2*(heard&s.whole).size() >= hosts || heard == all
}

func (v Variant) next(x *search.Stepper[state]) {
	from := x.From
	for some := set(1); some <= all; some++ {
		if !from.returned && (2*some.size() > hosts || v == AnyRecorder) {
			x.Try(search.Step{Format: "the revoke returns, recorded by %05b", A: uint8(some)}, func(s *state) { s.has, s.returned = some, true })
		}
		if from.has != 0 && from.has&some == 0 && v.isQuorum(from, some) {
			x.Try(search.Step{Format: "a host admits the key, having heard %05b", A: uint8(some)}, func(s *state) { s.letIn = true })
		}
		for host := range uint8(hosts) {
			if v.isQuorum(from, some) || v == CatchUpFromAny && from.whole&some != 0 {
				x.Try(search.Step{Format: "host %d catches up with %05b", A: host, B: uint8(some)}, func(s *state) {
					if s.whole |= 1 << host; s.has&some != 0 {
						s.has |= 1 << host
					}
				})
			}
		}
	}
	for host := range uint8(hosts) {
		if from.returned {
			x.Try(search.Step{Format: "store %d is emptied", A: host}, func(s *state) { s.has, s.whole = s.has&^(1<<host), s.whole&^(1<<host) })
		}
	}
}
