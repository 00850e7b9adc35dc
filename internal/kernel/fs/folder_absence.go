package fs

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// Jobs wait while a folder has no server (folder_heartbeat.go), and until the next has caught up. But their locks may go with the old one.
// So each kernel notes the first read or mapping that follows each open. When a server is back, a file that the host has changed is
// a conflict if it was locked, or was read under a lock that was lost.

func init() { codec.Register(takeReads{}, reads{}, (*catchUp)(nil), (*relock)(nil)) }

const (
	// mostReads is how many a kernel keeps before it passes them on.
	mostReads = 1024
	// usualDelay is how long a change of the host's may take to arrive.
	usualDelay = 50 * node.Millisecond
)

type absence struct {
	// missed says that the chip may have missed changes for want of a server, and catchingUp counts the catchUps that are under way.
	missed     bool
	catchingUp int
	// lockers has, for each file that is locked, when each mount first took a lock on it.
	lockers map[node.Name][]mountRead
	lost    map[node.Name]*lostLock
	// kin has, by mount, all the mounts of its job. kinLocks are those that were lost since the last catchUp.
	kin      map[uint32][]folderMount
	kinLocks []kinLock
	// kept says that the present server has locks which no job may want.
	kept bool
	// adrift has the removed files that the next server may have kept, and what is to be reported if it has not.
	adrift map[node.Name][]blame
	// times is that of the present server, or of the last, for the next to go on with.
	times foldermsg.Timeline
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
	return taken.Mount == read.Mount && (isOpen || read.Date >= taken.Date-usualDelay) // kernels' clocks differ by up to that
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
	Date  int64 // by Now
}

// A readKey is of the reads of a file, or of its opens.
type readKey struct {
	File  node.Name
	Mount uint32
	Opens bool
}

// readLog has the reads that no gateway has been told of, by gateway.
type readLog struct{ dates map[node.ID]map[readKey]int64 }

var readLogPart = node.NewPart(func(*node.Node) *readLog { return &readLog{map[node.ID]map[readKey]int64{}} })

// noteRead follows a use of a file's bytes, and noteOpen an open, in any volume.
func noteRead(n *node.Node, file *Ref) { noteUse(n, file, false) }

func noteOpen(n *node.Node, file *Ref) { noteUse(n, file, true) }

// noteFirstRead follows a read or a mapping. The open itself does not count, since a lock that comes between brings the host's bytes.
func (f *regular) noteFirstRead(n *node.Node, err error) {
	if !f.unread || err != nil {
		return
	}
	f.unread = false
	if v := &f.opened.Volume; f.moved { // this kernel may not be among the folder's users
		n.Tell(v.Anchor, reads{[]readKey{{f.opened.Inode, v.Mount, false}}, []int64{n.Now()}})
	} else {
		noteRead(n, &f.opened.Ref)
	}
}

func noteUse(n *node.Node, file *Ref, opens bool) {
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
	log.dates[v.Anchor][readKey{file.Inode, v.Mount, opens}] = n.Now()
}

func (log *readLog) take(gateway node.ID) (r reads) {
	dates := log.dates[gateway]
	delete(log.dates, gateway)
	compare := func(a, b readKey) int {
		return cmp.Or(compareInodes(a.File, b.File), cmp.Compare(a.Mount, b.Mount), count(a.Opens)-count(b.Opens))
	}
	for _, key := range slices.SortedFunc(maps.Keys(dates), compare) {
		r.Of, r.Dates = append(r.Of, key), append(r.Dates, dates[key])
	}
	return r
}

// reads go to the gateway's records, as a notice or as the answer to takeReads.
type reads struct {
	Of    []readKey
	Dates []int64
}

func (r reads) Deliver(n *node.Node, _ node.ID) { r.Install(n) }

func (r reads) Install(n *node.Node) {
	g := gatewayPart.Of(n)
	for i, key := range r.Of {
		switch file, read := g.files.Get(key.File), (mountRead{key.Mount, r.Dates[i]}); {
		case file == nil || g.mounts[read.Mount] == nil:
		case key.Opens:
			file.opens = g.withRead(file.opens, read)
		default:
			file.reads = g.withRead(file.reads, read)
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
	stopKeepingFor(t.Node, t.From)
	TellOpenFiles(t.Node)
	return readLogPart.Of(t.Node).take(t.From), nil
}

// gatherReads goes before a server comes or goes.
func gatherReads(t *node.Task, f *folder, round *node.Round) error {
	return round.AskAll(t, f.users, takeReads{})
}

// blameIfUsed is told of each file that the host has changed or replaced.
func (g *gateway) blameIfUsed(f *folder, name node.Name) {
	if f.absence.catchingUp == 0 {
		return
	}
	g.blameIfLocked(f, name)
	for _, read := range g.files.Look(name).reads {
		if f.absence.loser(name) != read.Mount {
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
		for _, program := range f.busy { // which this server holds by now
			g.recordWriting(n, f, program, foldermsg.BeginsWriting)
		}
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
