package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A change of a name in a live folder is written through: the call holds its claims until the host has made the change, and only
// then makes it on the chip. So O_EXCL, mkdir and rename are atomic among the host's programs too, and the host's errors are the call's.

func init() {
	codec.Register((*nameChange)(nil), (*makeAtGateway)(nil), madeAtGateway{})
}

// A hostPart is a nameChange or a firstLink.
type hostPart interface{ step(*node.Task) error }

// A nameChange is the host's part in such a call.
type nameChange struct {
	op     foldermsg.Op
	volume Volume
	// names and entries are the message's File and To.
	names   [2]hostName
	entries [2]Entry
	mode    uint32
	masked  uint32
	mtime   int64
	// flags are those of the open that makes a file, or 0.
	flags     uint32
	noReplace bool
	// ofDraft says that names[0] is a draft, and modeFollows that a Create's mode is not the file's: see folder_draft.go.
	ofDraft, modeFollows bool
	// keepsNumber says that a new file is not to take the host's.
	keepsNumber bool
	// hasMakersTurn is as in folder_made.go.
	hasMakersTurn bool

	flush         node.Ask
	flushDoomed   node.Ask
	kept, links   node.Round
	number, term  uint64 // the latter is the server's when it was recorded
	done, settled bool
	errno         abi.Errno
	// made and mirrored are from the Result, and check is the question that the latter leads to.
	made     takeMade
	mirrored bool
	check    *question
	// posted says that the doomed file's home has been told of a Remove: see folder_unlink.go.
	posted bool
}

func (p place) hostName() hostName { return hostName{p.Dir.Inode, p.Name} }

// step must be seen through, and if it returns nil the call must make the change.
// It returns errBusy if the chip's names were out of date. The call must then let go of its claims, and start again.
// A nil change is that of a call in any other volume.
func (c *nameChange) step(t *node.Task) error {
	if c == nil {
		return nil
	}
	g := gatewayPart.Of(t.Node)
	if c.number == 0 && !c.done {
		if err := c.begin(t, g); err == node.ErrWait {
			return err
		} else if err != nil {
			c.done, c.settled, c.errno = true, true, err.(abi.Errno)
		}
	}
	if !c.done {
		f := g.folder(c.volume.Number)
		if c.giveUpIfKilled(t, g, f); !c.done {
			return g.awaitReturn(t, f, c.volume.Mount)
		}
	}
	if !c.settled {
		c.settled = true
		c.settle(t, g)
	}
	if err := c.links.Wait(); err != nil {
		return err
	}
	if c.check != nil && c.check.wait(t) == node.ErrWait {
		return node.ErrWait
	}
	switch c.errno {
	case 0:
		return nil
	case abi.ESTALE:
		return errBusy
	}
	return c.errno
}

// giveUpIfKilled is for a change that a lost server may have made. Only the next can tell who has won the name, so no signal but a fatal
// one ends the wait. The change then counts as made, and is a Problem if the host turns out to have come first. spec/leases is the model.
// Like a Result, that overtakes nothing in the inbox.
func (c *nameChange) giveUpIfKilled(t *node.Task, g *gateway, f *folder) {
	if j := &f.journal; t.Killed() && !f.reachable() && c.number > j.sent && len(g.inbox) == 0 {
		c.done, j.changes.Get(c.number).message.Awaited = true, false
		j.awaiting = slices.DeleteFunc(j.awaiting, func(other *nameChange) bool { return other == c })
	}
}

