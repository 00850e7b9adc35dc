package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Modes bind only a thread that has given up CAP_DAC_OVERRIDE, and the sticky bit one without CAP_FOWNER. Its paths are walked twice: first here, for the permissions,
// and then by the call. So no other thread pays for them. A name that changes between the two walks is not checked again.

// A Permission is what a call needs of a path, beyond the search of every directory on the way.
type Permission struct {
	// OfFile is asked of the file if it is there. If it is not, OfNew is asked of its directory, and if it is, OfOld.
	OfFile, OfNew, OfOld uint32
	// MayRead says that the thread has CAP_DAC_READ_SEARCH, MayAll that it has CAP_DAC_OVERRIDE, and OnlyOwn that it lacks CAP_FOWNER.
	MayRead, MayAll, OnlyOwn bool
	Path                     Path

	// directory is what the thread may do in the one that has been searched last.
	directory uint32
	// sticky says that it is another user's directory, from which only a file's owner may remove it.
	sticky   bool
	searched bool
	ask      node.Ask
	done     bool
	verdict  error
}

// Step returns ErrWait, and then EACCES, EPERM or nil. Other errors are left for the call to find.
func (c *Permission) Step(t *node.Task) error {
	if !c.done {
		err := c.walk(t)
		if err == node.ErrWait {
			return err
		} else if err == abi.EACCES || err == abi.EPERM {
			c.verdict = err
		}
		c.done = true
	}
	return c.verdict
}

func (c *Permission) walk(t *node.Task) (err error) {
	p := &c.Path
	for err == nil && p.stage != atEnd {
		switch p.stage {
		case atStart:
			err = p.start(t)
		case atLink:
			err = p.follow(t)
		default:
			err = c.pass(t)
		}
	}
	switch {
	case err == abi.ENOENT && p.stage == atName && p.atLast() && p.dir.Volume.writable():
		return require(c.directory, c.OfNew)
	case err != nil || p.found.Type == foreign || p.found.Type == abi.S_IFLNK && c.OfOld == 0:
		return err
	case c.OfOld != 0 && p.dir.Volume.writable():
		return c.mayRemove(t)
	}
	a, err := part.Of(t.Node).attributesOf(t, &c.ask, p.found)
	return cmp.Or(err, require(c.allowed(&a), c.OfFile))
}

func (c *Permission) mayRemove(t *node.Task) error {
	if err := require(c.directory, c.OfOld); err != nil || !c.OnlyOwn || !c.sticky || c.Path.namesNoEntry() {
		return err
	}
	a, err := part.Of(t.Node).attributesOf(t, &c.ask, c.Path.found)
	if err == nil && a.UID != 0 {
		return abi.EPERM
	}
	return err
}

func (c *Permission) pass(t *node.Task) (err error) {
	p := &c.Path
	if !c.searched {
		a, err := part.Of(t.Node).attributesOf(t, &c.ask, directory(p.dir))
		if err != nil {
			return err
		}
		c.directory, c.sticky = c.allowed(&a), a.Mode&abi.S_ISVTX != 0 && a.UID != 0
		if p.name != "" && c.directory&abi.X_OK == 0 {
			return abi.EACCES
		}
	}
	err = p.pass(t, !p.atLast() || p.flags&abi.AT_SYMLINK_NOFOLLOW == 0, wantAttributes)
	c.searched = err == node.ErrWait
	return err
}

func require(allowed, needed uint32) error {
	if needed&^allowed != 0 {
		return abi.EACCES
	}
	return nil
}

const everyAccess = abi.R_OK | abi.W_OK | abi.X_OK

// allowed is what the thread may do with a file.
func (c *Permission) allowed(a *Attributes) uint32 {
	switch {
	case c.MayAll:
		return everyAccess
	case c.MayRead:
		return a.allowed() | abi.R_OK | abi.X_OK*uint32(count(a.Mode&abi.S_IFMT == abi.S_IFDIR))
	}
	return a.allowed()
}

// allowed is what the mode lets user 0 of group 0 do.
func (a *Attributes) allowed() uint32 {
	switch {
	case a.UID == 0:
		return a.Mode >> 6 & everyAccess
	case a.GID == 0:
		return a.Mode >> 3 & everyAccess
	}
	return a.Mode & everyAccess
}
