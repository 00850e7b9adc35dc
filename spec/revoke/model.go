// Package revoke is an exhaustive model of revoking capabilities (internal/kernel/caps).
//
// Kernel 0 is home to a chain: a root, its child B, and B's child C. Two threads have both mapped.
// They migrate among three kernels, and fetch a grant when they need one that their kernel lacks.
// Meanwhile the root is revoked twice and B once, and B may be closed. Messages keep their order
// on each link, and are otherwise delivered in any order.
//
// Safety: once a revoke has returned, no thread is on a kernel where it could use a descendant.
// Progress: when nothing more can happen, every revoke has returned and no thread waits.
//
// It follows revoke.go and grant.go. Not modelled: calls and locks that a revoke must end, deriving while it runs,
// the grant that comes with an mmap, and the TLB, which a recall empties.
package revoke

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// SkipHolder lists a kernel only when it has acknowledged its grant, so a recall can miss it.
	SkipHolder
	// CarryRight lets a thread take its kernel's grants along.
	CarryRight
	// AcknowledgedTransfer is CarryRight with the remedy that Barrelfish's notes refute: every kernel
	// is recalled, and a sender holds its answer back until the thread has been acknowledged.
	AcknowledgedTransfer
	// GrantWhileRecalling refuses grants only once the recalls have been answered.
	GrantWhileRecalling
	// ReturnEarly lets a revoke ignore what another has marked and not yet recalled.
	ReturnEarly
	// RecallOvertakes sends recalls by a faster way than grants.
	RecallOvertakes
	// OrphanChildren forgets the children of a capability that is closed.
	OrphanChildren
)

const (
	kernels = 3
	threads = 2
	revokes = 3
	home    = 0
	// moves is how many migrations there are in all.
	moves = 2
)

// A set holds capabilities, kernels or revokes, one bit each.
type set uint8

const capB, capC set = 1, 2

// below is what each revoke must destroy.
var below = [revokes]set{capB | capC, capC, capB | capC}

type kind uint8

const (
	none kind = iota
	fetch
	grant
	granted
	refuse
	recall
	recalled
	handOff
	arrived
)

type message struct {
	kind kind
	who  uint8 // a thread or a revoke
	caps set
}

// A link holds its messages oldest first.
type link [6]message

type thread struct {
	on              uint8
	flying, waiting bool
	refused         set // it asks no more for these
}

type revoke struct {
	begun, returned bool
	owes            set // what it has promised to destroy
	marked          set // what it was the first to mark
	unanswered      set // kernels
}

type state struct {
	links   [kernels][kernels]link
	threads [threads]thread
	grants  [kernels]set
	moved   uint8
	sending [kernels]uint8 // hand-offs that have not been acknowledged

	// At the home:
	listed  [kernels]set
	revokes [revokes]revoke
	closedB bool
}

// Check visits every state of a variant, to see whether it is safe and makes progress.
func Check(v Variant) search.Result {
	start := state{threads: [threads]thread{{on: 1}, {on: 2}}}
	settle := func(s *state) string {
		s.finishRevokes(v)
		return s.violation()
	}
	return (&search.Model[state]{Start: start, Next: model{v}.next, Settle: settle}).Check()
}
