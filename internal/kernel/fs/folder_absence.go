package fs

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// While a folder has no server, jobs go on from what the chip has. That may be out of date, and what they make of it would pass for
// newer than the host's change. So each kernel notes the first read or mapping that follows each open, and when a server is back,
// a file that was read after the host had changed it is a conflict. So is one that was locked, or was read under a lock that
// went with the server. So is a name that was looked up or listed, unless the job looks again once the server is back, as one does that waits for a file.
// To lock or read the new version of a file counts as looking again.

func init() { codec.Register(takeReads{}, reads{}, (*catchUp)(nil), (*relock)(nil)) }

const (
	// mostReads is how many a kernel keeps before it passes them on.
	mostReads = 1024
	// usualDelay is how long a change of the host's may take to arrive. A read within that is a race, with or without a server.
	usualDelay = 50 * node.Millisecond
)

type absence struct {
	// missed says that jobs have had to do without a server, and catchingUp counts the catchUps that are under way.
	missed     bool
	catchingUp int
	// lockers has, for each file that is locked, when each mount first took a lock on it.
	lockers map[node.Name][]mountRead
	lost    map[node.Name]*lostLock
	// kin has, by mount, all the mounts of its job. kinLocks are those that were lost since the last catchUp.
	kin      map[uint32][]folderMount
	kinLocks []kinLock
	// kept says that the present server has locks which no job may want.
	kept     bool
	suspects []suspect
	// adrift has the removed files that the next server may have kept, and what is to be reported if it has not.
	adrift map[node.Name][]blame
	// since is the date at which the server left.
	since int64
	// shift is that of the present server, or of the last, for the next to go on with.
	shift foldermsg.Shift
}

// A lostLock stands for the locks on one file that a server has taken away with it, until a later one shows that no harm can have come of that.
type lostLock struct {
	mount   uint32 // as in folder.locked
	lockers []mountRead
	// term is that of the first server to have lost them.
	term uint64
	// endedAfter is 0, unless that server had been asked to give them all up. Then it is the last change that went before.
	endedAfter uint64
	// forGood says that a later server has caught up, and had not kept them. The blames wait for that.
	forGood bool
	blames  []blame
}

// A suspect is a name that a job has looked at, last at a date, after the host had changed it.
type suspect struct {
	at   hostName
	look mountRead
	path string
	// rewritten is its file, if the host has only changed the bytes of that.
	rewritten node.Name
}

// missedBy reports whether a read has missed a change of the host's for want of a server, and not in a race.
func (a *absence) missedBy(read mountRead, changedAt int64) bool {
	return read.Date > min(changedAt+usualDelay, max(changedAt, a.since))
}

// loseLocks is for a server that has gone, while the journal and the questions are still as it left them.
func (g *gateway) loseLocks(f *folder) {
	a, ending := &f.absence, map[node.Name]uint64{}
	for _, q := range f.questions {
		if q.sent && q.endsLocks() && q.after <= f.journal.heard {
			f.noteLocks(q.subject, nil, 0, 0)
		} else if q.sent && q.endsLocks() {
			ending[q.subject] = q.after
		}
	}
	if a.lost == nil {
		a.lost = map[node.Name]*lostLock{}
	}
	for _, file := range slices.SortedFunc(maps.Keys(f.locked), compareInodes) {
		l := &lostLock{term: f.journal.term, endedAfter: ending[file]}
		if earlier := a.lost[file]; earlier != nil {
			l, earlier.endedAfter = earlier, 0
		}
		l.mount, l.lockers, a.lost[file] = f.locked[file], append(l.lockers, a.lockers[file]...), l
		g.tellKin(f, l, a.lockers[file])
	}
	a.kept, a.missed = false, a.missed || len(f.locked) > 0
}

// noteMade forgets the locks whose own server had made all that was written under them, though it did not live to say so.
func (a *absence) noteMade(result *foldermsg.Result) {
	for _, file := range slices.SortedFunc(maps.Keys(a.lost), compareInodes) {
		if l := a.lost[file]; l.endedAfter == result.Number && result.Term <= l.term {
			delete(a.lost, file)
		}
	}
}

