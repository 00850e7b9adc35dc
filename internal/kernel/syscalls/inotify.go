package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
)

// The calls that ask to be told of what happens to files. watched.go does the telling.

func init() {
	declare(
		Syscall{Name: "inotify_init1", Run: sysInotifyInit, Changes: true},
		Syscall{Name: "inotify_add_watch", Run: sysInotifyAddWatch, Gap: "asks every kernel"},
		Syscall{Name: "inotify_rm_watch", Run: func(c *Call) (uint64, error) {
			_, err := apply[any](c, fs.RemoveWatch{Number: int32(c.Args[1])})
			return 0, err
		}},
	)
	declareFcntl(func(c *Call) (uint64, error) {
		_, err := apply[any](c, &fs.Notify{Asker: c.asker(), Events: uint32(c.Args[2])})
		return 0, err
	}, abi.F_NOTIFY)
	declareFcntl(func(c *Call) (uint64, error) {
		if err := c.requireOwner(secondAsk(c), abi.CAP_LEASE); err == abi.EPERM {
			return 0, abi.EACCES
		} else if err != nil {
			return 0, err
		}
		_, err := apply[any](c, &fs.SetLease{Asker: c.asker(), Kind: c.Int(2)})
		return 0, err
	}, abi.F_SETLEASE)
	declareFcntl(func(c *Call) (uint64, error) {
		kind, err := apply[int](c, fs.GetLease{})
		return uint64(kind), err
	}, abi.F_GETLEASE)
}

func (c *Call) asker() fs.Asker { return fs.Asker{PID: c.Thread.Process.PID, FD: int32(c.Args[0])} }

func sysInotifyInit(c *Call) (uint64, error) {
	flags := uint32(c.Args[0])
	if flags&^descriptorFlags != 0 {
		return 0, abi.EINVAL
	}
	return installNew(c, flags, func() (caps.Ticket, error) { return fs.NewInotify(c.Node, flags), nil })
}

func sysInotifyAddWatch(c *Call) (uint64, error) {
	const (
		both  = abi.IN_MASK_ADD | abi.IN_MASK_CREATE
		known = abi.IN_ALL_EVENTS | abi.IN_UNMOUNT | abi.IN_Q_OVERFLOW | abi.IN_IGNORED | abi.IN_ONLYDIR | abi.IN_DONT_FOLLOW |
			abi.IN_EXCL_UNLINK | both | abi.IN_ISDIR | abi.IN_ONESHOT
	)
	mask, p := uint32(c.Args[2]), onePath(c)
	if mask == 0 || mask&^known != 0 || mask&both == both {
		return 0, abi.EINVAL
	}
	if !p.loaded {
		if err := c.requireOpen(c.Int(0)); err != nil {
			return 0, err
		}
	}
	if err := p.load(c, abi.AT_FDCWD, c.Args[1], abi.AT_SYMLINK_NOFOLLOW*int(truth(mask&abi.IN_DONT_FOLLOW != 0))); err != nil {
		return 0, err
	}
	file, err := p.Watchable(c.Task, mask&abi.IN_ONLYDIR != 0)
	if err != nil {
		return 0, err
	}
	number, err := apply[int32](c, &fs.AddWatch{File: file, Mask: mask})
	return uint64(number), err
}
