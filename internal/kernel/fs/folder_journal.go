package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

// A journal has the changes that jobs have made to a folder, until its host has synced them.
//
// Invariant: a change is sent only after all earlier ones of its folder, and after the Results of the earlier ones that
// overlapping folders have for the same files and names.
type journal struct {
	// name and term are as in foldermsg.Serving.
	name, term uint64
	// ledgers are those of the latest server to attach, and of all whose terms are after mixedThrough.
	ledgers      foldermsg.FileID
	mixedThrough uint64

	changes shelf.Map[uint64, *change]
	// synced <= heard <= sent <= last, of the present server. answered and everSent are the greatest that heard and sent have been.
	synced, heard, sent, last uint64
	answered, everSent        uint64
	// due is the last that is to be sent as soon as it can be. Any later ones wait for the sendTimer.
	due uint64

	syncWanted, syncSent uint64
	// failure is that of the last Unsynced, when failedThrough was the last change that had been answered.
	failure       abi.Errno
	failedThrough uint64
	// bytes is the size of all that are kept, and inFlight of those between heard and sent.
	bytes, inFlight int
	// stalled says that the next change waits for one of a folder that has no server.
	stalled bool
	// promised is the last change of a process that has outlived its job. It is kept though the folder has no job and no server.
	promised uint64
	awaiting []*nameChange
	appends  syncedAppends
	// remade has the new ids of files that a reboot has lost and a later server has made again. Kept changes may have the old ones.
	remade map[foldermsg.Handle]foldermsg.FileID
}

// A changeRef names a change. Its zero value is one that has been answered.
type changeRef struct {
	folder uint32
	number uint64
}

type change struct {
	message foldermsg.Change
	madeAt  int64 // that of the message, by Now
	mount   uint32
	// others have changed the file in the same round of a flush, which does not tell their bytes apart. The Result is theirs too.
	others []uint32
	// files and names go with the message's File and To. previous is the change of each file that came before.
	files    [2]node.Name
	names    [2]hostName
	previous [2]changeRef
	// needs are the changes of other folders that go before it.
	needs []changeRef
	// dispensable says that a guest had removed the file. The chip keeps that, so only a program that shares it can miss the change.
	dispensable bool
	// mayBeUnread says that the chip need not have its file's other bytes.
	mayBeUnread bool
	// left has the File and To of its latest Result.
	left [2]foldermsg.State
}

func (*change) Settled() bool { return true }

func (c *change) size() int {
	const overhead = 512
	m := &c.message
	return overhead + m.Length() + len(m.File.Path) + len(m.To.Path) + len(m.LinkTarget) + len(m.Xattrs)
}

func (c *change) targets() [2]*foldermsg.Target {
	return [...]*foldermsg.Target{&c.message.File, &c.message.To}
}

func handleFor(file node.Name) foldermsg.Handle {
	return foldermsg.Handle(file.Serial<<16 | uint64(file.Home))
}

func fileOf(h foldermsg.Handle) node.Name {
	return node.Name{Home: node.ID(h & 0xffff), Serial: uint64(h >> 16)}
}

func (j *journal) add(n *node.Node, c *change) {
	j.last++
	c.message.Number = j.last
	j.changes.Set(j.last, c)
	j.bytes += c.size()
	vm.Of(n).Keep(int64(c.size()))
}

func (j *journal) dropThrough(n *node.Node, number uint64) {
	for j.synced < number {
		j.synced++
		j.appends.add(n, j.changes.Look(j.synced))
		size := j.changes.Look(j.synced).size()
		j.changes.Delete(j.synced)
		j.bytes -= size
		vm.Of(n).Keep(-int64(size))
	}
	if j.synced == j.last {
		j.remade = nil
	}
}

// askSync has the server sync the changes up to a number, once it has been sent them.
func (f *folder) askSync(n *node.Node, through uint64) {
	j := &f.journal
	j.syncWanted = max(j.syncWanted, through)
	if len(f.servers) > 0 && max(j.syncSent, j.synced) < j.syncWanted && j.syncWanted <= j.sent {
		j.syncSent = j.syncWanted
		n.TellClient(f.servers[0], foldermsg.Sync{Through: j.syncSent})
	}
	f.watch(n)
}

