package fs

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// What the gateway knows of each file of a live folder: its names, and the host's file that it stands for.
//
// Invariant: a file's inode lives until the gateway releases it, which it does only when the file has no name.

func init() { codec.Register(releaseInode{}, noteUnused{}, setLinks{}, onlyRecall{}) }

// A hostKey names a file of the host's, in one account's tree.
type hostKey struct {
	account foldermsg.Account
	id      foldermsg.FileID
}

type inodeName struct{ name node.Name }

func (*inodeName) Settled() bool { return true }

// A hostName is a name in a directory of a live folder.
type hostName struct {
	Dir  node.Name
	Name string
}

type hostFile struct {
	// overtaken says that the chip has taken a version of the host's since a change of its bytes was last answered.
	overtaken bool
	account   foldermsg.Account
	seen      foldermsg.State
	// shift is the one by which the inode has its times.
	shift foldermsg.Shift
	// content names the bytes of that version, if the inode has been given them.
	content     image.Hash
	pack        foldermsg.Pack
	mode, links uint32
	target      string
	// number is its st_ino, or 0 if the host has yet to make it, or it is a guest's socket.
	number uint64
	// listed says that the chip has it from a listing, and not from a guest.
	listed bool
	names  []hostName
	// readOnly are those of its names that are on a read-only mount.
	readOnly []hostName

	lastChange changeRef
	// refusal is the last of a Result, and refusedFor has the mounts of that change, with all that are left of earlier refused ones.
	refusal    abi.Errno
	refusedFor []uint32
	// cut is the version in which that has left the host's file, until the chip takes one of the host's.
	cut foldermsg.Version
	// noRoom is likewise, and noRoomAt its change.
	noRoom   abi.Errno
	noRoomAt changeRef
	// unfetched is as its home last said: see setUnfetched.
	unfetched bool
	// flushes counts those that have come from its home.
	flushes uint64
	// moving counts the changes of its names that are on their way to the host, and have yet to happen on the chip. Meanwhile it has no path.
	moving int32
	news   newsOrder
	// newTo are the folders whose servers have yet to be told which bytes the chip has: see folder_overlap.go.
	newTo []uint32
	// opens has the last of each mount.
	opens   []mountRead
	sharing sharing
	// reopens counts its opens for writing, up to leastReopens.
	reopens uint8
	// wasClosed says that it has been open and then closed everywhere. It is kept only for a file that is homed elsewhere.
	wasClosed bool
	// offerAfter is when a server may next be asked to retain it.
	offerAfter int64
	// spared says that its home has found it nameless and unused while it was held. An open tells the gateway first, and would
	// never catch a file that the host keeps replacing if each version were released under it.
	spared bool
	// overlooked says that the host has told of another version while the chip had changes on their way.
	overlooked bool
	// lags says that the last version of which the host has told is not the inode's.
	lags bool
	// renamed and relinked say that the host has given it a name, or another count of links, since it was last refreshed.
	// Either explains a new ctime.
	renamed, relinked bool
	// story is that of the Listing which is refreshing it.
	story foldermsg.Story
	// unclosed says that watchers have been told of a write of the host's, and not of its close.
	unclosed bool
	// adrift says that it keeps its inode for a watch, though the chip has found none of its names.
	adrift bool
	// lostLast says that the links that the host last took from it, while something was watched, were all that it had.
	lostLast bool

	written  bool // it is among some folder's written files
	released bool
	// held is as in a foldermsg.Target.
	held bool
	// removed says that a guest has removed its last link, and mapped that one has mapped it at some time.
	removed, mapped bool

	directory *hostDirectory
	// untold has the stories of a directory's names that are in doubt.
	untold map[string]foldermsg.Story
}

func (*hostFile) Settled() bool { return true }

func (file *hostFile) isTheHosts() bool { return file.listed }

func (file *hostFile) isRegular() bool { return file.mode&abi.S_IFMT == abi.S_IFREG }

func (file *hostFile) key() hostKey { return hostKey{file.account, file.seen.ID} }

func (file *hostFile) entry(name node.Name) Entry {
	return Entry{Inode: name, Type: file.mode & abi.S_IFMT, Target: file.target}
}

// entryWith is for the name that a Stat was found by.
func (file *hostFile) entryWith(name node.Name, stat *foldermsg.Stat) Entry {
	e := file.entry(name)
	e.Traits = stat.Traits
	return e
}

// parent is the directory of its first name, or zero.
func (file *hostFile) parent() node.Name {
	if len(file.names) == 0 {
		return node.Name{}
	}
	return file.names[0].Dir
}

