package fs

import (
	"maps"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// How a Listing is taken into the chip's names.
//
// A merge must not wait for a claim, whose holder may be waiting for the server's next message. So it freezes the directory, recalls
// all its grants, and changes the names in one step. It leaves out those that a guest is changing, and has them listed again.

// A batchMerge takes in listings that show the host's changes in order only together. It keeps all their directories frozen meanwhile.
type batchMerge struct {
	due    []*listingMerge
	freeze freeze
	// transitions are those of the listings that are done.
	transitions []*transition
}

func newBatchMerge(t *node.Task, g *gateway, f *folder) *batchMerge {
	b := &batchMerge{due: f.batch}
	for _, m := range b.due {
		if known := g.inodes.Look(hostKey{f.name.Account, m.listing.Dir}); len(b.due) > 1 && known != nil && g.isDirectory(known.name) {
			b.freeze.add(t, known.name)
		}
	}
	return b
}

func (b *batchMerge) step(t *node.Task, g *gateway, f *folder) error {
	if err := b.freeze.round.Wait(); err != nil {
		return err
	}
	for ; len(b.due) > 0; b.due = b.due[1:] {
		if err := b.due[0].step(t, g, f); err != nil {
			return err
		}
		b.transitions = append(b.transitions, b.due[0].transitions...)
	}
	b.freeze.thaw(g)
	tellWatchers(t.Node, g.narrate(f, b.transitions))
	return nil
}

type listingMerge struct {
	listing  *foldermsg.Listing
	question *question // or nil

	dir            node.Name
	begun, applied bool
	wereAwake      int // of the directory's names, when it began
	freeze         freeze
	displaced      []node.Name // the retained files that may lose their paths
	refreshes      node.Round
	transitions    []*transition
}

// A freeze takes back all that was granted of some directories, and keeps them from being used until thaw.
type freeze struct {
	dirs  []node.Name
	round node.Round
}

func (z *freeze) add(t *node.Task, dir node.Name) {
	file := gatewayPart.Of(t.Node).files.Get(dir)
	if file == nil || file.released || file.directory.frozen {
		return
	}
	file.directory.frozen, z.dirs = true, append(z.dirs, dir)
	sh := part.Of(t.Node).shards.Get(dir)
	for _, reader := range sh.readers {
		z.round.Ask(t, reader, recallDirectory{dir})
	}
	sh.readers = nil
}

func (z *freeze) thaw(g *gateway) {
	for _, dir := range z.dirs {
		if file := g.files.Get(dir); file != nil {
			file.directory.frozen = false
		}
	}
}

// asked is as for newsOrder.admits.
func (m *listingMerge) asked() uint64 {
	if m.question == nil {
		return 0
	}
	return m.question.number
}

func (m *listingMerge) step(t *node.Task, g *gateway, f *folder) error {
	if !m.begun {
		m.giveBareNames(f)
		if m.listing.Errno != 0 && m.question != nil {
			return nil
		} else if !m.findDirectory(t.Node, g, f) {
			m.begun, m.applied = true, true
			m.passOver(t, g, f)
			return m.refreshes.Wait()
		}
		m.begun, m.wereAwake = true, part.Of(t.Node).shards.Look(m.dir).awake()
		if m.applied = m.listing.Errno != 0; m.applied {
			m.freeze.add(t, m.dir)
			g.files.Get(m.dir).directory.distrust(f.number)
		} else {
			m.takeFolding(t, g)
			m.freezeAffected(t, g, f)
			m.checkBasis(t, g, f)
		}
	}
	if err := m.freeze.round.Wait(); err != nil {
		return err
	}
	if !m.applied && g.mayBeOpenUntold(m.displaced) {
		return g.changed.Wait(t)
	}
	if !m.applied && g.isDirectory(m.dir) {
		m.applied = true
		m.apply(t, g, f)
	}
	if err := m.refreshes.Wait(); err != nil {
		return err
	}
	m.freeze.thaw(g)
	if q := m.question; q != nil && g.isDirectory(m.dir) && len(q.message.(foldermsg.List).Names) == 0 {
		g.noteListed(f, m.dir, q.lastMount)
		g.files.Get(m.dir).directory.unreadable = false
	} else if q != nil && g.isDirectory(m.dir) && f.name.Sparse {
		g.files.Get(m.dir).directory.vouch(q.message.(foldermsg.List).Names, q.lastMount)
	}
	return nil
}

// takeFolding takes back the grants that have names as absent, if the directory turns out to fold case.
func (m *listingMerge) takeFolding(t *node.Task, g *gateway) {
	if m.listing.Folds && !g.folds(m.dir) {
		m.freeze.add(t, m.dir)
		g.files.Get(m.dir).directory.folds = true
	}
}

// checkBasis has the folder's jobs list the directory again, if the listing has only differences from names that are not the chip's.
func (m *listingMerge) checkBasis(t *node.Task, g *gateway, f *folder) {
	switch dir := g.files.Get(m.dir); {
	case m.question != nil && m.listing.Whole:
		if dir.directory.wholeAt == nil {
			dir.directory.wholeAt = map[uint32]uint64{}
		}
		dir.directory.wholeAt[f.number] = m.question.number
	case m.question == nil && !m.listing.Whole && !g.isKnownTo(f, dir):
		m.freeze.add(t, m.dir)
		dir.directory.distrust(f.number)
	}
}

// isDirectory reports whether a directory still exists on the chip.
func (g *gateway) isDirectory(name node.Name) bool {
	file := g.files.Look(name)
	return file != nil && !file.released && file.directory != nil
}

// findDirectory reports whether the listing is of a directory that is in use. If not, it is packed away.
func (m *listingMerge) findDirectory(n *node.Node, g *gateway, f *folder) bool {
	key := hostKey{f.name.Account, m.listing.Dir}
	if m.question != nil {
		m.dir = m.question.subject
	} else if known := g.inodes.Look(key); known != nil {
		m.dir = known.name
	}
	if g.isDirectory(m.dir) {
		if d := g.files.Look(m.dir).directory; m.question != nil || d.listed || d.unreadable || f.name.Sparse {
			g.unpack(n, f, m.dir)
			return true
		}
	}
	if m.question == nil && m.listing.Errno == 0 && !f.name.Sparse {
		g.packListing(f, key, m.listing)
	}
	return false
}

// passOver is for a listing whose names are not taken in. Nothing else tells of the directory's own times.
func (m *listingMerge) passOver(t *node.Task, g *gateway, f *folder) {
	switch l := m.listing; {
	case l.Errno != 0 || l.Stat.Mode&abi.S_IFMT != abi.S_IFDIR:
	case g.isDirectory(m.dir):
		g.refresh(t, &m.refreshes, f, m.dir, &l.Stat, m.asked())
	case !l.Whole:
		g.clock++
		g.passedOverAt = g.clock
	}
}

// A difference is a name that stands for another file on the host than on the chip, or has other Traits. stat is nil if it stands for none there.
type difference struct {
	name string
	stat *foldermsg.Stat
}

// roomFor is the most that it takes to give them inodes.
func roomFor(differences []difference) (bytes uint64) {
	for _, d := range differences {
		if d.stat != nil {
			bytes += recordOverhead + overheadOf(d.stat.Mode)
		}
	}
	return bytes
}

// differences has the new names before those that have gone, so that a file which has moved is never without one.
func (m *listingMerge) differences(n *node.Node, g *gateway, f *folder) (list []difference) {
	sh, l := part.Of(n).shards.Look(m.dir), m.listing
	n.Charge(64 * (len(l.Entries) + len(l.Gone)))
	gone := l.Gone
	if l.Whole {
		gone = sh.names()
	}
	if len(gone) > 0 {
		named := make(map[string]bool, len(l.Entries))
		for i := range l.Entries {
			named[l.Entries[i].Name] = true
		}
		gone = slices.DeleteFunc(slices.Clone(gone), func(name string) bool { return named[name] || !isEntryName(name) })
	}
	m.wakeMentioned(n, g, f, gone)
	for i := range l.Entries {
		if e := &l.Entries[i]; isEntryName(e.Name) && !g.hidesDraft(e.Name) && !g.agrees(f, sh, e) {
			list = append(list, difference{e.Name, &e.Stat})
		}
	}
	for _, name := range gone {
		if sh.entry(name).exists() {
			list = append(list, difference{name: name})
		}
	}
	return list
}

// agrees reports whether a name stands for the same file on the chip as in a listing, with the same Traits.
func (g *gateway) agrees(f *folder, sh *shard, e *foldermsg.Entry) bool {
	if d := sh.dormantAt(e.Name); d != nil {
		return d.isOf(&e.Stat)
	}
	had := sh.entry(e.Name)
	return had.exists() && had.Inode == g.recogniseAt(f, had, &e.Stat) && had.Traits == e.Stat.Traits
}

func isEntryName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.Contains(name, "/")
}

