package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A tree may have millions of files. So the names that woke longest ago go back to sleep (folder_dormant.go), and for want of memory
// all do that can (folder_shed.go).
//
// Invariant: a file is evicted only while it is open nowhere, and the host has all that the chip knows of it. Its inode goes in the step that finds so.
// A call that has only looked it up then meets ESTALE, and starts again.
//
// Invariant: a directory is evicted only while no job could have looked it up. A walk holds nothing, and takes one that has gone to be removed.

func init() { codec.Register((*eviction)(nil), (*retirement)(nil), idleFiles{}, recallFiles{}) }

// A cacheQueue has the names that have been given inodes for files of the host's, oldest first.
type cacheQueue struct {
	added []cachedFiles
	files int
}

type cachedFiles struct {
	dir       node.Name
	positions positionRange
	files     int
	time      int64
}

// The gateway keeps mostCached files awake, and the last leastCached companies however large they are. Tests lower them.
var mostCached, leastCached = 1 << 15, 2

// noteCached evicts nothing that was added since the kernel last heard anything, or two calls could evict each other's names for ever.
// The queue has each company only once, or the waking of a large one could evict that again.
func (g *gateway) noteCached(n *node.Node, dir node.Name, positions positionRange, files int) {
	if files <= 0 {
		return
	}
	c := &g.cache
	c.files += files
	if i := slices.IndexFunc(c.added, func(earlier cachedFiles) bool { return earlier.dir == dir && earlier.positions == positions }); i >= 0 {
		files += c.added[i].files
		c.added = slices.Delete(c.added, i, i+1)
	}
	c.added = append(c.added, cachedFiles{dir, positions, files, n.LearntTime()})
	for c.files > min(mostCached, int(n.Self().Memory/inodeOverhead/4)) && len(c.added) > leastCached && c.added[0].time < n.LearntTime() {
		g.post(n, &eviction{dir: c.added[0].dir, left: c.added[0].positions})
		c.added, c.files = c.added[1:], c.files-c.added[0].files
	}
}

// An eviction puts some names of a directory to sleep, a batch at a time. It is served from the inbox.
type eviction struct {
	dir  node.Name
	left positionRange
	// thorough is for want of memory, and takes in directories and what guests have written. It then forgets the names too, if it can.
	thorough bool

	batch *evictionBatch
	// freed is about the memory that has come free, and freedAfar says that some of it is other kernels'.
	freed     uint64
	freedAfar bool
}

// mostInBatch bounds the turns that an eviction has at a time.
const mostInBatch = 1024

type evictionBatch struct {
	names  []Listed
	freeze freeze
	here   retirement
	// afar asks the other homes. Nothing can be undone that they do, so the names of their files are claimed meanwhile.
	afar   node.Round
	others []retiree
	claims []*claim
}

func (e *eviction) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	for e.batch != nil || e.begin(t, g) {
		b := e.batch
		if err := b.freeze.round.Wait(); err != nil {
			return nil, err
		}
		if b.afar.Len() == 0 {
			b.askHomes(t, g)
		}
		if b.afar.Wait() != nil || b.here.recalls.Wait() != nil {
			return nil, node.ErrWait
		}
		e.finish(t, g)
		b.freeze.thaw(g)
		e.batch = nil
	}
	return nil, nil
}

// begin chooses the next batch, and reports whether there is one. It takes back the directory's names and its files' attributes.
func (e *eviction) begin(t *node.Task, g *gateway) bool {
	n := t.Node
	if e.left.isEmpty() || !e.mayGoOn(n, g) {
		return false
	}
	b := &evictionBatch{here: retirement{Written: e.takesWritten(g)}}
	sh, rest := part.Of(n).shards.Look(e.dir), e.left
	e.left = positionRange{}
	for sl := range sh.slots.added.within(rest) {
		if n.Ticks++; len(b.names) == mostInBatch {
			e.left = positionRange{sl.position - 1, rest.last}
			break
		} else if !e.mayEvict(n, g, sl) {
			continue
		}
		file := retiree{sl.entry.Inode, g.files.Look(sl.entry.Inode).flushes}
		if b.names = append(b.names, Listed{Name: sl.name, Entry: sl.entry}); file.Inode.Home == n.ID {
			b.here.Files = append(b.here.Files, file)
			continue
		}
		c := new(claim)
		_ = c.lock(t, place{Dir: sh.dir, Name: sl.name}) // nobody has the turn
		b.others, b.claims = append(b.others, file), append(b.claims, c)
	}
	if e.thorough && e.left.isEmpty() && len(b.names) == sh.awake() && g.mayForgetNames(n, e.dir) { // this shows whether it is open
		b.here.Files = append(b.here.Files, retiree{e.dir, g.files.Look(e.dir).flushes})
	}
	if len(b.names)+len(b.here.Files) == 0 {
		return false
	}
	e.batch = b
	b.freeze.add(t, e.dir)
	b.here.recall(t)
	return true
}

