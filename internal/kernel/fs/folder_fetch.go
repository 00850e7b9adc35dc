package fs

import (
	"bytes"
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// How the inode of a live folder's file comes to have the host's version, and its bytes.
//
// Invariant: a version of the host's replaces the chip's only if the host has had all the chip's changes to that file. Otherwise it
// is overlooked, and asked for again once they have been answered. The server then finds any conflict. Meanwhile the file lags, and
// serves no call: see folder_restless.go.

func init() {
	codec.Register((*refresh)(nil), refreshed{}, noteUnfetched{}, (*fetchBytes)(nil), (*askBytes)(nil), (*fetcher)(nil), (*resender)(nil))
}

// refresh adds to a round the update that brings a file up to date with what a server has said, if it needs one.
func (g *gateway) refresh(t *node.Task, round *node.Round, f *folder, name node.Name, stat *foldermsg.Stat, asked uint64) {
	n, file := t.Node, g.files.Look(name)
	if file == nil || file.released || file.mode&abi.S_IFMT != stat.Mode&abi.S_IFMT || g.passesOver(name, stat.Version) {
		return
	}
	// A store through a mapping of the host's may change nothing but the bytes.
	same := file.seen.Version == stat.Version && (stat.Content == file.content || stat.Content == image.Hash{} || file.content == image.Hash{})
	same = same && !(stat.Silence == foldermsg.OtherBytes && stat.Content == image.Hash{})
	same = same && !(file.sharing.presumed && (stat.Content != image.Hash{} || g.isIn(f, file)))
	// Two servers may make up one version for different extended attributes.
	redated := stat.Shift != file.shift || stat.Silence != 0 && file.news.folder != f.number
	unchanged := same && !redated && file.mode == stat.Mode && file.links == stat.Links
	// The bytes of a file with no name may be the chip's last copy, so a new ctime alone does not drop them.
	same = same || stat.Content == image.Hash{} && !hasOtherBytes(file.seen.Version, stat.Version) && g.hasLeft(name) && !g.isInSomeFolder(file)
	if lags := !same && file.isRegular(); lags != file.lags {
		g.files.Get(name).lags = lags
	}
	if unchanged && (stat.Content == image.Hash{} || stat.Content == file.content && f.fetchers[name] == nil) {
		return
	}
	file = g.files.Get(name)
	switch {
	case file.directory != nil && file.mode == stat.Mode && len(file.directory.pending) > 0: // the Result brings its time
		return
	case name == f.top && !g.unanswered(file.lastChange) && !file.news.admits(f.number, asked): // it has no name to doubt
		g.list(n, f, name, true).again = true
		return
	case g.unanswered(file.lastChange) || !file.news.admits(f.number, asked):
		if file.overlooked = true; file.lags {
			round.Ask(t, name.Home, &update{File: Ref{f.volume(), name}, Edit: markRestless{}})
		}
		g.afterChanges(n, f, name, file)
		return
	}
	g.clock++
	file.news.note(f.number, g.clock)
	file.links, file.relinked = stat.Links, file.relinked || file.links != stat.Links
	// Those who have been granted a file as Unfetched ask its home before they read, so they need no recall.
	if in := part.Of(n).inodes.Get(name); unchanged && in != nil && in.Size == stat.Size && in.Holes == stat.Holes && in.object == nil && !in.line.Busy() && in.isFlushed(n, name, file.flushes) {
		in.takeContent(n, name, stat)
		file.content, file.pack = stat.Content, stat.Pack
		g.noteBytesFrom(n, f, name, file)
		return
	}
	e := &refresh{Inode: name, Volume: f.volume(), Stat: *stat, Same: same, Dated: stat.Version != file.seen.Version, Flushes: file.flushes}
	e.Presumed, e.Dated = same && (e.Dated || file.sharing.presumed || stat.Silence == foldermsg.OtherBytes), e.Dated || redated
	round.Ask(t, name.Home, &update{File: Ref{f.volume(), name}, Edit: e})
}

// refresh is the Edit that gives an inode the host's version. Its answer is a refreshed.
type refresh struct {
	Inode  node.Name
	Volume Volume
	Stat   foldermsg.Stat
	// Same says that the inode has that version, if perhaps not its bytes. Dated says that it lacks the version's times.
	Same, Dated bool
	// Presumed is as in a sharing.
	Presumed bool
	// Flushes is how many the gateway has had.
	Flushes uint64

	copied int64
}

func (in *inode) isFlushed(n *node.Node, name node.Name, flushes uint64) bool {
	return writerPart.Of(n).dirty[name] == nil && in.live.flushes == flushes
}

// isOpen is exact only once the attributes have been recalled.
func (in *inode) isOpen() bool { return in.opens > 0 || len(in.users) > 0 }

func (e *refresh) apply(t *node.Task, in *inode) (any, error) {
	n, stat := t.Node, &e.Stat
	answer := refreshed{Inode: e.Inode, Folder: e.Volume.Number, Stat: e.Stat, Presumed: e.Presumed}
	if in.directory != nil {
		(&pollShard{Dir: e.Inode}).poll(n).Install(n)
	}
	if in.takeLinks(stat); !in.isFlushed(n, e.Inode, e.Flushes) {
		in.live.restless = in.live.restless || !e.Same && in.Mode&abi.S_IFMT == abi.S_IFREG
		return answer, nil
	}
	hasBytes := stat.Size == 0 || stat.Content != image.Hash{}
	wasRead := in.Content != image.Hash{}
	switch {
	case e.Same && !hasBytes:
	case in.object == nil || !in.isOpen() || !e.Same && !in.Shown && !in.isProgram():
		in.dropObject()
		in.takeContent(n, e.Inode, stat)
	case !hasBytes:
		in.setUnfetched(n, e.Inode, true)
		answer.Mapped = true
		in.object.SetOverdue(awaitBytes{Ref{e.Volume, e.Inode}})
	case !e.Same || in.Unfetched:
		if err := e.copyIn(t, in); err != nil {
			return nil, err
		}
		in.setUnfetched(n, e.Inode, false)
		in.Holes, in.live.pageSums = 0, nil
	}
	if !e.Same || e.Dated {
		in.takeVersion(stat)
		answer.Dated = true
	} else if hasBytes && stat.Mode&abi.S_IFMT == abi.S_IFREG { // the host may have changed its length as it was being read
		in.Size = stat.Size
	}
	if in.Mode != stat.Mode && in.owners != nil {
		for _, holder := range in.owners.Holders() {
			n.Post(holder, recallOwnership{e.Inode}) // a call that relies on the old mode may be waiting for the server
		}
	}
	in.takeRights(stat)
	answer.Taken, answer.Bereft = true, wasRead && in.Unfetched && in.isOpen()
	return answer, nil
}

// copyIn writes the host's bytes over the pages of a file that may be mapped, where they differ.
func (e *refresh) copyIn(t *node.Task, in *inode) error {
	stored := cmp.Or(e.Stat.Pack.Name, e.Stat.Content)
	if !t.Node.CanRead(stored) {
		return abi.EIO
	}
	had, piece := make([]byte, 16*vm.PageSize), make([]byte, 16*vm.PageSize)
	for e.copied < e.Stat.Size {
		wanted := piece[:min(int64(len(piece)), e.Stat.Size-e.copied)]
		t.Node.Disk.ReadAt(stored, wanted, e.Stat.Pack.Offset()+e.copied)
		size, err := in.object.ReadAt(t, had[:len(wanted)], e.copied)
		if err == nil && !bytes.Equal(had[:size], wanted) {
			err = in.object.WriteAt(t, wanted, e.copied)
		}
		if err != nil {
			return err
		}
		t.Node.Charge(len(wanted))
		e.copied += int64(len(wanted))
	}
	return in.object.Truncate(t, e.Stat.Size, nil, nil)
}

func (in *inode) dropObject() {
	if in.object != nil {
		in.object.Destroy()
		in.Shown = false
		in.object, in.Object, in.Mapped, in.Storing, in.Holes, in.live.pageSums = nil, vm.ObjectID{}, false, false, 0, nil
	}
}

// setUnfetched is the only way to change that, since the gateway must not give up an open file whose bytes only the host has.
//
// Invariant: what takes an inode's bytes away is served from the gateway's inbox, so the news of it is there before the next Result.
// That of a guest's truncation may be late, but comes before its flush.
func (in *inode) setUnfetched(n *node.Node, name node.Name, unfetched bool) {
	if in.Unfetched != unfetched {
		in.Unfetched = unfetched
		n.Tell(in.live.gateway, noteUnfetched{name, unfetched})
	}
}

type noteUnfetched struct {
	Inode     node.Name
	Unfetched bool
}

func (u noteUnfetched) Deliver(n *node.Node, _ node.ID) {
	if file := gatewayPart.Of(n).files.Get(u.Inode); file != nil {
		file.unfetched = u.Unfetched
	}
}

// takeContent is for an inode with no object.
func (in *inode) takeContent(n *node.Node, name node.Name, stat *foldermsg.Stat) {
	if stat.Mode&abi.S_IFMT == abi.S_IFREG {
		in.setContent(stat.Content, stat.Pack)
		in.setUnfetched(n, name, stat.Size > 0 && stat.Content == image.Hash{})
		in.live.content, in.Holes, in.live.gaps, in.live.companionOn = stat.Content, stat.Holes, stat.Gaps, nil
		in.live.neverFetched = in.live.neverFetched && in.Unfetched
	}
}

func (in *inode) takeRights(stat *foldermsg.Stat) {
	in.WasProgram = in.isProgram()
	in.Mode, in.Denied, in.Foreign, in.ReadOnly = stat.Mode, stat.Denied, stat.Foreign, stat.ReadOnly
}

func (in *inode) takeLinks(stat *foldermsg.Stat) {
	if in.Links = stat.Links; in.directory != nil {
		in.directory.subdirs = int32(stat.Links) - 2
	}
}

func (in *inode) takeVersion(stat *foldermsg.Stat) {
	in.Size, in.Atime, in.Mtime, in.Ctime, in.Far = stat.Size, stat.Atime, stat.Mtime, stat.Ctime, stat.Far
	if in.userXattrs() == stat.Xattrs {
		return
	}
	next := *allocate(&in.xattrs)
	next.list = slices.DeleteFunc(slices.Clone(next.list), isUserXattr)
	for name, value := range stat.Xattrs.All() {
		next.list = append(next.list, Xattr{name, []byte(value)})
	}
	in.xattrs, in.Extended = &next, len(next.list) > 0
}

// refreshed takes effect on arrival, so that a flush that follows it is known to build on that version.
type refreshed struct {
	Inode  node.Name
	Folder uint32
	Stat   foldermsg.Stat
	Taken  bool
	// Dated says that the inode has taken the times too.
	Dated bool
	// Mapped says that mappings may show the old bytes until the new ones are fetched.
	Mapped bool
	// Bereft says that it is open, and has just been left without the bytes that were fetched.
	Bereft bool
	// Presumed is as in a sharing.
	Presumed bool
}

func (r refreshed) Install(n *node.Node) {
	g := gatewayPart.Of(n)
	f, file := g.folder(r.Folder), g.files.Get(r.Inode)
	if f == nil || file == nil {
		return
	}
	if !r.Taken {
		file.overlooked = true
		return
	}
	if r.Dated {
		file.shift = r.Stat.Shift
	}
	was, now := file.seen.Version, r.Stat.Version
	if was != now && file.directory == nil {
		g.unretain(n, r.Inode)
	}
	rewritten := hasOtherBytes(was, now)
	if file.content != (image.Hash{}) && r.Stat.Content != (image.Hash{}) {
		rewritten = file.content != r.Stat.Content
	}
	rewritten = rewritten && file.mode&abi.S_IFMT == abi.S_IFREG
	switch dated := was != now && file.directory == nil && !file.renamed; {
	case rewritten:
		tellWatchers(n, file.events(r.Inode, file.rewriteMasks(&r.Stat)...))
	case file.mode != r.Stat.Mode || dated && !file.relinked:
		tellWatchers(n, file.events(r.Inode, abi.IN_ATTRIB))
	case dated: // Linux tells no directory of a new count of links
		tellWatchers(n, []event{{File: liveKey(r.Inode), Mask: abi.IN_ATTRIB}})
	}
	if r.Stat.Content != file.content && r.Stat.Content != (image.Hash{}) {
		g.noteBytesFrom(n, f, r.Inode, file)
	}
	if was != now || r.Stat.Content != (image.Hash{}) || r.Stat.Silence == foldermsg.OtherBytes {
		file.content, file.pack = r.Stat.Content, r.Stat.Pack
	}
	file.seen.Version, file.mode, file.sharing.behind, file.sharing.presumed = now, r.Stat.Mode, false, r.Presumed
	file.cut, file.lags = foldermsg.Version{}, false
	file.renamed, file.relinked, file.story, file.overtaken = false, false, 0, file.overtaken || was != now
	if r.Mapped || r.Bereft && f.held[r.Inode] == 0 { // the server may soon have no way to a file that it does not hold
		g.fetch(n, f, r.Inode).forOpenFile = true
	}
}

func (file *hostFile) events(name node.Name, masks ...uint32) (events []event) {
	for _, mask := range masks {
		for _, at := range file.names {
			events = append(events, nameEvent(at, file.entry(name), mask))
		}
		events = append(events, nameEvent(hostName{Dir: name}, file.entry(name), mask))
	}
	return events
}

// fetchBytes is served at the home of a file that is Unfetched, for a task that does not have its turn.
type fetchBytes struct {
	File Ref

	counted      bool
	flush, fetch node.Ask
}

func (r *fetchBytes) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	if !r.counted {
		in, err := s.inode(t.Node, r.File)
		if err != nil {
			return nil, err
		}
		in.live.fetching++
		r.counted = true
	}
	err := r.flush.Do(t, t.Node.ID, &flushFile{File: r.File.Inode})
	if err == nil {
		err = r.fetch.Do(t, r.File.Volume.Anchor, &askBytes{File: r.File})
	}
	in := s.inodes.Get(r.File.Inode)
	if in != nil && err != node.ErrWait {
		if in.live.fetching--; err != nil || in.isOpen() { // or else the asker's turn comes first
			s.reap(t.Node, r.File.Inode, in)
		}
	}
	return nil, err
}