// takeKept is for locks that no program of the host's can have had meanwhile.
func (g *gateway) takeKept(n *node.Node, f *folder, files []foldermsg.KeptFile) {
	a := &f.absence
	for _, kept := range files {
		if l := a.lost[fileOf(kept.File)]; l != nil && kept.Since <= l.term {
			delete(a.lost, fileOf(kept.File))
		}
	}
	a.kept, a.missed = true, a.missed || a.catchingUp == 0
	g.send(n, f)
}

func (a *absence) noteLocker(file node.Name, taken mountRead) {
	if a.lockers == nil {
		a.lockers = map[node.Name][]mountRead{}
	}
	if lastRead(a.lockers[file], taken.Mount) == 0 {
		a.lockers[file] = append(a.lockers[file], taken)
	}
}

// isUnder reports whether a job may have relied on a lock to keep a file as it had read it. One that is open can be read at any time.
func (read mountRead) isUnder(taken mountRead, isOpen bool) bool {
	return taken.Mount == read.Mount && (isOpen || read.Date >= taken.Date-usualDelay) // kernels' dates differ by up to that
}

func (a *absence) wasUnderLostLock(read mountRead, isOpen bool) bool {
	covers := func(taken mountRead) bool { return read.isUnder(taken, isOpen) }
	return slices.ContainsFunc(slices.SortedFunc(maps.Keys(a.lost), compareInodes), func(file node.Name) bool {
		return slices.ContainsFunc(a.lost[file].lockers, covers)
	})
}

// loser is the mount that has lost its lock on a file, or 0.
func (a *absence) loser(file node.Name) uint32 {
	if l := a.lost[file]; l != nil {
		return l.mount
	}
	return 0
}

type mountRead struct {
	Mount uint32
	Date  int64
}

// A readKey is of a name in a directory, which is "." for a listing. With one of the Names below it is of the file Dir.
type readKey struct {
	at    hostName
	mount uint32
}

const ofBytes, ofOpen = "", "/"

// readLog has the reads that no gateway has been told of, by gateway.
type readLog struct{ dates map[node.ID]map[readKey]int64 }

var readLogPart = node.NewPart(func(*node.Node) *readLog { return &readLog{map[node.ID]map[readKey]int64{}} })

// noteRead follows a use of a file's bytes, noteOpen an open, and noteLook a lookup or a listing, in any volume.
func noteRead(n *node.Node, file *Ref) { noteLook(n, file, ofBytes) }

func noteOpen(n *node.Node, file *Ref) { noteLook(n, file, ofOpen) }

// noteFirstRead follows a read or a mapping. The open itself does not count, since a lock that comes between brings the host's bytes.
func (f *regular) noteFirstRead(n *node.Node, err error) {
	if !f.unread || err != nil {
		return
	}
	f.unread = false
	if v := &f.opened.Volume; f.moved { // this kernel may not be among the folder's users
		n.Tell(v.Anchor, reads{[]hostName{{f.opened.Inode, ofBytes}}, []mountRead{{v.Mount, n.Date()}}})
	} else {
		noteRead(n, &f.opened.Ref)
	}
}

func noteLook(n *node.Node, file *Ref, name string) {
	v := &file.Volume
	if v.Kind != Live {
		return
	}
	log := readLogPart.Of(n)
	if len(log.dates[v.Anchor]) >= mostReads {
		n.Tell(v.Anchor, log.take(v.Anchor))
	}
	if log.dates[v.Anchor] == nil {
		log.dates[v.Anchor] = map[readKey]int64{}
	}
	log.dates[v.Anchor][readKey{hostName{file.Inode, name}, v.Mount}] = n.Date()
}

func (log *readLog) take(gateway node.ID) (r reads) {
	dates := log.dates[gateway]
	delete(log.dates, gateway)
	compare := func(a, b readKey) int {
		return cmp.Or(compareInodes(a.at.Dir, b.at.Dir), cmp.Compare(a.at.Name, b.at.Name), cmp.Compare(a.mount, b.mount))
	}
	for _, key := range slices.SortedFunc(maps.Keys(dates), compare) {
		r.Names, r.By = append(r.Names, key.at), append(r.By, mountRead{key.mount, dates[key]})
	}
	return r
}