func (c *nameChange) begin(t *node.Task, g *gateway) error {
	n, f, moved := t.Node, g.folder(c.volume.Number), c.entries[0]
	// A file that is given a name must be whole under it.
	if c.flush.Begun() || f != nil && c.op != foldermsg.Create && c.op != foldermsg.Remove && f.writers[moved.Inode.Home] != 0 {
		if err := c.flush.Do(t, moved.Inode.Home, &flushFile{File: moved.Inode}); err != nil {
			return err
		}
	}
	// The server must know who has a file open before that loses its name.
	if c.op != foldermsg.Create && g.unretain(n, moved.Inode, c.entries[1].Inode) {
		return g.changed.Wait(t)
	}
	if c.kept.Len() == 0 {
		for _, keeping := range g.folders {
			keeping.recallKept(t, &c.kept, c.doomed())
		}
	}
	if err := c.kept.Wait(); err != nil {
		return err
	}
	// Once it has no name, only the servers that hold it can change it.
	if doomed := c.doomed(); c.flushDoomed.Begun() || f != nil && f.writers[doomed.Home] != 0 && g.isHeldApartFrom(f, doomed) {
		if err := c.flushDoomed.Do(t, doomed.Home, &flushFile{File: doomed}); err != nil {
			return err
		}
	}
	if linked := g.files.Look(moved.Inode); f == nil || c.op == foldermsg.Link && (linked == nil || linked.released) {
		return abi.ENOENT
	} else if g.isBeneath(c.names[1].Dir, moved.Inode) || g.isBeneath(c.names[0].Dir, c.entries[1].Inode) {
		return abi.EINVAL // the host has moved a directory since the call looked
	} else if !f.reachable() && !c.endsDraft() {
		return g.awaitServer(t, f, &c.volume)
	}
	entry := &change{
		message: foldermsg.Change{Op: c.op, Mode: c.mode | moved.Type, Masked: c.masked, Mtime: c.mtime, LinkTarget: moved.Target, OfDraft: c.ofDraft},
		mount:   c.volume.Mount, files: [...]node.Name{moved.Inode, c.entries[1].Inode}, names: c.names,
	}
	for i, target := range entry.targets() {
		if c.names[i] == (hostName{}) {
			target.Handle = handleFor(entry.files[i])
			continue
		}
		var err error
		if *target, err = g.targetAt(f, c.names[i], entry.files[i]); err == errBusy {
			return g.changed.Wait(t)
		} else if err != nil {
			return err
		}
		target.Fills, target.Filled = f.isFilled(n, Ref{c.volume, c.names[i].Dir}), f.isFilled(n, Ref{c.volume, entry.files[i]})
	}
	entry.message.Awaited, entry.message.Stake = true, c.stake()
	if c.op == foldermsg.Create {
		file := &hostFile{account: f.name.Account, mode: entry.message.Mode, target: moved.Target, shift: f.absence.times.Shift}
		if moved.isDir() {
			file.directory, file.links = &hostDirectory{listed: true, folds: g.folds(c.names[0].Dir)}, 1
		}
		g.files.Set(moved.Inode, file)
	}
	g.closeDoomed(n, f, c.doomed())
	g.record(n, f, entry)
	c.countMoving(g, 1)
	c.term = f.journal.term
	c.number, f.journal.awaiting = entry.message.Number, append(f.journal.awaiting, c)
	g.send(n, f)
	return nil
}

// doomed is the file that loses a name and gets none, if there is one.
func (c *nameChange) doomed() node.Name {
	switch c.op {
	case foldermsg.Remove:
		return c.entries[0].Inode
	case foldermsg.Rename:
		return c.entries[1].Inode
	}
	return node.Name{}
}

func (g *gateway) isHeldApartFrom(f *folder, file node.Name) bool {
	return slices.ContainsFunc(g.folders, func(other *folder) bool { return other != f && other.held[file] > 0 })
}

// stake matters if the change comes not to be awaited. A plain open has then raced with the host's.
func (c *nameChange) stake() foldermsg.Stake {
	switch {
	case c.noReplace:
		return foldermsg.Vacant
	case c.flags == 0 || c.flags&abi.O_EXCL != 0:
		return foldermsg.Contested
	case c.flags&(abi.O_APPEND|abi.O_TRUNC) == abi.O_APPEND, c.flags&(abi.O_CREAT|abi.O_TRUNC) == abi.O_CREAT:
		return foldermsg.Shared
	}
	return foldermsg.NoStake
}

func (c *nameChange) countMoving(g *gateway, more int32) {
	for _, e := range c.entries {
		if file := g.files.Get(e.Inode); file != nil {
			file.moving += more
		}
	}
}

