// Package process starts this program again in some role, and finds, signals and awaits the Linux process that has one.
package process

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// Role is a role that at most one Linux process fills: the stem of its lock and log files.
// Linux tells who holds a lock and frees it when the holder dies, so a pid is never stale, and one
// that is paused or was started by an earlier supervisor is found all the same.
type Role string

var ErrTaken = errors.New("another process has this role")

// Claim makes the caller the process, until it ends. It must not call pid on the same role: closing
// any descriptor of a file gives up the locks on it.
func (p Role) Claim() error {
	fd, err := unix.Open(string(p)+".lock", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return &fs.PathError{Op: "open", Path: string(p) + ".lock", Err: err}
	}
	err = unix.FcntlFlock(uintptr(fd), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	if err == unix.EAGAIN || err == unix.EACCES {
		unix.Close(fd)
		return ErrTaken
	}
	return err
}

// Resign follows Claim, in a process that is about to end and leaves no file behind.
func (p Role) Resign() error { return hostfile.Remove(string(p) + ".lock") }

// WatchClaim follows claim. What it returns reports whether the lock has lost its name, so that no command can find the caller.
func (p Role) WatchClaim() func() bool {
	claimed, unknown := os.Stat(string(p) + ".lock")
	return func() bool {
		now, err := os.Stat(string(p) + ".lock")
		return errors.Is(err, fs.ErrNotExist) || err == nil && unknown == nil && !os.SameFile(claimed, now)
	}
}

// PID returns 0 if there is no such process, or if it IsElsewhere.
func (p Role) PID() int {
	pid, _, _ := p.holder()
	return pid
}

// IsElsewhere reports that the process has no pid here: it is in another container, or on another machine that shares the folder.
func (p Role) IsElsewhere() bool {
	pid, held, _ := p.holder()
	return held && pid == 0
}

// holder fails if the lock is there and cannot be looked at.
func (p Role) holder() (pid int, held bool, _ error) {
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

// Signal returns the pid that it went to, or 0. It fails if it cannot tell whether there is such a process.
func (p Role) Signal(sig syscall.Signal) (int, error) {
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
func (p Role) Hold() error { return hostfile.Touch(string(p) + ".held") }

func (p Role) Held() bool { return hostfile.Exists(string(p) + ".held") }

// MarkHold tells the present hold from any later one, since Hold empties the file. It needs no room on the disk.
func (p Role) MarkHold() error { return os.Truncate(string(p)+".held", 1) }

// HasMarkedHold reports whether the process has been held ever since MarkHold.
func (p Role) HasMarkedHold() bool {
	info, err := os.Stat(string(p) + ".held")
	return err == nil && info.Size() > 0
}

func (p Role) Release() error { return hostfile.Remove(string(p) + ".held") }

// SealMark is there if the instance's last process stopped cleanly.
func (p Role) SealMark() string { return string(p) + ".sealed" }

func (p Role) Log() string { return string(p) + ".log" }

// LastWords returns the end of the log, from the start of a panic if there was one.
func (p Role) LastWords() string {
	text, _ := os.ReadFile(p.Log())
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	for i := len(lines) - 1; i >= 0; i-- {
		if strings.HasPrefix(lines[i], "panic: ") || strings.HasPrefix(lines[i], "fatal error: ") {
			return strings.Join(lines[i:min(len(lines), i+24)], "\n")
		}
	}
	return lines[len(lines)-1]
}

// Stop signals processes, all at once, and waits until they have ended and let go of their files.
func Stop(ctx context.Context, list []Role, sig syscall.Signal) error {
	pids, lives := make([]int, len(list)), make([]life, len(list))
	for i, p := range list {
		var err error
		_, lives[i] = lookUp(p.PID())
		if pids[i], err = p.Signal(sig); err != nil {
			return err
		}
		if pids[i] != 0 && sig != syscall.SIGKILL {
			_ = unix.Kill(pids[i], syscall.SIGCONT) // it may have ended already
		}
	}
	for i, pid := range pids {
		if pid == 0 {
			continue
		}
		if err := wait.Until(ctx, func() bool {
			return list[i].PID() != pid && (HasEnded(pid) || lives[i].pid == pid && lives[i].isOver())
		}); err != nil {
			return fmt.Errorf("waiting for process %d to end: %w", pid, err)
		}
	}
	return nil
}