// A newsOrder tells whether what a server says of something is newer than what the chip has. One server's messages come in
// order. But where folders overlap, another's may overtake them, and then only an answer to a later question is sure to be new.
type newsOrder struct {
	// folder is the one whose server was last heard of it, at last. Any other was last heard at before.
	folder       uint32
	last, before uint64
}

func (o *newsOrder) note(folder uint32, now uint64) {
	if folder != o.folder {
		o.folder, o.before = folder, o.last
	}
	o.last = now
}

// admits is given the number of the question that was answered, or 0.
func (o *newsOrder) admits(folder uint32, asked uint64) bool {
	others := o.last
	if folder == o.folder {
		others = o.before
	}
	return others == 0 || asked > others
}

// recognise returns the inode that stands for a file of the host's, or zero.
func (g *gateway) recognise(f *folder, stat *foldermsg.Stat) node.Name {
	if known := g.inodes.Look(hostKey{f.name.Account, stat.ID}); known != nil {
		if file := g.files.Look(known.name); file.mode&abi.S_IFMT == stat.Mode&abi.S_IFMT && file.target == stat.Target {
			return known.name
		}
	}
	return node.Name{}
}

// identify says which file of the host's an inode stands for.
func (g *gateway) identify(name node.Name, file *hostFile, id foldermsg.FileID) {
	if file.seen.ID == id {
		return
	}
	g.unindex(name, file)
	if file.seen.ID = id; !file.released {
		g.inodes.Set(file.key(), &inodeName{name})
	}
}

func (g *gateway) unindex(name node.Name, file *hostFile) {
	if known := g.inodes.Look(file.key()); known != nil && known.name == name {
		g.inodes.Delete(file.key())
	}
}

// addFile makes an inode, with no name yet, for a file of the host's.
func (g *gateway) addFile(n *node.Node, f *folder, stat *foldermsg.Stat) node.Name {
	s, name := part.Of(n), n.NewName()
	file := &hostFile{
		account: f.name.Account, seen: foldermsg.State{Version: stat.Version}, content: stat.Content, pack: stat.Pack, mode: stat.Mode, links: stat.Links,
		target: stat.Target, number: g.numberFor(f, stat.ID, stat.Device), listed: true, shift: stat.Shift,
	}
	file.news.note(f.number, g.clock)
	g.files.Set(name, file)
	g.identify(name, file, stat.ID)

	in := &inode{live: &liveInode{gateway: n.ID, kept: true, listed: true}, storable: true}
	in.HostDevice, in.Device = stat.Device, stat.Rdev
	in.UID, in.GID, in.Number, in.Seals = cred.NoID, cred.NoID, file.number, abi.F_SEAL_SEAL
	if stat.Mode&abi.S_IFMT == abi.S_IFDIR {
		file.directory, in.directory = new(hostDirectory), new(directoryState)
		sh := newShard(Ref{f.volume(), name})
		sh.put(n, sh.slot(n, ".."), Entry{Inode: name, Type: abi.S_IFDIR})
		s.shards.Set(name, sh)
	}
	in.takeRights(stat)
	in.takeLinks(stat)
	in.takeVersion(stat)
	in.takeContent(n, name, stat)
	in.live.neverFetched = in.Unfetched
	s.inodes.Set(name, in)
	s.cached++
	vm.Of(n).AddOverhead(overheadOf(stat.Mode))
	return name
}

// addName gives a file a name, in the records alone.
func (g *gateway) addName(name node.Name, at hostName) {
	if file := g.files.Get(name); file != nil {
		file.names, file.removed = append(file.names, hostName{at.Dir, strings.Clone(at.Name)}), false
	}
}

// dropName undoes addName, and reports whether that was the last.
func (g *gateway) dropName(name node.Name, at hostName) bool {
	file := g.files.Get(name)
	if file == nil {
		return false
	}
	isAt := func(had hostName) bool { return had == at }
	file.names, file.readOnly = slices.DeleteFunc(file.names, isAt), slices.DeleteFunc(file.readOnly, isAt)
	if file.directory != nil {
		file.directory.lostAt = g.clock
	}
	if file.sharing.lastName = (hostName{}); len(file.names) == 0 {
		file.sharing.lastName = hostName{at.Dir, strings.Clone(at.Name)}
	}
	return len(file.names) == 0
}

// eachAbove visits a directory and those above it.
func (g *gateway) eachAbove(name node.Name, visit func(node.Name, *hostFile)) {
	for dir := g.files.Look(name); dir != nil; dir = g.files.Look(name) {
		visit(name, dir)
		name = dir.parent()
	}
}