// settle brings the records up to date with what has come of the change.
func (c *nameChange) settle(t *node.Task, g *gateway) {
	n := t.Node
	defer g.changed.WakeAll()
	c.countMoving(g, -1)
	f := g.folder(c.volume.Number)
	if f == nil { // its job has been discarded
		c.errno = abi.ENOENT
	} else {
		defer c.askAgain(n, g, f)
	}
	if c.errno == 0 {
		f.races = nil
		for _, at := range c.names {
			if sh := part.Of(n).shards.Get(at.Dir); sh != nil && f.journal.answered < c.number {
				sh.changedOnHost = 0
			}
		}
		if c.apply(t, g, f); c.mirrored {
			c.check = g.askCheck(n, f, false)
		}
		return
	}
	if c.op == foldermsg.Create {
		g.files.Delete(c.entries[0].Inode)
	}
	if c.errno == abi.ESTALE {
		g.doubtPath(n, f, c.names[0])
		g.doubtPath(n, f, c.names[1])
		if f.losesRace(g, c.names) {
			c.errno = abi.EIO
		}
	}
}

// askAgain is for files of which the host has told while they were moving.
func (c *nameChange) askAgain(n *node.Node, g *gateway, f *folder) {
	for _, e := range c.entries {
		if file := g.files.Get(e.Inode); file != nil {
			g.afterChanges(n, f, e.Inode, file)
		}
	}
}

func (c *nameChange) apply(t *node.Task, g *gateway, f *folder) {
	moved, old, from, to := c.entries[0], c.entries[1], c.names[0], c.names[1]
	switch c.op {
	case foldermsg.Create:
		g.link(moved.Inode, from)
		c.tellMade(t, g, moved.Inode)
		// Its open may have been told before it had a record. The server holds it even if no open has made it.
		if f.held[moved.Inode] > 0 || moved.Type == abi.S_IFREG && c.flags == 0 {
			f.hold(t.Node, []node.Name{moved.Inode})
		}
		if moved.isDir() {
			g.noteListed(f, moved.Inode, c.volume.Mount)
			if f.journal.term != c.term { // an earlier server may have made it, and then this one does not watch it
				g.files.Get(moved.Inode).directory.distrust(f.number)
			}
		}
	case foldermsg.Link:
		g.link(moved.Inode, to)
		c.tellLinks(t, g, moved.Inode)
	case foldermsg.Remove:
		if d := demandFor(t.Node, &Ref{c.volume, moved.Inode}); d != nil && t.From == t.Node.ID {
			d.removals = pickupsAhead
		}
		if !c.ofDraft {
			c.unlink(t, g, moved.Inode, from)
		}
	case foldermsg.Rename:
		g.move(moved.Inode, from, to)
		c.unlink(t, g, old.Inode, to)
	case foldermsg.Exchange:
		g.move(moved.Inode, from, to)
		g.move(old.Inode, to, from)
	}
}

func (g *gateway) link(name node.Name, at hostName) {
	g.addName(name, at)
	g.files.Get(name).links++
}

func (g *gateway) move(name node.Name, from, to hostName) {
	g.dropName(name, from)
	g.addName(name, to)
}

func (c *nameChange) unlink(t *node.Task, g *gateway, name node.Name, at hostName) {
	file := g.files.Get(name)
	if file == nil {
		return
	}
	if file.links -= min(1, file.links); file.directory != nil {
		g.dropPacked(file.key())
	}
	nameless := g.dropName(name, at)
	file.sharing.removal = changeRef{c.volume.Number, c.number}
	lingers := isOpenFIFO(t.Node, name, file)
	if f := g.folder(c.volume.Number); nameless && file.links == 0 && (f.held[name] > 0 || lingers) {
		g.noteStray(f, name, file)
	}
	switch file.removed = nameless && file.links == 0 && file.directory == nil; {
	case nameless && file.directory != nil:
		g.release(t.Node, name)
	case file.removed && !g.isShared(name) && !lingers:
		if f := g.folder(c.volume.Number); f.held[name] > 0 {
			g.sever(f, name)
		}
		c.posted = c.op == foldermsg.Remove && g.postRemoval(t.Node, Ref{c.volume, name}, at)
		g.release(t.Node, name)
	default:
		c.tellLinks(t, g, name)
	}
}

func (c *nameChange) tellLinks(t *node.Task, g *gateway, name node.Name) {
	file := g.files.Look(name)
	c.links.Ask(t, name.Home, &update{File: Ref{c.volume, name}, Edit: setLinks{file.links, len(file.names) == 0}})
}