// reads go to the gateway's records, as a notice or as the answer to takeReads.
type reads struct {
	Names []hostName
	By    []mountRead
}

func (r reads) Deliver(n *node.Node, _ node.ID) { r.Install(n) }

func (r reads) Install(n *node.Node) {
	g := gatewayPart.Of(n)
	for i, read := range r.By {
		at := r.Names[i]
		switch file := g.files.Get(at.Dir); {
		case file == nil || g.mounts[read.Mount] == nil:
		case at.Name == ofBytes:
			file.reads = g.withRead(file.reads, read)
			g.acquit(at.Dir, read)
		case at.Name == ofOpen:
			file.opens = g.withRead(file.opens, read)
		case file.directory.looks == nil:
			file.directory.looks = map[string][]mountRead{at.Name: {read}}
		default:
			file.directory.looks[at.Name] = g.withRead(file.directory.looks[at.Name], read)
		}
	}
}

// withRead keeps the last read of each mount that is left.
func (g *gateway) withRead(list []mountRead, read mountRead) []mountRead {
	read.Date = max(read.Date, lastRead(list, read.Mount))
	return append(slices.DeleteFunc(list, func(old mountRead) bool { return old.Mount == read.Mount || g.mounts[old.Mount] == nil }), read)
}

func lastRead(list []mountRead, mount uint32) int64 {
	if i := slices.IndexFunc(list, func(read mountRead) bool { return read.Mount == mount }); i >= 0 {
		return list[i].Date
	}
	return 0
}

type takeReads struct{}

func (takeReads) Serve(t *node.Task) (any, error) {
	TellOpenFiles(t.Node)
	return readLogPart.Of(t.Node).take(t.From), nil
}

// gatherReads goes before a server comes or goes.
func gatherReads(t *node.Task, f *folder, round *node.Round) error {
	return round.AskAll(t, f.users, takeReads{})
}

// blameIfUsed is told of each file that the host has changed or replaced, and when it did.
func (g *gateway) blameIfUsed(f *folder, name node.Name, changedAt int64, replaced bool) {
	if f.absence.catchingUp == 0 {
		return
	}
	first := len(f.absence.suspects)
	for _, at := range g.files.Look(name).names {
		g.suspect(f, at, at, changedAt)
	}
	for i := first; i < len(f.absence.suspects) && !replaced; i++ {
		f.absence.suspects[i].rewritten = name
	}
	for _, taken := range f.absence.lockers[name] { // the call has yet to return
		g.acquit(name, taken)
	}
	g.blameIfLocked(f, name)
	for _, read := range g.files.Look(name).reads {
		if f.absence.missedBy(read, changedAt) {
			g.report(read.Mount, fmt.Sprintf(changedMeanwhile+", and the job went on to read the old version: touch it, and run the job again", g.describe(f, name)), "")
		} else if f.absence.loser(name) != read.Mount {
			problem := fmt.Sprintf(changedMeanwhile+", though the job had read it under a lock", g.describe(f, name))
			if f.absence.wasUnderLostLock(read, f.held[name] > 0) {
				g.report(read.Mount, problem, "")
			}
			g.blameKinLocks(f, read, f.held[name] > 0, problem)
		}
	}
}

func (g *gateway) blameIfLocked(f *folder, name node.Name) {
	if mount := f.absence.loser(name); mount != 0 {
		g.report(mount, fmt.Sprintf(changedMeanwhile+", though the job had a lock on it", g.describe(f, name)), "")
	}
}

const changedMeanwhile = "%q was changed on the host while the folder was out of the job's reach"

// suspect is told of each name that the host has changed, with a name that would have shown that.
func (g *gateway) suspect(f *folder, changed, shownBy hostName, changedAt int64) {
	for _, look := range g.files.Look(shownBy.Dir).directory.looks[shownBy.Name] {
		if f.absence.catchingUp > 0 && f.absence.missedBy(look, changedAt) {
			below, _ := g.pathTo(f, changed) // its old path will do while it is moving
			f.absence.suspects = append(f.absence.suspects, suspect{at: shownBy, look: look, path: path.Join(f.path, below)})
		}
	}
}

