package fs

import (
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

// noteTransition goes before the name is changed. Names that the chip only learns of have not changed.
func (m *listingMerge) noteTransition(n *node.Node, g *gateway, at hostName, old, now Entry, story foldermsg.Story) {
	d := g.files.Look(at.Dir).directory
	if !n.Watching || old == now || !old.exists() && !d.listed && d.vouched[at.Name] == 0 {
		return
	}
	change := &transition{at: at, old: old, now: now, story: story}
	if old.exists() {
		change.links = g.files.Look(old.Inode).links
	}
	m.transitions = append(m.transitions, change)
}

// A narration has the events of the transitions of one batch.
type narration struct{ events []event }

// narrate follows the merge of them all. It tells removals, then moves, and then new files.
func (g *gateway) narrate(all []*transition) []event {
	var tale narration
	left, losses := map[node.Name]*transition{}, map[node.Name]uint32{}
	for _, c := range all {
		if c.old.exists() {
			left[c.old.Inode] = c
		}
	}
	for _, c := range all {
		if from := left[c.now.Inode]; c.now.exists() && from != nil && from.movedTo == nil && from.story&foldermsg.Removed == 0 {
			from.movedTo, c.moved = c, true
		}
	}
	lose := func(c *transition) {
		losses[c.old.Inode]++
		tale.lose(c.old, losses[c.old.Inode] >= c.links)
	}
	for _, c := range all {
		if c.old.exists() && !c.movesOld() && !c.overwrites() {
			lose(c)
			tale.toDirectory(c.at, c.old, abi.IN_DELETE)
		}
	}
	for _, c := range all {
		tale.move(c)
	}
	for _, c := range all {
		switch {
		case !c.now.exists() || c.moved:
		case c.story&foldermsg.MovedIn != 0:
			tale.toDirectory(c.at, c.now, abi.IN_MOVED_TO)
		default:
			tale.create(c, g.files.Look(c.now.Inode))
		}
		if c.overwrites() {
			lose(c)
		}
	}
	return tale.events
}

func (c *transition) movesOld() bool { return c.movedTo != nil || c.story&foldermsg.MovedOut != 0 }

// overwrites reports whether a rename has put now in the place of old.
func (c *transition) overwrites() bool {
	return c.old.exists() && c.now.exists() && !c.movesOld() && c.story&foldermsg.Removed == 0 && (c.moved || c.story&foldermsg.MovedIn != 0)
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

func (tale *narration) create(c *transition, file *hostFile) {
	isLink := file != nil && file.directory == nil && file.links > 1
	if isLink {
		tale.toFile(c.now, abi.IN_ATTRIB)
	}
	if tale.toDirectory(c.at, c.now, abi.IN_CREATE); c.now.Type == abi.S_IFREG && (!isLink || c.story&foldermsg.WrittenThere != 0) {
		tale.toDirectory(c.at, c.now, abi.IN_MODIFY)
		tale.toDirectory(c.at, c.now, abi.IN_CLOSE_WRITE)
	}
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

// tellWatchers reports changes of the host's.
func tellWatchers(n *node.Node, events []event) {
	if n.Watching && len(events) > 0 {
		n.Spawn(&tellEvents{Report{events: events}})
	}
}

type tellEvents struct{ report Report }

func (r *tellEvents) Serve(t *node.Task) (any, error) { return nil, r.report.Step(t) }
