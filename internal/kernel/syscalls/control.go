package syscalls

import (
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// fcntl and ioctl are tables of calls in their own right. Each subject declares its commands, whose
// handlers find the descriptor in argument 0 and their own argument in argument 2.
var (
	fcntls = map[uint32]handler{}
	ioctls = map[uint32]handler{}
)

// declareFcntl gives commands of fcntl their handler.
func declareFcntl(run handler, commands ...uint32) { declareCommands(fcntls, run, commands) }

// declareIoctl gives commands of ioctl their handler, which returns ENOTTY for the wrong kind of file.
func declareIoctl(run handler, commands ...uint32) { declareCommands(ioctls, run, commands) }

func declareCommands(table map[uint32]handler, run handler, commands []uint32) {
	for _, command := range commands {
		if table[command] != nil {
			panic(fmt.Sprintf("command %#x is declared twice", command))
		}
		table[command] = run
	}
}

func init() {
	declare(
		Syscall{Name: "fcntl", Run: sysFcntl, Gap: "no write lease on a file that came with the job or the image: EAGAIN; opens of a device, or of a file of the image, do not share a write hint"},
		Syscall{Name: "ioctl", Run: descriptorFirst(sysIoctl), Gap: "only the commands of descriptors and terminals, and those that describe the loopback interface"},
	)
	declareFcntl(fcntlSameFile, abi.F_DUPFD_QUERY)
	declareFcntl(func(c *Call) (uint64, error) {
		created, err := applyAny[bool](c, fs.WasCreated{})
		return truth(created), err
	}, abi.F_CREATED_QUERY)
	declareFcntl(fcntlDuplicate, abi.F_DUPFD, abi.F_DUPFD_CLOEXEC)
	declareFcntl(fcntlGetMark, abi.F_GETFD)
	declareFcntl(func(c *Call) (uint64, error) { return setMark(c, c.Args[2]&abi.FD_CLOEXEC != 0) }, abi.F_SETFD)
	declareFcntl(fcntlGetFlags, abi.F_GETFL)
	declareFcntl(func(c *Call) (uint64, error) { return setFlags(c, uint32(c.Args[2]), ^uint32(0)) }, abi.F_SETFL)
	declareFcntl(fcntlGetHint, abi.F_GET_RW_HINT)
	declareFcntl(fcntlSetHint, abi.F_SET_RW_HINT)
	declareIoctl(ioctlMark, abi.FIOCLEX, abi.FIONCLEX)
	declareIoctl(ioctlFlag(abi.O_NONBLOCK), abi.FIONBIO)
	declareIoctl(ioctlFlag(abi.O_ASYNC), abi.FIOASYNC)
	declareIoctl(ioctlUnread, abi.FIONREAD)
	declareIoctl(func(c *Call) (uint64, error) { return 0, c.refuseOpen(abi.EOPNOTSUPP) }, abi.FS_IOC_FIEMAP) // as for a tmpfs
	declareIoctl(ioctlNumber(fs.Entropy{}), abi.RNDGETENTCNT)
}

func sysFcntl(c *Call) (uint64, error) { return control(c, fcntls, abi.EINVAL) }
func sysIoctl(c *Call) (uint64, error) { return control(c, ioctls, abi.ENOTTY) }

func control(c *Call, table map[uint32]handler, unknown abi.Errno) (uint64, error) {
	if run := table[uint32(c.Args[1])]; run != nil {
		return run(c)
	}
	return 0, c.refuseOpen(unknown)
}

func fcntlDuplicate(c *Call) (uint64, error) {
	c.Changed = true
	return duplicate(c, c.Int(2), false, c.Int(1) == abi.F_DUPFD_CLOEXEC, abi.EINVAL)
}

func fcntlSameFile(c *Call) (uint64, error) {
	first, err := c.usable(c.Int(0))
	if err != nil {
		return 0, err
	}
	second, err := c.usable(c.Int(2))
	return truth(first == second), err
}

func fcntlGetMark(c *Call) (uint64, error) {
	if _, err := c.usable(c.Int(0)); err != nil {
		return 0, err
	}
	marked, err := c.Files().Marked(c.Task, &c.Ask, c.Int(0))
	if marked {
		return abi.FD_CLOEXEC, err
	}
	return 0, err
}

func setMark(c *Call, closeOnExec bool) (uint64, error) {
	fd := c.Int(0)
	if _, err := c.usable(fd); err != nil {
		return 0, err
	}
	return 0, c.Files().Mark(c.Task, &c.Ask, fd, fd, closeOnExec)
}

func ioctlMark(c *Call) (uint64, error) {
	if err := c.requireOpen(c.Int(0)); err != nil {
		return 0, err
	}
	return setMark(c, c.Int(1) == abi.FIOCLEX)
}

func fcntlGetFlags(c *Call) (uint64, error) {
	status, err := applyAny[caps.Status](c, caps.Describe{})
	return uint64(status.Flags), err
}

var settingFlags = stateOf[[4]node.Ask]()

// maySetNoAtime refuses O_NOATIME to all but the file's owner, unless it is set already.
func maySetNoAtime(c *Call) error {
	asks := settingFlags(c)
	if err := c.requireOwner(&asks[0], abi.CAP_FOWNER); err != abi.EPERM {
		return err
	}
	status, err := caps.Do[caps.Status](c.Task, &asks[1], c.Files(), c.Int(0), caps.Describe{})
	if err == nil && status.Flags&abi.O_NOATIME == 0 {
		return abi.EPERM
	}
	return err
}

// maySetDirect refuses O_DIRECT to all but pipes and the regular files of a file system.
func maySetDirect(c *Call) error {
	asks := settingFlags(c)
	file, err := caps.Do[fs.Inspected](c.Task, &asks[2], c.Files(), c.Int(0), fs.Inspect{})
	if err != nil || file.Direct {
		return err
	}
	stat, err := caps.Do[abi.Stat](c.Task, &asks[3], c.Files(), c.Int(0), new(caps.Stat))
	if err == nil && stat.Mode&abi.S_IFMT != abi.S_IFIFO {
		return abi.EINVAL
	}
	return err
}

func setFlags(c *Call, flags, mask uint32) (_ uint64, err error) {
	if flags&mask&abi.O_NOATIME != 0 {
		if err := maySetNoAtime(c); err != nil {
			return 0, err
		}
	}
	if flags&mask&abi.O_DIRECT != 0 {
		if err := maySetDirect(c); err != nil {
			return 0, err
		}
	}
	if op := (caps.SetFlags{Flags: flags, Mask: mask}); flags&mask&abi.O_ASYNC != 0 {
		_, err = apply[any](c, proc.StartAsync{SetFlags: op, FD: int32(c.Args[0])})
	} else {
		_, err = apply[any](c, op)
	}
	return 0, err
}

func fcntlGetHint(c *Call) (uint64, error) {
	hint, err := apply[uint8](c, new(fs.WriteHint))
	if err == nil {
		c.Store(c.Args[2], uint64(hint))
	}
	return 0, err
}

func fcntlSetHint(c *Call) (uint64, error) {
	var hint uint64
	if !c.Ask.Begun() {
		if err := c.requireOwner(&settingFlags(c)[0], abi.CAP_FOWNER); err != nil {
			return 0, err
		} else if err := c.requireOpen(c.Int(0)); err != nil {
			return 0, err
		} else if err := c.Load(c.Args[2], &hint); err != nil {
			return 0, err
		} else if hint > abi.RWH_WRITE_LIFE_EXTREME {
			return 0, abi.EINVAL
		}
	}
	_, err := apply[uint8](c, &fs.WriteHint{HintChange: fs.HintChange{Set: true, To: uint8(hint)}})
	return 0, err
}

// ioctlFlag is a handler that sets a status flag, or clears it if its argument points at zero.
func ioctlFlag(flag uint32) handler {
	return func(c *Call) (uint64, error) {
		var on uint32
		if !c.Ask.Begun() {
			if err := c.Load(c.Args[2], &on); err != nil {
				return 0, err
			}
		}
		return setFlags(c, min(on, 1)*flag, flag)
	}
}

func ioctlUnread(c *Call) (uint64, error) {
	count, err := apply[int64](c, new(caps.Unread))
	if err == nil {
		c.Store(c.Args[2], int32(count))
	}
	return 0, err
}

// ioctlNumber is a handler that stores the int32 with which op answers.
func ioctlNumber(op caps.Operation) handler {
	return func(c *Call) (uint64, error) {
		number, err := apply[int32](c, op)
		if err == nil {
			c.Store(c.Args[2], number)
		}
		return 0, err
	}
}
