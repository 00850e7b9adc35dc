package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The locks of a live folder's files are kept at the gateway, and each folder's server holds the union of those that were taken
// through that folder. So they exclude the host's programs too.
//
// Invariant: a lock is on the host before it is on the chip. It leaves the host after all that was written under it has got there.
// The changes to one file's locks take turns, so that the union is of the locks as they are.

// A wait for a lock of the host's tries again after a pause, which grows from leastLockPause to mostLockPause.
const leastLockPause, mostLockPause = node.Millisecond, 32 * node.Millisecond

type lockTurns struct{ lines map[node.Name]*coherence.Line }

var lockTurnsPart = node.NewPart(func(*node.Node) *lockTurns { return &lockTurns{map[node.Name]*coherence.Line{}} })

// A hostLocking is one change of the locks that a server holds.
type hostLocking struct {
	line      *coherence.Line // once it has asked for its turn
	gathering gathering
	question  *question
	stuck     bool // as in the Lock
	noted     bool // its answer is
	followUp  followUp
}

func (h *hostLocking) takeTurn(t *node.Task, file node.Name) error {
	if lines := lockTurnsPart.Of(t.Node).lines; h.line == nil {
		h.line = cmp.Or(lines[file], new(coherence.Line))
		lines[file] = h.line
	}
	return h.line.Lock(t)
}

// end gives up the turn, and leaves h ready for another change.
func (h *hostLocking) end(t *node.Task, file node.Name) {
	if h.line != nil {
		if h.line.Unlock(t); h.line.Unused() {
			delete(lockTurnsPart.Of(t.Node).lines, file)
		}
	}
	*h = hostLocking{}
}

// step has the server hold those of some locks that are its folder's. It is for the task whose turn it is.
func (h *hostLocking) step(t *node.Task, f *folder, file node.Name, locks []lock, test bool) error {
	if err := h.gathering.step(t, f); err != nil {
		return err
	} else if err := h.ask(t, f, file, locks, test); err != nil || h.question == nil || h.question.err != nil {
		return err
	}
	return h.followUp.awaitQuestions(t, f) // a catchUp needs the turn, so none may be waited for here
}

// ask is step for a change that orders nothing, neither the job's writes nor the host's.
func (h *hostLocking) ask(t *node.Task, f *folder, file node.Name, locks []lock, test bool) error {
	n, g := t.Node, gatewayPart.Of(t.Node)
	if h.question == nil {
		if g.files.Look(file) == nil && f.locked[file] == nil {
			return nil
		}
		m := unionOf(locks, f.number)
		m.File.Handle, m.Test, m.Stuck = handleFor(file), test, h.stuck
		if g.files.Look(file) != nil {
			var err error
			if m.File, err = g.target(f, file); err != nil {
				return g.changed.Wait(t)
			}
		}
		h.question = g.ask(n, f, file, func(number uint64) any {
			m.Question = number
			return m
		})
	}
	err := h.question.wait(t)
	// It counts as soon as a server has it, since that may be lost before the wait has ended. One that cannot find the file keeps what it had.
	if !test && !h.noted && (err == nil || err == abi.ESTALE && f.locked[file] != nil) {
		h.noted = true
		f.noteLocks(file, locks)
	}
	if err == abi.ESTALE {
		record := g.files.Look(file)
		if record != nil && len(record.names) > 0 {
			g.doubtPath(n, f, record.names[0])
		}
		if record != nil && f.journal.term > 1 && !record.removed && record.sharing.users == foldermsg.UnknownUsers {
			return err // it may only have moved while no server held it, and be locked there
		}
		return nil // the host has removed the file, so no program there can come by its lock
	}
	return err
}

// unionOf returns the locks that a folder's server must hold.
func unionOf(locks []lock, folder uint32) foldermsg.Lock {
	union := foldermsg.Lock{Flock: abi.F_UNLCK}
	var ranges lockTable
	for _, l := range locks {
		switch {
		case l.Folder != folder:
		case l.Whole:
			union.Flock = l.Type
		default: // those of two owners overlap only if both are for reading
			ranges.set(lock{Type: l.Type, First: l.First, Last: l.Last})
		}
	}
	for _, l := range ranges.locks {
		union.Ranges = append(union.Ranges, foldermsg.Range{Type: l.Type, First: l.First, Last: l.Last})
	}
	return union
}

// locksOn returns a copy of the locks on a file.
func locksOn(n *node.Node, file node.Name) []lock {
	if lt := part.Of(n).locks[liveKey(file)]; lt != nil {
		return slices.Clone(lt.locks)
	}
	return nil
}

// noteLocks follows a change of the locks that the server holds.
func (f *folder) noteLocks(file node.Name, locks []lock) {
	lockers, doubt := f.lockersOf(locks), f.absence.doubted[file]
	if lockers == nil {
		delete(f.locked, file)
		delete(f.absence.doubted, file)
	} else if f.locked[file] = lockers; doubt != nil {
		doubt.lockers, doubt.holders = lockers, lockers
	} else if f.absence.inquest != nil { // the question was under way as that began
		f.absence.doubted[file] = &doubtedLock{lockers: lockers, holders: lockers, term: f.journal.term}
	}
}

// endsLocks reports whether a question has the server give up its last lock on a file.
func (q *question) endsLocks() bool {
	m, isLock := q.message.(foldermsg.Lock)
	return isLock && !m.Test && m.Flock == abi.F_UNLCK && len(m.Ranges) == 0
}