// isBeneath is true of top itself too.
func (g *gateway) isBeneath(dir, top node.Name) (is bool) {
	g.eachAbove(dir, func(name node.Name, _ *hostFile) { is = is || name == top })
	return is
}

// isMoving reports whether a directory, or one above it, is. Another that was put in it meanwhile could close a cycle.
func (g *gateway) isMoving(dir node.Name) (is bool) {
	g.eachAbove(dir, func(_ node.Name, above *hostFile) { is = is || above.moving > 0 })
	return is
}

// nameIn returns a name that a file has in a folder, and if it can, one by which it can be changed.
func (g *gateway) nameIn(f *folder, file *hostFile) (found hostName, beneath bool) {
	for _, at := range file.names {
		if g.isBeneath(at.Dir, f.top) {
			if found, beneath = at, true; !slices.Contains(file.readOnly, at) {
				break
			}
		}
	}
	return found, beneath
}

// folderOf returns the folder through which an open file can be reached, or nil. That is its own, unless its server has neither a
// path nor a descriptor. The names in a folder that has no job may be long out of date.
func (g *gateway) folderOf(r Ref) *folder {
	own, file := g.folder(r.Volume.Number), g.files.Look(r.Inode)
	has := func(f *folder) bool {
		_, beneath := g.nameIn(f, file)
		return beneath || r.Inode == f.top
	}
	if file == nil || own != nil && (has(own) || own.isHolding(r.Inode)) {
		return own
	} else if i := slices.IndexFunc(g.folders, func(f *folder) bool { return has(f) && (own == nil || f.mounts > 0) }); i >= 0 {
		return g.folders[i]
	}
	return own
}

// findName is the request of that name, on any kernel.
func (g *gateway) findName(r Ref) (any, error) {
	if f, file := g.folder(r.Volume.Number), g.files.Look(r.Inode); f != nil && file != nil {
		if at, beneath := g.nameIn(f, file); beneath {
			return place{Dir: Ref{r.Volume, at.Dir}, Name: at.Name}, nil
		}
	}
	return nil, abi.ENOENT
}

