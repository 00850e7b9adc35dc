package syscalls

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
)

func init() {
	const gap = "no ACLs, and in a job's folder only those named user.* reach the host"
	for i, prefix := range []string{byPath: "", byLink: "l", byDescriptor: "f"} {
		how := target(i)
		declare(
			Syscall{Name: prefix + "getxattr", Run: how.getXattr},
			Syscall{Name: prefix + "listxattr", Run: how.listXattrs},
			Syscall{Name: prefix + "setxattr", Run: how.setXattr, Changes: true, Gap: gap},
			Syscall{Name: prefix + "removexattr", Run: how.removeXattr, Changes: true},
		)
		tell(story{after: func(c *Call, w *watchedCall) { w.report.Used(xattrOf(c).path.Subject(), abi.IN_ATTRIB) }},
			prefix+"setxattr "+prefix+"removexattr")
	}
}

type xattrState struct {
	path pathArgument
	fs.Xattr
	left buffers // of the value
}

var xattrOf = stateOf[xattrState]()

// loadXattr reads the file's name, and if named is set the attribute's.
func (how target) loadXattr(c *Call, named bool) (s *xattrState, err error) {
	const longestName = 255
	s = xattrOf(c)
	if how == byDescriptor && !s.path.loaded {
		if err := c.requireOpen(c.Int(0)); err != nil {
			return s, err
		}
	}
	if named && s.Name == "" {
		if s.Name, err = c.Mem.String(c.Args[1], longestName+1); err == abi.ENAMETOOLONG || err == nil && s.Name == "" {
			return s, abi.ERANGE
		} else if err != nil {
			return s, err
		}
	}
	return s, how.load(c, &s.path)
}

// storeIfRoom gives the guest some bytes, or only their number if it has asked for none.
func (c *Call) storeIfRoom(addr, room uint64, data []byte) (uint64, error) {
	switch {
	case room == 0:
	case len(data) > fs.LargestXattr && room >= fs.LargestXattr:
		return 0, abi.E2BIG
	case uint64(len(data)) > room:
		return 0, abi.ERANGE
	default:
		c.Mem.Write(addr, data)
	}
	return uint64(len(data)), nil
}

func (how target) getXattr(c *Call) (uint64, error) {
	s, err := how.loadXattr(c, true)
	if err != nil {
		return 0, err
	}
	list, err := s.path.Xattrs(c.Task, s.Name)
	if err != nil {
		return 0, err
	} else if c.hides(s.Name) {
		return 0, abi.ENODATA
	}
	return c.storeIfRoom(c.Args[2], c.Args[3], list[0].Value)
}

func (c *Call) hides(name string) bool {
	return strings.HasPrefix(name, "trusted.") && !c.Thread.Capable(abi.CAP_SYS_ADMIN)
}

func (how target) listXattrs(c *Call) (uint64, error) {
	s, err := how.loadXattr(c, false)
	if err != nil {
		return 0, err
	}
	list, err := s.path.Xattrs(c.Task, "")
	if err != nil {
		return 0, err
	}
	var names []byte
	for _, x := range list {
		if !c.hides(x.Name) {
			names = append(append(names, x.Name...), 0)
		}
	}
	return c.storeIfRoom(c.Args[1], c.Args[2], names)
}

func (how target) setXattr(c *Call) (uint64, error) {
	const create, replace = 1, 2
	flags := c.Int(4)
	if flags&^(create|replace) != 0 {
		return 0, abi.EINVAL
	}
	s, err := how.loadXattr(c, true)
	if err != nil {
		return 0, err
	} else if c.Args[3] > fs.LargestXattr {
		return 0, abi.E2BIG
	}
	if err := s.left.gatherAll(c, &s.Value, c.Args[2], c.Args[3]); err != nil {
		return 0, err
	}
	return 0, s.edit(c, fs.SetXattr{Xattr: s.Xattr, MustBeNew: flags&create != 0, MustExist: flags&replace != 0})
}

// gatherAll reads one whole buffer into data, from step to step. The buffers start empty.
func (b *buffers) gatherAll(c *Call, data *[]byte, addr, size uint64) (err error) {
	if len(*b) == 0 && len(*data) == 0 {
		if *b, err = oneBuffer(addr, size); err != nil {
			return err
		}
	}
	return b.gather(c, data, int(size))
}

func (how target) removeXattr(c *Call) (uint64, error) {
	s, err := how.loadXattr(c, true)
	if err != nil {
		return 0, err
	}
	return 0, s.edit(c, fs.SetXattr{Xattr: s.Xattr, MustExist: true, Remove: true})
}

func (s *xattrState) edit(c *Call, e fs.SetXattr) error {
	e.By = c.Thread.Credentials
	return s.path.Edit(c.Task, e)
}