// entry and names are for a shard that has no base.
func (sh *shard) entry(name string) Entry {
	if sl := sh.slots.byName.Look(name); sl != nil {
		return sl.entry
	}
	return Entry{}
}

func (sh *shard) names() (names []string) {
	for sl := range sh.slots.added.all() {
		names = append(names, sl.name)
	}
	return names
}

// freezeAffected freezes the directory if its names differ, and any that has moved into it, with the one that this has left.
func (m *listingMerge) freezeAffected(t *node.Task, g *gateway, f *folder) {
	for _, d := range m.differences(t.Node, g, f) {
		if old := part.Of(t.Node).shards.Look(m.dir).entry(d.name); old.exists() {
			m.displaced = append(m.displaced, g.retainedAt(old.Inode)...)
		}
		if m.freeze.add(t, m.dir); d.stat == nil {
			continue
		}
		if moved := g.recognise(f, d.stat); g.isDirectory(moved) {
			m.freeze.add(t, moved)
			m.freeze.add(t, g.files.Look(moved).parent())
		}
	}
	g.unretain(t.Node, m.displaced...)
}

func (m *listingMerge) apply(t *node.Task, g *gateway, f *folder) {
	n, l, d := t.Node, m.listing, g.files.Get(m.dir).directory
	g.clock++
	m.resolveDoubts(d)
	g.files.Get(m.dir).resumeStories(l)
	isNews, sh := d.news.admits(f.number, m.asked()), part.Of(n).shards.Look(m.dir)
	differences := m.differences(n, g, f)
	wakes := isSmall(n, sh.present+len(differences)) && g.hasRoom(n, roomFor(differences))
	for _, diff := range differences {
		at := hostName{m.dir, diff.name}
		if pending, is := d.pending[diff.name]; is {
			d.pending[diff.name] = pendingName{pending.change, true}
		} else if !isNews || !g.isFree(n, at) || !m.change(n, g, f, at, diff.stat, wakes) {
			g.doubt(n, f, at)
			g.files.Get(m.dir).keepStory(n, diff.name, l.Stories[diff.name])
		} else {
			d.news.note(f.number, g.clock)
		}
	}
	d.listed, d.forgotten = d.listed || l.Whole, d.forgotten && !l.Whole
	for i := range l.Entries {
		e := &l.Entries[i]
		if had := sh.entry(e.Name); had.isDormant() {
			g.revise(n, f, hostName{m.dir, e.Name}, &e.Stat, m.asked())
		} else if had.exists() && had.Inode == g.recogniseAt(f, had, &e.Stat) {
			g.takeStory(n, had.Inode, &e.Stat, l.Stories[e.Name])
			g.refresh(t, &m.refreshes, f, had.Inode, &e.Stat, m.asked())
		}
	}
	if l.Stat.Mode&abi.S_IFMT == abi.S_IFDIR {
		g.refresh(t, &m.refreshes, f, m.dir, &l.Stat, m.asked())
	}
	g.noteListed(f, m.dir, 0)
	g.noteCached(n, m.dir, everyPosition, sh.awake()-m.wereAwake)
}