// askBytes is fetchBytes at the gateway. When it has been answered, the inode most likely has its bytes.
type askBytes struct {
	File Ref

	fetcher *fetcher
	since   int64
}

func (r *askBytes) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	if r.fetcher != nil && !r.fetcher.done {
		if r.fetcher.setback != 0 && t.Interrupted() {
			r.fetcher.waiting--
			return nil, abi.ERESTARTNOINTR
		} else if r.fetcher.setback != 0 {
			r.fetcher.folder.blockFrom(t, r.File.Volume.Mount, r.since)
		}
		return nil, g.changed.Wait(t)
	} else if r.fetcher != nil && r.fetcher.err != errAbsent {
		g.report(r.File.Volume.Mount, "", r.fetcher.note)
		return nil, r.fetcher.err
	}
	f, file := g.folderOf(r.File), g.files.Look(r.File.Inode)
	if f == nil || file == nil {
		return nil, abi.ESTALE
	}
	if g.isCut(file) && slices.Contains(file.refusedFor, r.File.Volume.Mount) {
		return nil, abi.EIO
	}
	g.files.Get(r.File.Inode).giveUpCut()
	if g.unanswered(file.lastChange) && file.lastChange.folder != f.number {
		if f = g.folder(file.lastChange.folder); f.reachable() {
			return nil, g.changed.Wait(t)
		}
	}
	if !f.reachable() {
		return nil, g.awaitServer(t, f, &r.File.Volume)
	}
	r.fetcher, r.since = g.fetch(t.Node, f, r.File.Inode), t.Node.Now()
	r.fetcher.waiting++
	return nil, g.changed.Wait(t)
}

