package rig

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// Hold takes a descriptor of a process, so that no signal reaches another that gets its pid later. It refuses 0, which
// `status` gives for what is down, and which kill(2) takes for the caller's whole group.
func Hold(pid int) (*os.Process, error) {
	if pid <= 0 {
		return nil, fmt.Errorf("%d is no process's id", pid)
	}
	return os.FindProcess(pid)
}

// Signal sends one signal to a process that has just been looked up.
func Signal(pid int, sig syscall.Signal) error {
	p, err := Hold(pid)
	if err != nil {
		return err
	}
	defer p.Release()
	return p.Signal(sig)
}

// Pause stops a process until resume is called, which does nothing once the process has ended.
func Pause(pid int) (resume func(), _ error) {
	p, err := Hold(pid)
	if err != nil {
		return func() {}, err
	}
	err = p.Signal(syscall.SIGSTOP)
	// Linux gives the signal to one thread, and the others run on while that waits for a disk or a core. One may wait for good.
	for end := time.Now().Add(2 * time.Second); err == nil && hasLiveThread(pid) && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	return func() { _ = p.Signal(syscall.SIGCONT) }, err
}

// hasLiveThread reports whether one has neither stopped nor ended.
func hasLiveThread(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	return slices.ContainsFunc(threads, func(thread string) bool {
		stat, _ := os.ReadFile(thread) // or else it has ended
		state := bytes.LastIndexByte(stat, ')') + 2
		return state < len(stat) && !bytes.ContainsAny(stat[state:state+1], "TtZX")
	})
}

// SignalGroup signals the group that a child of the caller's leads. Its id is not reused until the child has been waited for.
func SignalGroup(child *os.Process, sig syscall.Signal) error {
	if err := child.Signal(syscall.Signal(0)); err != nil {
		return err
	}
	return syscall.Kill(-child.Pid, sig)
}

// ProcessesNaming lists the host's processes that have text in their arguments, each of which ends with a NUL.
func ProcessesNaming(text string) (pids []int) {
	names, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, name := range names {
		if args, _ := os.ReadFile(name); bytes.Contains(args, []byte(text)) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(name)))
			pids = append(pids, pid)
		}
	}
	return pids
}
