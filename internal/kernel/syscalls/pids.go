package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/proc"
)

// In a PID namespace the pids in a call's registers are translated before its handler runs, so that sees only the chip's.
// A handler itself translates those that are in memory, and its results, with Thread.TakePIDs and Thread.ShowPIDs.

// pidArguments says which of the call's arguments name processes, threads or groups.
func (c *Call) pidArguments() []int {
	first, second := []int{0}, []int{1}
	var only bool
	switch which := c.Int(0); abi.SyscallNames[c.Number] {
	case "getpgid", "getsid", "tkill", "rt_sigqueueinfo", "pidfd_open", "prlimit64", "get_robust_list", "process_vm_readv", "process_vm_writev",
		"sched_getscheduler", "sched_setscheduler", "sched_getparam", "sched_setparam", "sched_getattr", "sched_setattr",
		"sched_getaffinity", "sched_setaffinity", "sched_rr_get_interval":
		return first
	case "setpgid", "tgkill", "rt_tgsigqueueinfo", "kcmp":
		return []int{0, 1}
	case "ptrace":
		return second
	case "kill", "wait4":
		only, second = which != -1, first
	case "waitid":
		only = which == abi.P_PID || which == abi.P_PGID
	case "getpriority", "setpriority":
		only = which != abi.PRIO_USER
	case "ioprio_get", "ioprio_set":
		only = ioWhich(c) != abi.PRIO_USER
	}
	if !only {
		return nil
	}
	return second
}

// takePIDs goes before each step of a thread that is in a PID namespace. It may return ErrWait.
func (c *Call) takePIDs() error {
	if err := c.Thread.Translator().Wait(); err != nil || c.tookPIDs {
		return err
	}
	var ids [2]proc.PID
	var clockOwner proc.PID
	take := c.Thread.TakePIDs
	switch abi.SyscallNames[c.Number] {
	case "wait4", "waitid":
		take = c.Thread.TakeAwaitedPIDs
	case "clock_gettime", "clock_getres", "clock_nanosleep", "timer_create":
		clockOwner = ownerOfClock(c.Int(0))
	}
	places := c.pidArguments()
	for i, place := range places {
		ids[i] = proc.PID(c.Int(place))
	}
	if err := take(&ids[0], &ids[1], &clockOwner); err != nil {
		return err
	}
	for i, place := range places {
		c.Args[place] = uint64(ids[i])
	}
	c.tookPIDs, c.clockOwner = true, clockOwner
	return nil
}

// showPID is the result of a call that returns a pid. The handler's next step must come to it again.
func (c *Call) showPID(pid proc.PID, err error) (uint64, error) {
	if err == nil {
		err = c.Thread.ShowPIDs(&pid)
	}
	return uint64(pid), err
}

// showPIDAt translates the pid with which some bytes begin, in a copy of them.
func (c *Call) showPIDAt(b []byte) ([]byte, error) {
	number, err := c.showPID(proc.PID(binary.LittleEndian.Uint32(b)), nil)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(number)), b[4:]...), err
}