// resolveDoubts drops those that the question was about, unless they have been raised anew since.
func (m *listingMerge) resolveDoubts(d *hostDirectory) {
	if m.question == nil {
		return
	}
	names := m.question.message.(foldermsg.List).Names
	if m.listing.Whole {
		names = slices.Sorted(maps.Keys(d.doubts))
	}
	for _, name := range names {
		if d.doubts[name] < m.question.number {
			delete(d.doubts, name)
		}
	}
}

// isFree reports whether a name can be changed with no claim.
func (g *gateway) isFree(n *node.Node, at hostName) bool {
	d, sl := g.files.Look(at.Dir).directory, part.Of(n).shards.Look(at.Dir).slots.byName.Look(at.Name)
	_, pending := d.pending[at.Name]
	return d.frozen && !pending && (sl == nil || sl.claims == 0) && part.Of(n).shards.Look(at.Dir).phase == inUse
}

// change makes a name stand for what it does on the host, and reports whether that could be decided.
// A file that is new to the chip is dormant, unless wakes is set or watchers may be told of it.
func (m *listingMerge) change(n *node.Node, g *gateway, f *folder, at hostName, stat *foldermsg.Stat, wakes bool) bool {
	var now Entry
	old := part.Of(n).shards.Look(at.Dir).entry(at.Name)
	if stat != nil {
		name := g.recogniseAt(f, old, stat)
		switch {
		case name == node.Name{} && !wakes && !g.isTold(n, at, old):
			file := &dormantFile{stat: *stat}
			file.news.note(f.number, g.clock)
			m.takeAway(n, g, f, at, old, g.putDormant(n, at, file))
			return true
		case name == node.Name{}:
			name = g.addFile(n, f, stat)
		case name == old.Inode:
			g.putName(n, at, g.files.Look(name).entryWith(name, stat))
			return true
		case !g.isDirectory(name):
			file := g.files.Get(name)
			file.renamed = file.seen.Version != stat.Version
		case g.isBeneath(at.Dir, name) && (name == at.Dir || g.isBeneath(name, f.top)):
			if m.question == nil { // the names above are out of date. If the host says so again, it is mounted within itself
				g.doubtPath(n, f, at)
			}
			return true
		case g.isMoving(at.Dir), !g.detachFrom(n, f, at.Dir, name), !m.uproot(n, g, name):
			return false
		}
		now = g.files.Look(name).entryWith(name, stat)
	}
	m.noteTransition(n, g, at, old, now, m.listing.Stories[at.Name])
	m.takeAway(n, g, f, at, old, g.putName(n, at, now))
	if now.isDir() && g.files.Look(now.Inode).directory.lostAt != 0 {
		for _, dir := range g.watchedBeneath(n, now.Inode) { // the server may have lost sight of them on the way
			g.list(n, f, dir, true).again = true
		}
	}
	return true
}