// A fetcher asks the server for one file's bytes.
type fetcher struct {
	folder      *folder
	file        node.Name
	forOpenFile bool

	// holder, if it is set, is asked in the place of folder. Only a server that holds a file reads it whatever its mode.
	holder   *folder
	question *question
	tries    int
	race     race
	done     bool
	err      error
	// note and setback are as in the last Fetched. After a setback it asks again at resumeAt, if a call is waiting then.
	note     string
	setback  foldermsg.Setback
	resumeAt int64
	waiting  int
	// noRoomFor is for how long it has had NoRoom. A pause of the chip's hardly counts.
	noRoomFor int64
}

// fetch returns the file's fetcher, which it starts if there is none.
func (g *gateway) fetch(n *node.Node, f *folder, file node.Name) *fetcher {
	if f.fetchers[file] == nil {
		f.fetchers[file] = &fetcher{folder: f, file: file}
		n.Spawn(f.fetchers[file])
	}
	return f.fetchers[file]
}

func (r *fetcher) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	err := r.step(t, g)
	if err == node.ErrWait {
		return nil, err
	}
	r.done, r.err = true, err
	delete(r.folder.fetchers, r.file)
	g.changed.WakeAll()
	return nil, nil
}

func (r *fetcher) step(t *node.Task, g *gateway) error {
	for {
		if r.question != nil && !r.question.done {
			return r.question.wait(t)
		}
		file := g.files.Look(r.file)
		if file == nil || file.released {
			return abi.ESTALE
		}
		f := cmp.Or(r.holder, r.folder)
		if q := r.question; q != nil && q.err == nil && !file.news.admits(f.number, q.number) && r.tries < mostTries-1 { // another folder's news has overtaken it
			r.question, r.tries = nil, r.tries+1
		} else if q != nil && q.err == abi.EACCES && r.holder == nil {
			if r.holder = g.otherHolder(r.folder, r.file); r.holder != nil {
				r.question, f = nil, r.holder
			}
		}
		if r.question != nil {
			answer, _ := r.question.answer.(foldermsg.Fetched)
			if r.note, r.setback = answer.Note, answer.Setback; r.setback != 0 {
				if err := r.pause(t); err != nil {
					return err
				}
				continue
			}
			at, beneath := g.nameIn(r.folder, file)
			if r.question.err != abi.ESTALE || !beneath || r.race.isLost(g, questionsInVain, at.Dir) {
				return r.question.err
			}
			g.doubtPath(t.Node, r.folder, at)
			r.question = nil
		}
		target, err := g.target(f, r.file)
		if err != nil {
			return g.changed.Wait(t)
		}
		r.question = g.ask(t.Node, f, r.file, func(number uint64) any {
			return foldermsg.Fetch{Question: number, File: target, Walks: r.folder.walk.underWay(t.Node)}
		})
	}
}