// acquit drops the suspects whose job has since locked or read their file.
func (g *gateway) acquit(file node.Name, use mountRead) {
	for _, f := range g.folders {
		f.absence.suspects = slices.DeleteFunc(f.absence.suspects, func(s suspect) bool {
			return s.rewritten == file && s.look.Mount == use.Mount && s.look.Date < use.Date
		})
	}
}

// judgeSuspects reports those that a job which has ended has not looked at again. It may return ErrWait.
func (g *gateway) judgeSuspects(t *node.Task, f *folder, mount uint32, round *node.Round) error {
	if round.Len() == 0 && len(f.absence.suspects) == 0 {
		return nil
	}
	if err := gatherReads(t, f, round); err != nil {
		return err
	}
	f.absence.suspects = slices.DeleteFunc(f.absence.suspects, func(s suspect) bool {
		if dir := g.files.Look(s.at.Dir); s.look.Mount == mount && (dir == nil || lastRead(dir.directory.looks[s.at.Name], mount) <= s.look.Date) {
			g.report(mount, fmt.Sprintf(changedMeanwhile+", and the job went by what was there before: run it again", s.path), "")
		}
		return s.look.Mount == mount || g.mounts[s.look.Mount] == nil
	})
	return nil
}

func (g *gateway) beginCatchingUp(n *node.Node, f *folder) {
	f.absence.missed = false
	f.absence.catchingUp++
	f.hold(n, slices.SortedFunc(maps.Keys(f.held), compareInodes))
	n.Spawn(&catchUp{folder: f})
}

// catchUp has a server that has come take the locks again, and list and watch the directories that jobs have used.
type catchUp struct {
	folder *folder

	begun    bool
	left     []node.Name
	round    node.Round
	rollCall rollCall
}

func (r *catchUp) Serve(t *node.Task) (any, error) {
	const atOnce = 64
	n, g, f := t.Node, gatewayPart.Of(t.Node), r.folder
	if !r.begun {
		r.begun, r.left = true, slices.Clone(f.directories)
		for _, file := range slices.SortedFunc(maps.Keys(f.locked), compareInodes) {
			r.round.Ask(t, n.ID, &relock{folder: f, file: file})
		}
	}
	for {
		if err := r.round.Wait(); err != nil {
			return nil, err
		}
		if r.round = (node.Round{}); len(r.left) == 0 || !f.reachable() {
			break
		}
		for ; len(r.left) > 0 && r.round.Len() < atOnce; r.left = r.left[1:] {
			r.round.Ask(t, n.ID, g.relister(f, r.left[0]))
		}
	}
	if err := r.rollCall.step(t, g, f); err != nil {
		return nil, err
	}
	if f.absence.catchingUp--; f.absence.catchingUp == 0 && f.reachable() {
		for _, l := range inOrder(f.absence.lost) {
			l.forGood = true
			g.reportBlames(l)
		}
		for _, b := range slices.Concat(inOrder(f.absence.adrift)...) {
			g.report(b.mount, b.problem, "")
		}
		f.absence.lost, f.absence.kinLocks, f.absence.adrift = nil, nil, nil
		if f.absence.kept {
			f.absence.kept = false
			g.ask(n, f, f.top, func(number uint64) any { return foldermsg.Hold{Question: number, Relocked: true} })
		}
	}
	g.changed.WakeAll()
	return nil, nil
}

// relock has a new server take the locks on one file.
type relock struct {
	folder *folder
	file   node.Name

	locking hostLocking
}

func (r *relock) Serve(t *node.Task) (any, error) {
	g, f := gatewayPart.Of(t.Node), r.folder
	if err := r.locking.takeTurn(t, r.file); err != nil {
		return nil, err
	}
	err := r.locking.step(t, f, r.file, locksOn(t.Node, r.file), false)
	if err == node.ErrWait {
		return nil, err
	}
	r.locking.end(t, r.file)
	if err != nil && err != errAbsent && g.files.Look(r.file) != nil {
		g.report(f.locked[r.file], fmt.Sprintf("the job lost its lock on %q while the folder was out of its reach (%v)", g.describe(f, r.file), err), "")
	}
	return nil, nil
}
