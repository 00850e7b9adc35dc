package syscalls

import (
	"cmp"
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
		Syscall{Name: "sched_setattr", Run: sysSchedSetattr, Gap: "the real-time policies and SCHED_DEADLINE are refused: EPERM"},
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

// schedAttr is a struct sched_attr, of which the first version was shorter.
type schedAttr struct {
	Size, Policy              uint32
	Flags                     uint64
	Nice, Priority            int32
	Runtime, Deadline, Period uint64
	_                         [8]byte
}

// isValidDeadline reports whether Linux would go on to ask for the right to SCHED_DEADLINE.
func (a *schedAttr) isValidDeadline() bool {
	const leastRuntime, leastPeriod, mostPeriod = 1 << 10, 100e3, 1e3 << 22 // nanoseconds
	period := cmp.Or(a.Period, a.Deadline)
	return a.Priority == 0 && leastRuntime <= a.Runtime && a.Runtime <= a.Deadline && max(a.Deadline, leastPeriod) <= period && period <= mostPeriod
}

const firstAttrSize = 48

func sysSchedSetattr(c *Call) (_ uint64, err error) {
	const resetOnFork = 1
	const leastRuntime, mostRuntime = 100e3, 100e6 // nanoseconds
	var attr schedAttr
	if !c.Ask.Begun() {
		b := make([]byte, binary.Size(attr))
		if c.Args[1] == 0 || c.Int(2) != 0 {
			return 0, abi.EINVAL
		} else if err := c.Mem.Read(c.Args[1], b[:firstAttrSize]); err != nil {
			return 0, err
		}
		_, _ = binary.Decode(b, binary.LittleEndian, &attr)
		switch refusal := refusalOf(c); {
		case attr.Size != 0 && attr.Size < firstAttrSize || attr.Size > vm.PageSize:
			return 0, abi.E2BIG
		case attr.Flags&^resetOnFork != 0, attr.Policy == abi.SCHED_DEADLINE && !attr.isValidDeadline():
			*refusal = abi.EINVAL
		case attr.Policy == abi.SCHED_DEADLINE:
			*refusal = abi.EPERM
		default:
			*refusal = checkPolicy(attr.Policy, attr.Priority)
		}
	}
	var r proc.Tune
	if *refusalOf(c) == 0 {
		r.Policy, r.Nice = new(attr.Policy|abi.SCHED_RESET_ON_FORK*uint32(attr.Flags)), new(int8(max(leastNice, min(attr.Nice, mostNice))))
		if r.Runtime = new(uint32); attr.Runtime != 0 {
			*r.Runtime = uint32(max(leastRuntime, min(attr.Runtime, mostRuntime)))
		}
		if attr.Policy == abi.SCHED_IDLE {
			r.Nice, r.Runtime = nil, nil
		}
	}
	switch _, err := c.tune(r); {
	case err == abi.EACCES:
		return 0, abi.EPERM
	case err != nil || *refusalOf(c) == 0:
		return 0, err
	}
	return 0, *refusalOf(c)
}

func sysSchedGetattr(c *Call) (uint64, error) {
	var attr schedAttr
	size := uint32(c.Args[2])
	if c.Args[1] == 0 || size < firstAttrSize || size > vm.PageSize || c.Int(3) != 0 {
		return 0, abi.EINVAL
	}
	thread, err := c.tune(proc.Tune{})
	if err != nil {
		return 0, err
	}
	attr.Size, attr.Nice = min(size, uint32(binary.Size(attr))), int32(thread.Nice)
	attr.Policy, attr.Flags = thread.Policy&^abi.SCHED_RESET_ON_FORK, truth(thread.Policy&abi.SCHED_RESET_ON_FORK != 0)
	attr.Runtime = cmp.Or(uint64(thread.Runtime), uint64(proc.Slice))
	b, _ := binary.Append(nil, binary.LittleEndian, attr)
	c.Mem.Write(c.Args[1], b[:attr.Size])
	return 0, nil
}