// roomPatience is how long a call waits for a file that does not fit in the store, though nothing has filled that.
const roomPatience = 30 * node.Second

// pause follows a setback. It returns nil when the question is to be put again.
func (r *fetcher) pause(t *node.Task) error {
	n, q := t.Node, r.question
	if r.resumeAt == 0 {
		took := n.Now() - q.askedAt
		span := min(max(node.Second/4, took), roomPatience/6)
		if r.resumeAt, r.noRoomFor = n.Now()+span, r.noRoomFor+span; r.setback != foldermsg.NoRoom {
			r.noRoomFor = 0
		}
	}
	switch {
	case r.noRoomFor > roomPatience:
		return abi.ENOSTORE
	case n.Now() < r.resumeAt:
		return t.WakeAt(r.resumeAt)
	case r.waiting == 0 && !(r.forOpenFile && r.folder.held[r.file] > 0):
		return errAbsent
	}
	r.question, r.resumeAt = nil, 0
	return nil
}

// otherHolder returns a folder other than f whose server holds a file, or nil.
func (g *gateway) otherHolder(f *folder, file node.Name) *folder {
	for _, other := range g.folders {
		if other != f && other.held[file] > 0 && other.reachable() {
			return other
		}
	}
	return nil
}

// resend has all of the file of a change flushed again.
func (g *gateway) resend(n *node.Node, f *folder, c *change) {
	if g.files.Look(c.files[0]) != nil {
		v := f.volume()
		v.Mount = c.mount
		f.resending++
		n.Spawn(&resender{folder: f, file: Ref{v, c.files[0]}})
	}
}

type resender struct {
	folder *folder
	file   Ref

	ask node.Ask
}

func (r *resender) Serve(t *node.Task) (any, error) {
	if _, err := edit[any](t, &r.ask, r.file, rewrite{}); err == node.ErrWait {
		return nil, err
	}
	r.folder.resending--
	r.folder.resent = r.folder.journal.last
	gatewayPart.Of(t.Node).changed.WakeAll()
	return nil, nil
}
