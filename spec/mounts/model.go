// Package mounts is an exhaustive model of the uses of a mount (internal/kernel/fs/mount_use.go and mount_home.go).
//
// The home of a namespace grants a table with one mount to two kernels, whose walks go on with it after it is recalled, and end
// in an open. The home unmounts it, lazily or not. Messages keep their order on each link, and the links are independent.
//
// Safety: no file is open on a mount that has been freed. One that has been unmounted is freed once all its files are closed.
//
// Not modelled: uses on the home itself, pivots, and remounts, which take the same census of writers.
package mounts

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// TrustOldTable lets a walk open by the table with which it began.
	TrustOldTable
	// CountWithoutRecall takes the census while the table is still granted.
	CountWithoutRecall
	// AwaitNothing tells the home of no close.
	AwaitNothing
)

const kernels, mostWalks, mostUnmounts = 2, 3, 2

type message uint8

const (
	none message = iota
	fetch
	grantMounted
	grantUnmounted
	recall
	recalled
	count
	used
	unused
	sweep
)

// An edit is what has its turn at the home.
type edit uint8

const (
	noEdit edit = iota
	unmounting
	detaching
	sweeping
)

type kernel struct {
	table                      message // the grant that it has, or none
	fetching, walking, awaited bool
	open                       uint8
	up, down                   [4]message

	// The rest is at the home.
	wantsTable, visitor, asked bool
}

type state struct {
	kernels                 [kernels]kernel
	walks, unmounts, sweeps uint8
	edit                    edit
	counting, busy          bool
	unmounted, freed        bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) inUse() bool { return s.kernels[0].open+s.kernels[1].open > 0 }

func (s *state) violation() string {
	if s.freed && s.inUse() {
		return "a file is open on a mount that has been freed"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	from := &x.From
	for id := range uint8(kernels) {
		v.stepKernel(x, id)
	}
	if from.edit != noEdit && !from.kernels[0].asked && !from.kernels[1].asked {
		x.Try(search.Step{Format: "the home has all its answers"}, (*state).advance)
	}
	if from.edit == noEdit && from.sweeps > 0 {
		x.Try(search.Step{Format: "a sweep begins"}, func(s *state) { s.sweeps--; v.begin(s, sweeping) })
	}
	if x.Steps == 0 && from.unmounted && !from.freed {
		x.Stuck("a mount that nobody uses is never freed")
	}
	for id := range uint8(kernels) {
		if k := &from.kernels[id]; !k.walking && !k.fetching && k.table != grantUnmounted && from.walks < mostWalks {
			x.Try(search.Step{Format: "kernel %d begins a walk", A: id}, func(s *state) { s.walks++; s.kernels[id].walk() })
		}
	}
	if from.edit == noEdit && !from.unmounted && from.unmounts < mostUnmounts {
		x.Try(search.Step{Format: "an unmount begins"}, func(s *state) { s.unmounts++; v.begin(s, unmounting) })
		x.Try(search.Step{Format: "a lazy unmount begins"}, func(s *state) { s.unmounts++; v.begin(s, detaching) })
	}
}

func (v Variant) stepKernel(x *search.Stepper[state], id uint8) {
	k := &x.From.kernels[id]
	if k.up[0] != none {
		x.Try(search.Step{Format: "the home receives from %d", A: id}, func(s *state) { s.receiveAtHome(&s.kernels[id]) })
	}
	if k.down[0] != none {
		x.Try(search.Step{Format: "kernel %d receives", A: id}, func(s *state) { v.receive(&s.kernels[id]) })
	}
	if k.wantsTable && x.From.edit == noEdit {
		x.Try(search.Step{Format: "the home grants the table to %d", A: id}, func(s *state) { s.grant(&s.kernels[id]) })
	}
	if k.walking && !k.fetching {
		x.Try(search.Step{Format: "the walk of %d reaches its file", A: id}, func(s *state) { v.secure(&s.kernels[id]) })
	}
	if k.open > 0 {
		x.Try(search.Step{Format: "kernel %d closes a file", A: id}, func(s *state) { s.kernels[id].close() })
	}
}

func (k *kernel) walk() {
	if k.walking, k.fetching = true, k.table == none; k.fetching {
		search.Push(k.up[:], fetch)
	}
}

func (v Variant) secure(k *kernel) {
	if k.table == grantMounted || v == TrustOldTable {
		k.walking, k.open = false, k.open+1
	} else {
		k.walk()
	}
}

func (k *kernel) close() {
	if k.open--; k.open == 0 && k.awaited {
		k.awaited = false
		search.Push(k.up[:], sweep)
	}
}

func (v Variant) receive(k *kernel) {
	switch m := search.Take(k.down[:], 0); {
	case m == recall:
		k.table = none
		search.Push(k.up[:], recalled)
	case m == count && k.open > 0:
		k.awaited = v != AwaitNothing
		search.Push(k.up[:], used)
	case m == count:
		search.Push(k.up[:], unused)
	default:
		k.table, k.fetching, k.walking = m, false, m == grantMounted
	}
}

func (s *state) grant(k *kernel) {
	if k.wantsTable, k.visitor = false, true; s.unmounted {
		search.Push(k.down[:], grantUnmounted)
	} else {
		search.Push(k.down[:], grantMounted)
	}
}

func (v Variant) begin(s *state, e edit) {
	if s.edit = e; v != CountWithoutRecall {
		s.askVisitors(recall)
	}
}

func (s *state) askVisitors(question message) {
	for id := range s.kernels {
		if k := &s.kernels[id]; k.visitor {
			k.asked = true
			search.Push(k.down[:], question)
		}
	}
}

// advance goes from the recall to the census, and from that to the verdict.
func (s *state) advance() {
	if s.counting = !s.counting; s.counting {
		s.askVisitors(count)
		return
	}
	s.unmounted = s.unmounted || s.edit == detaching || s.edit == unmounting && !s.busy
	s.freed = s.freed || s.unmounted && !s.busy
	s.edit, s.busy = noEdit, false
}

func (s *state) receiveAtHome(k *kernel) {
	switch m := search.Take(k.up[:], 0); m {
	case fetch:
		k.wantsTable = true
	case sweep:
		s.sweeps++
	default:
		k.asked, s.busy = false, s.busy || m == used
	}
}
