package job

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

// A job's first process often ends before the last stage of its pipeline has, as after `exec > >(tee log)`. So the job
// lasts while any of its processes holds its output, or has a file open for writing in a folder of the host's, or in a root that is to be saved.
// What the job has inherited from the host, and can write to, is such a file.
// As the reader of a pipe does on Linux, it waits for the output however long that takes. On Linux nobody waits for the others,
// and an idle server must not hold a job for ever, so for those there is a patience.
//
// Invariant: the wait for an output ends only when none of the processes can do anything more until somebody outside the job calls on it,
// or when the user has asked for the end, or where the caller would not have waited on Linux. Whenever a patience runs out,
// the user is told: of what may be lost, or of the processes for which the job still waits. Only a wait for the output's reader is long and silent.

// The pause between two looks doubles, so that a short wait is not made long.
const leastPause, mostPause = node.Millisecond, 100 * node.Millisecond

// A lookout takes one census of a job after another.
type lookout struct {
	census      *proc.Census // while it is being taken
	last        proc.Presence
	looked      bool // last is known
	pause, next int64
}

// look returns a census once it is complete, and the one before. If there was none, that has -1 threads.
func (l *lookout) look(t *node.Task, j *job, hold bool) (now *proc.Census, before proc.Presence, _ error) {
	return l.count(t, proc.Census{Job: j.root.Job, Hold: hold, Release: !hold, Volumes: j.keptVolumes()})
}

// count is look, with the census to begin if one is due.
func (l *lookout) count(t *node.Task, next proc.Census) (now *proc.Census, before proc.Presence, _ error) {
	if l.census == nil {
		if t.Node.Now() < l.next {
			return nil, before, t.WakeAt(l.next)
		}
		l.census = &next
	}
	if err := l.census.Step(t); err != nil {
		return nil, before, err
	}
	if now, before = l.census, l.last; !l.looked {
		before.Threads = -1
	}
	l.census, l.last, l.looked = nil, now.Presence, true
	return now, before, nil
}

// rest puts the next look off.
func (l *lookout) rest(n *node.Node) {
	l.pause = min(max(2*l.pause, leastPause), mostPause)
	l.next = n.Now() + l.pause
}

// lingering waits for the processes that a job's first has left.
type lingering struct {
	lookout
	// held says that the output, or something inherited, was open when the census began. If it was not, the census finds any file that has taken its place.
	held    bool
	written int64 // of the output, at the last look
	// patience ends the wait, and is spared where that has no limit. silence never is: once that is out, the user is told.
	patience, silence patience
	// awaited is then what the user is told.
	awaited *message.AwaitsHolders
	// cutBy is a signal by which the user has asked for the wait to end.
	cutBy abi.Signal
	over  bool
	// waited is the sum of its pauses.
	waited int64
}

// isLong reports whether the user should be told why the job has not ended.
func (l *lingering) isLong() bool { return !l.over && l.waited > 3*idlePatience }

// step returns nil once the job has all that it is going to get.
func (l *lingering) step(t *node.Task, j *job) error {
	for !l.over {
		open := j.streams.awaitClose(t) || j.inherited.outlets.anyOpen(t.Node)
		if j.discarded || !open && len(j.folders)+len(j.keptVolumes()) == 0 {
			break
		}
		if l.census == nil {
			if l.held && !open {
				l.next = 0
			}
			l.held = open
		}
		next := proc.Census{Job: j.root.Job, Volumes: j.keptVolumes()}
		if l.silence.isOut() && l.awaited == nil {
			next.Sought = slices.Clone(j.streams.outputs[:])
		}
		now, before, err := l.count(t, next)
		if err != nil {
			return err
		}
		l.judge(t.Node, j, now, before)
	}
	l.over = true
	return nil
}

