package replica

import (
	"slices"

	"rookery/internal/machine"
)

// A machine reads files that are not in its log, and the host may have lost one. Only the first run of a window can be told so, since
// an earlier one may have had the file, and shown what came of that. So a leader's engine looks for the file, and if it is
// gone, a later window says in which window it was missed. A replay goes by that alone. spec/losses has the model.
//
// Invariant: nothing that the machine has made since it missed a file is shown until the window that says so has committed.

// A loss is a file that was missed in a window.
type loss struct {
	window uint64
	file   [32]byte
}

func lossesIn(log *log) (all []loss) {
	for _, e := range log.since(log.base.index) {
		if !isWindow(e) {
			continue
		}
		for _, in := range windowOf(e).inputs {
			if in.kind == inputLoss {
				missed := loss{window: in.number}
				copy(missed.file[:], in.payload)
				all = append(all, missed)
			}
		}
	}
	return all
}

// canRead is the engine's machine.Check.
func (e *Engine) canRead(file [32]byte) bool {
	if e.losses[loss{e.window.index, file}] {
		return false
	}
	if !e.firstRun || e.machine.(machine.Reader).Finds(file) {
		return true
	}
	missed := loss{e.window.index, file}
	e.losses[missed] = true
	e.outputs = append(e.outputs, output{window: missed.window, missed: &missed})
	return false
}

// unlogged is what a leader's engine has made since the first loss that has yet to commit.
type unlogged struct {
	made []output
	// loggedIn has, for each loss in made that has been proposed, the window that has it. untold are the rest.
	loggedIn []uint64
	untold   []input
}

// sift takes what the engine has made, and returns what does not depend on a loss that is not committed.
func (u *unlogged) sift(outputs []output, committed uint64) (free []output) {
	for i, out := range outputs {
		if out.missed != nil {
			u.untold = append(u.untold, input{kind: inputLoss, number: out.missed.window, payload: out.missed.file[:]})
		}
		if out.missed != nil || len(u.made) > 0 {
			u.made = append(u.made, out)
		} else {
			free = outputs[:i+1]
		}
	}
	count := 0
	for _, out := range u.made {
		if out.missed == nil {
			free = append(free, out) // over what has been copied to made
		} else if len(u.loggedIn) > 0 && u.loggedIn[0] <= committed {
			u.loggedIn = u.loggedIn[1:]
		} else {
			break
		}
		count++
	}
	u.made = slices.Delete(u.made, 0, count)
	return free
}

// tell adds the new losses to a window. Its hash depends on them, so it must have all that have been collected.
func (u *unlogged) tell(w *Window) {
	for range u.untold {
		u.loggedIn = append(u.loggedIn, w.Index)
	}
	w.inputs, u.untold = append(slices.Clip(w.inputs), u.untold...), nil
}