// pathTo returns the path of a name. The error is ENOENT if it is not in the folder, and errBusy while a directory above it is moving.
func (g *gateway) pathTo(f *folder, at hostName) (path string, err error) {
	names := []string{at.Name}
	for at.Dir != f.top {
		dir := g.files.Look(at.Dir)
		if dir == nil || len(dir.names) == 0 {
			return "", abi.ENOENT
		}
		if dir.moving > 0 {
			err = errBusy
		}
		at = dir.names[0]
		names = append(names, at.Name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/"), err
}

// targetAt describes a name, and the file that is there or zero. The errors are those of pathTo.
func (g *gateway) targetAt(f *folder, at hostName, file node.Name) (target foldermsg.Target, err error) {
	if target.Path, err = g.pathTo(f, at); err == nil && at.Dir != f.top {
		target.Dir = g.files.Look(at.Dir).seen.ID
	}
	if file != (node.Name{}) {
		record := g.files.Look(file)
		target.Handle, target.HasOtherNames = handleFor(file), record != nil && len(record.names) > 1
	}
	return target, err
}

// target describes a file that has a record, by any of its names. The only error is errBusy.
func (g *gateway) target(f *folder, name node.Name) (target foldermsg.Target, err error) {
	file := g.files.Look(name)
	target.Handle = handleFor(name)
	if name == f.top {
		target.Path = "."
	} else if at, beneath := g.nameIn(f, file); beneath {
		target, err = g.targetAt(f, at, name)
	} else if len(file.names) > 0 {
		target.WasAt = path.Join("...", file.names[0].Name)
	} else if was, _ := g.pathTo(f, file.sharing.lastName); file.sharing.lastName.Name != "" {
		target.WasAt = cmp.Or(was, path.Join("...", file.sharing.lastName.Name))
	}
	if g.presume(&target, file, file.lastChange); file.moving > 0 {
		err = errBusy
	}
	target.Follows, target.Held = target.Follows && file.lastChange.folder == f.number, file.held
	return target, err
}

// describe names a file for the user.
func (g *gateway) describe(f *folder, name node.Name) string {
	target, _ := g.target(f, name) // its old path will do while it is moving
	return path.Join(f.path, cmp.Or(target.Path, "(a file that has lost its name)"))
}

// addNumbers gives the files in a listing the numbers that they have there.
func (g *gateway) addNumbers(names []Listed) {
	for i := range names {
		if file := g.files.Look(names[i].Entry.Inode); file != nil {
			names[i].Number = file.number
		}
	}
}

// release lets the inode of a file with no name go, once it is closed.
func (g *gateway) release(n *node.Node, name node.Name) {
	g.unretain(n, name)
	g.endLingeringOf(n, name)
	file := g.files.Get(name)
	g.unindex(name, file)
	if file.released = true; !g.unanswered(file.lastChange) {
		g.files.Delete(name)
	}
	n.Tell(name.Home, releaseInode{name})
}

// isReleased is also true of a file that has never had a record.
func (g *gateway) isReleased(name node.Name) bool {
	file := g.files.Look(name)
	return file == nil || file.released
}

// A liveInode is what the inode of a file in a live folder has that others lack.
type liveInode struct {
	gateway node.ID
	// kept says that the gateway has a record of it, and released that it has had one.
	kept, released bool
	// listed is as in a hostFile.
	listed bool
	// nameless asks that the gateway be told when it is open nowhere.
	nameless bool
	// neverFetched says that it has been Unfetched from the start.
	neverFetched bool
	// restless is as in folder_restless.go.
	restless bool
	pause    *editPause // or nil
	excerpt  *excerpt   // or nil
	printers []printer  // see printers.go
	// filler is the mount that has made it read-only, or 0: see folder_filling.go.
	filler uint32
	// busyIn are the folders that have been told that it is open for writing: see folder_writing.go.
	busyIn []uint32
	// companionOn has the kernels that have been granted its Content unasked: see folder_companions.go.
	companionOn node.Set
	// content names its own bytes while it is Packed.
	content image.Hash
	// gaps are those of its Content.
	gaps foldermsg.Gaps
	// flushes counts those that it has sent, and fetching the calls that wait for its bytes.
	flushes  uint64
	fetching int32
	// pageSums are those of the pages that a mapping may have changed, as they were last flushed.
	pageSums map[int64]uint64
}

// isCountedAtGateway reports whether the inode is told its Links. The host changes those too, so only the gateway can count them.
func (in *inode) isCountedAtGateway() bool {
	return in.live != nil && (in.live.kept || in.live.released)
}

// isLinked reports whether a name may lead to the file.
func (in *inode) isLinked() bool {
	if in.isCountedAtGateway() {
		return in.live.kept && !in.live.nameless
	}
	return in.Links > 0
}

type releaseInode struct{ Inode node.Name }

func (r releaseInode) Deliver(n *node.Node, _ node.ID) {
	s := part.Of(n)
	if in := s.inodes.Get(r.Inode); in != nil {
		in.live.kept, in.live.released, in.Links = false, true, 0
		if len(in.line.Holders()) > 0 && in.isOpen() {
			n.Spawn(&update{File: Ref{Inode: r.Inode}, Edit: dropAllLinks{}})
		}
		s.reap(n, r.Inode, in)
	}
}

// setLinks is the Edit by which the gateway tells a file how many names it has.
type setLinks struct {
	Links uint32
	// Nameless says that the chip knows none of them. It may have some on the host, so it keeps its record while it is open.
	Nameless bool
}

func (e setLinks) apply(_ *node.Task, in *inode) (any, error) {
	if !in.live.released {
		in.lostName = in.lostName || e.Links < in.Links
		in.Links, in.live.nameless = e.Links, e.Nameless
	}
	return nil, nil
}

// onlyRecall is the Edit that shows who has a file open.
type onlyRecall struct{}

func (onlyRecall) apply(*node.Task, *inode) (any, error) { return nil, nil }

// tellIfUnused is reap for a file that is nameless.
func (in *inode) tellIfUnused(n *node.Node, name node.Name) {
	if in.live.fetching > 0 { // it is being opened
		return
	} else if len(in.line.Holders()) > 0 {
		n.Spawn(&update{File: Ref{Inode: name}, Edit: onlyRecall{}})
	} else if writerPart.Of(n).dirty[name] == nil {
		in.live.nameless = false
		n.Post(in.live.gateway, noteUnused{name})
	}
}

// noteUnused tells the gateway that such a file is open no more.
type noteUnused struct{ Inode node.Name }

func (u noteUnused) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	switch file := g.files.Look(u.Inode); {
	case file == nil || len(file.names) > 0 || file.released:
	case g.isHeldApartFrom(nil, u.Inode):
		g.files.Get(u.Inode).spared = true
	default:
		g.release(t.Node, u.Inode)
	}
	return nil, nil
}

// endSparing follows the end of a hold, and reports whether that was all that kept a file.
func (g *gateway) endSparing(name node.Name) bool {
	if file := g.files.Look(name); file == nil || !file.spared || g.isHeldApartFrom(nil, name) {
		return false
	}
	file := g.files.Get(name)
	file.spared = false
	return len(file.names) == 0 && !file.released
}
