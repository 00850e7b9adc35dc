package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
)

// The calls that make, move and remove names.

func init() {
	declare(
		Syscall{Name: "mkdirat", Run: sysMkdirat, Changes: true},
		Syscall{Name: "mknodat", Run: sysMknodat, Changes: true},
		Syscall{Name: "symlinkat", Run: sysSymlinkat, Changes: true},
		Syscall{Name: "unlinkat", Run: sysUnlinkat, Changes: true},
		Syscall{Name: "linkat", Run: sysLinkat, Changes: true},
		Syscall{Name: "renameat2", Run: sysRenameat2, Changes: true, Gap: "no RENAME_WHITEOUT"},
	)
}

func makeAt(c *Call, file fs.NewFile) (uint64, error) {
	p, err := pathAt(c, 0)
	if err == nil {
		_, err = p.Make(c.Task, file)
	}
	return 0, err
}

func sysMkdirat(c *Call) (uint64, error) {
	return makeAt(c, fs.NewFile{Mode: abi.S_IFDIR | uint32(c.Args[2])&0o1777})
}

func sysMknodat(c *Call) (uint64, error) {
	file := fs.NewFile{Mode: uint32(uint16(c.Args[2]))}
	switch file.Mode & abi.S_IFMT {
	case 0:
		file.Mode |= abi.S_IFREG
	case abi.S_IFCHR, abi.S_IFBLK:
		if !c.Thread.Capable(abi.CAP_MKNOD) {
			return 0, abi.EPERM
		}
		file.Device = uint64(uint32(c.Args[3]))
	case abi.S_IFREG, abi.S_IFIFO, abi.S_IFSOCK:
	case abi.S_IFDIR:
		return 0, abi.EPERM
	default:
		return 0, abi.EINVAL
	}
	return makeAt(c, file)
}

type symlinkState struct {
	target string
	path   pathArgument
}

var symlinking = stateOf[symlinkState]()

func sysSymlinkat(c *Call) (_ uint64, err error) {
	s := symlinking(c)
	if s.target == "" {
		if s.target, err = c.Mem.String(c.Args[0], abi.PATH_MAX); err != nil {
			return 0, err
		} else if s.target == "" {
			return 0, abi.ENOENT
		}
	}
	if err := s.path.load(c, c.Int(1), c.Args[2], 0); err != nil {
		return 0, err
	}
	_, err = s.path.Make(c.Task, fs.NewFile{Mode: abi.S_IFLNK | 0o777, Target: s.target})
	return 0, err
}

func sysUnlinkat(c *Call) (uint64, error) {
	if c.Int(2)&^abi.AT_REMOVEDIR != 0 {
		return 0, abi.EINVAL
	}
	p, err := pathAt(c, 0)
	if err != nil {
		return 0, err
	}
	return 0, p.Remove(c.Task, c.Int(2) != 0)
}

type pathPair struct{ from, to pathArgument }

var twoPaths = stateOf[pathPair]()

// pathsAt are the paths of a call whose first four arguments are two directories, each with a name.
func pathsAt(c *Call, fromFlags int) (*pathPair, error) {
	p := twoPaths(c)
	if err := p.from.load(c, c.Int(0), c.Args[1], fromFlags); err != nil {
		return nil, err
	}
	err := p.to.load(c, c.Int(2), c.Args[3], 0)
	if err == abi.EFAULT || err == abi.ENAMETOOLONG { // what is wrong with the first path comes before this
		p.to.Path, p.to.loaded, err = fs.RefusedPath(err.(abi.Errno)), true, nil
	}
	return p, err
}

func sysLinkat(c *Call) (uint64, error) {
	flags := c.Int(4)
	acrossShm := flags == abi.LinkAcrossShm && c.Thread.Capable(abi.CAP_SYS_ADMIN)
	if acrossShm {
		flags = 0
	} else if flags&^(abi.AT_SYMLINK_FOLLOW|abi.AT_EMPTY_PATH) != 0 {
		return 0, abi.EINVAL
	}
	if flags&abi.AT_SYMLINK_FOLLOW == 0 {
		flags |= abi.AT_SYMLINK_NOFOLLOW
	}
	p, err := pathsAt(c, flags)
	if err != nil {
		return 0, err
	}
	p.from.AcrossShm = acrossShm
	return 0, p.from.Link(c.Task, &p.to.Path)
}

func sysRenameat2(c *Call) (uint64, error) {
	flags := uint32(c.Args[4])
	if flags != 0 && flags != abi.RENAME_NOREPLACE && flags != abi.RENAME_EXCHANGE {
		return 0, abi.EINVAL
	}
	p, err := pathsAt(c, 0)
	if err != nil {
		return 0, err
	}
	return 0, p.from.Rename(c.Task, &p.to.Path, flags)
}
