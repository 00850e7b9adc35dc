package fs

import (
	"maps"
	"slices"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A tree may have millions of files, and a shard's name with its inode and its record takes about a kilobyte. So a directory that
// has only been fetched ahead stays packed, as it was listed, and the files of those that were listed longest ago are packed again.

func init() { codec.Register((*eviction)(nil), recallFiles{}, (*pageDrop)(nil), dropPages{}) }

// A packedListing has names of a directory that are not in its shard.
type packedListing struct {
	entries []packedEntry // sorted by name
	// folders are those whose servers count on the chip to remember it.
	folders []uint32
}

func (*packedListing) Settled() bool { return true }

type packedEntry struct {
	foldermsg.Entry
	// position is the one that it had in the shard, or 0.
	position uint64
}

func (e packedEntry) compare(name string) int { return strings.Compare(e.Name, name) }

// packListing takes in a listing of a directory that no job has used.
func (g *gateway) packListing(f *folder, key hostKey, l *foldermsg.Listing) {
	p := g.packed.Get(key)
	switch {
	case p == nil && !l.Whole:
		return
	case p == nil:
		p = new(packedListing)
		g.packed.Set(key, p)
	}
	if l.Whole {
		p.entries = make([]packedEntry, 0, len(l.Entries))
	}
	if !slices.Contains(p.folders, f.number) {
		p.folders, f.packed = append(p.folders, f.number), append(f.packed, key)
	}
	for _, name := range l.Gone {
		if i, found := slices.BinarySearchFunc(p.entries, name, packedEntry.compare); found {
			p.entries = slices.Delete(p.entries, i, i+1)
		}
	}
	for _, e := range l.Entries {
		if i, found := slices.BinarySearchFunc(p.entries, e.Name, packedEntry.compare); found {
			p.entries[i].Entry = e
		} else {
			p.entries = slices.Insert(p.entries, i, packedEntry{Entry: e})
		}
	}
}

// unpack puts a directory's packed names in its shard, if it has any. Nothing of such a directory is granted.
func (g *gateway) unpack(n *node.Node, f *folder, name node.Name) {
	dir := g.files.Look(name)
	p := g.packed.Look(dir.key())
	if p == nil || dir.directory.listed {
		return
	}
	g.packed.Delete(dir.key())
	d, sh := g.files.Get(name).directory, part.Of(n).shards.Get(name)
	d.listed, d.evicted = true, false
	g.clock++
	for _, number := range p.folders {
		d.news.note(number, g.clock)
	}
	n.Charge(256 * len(p.entries))
	for i := range p.entries {
		e, at := &p.entries[i], hostName{name, p.entries[i].Name}
		file := g.recogniseAt(f, Entry{}, &e.Stat)
		if known := g.files.Look(file); known == nil {
			file = g.addFile(n, f, &e.Stat)
		} else if known.directory != nil && (len(known.names) > 0 || g.isBeneath(name, file) || g.isMoving(name)) {
			g.doubt(n, f, at)
			continue
		} else if len(known.names) == 0 {
			g.doubt(n, f, at)
		}
		if g.isDirectory(file) {
			postRecalls(n, file)
		}
		if e.position != 0 { // a listing that is under way must find it where it was
			sl := sh.slot(n, e.Name)
			sl.position = e.position
			sh.slots.added.add(sl)
			sh.class(sl.class).size++
		}
		g.putName(n, at, g.files.Look(file).entryWith(file, &e.Stat))
	}
	sh.slots.added.sort()
	g.noteListed(f, name, 0)
	g.noteCached(n, name, len(p.entries))
}

// unpackIfEvicted is for a call's second claim, which does not wait for names: its directory may have been evicted since the first.
func (g *gateway) unpackIfEvicted(n *node.Node, dir Ref) {
	if f := g.folder(dir.Volume.Number); f != nil && g.isDirectory(dir.Inode) {
		g.unpack(n, f, dir.Inode)
	}
}

// A cacheQueue has the directories to which files of the host's have been added, oldest first.
// It has each only once, or the unpacking of a large one could evict that again.
type cacheQueue struct {
	added []cachedFiles
	files int
}

type cachedFiles struct {
	dir   node.Name
	files int
	time  int64
}

// The gateway keeps mostCached files unpacked, and the last leastCached directories however large they are. Tests lower them.
var mostCached, leastCached = 1 << 15, 16

// noteCached evicts nothing that was added since the kernel last heard anything, or two calls could evict each other's names for ever.
func (g *gateway) noteCached(n *node.Node, dir node.Name, files int) {
	if files == 0 {
		return
	}
	c := &g.cache
	c.files += files
	if i := slices.IndexFunc(c.added, func(earlier cachedFiles) bool { return earlier.dir == dir }); i >= 0 {
		files += c.added[i].files
		c.added = slices.Delete(c.added, i, i+1)
	}
	c.added = append(c.added, cachedFiles{dir, files, n.LearntTime()})
	for c.files > min(mostCached, int(n.Self().Memory/inodeOverhead/4)) && len(c.added) > leastCached && c.added[0].time < n.LearntTime() {
		g.post(n, &eviction{dir: c.added[0].dir})
		c.added, c.files = c.added[1:], c.files-c.added[0].files
	}
}

// An eviction packs the files of a directory that are as the host has them, and not in use. It is served from the inbox.
type eviction struct {
	dir node.Name

	begun  bool
	files  []Listed // whose turns it has
	freeze freeze
}

func (e *eviction) Serve(t *node.Task) (any, error) {
	n, s, g := t.Node, part.Of(t.Node), gatewayPart.Of(t.Node)
	if !e.begun {
		if !g.isQuiet(n, e.dir) {
			return nil, nil
		}
		e.begun = true
		e.recall(t, g)
	}
	if err := e.freeze.round.Wait(); err != nil {
		return nil, err
	}
	quiet, packed := g.isQuiet(n, e.dir), new(packedListing)
	for _, l := range e.files {
		name, in := l.Entry.Inode, s.inodes.Get(l.Entry.Inode)
		for _, holder := range slices.Clone(in.line.Holders()) {
			in.line.Remove(holder)
		}
		s.endTurn(t, name, in)
		if quiet && s.shards.Look(e.dir).entry(l.Name) == l.Entry && g.isEvictable(n, name) {
			packed.entries = append(packed.entries, packedEntry{foldermsg.Entry{Name: l.Name, Stat: hostStat(g.files.Look(name), in, l.Entry.Traits)}, l.Position})
			g.putName(n, hostName{e.dir, l.Name}, Entry{})
			g.release(n, name)
			delete(g.files.Get(e.dir).directory.vouched, l.Name)
		}
	}
	if len(packed.entries) > 0 && g.files.Look(e.dir).directory.listed {
		slices.SortFunc(packed.entries, func(a, b packedEntry) int { return a.compare(b.Name) })
		dir := g.files.Get(e.dir)
		dir.directory.listed, dir.directory.evicted = false, true
		g.packed.Set(dir.key(), packed)
	}
	e.freeze.thaw(g)
	return nil, nil
}

// recall takes back the directory's names and its files' attributes, which shows who has them open.
func (e *eviction) recall(t *node.Task, g *gateway) {
	s, held := part.Of(t.Node), map[node.ID][]node.Name{}
	for sl := range s.shards.Look(e.dir).slots.added.all() {
		if g.isEvictable(t.Node, sl.entry.Inode) {
			line := &s.inodes.Get(sl.entry.Inode).line
			_ = line.Lock(t) // nobody has the turn
			for _, holder := range line.Holders() {
				held[holder] = append(held[holder], sl.entry.Inode)
			}
			e.files = append(e.files, Listed{Position: sl.position, Name: sl.name, Entry: sl.entry})
		}
	}
	if len(e.files) > 0 {
		e.freeze.add(t, e.dir)
	}
	for _, holder := range slices.Sorted(maps.Keys(held)) {
		e.freeze.round.Ask(t, holder, recallFiles{held[holder]})
	}
}

// isQuiet reports whether a directory is listed, and nothing is being done in it. Nothing is evicted while a server is
// away, since the records say what has been read under its locks.
func (g *gateway) isQuiet(n *node.Node, name node.Name) bool {
	if !g.isDirectory(name) {
		return false
	}
	dir, sh := g.files.Look(name), part.Of(n).shards.Look(name)
	isAway := func(c listedFor) bool {
		return !g.folder(c.Folder).reachable() || g.folder(c.Folder).absence.catchingUp > 0
	}
	d := dir.directory
	return (d.listed || d.vouched != nil && !d.evicted) && len(d.pending)+len(d.doubts)+len(sh.claimed) == 0 && sh.phase == inUse && dir.seen.ID != foldermsg.FileID{} &&
		!slices.ContainsFunc(d.checks, isAway)
}

func (g *gateway) isEvictable(n *node.Node, name node.Name) bool {
	s, file := part.Of(n), g.files.Look(name)
	in := s.inodes.Look(name)
	if in == nil || !file.isTheHosts() || file.directory != nil || file.links != 1 || len(file.names) != 1 || file.overlooked || g.unanswered(file.lastChange) {
		return false
	}
	if in.live.filler != 0 || in.Extended && slices.ContainsFunc(in.xattrs.list, func(x Xattr) bool { return !isUserXattr(x) }) { // the host has neither
		return false
	}
	return in.object == nil && !in.isOpen() && !in.line.Busy() && in.owners == nil && in.UID == cred.NoID && in.GID == cred.NoID &&
		in.live.fetching == 0 && !in.hasPrinters() && writerPart.Of(n).dirty[name] == nil && !isWatched(n, name)
}

func hostStat(file *hostFile, in *inode, traits foldermsg.Traits) foldermsg.Stat {
	content, pack := in.Content, foldermsg.Pack{}
	if in.Packed {
		content, pack = in.live.content, foldermsg.Pack{Name: in.Content, Page: in.PackPage, Size: uint32(in.Size)}
	}
	return foldermsg.Stat{
		ID: file.seen.ID, Version: file.seen.Version, Mode: in.Mode, Links: in.Links, Size: in.Size, Atime: in.Atime, Mtime: in.Mtime, Ctime: in.Ctime,
		Denied: in.Denied, Foreign: in.Foreign, ReadOnly: in.ReadOnly, Target: file.target, Xattrs: in.userXattrs(), Content: content, Pack: pack,
		Holes: in.Holes, Gaps: in.live.gaps, Far: in.Far, Shift: file.shift, Traits: traits, Device: in.HostDevice, Rdev: in.Device,
	}
}

type recallFiles struct{ Inodes []node.Name }

func (r recallFiles) Serve(t *node.Task) (any, error) {
	for _, name := range r.Inodes {
		part.Of(t.Node).dropAttributes(t.Node, name)
	}
	return nil, nil
}

// dropWrittenPages gives back the memory of the files that jobs have written. The next job that reads one fetches it.
func (g *gateway) dropWrittenPages(n *node.Node, f *folder) {
	drop := new(pageDrop)
	for _, name := range f.written {
		if file := g.files.Get(name); file != nil {
			file.written = false
			if g.sharer(name, f) == nil && file.seen.Version != (foldermsg.Version{}) {
				drop.files = append(drop.files, dropPages{name, file.flushes})
			}
		}
	}
	if f.written, drop.volume = nil, f.volume(); drop.files != nil {
		g.post(n, drop)
	}
}

// A pageDrop is served from the inbox: see setUnfetched.
type pageDrop struct {
	volume Volume
	files  []dropPages

	round node.Round
}

func (r *pageDrop) Serve(t *node.Task) (any, error) {
	for _, e := range r.files {
		r.round.Ask(t, e.Inode.Home, &update{File: Ref{r.volume, e.Inode}, Edit: e})
	}
	r.files = nil
	return nil, r.round.Wait()
}

// sharer returns a folder other than f that has a file, or nil.
func (g *gateway) sharer(name node.Name, f *folder) *folder {
	for _, other := range g.folders {
		if other != f && g.isBeneath(name, other.top) {
			return other
		}
	}
	return nil
}

// dropPages is the Edit for one such file. It does nothing if that has been changed since the host had all of it.
type dropPages struct {
	Inode   node.Name
	Flushes uint64
}

func (e dropPages) apply(t *node.Task, in *inode) (any, error) {
	if in.isFlushed(t.Node, e.Inode, e.Flushes) && in.object != nil && !in.isOpen() {
		in.dropObject()
		in.setUnfetched(t.Node, e.Inode, in.Size > 0)
	}
	return nil, nil
}

// forgetFolder drops all that was cached only for a folder that is no more.
func (g *gateway) forgetFolder(n *node.Node, f *folder) {
	for _, key := range f.packed {
		if p := g.packed.Get(key); p != nil && slices.Contains(p.folders, f.number) {
			if p.folders = slices.DeleteFunc(p.folders, func(number uint32) bool { return number == f.number }); len(p.folders) == 0 {
				g.packed.Delete(key)
			}
		}
	}
	for _, name := range f.directories {
		if dir := g.files.Get(name); dir != nil {
			dir.directory.checks = slices.DeleteFunc(dir.directory.checks, func(c listedFor) bool { return c.Folder == f.number })
			delete(dir.directory.wholeAt, f.number)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(f.writers)) {
		n.Post(id, &flushFolder{Folder: f.volume().folder(), Last: true})
	}
	g.dropTrees(n, f.top)
	g.dropOrphans(n)
	if len(g.folders) == 0 {
		g.cache = cacheQueue{}
	}
}

// dropOrphans forgets the orphans, but for those in which a job of any folder has something open. A tracer may be about to find those.
func (g *gateway) dropOrphans(n *node.Node) {
	if len(g.orphans) == 0 {
		return
	}
	used := map[node.Name]bool{}
	for _, f := range g.folders {
		if f.mounts == 0 {
			continue
		}
		for _, file := range slices.SortedFunc(maps.Keys(f.held), compareInodes) {
			g.eachAbove(file, func(name node.Name, _ *hostFile) { used[name] = true })
		}
	}
	var kept, unused []node.Name
	for _, name := range g.orphans {
		if used[name] {
			kept = append(kept, name)
		} else {
			unused = append(unused, name)
		}
	}
	g.orphans = kept
	g.dropTrees(n, unused...)
}

// dropTrees forgets those of some directories that are in no folder, with all that is beneath them.
func (g *gateway) dropTrees(n *node.Node, dirs ...node.Name) {
	for len(dirs) > 0 {
		name := dirs[len(dirs)-1]
		dirs = dirs[:len(dirs)-1]
		if !g.isDirectory(name) || len(g.files.Look(name).names) > 0 || g.sharer(name, nil) != nil {
			continue
		}
		sh := part.Of(n).shards.Get(name)
		for _, child := range sh.names() {
			if e := sh.entry(child); !g.putName(n, hostName{name, child}, Entry{}) {
				continue
			} else if e.isDir() {
				dirs = append(dirs, e.Inode)
			} else {
				g.releaseUnlessOpen(n, e.Inode)
			}
		}
		remove := &removeShard{Dir: sh.dir}
		remove.end(n)
		n.Post(n.ID, remove)
		if dir := g.files.Look(name); dir.directory.evicted {
			g.packed.Delete(dir.key())
		}
		g.release(n, name)
	}
}

// releaseUnlessOpen is for a file whose last name the chip has forgotten. It may have left another folder, where a job still has it open.
func (g *gateway) releaseUnlessOpen(n *node.Node, name node.Name) {
	for _, f := range g.folders {
		if file := g.files.Look(name); f.mounts > 0 && f.held[name] > 0 && !file.released {
			n.Post(name.Home, &update{File: Ref{f.volume(), name}, Edit: setLinks{Links: file.links, Nameless: true}})
			return
		}
	}
	g.release(n, name)
}
