package process

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// unknownState is that of a process which is there and cannot be looked at, as for want of descriptors.
const unknownState = '?'

// runState returns the letter by which Linux tells what a process is doing, or 0 if it is gone.
func runState(pid int) byte {
	state, _ := lookUp(pid)
	return state
}

// A life is one process. Its pid alone is not enough to wait for it by: a chip of 1,000 kernels has so many
// threads that Linux may give the number to another before the next look.
type life struct {
	pid  int
	born string
}

func lookUp(pid int) (state byte, l life) {
	const startTime = 19 // among the fields after the name
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil && pid > 0 && unix.Kill(pid, 0) == nil {
		return unknownState, life{pid: pid}
	}
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > startTime {
		return fields[0][0], life{pid, string(fields[startTime])}
	}
	return 0, life{pid: pid}
}

func (l life) isOver() bool {
	_, now := lookUp(l.pid)
	return now != l && now.born != "" && l.born != "" || HasEnded(l.pid)
}

func IsPaused(pid int) bool { return runState(pid) == 'T' }

func HasEnded(pid int) bool {
	state := runState(pid)
	return state == 0 || state == 'Z' || state == 'X'
}