// record adds a change, whose Targets have their paths, to a folder's journal. send must follow.
func (g *gateway) record(n *node.Node, f *folder, c *change) {
	f.journal.add(n, c)
	if f.outlived = f.mounts == 0 && (f.outlived || len(f.servers) > 0); f.outlived {
		f.journal.promised = f.journal.last
	}
	this := changeRef{f.number, c.message.Number}
	need := func(earlier changeRef) {
		if earlier.folder != f.number && g.unanswered(earlier) {
			c.needs = append(c.needs, earlier)
		}
	}
	for i, name := range c.files {
		if file := g.files.Get(name); file != nil {
			c.previous[i], file.lastChange = file.lastChange, this
			c.mayBeUnread = (file.unfetched || file.isTheHosts()) && !file.removed
			need(c.previous[i])
			for _, other := range g.folders { // their earlier changes may have paths through a directory that is to move
				if file.directory != nil && c.message.Op <= foldermsg.Exchange && g.isBeneath(file.parent(), other.top) {
					need(changeRef{other.number, other.journal.last})
				}
			}
			g.eachAbove(file.parent(), func(_ node.Name, dir *hostFile) { need(dir.lastChange) })
		}
	}
	for _, at := range c.names {
		if dir := g.files.Get(at.Dir); dir != nil {
			need(dir.directory.pending[at.Name].change)
			dir.directory.setPending(at.Name, this)
			g.eachAbove(at.Dir, func(_ node.Name, dir *hostFile) { need(dir.lastChange) })
		}
	}
}

func (g *gateway) unanswered(c changeRef) bool {
	if c.number == 0 {
		return false
	}
	f := g.folder(c.folder)
	return f != nil && f.journal.answered < c.number
}

// isBlocked reports whether a folder's next change waits for another folder's.
func (g *gateway) isBlocked(f *folder) bool {
	return slices.ContainsFunc(f.journal.nextNeeds(), g.unanswered)
}

func (j *journal) nextNeeds() []changeRef {
	if next := j.changes.Look(j.sent + 1); next != nil {
		return next.needs
	}
	return nil
}

// waitsForAbsent reports whether that is, in the end, for a folder with no server. It goes from change to earlier change, and so ends.
func (g *gateway) waitsForAbsent(f *folder) bool {
	return slices.ContainsFunc(f.journal.nextNeeds(), func(need changeRef) bool {
		other := g.folder(need.folder)
		return g.unanswered(need) && (len(other.servers) == 0 || other.journal.sent < need.number && g.waitsForAbsent(other))
	})
}

// nextChange counts the next change as sent, and returns it with all that is known by now of its files.
func (g *gateway) nextChange(n *node.Node, f *folder) foldermsg.Change {
	j := &f.journal
	j.sent++
	c := j.changes.Look(j.sent)
	j.everSent, j.inFlight = max(j.everSent, j.sent), j.inFlight+c.size()
	if j.sent > j.answered {
		c = j.changes.Get(j.sent)
		g.presumeAll(c)
		g.pardonStraggler(f, c)
		c.message.Afresh = g.isAfresh(c)
		for i, target := range c.targets() {
			target.Elsewhere = c.previous[i].number != 0 && c.previous[i].folder != f.number
		}
	}
	m := j.withPresentIDs(c.message)
	m.Dispensable = c.dispensable
	c.date(n, &m)
	if file := g.files.Look(c.files[0]); file != nil && file.overtaken && j.sent <= j.answered {
		m.Rivalled = true
	}
	return m
}

// isAfresh reports whether a change owes nothing to the version that the host has refused: all of its jobs have gone, or another empties the file.
func (g *gateway) isAfresh(c *change) bool {
	file, m := g.files.Look(c.files[0]), &c.message
	if file == nil || file.refusal == 0 || slices.Contains(file.refusedFor, c.mount) || m.File.Follows {
		return false
	}
	return !slices.ContainsFunc(file.refusedFor, g.isMounted) || c.empties()
}

func (c *change) empties() bool { return c.message.Op == foldermsg.Truncate && c.message.Size == 0 }

func (g *gateway) isMounted(mount uint32) bool { return g.mounts[mount] != nil }

// reportResult tells each job that has a part in a change what has come of it.
func (g *gateway) reportResult(c *change, result *foldermsg.Result) {
	mounts := append([]uint32{c.mount}, c.others...)
	for _, mount := range mounts {
		g.report(mount, result.Problem, result.Note)
	}
	if file := g.files.Get(c.files[0]); file != nil && result.Refusal != 0 {
		_, heirs := g.heirsOf(c.mount)
		for _, earlier := range slices.Concat(file.refusedFor, heirs) {
			if g.isMounted(earlier) {
				mounts = withMount(mounts, earlier)
			}
		}
		file.refusal, file.refusedFor = result.Refusal, mounts
		g.noteCut(c.files[0], file, result.Cut)
	}
}

