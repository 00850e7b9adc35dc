package fs

import (
	"iter"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// When the names that the chip has of a live folder's directory may be used, and how they are asked for.
//
// Invariant: a job uses a directory only after the answer to a List that was sent after the job
// was started, and after the server last failed to look at it. Grants say up to which mount that is so, and so a new job recalls nothing.
//
// A server tells how the host differs from what it has told. That is enough only while the chip has no names from another folder's.

func init() { codec.Register((*lister)(nil)) }

type hostDirectory struct {
	// listed says that its shard has all its names. forgotten says that it had, and has none any more.
	listed, forgotten bool
	// frozen says that its grants are being recalled, so that names can change with no claim.
	frozen bool
	// unreadable says that the host has refused the last listing of all its names.
	unreadable bool
	// folds is as in a Listing: see folder_case.go.
	folds  bool
	checks checkList
	// usedUpTo is the last mount that may have looked up any of its names.
	usedUpTo uint32
	// vouched has, in a sparse folder, the names that the server reports on, each with the last mount before its last look.
	// wanted are those that it is to be asked about, in order.
	vouched map[string]uint32
	wanted  []string
	// doubts are the names that the host must be asked about, each since a time of the gateway's clock.
	doubts  map[string]uint64
	pending map[string]pendingName
	news    newsOrder
	// wholeAt has, by folder, the last question that was answered with all its names.
	wholeAt map[uint32]uint64
	// lostAt is when it last lost its name, and tracedAt when it was last looked for, by the gateway's clock.
	lostAt, tracedAt uint64
	// departed says that a tracer has found it outside a folder, since the host last took its name.
	departed bool
	// seenRemoved says that one has found it removed, and untraceable that a later server had no descriptor of it before that.
	seenRemoved, untraceable bool
}

// A pendingName has a change with no Result.
type pendingName struct {
	change changeRef
	// overlooked says that the host has told of the name meanwhile.
	overlooked bool
}

func (d *hostDirectory) setPending(name string, c changeRef) {
	if d.pending == nil {
		d.pending = map[string]pendingName{}
	}
	d.pending[name] = pendingName{c, d.pending[name].overlooked}
}

// A listedFor says that a directory has been listed by a folder's server since the mounts up to a number were made.
type listedFor struct{ Folder, Mount uint32 }

type checkList []listedFor

func (l checkList) index(folder uint32) int {
	return slices.IndexFunc(l, func(c listedFor) bool { return c.Folder == folder })
}

func (l checkList) covers(v *Volume) bool {
	i := l.index(v.Number)
	return i >= 0 && l[i].Mount >= v.Mount
}

// add reports whether the folder is new to the list.
func (l *checkList) add(c listedFor) bool {
	if i := l.index(c.Folder); i >= 0 {
		(*l)[i].Mount = max((*l)[i].Mount, c.Mount)
		return false
	}
	*l = append(*l, c)
	return true
}

// expire has every job list the directory again.
func (l checkList) expire(folder uint32) {
	if i := l.index(folder); i >= 0 {
		l[i].Mount = 0
	}
}

// distrust is for a directory that a folder's server does not report on any more.
func (d *hostDirectory) distrust(folder uint32) {
	d.checks.expire(folder)
	d.vouched, d.wanted = nil, nil
}

// isKnownTo reports whether a folder's server knows all the names that the chip has of a directory.
func (g *gateway) isKnownTo(f *folder, dir *hostFile) bool {
	if p := g.packed.Look(dir.key()); p != nil && slices.ContainsFunc(p.folders, func(number uint32) bool { return number != f.number }) {
		return false
	}
	return dir.directory.news.admits(f.number, dir.directory.wholeAt[f.number])
}

func (g *gateway) noteListed(f *folder, name node.Name, mount uint32) {
	if g.noteUsed(name, mount); g.files.Get(name).directory.checks.add(listedFor{f.number, mount}) {
		f.directories = g.appendKnown(f.directories, name)
	}
}

// appendKnown adds to a list of files, and now and then drops those that have no record any more.
func (g *gateway) appendKnown(list []node.Name, name node.Name) []node.Name {
	if size := len(list); size >= 1024 && size&(size-1) == 0 {
		known := slices.DeleteFunc(slices.Clone(list), func(name node.Name) bool { return g.files.Look(name) == nil })
		if len(known) <= size/2 {
			list = known
		}
	}
	return append(list, name)
}

// isCurrent reports, at the gateway, whether a directory's names may be used and granted with no word from the host.
func isCurrent(n *node.Node, dir *Ref) bool {
	file := gatewayPart.Of(n).files.Look(dir.Inode)
	if file == nil || len(file.names) == 0 && dir.Inode.Serial != dir.Volume.Top {
		return false
	}
	d := file.directory
	return d.listed && !d.frozen && !d.unreadable && len(d.doubts) == 0 && d.checks.covers(&dir.Volume)
}

// A listWait is a task's wait for the names of directories. Its zero value is ready.
type listWait struct {
	lister *lister
	asked  []hostName // see stepFor
	check  *question  // see awaitPresent
	// spellings are those that the host has been asked about.
	spellings []spellingProbe
}

// step returns nil if the directory's names may be used in this step. Its doubts count unless ignoresDoubts is set, which a task
// that holds a claim must do: a name that is claimed stays in doubt.
func (w *listWait) step(t *node.Task, dir Ref, ignoresDoubts bool) error {
	if dir.Volume.Kind != Live {
		return nil
	}
	n, g := t.Node, gatewayPart.Of(t.Node)
	if !ignoresDoubts && w.awaitPresent(t, &dir) != nil {
		return node.ErrWait
	}
	if l := w.lister; l != nil && l.done && l.dir == dir.Inode {
		if w.lister = nil; l.err != nil && l.err != errAbsent && l.err != errBusy {
			return g.explainNoRoom(g.folder(dir.Volume.Number), &dir, l.err)
		}
	}
	f, file := g.folder(dir.Volume.Number), g.files.Look(dir.Inode)
	if f == nil || file == nil || !g.isBeneath(dir.Inode, f.top) {
		if f == nil {
			return abi.ENOENT
		}
		if g.traceIfLost(n, f, dir.Inode); f.tracing > 0 {
			return g.changed.Wait(t)
		}
		return g.lostError(dir.Inode)
	}
	f.users.Add(t.From)
	d := file.directory
	if d.frozen {
		return g.changed.Wait(t)
	}
	// If the host has yet to make the directory, the chip has all its names.
	makesDo := dir.Volume.Offline && !f.reachable() || file.seen.ID == foldermsg.FileID{}
	if makesDo {
		g.unpack(n, f, dir.Inode)
	}
	if makesDo && d.listed {
		if !dir.Volume.Offline {
			g.noteListed(f, dir.Inode, dir.Volume.Mount)
		}
		return nil
	}
	if d.listed && d.checks.covers(&dir.Volume) && (ignoresDoubts || len(d.doubts) == 0) {
		return nil
	}
	if !f.reachable() {
		return g.awaitServer(t, f, &dir.Volume)
	} else if makesDo { // it has no id to ask by
		return abi.EIO
	}
	isNew := f.listers[dir.Inode] == nil
	if w.lister = g.list(n, f, dir.Inode, !d.listed || !d.checks.covers(&dir.Volume)); isNew {
		g.noteWait(n, f, dir)
	}
	return g.changed.Wait(t)
}

// awaitNames goes before the first claim of a call, with all the names that it is going to claim. It spells them as the host does.
func (c *claim) awaitNames(t *node.Task, names ...*place) error {
	for i := 0; i < len(names) && c.slot == nil; i++ {
		for woke := true; woke; {
			err := c.names.stepFor(t, *names[i])
			if err == nil {
				err = c.names.respell(t, names[i])
			}
			if err == nil {
				woke, err = wakeFor(t, *names[i])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// doubt has the host asked about a name before its directory is used again.
func (g *gateway) doubt(n *node.Node, f *folder, at hostName) {
	dir := g.files.Get(at.Dir)
	if dir == nil {
		return
	}
	if dir.directory.doubts == nil {
		dir.directory.doubts = map[string]uint64{}
	}
	dir.directory.doubts[at.Name] = g.clock
	g.list(n, f, at.Dir, false)
}

// doubtPath doubts a name, and those of the directories above it.
func (g *gateway) doubtPath(n *node.Node, f *folder, at hostName) {
	for g.isBeneath(at.Dir, f.top) {
		if g.doubt(n, f, at); at.Dir == f.top {
			return
		}
		at = g.files.Look(at.Dir).names[0]
	}
}

// A lister asks for one directory: for all its names, or only for those that are in doubt.
type lister struct {
	folder *folder
	dir    node.Name
	all    bool
	// again asks for another of all the names, if its question has been put already.
	again bool
	// ahead says that it is for a walk.
	ahead bool
	// byName says that its last question was only about some names.
	byName bool
	// bare is the answer, if that HasBareNames.
	bare *foldermsg.Listing
	// next asks about what it has left in doubt.
	next *lister
	// needs is the room for an answer that has had none.
	needs uint64

	question *question
	race     race
	done     bool
	err      error
}

// list returns the directory's lister, which it starts if there is none. One that is under way may not be enough for the caller.
func (g *gateway) list(n *node.Node, f *folder, dir node.Name, all bool) *lister {
	if f.listers[dir] == nil {
		f.listers[dir] = &lister{folder: f, dir: dir, all: all}
		n.Spawn(f.listers[dir])
	}
	return f.listers[dir]
}

func (l *lister) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	err := l.step(t, g)
	if err == node.ErrWait {
		return nil, err
	}
	if l.done, l.err = true, err; l.folder.listers[l.dir] == l {
		delete(l.folder.listers, l.dir)
	}
	if dir := g.files.Look(l.dir); err == nil && dir != nil && (len(dir.directory.doubts) > 0 || l.again) {
		l.next = g.list(t.Node, l.folder, l.dir, l.again)
	} else if err != nil && err != errAbsent && g.isDirectory(l.dir) { // the server does not watch it
		g.files.Get(l.dir).directory.distrust(l.folder.number)
		postRecalls(t.Node, l.dir)
	} else if err == nil && l.ahead {
		g.offerAhead(t.Node, l.folder, l.dir)
	}
	g.changed.WakeAll()
	return nil, nil
}

// isUnderWay counts those that follow it too: its answer may have been overtaken by another folder's older news, or a name
// doubted after it had asked. It counts only so many, since a name that is claimed stays in doubt.
func (l *lister) isUnderWay() bool {
	for tries := 0; l != nil && tries < mostTries; l, tries = l.next, tries+1 {
		if !l.done {
			return true
		}
	}
	return false
}

// mostTries bounds how often the host is asked again for news that are out of date when they arrive.
const mostTries = 8

func (l *lister) step(t *node.Task, g *gateway) error {
	for {
		if l.question == nil {
			if l.needs > 0 {
				if err := g.awaitRoom(t, l.needs); err != nil {
					return err
				}
			}
			if err := l.ask(t, g); err != nil || l.question == nil {
				return err
			}
			g.reserve(t.Node, l.question, l.needs)
		}
		err, dir := l.question.wait(t), g.files.Look(l.dir)
		if err != node.ErrWait {
			g.unreserve(l.question)
		}
		if lacks := l.question.lacks; err == abi.ENOMEM && lacks > 0 {
			l.question, l.needs, l.all = nil, lacks+lacks/16, true // it may be growing
			continue
		}
		if err != abi.ESTALE || dir == nil || l.race.isLost(g, questionsInVain, dir.parent()) {
			return err
		}
		l.question = nil
		if len(dir.names) > 0 {
			g.doubtPath(t.Node, l.folder, dir.names[0])
		}
	}
}

// ask puts the question, unless there is nothing to ask any more.
func (l *lister) ask(t *node.Task, g *gateway) error {
	dir := g.files.Look(l.dir)
	if dir == nil {
		return abi.ENOENT
	}
	target, err := g.target(l.folder, l.dir)
	if err != nil {
		return g.changed.Wait(t)
	} else if target.Path == "" {
		return errBusy // it has left the folder, and whoever waits finds out whether it is being traced
	}
	l.all, l.again = l.all || l.again, false
	d, m := dir.directory, foldermsg.List{Dir: dir.seen.ID, Path: target.Path}
	switch {
	case m.Dir == foldermsg.FileID{} && g.unanswered(dir.lastChange) && l.folder.reachable():
		return g.changed.Wait(t)
	case m.Dir == foldermsg.FileID{}:
		return errAbsent
	case !d.listed && g.packed.Look(dir.key()) == nil && (l.all || !d.unreadable && !l.folder.name.Sparse),
		l.all && (len(d.doubts) > 0 || !g.isKnownTo(l.folder, dir)), len(d.doubts) > foldermsg.MostEntries:
		m.Whole = true
	case !l.all && len(d.doubts)+len(d.wanted) == 0:
		return nil
	case !l.all:
		m.Names = d.namesToAsk()
	}
	l.byName, m.Unclosed = len(m.Names) > 0, g.unclosedAmong(t.Node, l.dir, m.Names)
	l.question = g.ask(t.Node, l.folder, l.dir, func(number uint64) any {
		m.Question = number
		return m
	})
	if l.ahead { // what the chip has is most likely still there
		g.offerAhead(t.Node, l.folder, l.dir)
	}
	return nil
}

// grantCurrent is grant for a live folder. It reports whether more than ".." may be granted.
func (sh *shard) grantCurrent(t *node.Task, dir *Ref, sl *slot, g *grantNames) bool {
	file := gatewayPart.Of(t.Node).files.Look(dir.Inode)
	if sl.name != ".." && isRestless(t.Node, dir) {
		return false
	} else if isCurrent(t.Node, dir) && !isRestless(t.Node, dir) {
		g.Listed = file.directory.checks[file.directory.checks.index(dir.Volume.Number)]
		if up := sh.slots.byName.Get(".."); up.claims == 0 { // so that the asker can name the files that it opens
			sh.grantSingly(t, up)
			g.OtherClasses = append(g.OtherClasses, grantNames{Dir: g.Dir, Name: up.name, Entry: up.entry})
		}
		return true
	}
	if g.VouchedUpTo = gatewayPart.Of(t.Node).vouchedUpTo(t.Node, dir, sl.name); g.VouchedUpTo != 0 || sl.name == ".." && file != nil && !file.directory.frozen {
		sh.grantSingly(t, sl)
		g.Name = sl.name
	}
	return false
}

func (sh *shard) grantSingly(t *node.Task, sl *slot) {
	sl.line.Add(t.From)
	sh.readers.Add(t.From)
}

// neighbourhood is how many files of a live folder are granted at once. Whoever looks at one of the host's files, as make and git
// do, is going to look at those beside it, and they seldom change.
const neighbourhood = 128

func (r *lookupName) wantsNeighbours(t *node.Task, sl *slot, g *grantNames) bool {
	s := part.Of(t.Node)
	if r.Want == wantName || r.Follower || sl.position == 0 || !s.isAtRest(sl.entry.Inode) {
		return false
	}
	return g.Classes&(1<<sl.class) == 0 || !s.inodes.Look(sl.entry.Inode).line.Holders().Has(t.From)
}

// grantNeighbours grants the attributes of the host's files that are listed near a name, and the names that are of no granted class.
func (sh *shard) grantNeighbours(t *node.Task, v Volume, near *slot, g *grantNames, withNames bool) {
	s := part.Of(t.Node)
	for sl := range sh.neighbours(s, near) {
		file := Ref{v, sl.entry.Inode}
		if in := s.grantable(t.Node, file); in != nil {
			g.OtherAttributes = append(g.OtherAttributes, in.grant(t, file, wantAttributes))
		}
		if withNames && g.Classes&(1<<sl.class) == 0 {
			sh.grantSingly(t, sh.slots.byName.Get(sl.name))
			g.OtherClasses = append(g.OtherClasses, grantNames{Dir: g.Dir, Name: sl.name, Entry: sl.entry})
		}
	}
}

// neighbours yields the names that are listed near one, and whose files are at rest.
func (sh *shard) neighbours(s *state, near *slot) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for sl := range sh.slots.added.block(near, neighbourhood) {
			if sl != near && sl.claims == 0 && s.isAtRest(sl.entry.Inode) && !yield(sl) {
				return
			}
		}
	}
}

// isAtRest reports whether a file of a live folder is homed here, and has no bytes that a guest has written.
func (s *state) isAtRest(file node.Name) bool {
	in := s.inodes.Look(file)
	return in != nil && in.live != nil && in.object == nil
}

// neighboursOf is grantNeighbours for a kernel that has a file's name, and asks for its attributes.
func (s *state) neighboursOf(t *node.Task, r Ref) *grantNames {
	sh, sl := s.listedName(t.Node, r.Inode)
	if sl == nil {
		return nil
	}
	g := new(grantNames)
	sh.grantNeighbours(t, r.Volume, sl, g, false)
	return g
}

// listedName returns the first name of a file that is at rest, or else a nil slot.
func (s *state) listedName(n *node.Node, name node.Name) (*shard, *slot) {
	file := gatewayPart.Of(n).files.Look(name)
	if file == nil || len(file.names) == 0 || file.directory != nil || !s.isAtRest(name) {
		return nil, nil
	}
	sh := s.shards.Get(file.names[0].Dir)
	if sl := sh.slots.byName.Look(file.names[0].Name); sl != nil && sl.position != 0 {
		return sh, sl
	}
	return nil, nil
}
