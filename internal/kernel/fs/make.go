package fs

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// The calls on a path that make a name.

// NewFile describes a file to Make.
type NewFile struct {
	// Mode has the type. The caller's umask is yet to be applied.
	Mode     uint32
	Device   uint64
	Target   string
	Endpoint node.Name
	// OpenFlags are those of the open that makes it, or 0.
	OpenFlags uint32
}

// Make makes a file of any type, homed on this kernel, and returns its name across the chip.
func (p *Path) Make(t *node.Task, file NewFile) (Ref, error) {
	if err := p.vacancy(t, file.Mode&abi.S_IFMT == abi.S_IFDIR); err != nil {
		return Ref{}, err
	}
	old, err := p.add(t, file, false)
	if err == nil && old.exists() {
		err = abi.EEXIST
	}
	return p.madeFile(), err
}

// vacancy walks to where a name is to be made, and refuses what plainly cannot be.
func (p *Path) vacancy(t *node.Task, isDir bool) error {
	p.purpose = toChange
	if err := p.parent(t); err != nil {
		return err
	}
	switch {
	case p.namesNoEntry():
		return abi.EEXIST
	case p.mayChangeNames() && !p.tooLong() && (isDir || p.rest == ""):
		if p.knownToExist(t.Node) {
			return abi.EEXIST
		}
		return nil
	}
	found, err := p.finder.lookup(t, &p.caller, p.dir, p.name, wantName)
	switch {
	case err != nil:
		return err
	case found.Type != 0:
		return abi.EEXIST
	case p.rest != "" && !isDir, p.dir.Volume.Kind == Proc:
		return abi.ENOENT
	}
	return abi.EROFS
}

// knownToExist saves a request, and so is false once one has been made. It is also false once the call relies on
// anything, since only add lets go of that.
func (p *Path) knownToExist(n *node.Node) bool {
	if p.ask.Begun() || p.finder.ask.Begun() || p.more != nil && p.more.reliesOn != nil || p.isPublishing() {
		return false
	}
	s := part.Of(n)
	e, how := s.peek(n, p.dir, p.name)
	return e.exists() || how == asInBase && s.lookupBase(n, p.dir, p.name).exists()
}

// add makes a file and asks for the name, in that order, so that it takes one round trip. If the name
// is taken it undoes the file, and returns what is there. With hold, the file is open from the start.
func (p *Path) add(t *node.Task, file NewFile, hold bool) (Entry, error) {
	if !p.isPublishing() {
		old, err := p.makeAndName(t, file, hold)
		if p.stopRelying(t.Node, err) != nil || old.exists() {
			return old, err
		}
		p.notePublishable(t.Node, file.Mode&abi.S_IFMT == abi.S_IFDIR)
	}
	return Entry{}, p.publish(t)
}

func (p *Path) makeAndName(t *node.Task, file NewFile, hold bool) (Entry, error) {
	if !p.ask.Begun() {
		if err := p.rely(t, nil, func() error { return p.mayName(t) }); err == node.ErrWait {
			return Entry{}, err
		} else if err != nil {
			return p.takenOr(t, err)
		}
	}
	if p.dir.Volume.Kind == Live && file.Mode&abi.S_IFMT != abi.S_IFREG {
		return p.makeInFolder(t, file)
	}
	return p.makeHere(t, file, hold)
}

func (p *Path) makeHere(t *node.Task, file NewFile, hold bool) (Entry, error) {
	n, s := t.Node, part.Of(t.Node)
	if !p.ask.Begun() {
		if p.finder.ask.Begun() {
			return p.takenOr(t, abi.ENOSPC)
		}
		if !p.mayEscort(n) {
			if err := p.awaitDescriptor(t); err != nil {
				return Entry{}, err
			}
		}
		if err := p.makeFile(t, file); err == node.ErrWait {
			return Entry{}, err
		} else if err != nil {
			return p.takenOr(t, err)
		}
		if s.takeMakersTurn(t, p.madeFile()); hold {
			s.hold(n, p.madeFile())
		}
	}
	old, err := p.nameNewFile(t, Entry{Inode: p.made, Type: file.Mode & abi.S_IFMT, Target: file.Target}, &file)
	if err != node.ErrWait && (err != nil || old.exists()) {
		made := p.madeFile()
		if in := s.inodes.Look(made.Inode); in != nil {
			in.charge(n, -in.charged)
		}
		s.inodes.Delete(made.Inode)
		countOpen(n, &made, -1)
		(&removeShard{Dir: made}).end(n)
	}
	return old, err
}

// takenOr is for a name that cannot be made. Linux looks first, so it returns what is there, and the refusal only
// if nothing is.
func (p *Path) takenOr(t *node.Task, refusal error) (Entry, error) {
	old, err := part.Of(t.Node).lookupWritable(t, &p.finder.ask, p.dir, p.name, wantName)
	if err == nil && !old.exists() {
		err = refusal
	}
	return old, err
}

func (p *Path) addName(t *node.Task, ask *node.Ask, e Entry) (Entry, error) {
	answer, err := changePlace[added](t, ask, p.dir, p.name, func(at place) node.Request { return &addName{At: at, Entry: e, Seeded: p.caller.Seeded} })
	return answer.Old, err
}

func (p *Path) makeFile(t *node.Task, file NewFile) error {
	n, s := t.Node, part.Of(t.Node)
	if file.Mode&abi.S_IFMT != abi.S_IFLNK {
		file.Mode &^= p.caller.Umask
	}
	made, in, err := s.makeInode(t, p.dir, file.Mode, p.caller.Credentials.Owner())
	if err != nil {
		return err
	}
	p.made, p.group = made.Inode, inheritedGroup{}
	in.Device, in.Endpoint = file.Device, file.Endpoint
	if in.live != nil {
		in.live.kept = true
	}
	if in.directory == nil {
		in.Size = int64(len(file.Target))
		return nil
	}
	s.beginDirectory(n, made, in, parentEntry(p.dir, p.name))
	return nil
}

// beginDirectory gives a new directory its shard.
func (s *state) beginDirectory(n *node.Node, made Ref, in *inode, parent Entry) {
	in.directory.stamped = n.Now()
	sh := newShard(made)
	sh.put(n, sh.slot(n, ".."), parent)
	s.shards.Set(made.Inode, sh)
}

// parentEntry is the ".." of a directory that is called name in dir.
func parentEntry(dir Ref, name string) Entry {
	return Entry{Inode: dir.Inode, Type: abi.S_IFDIR, Target: strings.Clone(name)}
}