func (l *lingering) judge(n *node.Node, j *job, now *proc.Census, before proc.Presence) {
	gone := now.Threads == 0 && !now.Travelling()
	switch {
	case gone && now.Presence != before:
		return // look again at once
	case !l.held && (gone || !now.Writing):
		l.end(j, gone)
		return
	}
	written := j.streams.transcript.written()
	stalled := j.streams.stalled(n)
	ran := now.Instructions != before.Instructions
	working := now.Busy > 0 || now.Travelling()
	unfinished := ran || working || now.HeldUp || now.Soonest != machine.Never || j.inherited.runsOnHost() || j.streams.awaitInput()
	did := slept
	switch {
	case stalled && written == l.written, now.HeldUp && fs.AwaitsFolder(n, j.folders):
		did = heldUp
	case j.inherited.outlets.stalled(n):
		did = unread
	case ran && (working || stalled || now.HeldUp):
		did = worked
	case ran:
		did = dozed
	case working || now.HeldUp:
		did = heldUp
	}
	if did == heldUp && !stalled {
		l.silence.spend(l.pause, worked, now.Soonest)
	} else {
		l.silence.spend(l.pause, did, now.Soonest)
	}
	byShell := j.streams.hadJobControl(n)
	switch holds := j.streams.stderr.isOpen() || j.streams.stdout.isOpen() && !byShell; {
	case holds && unfinished && j.awaitsDozers():
		l.patience = patience{}
	case holds && did == worked && !now.HeldUp:
		l.patience.idle = 0
	case byShell && !holds && !now.Writing && (did != heldUp || ran && !stalled): // a shell's `exit` waits for none of its background jobs
		l.patience.idle += l.pause
	default:
		l.patience.spend(l.pause, did, now.Soonest)
	}
	wasLong := l.isLong()
	if l.written, l.waited = written, l.waited+l.pause; l.isLong() != wasLong {
		j.changed.WakeAll()
	}
	l.rest(n)
	if !l.patience.isOut() && (l.cutBy == 0 || gone) {
		if unfinished && len(now.Sought) > 0 && now.Threads > 0 {
			l.awaited = nameHolders(now.Found)
			l.awaited.OnlyFiles = !j.streams.isOpen()
			j.changed.WakeAll()
		}
		return
	}
	l.end(j, gone)
	if now.Writing && (l.cutBy != 0 || j.interrupted && j.exited.Status() != 0) {
		// The user wants the job over. What is half written would pass for a result, unless its make can remove it.
		j.cutShort(l.cutBy)
		j.stop(n, stopGrace)
		return
	}
	if j.start.Emulated != nil && l.cutBy == 0 { // an emulator's status is its program's, unless work is cut off
		j.notes.add("the program has ended, and the processes that it left running are killed")
		switch {
		case gone || !l.patience.wentOnWork():
		case did == unread:
			j.failUnfinished("one of them waited for the reader of a descriptor that the command has inherited, so the command has failed: read that while it runs, or close it")
		default:
			j.failUnfinished("they were still at work, so the command has failed: `wait` for them")
		}
		return
	}
	if j.streams.isOpen() {
		j.notes.add("the job has ended, but a process that it left running still holds its output: what that writes from now on is dropped")
	} else if !now.Writing {
		return
	}
	if now.Writing {
		j.notes.add("the job has ended, but a process that it left running still has a file of its folders open for writing: what that writes from now on may not reach the host")
	}
	switch {
	case l.cutBy != 0:
		j.cutShort(l.cutBy)
	case !gone && unfinished && !byShell:
		j.failUnfinished("that process may not have finished, so the job has failed: `wait` for it, or if it is a server, let it write only to /tmp or /dev/null")
	}
}

// failUnfinished keeps a job from passing for a success, when the patience with its last processes has run out.
func (j *job) failUnfinished(why string) {
	if j.exited.Status() == 0 {
		j.exited.Code = message.Failure
		j.notes.add("%s", why)
	}
}

// nameHolders names those that have the job's own descriptors. If none has, one of the others has opened the output anew.
func nameHolders(found []proc.Found) *message.AwaitsHolders {
	const mostNamed = 4
	found = slices.DeleteFunc(found, func(f proc.Found) bool { return !f.Lives })
	if slices.ContainsFunc(found, func(f proc.Found) bool { return f.Holds }) {
		found = slices.DeleteFunc(found, func(f proc.Found) bool { return !f.Holds })
	}
	m := &message.AwaitsHolders{More: max(0, len(found)-mostNamed)}
	for _, f := range found[:len(found)-m.More] {
		m.First = append(m.First, message.Holder{PID: int(f.PID), Name: f.Name})
	}
	return m
}

// awaitsDozers reports whether the job waits for processes that sleep until a time, or for stdin. An emulator's processes end with it, and
// the caller of qemu-user waits for them only by reading a pipe.
func (j *job) awaitsDozers() bool {
	e, s := j.start.Emulated, j.streams
	return !j.interrupted && (e == nil || e.Piped[message.Stdout] && s.stdout.isOpen() || e.Piped[message.Stderr] && s.stderr.isOpen())
}

// cutShort keeps a job from passing for a success, when the user has ended the wait for its last processes.
func (j *job) cutShort(by abi.Signal) {
	if j.exited.Status() == 0 {
		j.exited.Signal = int(by)
	}
}

// A standstill holds the processes that outlive a job while a client lists and reads its files. A listing is no snapshot:
// a file that was moved meanwhile could be missed in both places, and would then be missing from the image.
type standstill struct {
	lookout
	readers int
	// holding says that some of the processes may be held, and still that all are, and that none has a call to finish.
	holding, still bool
}

// step returns nil once the processes are as the readers need them.
func (s *standstill) step(t *node.Task, j *job) error {
	for s.census != nil || s.readers > 0 && !s.still || s.readers == 0 && s.holding {
		s.still = false
		now, before, err := s.look(t, j, s.readers > 0)
		switch {
		case err != nil:
			return err
		case !now.Hold:
			s.holding, s.lookout = false, lookout{}
		case now.Busy > 0 || now.Travelling():
			s.holding = true
			s.rest(t.Node)
		default:
			s.holding, s.still = true, now.Presence == before
			j.changed.WakeAll()
		}
	}
	return nil
}

func (l *lingering) end(j *job, gone bool) {
	l.over, j.outlived, j.hasStragglers = true, !gone && j.savesRoot(), !gone && len(j.folders) > 0
}
