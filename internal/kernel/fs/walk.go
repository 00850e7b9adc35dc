package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

const (
	maxSymlinks = 40
	// maxRestarts bounds how often a call starts again because its file vanished as it got there.
	maxRestarts = 1000
)

// Caller is who a path is resolved for.
type Caller struct {
	Context
	Files       *caps.Table // may be nil
	PID, TID    int32
	Credentials *cred.Credentials
	// Guardian is nil only for a walk that is no part of a system call.
	Guardian Guardian
	// Printer is the job whose output goes before the call's changes to a folder (lock_output.go). It is zero for such a walk.
	Printer node.Name
	// SeesSysroot is for the walks that look in the job's sysroot first, if it has one (hostroot.go).
	SeesSysroot bool
	// Seeded says that its job has a seed. The files that it makes keep the chip's inode numbers, since no seed fixes which the host reuses.
	Seeded bool
	escort *caps.Escort // of an open: see escort.go
}

// A Guardian has a revoke of a capability interrupt its system call, and wait for that to end: see caps.Guards.
//
// Invariant: a walk goes by a derived capability only under a guard. So whatever the call does with what it finds
// is done before a revoke returns, or not at all.
type Guardian interface {
	Guard(caps.Cap) error
}

// A Path is an argument of one call, and how far the call has got with it. Its exported methods are
// steps (see package node): call one of them, until it returns something other than ErrWait.
//
// As on Linux, each name is looked up atomically and the path as a whole is not. A walk never goes
// back, so changes to what it has passed cannot starve it.
type Path struct {
	caller   Caller
	dirfd    int
	whole    string
	flags    int
	confined *confinement // or nil
	mounts   *mountWalk   // nil unless it goes by a table
	// AcrossShm is for Link: see abi.LinkAcrossShm.
	AcrossShm bool

	purpose purpose
	stage   stage
	dir     Ref
	name    string // to be looked up in dir. It is empty for "/"
	rest    string // what follows name
	found   Node
	since   int64 // see Sighting
	// via is the capability by which found was reached, if that was not by a name.
	via      caps.Cap
	links    uint8
	searched bool // the caller may look name up
	unsafe   bool // an open has held found, but perhaps too late
	rewrites bool // the call may change the bytes or the size of what it finds
	restarts uint16
	refusal  abi.Errno
	trusted  uint32 // the last mount of a live folder that it has come into

	finder finder
	// What the call remembers once the walk is over.
	ask   node.Ask
	made  node.Name      // in the volume of dir
	group inheritedGroup // that it was given
	more  *progress
}

// progress is what the longer calls remember, and the short ones need not allocate.
type progress struct {
	checks      *checks
	reliesOn    []premise
	removed     Entry    // under a loan
	renamed     *renamed // once the names have changed
	departure   *departure
	publication *node.Ask
	homeKnows   bool // all that the call has changed, so it needs none
	stamps      [2]node.Ask
	linking     *linking
	heldOpen    *heldOpen
	parting     *node.Ask
	refused     error // a link, which only looks at the new name now
	second      node.Ask
	round       node.Round
	open        opened   // where a link of /proc leads
	programAt   Sighting // of the file that /proc/PID/exe has led to
	locator     locator
	namer       Namer
	backoff     backoff
	holding     Holding
	seen        *place // see NameTurn.Forgo
	folderLink  *folderLink
	detour      *detour
	aliases     *aliasSearch
	printed     node.Round
	wasSilent   bool // in the place of that
	followed    bool // open is set
	opensAtHome bool // the file has turned out to be one whose home must know its writers
	holdsMoves  bool // the rename has met errMoves
}

func (p *Path) madeFile() Ref { return Ref{p.dir.Volume, p.made} }

func (p *Path) progress() *progress {
	if p.more == nil {
		p.more = new(progress)
	}
	return p.more
}

type stage uint8

const (
	atStart stage = iota
	atName        // name is next
	atLink        // found is a symbolic link, to be followed
	atMount       // found was not reached by a name, and its mount is to be settled
	atEnd         // found is the answer
)

// foreign is the Type of an open file that is not in the tree, such as a pipe.
const foreign = abi.S_IFMT

