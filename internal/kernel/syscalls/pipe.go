package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/sysctl"
)

func init() {
	declare(
		Syscall{Name: "pipe2", Run: sysPipe2, Changes: true},
		Syscall{Name: "eventfd2", Run: sysEventfd2, Changes: true},
		Syscall{Name: "timerfd_create", Run: sysTimerfdCreate, Changes: true},
		Syscall{Name: "timerfd_settime", Run: sysTimerfdSettime},
		Syscall{Name: "timerfd_gettime", Run: func(c *Call) (uint64, error) { return setTimerfd(c, ipc.SetTimer{}, c.Args[1]) }},
	)
	declareFcntl(fcntlPipeSize, abi.F_GETPIPE_SZ, abi.F_SETPIPE_SZ)
}

func sysPipe2(c *Call) (uint64, error) {
	flags := uint32(c.Args[1])
	if flags&^(descriptorFlags|abi.O_DIRECT) != 0 {
		return 0, abi.EINVAL
	}
	return installPair(c, flags, c.Args[0], func() ([]caps.Ticket, error) {
		most, err := c.largestPipe()
		if err != nil {
			return nil, err
		}
		read, write := ipc.NewPipe(c.Node, flags, c.Thread.Credentials.Owner(), most)
		return []caps.Ticket{read, write}, nil
	})
}

// largestPipe is the most that the caller's may hold. It may have to wait.
func (c *Call) largestPipe() (uint64, error) {
	if c.Thread.Capable(abi.CAP_SYS_RESOURCE) {
		return ipc.MaxPipeSize, nil
	}
	values, err := c.settings()
	if err != nil {
		return 0, err
	}
	return values.Numbers[sysctl.PipeMaxSize], nil
}

func fcntlPipeSize(c *Call) (uint64, error) {
	most, err := c.largestPipe()
	if err != nil {
		return 0, err
	}
	size, err := apply[int](c, &ipc.PipeSize{Set: c.Int(1) == abi.F_SETPIPE_SZ, Size: uint32(c.Args[2]), Most: most})
	return uint64(size), err
}

func sysEventfd2(c *Call) (uint64, error) {
	flags := uint32(c.Args[1])
	if flags&^(descriptorFlags|abi.EFD_SEMAPHORE) != 0 {
		return 0, abi.EINVAL
	}
	return installNew(c, flags, func() (caps.Ticket, error) {
		return ipc.NewEventFD(c.Node, uint64(uint32(c.Args[0])), flags), nil
	})
}

func sysTimerfdCreate(c *Call) (uint64, error) {
	clock, flags := c.Int(0), uint32(c.Args[1])
	if flags&^descriptorFlags != 0 || clock != abi.CLOCK_REALTIME && clock != abi.CLOCK_MONOTONIC && clock != abi.CLOCK_BOOTTIME {
		return 0, abi.EINVAL
	}
	base, _ := c.clockOf(clock).ofNode()
	return installNew(c, flags, func() (caps.Ticket, error) {
		return ipc.NewTimerFD(c.Node, c.Thread.Process.Timeline(), base, flags), nil
	})
}

func sysTimerfdSettime(c *Call) (uint64, error) {
	flags, timer := c.Int(1), new(ipc.Timer)
	if flags&^(abi.TFD_TIMER_ABSTIME|abi.TFD_TIMER_CANCEL_ON_SET) != 0 {
		return 0, abi.EINVAL
	}
	if !c.Ask.Begun() {
		var err error
		if timer.Interval, err = c.Timespec(c.Args[2]); err != nil {
			return 0, err
		}
		if timer.Value, err = c.Timespec(c.Args[2] + 16); err != nil {
			return 0, err
		}
	}
	op := ipc.SetTimer{New: timer, Absolute: flags&abi.TFD_TIMER_ABSTIME != 0, CancelOnSet: flags&abi.TFD_TIMER_CANCEL_ON_SET != 0}
	return setTimerfd(c, op, c.Args[3])
}

func setTimerfd(c *Call, op ipc.SetTimer, oldAddr uint64) (uint64, error) {
	old, err := apply[ipc.Timer](c, op)
	if err == nil && (oldAddr != 0 || op.New == nil) {
		c.Store(oldAddr, []abi.Timespec{abi.NewTimespec(old.Interval), abi.NewTimespec(old.Value)})
	}
	return 0, err
}
