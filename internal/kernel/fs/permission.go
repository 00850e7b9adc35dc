package fs

import (
	"rookery/internal/abi"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// What a walk may pass, and what a call may do with what it has found. Package cred has the rules.
//
// The caller's kernel checks, from grants, and checks the very file that the walk found. A name may stand for another
// by the time that it is removed, so where the file mattered, the request says which it was. What is asked of a file's
// owner is checked at the file's home (edit.go).
//
// Each check returns at once for root, and gives its verdict once: a later step may have a request to see through.

// checks are the verdicts on one name of a path.
type checks struct {
	file, directory, anyRemoval, sticky, removal verdict
	// removed is what the name stood for, if removal depends on that.
	removed *Node
	// premises are the files that the verdicts on a change went by (reliance.go).
	premises []premise

	ask    node.Ask
	finder finder
}

type verdict struct {
	given   bool
	refusal error
}

func (v *verdict) of(check func() error) error {
	if !v.given {
		err := check()
		if err == node.ErrWait {
			return err
		}
		*v = verdict{true, err}
	}
	return v.refusal
}

func (p *Path) checks() *checks { return allocate(&p.progress().checks) }

// maySearch goes before a name is looked up.
func (p *Path) maySearch(t *node.Task) error {
	if c := p.caller.Credentials; p.name != "" && !c.Capable(abi.CAP_DAC_OVERRIDE) && !c.Capable(abi.CAP_DAC_READ_SEARCH) {
		if err := p.permit(t, directory(p.dir), abi.X_OK, wantName); err != nil {
			return err
		}
	}
	p.searched = true
	return nil
}

// require refuses an access to what was found. w is what else the call is going to want of it.
func (p *Path) require(t *node.Task, access uint32, w want) error {
	if p.caller.Credentials == nil {
		return nil
	}
	return p.checks().file.of(func() error { return p.permit(t, p.found, access, w) })
}

// mayOpen is require, with the flags of an open.
func (p *Path) mayOpen(t *node.Task, flags uint32) error {
	if p.caller.Credentials == nil && p.found.Volume.Kind != Proc || flags&abi.O_PATH != 0 || p.found.Type == abi.S_IFLNK {
		return nil
	}
	return p.checks().file.of(func() error {
		access := cred.OpenAccess(flags)
		if flags&abi.O_NOATIME == 0 || p.found.Volume.computed() {
			return p.permit(t, p.found, access, p.wanted(flags))
		}
		file, err := p.ownership(t, p.found, p.wanted(flags))
		if err == nil {
			err = p.caller.Credentials.Permit(file, access)
		}
		if err == nil && !p.caller.Credentials.Owns(file) {
			return abi.EPERM
		}
		return err
	})
}

// mayName refuses to make or remove a name in the directory that the walk has reached.
func (p *Path) mayName(t *node.Task) error {
	if p.caller.Credentials.Capable(abi.CAP_DAC_OVERRIDE) {
		return nil
	}
	return p.checks().directory.of(func() error { return p.permitChange(t, p.dir, abi.W_OK|abi.X_OK) })
}

// permitChange is permit for a directory in which a name is to change.
func (p *Path) permitChange(t *node.Task, dir Ref, access uint32) error {
	if !dir.Volume.writable() {
		return p.permit(t, directory(dir), access, wantName)
	}
	file, err := p.premise(t, directory(dir))
	if err != nil {
		return err
	}
	return p.caller.Credentials.Permit(file, access)
}

// mayLink refuses another name for what was found.
func (p *Path) mayLink(t *node.Task, to *Path) error {
	if c := p.caller.Credentials; !c.Capable(abi.CAP_FOWNER) {
		err := p.checks().file.of(func() error {
			file, err := p.ownership(t, p.found, wantAttributes)
			if err == nil && !c.MayLink(file) {
				return abi.EPERM
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return to.mayName(t)
}

func (p *Path) permit(t *node.Task, f Node, access uint32, w want) error {
	switch stored := f.Type == abi.S_IFREG || f.Type == abi.S_IFDIR || f.Type == abi.S_IFLNK; {
	case f.Volume.computed():
		finder := &p.checks().finder
		err := providers[f.Volume.Kind].Permit(t, finder.begin(&p.caller, f.Volume), f.Inode.Serial, access)
		finder.end(err)
		return err
	case access&abi.W_OK != 0 && stored && (!f.Volume.mayChange() || p.stage == atEnd && p.restricted(abi.MS_RDONLY)):
		return abi.EROFS
	}
	file, err := p.ownership(t, f, w)
	if err != nil {
		return err
	}
	return p.caller.Credentials.Permit(file, access)
}

// ownership returns the mode and the owner of a file, or ESTALE.
func (p *Path) ownership(t *node.Task, f Node, w want) (cred.File, error) {
	switch s := part.Of(t.Node); {
	case f.Type == foreign:
		stat, err := caps.DoCap[abi.Stat](t, &p.checks().ask, p.via, new(caps.Stat))
		return cred.FileOf(&stat), err
	case f.Volume.Kind == Image:
		a := s.imageAttributes(t.Node, f.Ref)
		return a.ownership(), nil
	case f.Type == abi.S_IFDIR && f.Volume.writable():
		return s.ownershipOf(t, f.Ref)
	default:
		a, err := s.acquire(t, &p.checks().ask, f, max(w, wantAttributes))
		return a.ownership(), err
	}
}

// unbound reports whether the caller may make and remove any name in any directory.
func (p *Path) unbound() bool {
	return p.caller.Credentials.Capable(abi.CAP_DAC_OVERRIDE) && p.caller.Credentials.Capable(abi.CAP_FOWNER)
}

// mayRemoveAny reports whether the caller may remove the last name whatever it stands for.
func (p *Path) mayRemoveAny(t *node.Task) (bool, error) {
	c := p.caller.Credentials
	err := p.checks().anyRemoval.of(func() error {
		dir, err := p.premise(t, directory(p.dir))
		if err == nil && (c.Permit(dir, abi.W_OK|abi.X_OK) != nil || c.BoundBySticky(dir)) {
			return abi.EPERM
		}
		return err
	})
	if err == abi.EPERM {
		return false, nil
	}
	return err == nil, err
}

// lookAtLast finds what the last name stands for, once.
func (p *Path) lookAtLast(t *node.Task) (Node, error) {
	c := p.checks()
	if c.removed == nil {
		found, err := c.finder.lookup(t, &p.caller, p.dir, p.name, wantAttributes)
		if err != nil {
			return Node{}, err
		}
		c.removed = &found
	}
	return *c.removed, nil
}

// mayRemove refuses an unlink or an rmdir. If it returns a file, the name must still stand for that.
func (p *Path) mayRemove(t *node.Task) (only node.Name, _ error) {
	if p.unbound() {
		return only, nil
	}
	if free, err := p.mayRemoveAny(t); free || err != nil {
		return only, err
	}
	found, err := p.lookAtLast(t)
	if err != nil {
		return only, err
	} else if found.Type == 0 {
		return only, abi.ENOENT
	}
	return found.Inode, p.mayDisplace(t, found)
}

// mayDisplace refuses to take the last name from a file, or to make it if there is none.
func (p *Path) mayDisplace(t *node.Task, f Node) error {
	if err := p.mayName(t); err != nil || f.Type == 0 {
		return err
	}
	c := p.caller.Credentials
	err := p.checks().sticky.of(func() error {
		dir, err := p.premise(t, directory(p.dir))
		if err == nil && c.BoundBySticky(dir) {
			return abi.EPERM
		}
		return err
	})
	if err != abi.EPERM {
		return err
	}
	return p.checks().removal.of(func() error {
		file, err := p.premise(t, f)
		if err == nil && !c.Owns(file) {
			return abi.EPERM
		}
		return err
	})
}

// mayReparent refuses to move a directory whose ".." the caller may not write.
func (p *Path) mayReparent(t *node.Task, f Node) error {
	if f.Type != abi.S_IFDIR {
		return nil
	}
	return p.checks().file.of(func() error { return p.permitChange(t, f.Ref, abi.W_OK) })
}

// A clearance is the verdict on a rename, which holds while its two names stand for these files.
// The shard of the new name gives a Refusal in its place among the other errors.
type clearance struct {
	From, To node.Name
	Refusal  abi.Errno
	// Late says that it is of a directory that would change its parent, which Linux looks at last.
	Late bool
}

// mayRename returns no clearance for a rename that is allowed whatever its names stand for.
func (p *Path) mayRename(t *node.Task, to *Path, m *move) (*clearance, error) {
	if p.unbound() {
		return nil, nil
	}
	if free, err := p.mayRemoveAny(t); free && !m.changesParent() || err != nil {
		return nil, err
	}
	moved, err := p.lookAtLast(t)
	if err != nil {
		return nil, err
	}
	old, err := to.lookAtLast(t)
	if err != nil {
		return nil, err
	}
	if err = p.mayDisplace(t, moved); err == nil {
		err = to.mayDisplace(t, old)
	}
	late := err == nil && m.changesParent()
	if late {
		if err = p.mayReparent(t, moved); err == nil && m.exchange() {
			err = to.mayReparent(t, old)
		}
	}
	if refusal, _ := err.(abi.Errno); err == nil || refusal == abi.EACCES || refusal == abi.EPERM {
		return &clearance{moved.Inode, old.Inode, refusal, late}, nil
	}
	return nil, err
}

// refusal is ESTALE if the clearance is of other files.
func (c *clearance) refusal(moved, old Entry) error {
	switch {
	case c == nil || moved.Inode == old.Inode:
		return nil
	case (moved.Inode != c.From || old.Inode != c.To) && !failpoint.On(failpoint.RenameUnchecked):
		return abi.ESTALE
	case c.Refusal != 0:
		return c.Refusal
	}
	return nil
}

// is reports whether the entry is of a file, or true if none is given.
func (e Entry) is(file node.Name) bool { return file == node.Name{} || file == e.Inode }
