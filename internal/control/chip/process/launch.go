package process

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// Self is this very program, even if its file has since been replaced.
const Self = "/proc/self/exe"

// Launch describes how to start this program again in some role.
type Launch struct {
	Args    []string
	Stdin   *os.File   // nil for none
	Memo    *os.File   // or nil. It becomes memoFD
	Sockets []*os.File // or nil. They become descriptor 3 and the next
	Output  string     // a file to append to
	Env     []string   // besides this process's own, which win
	Sys     syscall.SysProcAttr
}

// Start returns the pid of a child, which the caller must reap.
func (l Launch) Start() (int, error) {
	KeepInheritedFiles()
	output, err := os.OpenFile(l.Output, os.O_WRONLY|os.O_CREATE|os.O_APPEND|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return 0, err
	}
	defer output.Close()
	if l.Stdin == nil {
		if l.Stdin, err = os.Open(os.DevNull); err != nil {
			return 0, err
		}
		defer l.Stdin.Close()
	}
	files := []uintptr{l.Stdin.Fd(), output.Fd(), output.Fd()}
	if l.Memo != nil {
		files = append(files, l.Memo.Fd())
	}
	for _, socket := range l.Sockets {
		files = append(files, socket.Fd())
	}
	pid, err := syscall.ForkExec(Self, append([]string{"rookery"}, l.Args...), &syscall.ProcAttr{
		Dir: "/", Env: append(os.Environ(), l.Env...), Sys: &l.Sys, Files: files,
	})
	if err != nil {
		return 0, fmt.Errorf("starting a process: %w", err)
	}
	return pid, nil
}

// KeepInheritedFiles keeps the descriptors that this process was started with from its children. They
// would be shared by all instances, and a caller that reads one would never see it end.
var KeepInheritedFiles = sync.OnceFunc(func() {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, e := range entries {
		if fd, _ := strconv.Atoi(e.Name()); fd > 2 {
			unix.CloseOnExec(fd)
		}
	}
})

// Reap waits for a child to end.
func Reap(pid int) (status unix.WaitStatus) {
	for {
		if _, err := unix.Wait4(pid, &status, 0, nil); err != unix.EINTR {
			return status
		}
	}
}