func (j *journal) withPresentIDs(m foldermsg.Change) foldermsg.Change {
	m.File.Seen.ID = cmp.Or(j.remade[m.File.Handle], m.File.Seen.ID)
	m.To.Seen.ID = cmp.Or(j.remade[m.To.Handle], m.To.Seen.ID)
	return m
}

func (g *gateway) presumeAll(c *change) {
	for i, target := range c.targets() {
		if file := g.files.Look(c.files[i]); file != nil {
			g.presume(target, file, c.previous[i])
		}
	}
}

// presume fills in what the chip has seen of a file, whose last change was previous.
func (g *gateway) presume(target *foldermsg.Target, file *hostFile, previous changeRef) {
	target.Seen, target.Content, target.Pack, target.Follows = file.seen, file.content, file.pack, g.unanswered(previous)
	target.Written, target.Overtaken = file.flushes > 0, file.overtaken && !target.Follows
	if target.Follows {
		target.Content, target.Pack = image.Hash{}, foldermsg.Pack{}
	}
}

func (g *gateway) takeResult(n *node.Node, f *folder, result *foldermsg.Result) {
	j := &f.journal
	c := j.changes.Look(result.Number)
	if c == nil || result.Number <= j.heard || result.Number > j.answered+1 {
		return
	}
	j.heard, j.inFlight = result.Number, j.inFlight-c.size()
	f.noteMade(result)
	if c.dispensable {
		*result = foldermsg.Result{Number: result.Number, Term: result.Term, File: result.File, NoRoom: result.NoRoom}
		if result.File.ID == (foldermsg.FileID{}) {
			g.doWithout(n, f, c)
		}
	}
	g.reportResult(c, result)
	if file := g.files.Get(c.files[0]); file != nil && result.NoRoom != 0 {
		file.noRoom, file.noRoomAt = result.NoRoom, changeRef{f.number, result.Number}
	}
	if result.Resend {
		g.resend(n, f, c)
	}
	if result.Number <= j.answered {
		g.takeLaterResult(f, j.changes.Get(result.Number), result)
		return
	}
	j.answered = result.Number
	g.takeUsers(f, c, result)
	j.changes.Get(result.Number).message.Rivalled = result.Rivalled
	j.changes.Get(result.Number).message.TookLast = result.TookLast
	j.changes.Get(result.Number).left = [...]foldermsg.State{result.File, result.To}
	if len(j.awaiting) > 0 && j.awaiting[0].number == result.Number {
		j.awaiting[0].done, j.awaiting[0].errno, j.awaiting[0].mirrored = true, result.Errno, result.Mirrored
		j.awaiting[0].made = takeMade{Mode: result.Mode, Number: g.numberFor(f, result.File.ID, result.Device), Device: result.Device}
		j.awaiting = slices.Delete(j.awaiting, 0, 1)
	}
	g.clock++
	if !c.message.Awaited { // guests may have seen the chip's time for the directories, so the next listing must bring the host's
		result.Dirs = [2]foldermsg.Version{}
	}
	for i, state := range [...]foldermsg.State{result.File, result.To} {
		g.settleName(n, f, c.names[i], result, i)
		g.settleFile(n, f, c.files[i], result, state, c.message.Op)
	}
	if result.Problem == "" && (c.message.Op < foldermsg.Write && c.message.Stake != foldermsg.Shared || result.File.Version != foldermsg.Version{}) {
		made := j.changes.Get(result.Number)
		made.madeAt, made.message.MadeAt, made.message.LeftCtime = n.Now(), n.Date(), result.File.Version.Ctime
	}
	if c.message.Op == foldermsg.Create { // by this a later server finds the file, whatever its name is by then
		m := &j.changes.Get(result.Number).message
		m.File.Seen.ID, m.Generation = result.File.ID, result.Generation
	}
	if c.message.Awaited {
		m := &j.changes.Get(result.Number).message
		if m.Awaited = false; result.Errno != 0 {
			m.Op = foldermsg.Skip
		}
	}
}

// takeLaterResult is for a change that an earlier server has answered too. If a reboot has undone it, it has been made again, and its
// files have other ids or versions. The chip must learn those, or it would take them for the host's own changes.
func (g *gateway) takeLaterResult(f *folder, c *change, result *foldermsg.Result) {
	j := &f.journal
	c.message.Generation = cmp.Or(result.Generation, c.message.Generation)
	if c.message.MadeAt != 0 && result.Problem == "" {
		c.message.LeftCtime = max(c.message.LeftCtime, result.File.Version.Ctime)
	}
	for i, state := range [...]foldermsg.State{result.File, result.To} {
		if state == c.left[i] || state.ID == (foldermsg.FileID{}) || c.files[i] == f.top || c.files[i] == (node.Name{}) {
			continue
		}
		if state.ID != c.left[i].ID {
			if j.remade == nil {
				j.remade = map[foldermsg.Handle]foldermsg.FileID{}
			}
			j.remade[c.targets()[i].Handle] = state.ID
		}
		c.left[i] = state
		if file := g.files.Get(c.files[i]); file != nil {
			g.reidentify(f, c.files[i], file, state.ID)
			file.seen.Version = cmp.Or(state.Version, file.seen.Version)
		}
	}
}

