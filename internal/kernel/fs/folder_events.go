package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// How the host's changes of names become events of inotify. The chip hears only how names differ, and how each difference began
// and ended. So it tells the shortest story that fits.

func init() { codec.Register((*tellEvents)(nil)) }

// A transition is a name that has come to stand for another file, or for none.
type transition struct {
	at       hostName
	old, now Entry
	story    foldermsg.Story
	// links are those that old had.
	links uint32
	// movedTo is the transition that old has arrived in, and moved says that now has come from another.
	movedTo     *transition
	moved, told bool
}

// isTold reports whether watchers may be told of the change of a name that had an entry. Names that the chip only learns of have not changed.
func (g *gateway) isTold(n *node.Node, at hostName, old Entry) bool {
	d := g.files.Look(at.Dir).directory
	return n.Watching && (old.exists() || d.listed || d.vouched[at.Name] != 0)
}

// noteTransition goes before the name is changed.
func (m *listingMerge) noteTransition(n *node.Node, g *gateway, at hostName, old, now Entry, story foldermsg.Story) {
	if old == now || !g.isTold(n, at, old) {
		return
	}
	change := &transition{at: at, old: old, now: now, story: story}
	if old.exists() {
		change.links = g.files.Look(old.Inode).links
	}
	m.transitions = append(m.transitions, change)
}

// keepStory is for a name that is to be asked about again. A server tells each story only once.
func (dir *hostFile) keepStory(n *node.Node, name string, story foldermsg.Story) {
	if !n.Watching || story == 0 {
		return
	} else if dir.untold == nil {
		dir.untold = map[string]foldermsg.Story{}
	}
	dir.untold[name] = story
}

// resumeStories puts those that were kept before a listing's own.
func (dir *hostFile) resumeStories(l *foldermsg.Listing) {
	if len(dir.untold) == 0 {
		return
	}
	stories := map[string]foldermsg.Story{}
	maps.Copy(stories, l.Stories)
	resume := func(name string) {
		earlier := dir.untold[name]
		if stories[name]&foldermsg.Closed != 0 {
			earlier &^= foldermsg.Unclosed
		}
		stories[name] |= earlier
		delete(dir.untold, name)
	}
	for i := range l.Entries {
		resume(l.Entries[i].Name)
	}
	for _, name := range l.Gone {
		resume(name)
	}
	if l.Whole {
		for _, name := range slices.Sorted(maps.Keys(dir.untold)) {
			resume(name)
		}
	}
	l.Stories = stories
}

// A narration has the events of the transitions of one batch.
type narration struct{ events []event }

// narrate follows the merge of them all. It tells removals, then moves, and then new files.
func (g *gateway) narrate(f *folder, all []*transition) []event {
	var tale narration
	left, losses, heirs := map[node.Name]*transition{}, map[node.Name]uint32{}, map[node.Name]int{}
	within := map[node.Name][]*transition{}
	for _, c := range all {
		within[c.at.Dir] = append(within[c.at.Dir], c)
		if c.story&(foldermsg.MovedIn|foldermsg.WrittenThere) != 0 { // on overlayfs, a new file may have got an old one's id
			heirs[c.now.Inode]++
		}
		if c.old.exists() {
			left[c.old.Inode] = c
		}
		if c.old.Type == abi.S_IFREG && c.story&foldermsg.LeftClosed != 0 {
			tale.closeOld(c, g.files.Get(c.old.Inode))
		}
	}
	for _, c := range all {
		if from := left[c.now.Inode]; c.now.exists() && from != nil && from.movedTo == nil && from.story&foldermsg.Removed == 0 {
			from.movedTo, c.moved = c, true
		}
	}
	lose := func(c *transition) {
		losses[c.old.Inode]++
		last := losses[c.old.Inode] >= c.links && g.countNamesIn(f, c.old.Inode) <= heirs[c.old.Inode]
		if file := g.files.Get(c.old.Inode); file != nil {
			file.lostLast = last
		}
		tale.lose(c.old, last)
	}
	moves := map[node.Name]*transition{}
	var remove func(*transition)
	remove = func(c *transition) {
		if c.old.exists() && c.movesOld() {
			moves[c.old.Inode] = c
		} else if c.old.exists() && !c.overwrites() && !c.told {
			c.told = true
			tale.move(moves[c.old.Inode])               // or else its watches would have ended by then
			for _, inner := range within[c.old.Inode] { // likewise
				remove(inner)
				tale.move(inner)
			}
			lose(c)
			tale.toDirectory(c.at, c.old, abi.IN_DELETE)
		}
	}
	for _, c := range all {
		remove(c)
	}
	for _, c := range all {
		tale.move(c)
	}
	for _, c := range all {
		switch {
		case !c.now.exists() || c.moved:
		case c.story&foldermsg.MovedIn != 0:
			tale.moveIn(c, g.files.Get(c.now.Inode))
		default:
			tale.create(c, g.files.Get(c.now.Inode))
		}
		if c.overwrites() {
			lose(c)
		}
	}
	return tale.events
}

