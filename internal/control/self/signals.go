package self

import (
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
)

// An action is the host's struct sigaction.
type action struct{ handler, flags, restorer, mask uint64 }

// For the assembly too.
const (
	lastSignal = int(abi.MaxSignal)
	sigsetSize = 8
	ignore     = abi.SIG_IGN
	getFD      = unix.F_GETFD
	badFD      = -int(unix.EBADF)

	sysFcntl       = unix.SYS_FCNTL
	sysSigaction   = unix.SYS_RT_SIGACTION
	sysSigprocmask = unix.SYS_RT_SIGPROCMASK
	sysWrite       = unix.SYS_WRITE
)

// swapAction returns a signal's action, and sets it to next unless that is nil.
func swapAction(sig syscall.Signal, next *action) (old action) {
	_, _, _ = unix.RawSyscall6(sysSigaction, uintptr(sig), uintptr(unsafe.Pointer(next)), uintptr(unsafe.Pointer(&old)), sigsetSize, 0, 0)
	return old
}

// The handler writes a signal's number to the pipe sent, unless it comes from Linux or from the process pid. In any case it goes on to the
// earlier handler, since two of a kind may have become one.
var (
	//lint:ignore U1000 the assembly reads them
	pid, sent int32
	earlier   [lastSignal + 1]uint64
)

// NotifyOfOthers is signal.Notify for the signals that other processes send, and also takes those that the runtime keeps for itself.
// It is called once. On another architecture it does nothing.
func NotifyOfOthers(c chan<- os.Signal, signals ...syscall.Signal) error {
	if handler() == 0 {
		return nil
	}
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return os.NewSyscallError("pipe2", err)
	}
	pid, sent = int32(os.Getpid()), int32(ends[1])
	ours := swapAction(syscall.SIGURG, nil) // for the runtime's flags, mask and way back
	ours.handler = handler()
	for _, sig := range signals {
		earlier[sig] = swapAction(sig, nil).handler
		swapAction(sig, &ours)
		signal.Notify(make(chan os.Signal, 1), sig) // which has a thread unblock it
	}
	go func() {
		numbers := os.NewFile(uintptr(ends[0]), "signals")
		for number := make([]byte, 1); ; c <- syscall.Signal(number[0]) {
			if _, err := numbers.Read(number); err != nil {
				return
			}
		}
	}()
	return nil
}

// Die ends this process by a signal, with no core. It returns only in the first process of a container, which cannot die so.
// Package signal cannot give a signal its default action back.
func Die(sig syscall.Signal) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
	swapAction(sig, new(action))
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, new(unix.Sigset_t), nil)
	_ = unix.Tgkill(os.Getpid(), unix.Gettid(), sig)
}
