// Package stores is an exhaustive model of the right to store to a mapped file (internal/kernel/vm/dirty.go and fs/stores.go).
//
// The file's home grants its one page to either of two kernels, which store to it, while stats collect the time of the last store.
// A kernel forgets the file when it loses the page. Messages keep their order on each link, and the links are independent.
//
// Safety: a stat shows every store that was made before it began, also if it asks nobody because the file is not Storing. Nothing waits for ever.
//
// Not modelled: stores on the home itself, and clean pages: every store here notes its time, as the first after each stat does.
package stores

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// PageUnprotected grants a page of a protected file with no word of that.
	PageUnprotected
	// StorerUnlisted grants a page of a file that is not protected, and does not list its owner as a storer.
	StorerUnlisted
	// TimeLeftBehind sends a page home without the time of its last store.
	TimeLeftBehind
	// UnprotectMidStat lets stores go on while a stat is collecting.
	UnprotectMidStat
)

const kernels, mostStores, mostStats, mostAsks = 2, 3, 2, 3

type kind uint8

const (
	none kind = iota
	acquire
	grantPage
	grantProtected
	recall
	returned
	unprotect
	grantStores
	protect
	protected
)

// A time counts the stores.
type message struct {
	kind kind
	time uint8
}

type kernel struct {
	owns, protected, asking bool
	storedAt                uint8
	up, down                [4]message

	// The rest is at the home.
	storer, wantsPage, wantsStores, collecting bool
}

type state struct {
	kernels             [kernels]kernel
	stores, stats, asks uint8
	// owner is 0, or a kernel's number plus one.
	owner                     uint8
	recalled                  bool
	storing, protected, stale bool
	storedAt, mtime           uint8
	// A stat under way must show due.
	inStat bool
	due    uint8
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Start: state{storing: true}, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.stale {
		return "a stat misses a store that came before it"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from, waiting := &x.From, x.From.inStat
	for id := range uint8(kernels) {
		k := &from.kernels[id]
		waiting = waiting || k.asking
		if k.up[0].kind != none {
			x.Try(search.Step{Format: "the home receives from %d", A: id}, func(s *state) { s.receiveAtHome(&s.kernels[id]) })
		}
		if k.down[0].kind != none {
			x.Try(search.Step{Format: "kernel %d receives", A: id}, func(s *state) { v.receive(&s.kernels[id]) })
		}
		if k.wantsPage && !from.recalled {
			x.Try(search.Step{Format: "the home serves %d's request for the page", A: id}, func(s *state) { v.servePage(s, id) })
		}
		if k.wantsStores && (!from.inStat || v == UnprotectMidStat) {
			x.Try(search.Step{Format: "the home lets %d store", A: id}, func(s *state) {
				k := &s.kernels[id]
				s.storing, s.protected, k.storer, k.wantsStores = true, false, true, false
				search.Push(k.down[:], message{kind: grantStores})
			})
		}
	}
	if from.inStat && !from.kernels[0].collecting && !from.kernels[1].collecting {
		x.Try(search.Step{Format: "the stat ends"}, func(s *state) {
			s.mtime, s.storedAt, s.storing, s.inStat = max(s.mtime, s.storedAt), 0, false, false
			s.stale, s.due = s.mtime < s.due, 0
		})
	}
	if x.Steps == 0 && waiting {
		x.Stuck("a store or a stat waits for ever")
	}
	for id := range uint8(kernels) {
		if k := &from.kernels[id]; !k.asking && from.stores < mostStores && (k.owns || from.asks < mostAsks) {
			x.Try(search.Step{Format: "kernel %d stores, or asks to", A: id}, func(s *state) { s.store(&s.kernels[id]) })
		}
	}
	if !from.inStat && from.stats < mostStats {
		x.Try(search.Step{Format: "a stat begins"}, (*state).beginStat)
	}
}

func (s *state) store(k *kernel) {
	switch k.asking = !k.owns || k.protected; {
	case !k.owns:
		s.asks++
		search.Push(k.up[:], message{kind: acquire})
	case k.protected:
		search.Push(k.up[:], message{kind: unprotect})
	default:
		s.stores++
		k.storedAt = s.stores
	}
}

func (s *state) beginStat() {
	if s.stats++; !s.storing {
		s.stale = s.mtime < s.stores
		return
	}
	s.inStat, s.due, s.protected = true, s.stores, true
	for id := range s.kernels {
		if k := &s.kernels[id]; k.storer {
			k.storer, k.collecting = false, true
			search.Push(k.down[:], message{kind: protect})
		}
	}
}

func (v Variant) servePage(s *state, id uint8) {
	if s.owner != 0 {
		s.recalled = true
		search.Push(s.kernels[s.owner-1].down[:], message{kind: recall})
		return
	}
	k, grant := &s.kernels[id], grantPage
	if s.protected && v != PageUnprotected {
		grant = grantProtected
	}
	s.owner, k.wantsPage, k.storer = id+1, false, k.storer || !s.protected && v != StorerUnlisted
	search.Push(k.down[:], message{kind: grant})
}

func (v Variant) receive(k *kernel) {
	switch m := search.Take(k.down[:], 0); m.kind {
	case grantPage, grantProtected:
		k.owns, k.protected, k.asking = true, m.kind == grantProtected, false
	case grantStores:
		k.protected, k.asking = false, false
	case recall:
		if v == TimeLeftBehind {
			k.storedAt = 0
		}
		search.Push(k.up[:], message{returned, k.storedAt})
		k.owns, k.storedAt = false, 0
	case protect:
		search.Push(k.up[:], message{protected, k.storedAt})
		k.protected, k.storedAt = true, 0
	}
}

func (s *state) receiveAtHome(k *kernel) {
	m := search.Take(k.up[:], 0)
	switch s.storedAt = max(s.storedAt, m.time); m.kind {
	case acquire:
		k.wantsPage = true
	case unprotect:
		k.wantsStores = true
	case returned:
		s.owner, s.recalled = 0, false
	case protected:
		k.collecting = false
	}
}