func (g *gateway) countNamesIn(f *folder, name node.Name) (names int) {
	if file := g.files.Look(name); file != nil {
		for _, at := range file.names {
			names += count(g.isBeneath(at.Dir, f.top))
		}
	}
	return names
}

func (c *transition) movesOld() bool { return c.movedTo != nil || c.story&foldermsg.MovedOut != 0 }

// overwrites reports whether a rename has put now in the place of old.
func (c *transition) overwrites() bool {
	return c.old.exists() && c.now.exists() && !c.movesOld() && c.story&foldermsg.Removed == 0 && (c.moved || c.story&foldermsg.MovedIn != 0)
}

// closeOld tells of a close by the name that a file has lost since.
func (tale *narration) closeOld(c *transition, file *hostFile) {
	tale.toDirectory(c.at, c.old, abi.IN_CLOSE_WRITE)
	tale.toFile(c.old, abi.IN_CLOSE_WRITE)
	if file != nil && c.movedTo != nil && c.movedTo.story&foldermsg.WrittenThere == 0 {
		file.unclosed = false
	}
}

// lose tells a file that it has a link less.
func (tale *narration) lose(e Entry, last bool) {
	if !e.isDir() {
		tale.toFile(e, abi.IN_ATTRIB)
	}
	if e.isDir() || last {
		tale.toFile(e, abi.IN_DELETE_SELF)
	}
}

// move tells of the move of old, if any, after the one that has made room for it.
func (tale *narration) move(c *transition) {
	var chain []*transition
	for ; c != nil && !c.told && c.old.exists() && c.movesOld(); c = c.movedTo {
		c.told, chain = true, append(chain, c)
	}
	for i := len(chain) - 1; i >= 0; i-- {
		c := chain[i]
		if tale.toDirectory(c.at, c.old, abi.IN_MOVED_FROM); c.movedTo != nil {
			tale.toDirectory(c.movedTo.at, c.old, abi.IN_MOVED_TO)
		}
		tale.toFile(c.old, abi.IN_MOVE_SELF)
	}
}

// moveIn is for a file that comes from no name that the chip knows. A writer may still have had it open.
func (tale *narration) moveIn(c *transition, file *hostFile) {
	if tale.toDirectory(c.at, c.now, abi.IN_MOVED_TO); c.now.Type != abi.S_IFREG {
		return
	}
	if c.story&foldermsg.Modified != 0 {
		tale.toDirectory(c.at, c.now, abi.IN_MODIFY)
	}
	if c.story&foldermsg.Closed != 0 {
		tale.toDirectory(c.at, c.now, abi.IN_CLOSE_WRITE)
	}
	if file != nil && c.story&foldermsg.Unclosed != 0 {
		file.unclosed = true
	}
}

func (tale *narration) create(c *transition, file *hostFile) {
	isLink := file != nil && file.directory == nil && file.links > 1
	if isLink {
		tale.toFile(c.now, abi.IN_ATTRIB)
	}
	if tale.toDirectory(c.at, c.now, abi.IN_CREATE); c.now.Type == abi.S_IFREG && (!isLink || c.story&foldermsg.WrittenThere != 0) {
		if tale.toDirectory(c.at, c.now, abi.IN_MODIFY); file == nil || file.noteWrite(c.story) {
			tale.toDirectory(c.at, c.now, abi.IN_CLOSE_WRITE)
		}
	}
}