// NewPath starts on a path that is relative to a descriptor, or to abi.AT_FDCWD. Of the flags,
// AT_SYMLINK_NOFOLLOW and AT_EMPTY_PATH count.
func NewPath(caller Caller, dirfd int, path string, flags int) Path {
	return Path{caller: caller, dirfd: dirfd, whole: path, flags: flags}
}

// RefusedPath stands for an argument that is no path. The error is reported only when its turn comes to be walked.
func RefusedPath(refusal abi.Errno) Path { return Path{refusal: refusal} }

func (p *Path) start(t *node.Task) error {
	from, mount, entered := directory(p.caller.Cwd), p.caller.CwdMount, true
	p.since = t.Node.Now()
	switch {
	case p.refusal != 0:
		return p.refusal
	case p.whole == "" && p.flags&abi.AT_EMPTY_PATH == 0:
		return abi.ENOENT
	case p.dirfd == abi.AT_FDCWD || p.isAbsolute():
	case p.caller.Files == nil:
		return abi.EBADF
	default:
		open, err := caps.DoAny[opened](t, &p.finder.ask, p.caller.Files, p.dirfd, identify{})
		if err == nil {
			err = p.guard(open.Cap)
		}
		if err != nil {
			return err
		}
		p.finder.ask = node.Ask{}
		if from, mount, entered = open.Node, open.Mount, false; p.whole == "" {
			p.via, p.dir, p.name, p.since = open.Cap, open.Dir, open.Name, open.Since
		}
	}
	if p.needsTable(t.Node, mount) {
		p.land(from, mount, entered, false)
		return nil
	}
	return p.startFrom(t, &from)
}

func (p *Path) isAbsolute() bool {
	return strings.HasPrefix(p.whole, "/") && !p.confined.has(abi.RESOLVE_IN_ROOT)
}

// needsTable reports whether the walk must go by one, from a file that was reached through a mount.
func (p *Path) needsTable(n *node.Node, mount *MountName) bool {
	return p.mounts != nil || mount != nil || p.caller.hasTable(n)
}

func (p *Path) startFrom(t *node.Task, from *Node) error {
	switch absolute := p.isAbsolute(); {
	case !absolute && from.Volume.checkIndex(t.Node) != nil:
		return abi.EIO
	case p.whole == "":
		p.found, p.stage = *from, atEnd
	case from.Type != abi.S_IFDIR:
		return abi.ENOTDIR
	case !absolute && !p.caller.admits(&from.Volume):
		return abi.EACCES
	case absolute && p.caller.Mounts.isHosts() && *p.root() == p.caller.Mounts.Root:
		return p.enterHostRoot(t)
	default:
		if p.dir = from.Ref; p.confined != nil {
			p.confined.begin(p)
		}
		return p.enter(t.Node, p.whole)
	}
	return nil
}

// guard returns nil once the walk may go by c. It may return ErrWait.
func (p *Path) guard(c caps.Cap) error {
	if !c.Derived || p.caller.Guardian == nil {
		return nil
	}
	return p.caller.Guardian.Guard(c)
}

// root returns the caller's, or nil for the image's.
func (p *Path) root() *Ref {
	if p.mounts != nil {
		return &p.mounts.root.Ref
	}
	return p.caller.Root
}

// enter goes on along a path that is not empty, from dir or from the root.
func (p *Path) enter(n *node.Node, path string) error {
	from := p.dir
	switch root := p.root(); {
	case path[0] != '/':
	case root == nil:
		p.dir = Ref{}
	case root.Volume.checkIndex(n) != nil:
		return abi.EIO
	default:
		p.dir = *root
	}
	if p.rest = path; p.mounts != nil && path[0] == '/' {
		p.mounts.dir = p.mounts.root.station
	}
	if p.next(); p.confined != nil && path[0] == '/' {
		return p.confined.toRoot(p, from)
	}
	return nil
}

// next splits off the next name. Slashes at the end stay in rest.
func (p *Path) next() {
	path := trimSlashes(p.rest)
	end := strings.IndexByte(path, '/')
	if end < 0 {
		end = len(path)
	}
	p.name, p.rest, p.stage, p.via = path[:end], path[end:], atName, caps.Cap{}
	if p.searched = p.caller.Credentials == nil; p.more != nil {
		p.more.checks, p.more.aliases = nil, nil
	}
}

func trimSlashes(path string) string {
	for path != "" && path[0] == '/' {
		path = path[1:]
	}
	return path
}

