package replica

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/wal"
)

// A machine reads files that are not in its log, and the host may have lost one. A read can fail only if no earlier run of its window
// has had the file, and shown what came of that. So an engine looks for the file, and a later window has its verdict. A replay goes by
// the verdicts in the log, and makes its own where there is none. spec/losses has the model.
//
// A loss holds for one window. A find holds until the next window that saves, since a checkpoint there leaves its entry behind.
//
// Invariant: nothing that the machine has made since a verdict is shown until the window that has it has committed (ahead.go). Verdicts are logged
// in the order in which they were made.

// A read is the use of a file in a window.
type read struct {
	window uint64
	file   [32]byte
}

type verdict struct {
	read
	found bool
}

func (in *input) isVerdict() bool { return in.kind == inputLoss || in.kind == inputFind }

func (v *verdict) input() input {
	if v.found {
		return input{kind: inputFind, number: v.window, payload: v.file[:]}
	}
	return input{kind: inputLoss, number: v.window, payload: v.file[:]}
}

func verdictsIn(log *wal.Log) (all []verdict) {
	for _, e := range log.Since(log.Base.Index) {
		if !isWindow(e) {
			continue
		}
		for _, in := range windowOf(e).inputs {
			if in.isVerdict() {
				v := verdict{read{window: in.number}, in.kind == inputFind}
				copy(v.file[:], in.payload)
				all = append(all, v)
			}
		}
	}
	return all
}

// reads is what an engine knows of files.
type reads struct {
	// Only Work uses these. found has the files that it has found since the last window that saves, which is savedAt.
	lost    map[read]bool
	found   map[[32]byte]bool
	savedAt uint64

	// These need the Engine's lock. logged has the verdicts that it was given, and lastFound the last window in which those find each file.
	logged    []verdict
	lastFound map[[32]byte]uint64
	hasMissed bool // by itself
}

func newReads(from uint64, logged []verdict) reads {
	r := reads{lost: map[read]bool{}, found: map[[32]byte]bool{}, savedAt: from, lastFound: map[[32]byte]uint64{}}
	r.add(logged)
	return r
}

func (r *reads) add(logged []verdict) {
	r.logged = append(r.logged, logged...)
	for _, v := range logged {
		if v.found {
			r.lastFound[v.file] = max(r.lastFound[v.file], v.window)
		} else {
			r.lost[v.read] = true
		}
	}
}

// canRead is the engine's machine.Check.
func (e *Engine) canRead(file [32]byte) bool {
	r, this := &e.reads, read{e.window.Index, file}
	switch {
	case r.lost[this]:
		return false
	case !e.firstRun && (r.found[file] || e.wasFound(file, false)):
	case e.machine.(machine.Reader).Finds(file):
		if !r.found[file] && !failpoint.On(failpoint.SkipFindVerdict) {
			e.outputs = append(e.outputs, output{window: this.window, verdict: &verdict{this, true}})
		}
	case !e.wasFound(file, true): // it may have been told so while it looked
		r.lost[this] = true
		e.outputs = append(e.outputs, output{window: this.window, verdict: &verdict{this, false}})
		return false
	}
	r.found[file] = true
	return true
}

// wasFound reports whether this is a replay, and the log has a find for it. If not, and the file is missing, the engine has missed it by itself.
// A find of a later window serves too: this read then has one as well, since it came first and has no loss.
func (e *Engine) wasFound(file [32]byte, missing bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	window, logged := e.reads.lastFound[file]
	found := !e.firstRun && logged && window >= e.reads.savedAt
	e.reads.hasMissed = e.reads.hasMissed || missing && !found
	return found
}

// learn gives a standby's engine all the verdicts of the log, of which the last come after the windows that it has run.
// It reports whether what the engine has done is sure to agree with them.
func (e *Engine) learn(all []verdict) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	r := &e.reads
	known := min(len(r.logged), len(all))
	if r.hasMissed || !slices.Equal(r.logged, all[:known]) || slices.ContainsFunc(all[known:], func(v verdict) bool { return !v.found }) {
		return false
	}
	r.add(all[known:])
	return true
}

// unlogged is what a leader's engine has made since the first verdict that is in no window which it has been given.
type unlogged struct {
	made []output
	// loggedIn has, for each verdict in made that has been proposed, the window that has it. untold are the rest.
	loggedIn []uint64
	untold   []input
	// awaited says that something has been made since the first of untold. Until then they need no window of their own.
	awaited bool
	// checkpoint says that one is among made.
	checkpoint bool
}

// sift takes what the engine has made, and returns what does not depend on a verdict after the entry given, which is to be its stamp.
func (u *unlogged) sift(outputs []output, given uint64) (free []output) {
	for i, out := range outputs {
		if out.verdict != nil {
			u.untold = append(u.untold, out.verdict.input())
		} else if len(u.untold) > 0 {
			u.awaited = true
		}
		if out.verdict != nil || len(u.made) > 0 {
			u.made, u.checkpoint = append(u.made, out), u.checkpoint || out.saved
		} else {
			free = outputs[:i+1]
		}
	}
	count := 0
	for _, out := range u.made {
		if out.verdict == nil {
			free, u.checkpoint = append(free, out), u.checkpoint && !out.saved // over what has been copied to made
		} else if len(u.loggedIn) > 0 && u.loggedIn[0] <= given {
			u.loggedIn = u.loggedIn[1:]
		} else {
			break
		}
		count++
	}
	u.made = slices.Delete(u.made, 0, count)
	return free
}

// tell adds the new verdicts to a window. Its hash depends on them, so it must have all that have been collected.
func (u *unlogged) tell(w *Window) {
	for range u.untold {
		u.loggedIn = append(u.loggedIn, w.Index)
	}
	w.inputs, u.untold, u.awaited = append(slices.Clip(w.inputs), u.untold...), nil, false
}
