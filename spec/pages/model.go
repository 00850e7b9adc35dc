// Package pages is an exhaustive model of pages and mappings (internal/kernel/vm).
//
// Kernel 0 is home to one mapping of one page. Two threads fault on it, guess that they will need it, store to it,
// send remote atomics to it, take up offers of it, sleep on it as a futex, and migrate among three kernels, surrendering
// it as they go. Meanwhile the home unmaps it, maps it anew, protects it or brings it home, and the threads unmap
// and protect it from afar. It may begin as a heap's reserve, which is lent. Messages keep their order on each link, and are otherwise delivered in any
// order. In place of bytes, each copy knows whether it is the latest.
//
// Safety: a page has one owner or only readers, every copy is the latest, no kernel has a mapping that allows
// more than the last change to have returned, or knows a hole or a reserve where the last has mapped, a remote atomic is done only
// on the latest copy and where a store is allowed, and no wake is missed.
// Progress: when no message is left and no thread has a page to use, nothing waits.
//
// steps.go says what may happen. home.go, holder.go, remote_atomic.go and reserve.go say what the kernels then do, under the names
// that vm has in acquire.go, recall.go, handover.go, surrender.go, consign.go, edit.go, reclaim.go, release.go,
// offer.go, vacancy.go, futex.go, arena.go, remote_atomic.go, reserve.go and loan.go. Not modelled:
//   - the time of a hold or a stake, which only delays a recall as a pin does;
//   - ranges of several pages, files, and fork;
//   - forgetting: vm drops an unused line, and the owner epoch of a page whose range is recalled;
//   - a wake from another kernel than the one that changed the word, which reads the word first.
package pages

import (
	"cmp"
	"math/bits"
	"slices"

	"rookery/spec/search"
)

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// CarryPage sends a page along with its thread, and tells the home where it went.
	CarryPage
	// TrustHeldGrant believes a grant that came without bytes, after the page was surrendered.
	TrustHeldGrant
	// NoFence serves requests for a page while its range is being recalled.
	NoFence
	// MapDuringChange grants a mapping while it is being recalled.
	MapDuringChange
	// MappingWaitsForPage sends a mapping only with the page that was asked for at the same time.
	MappingWaitsForPage
	// OnlyMappingHolders does not recall a range from a kernel that has the page and not the mapping.
	OnlyMappingHolders
	// DropAbandonedPage ignores a page that comes back for a request that was abandoned.
	DropAbandonedPage
	// ForgetAbandoned does not start abandoned requests again.
	ForgetAbandoned
	// RecallOvertakes sends recalls of ranges by a faster way than grants, as a tree would.
	RecallOvertakes
	// RecallDoesNotWait answers a recall of the page that has overtaken the page.
	RecallDoesNotWait
	// NoPromises does the same for a recall of the range.
	NoPromises
	// TrustAnySurrender takes a surrender for the listed owner's, though a hand-over has crossed it.
	TrustAnySurrender
	// TrustAnySleep lets a thread sleep after its wake has come by way of a hand-over.
	TrustAnySleep
	// TrustReadersSleep does so only for a reader, whose kernel may yet be about to own the page.
	TrustReadersSleep
	// TrustAnyRelease spares the caller of a change without counting grants.
	TrustAnyRelease
	// ReleaseWhatIsKept drops a read copy after asking to own it.
	ReleaseWhatIsKept
	// StoreToOffered and ChangeWhatIsOffered do not withdraw an offer first.
	StoreToOffered
	ChangeWhatIsOffered
	// KeepHoles maps where a kernel knows a hole.
	KeepHoles
	// KeepPastWithdrawal trusts a promise to keep a copy, though the request has waited for an offer to be withdrawn.
	KeepPastWithdrawal
	// RemoteAtomicOnReadCopy does a remote atomic on the home's copy while others may read theirs.
	RemoteAtomicOnReadCopy
	// RemoteAtomicChecksMappingOnce does not look at the mapping again when the page has come.
	RemoteAtomicChecksMappingOnce
	// AnswerOneRemoteAtomic forgets the remote atomics that have waited with another.
	AnswerOneRemoteAtomic
	// ConsignDuringChange sends a mapping after a thread while it is being recalled.
	ConsignDuringChange
	// ConsignPastFence sends the home's own page after a thread while its range is being recalled.
	ConsignPastFence
	// LendWhatOthersKnow lends a reserve although a third kernel has a copy of its mapping.
	LendWhatOthersKnow
	// MapWhileLent and ChangeWhileLent do not call a reserve in first.
	MapWhileLent
	ChangeWhileLent
	// ForgetOpened takes a reserve back as it was lent.
	ForgetOpened
	// ConsignReserve sends the mapping of a reserve after a thread.
	ConsignReserve
)