// noteWrite reports whether a close is to be told with a write of the host's. With no story, none can be waited for.
func (file *hostFile) noteWrite(story foldermsg.Story) (closed bool) {
	file.unclosed = story&foldermsg.Unclosed != 0
	return !file.unclosed || story&foldermsg.Closed != 0
}

// unclosedAmong returns the files whose close is awaited, at some names of a directory, or with none at all its names.
func (g *gateway) unclosedAmong(n *node.Node, dir node.Name, names []string) (ids []foldermsg.FileID) {
	sh := part.Of(n).shards.Look(dir)
	if !n.Watching || sh == nil {
		return nil
	}
	if len(names) == 0 {
		names = sh.names()
	}
	for _, name := range names {
		if file := g.files.Look(sh.entry(name).Inode); file != nil && file.unclosed {
			ids = append(ids, file.seen.ID)
		}
	}
	return ids
}

// takeStory goes before a file is refreshed. It tells of a close that comes with no write.
func (g *gateway) takeStory(n *node.Node, name node.Name, stat *foldermsg.Stat, story foldermsg.Story) {
	if !n.Watching || story == 0 && g.files.Look(name).story == 0 {
		return
	}
	file := g.files.Get(name)
	if file.story = story; file.unclosed && story&foldermsg.Closed != 0 && !hasOtherBytes(file.seen.Version, stat.Version) {
		file.noteWrite(story)
		tellWatchers(n, file.events(name, abi.IN_CLOSE_WRITE))
	}
}

// rewriteMasks are those of the events for a version that has other bytes, or another time.
func (file *hostFile) rewriteMasks(now *foldermsg.Stat) (masks []uint32) {
	story := file.story
	if story == 0 && file.unclosed { // a fetch has brought it
		story = foldermsg.Unclosed
	}
	if now.Version.Size != file.seen.Version.Size || story&(foldermsg.Touched|foldermsg.Modified) != foldermsg.Touched {
		masks = append(masks, abi.IN_MODIFY)
	}
	if story&foldermsg.Touched != 0 || file.mode != now.Mode {
		masks = append(masks, abi.IN_ATTRIB)
	}
	if file.noteWrite(story) {
		masks = append(masks, abi.IN_CLOSE_WRITE)
	}
	return masks
}

func (tale *narration) toDirectory(at hostName, e Entry, mask uint32) {
	tale.events = append(tale.events, nameEvent(at, e, mask))
}

func (tale *narration) toFile(e Entry, mask uint32) {
	tale.events = append(tale.events, event{File: liveKey(e.Inode), Mask: mask})
}

func cookieOf(e Entry) uint32 { return 1<<31 | uint32(e.Inode.Serial)<<10 | uint32(e.Inode.Home) }

func nameEvent(at hostName, e Entry, mask uint32) event {
	told := event{File: liveKey(at.Dir), Name: at.Name, Mask: mask}
	if mask&(abi.IN_MOVED_FROM|abi.IN_MOVED_TO) != 0 {
		told.Cookie = cookieOf(e)
	}
	if e.isDir() {
		told.Mask |= abi.IN_ISDIR
	}
	return told
}

// isWatched reports whether a guest watches a file of a live folder.
func isWatched(n *node.Node, file node.Name) bool {
	return n.Watching && len(watchPart.Of(n).interests[liveKey(file)]) > 0
}

// watchedBeneath returns the directories at or beneath one that guests watch, or in which they watch a file.
func (g *gateway) watchedBeneath(n *node.Node, top node.Name) (dirs []node.Name) {
	for _, watched := range slices.SortedFunc(maps.Keys(watchPart.Of(n).interests), func(a, b Ref) int { return compareInodes(a.Inode, b.Inode) }) {
		dir := watched.Inode
		if file := g.files.Look(dir); file != nil && file.directory == nil {
			dir = file.parent()
		}
		if watched.Volume.Kind == Live && g.isBeneath(dir, top) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// tellWatchers reports changes of the host's.
func tellWatchers(n *node.Node, events []event) {
	if n.Watching && len(events) > 0 {
		n.Spawn(&tellEvents{Report{events: events}})
	}
}

type tellEvents struct{ report Report }

func (r *tellEvents) Serve(t *node.Task) (any, error) { return nil, r.report.Step(t) }
