package sched

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A compiler's driver spends its first moments in round trips for names, which take many milliseconds on a full host. If its kernel
// seemed idle then, it would be sent a second. One of the two compilers would have to leave, and write its output from afar.
// A script spends most of its life so, and all that it starts would have to leave.

// longestErrand bounds one that is no round trip, such as the open of a FIFO.
const longestErrand = 200 * node.Millisecond

// An errand is a call that waits for another kernel or a folder's server, but not for another process.
type errand struct {
	thread proc.PID
	job    node.Name
	until  int64
}

func (e *errand) begin(t *proc.Thread, now int64) {
	if isErrand(t) {
		*e = errand{t.TID, t.Process.Job, now + longestErrand}
	}
}

// isErrand is for a thread that waits in a call.
func isErrand(t *proc.Thread) bool {
	switch callName(t) {
	case "openat", "newfstatat", "statx", "faccessat", "readlinkat", "unlinkat", "mkdirat", "getcwd", "ioctl", "close",
		"dup3", "write", "fstat", "renameat2", "getdents64", "fchmodat", "execve", "chdir":
		return true
	}
	return false
}

func callName(t *proc.Thread) string {
	if number := t.Registers.X[abi.RegA7]; number < uint64(len(abi.SyscallNames)) {
		return abi.SyscallNames[number]
	}
	return ""
}

func (e *errand) end(t *proc.Thread) {
	if e.thread == t.TID {
		*e = errand{}
	}
}

// keepsOut reports whether a newcomer from a job should count the core as taken.
func (e *errand) keepsOut(job node.Name, now int64) bool { return e.job == job && now < e.until }
