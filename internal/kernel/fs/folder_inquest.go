package fs

import (
	"fmt"
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A folder's machine keeps the jobs' locks from one server to the next, but not through a reboot. Nobody can tell what a lock guarded.
// spec/keptlocks is the model.
//
// Invariant: a job never goes on as if it had a lock that it has lost. While a job has a lock that is in doubt, all its folders are out of
// its reach. They come back once a server has shown that the lock has had no break, or the job has given it up or been stopped.
//
// A page fault needs no trust, and a call that waits for a server has had it. So a folder is barred to all jobs, unless that one can
// only read it and is not in the middle of a call there. Then it is enough that its mount gets no trust.

func init() { codec.Register((*inquest)(nil)) }

// StopJob is served at the home of a job's name. It is answered once all its processes have been killed. Package job sets it.
var StopJob func(job node.Name) node.Request

// A locker is a job that has a lock, with the mount through which it took that.
type locker struct {
	job   node.Name
	mount uint32
}

// lockersOf passes over the locks of other folders.
func (f *folder) lockersOf(locks []lock) (lockers []locker) {
	for _, l := range locks {
		if who := (locker{l.Job, l.Mount}); l.Folder == f.number && !slices.Contains(lockers, who) {
			lockers = append(lockers, who)
		}
	}
	return lockers
}

// A doubtedLock stands for those on one file.
type doubtedLock struct {
	lockers []locker
	// holders are those of them that may still rely on it. Once it is lost, they count until they have been stopped.
	holders []locker
	lost    bool
	// term is the last in which a server is known to have had them, with no break.
	term uint64
	// endedAfter is 0, unless that server had been asked to give them all up. Then it is the last change that went before.
	endedAfter uint64
}

// loseLocks is for a server that has gone, while the journal and the questions are still as it left them.
func (g *gateway) loseLocks(n *node.Node, f *folder) {
	a := &f.absence
	ending := slices.DeleteFunc(slices.Clone(f.questions), func(q *question) bool { return !q.sent || !q.endsLocks() })
	for _, q := range ending {
		if q.after <= f.journal.heard {
			f.noteLocks(q.subject, nil)
		}
	}
	a.kept = false
	g.doubtLocks(n, f)
	for _, q := range ending {
		if l := a.doubted[q.subject]; l != nil && l.term == f.journal.term {
			l.endedAfter = q.after
		}
	}
}

// doubtLocks puts all of a folder's locks in doubt. An inquest that is under way begins again.
func (g *gateway) doubtLocks(n *node.Node, f *folder) {
	a := &f.absence
	if len(f.locked) == 0 {
		return
	} else if a.doubted == nil {
		a.doubted = map[node.Name]*doubtedLock{}
	}
	for _, file := range slices.SortedFunc(maps.Keys(f.locked), compareInodes) {
		if a.doubted[file] == nil {
			a.doubted[file] = &doubtedLock{term: f.journal.term, holders: f.locked[file]}
			if lockTurnsPart.Of(n).lines[file] == nil { // or else a call may be about to get what the server has
				a.doubted[file].holders = f.lockersOf(locksOn(n, file))
			}
		}
		a.doubted[file].lockers = f.locked[file]
	}
	if a.inquest == nil {
		a.inquest = &inquest{folder: f}
		n.Spawn(a.inquest)
	}
	a.inquest.question, a.inquest.kin = nil, nil
	g.reviewBars(n)
}

// doubtKinsLocks is for a folder that gets a new server. Their machine may have rebooted, and another's old server not be missed yet.
func (g *gateway) doubtKinsLocks(n *node.Node, f *folder) {
	for _, other := range g.folders {
		if g.isAmong(f, other.kinOf(slices.Concat(inOrder(other.locked)...))) {
			g.doubtLocks(n, other)
		}
	}
}

// isAmong counts only the volumes that are used.
func (g *gateway) isAmong(f *folder, volumes []Volume) bool {
	return slices.ContainsFunc(volumes, func(v Volume) bool { return v.Number == f.number && g.isUsed(f, v.Mount) })
}

// doubtedKin has the other folders of the jobs whose locks in this one are in doubt.
func (f *folder) doubtedKin() []Volume {
	var lockers []locker
	for _, l := range inOrder(f.absence.doubted) {
		lockers = append(lockers, l.lockers...)
	}
	return f.kinOf(lockers)
}

// noteUnlocked follows an unlock on the chip, which no server may have heard of.
func (g *gateway) noteUnlocked(n *node.Node, file node.Name) {
	for _, f := range g.folders {
		if l := f.absence.doubted[file]; l != nil && !l.lost {
			l.holders = f.lockersOf(locksOn(n, file))
			g.reviewBars(n)
		}
	}
}

// reviewBars follows the beginning and the end of each doubt, and of each mount.
func (g *gateway) reviewBars(n *node.Node) {
	var kin []Volume
	for _, f := range g.folders {
		for _, l := range inOrder(f.absence.doubted) {
			kin = append(kin, f.kinOf(l.holders)...)
		}
	}
	for _, f := range g.folders {
		a, was := &f.absence, f.absence.barred
		var untrusted []uint32
		a.barred = a.inquest != nil
		for _, v := range kin {
			switch {
			case v.Number != f.number || !g.isUsed(f, v.Mount) || slices.Contains(untrusted, v.Mount):
			case v.ReadOnly && !slices.Contains(a.midCall, v.Mount):
				untrusted = append(untrusted, v.Mount)
			default:
				a.barred = true
			}
		}
		changed := !slices.Equal(untrusted, a.untrusted)
		if a.untrusted = untrusted; changed {
			f.endTrust(n)
		}
		if (changed || was && !a.barred) && f.reachable() {
			f.unblock(n, 0) // those that still wait say so again
		}
		if a.barred && !was {
			g.loseReach(n, f)
			a.missed = true
		} else if was && !a.barred {
			g.send(n, f)
		}
	}
	g.changed.WakeAll()
}

// noteMade forgets the locks whose own server had made all that was written under them, though it did not live to say so.
func (f *folder) noteMade(result *foldermsg.Result) {
	for _, file := range slices.SortedFunc(maps.Keys(f.absence.doubted), compareInodes) {
		if l := f.absence.doubted[file]; l.endedAfter == result.Number && result.Term <= l.term {
			f.noteLocks(file, nil)
		}
	}
}

// takeKept is for locks that no program of the host's can have had meanwhile.
func (g *gateway) takeKept(n *node.Node, f *folder, files []foldermsg.KeptFile) {
	a := &f.absence
	for _, kept := range files {
		if l := a.doubted[fileOf(kept.File)]; l != nil && kept.Since <= l.term {
			l.term = f.journal.term
		}
	}
	a.kept, a.missed = true, a.missed || a.catchingUp == 0
	g.send(n, f)
}

// An inquest ends the doubt of one folder's locks.
type inquest struct {
	folder *folder
	// question is answered after all that a new server has to say of them, and after the changes that were made under them.
	question *question
	stops    node.Round
	// kin goes before the host is told of the locks that have been given up meanwhile.
	kin *kinSync
}

func (r *inquest) Serve(t *node.Task) (any, error) {
	n, g, f := t.Node, gatewayPart.Of(t.Node), r.folder
	if err := r.stops.Wait(); err != nil {
		return nil, err
	}
	if g.folder(f.number) != nil {
		if (r.question == nil || r.question.err == errAbsent) && f.isServed() {
			r.question = g.put(n, f, f.top, func(number uint64) any { return foldermsg.Check{Question: number, Brief: true} })
		}
		if r.question == nil || !r.question.done || r.question.err == errAbsent || !f.isServed() {
			return nil, g.changed.Wait(t)
		}
		if r.kin == nil {
			r.judge(t, g, f)
			r.kin = syncKin(n, f.doubtedKin())
		}
		if r.stops.Wait() != nil || !r.kin.done {
			return nil, g.changed.Wait(t)
		}
	}
	f.absence.doubted, f.absence.inquest = nil, nil
	g.reviewBars(n)
	return nil, nil
}

func (r *inquest) judge(t *node.Task, g *gateway, f *folder) {
	for _, file := range slices.SortedFunc(maps.Keys(f.absence.doubted), compareInodes) {
		if l := f.absence.doubted[file]; l.term != f.journal.term {
			l.lost = true
			g.stopLockers(t, &r.stops, f, file, l.lockers)
			delete(f.locked, file)
			dropLocks(t.Node, liveKey(file), func(l lock) bool { return l.Folder == f.number })
		}
	}
}

// stopLockers is for the jobs that have lost their locks on a file.
func (g *gateway) stopLockers(t *node.Task, round *node.Round, f *folder, file node.Name, lockers []locker) {
	what := "a removed file"
	if g.files.Look(file) != nil {
		what = fmt.Sprintf("%q", g.describe(f, file))
	}
	for _, l := range lockers {
		g.report(l.mount, fmt.Sprintf("the job lost its lock on %s while the folder was out of its reach, and was stopped, "+
			"since the host's programs were no longer kept out", what), "")
		if l.job != (node.Name{}) {
			round.Ask(t, l.job.Home, StopJob(l.job))
		}
	}
}

// forgetGivenUp is for a folder whose keeper lives. A lock needs no server to end, if the host has all that was changed under it.
func (g *gateway) forgetGivenUp(f *folder) {
	isBehind := func(v Volume) bool {
		other := g.folder(v.Number)
		return other != nil && !v.ReadOnly && (len(other.writers) > 0 || other.resending > 0 || other.journal.answered < other.journal.last)
	}
	for _, file := range slices.SortedFunc(maps.Keys(f.absence.doubted), compareInodes) {
		if l := f.absence.doubted[file]; len(l.holders) == 0 && !l.lost && !slices.ContainsFunc(append(f.kinOf(l.lockers), f.volume()), isBehind) {
			f.noteLocks(file, nil)
		}
	}
}

// wantsKept answers an AskIfKept. A server that has died may not have been missed yet.
func (g *gateway) wantsKept(m foldermsg.AskIfKept) foldermsg.StillKept {
	if m.OfFiles {
		return foldermsg.StillKept{Wanted: slices.ContainsFunc(g.folders, func(f *folder) bool {
			j := &f.journal
			return j.name == m.Journal && j.ledgers == m.Ledgers && (len(f.held)+len(f.writers) > 0 || j.answered < j.last)
		})}
	}
	for _, f := range g.folders {
		if f.journal.name == m.Journal && f.journal.ledgers == m.Ledgers && len(f.servers) == 0 {
			g.forgetGivenUp(f)
		}
	}
	return foldermsg.StillKept{Wanted: slices.ContainsFunc(g.folders, func(f *folder) bool {
		return f.journal.name == m.Journal && (len(f.absence.doubted) > 0 || len(f.servers) > 0 && f.journal.ledgers == m.Ledgers)
	})}
}