// A hostLockWait is what a setLock in a live folder remembers.
type hostLockWait struct {
	folder       *folder
	output       outputWait
	kin          kinWait
	locking      hostLocking
	pause, until int64
	circle       hostCircle
	// granted is set if the call, which has its lock, has yet to wait for a new server to catch up, or for the job's other folders.
	granted *followUp
	checks  node.Round
}

// stepLive is step for a file of a live folder.
func (r *setLock) stepLive(t *node.Task) (any, error) {
	g, w := gatewayPart.Of(t.Node), allocate(&r.host)
	if w.folder = cmp.Or(w.folder, g.folder(r.File.Volume.Number)); w.folder == nil {
		return r.step(t)
	}
	if w.granted != nil {
		if err := w.granted.step(t, w.folder); err != nil || r.Lock.Type == abi.F_UNLCK {
			return nil, err
		}
		return nil, w.folder.checkKin(t, &w.checks, r.Lock.Mount)
	}
	if !r.Test {
		if err := w.output.step(t, r.File.Inode, r.Lock.replaces); err != nil {
			return nil, err
		} else if err := w.kin.step(t, r.File.Inode, r.Lock.replaces); err != nil {
			return nil, err
		}
	}
	r.Lock.Folder, r.Lock.Mount = w.folder.number, r.File.Volume.Mount
	if err := w.circle.step(t, r); err != nil {
		return nil, err
	}
	if w.locking.line == nil && t.Node.Now() < w.until {
		if t.Interrupted() {
			return nil, abi.ERESTARTSYS
		}
		t.Awaits(node.AwaitsEvent)
		return nil, t.WakeAt(w.until)
	}
	err := r.lockOnHost(t, w)
	if err == node.ErrWait {
		return nil, err
	}
	question := w.locking.question
	if w.locking.end(t, r.File.Inode); r.Lock.Type == abi.F_UNLCK {
		defer g.noteUnlocked(t.Node, r.File.Inode)
	}
	switch {
	case err == nil && !r.Test && (w.folder.absence.catchingUp > 0 || r.Lock.Type != abi.F_UNLCK && len(w.folder.absence.kin[r.Lock.Mount]) > 0):
		if _, err := r.step(t); err != nil {
			return nil, err
		}
		w.granted = new(followUp)
		return r.stepLive(t)
	case err == nil, err == errAbsent && g.folder(w.folder.number) == nil:
		return r.step(t)
	case err == errAbsent:
		if err = g.awaitServer(t, w.folder, &r.File.Volume); err != node.ErrWait && r.Wait {
			err = abi.ERESTARTSYS
		}
	case err == abi.EAGAIN && r.Test:
		obstacle := question.answer.(foldermsg.Locked).Obstacle
		return lock{Type: obstacle.Type, First: obstacle.First, Last: obstacle.Last}.describe(), nil
	case err == abi.EAGAIN && r.Wait:
		w.pause = min(max(2*w.pause, leastLockPause), mostLockPause)
		w.until = t.Node.Now() + w.pause
		w.locking.stuck = w.circle.follow(t.Node, r.Lock, question.answer.(foldermsg.Locked).Awaited)
		return r.stepLive(t)
	}
	return nil, err
}

// lockOnHost returns nil if the host has made the change, or if a lock on the chip is in its way.
func (r *setLock) lockOnHost(t *node.Task, w *hostLockWait) error {
	file := r.File.Inode
	if err := w.locking.takeTurn(t, file); err != nil {
		return err
	}
	after := lockTable{locks: locksOn(t.Node, file)}
	if slices.ContainsFunc(after.locks, r.Lock.conflicts) {
		return nil
	}
	if err := r.watch(t, &after, -1); err != nil {
		return err
	}
	if r.Test {
		return w.locking.step(t, w.folder, file, []lock{r.Lock}, true)
	}
	after.set(r.Lock)
	err := w.locking.step(t, w.folder, file, after.locks, false)
	if err != nil && err != node.ErrWait && r.Lock.Type == abi.F_UNLCK {
		err = nil
	}
	return err
}

// unlockLive is unlockAll for a file of a live folder.
type unlockLive struct {
	unlockAll

	folders []*folder // that are left to tell
	begun   bool
	output  outputWait
	kin     kinWait
	turn    hostLocking
	locking hostLocking
}

func init() { codec.Register((*unlockLive)(nil)) }

func (r *unlockLive) Serve(t *node.Task) (any, error) {
	file := r.File.Inode
	if err := r.output.step(t, file, r.ends); err != nil {
		return nil, err
	} else if err := r.kin.step(t, file, r.ends); err != nil {
		return nil, err
	}
	if err := r.turn.takeTurn(t, file); err != nil {
		return nil, err
	}
	if !r.begun {
		r.begun = true
		r.folders = slices.DeleteFunc(slices.Clone(gatewayPart.Of(t.Node).folders), func(f *folder) bool { return f.locked[file] == nil })
	}
	left := slices.DeleteFunc(locksOn(t.Node, file), r.ends)
	for ; len(r.folders) > 0; r.folders, r.locking = r.folders[1:], (hostLocking{}) {
		if err := r.locking.step(t, r.folders[0], file, left, false); err == node.ErrWait {
			return nil, err
		}
	}
	r.turn.end(t, file)
	defer gatewayPart.Of(t.Node).noteUnlocked(t.Node, file)
	return r.unlockAll.Serve(t)
}
