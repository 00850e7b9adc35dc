package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Modes bind only a thread that has given up CAP_DAC_OVERRIDE. Its paths are walked twice: first here, for the permissions, and then
// by the call. So no other thread pays for them. A name that changes between the two walks is not checked again.

// A Permission is what a call needs of a path, beyond the search of every directory on the way.
type Permission struct {
	// OfFile is asked of the file if it is there. If it is not, OfNew is asked of its directory, and if it is, OfOld.
	OfFile, OfNew, OfOld uint32
	// MayRead says that the thread has CAP_DAC_READ_SEARCH.
	MayRead bool
	Path    Path

	// directory is what the thread may do in the one that has been searched last.
	directory uint32
	searched  bool
	ask       node.Ask
	done      bool
	verdict   error
}

// Step returns ErrWait, and then EACCES or nil. Other errors are left for the call to find.
func (c *Permission) Step(t *node.Task) error {
	if !c.done {
		err := c.walk(t)
		if err == node.ErrWait {
			return err
		} else if err == abi.EACCES {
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
		return require(c.directory, c.OfOld)
	}
	allowed, err := c.allowed(t, p.found)
	return cmp.Or(err, require(allowed, c.OfFile))
}

func (c *Permission) pass(t *node.Task) (err error) {
	p := &c.Path
	if !c.searched {
		if c.directory, err = c.allowed(t, directory(p.dir)); err != nil {
			return err
		} else if p.name != "" && c.directory&abi.X_OK == 0 {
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

// allowed is what user 0 of group 0 may do with a file.
func (c *Permission) allowed(t *node.Task, file Node) (uint32, error) {
	a, err := part.Of(t.Node).attributesOf(t, &c.ask, file)
	allowed := a.Mode
	if a.UID == 0 {
		allowed >>= 6
	} else if a.GID == 0 {
		allowed >>= 3
	}
	if c.MayRead {
		allowed |= abi.R_OK | abi.X_OK*uint32(count(file.Type == abi.S_IFDIR))
	}
	return allowed & (abi.R_OK | abi.W_OK | abi.X_OK), err
}
