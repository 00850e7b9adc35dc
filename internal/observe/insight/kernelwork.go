package insight

import (
	"rookery/internal/control/chip/config"
	"rookery/internal/kernel/event"
)

// kernelCycles is what the kernel spends on an event, and on the faults that came before it.
func kernelCycles(costs config.Costs, e *event.Event) uint64 {
	cycles := int64(e.Faults) * costs.FaultCycles
	if e.Kind == event.Call {
		cycles += costs.CallCycles
	}
	if e.Errno != 0 {
		return uint64(cycles)
	}
	switch nameOf(e) {
	case "clone", "clone3":
		if e.MadeThread {
			cycles += costs.ThreadCycles
		} else {
			cycles += costs.ForkCycles
		}
	case "execve", "execveat":
		cycles += costs.ExecCycles
	case "read", "readv", "pread64", "preadv", "preadv2", "write", "writev", "pwrite64", "pwritev", "pwritev2",
		"recvfrom", "recvmsg", "sendto", "sendmsg", "sendfile", "splice", "tee", "vmsplice", "copy_file_range",
		"getdents64", "getrandom", "msgrcv", "mq_timedreceive", "process_vm_readv", "process_vm_writev":
		cycles += int64(e.Result) * costs.CopyCyclesPerKiB / 1024
	case "msgsnd", "mq_timedsend":
		cycles += int64(e.Args[2]) * costs.CopyCyclesPerKiB / 1024
	}
	return uint64(cycles)
}
