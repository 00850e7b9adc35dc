// Package chunks is an exhaustive model of the chunks of one seat (internal/replication/snapshot/chunks.go).
//
// A kernel's committed history is fixed: each window makes one chunk, and drops the one made two windows before. A seat's log is
// reduced to the checkpoint that it begins with. ../recovery and ../stable check the entries, and rest on what is checked here: that a disk
// needs no other to be replayed. So does a copy of it from any moment, which is why one seat is enough.
//
// The seat runs an engine from its checkpoint, saves it, pulls a later checkpoint from a leader, and may lose power at any step.
// A move to a later checkpoint is synced some time afterwards, and until then the old log may come back.
//
// Safety: each log that a loss of power could leave has all its chunks synced, and no engine lacks a chunk that it may read.
// A seat at rest has no chunk but its checkpoint's.
package chunks

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// NamedUnsynced lets a log name a checkpoint whose chunks are only written.
	NamedUnsynced
	// FreedBeforeSync frees the old checkpoint's chunks as soon as the new log is written.
	FreedBeforeSync
	// FreedAtDrop frees a chunk as soon as the kernel drops it.
	FreedAtDrop
	// EngineHoldsNothing frees whatever no checkpoint names.
	EngineHoldsNothing
	// TrustsNames takes each file that a restart finds for whole.
	TrustsNames
)

const windows = 5

// A set has a bit for each chunk.
type set uint8

// liveAt is the chunks that the kernel has after a window.
func liveAt(window uint8) set { return set(3<<window) >> 2 }

// none is the window of an engine or an offer that there is not.
const none = 255

type state struct {
	// The disk has files, of which some are whole, and some of those synced.
	files, whole, synced set
	// base is the log's checkpoint, and durable the earliest that a loss of power could bring back.
	base, durable uint8

	// The rest is in memory. The seat takes the chunks in known for whole, and removes none in kept.
	known, kept set
	// engine is the last window that it has run, and saved its last checkpoint. offer is the checkpoint that is being pulled.
	engine, saved, offer uint8
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	return (&search.Model[state]{Start: state{engine: none, offer: none}, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	if s.engine != none && liveAt(s.engine)&^s.whole != 0 {
		return "an engine lacks a chunk"
	}
	if (liveAt(s.base)|liveAt(s.durable))&^s.synced != 0 {
		return "a loss of power could leave a log without its chunks"
	}
	return ""
}

func (v Variant) garbage(s *state) set {
	if s.engine == none || v == EngineHoldsNothing {
		return s.files &^ s.kept
	}
	return s.files &^ s.kept &^ liveAt(s.engine) &^ liveAt(s.saved)
}

func (s *state) needed() set {
	if s.offer == none {
		return liveAt(s.base)
	}
	return liveAt(s.base) | liveAt(s.offer)
}

func (s *state) write(chunks set) {
	chunks &^= s.known
	s.files, s.whole, s.known = s.files|chunks, s.whole|chunks, s.known|chunks
}

func (s *state) remove(chunks set) {
	s.files, s.whole, s.synced, s.known = s.files&^chunks, s.whole&^chunks, s.synced&^chunks, s.known&^chunks
}

func (v Variant) next(x *search.Stepper[state]) {
	f := x.From
	v.stepEngine(x)
	v.stepLog(x)
	for i := range uint8(windows) {
		chunk := set(1) << i
		if f.offer != none && liveAt(f.offer)&^f.known&chunk != 0 {
			x.Try(search.Step{Format: "chunk %d is pulled", A: i}, func(s *state) { s.write(chunk) })
		}
		if f.whole&^f.synced&chunk != 0 {
			x.Try(search.Step{Format: "chunk %d is synced", A: i}, func(s *state) { s.synced |= chunk })
		}
		if v.garbage(&f)&chunk != 0 {
			x.Try(search.Step{Format: "chunk %d is removed", A: i}, func(s *state) { s.remove(chunk) })
		}
	}
	for _, base := range []uint8{f.durable, f.base} {
		x.Try(search.Step{Format: "the power fails, and leaves the log of checkpoint %d", A: base}, func(s *state) {
			*s = state{files: f.files, whole: f.synced, synced: f.synced, base: base, durable: base, known: liveAt(base), kept: f.files, engine: none, offer: none}
			if v == TrustsNames {
				s.known = s.files
			}
		})
	}
	if atRest := f.engine == none && f.offer == none && f.kept == f.needed() && v.garbage(&f) == 0; atRest && f.files != liveAt(f.base) {
		x.Stuck("a chunk is never freed")
	}
}

func (v Variant) stepEngine(x *search.Stepper[state]) {
	f := x.From
	if f.engine == none {
		x.Try(search.Step{Format: "an engine loads checkpoint %d", A: f.base}, func(s *state) { s.engine, s.saved = s.base, s.base })
		return
	}
	x.Try(search.Step{Format: "the engine is dropped"}, func(s *state) { s.engine, s.saved = none, 0 })
	x.Try(search.Step{Format: "the engine saves window %d", A: f.engine}, func(s *state) { s.saved = s.engine })
	if f.engine < windows {
		x.Try(search.Step{Format: "the engine runs window %d", A: f.engine + 1}, func(s *state) {
			s.engine++
			s.write(liveAt(s.engine) &^ liveAt(f.engine))
			if v == FreedAtDrop {
				s.remove(liveAt(f.engine) &^ liveAt(s.engine))
			}
		})
	}
}

func (v Variant) stepLog(x *search.Stepper[state]) {
	f := x.From
	for k := f.base + 1; k <= windows; k++ {
		x.Try(search.Step{Format: "checkpoint %d is offered", A: k}, func(s *state) { s.offer, s.kept = k, s.kept|liveAt(k) })
		// A file that is taken for whole can be synced, whatever is in it.
		isSynced := liveAt(k)&f.whole&^f.synced == 0 || v == NamedUnsynced
		if (k == f.offer || k == f.saved) && liveAt(k)&^f.known == 0 && isSynced {
			x.Try(search.Step{Format: "the log moves to checkpoint %d", A: k}, func(s *state) { s.base, s.offer, s.kept = k, none, s.kept|liveAt(k) })
		}
	}
	x.Try(search.Step{Format: "the log is synced"}, func(s *state) { s.durable = s.base })
	if f.durable == f.base || v == FreedBeforeSync {
		x.Try(search.Step{Format: "the seat sweeps"}, func(s *state) { s.kept = s.needed() })
	}
}