func (p *Path) atLast() bool { return trimSlashes(p.rest) == "" }

// namesNoEntry reports whether the last name is one that cannot be made or removed.
func (p *Path) namesNoEntry() bool { return p.name == "" || p.name == "." || p.name == ".." }

// tooLong reports whether the last name is one that a lookup refuses. No other request may be made of it.
func (p *Path) tooLong() bool { return len(p.name) > abi.NAME_MAX }

// parent walks until only the last name is left, or a link has led straight to the end.
func (p *Path) parent(t *node.Task) error {
	for {
		err := p.awaitTrust(t)
		switch {
		case err != nil:
		case p.stage == atStart:
			err = p.start(t)
		case p.stage == atLink:
			err = p.follow(t)
		case p.stage == atMount:
			err = p.settle(t)
		case p.stage == atName && !p.searched:
			err = p.maySearch(t)
		case p.stage == atName && !p.atLast():
			if p.confined != nil || !p.skim(t.Node) {
				err = p.pass(t, true, wantName)
			}
		default:
			if err := p.awaitOutput(t); err != nil {
				return err
			}
			if err := p.awaitAliases(t); err != nil || p.mounts == nil {
				return err
			}
			return p.secureMount(t)
		}
		if err != nil {
			return err
		}
	}
}

// awaitTrust waits once for each live folder that the walk comes into.
func (p *Path) awaitTrust(t *node.Task) error {
	v := &p.dir.Volume
	if p.stage == atEnd {
		v = &p.found.Volume
	} else if p.stage != atName {
		return nil
	}
	if v.Kind != Live || v.Mount == p.trusted {
		return nil
	}
	err := awaitTrust(t, v)
	if err == nil {
		p.trusted = v.Mount
	}
	return err
}

// find walks to the end.
func (p *Path) find(t *node.Task, w want) error {
	for {
		if err := p.parent(t); err != nil || p.stage == atEnd {
			return err
		}
		if err := p.pass(t, p.flags&abi.AT_SYMLINK_NOFOLLOW == 0, w); err != nil {
			return err
		}
	}
}

// skim is a short cut for pass. It takes the commonest step of all: into a directory of the image, on
// which nothing can be mounted.
func (p *Path) skim(n *node.Node) bool {
	if p.dir.Volume.Kind != Image || p.dir.Inode == madeUpVar.Inode || slices.Contains(mountNames[:], p.name) || p.caller.Mounts.covers(p.dir, p.name) {
		return false
	}
	tree := part.Of(n).tree(n, p.dir.Volume)
	at, found := tree.Lookup(p.dir.node(), p.name)
	if !found || tree.Mode(at).Type() != image.Dir {
		return false
	}
	if m := p.mounts; m != nil {
		if m.dir.table.mayCover(uint64(at)) {
			return false
		}
		m.dir.Inode.Serial, m.dir.At.Name = uint64(at), ""
	}
	p.dir.Inode.Serial = uint64(at)
	p.next()
	return true
}

// pass looks the next name up.
func (p *Path) pass(t *node.Task, follow bool, w want) error {
	var found Node
	var err error
	if p.mounts == nil {
		found, _, err = p.finder.lookupEvenIfRemoved(t, &p.caller, p.dir, p.name, w)
	} else {
		found, err = p.lookupByTable(t, w)
		if err != node.ErrWait && found.Type == 0 && p.mayHaveLostTmpfs(t.Node) {
			p.restart()
			return nil
		}
	}
	if err == nil && found.Volume.Base != p.dir.Volume.Base {
		err = found.Volume.checkIndex(t.Node)
	}
	if err != nil {
		return err
	}
	if found.Type == 0 {
		p.tellIfDangling(t.Node)
	}
	return p.arrive(found, follow || p.rest != "")
}

// arrive takes in what the name stood for.
func (p *Path) arrive(found Node, follow bool) error {
	if p.confined != nil && found.Type != 0 {
		if err := p.confined.pass(p, found, follow); err != nil {
			return err
		}
	}
	switch p.found = found; {
	case found.Type == 0:
		return abi.ENOENT
	case found.Type == abi.S_IFLNK && follow:
		if p.links++; p.links > maxSymlinks || p.restricted(abi.MS_NOSYMFOLLOW) {
			return abi.ELOOP
		}
		p.stage = atLink
	case found.Type != abi.S_IFDIR && p.rest != "":
		return abi.ENOTDIR
	case p.atLast():
		p.stage = atEnd
	default:
		if p.dir = found.Ref; p.mounts != nil {
			p.mounts.dir = p.mounts.found
		}
		p.next()
	}
	return nil
}