func (b *evictionBatch) askHomes(t *node.Task, g *gateway) {
	homes := map[node.ID][]retiree{}
	for _, file := range b.others {
		if name := file.Inode; !g.isReleased(name) && !isWatched(t.Node, name) {
			homes[name.Home] = append(homes[name.Home], file)
		}
	}
	for _, home := range slices.Sorted(maps.Keys(homes)) {
		b.afar.Ask(t, home, &retirement{Files: homes[home], Written: true})
	}
}

func (e *eviction) finish(t *node.Task, g *gateway) {
	n, b := t.Node, e.batch
	idle := b.here.settle(t)
	for i := range b.afar.Len() {
		answer, _ := b.afar.Answer(i)
		maps.Copy(idle.Stats, answer.(idleFiles).Stats)
	}
	for _, l := range b.names {
		stat, isIdle := idle.Stats[l.Entry.Inode]
		if !isIdle || !g.isDirectory(e.dir) {
			continue
		}
		sl, isAfar := part.Of(n).shards.Look(e.dir).slots.byName.Look(l.Name), l.Entry.Inode.Home != n.ID
		if sl != nil && sl.entry == l.Entry && (isAfar || e.mayGoOn(n, g) && e.mayEvict(n, g, sl)) {
			e.freed += g.putToSleep(n, hostName{e.dir, l.Name}, l.Entry, stat)
			e.freedAfar = e.freedAfar || isAfar
		}
	}
	for _, c := range slices.Backward(b.claims) {
		_ = c.release(t, nil)
	}
	if _, isIdle := idle.Stats[e.dir]; isIdle && e.mayGoOn(n, g) && g.mayForgetNames(n, e.dir) {
		e.freed += g.forgetNames(n, e.dir)
	}
}

// putToSleep is given what the inode has for a Stat. It returns about how many bytes that frees.
func (g *gateway) putToSleep(n *node.Node, at hostName, e Entry, stat foldermsg.Stat) uint64 {
	file := g.files.Look(e.Inode)
	stat.ID, stat.Version, stat.Target, stat.Shift, stat.Traits = file.seen.ID, file.seen.Version, file.target, file.shift, e.Traits
	dormant := &dormantFile{stat: stat, news: file.news}
	if !g.putDormant(n, at, dormant) {
		return 0
	}
	if file.directory != nil {
		g.dropTrees(n, e.Inode)
	} else {
		g.release(n, e.Inode)
	}
	return overheadOf(stat.Mode)
}

// mayGoOn reports whether the directory's names may be evicted. While a server is away they could not be had again, so only want of memory is a reason.
func (e *eviction) mayGoOn(n *node.Node, g *gateway) bool {
	return g.isDirectory(e.dir) && part.Of(n).shards.Look(e.dir).phase == inUse && g.files.Look(e.dir).seen.ID != foldermsg.FileID{} && (e.thorough || !g.isAway(e.dir))
}

// takesWritten reports whether the files that guests have made or written may go. The chip may have the last copy of those of a folder that is away.
func (e *eviction) takesWritten(g *gateway) bool { return e.thorough && !g.isAway(e.dir) }

// isAway reports whether a folder that has listed a directory lacks a server that is up to date.
func (g *gateway) isAway(dir node.Name) bool {
	return slices.ContainsFunc(g.files.Look(dir).directory.checks, func(c listedFor) bool {
		return !g.folder(c.Folder).reachable() || g.folder(c.Folder).absence.catchingUp > 0
	})
}

