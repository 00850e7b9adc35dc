package chip

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

// self is this very program, even if its file has since been replaced.
const self = "/proc/self/exe"

// process is a role that at most one Linux process fills: the stem of its lock and log files.
// Linux tells who holds a lock and frees it when the holder dies, so a pid is never stale, and one
// that is paused or was started by an earlier supervisor is found all the same.
type process string

var errTaken = errors.New("another process has this role")

// claim makes the caller the process, until it ends. It must not call pid on the same role: closing
// any descriptor of a file gives up the locks on it.
func (p process) claim() error {
	fd, err := unix.Open(string(p)+".lock", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return &fs.PathError{Op: "open", Path: string(p) + ".lock", Err: err}
	}
	err = unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if err == unix.EAGAIN || err == unix.EACCES {
		return errTaken
	}
	return err
}

// watchClaim follows claim. What it returns reports whether the lock has lost its name, so that no command can find the caller.
func (p process) watchClaim() func() bool {
	claimed, unknown := os.Stat(string(p) + ".lock")
	return func() bool {
		now, err := os.Stat(string(p) + ".lock")
		return errors.Is(err, fs.ErrNotExist) || err == nil && unknown == nil && !os.SameFile(claimed, now)
	}
}

// pid returns 0 if there is no such process, or if it isElsewhere.
func (p process) pid() int {
	pid, _, _ := p.holder()
	return pid
}

// isElsewhere reports that the process has no pid here: it is in another container, or on another machine that shares the folder.
func (p process) isElsewhere() bool {
	pid, held, _ := p.holder()
	return held && pid == 0
}

// holder fails if the lock is there and cannot be looked at.
func (p process) holder() (pid int, held bool, _ error) {
	fd, err := unix.Open(string(p)+".lock", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == unix.ENOENT || err == unix.ENOTDIR {
		return 0, false, nil
	} else if err != nil {
		return 0, false, &fs.PathError{Op: "open", Path: string(p) + ".lock", Err: err}
	}
	defer unix.Close(fd)
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(uintptr(fd), unix.F_GETLK, &lock); err != nil {
		return 0, false, &fs.PathError{Op: "look at", Path: string(p) + ".lock", Err: err}
	} else if lock.Type == unix.F_UNLCK {
		return 0, false, nil
	}
	return max(0, int(lock.Pid)), true, nil
}

// signal returns the pid that it went to, or 0. It fails if it cannot tell whether there is such a process.
func (p process) signal(sig syscall.Signal) (int, error) {
	pid, _, err := p.holder()
	if pid == 0 {
		return 0, err
	}
	if err := unix.Kill(pid, sig); err != nil && err != unix.ESRCH {
		return pid, fmt.Errorf("signalling process %d: %w", pid, err)
	}
	return pid, nil
}

// A process looks for its hold after it has claimed its role, and whoever sets a hold looks for the
// process afterwards. So one of the two always sees the other.
func (p process) hold() error    { return touch(string(p) + ".held") }
func (p process) held() bool     { return exists(string(p) + ".held") }
func (p process) release() error { return remove(string(p) + ".held") }

// sealMark is there if the instance's last process stopped cleanly.
func (p process) sealMark() string { return string(p) + ".sealed" }

func (p process) log() string { return string(p) + ".log" }

// lastWords returns the end of the log, from the start of a panic if there was one.
func (p process) lastWords() string {
	text, _ := os.ReadFile(p.log())
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	for i := len(lines) - 1; i >= 0; i-- {
		if strings.HasPrefix(lines[i], "panic: ") || strings.HasPrefix(lines[i], "fatal error: ") {
			return strings.Join(lines[i:min(len(lines), i+24)], "\n")
		}
	}
	return lines[len(lines)-1]
}

// launch describes how to start this program again in some role.
type launch struct {
	args   []string
	stdin  *os.File   // nil for none
	memo   *os.File   // or nil. It becomes memoFD
	locker []*os.File // or nil. They become lockerFD and the next
	output string     // a file to append to
	env    []string   // besides this process's own, which win
	sys    syscall.SysProcAttr
}

// start returns the pid of a child, which the caller must reap.
func (l launch) start() (int, error) {
	KeepInheritedFiles()
	output, err := os.OpenFile(l.output, os.O_WRONLY|os.O_CREATE|os.O_APPEND|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return 0, err
	}
	defer output.Close()
	if l.stdin == nil {
		if l.stdin, err = os.Open(os.DevNull); err != nil {
			return 0, err
		}
		defer l.stdin.Close()
	}
	files := []uintptr{l.stdin.Fd(), output.Fd(), output.Fd()}
	if l.memo != nil {
		files = append(files, l.memo.Fd())
	}
	for _, socket := range l.locker {
		files = append(files, socket.Fd())
	}
	pid, err := syscall.ForkExec(self, append([]string{"rookery"}, l.args...), &syscall.ProcAttr{
		Dir: "/", Env: append(os.Environ(), l.env...), Sys: &l.sys, Files: files,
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

// reap waits for a child to end.
func reap(pid int) (status unix.WaitStatus) {
	for {
		if _, err := unix.Wait4(pid, &status, 0, nil); err != unix.EINTR {
			return status
		}
	}
}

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
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > startTime {
		return fields[0][0], life{pid, string(fields[startTime])}
	}
	return 0, life{pid: pid}
}

func (l life) isOver() bool {
	_, now := lookUp(l.pid)
	return now != l || hasEnded(l.pid)
}

func isPaused(pid int) bool { return runState(pid) == 'T' }

func hasEnded(pid int) bool {
	state := runState(pid)
	return state == 0 || state == 'Z' || state == 'X'
}

// until polls, ever more slowly, until done returns true or ctx ends.
func until(ctx context.Context, done func() bool) error {
	for pause := time.Millisecond; !done(); pause = min(pause*3/2, 200*time.Millisecond) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pause):
		}
	}
	return nil
}

func touch(path string) error {
	f, err := hostfile.OpenRegular(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	return f.Close()
}

func remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
