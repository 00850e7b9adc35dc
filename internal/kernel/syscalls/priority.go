package syscalls

import (
	"encoding/binary"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// The priority of a thread's I/O, and the calls that have all of its scheduling in one structure.

func init() {
	declare(
		Syscall{Name: "ioprio_get", Run: sysIoprioGet},
		Syscall{Name: "ioprio_set", Run: sysIoprioSet, Gap: "nothing waits for a disk, so the priority is only remembered"},
		Syscall{Name: "sched_getattr", Run: sysSchedGetattr},
	)
}

const (
	ioClassShift, ioLevels                   = 13, 8
	ioNone, ioRealTime, ioBestEffort, ioIdle = 0, 1, 2, 3
)

// ioWhich is the first argument, numbered as getpriority's is.
func ioWhich(c *Call) int { return c.Int(0) - 1 }

// sysIoprioGet returns the highest. Among several threads, one that has chosen none counts as its nice value says.
func sysIoprioGet(c *Call) (uint64, error) {
	threads, err := tuneAll(c, ioWhich(c), proc.Tune{})
	best := uint16(math.MaxUint16)
	for _, thread := range threads {
		priority := thread.IOPriority
		if priority>>ioClassShift == ioNone && ioWhich(c) != abi.PRIO_PROCESS {
			priority = ioBestEffort<<ioClassShift | uint16(thread.Nice-leastNice)/5
		}
		best = min(best, priority)
	}
	return uint64(best), err
}

func sysIoprioSet(c *Call) (uint64, error) {
	priority := uint16(c.Args[2])
	switch class := priority >> ioClassShift; {
	case class > ioIdle || class == ioNone && priority%ioLevels != 0:
		return 0, abi.EINVAL
	case class == ioRealTime && !c.Thread.Capable(abi.CAP_SYS_NICE) && !c.Thread.Capable(abi.CAP_SYS_ADMIN):
		return 0, abi.EPERM
	}
	_, err := tuneAll(c, ioWhich(c), proc.Tune{IOPriority: &priority})
	return 0, err
}

func sysSchedGetattr(c *Call) (uint64, error) {
	const firstSize = 48
	var attr struct {
		Size, Policy uint32
		Flags        uint64
		Nice         int32
		_            [36]byte
	}
	size := uint32(c.Args[2])
	if c.Args[1] == 0 || size < firstSize || size > vm.PageSize || c.Int(3) != 0 {
		return 0, abi.EINVAL
	}
	thread, err := c.tune(proc.Tune{})
	if err != nil {
		return 0, err
	}
	attr.Size, attr.Nice = min(size, uint32(binary.Size(attr))), int32(thread.Nice)
	attr.Policy, attr.Flags = thread.Policy&^abi.SCHED_RESET_ON_FORK, truth(thread.Policy&abi.SCHED_RESET_ON_FORK != 0)
	b, _ := binary.Append(nil, binary.LittleEndian, attr)
	c.Mem.Write(c.Args[1], b[:attr.Size])
	return 0, nil
}