// takeAway follows the change of a name that had an entry, whose file may be nameless now.
func (m *listingMerge) takeAway(n *node.Node, g *gateway, f *folder, at hostName, old Entry, nameless bool) {
	if nameless {
		g.disown(n, f, old.Inode, m.listing.Stories[at.Name]&foldermsg.MovedOut != 0)
	} else if g.hasLeft(old.Inode) { // its other names are in directories that have left
		g.traceHeld(n, old.Inode)
	}
}

// detachFrom reports whether a directory is no longer beneath another, which the host has beneath it. Some name between the two is
// out of date. So it takes away the first, and has the host asked about that.
func (g *gateway) detachFrom(n *node.Node, f *folder, dir, above node.Name) bool {
	if !g.isBeneath(dir, above) {
		return true
	}
	for g.files.Look(dir).parent() != above {
		dir = g.files.Look(dir).parent()
	}
	at := g.files.Look(dir).names[0]
	if !g.isFree(n, at) {
		return false
	}
	g.putName(n, at, Entry{})
	g.disown(n, f, dir, true)
	g.doubt(n, f, at)
	return true
}

// uproot takes a directory that has moved away from where it was, if it can.
func (m *listingMerge) uproot(n *node.Node, g *gateway, name node.Name) bool {
	dir := g.files.Look(name)
	if !g.isFree(n, hostName{name, ".."}) || dir.moving > 0 || g.unanswered(dir.lastChange) {
		return false
	}
	if len(dir.names) > 0 {
		was := dir.names[0]
		if !g.isFree(n, was) {
			return false
		}
		m.noteTransition(n, g, was, dir.entry(name), Entry{}, foldermsg.MovedOut)
		g.putName(n, was, Entry{})
	}
	return true
}

// putName changes a name of which nothing is granted, in the shard and in the records. It reports whether that leaves a file with none.
func (g *gateway) putName(n *node.Node, at hostName, e Entry) (nameless bool) {
	s := part.Of(n)
	sh := s.shards.Get(at.Dir)
	sl := sh.slot(n, at.Name)
	if sl.entry.exists() {
		nameless = g.dropName(sl.entry.Inode, at)
	}
	sh.put(n, sl, e)
	if sh.tidy(sl); e.isDormant() {
		return nameless
	}
	g.addName(e.Inode, at)
	if e.Traits&foldermsg.OnReadOnly != 0 {
		file := g.files.Get(e.Inode)
		file.readOnly = append(file.readOnly, file.names[len(file.names)-1])
	}
	if e.isDir() {
		child := s.shards.Get(e.Inode)
		child.put(n, child.slot(n, ".."), parentEntry(sh.dir, at.Name))
	}
	return nameless
}

// disown is for a file whose last name the host has taken.
func (g *gateway) disown(n *node.Node, f *folder, name node.Name, moved bool) {
	g.traceHeld(n, name)
	g.endLingeringOf(n, name)
	file := g.files.Get(name)
	follows := (moved || file.directory == nil && file.links > 1) && (isWatched(n, name) || file.directory != nil && len(g.watchedBeneath(n, name)) > 0)
	if follows {
		g.trace(n, f, name).follows = true
		g.traceWatchedBeneath(n, f, name)
	}
	if file.directory == nil {
		if !follows {
			g.tellNameless(n, f, name, 0)
		}
		return
	}
	file.directory.departed = false
	g.orphans = g.appendKnown(g.orphans, name)
	postRecalls(n, name)
}

// tellNameless lets the inode of a file with no name go, once it is closed. links are those that it has outside the folder.
func (g *gateway) tellNameless(n *node.Node, f *folder, name node.Name, links uint32) {
	g.files.Get(name).links = links
	n.Post(name.Home, &update{File: Ref{f.volume(), name}, Edit: setLinks{Links: links, Nameless: true}})
}

// postRecalls takes back the names of a directory that cannot be found, and does not wait for that.
func postRecalls(n *node.Node, name node.Name) {
	for _, reader := range part.Of(n).shards.Look(name).readers {
		n.Post(reader, recallDirectory{name})
	}
}