const (
	kernels = 3
	threads = 2
	home    = 0
	// nobody stands for the thread that waits for a guess, and firstRemoteAtomic for the one that waits for the home's own request.
	nobody            = threads
	firstRemoteAtomic = threads + 1
)

// Bounds says how many of each there may be in one run.
type Bounds struct {
	Asks, Moves, Changes, Offers, Sleeps, RemoteAtomics uint8
	// Consigns are moves too. After those of Moves only the page follows, and never from its home. After
	// these the mapping does as well, from anywhere.
	Consigns uint8
	// Reserves are steps into the reserve, from afar, that end just before the page.
	Reserves uint8
	// Together starts both threads on one kernel, which saves a move.
	Together bool
}

// A level is what may be done with a page, or what a mapping allows.
type level uint8

const (
	absent level = iota
	shared
	owned
)

// A set holds kernels or threads, one bit each.
type set uint8

func (s set) has(k uint8) bool { return s>>k&1 != 0 }
func (s set) first() uint8     { return uint8(bits.TrailingZeros8(uint8(s))) }

type change uint8

const (
	unchanging change = iota
	unmap
	replace
	protect
	bringHome
)

type kind uint8

const (
	none kind = iota
	fetchMapping
	mappingGrant
	refusal
	acquire
	pageGrant
	recallPage
	pageRecalled
	recallRange
	returnedPage
	rangeRecalled
	surrender
	handOff
	carried
	handOver
	edit
	askOffer
	offerGrant
	withdrawOffer
	recallOffer
	takenUp
	sleep
	wake
	remoteAtomic
	remoteAtomicDone
	stepIntoReserve
	reserveGrant
	recallLoan
	loanEnded
)

// A message is also how a request is kept while it waits at the home.
type message struct {
	kind kind
	// from is the kernel that asked, and who its thread.
	from, who uint8
	// level is what is asked for or granted, or what a recall lets the holder keep.
	level level
	// mapping goes with a page only in a wrong variant.
	mapping       level
	bytes, latest bool
	// abandoned marks a recall of the page, or its answer, that no request waits for any more.
	abandoned bool
	change    change
	// ownerEpoch is the one that is granted, recalled or ended, and next the one that a hand-over begins.
	ownerEpoch, next uint8
	urgent           bool
	// keeps says that the asker has a read copy, so that the grant needs no bytes.
	keeps     bool
	taken     bool // an offer
	wakes     bool // a remote atomic has changed the word of a futex
	consigned bool // a surrender
	// A change may be released, by a caller that had received so many grants.
	released bool
	received uint8
	// ended is a loan that goes back with the message.
	ended loan
}

// A queue holds messages oldest first.
type queue [8]message

func (q *queue) push(m message)         { search.Push(q[:], m) }
func (q *queue) take(place int) message { return search.Take(q[:], place) }

type thread struct {
	on uint8
	// pinning says that it has been granted the page and has not run since.
	flying, waiting, pinning bool
	onRemoteAtomic           bool
}

type kernel struct {
	mapping, page        level
	latest               bool
	ownerEpoch, received uint8
	hole, kept, taken    bool
	offer                message
	// barred is a copy of the mapping of a reserve.
	barred bool
	loan   loan
	// What waits for the page, or for a pin.
	recall, rangeRecall message
	passing             queue
}

// A sleeper is how far the one request to sleep has got.
type sleeper uint8

const (
	awake   sleeper = iota
	checked         // and the request is on its way
	changed         // and another kernel has since stored, and sent a wake
	lost
)