// mayEvict has the gateway's conditions for a name. isIdle has those of the file's home.
func (e *eviction) mayEvict(n *node.Node, g *gateway, sl *slot) bool {
	name, d := sl.entry.Inode, g.files.Look(e.dir).directory
	file := g.files.Look(name)
	_, isPending := d.pending[sl.name]
	_, inDoubt := d.doubts[sl.name]
	switch {
	case file == nil || sl.claims > 0 || isPending || inDoubt || !g.isAsOnHost(file) || isWatched(n, name) || g.isHeldApartFrom(nil, name):
		return false
	case file.directory != nil:
		return e.thorough && g.isBeyondReach(n, name)
	case file.isTheHosts():
		return true
	}
	f := g.sharer(e.dir, nil)
	return e.takesWritten(g) && f != nil && len(file.names) == 1 && file.number == g.numberFor(f, file.seen.ID, 0)
}

// isAsOnHost reports whether the host's disk has a file just as the gateway last knew it.
func (g *gateway) isAsOnHost(file *hostFile) bool {
	if f := g.folder(file.lastChange.folder); f != nil && f.journal.synced < file.lastChange.number {
		return false
	}
	return file.seen.ID != foldermsg.FileID{} && (file.directory != nil || file.seen.Version != foldermsg.Version{}) &&
		file.moving == 0 && file.refusal == 0 && !file.overlooked && !file.lags && !file.sharing.presumed
}

// isBeyondReach reports whether a directory has no names, is no folder's top, and cannot be known to any job that is left.
func (g *gateway) isBeyondReach(n *node.Node, dir node.Name) bool {
	sh := part.Of(n).shards.Look(dir)
	return sh.present+len(sh.claimed) == 0 && !slices.ContainsFunc(g.folders, func(f *folder) bool {
		return f.top == dir || f.listers[dir] != nil || g.mayKnow(f, dir)
	})
}

// mayKnow reports whether a folder's jobs may have looked a directory up.
func (g *gateway) mayKnow(f *folder, name node.Name) bool {
	dir := g.files.Look(name)
	parent := g.files.Look(dir.parent()).directory
	switch {
	case f.mounts+len(f.stragglers)+len(f.held)+f.tracing == 0, f.name.Account != dir.account:
		return false
	case dir.directory.lostAt != 0: // it has been elsewhere
		return true
	case !g.isBeneath(name, f.top) && parent.checks.index(f.number) < 0:
		return false
	}
	mayHaveUsed := func(mount uint32) bool { return mount <= parent.usedUpTo }
	return f.name.Sparse || f.outlived || f.mounts == 0 || f.tracing > 0 ||
		slices.ContainsFunc(slices.Sorted(maps.Keys(f.anchors)), mayHaveUsed) || slices.ContainsFunc(slices.Sorted(maps.Keys(f.stragglers)), mayHaveUsed)
}

// noteUsed is told each mount that may come to know a directory's names.
func (g *gateway) noteUsed(dir node.Name, mount uint32) {
	if file := g.files.Look(dir); file != nil && file.directory.usedUpTo < mount {
		g.files.Get(dir).directory.usedUpTo = mount
	}
}

// mayForgetNames reports whether a directory's dormant names are of no more use than to save a listing. Its files may turn dormant first.
func (g *gateway) mayForgetNames(n *node.Node, name node.Name) bool {
	d, sh := g.files.Look(name).directory, part.Of(n).shards.Look(name)
	return sh.present > 0 && len(d.pending)+len(d.doubts) == 0 && !isWatched(n, name) &&
		!slices.ContainsFunc(g.folders, func(f *folder) bool { return f.listers[name] != nil || f.tracing > 0 })
}

// forgetNames is for a frozen directory that is open nowhere, so that nobody is listing it. It does nothing unless all the names are
// dormant, since only its listings keep the others up to date. It returns about how many bytes it has freed.
func (g *gateway) forgetNames(n *node.Node, name node.Name) uint64 {
	sh := part.Of(n).shards.Look(name)
	if sh.awake()+len(sh.claimed) > 0 {
		return 0
	}
	d, names := g.files.Get(name).directory, sh.names()
	for _, child := range names {
		g.putName(n, hostName{name, child}, Entry{})
		delete(d.vouched, child)
	}
	n.Charge(64 * len(names))
	d.listed, d.forgotten = false, true
	return uint64(len(names)) * recordOverhead
}

// A retirement finds which of some files of one home are idle. As a request, it ends their inodes, and answers with idleFiles.
type retirement struct {
	Files []retiree
	// Written admits those that have pages.
	Written bool

	begun   bool
	turns   []retiree
	recalls node.Round
}

