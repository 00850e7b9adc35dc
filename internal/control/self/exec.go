package self

import (
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
)

// Exec replaces this process by a program, which inherits what this one did. If that fails, the process is only fit to say so and end.
func Exec(program string, argv []string) error { return ExecWith(program, argv, os.Environ()) }

// ExecWith is Exec with another environment.
func ExecWith(program string, argv, environment []string) error {
	runtime.LockOSThread() // the mask is a thread's
	began := Inherited()
	for sig := abi.Signal(1); sig <= abi.MaxSignal; sig++ {
		if began.Ignored&sig.Set() != 0 {
			swapAction(syscall.Signal(sig), &action{handler: abi.SIG_IGN})
		}
	}
	for fd, closed := range began.Closed {
		if closed {
			unix.CloseOnExec(fd)
		}
	}
	var mask unix.Sigset_t
	mask.Val[0] = uint64(began.Blocked)
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &mask, nil); err != nil {
		return os.NewSyscallError("sigmask", err)
	}
	return os.NewSyscallError("exec", syscall.Exec(program, argv, environment))
}
