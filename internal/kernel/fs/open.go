package fs

import (
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// Open opens the file, with the flags and mode of openat. The ticket must be used up. The Path's own
// flags do not count.
func (p *Path) Open(t *node.Task, flags, mode uint32) (caps.Ticket, error) {
	if p.caller.Aliases == nil {
		return p.open(t, flags, mode)
	}
	p.rewrites = flags&abi.O_PATH == 0 && (writes(flags) || flags&abi.O_TRUNC != 0)
	return p.openAmongAliases(t, flags, mode)
}

func (p *Path) open(t *node.Task, flags, mode uint32) (caps.Ticket, error) {
	if flags&abi.O_PATH != 0 {
		flags &= abi.O_PATH | abi.O_DIRECTORY | abi.O_NOFOLLOW | abi.O_CLOEXEC
	} else {
		flags = flags&knownOpenFlags | abi.O_LARGEFILE
	}
	if p.purpose = toKeep; writes(flags) || flags&(abi.O_CREAT|abi.O_TRUNC) != 0 {
		p.purpose = toChange
	}
	if p.flags = 0; flags&abi.O_NOFOLLOW != 0 {
		p.flags = abi.AT_SYMLINK_NOFOLLOW
	}
	if flags&abi.O_TMPFILE&^abi.O_DIRECTORY != 0 {
		return p.openUnnamed(t, flags, mode)
	}
	for {
		created, err := p.findOrCreate(t, flags, mode)
		if err != nil {
			return caps.Ticket{}, err
		}
		if created {
			file := p.newRegular()
			file.created = true
			noteOpen(t.Node, &p.found.Ref)
			tellOpen(t.Node, p.found.Ref)
			file.begin(t.Node, accessOf(flags))
			if in := part.Of(t.Node).inodes.Get(p.found.Inode); p.found.Volume.Bound && in != nil && in.live.kept {
				in.noteWriting(t.Node, p.found.Ref, nil)
			}
			return p.ticket(t.Node, file, flags), nil
		}
		if err := p.awaitDescriptor(t); err != nil {
			return caps.Ticket{}, err
		}
		if ticket, err := p.openHeld(t, flags); !p.stale(err) {
			return ticket, err
		}
	}
}

// knownOpenFlags has all that mean something. Linux ignores the rest.
const knownOpenFlags = 0o37777703

func writes(flags uint32) bool { return flags&abi.O_ACCMODE != abi.O_RDONLY }

func accessOf(flags uint32) access {
	if caps.AccessRights(flags).Has(caps.MayWrite) {
		return writing
	}
	return onlyReads
}

func wanted(flags uint32) want {
	switch {
	case flags&(abi.O_TRUNC|abi.O_PATH) != 0:
		return wantName
	case flags&abi.O_ACCMODE == abi.O_WRONLY:
		return wantAttributes
	case writes(flags):
		return wantFetched
	}
	return wantContent
}

// wanted is for the file that has been found.
func (p *Path) wanted(flags uint32) want {
	if p.found.Volume.readsAppends(flags) {
		return wantAttributes
	}
	return wanted(flags)
}

func (p *Path) findOrCreate(t *node.Task, flags, mode uint32) (created bool, err error) {
	if flags&abi.O_CREAT == 0 {
		return false, p.find(t, wanted(flags))
	}
	if flags&abi.O_DIRECTORY != 0 {
		return false, abi.EINVAL
	}
	for {
		if err := p.parent(t); err != nil || p.stage == atEnd {
			return false, err
		}
		if p.rest != "" && !p.namesNoEntry() {
			return false, abi.EISDIR
		}
		old, err := p.create(t, flags, mode)
		switch {
		case err != nil:
			return false, err
		case old.Type == 0:
			p.found, p.stage = p.cross(Node{Ref: p.madeFile(), Type: abi.S_IFREG}), atEnd
			return true, nil
		case flags&abi.O_EXCL != 0:
			return false, abi.EEXIST
		}
		if err := p.arrive(p.cross(old), flags&abi.O_NOFOLLOW == 0); err != nil {
			return false, err
		}
	}
}

// create makes an open regular file under the last name, or returns what is there.
func (p *Path) create(t *node.Task, flags, mode uint32) (Node, error) {
	seen := p.seen() != nil && *p.seen() == place{Dir: p.dir, Name: p.name}
	if seen || !p.mayChangeNames() || p.namesNoEntry() || p.tooLong() || p.knownToExist(t.Node) {
		old, err := p.finder.lookup(t, &p.caller, p.dir, p.name, wantName)
		if err == nil && old.Type == 0 && seen {
			err = abi.ERESTARTNOINTR
		} else if err == nil && old.Type == 0 {
			err = abi.EROFS
		}
		return old, err
	}
	old, err := p.add(t, NewFile{Mode: abi.S_IFREG | mode&0o7777, OpenFlags: flags}, true)
	if err != node.ErrWait {
		p.ask = node.Ask{}
	}
	return p.dir.Volume.node(old), err
}

// openSafely is openFound, and then waits until the file is sure to live.
func (p *Path) openSafely(t *node.Task, flags uint32) (caps.Ticket, error) {
	if !p.unsafe {
		ticket, err := p.openFound(t, flags)
		if !p.unsafe {
			return ticket, err
		}
		p.progress().holding.begin(t, p.found.Ref, ticket)
	}
	ticket, err := p.more.holding.wait(t)
	return ticket, p.tooLate(err)
}

func (p *Path) openFound(t *node.Task, flags uint32) (caps.Ticket, error) {
	switch kind := p.found.Type; {
	case flags&abi.O_DIRECTORY != 0 && kind != abi.S_IFDIR:
		return caps.Ticket{}, abi.ENOTDIR
	case kind == abi.S_IFDIR && (writes(flags) || flags&(abi.O_CREAT|abi.O_TRUNC) != 0):
		return caps.Ticket{}, abi.EISDIR
	}
	if p.found.Volume.Kind == Live && wanted(flags) == wantContent && p.dir.Volume == p.found.Volume {
		part.Of(t.Node).glean(t.Node, p.dir, p.name, p.found)
	}
	if err := p.mayOpen(t, flags); err != nil {
		return caps.Ticket{}, err
	}
	if flags&abi.O_PATH == 0 && (writes(flags) || flags&abi.O_TRUNC != 0) {
		if err := p.readyName(t); err != nil {
			return caps.Ticket{}, err
		}
	}
	if v := &p.found.Volume; v.Kind == Live && !v.Privileged && p.found.Type == abi.S_IFDIR && flags&abi.O_PATH == 0 && p.via == (caps.Cap{}) {
		if err := p.permitOnHost(t, abi.R_OK); err != nil {
			return caps.Ticket{}, err
		}
	}
	switch kind := p.found.Type; {
	case flags&abi.O_DIRECT != 0 && (kind == abi.S_IFDIR || kind == abi.S_IFCHR || kind == abi.S_IFREG && p.found.Volume.computed()):
		return caps.Ticket{}, abi.EINVAL
	case p.via != caps.Cap{} && (p.via.Derived || !p.via.PathOnly):
		return p.reopen(t, flags)
	case kind == abi.S_IFREG && !p.found.Volume.computed():
		return p.openRegular(t, flags)
	case flags&abi.O_PATH != 0:
		return p.ticket(t.Node, &pathOnly{p.held(t.Node)}, flags), nil
	case kind == abi.S_IFDIR:
		return p.ticket(t.Node, &listing{handle: p.held(t.Node), context: p.caller.Context}, flags), nil
	case kind == abi.S_IFLNK:
		return caps.Ticket{}, abi.ELOOP
	case kind == abi.S_IFREG && writes(flags) && providers[p.found.Volume.Kind].Attributes(p.found.Inode.Serial).Mode&0o200 == 0:
		return caps.Ticket{}, abi.EACCES
	case kind == abi.S_IFREG && writes(flags) && p.restricted(abi.MS_RDONLY):
		return caps.Ticket{}, abi.EROFS
	case p.found.Volume.Kind == Namespaces:
		return OpenNamespace(t, &p.ask, namespaceAt(p.found.Ref), p.caller.Job.Name(), flags)
	case kind == abi.S_IFREG:
		return p.openComputed(t, flags)
	}
	return p.openSpecial(t, flags)
}

func (p *Path) openComputed(t *node.Task, flags uint32) (caps.Ticket, error) {
	file := &computed{handle: handle{opened: p.opened()}, pid: p.caller.PID, job: p.caller.Job, pids: p.caller.pidsOf(p.found.Volume), by: p.caller.Credentials}
	if provider := file.addressed(); provider != nil {
		version, err := provider.Version(t, &p.ask, p.found.Inode.Serial)
		if err != nil {
			return caps.Ticket{}, err
		}
		file.version = version
	}
	polled, err := p.polled(t, file)
	if err != nil {
		return caps.Ticket{}, err
	}
	return p.ticket(t.Node, polled, flags), nil
}

func (p *Path) opened() opened {
	if p.more != nil {
		if o := (opened{Node: p.found, Dir: p.more.programAt.Dir, Name: p.more.programAt.Name, Since: p.more.programAt.Since, Mount: p.foundMount()}); o.mayMove() {
			return o
		}
	}
	o := opened{Node: p.found, Dir: p.dir, Name: p.name, Since: p.since, Mount: p.foundMount()}
	if p.found.Volume.Kind == Live {
		o.Printer = p.caller.Printer
	}
	return o
}

// held keeps what was found alive, as an open file does on Linux, until closeHeld. The open must succeed in this step.
func (p *Path) held(n *node.Node) handle {
	s := part.Of(n)
	p.unsafe = !s.isSafe(p.found.Ref)
	return s.held(n, p.opened())
}

func (s *state) held(n *node.Node, o opened) handle {
	if s.hold(n, o.Ref); o.Type == abi.S_IFDIR && o.Volume.writable() && o.inBase() {
		s.openOfBase[o.Inode]++
	}
	return handle{opened: o}
}

func (p *Path) newRegular() *regular { return &regular{handle: handle{opened: p.opened()}} }

// ticket makes the capability of a file that has been opened.
func (p *Path) ticket(n *node.Node, file caps.File, flags uint32) caps.Ticket {
	if p.mounts != nil {
		file.(treeFile).base().useMount(n, false, writes(flags) && p.found.Type == abi.S_IFREG)
	} else if file, ok := file.(treeFile); ok {
		file.base().opener = p.caller.Job.Name()
	}
	return caps.NewRoot(n, file, flags, p.knownPath(n))
}

// knownPath is that of what was found.
func (p *Path) knownPath(n *node.Node) string {
	name := p.name
	if number, isStandIn := strings.CutPrefix(name, standIn); isStandIn {
		name = number + " (deleted)"
	}
	if p.mounts == nil {
		return part.Of(n).knownPath(n, p.caller.Mounts, p.dir, name)
	}
	found := p.mounts.found
	if name != p.name {
		found.site = site{Ref: p.found.Ref, At: Location{p.dir, name}}
	}
	return found.knownPath(n, &p.mounts.root.station)
}

func (p *Path) openRegular(t *node.Task, flags uint32) (caps.Ticket, error) {
	n, s := t.Node, part.Of(t.Node)
	kind, truncates := accessOf(flags), flags&abi.O_TRUNC != 0
	if !p.mayChangeFound() && (writes(flags) || truncates) {
		return caps.Ticket{}, abi.EROFS
	}
	// Nobody knows who has a file of the base open, so its home hears of each writer in case it becomes a program.
	atHome := truncates || kind == writing && p.found.inBase() || p.more != nil && p.more.opensAtHome
	if !atHome {
		a, err := s.acquire(t, &p.ask, p.found, p.wanted(flags))
		if err != nil {
			return caps.Ticket{}, err
		}
		if err := a.permitOnHost(cred.OpenAccess(flags)); err != nil && flags&abi.O_PATH == 0 {
			return caps.Ticket{}, err
		}
		if kind == writing && (a.isProgram() || p.found.Volume.Bound) {
			atHome, p.progress().opensAtHome = true, true
		}
	}
	if !p.ask.Begun() {
		s.hold(n, p.found.Ref)
		p.unsafe = !atHome && !s.isSafe(p.found.Ref) // a recall may have come right behind the grant
	}
	if atHome {
		reads := cred.OpenAccess(flags)&abi.R_OK != 0
		if _, err := edit[any](t, &p.ask, p.found.Ref, Resize{GrowOnly: !truncates, ByName: true, Opens: kind == writing, Reads: reads, By: p.caller.Credentials}); err != nil {
			if err != node.ErrWait {
				s.letGo(n, p.found.Ref)
			}
			return caps.Ticket{}, err
		}
	}
	file := p.newRegular()
	return p.ticket(n, file.begin(n, kind), flags), nil
}

// reopen opens /proc/PID/fd/N, which derives from that capability and so can give no more than it has.
// A root that O_PATH made is only a name for its file, and is opened as one.
func (p *Path) reopen(t *node.Task, flags uint32) (caps.Ticket, error) {
	if (p.found.Volume.ReadOnly || p.restricted(abi.MS_RDONLY)) && p.found.Type == abi.S_IFREG && writes(flags) {
		return caps.Ticket{}, abi.EROFS
	}
	rights := caps.AccessRights(flags) | caps.MayDerive
	if !p.via.Offers().Has(rights) {
		return caps.Ticket{}, abi.EACCES
	}
	derive := caps.Reopen{Rights: rights, Flags: flags}
	if flags&abi.O_PATH == 0 {
		derive.Rights |= p.via.Offers() & caps.MayMap
	} else if p.found.Type != foreign {
		derive.Dormant = p.via.Offers()
	}
	if flags&abi.O_TRUNC != 0 && (p.found.Type == abi.S_IFREG || p.found.Type == foreign) {
		return caps.DoCap[caps.Ticket](t, &p.ask, p.via, &truncateAndDerive{EditOpen{Edit: Resize{By: p.caller.Credentials}, ByPath: true}, derive})
	}
	return caps.DoCap[caps.Ticket](t, &p.ask, p.via, &derive)
}

// truncateAndDerive is one Operation. A dup2 between two would have the call start again, and empty a second file.
type truncateAndDerive struct {
	truncate EditOpen
	derive   caps.Reopen
}

func (op *truncateAndDerive) Apply(t *node.Task, d *caps.Description) (any, error) {
	if _, resizable := d.File().(Resizable); !resizable && handleOf(d) == nil { // O_TRUNC does nothing to a pipe or the like
		return op.derive.Apply(t, d)
	}
	if _, err := op.truncate.Apply(t, d); err != nil {
		return nil, err
	}
	return op.derive.Apply(t, d)
}

// openUnnamed is O_TMPFILE.
func (p *Path) openUnnamed(t *node.Task, flags, mode uint32) (caps.Ticket, error) {
	if flags&(abi.O_TMPFILE|abi.O_CREAT) != abi.O_TMPFILE || !writes(flags) {
		return caps.Ticket{}, abi.EINVAL
	}
	dir, err := p.directory(t, abi.W_OK|abi.X_OK)
	if err != nil {
		return caps.Ticket{}, err
	}
	if !p.mayChangeFound() {
		return caps.Ticket{}, abi.EROFS
	}
	group, err := node.Do[inheritedGroup](t, &p.progress().second, dir.Inode.Home, askGroup{dir})
	if err != nil {
		return caps.Ticket{}, err
	}
	s := part.Of(t.Node)
	file, in, err := s.makeUnnamed(t, dir, mode&0o7777&^p.caller.Umask, p.caller.Credentials.Owner())
	if err != nil {
		return caps.Ticket{}, err
	}
	in.inherit(group, mode, p.caller.Credentials)
	in.linkable = flags&abi.O_EXCL == 0
	name := "#" + strconv.FormatUint(file.opened.number(), 10)
	p.found, p.dir, p.name = file.opened.Node, dir, standIn+name
	file.opened = p.opened()
	return p.ticket(t.Node, file.begin(t.Node, accessOf(flags)), flags), nil
}

// standIn begins the Name of a file that O_TMPFILE has made, as it can no true name. The rest is what Linux calls the file.
const standIn = "/"

func (s *state) makeUnnamed(t *node.Task, dir Ref, permissions uint32, owner cred.Owner) (*regular, *inode, error) {
	made, in, err := s.makeInode(t, dir, abi.S_IFREG|permissions, owner)
	if err != nil {
		return nil, nil, err
	}
	in.Links, in.opens = 0, 1
	return unnamed(made), in, nil
}

// NewMemoryFile is memfd_create.
func NewMemoryFile(t *node.Task, name string, sealable bool, owner cred.Owner) (caps.Ticket, error) {
	file, in, err := part.Of(t.Node).makeUnnamed(t, Ref{Volume: Volume{Kind: Anonymous}}, 0o777, owner)
	if err != nil {
		return caps.Ticket{}, err
	}
	if sealable {
		in.Seals = 0
	}
	return caps.NewRoot(t.Node, file, abi.O_RDWR|abi.O_LARGEFILE, "/memfd:"+name+" (deleted)"), nil
}