// A retiree is a file, and how many of its flushes the gateway had had when it found that the host has them all.
type retiree struct {
	Inode   node.Name
	Flushes uint64
}

// idleFiles has what their inodes know of each Stat.
type idleFiles struct{ Stats map[node.Name]foldermsg.Stat }

func (r *retirement) Serve(t *node.Task) (any, error) {
	if !r.begun {
		r.recall(t)
	}
	if err := r.recalls.Wait(); err != nil {
		return nil, err
	}
	idle := r.settle(t)
	for _, file := range r.turns {
		if _, isIdle := idle.Stats[file.Inode]; isIdle {
			releaseInode{file.Inode}.Deliver(t.Node, t.From)
		}
	}
	return idle, nil
}

// recall takes the turns of those that may be idle, and their attributes back, which shows who has them open. It waits for no turn.
func (r *retirement) recall(t *node.Task) {
	s, held := part.Of(t.Node), map[node.ID][]node.Name{}
	r.begun = true
	for _, file := range r.Files {
		if r.isIdle(t.Node, file) {
			line := &s.inodes.Get(file.Inode).line
			_ = line.Lock(t) // nobody has the turn
			for _, holder := range line.Holders() {
				held[holder] = append(held[holder], file.Inode)
			}
			r.turns = append(r.turns, file)
		}
	}
	for _, holder := range slices.Sorted(maps.Keys(held)) {
		r.recalls.Ask(t, holder, recallFiles{held[holder]})
	}
}

// settle follows the recalls, and ends the turns.
func (r *retirement) settle(t *node.Task) idleFiles {
	s, idle := part.Of(t.Node), idleFiles{map[node.Name]foldermsg.Stat{}}
	for _, file := range r.turns {
		in := s.inodes.Get(file.Inode)
		for _, holder := range slices.Clone(in.line.Holders()) {
			in.line.Remove(holder)
		}
		if in.directory != nil {
			(&pollShard{Dir: file.Inode}).poll(t.Node).Install(t.Node)
		}
		if s.endTurn(t, file.Inode, in); r.isIdle(t.Node, file) {
			idle.Stats[file.Inode] = in.hostStat()
		}
	}
	return idle
}

// isIdle reports whether a file is not in use, and its inode has nothing that the host lacks. Grants may hide an open.
func (r *retirement) isIdle(n *node.Node, file retiree) bool {
	in := part.Of(n).inodes.Look(file.Inode)
	if in == nil || in.isOpen() || in.line.Busy() || in.ownershipBusy() || in.live.fetching > 0 || in.live.pause != nil || in.hasPrinters() {
		return false
	}
	hasOwnXattr := in.Extended && slices.ContainsFunc(in.xattrs.list, func(x Xattr) bool { return !isUserXattr(x) })
	if hasOwnXattr || in.live.filler != 0 || in.UID != cred.NoID || in.GID != cred.NoID || in.Mode&abi.S_IFMT == abi.S_IFSOCK && !in.live.listed || in.Endpoint != (node.Name{}) {
		return false
	}
	return (r.Written || in.object == nil) && !in.Storing && !in.live.restless && in.isFlushed(n, file.Inode, file.Flushes)
}

func (in *inode) hostStat() foldermsg.Stat {
	stat := foldermsg.Stat{
		Mode: in.Mode, Links: in.Links, Size: in.Size, Atime: in.Atime, Mtime: in.Mtime, Ctime: in.Ctime, Denied: in.Denied, Foreign: in.Foreign, ReadOnly: in.ReadOnly,
		Xattrs: in.userXattrs(), Content: in.Content, Holes: in.Holes, Far: in.Far, Device: in.HostDevice, Rdev: in.Device,
	}
	if in.object == nil {
		stat.Gaps = in.live.gaps
	}
	if in.Packed {
		stat.Content, stat.Pack = in.live.content, foldermsg.Pack{Name: in.Content, Page: in.PackPage, Size: uint32(in.Size)}
	}
	return stat
}

type recallFiles struct{ Inodes []node.Name }

func (r recallFiles) Serve(t *node.Task) (any, error) {
	for _, name := range r.Inodes {
		part.Of(t.Node).dropAttributes(t.Node, name)
	}
	return nil, nil
}