func (p *Path) follow(t *node.Task) error {
	link, err := p.link(t)
	switch {
	case err != nil:
		return err
	case link.File.Type != 0:
		p.dir, p.name = Ref{}, trimSlashes(link.Path)
		p.progress().programAt = link.At
		return p.jump(t.Node, link.File, link.At.Mount, false)
	case link.Path != "":
		if p.found.Volume.Kind == Live {
			p.progress().folderLink = &folderLink{p.found.Ref, len(p.rest)}
		}
		return p.enter(t.Node, link.Path+p.rest)
	case link.Cap == caps.Cap{}:
		p.name = "."
		return p.jump(t.Node, directory(link.Dir), link.Mount, true)
	}
	open, err := p.identify(t, link.Cap, identify{})
	if err != nil {
		return err
	}
	if open.Type == foreign && !p.caller.admits(&open.Dir.Volume) {
		return abi.EACCES
	}
	p.via, p.dir, p.name, p.since = link.Cap, open.Dir, open.Name, open.Since
	return p.jump(t.Node, open.Node, open.Mount, false)
}

// jump goes on from where a link of /proc has led.
func (p *Path) jump(n *node.Node, to Node, mount *MountName, entered bool) error {
	if p.needsTable(n, mount) {
		p.land(to, mount, entered, true)
		return nil
	}
	return p.arriveByJump(n, to)
}

func (p *Path) arriveByJump(n *node.Node, to Node) error {
	if !p.caller.admits(&to.Volume) {
		return abi.EACCES
	}
	if err := to.Volume.checkIndex(n); err != nil {
		return err
	}
	return p.arrive(to, false)
}

// link tells where the symbolic link that was found leads. If that is to an open file, identify is next.
func (p *Path) link(t *node.Task) (Link, error) {
	switch {
	case p.found.Target != "":
		return Link{Path: p.found.Target}, nil
	case p.finder.ask.Begun():
		return Link{Cap: p.via}, nil
	}
	link, err := providers[p.found.Volume.Kind].Link(t, p.finder.begin(&p.caller, p.found.Volume), p.found.Inode.Serial)
	p.finder.end(err)
	return link, err
}

func (p *Path) identify(t *node.Task, c caps.Cap, op identify) (opened, error) {
	p.via = c
	open, err := caps.DoCap[opened](t, &p.finder.ask, c, op)
	if err == nil {
		err = p.guard(c)
	}
	if err != node.ErrWait {
		p.finder.ask = node.Ask{}
	}
	return open, err
}

// stale reports whether err says that the file ceased to exist after its name was looked up. The name
// may stand for another by now, so the walk is then set to start again.
func (p *Path) stale(err error) bool {
	if err != abi.ESTALE || !p.byName() || p.restarts >= maxRestarts {
		return false
	}
	p.restart()
	return true
}

func (p *Path) restart() {
	seen := p.seen()
	if p.confined != nil {
		p.confined.trail = nil
	}
	if p.mounts != nil {
		*p.mounts = mountWalk{}
	}
	*p = Path{purpose: p.purpose, rewrites: p.rewrites, mounts: p.mounts, confined: p.confined, caller: p.caller, dirfd: p.dirfd, whole: p.whole, flags: p.flags, restarts: p.restarts + 1}
	if seen != nil {
		p.progress().seen = seen
	}
}

func (p *Path) byName() bool { return p.via == caps.Cap{} && !p.namesNoEntry() }

// attributes walks to the end, and returns the attributes of what is there.
func (p *Path) attributes(t *node.Task) (Attributes, error) {
	for {
		if err := p.find(t, wantAttributes); err != nil {
			return Attributes{}, err
		}
		if p.found.Type == foreign {
			stat, err := caps.DoCap[abi.Stat](t, &p.ask, p.via, new(caps.Stat))
			return Attributes{Mode: stat.Mode, UID: stat.UID, GID: stat.GID}, err
		}
		a, err := part.Of(t.Node).attributesOf(t, &p.ask, p.found)
		if !p.stale(err) {
			return a, err
		}
	}
}