type state struct {
	variant Variant
	left    Bounds
	links   [kernels][kernels]queue
	threads [threads]thread
	kernels [kernels]kernel

	// At the home: the page's line,
	holders, passers, unanswered set
	ownerEpoch, soundFrom        uint8
	exclusive, recalling         bool
	line                         queue
	// the mapping's holders, and the change in progress with its fence and those that wait for it.
	mappers, fence set
	change         change
	asked          message
	raised         bool
	parked         queue
	granted        [kernels]uint8
	// Those who may have an offer, or know a hole.
	offered, vacancy set
	withdrawing      bool
	// The threads whose remote atomics wait for the page, and whether the next are to be declined.
	remoteAtomics set
	declining     bool
	// Whether the home takes the mapping for a reserve, who has borrowed that if not the home, and whether it has been called in.
	reserved, calledIn bool
	borrower           uint8

	wasOpened bool // by a borrower, since the last change of the mapping

	sleeper  sleeper
	sleepsOn uint8
	missed   bool // a wake has come before the sleep that it was meant for

	trespassed bool // a remote atomic has been done where a store could not have been
}

// Check visits every state of a variant, to see whether it is safe and makes progress.
func Check(v Variant, b Bounds) search.Result {
	start := state{variant: v, left: b, threads: [threads]thread{{on: 1}, {on: 2}}}
	if b.Together {
		start.threads[1].on = 1
	}
	start.kernels[home] = kernel{mapping: owned, page: owned, latest: true}
	if start.reserved = b.Reserves > 0; start.reserved {
		start.kernels[home].mapping = absent
	}
	settle := func(s *state) string {
		s.drain()
		return s.violation()
	}
	return (&search.Model[state]{Start: start, Next: next, Settle: settle}).Check()
}

func (s *state) send(from, to uint8, m message) { s.links[from][to].push(m) }

// eachMessage visits all that are on a link.
func (s *state) eachMessage(visit func(*message)) {
	for from := range s.links {
		for to := range s.links[from] {
			q := &s.links[from][to]
			for i := 0; i < len(q) && q[i].kind != none; i++ {
				visit(&q[i])
			}
		}
	}
}

// write makes one kernel's copy the only one that is the latest.
func (s *state) write(on uint8) {
	s.eachMessage(func(m *message) { m.latest = false })
	for k := range s.kernels {
		s.kernels[k].latest, s.kernels[k].offer.latest = k == int(on), false
	}
}

func (s *state) violation() string {
	if s.sleeper == lost {
		return "a thread sleeps after its wake"
	}
	if s.trespassed {
		return "a remote atomic has changed a copy that is not the latest, or that its mapping does not allow"
	}
	copies, owners := 0, 0
	for i := range s.kernels {
		switch k := &s.kernels[i]; {
		case k.mapping > s.allowed():
			return "a mapping has outlived the change that took it away"
		case k.hole && s.kernels[home].mapping != absent && s.change != unmap:
			return "a kernel knows a hole where something is mapped"
		case k.page != absent && !k.latest:
			return "a kernel may read a copy that is not the latest"
		case k.page == owned:
			owners, copies = owners+1, copies+1
		case k.page == shared:
			copies++
		}
	}
	if owners > 0 && copies > 1 {
		return "a kernel owns the page, and another has a copy"
	}
	return cmp.Or(s.misbelief(), s.misstated())
}

// misstated checks what vm/directory.go asserts of each state of a line, so that no race can set off those assertions.
func (s *state) misstated() string {
	own := s.kernels[home].page
	switch {
	case s.fenced():
		if s.holders != 0 {
			return "a holder is listed while the page is Fenced"
		}
	case s.exclusive:
		if s.holders == 0 || s.holders&(s.holders-1) != 0 || own != absent || s.offered != 0 {
			return "a page that is Modified or Forwarding has not one holder and no other copy"
		}
	case s.passers != 0:
		return "a page has passers, and is not Forwarding"
	case own == absent || own == owned && s.holders != 0:
		return "a page is neither Local nor Shared"
	}
	return ""
}

func (s *state) unfinished() bool {
	return s.busy() || s.line[0].kind != none ||
		slices.ContainsFunc(s.threads[:], func(t thread) bool { return t.flying || t.waiting })
}