// settleName takes in the Result of a change, for the name of its File or its To.
func (g *gateway) settleName(n *node.Node, f *folder, at hostName, result *foldermsg.Result, which int) {
	dir := g.files.Get(at.Dir)
	if dir == nil {
		return
	}
	d := dir.directory
	if d.news.note(f.number, g.clock); result.Errno == 0 {
		dir.seen.Version = result.Dirs[which]
		if sh := part.Of(n).shards.Get(at.Dir); sh != nil {
			sh.changedOnHost = result.DirMtimes[which]
		}
		dir.news.note(f.number, g.clock)
	}
	pending := d.pending[at.Name]
	if pending.change != (changeRef{f.number, result.Number}) {
		return
	}
	delete(d.pending, at.Name)
	if abandoned := g.folder(f.number) == nil; pending.overlooked || abandoned {
		g.doubt(n, f, at)
	}
}

// settleFile takes in the Result of a change of a file.
func (g *gateway) settleFile(n *node.Node, f *folder, name node.Name, result *foldermsg.Result, state foldermsg.State, op foldermsg.Op) {
	file := g.files.Get(name)
	if file == nil {
		return
	}
	if file.news.note(f.number, g.clock); result.Errno == 0 {
		if state.ID != (foldermsg.FileID{}) && name != f.top {
			g.reidentify(f, name, file, state.ID)
		}
		unseen := state.Version == foldermsg.Version{}
		if destroyed := state.ID == (foldermsg.FileID{}) && op <= foldermsg.Exchange; !destroyed { // or else Written tells of any other bytes
			file.seen.Version, file.overlooked = state.Version, file.overlooked || unseen
		}
		if file.overtaken = file.overtaken && !op.IsOfBytes(); op.IsOfBytes() || unseen {
			file.content, file.pack = image.Hash{}, foldermsg.Pack{}
		}
		if result.Doubtful {
			g.noteBytesFrom(n, f, name, file)
		}
	}
	g.afterChanges(n, f, name, file)
}

// afterChanges does what had to wait until a file had no change on its way, if that is so now.
func (g *gateway) afterChanges(n *node.Node, f *folder, name node.Name, file *hostFile) {
	switch {
	case g.unanswered(file.lastChange):
	case file.released:
		g.files.Delete(name)
	case file.overlooked && file.moving == 0:
		if file.overlooked = false; g.hasLeft(name) && f.held[name] > 0 {
			g.fetch(n, f, name).forOpenFile = true
		}
		for _, at := range file.names {
			if g.isBeneath(at.Dir, f.top) {
				g.doubt(n, f, at)
			} else {
				g.doubt(n, cmp.Or(g.sharer(at.Dir, f), f), at)
			}
		}
	}
}

// tellBacklog answers a GetBacklog.
func (g *gateway) tellBacklog(n *node.Node, peer machine.Peer, name foldermsg.Folder) {
	j := new(journal)
	if f := g.find(name); f != nil {
		j = &f.journal
	}
	part, bytes := foldermsg.Backlog{Folder: name, Journal: j.name, Term: j.term, Synced: j.synced, Sent: j.everSent, More: true}, 0
	for number := j.synced + 1; number <= j.last; number++ {
		c := *j.changes.Look(number)
		if c.message.Awaited = false; number > j.answered {
			g.presumeAll(&c)
		}
		if c.dispensable {
			c.message = foldermsg.Change{Number: number, Op: foldermsg.Skip}
		}
		part.Changes = append(part.Changes, j.withPresentIDs(c.message).Unpacked())
		if bytes += c.size(); bytes >= foldermsg.MostData {
			n.TellClient(peer, part)
			part.Changes, bytes = nil, 0
		}
	}
	part.More = false
	n.TellClient(peer, part)
}

// journalBytes is the size of all the changes that a kernel keeps.
func journalBytes(n *node.Node) (bytes int) {
	for _, f := range gatewayPart.Of(n).folders {
		bytes += f.journal.bytes
	}
	return bytes
}
