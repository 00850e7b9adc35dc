package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Remove removes a name: a directory's, or any other file's.
func (p *Path) Remove(t *node.Task, isDir bool) error {
	for !p.isPublishing() {
		if err := p.stopRelying(t.Node, p.remove(t, isDir)); err == nil {
			p.notePublishable(t.Node, isDir)
			break
		} else if !p.stale(err) {
			return err
		}
	}
	return p.publish(t)
}

func (p *Path) remove(t *node.Task, isDir bool) error {
	p.purpose = toChange
	if err := p.parent(t); err != nil {
		return err
	}
	if p.namesNoEntry() {
		return refuseRemoval(p.name, isDir)
	}
	if p.dir.Volume.Kind == Image || p.dir.Volume.ReadOnly || p.dir.Volume.writable() && p.inReadOnlyMount() { // Linux asks a mount for leave to write before it looks for the name
		return abi.EROFS
	}
	if isDir && p.isFixedMountPoint() {
		return abi.EBUSY
	}
	if !p.dir.Volume.writable() || p.tooLong() || p.rest != "" && !isDir {
		return p.refuseUnlink(t, isDir)
	}
	if covered, err := p.isMountPoint(t, isDir, !isDir); err != nil {
		return err
	} else if covered {
		return abi.EBUSY
	}
	var only node.Name
	at := Location{p.dir, p.name}
	err := p.rely(t, nil, func() (err error) {
		only, err = p.mayRemove(t)
		return err
	})
	if err != nil {
		return err
	}
	if s := part.Of(t.Node); !isDir && !p.ask.Begun() && (p.more == nil || !p.more.removed.exists()) {
		if file, done := s.removeBorrowed(t.Node, p.dir, p.name, only); done && !file.exists() {
			return abi.ENOENT
		} else if done {
			if s.dropLinkHere(t, file.Inode, at) {
				return nil
			}
			p.progress().removed = file
		}
	}
	m := p.progress()
	if m.removed.exists() {
		return dropLink(t, &m.second, p.dir.Volume.node(m.removed), at)
	}
	for {
		if err := m.backoff.wait(t); err != nil {
			return err
		}
		answer, err := changePlace[removedName](t, &p.ask, p.dir, p.name, func(at place) node.Request {
			at.Dropped = at.Dropped || at.Dir.Volume.Kind == Live && awaitsNoGrant(t.Node)
			return &removeName{At: at, IsDir: isDir, Only: only}
		})
		switch err {
		case nil:
			if m.homeKnows = answer.Announced; answer.Posted {
				return nil
			}
			return dropLink(t, &m.second, p.dir.Volume.node(answer.Old), at)
		case errBusy:
			p.ask = node.Ask{}
			m.backoff.start(t.Node)
		default:
			return err
		}
	}
}

func refuseRemoval(name string, isDir bool) error {
	switch {
	case !isDir:
		return abi.EISDIR
	case name == ".":
		return abi.EINVAL
	case name == "..":
		return abi.ENOTEMPTY
	}
	return abi.EBUSY
}

// refuseUnlink finds the error for a name that cannot be removed whatever it stands for.
func (p *Path) refuseUnlink(t *node.Task, isDir bool) error {
	found, err := p.finder.lookup(t, &p.caller, p.dir, p.name, wantName)
	switch {
	case err != nil:
		return err
	case found.Type == 0:
		return abi.ENOENT
	case found.Type == abi.S_IFDIR && !isDir:
		return abi.EISDIR
	case !p.dir.Volume.writable():
		return abi.EROFS
	}
	return abi.ENOTDIR
}

// dropLinkHere is dropLink if that takes no turn and no message, as for a file that this kernel has just made.
func (s *state) dropLinkHere(t *node.Task, file node.Name, at Location) bool {
	in := s.alone(file)
	if in == nil || in.recordsWeight(in.Links, 0) > 0 {
		return false
	}
	_, _ = addLinks{Count: -1, Lost: at, File: file}.apply(t, in) // as in dropLink, the name has gone whatever the file says
	s.reap(t.Node, file, in)
	return true
}

// dropLink tells a file that it has lost a name. A directory knows already.
func dropLink(t *node.Task, ask *node.Ask, file Node, at Location) error {
	if file.Type == 0 || file.Type == abi.S_IFDIR {
		return nil
	}
	if _, err := edit[any](t, ask, file.Ref, addLinks{Count: -1, Lost: at, File: file.Inode}); err == node.ErrWait {
		return err
	}
	return nil
}
