package rig

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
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
	return func() { _ = p.Signal(syscall.SIGCONT) }, p.Signal(syscall.SIGSTOP)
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