// writeThrough is the host's part in addName.
func (r *addName) writeThrough(t *node.Task) error {
	v := r.At.Dir.Volume
	switch {
	case v.Kind != Live:
		return nil
	case r.host != nil:
	case r.From != nil:
		r.host = &nameChange{op: foldermsg.Link, volume: v, names: [...]hostName{r.From.hostName(), r.At.hostName()}, entries: [2]Entry{r.Entry}}
	case r.New:
		r.host = &nameChange{
			op: foldermsg.Create, volume: v, names: [2]hostName{r.At.hostName()}, entries: [2]Entry{r.Entry}, mode: r.Mode, masked: r.Masked, mtime: r.Mtime,
			flags: r.OpenFlags, keepsNumber: r.Seeded, hasMakersTurn: isMadeAfar(&v, r.Entry.Inode),
		}
	default:
		link := newFirstLink(t.Node, r.At, r.Entry)
		r.host, link.create.keepsNumber = link, r.Seeded
	}
	return r.host.step(t)
}

// grantOpened grants the name that an open with O_CREAT has made or found. A script opens its log so for each line, and looks at what it has made.
func (r *addName) grantOpened(t *node.Task) *grantNames {
	if r.OpenFlags&(abi.O_CREAT|abi.O_EXCL) != abi.O_CREAT || t.From == t.Node.ID || isRemovedAtGateway(t.Node, &r.At) {
		return nil
	}
	sh, sl := r.claim.shard, r.claim.slot
	g := &grantNames{Dir: r.At.Dir.Inode, Entry: sl.entry}
	if !sh.grantCurrent(t, &r.At.Dir, sl, g) {
		return g
	}
	if sh.grant(t, sl, g, true); g.Classes&(1<<sl.class) == 0 {
		sh.grantSingly(t, sl)
		g.Name = sl.name
	}
	return g
}

// awaitsNoGrant reports whether this kernel is sure that no grant of a live folder's name is on its way to it.
func awaitsNoGrant(n *node.Node) bool { return part.Of(n).asking == 0 && writerPart.Of(n).naming == 0 }

// fromIfLive is the From of a link's addName.
func (m *move) fromIfLive() *place {
	if m.From.Dir.Volume.Kind != Live {
		return nil
	}
	return new(m.From)
}

// removal returns the host's part in removeName, or nil.
func removal(at place, old Entry) *nameChange {
	if at.Dir.Volume.Kind != Live {
		return nil
	}
	return &nameChange{op: foldermsg.Remove, volume: at.Dir.Volume, names: [2]hostName{at.hostName()}, entries: [2]Entry{old}}
}

// onHost returns the host's part in a rename, or nil.
func (m *move) onHost(moved, old Entry) *nameChange {
	if m.To.Dir.Volume.Kind != Live {
		return nil
	}
	c := &nameChange{op: foldermsg.Rename, volume: m.To.Dir.Volume, names: [...]hostName{m.From.hostName(), m.To.hostName()}, entries: [...]Entry{moved, old}}
	if c.noReplace = m.Flags&abi.RENAME_NOREPLACE != 0; m.exchange() {
		c.op = foldermsg.Exchange
	}
	return c
}

// makeAtGateway makes any file of a live folder but a regular one, so that it is homed there. Its caller has checked that it may.
type makeAtGateway struct {
	At     Location
	File   NewFile
	Umask  uint32
	By     *cred.Credentials
	Seeded bool

	path *Path
}

type madeAtGateway struct {
	Made Ref
	Old  Entry
}

func (r *makeAtGateway) Serve(t *node.Task) (any, error) {
	if r.path == nil {
		r.path = &Path{caller: Caller{Context: Context{Umask: r.Umask}, Credentials: r.By, Seeded: r.Seeded}, dir: r.At.Dir, name: r.At.Name}
	}
	old, err := r.path.makeHere(t, r.File, false)
	return madeAtGateway{r.path.madeFile(), old}, err
}

// makeInFolder is makeHere for such a file.
func (p *Path) makeInFolder(t *node.Task, file NewFile) (Entry, error) {
	if kind := file.Mode & abi.S_IFMT; kind == abi.S_IFCHR || kind == abi.S_IFBLK {
		return p.takenOr(t, abi.EPERM)
	}
	request := &makeAtGateway{At: Location{p.dir, p.name}, File: file, Umask: p.caller.Umask, By: p.caller.Credentials, Seeded: p.caller.Seeded}
	answer, err := node.Do[madeAtGateway](t, &p.ask, p.dir.Volume.Anchor, request)
	p.made = answer.Made.Inode
	return answer.Old, err
}
