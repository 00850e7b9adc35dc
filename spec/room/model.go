// Package room is an exhaustive model of the claims that seats make on their disks (internal/replication/replica/berth.go and pledge.go).
//
// Each of two hosts leads one kernel, and has a backup of the other's that every quorum needs. Their disks have any sizes. A log grows for ever,
// unless its machine is told to shrink. A leader may once try to save a heap, which then takes room on both disks. A seat claims, looks and writes
// in three steps, and a frame takes any time. There are no faults, and none of the margins that the code keeps.
//
// Safety: every disk always has the room to write its logs again, as a restart does, and to take the checkpoints that it is owed.
// Progress: a log that can grow no more has its machine told, and no claim outlasts the checkpoint that it was for.
package room

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// LeaderClaimsAlone has a backup take any entry that its leader had room for.
	LeaderClaimsAlone
	// StarveInSilence has a backup refuse entries and not say so.
	StarveInSilence
	// SaveUnasked has a leader look only at its own disk before it saves.
	SaveUnasked
	// PledgeUnclaimed has a backup say that it has room, and keep none.
	PledgeUnclaimed
	// KeepPledges has a leader that was refused keep what it has claimed.
	KeepPledges
)

const (
	hosts       = 2
	heap        = 3
	largestDisk = 10
	// An entry takes room twice: in the log, and when that is written again.
	entry = 2
)

// A stage is how far a seat has got with a write.
type stage uint8

const (
	idle stage = iota
	claimed
	granted
	refused
	written
)

type seat struct {
	log, chain uint8
	// entry is for the log's next, and checkpoint for the heap.
	entry, checkpoint stage
	// owed is what it has claimed for the heap.
	owed uint8
}

type state struct {
	disk [hosts]uint8
	// seats is by kernel and host. Kernel k leads on host k.
	seats [hosts][hosts]seat
	// starved says that word of a refusal has reached the leader, and shrunk that the machine has been told.
	starved, shrunk [hosts]bool
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	for h, size := range s.disk {
		var need uint8
		for k := range s.seats {
			t := &s.seats[k][h]
			if need += entry * t.log; s.seats[k][k].chain > 0 {
				need += heap
			}
		}
		if need > size {
			return "a disk cannot write its logs again, or take a checkpoint that has been made"
		}
	}
	return ""
}

// fits reports whether a disk has room for its claims, and so much more.
func (s *state) fits(h, more uint8) bool {
	for k := range s.seats {
		t := &s.seats[k][h]
		if more += entry*t.log + t.chain + t.owed; t.entry == claimed || t.entry == granted {
			more += entry
		}
	}
	return more <= s.disk[h]
}

func verdict(fits bool) stage {
	if fits {
		return granted
	}
	return refused
}

func (v Variant) next(x *search.Stepper[state]) {
	if x.From.disk[0] == 0 {
		for a := range uint8(largestDisk) {
			for b := range a + 1 {
				x.Try(search.Step{Format: "the disks have %d and %d", A: a + 1, B: b + 1}, func(s *state) { s.disk = [hosts]uint8{a + 1, b + 1} })
			}
		}
		return
	}
	for k := range uint8(hosts) {
		if !x.From.shrunk[k] {
			v.grow(x, k, k)
			v.grow(x, k, 1-k)
			v.shrink(x, k)
		}
		v.save(x, k)
	}
	if s := &x.From; x.Steps == 0 && (!s.shrunk[0] || !s.shrunk[1]) {
		x.Stuck("a log stands still, and its machine is never told")
	} else if x.Steps == 0 && s.seats[0][0].owed+s.seats[0][1].owed+s.seats[1][0].owed+s.seats[1][1].owed > 0 {
		x.Stuck("room stays claimed for a checkpoint that will not come")
	}
}

// grow takes a seat's next entry further. A leader makes one when the last has committed.
func (v Variant) grow(x *search.Stepper[state], k, h uint8) {
	logs := &x.From.seats[k]
	try := func(format string, act func(*state, *seat)) {
		x.Try(search.Step{Format: "kernel %d on host %d " + format, A: k, B: h}, func(s *state) { act(s, &s.seats[k][h]) })
	}
	switch at := logs[h].entry; {
	case at == granted:
		try("writes an entry", func(_ *state, t *seat) { t.log, t.entry = t.log+1, idle })
	case at == claimed:
		try("looks at its disk", func(s *state, t *seat) { t.entry = verdict(s.fits(h, 0)) })
	case at == refused && !x.From.fits(h, entry), (logs[k].log == logs[1-k].log) != (h == k):
	case v == LeaderClaimsAlone && h != k:
		try("takes an entry", func(_ *state, t *seat) { t.entry = granted })
	default:
		try("claims room for an entry", func(_ *state, t *seat) { t.entry = claimed })
	}
}

func (v Variant) shrink(x *search.Stepper[state], k uint8) {
	from := &x.From
	if from.seats[k][1-k].entry == refused && !from.starved[k] && v != StarveInSilence {
		x.Try(search.Step{Format: "kernel %d hears that its backup starves", A: k}, func(s *state) { s.starved[k] = true })
	}
	if from.starved[k] || from.seats[k][k].entry == refused {
		x.Try(search.Step{Format: "kernel %d is told to shrink, and its log is cut", A: k}, func(s *state) {
			s.shrunk[k] = true
			for h := range s.seats[k] {
				s.seats[k][h].log, s.seats[k][h].entry = 0, idle
			}
		})
	}
}

// save takes the heap's checkpoint further.
func (v Variant) save(x *search.Stepper[state], k uint8) {
	leader, backup := x.From.seats[k][k], x.From.seats[k][1-k]
	for h, t := range x.From.seats[k] {
		h := uint8(h)
		try := func(format string, act func(*state, *seat)) {
			x.Try(search.Step{Format: "kernel %d on host %d " + format, A: k, B: h}, func(s *state) { act(s, &s.seats[k][h]) })
		}
		switch anyRefused := leader.checkpoint == refused || backup.checkpoint == refused; {
		case t.checkpoint == idle && h != k && v == SaveUnasked:
			try("is not asked", func(_ *state, t *seat) { t.checkpoint = granted })
		case t.checkpoint == idle:
			try("claims room for the heap", func(_ *state, t *seat) { t.checkpoint, t.owed = claimed, heap })
		case t.checkpoint == claimed:
			try("looks whether the heap fits", func(s *state, t *seat) {
				if t.checkpoint = verdict(s.fits(h, 0)); t.checkpoint == refused || v == PledgeUnclaimed && h != k {
					t.owed = 0
				}
			})
		case anyRefused && t.owed > 0 && v != KeepPledges:
			try("gives its claim up", func(_ *state, t *seat) { t.owed = 0 })
		case t.checkpoint == granted && (h == k && backup.checkpoint == granted || leader.checkpoint == written):
			try("writes the heap", func(_ *state, t *seat) { t.checkpoint, t.chain, t.owed = written, heap, 0 })
		}
	}
}
