package self

import (
	"errors"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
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

// A route says where the handler goes on to, which is nowhere for SIG_DFL and SIG_IGN.
type route struct {
	// own, unless it is zero, is for a signal that comes from Linux or from this process. Any other is written to the pipe, and goes on to told.
	own, told uint64
}

var (
	//lint:ignore U1000 the assembly reads them
	pid, sent int32
	routes    [lastSignal + 1]route
)

// A listener that does not wait misses a signal while its channel is full, as with package signal.
type listener struct {
	c     chan<- os.Signal
	waits bool
}

// listeners has those of each signal that the handler has been given.
var listeners struct {
	sync.Mutex
	of [lastSignal + 1][]listener
}

// Notify is signal.Notify, which takes two switches of threads for each signal. A signal that has been given to one must not be given to the other.
func Notify(c chan<- os.Signal, signals ...syscall.Signal) {
	const faults = 1<<unix.SIGSEGV | 1<<unix.SIGBUS | 1<<unix.SIGFPE | 1<<unix.SIGILL | 1<<unix.SIGTRAP | 1<<unix.SIGSYS
	err := catch(listener{c, false}, signals, func(sig syscall.Signal, earlier uint64) route {
		if faults>>sig&1 != 0 {
			return route{own: earlier}
		}
		return route{}
	})
	if err != nil {
		for _, sig := range signals {
			signal.Notify(c, sig)
		}
	}
}

// NotifyOfOthers is Notify for the signals that other processes send, and also takes those that the runtime keeps for itself.
// The runtime still gets each, since two of a kind may have become one. On another architecture it does nothing.
func NotifyOfOthers(c chan<- os.Signal, signals ...syscall.Signal) error {
	err := catch(listener{c, true}, signals, func(_ syscall.Signal, earlier uint64) route { return route{max(earlier, ignore), earlier} })
	if err == errors.ErrUnsupported {
		return nil
	}
	return err
}

// catch gives the handler those of some signals that it does not have yet.
func catch(l listener, signals []syscall.Signal, routeOf func(sig syscall.Signal, earlier uint64) route) error {
	if err := openPipe(); err != nil {
		return err
	}
	listeners.Lock()
	defer listeners.Unlock()
	ours := swapAction(syscall.SIGURG, nil) // for the runtime's flags, mask and way back
	ours.handler = handler()
	var blocked abi.SigSet
	for _, sig := range signals {
		if listeners.of[sig] == nil {
			// Package os dies of a write to a broken stdout unless the runtime ignores or passes on SIGPIPE. To ignore one that is pending would drop it.
			isBlocked := Inherited().Blocked.Has(abi.Signal(sig))
			if sig == syscall.SIGPIPE && isBlocked {
				defer signal.Notify(make(chan os.Signal, 1), sig)
			} else if sig == syscall.SIGPIPE {
				signal.Ignore(sig)
			}
			routes[sig] = routeOf(sig, swapAction(sig, nil).handler)
			if swapAction(sig, &ours); isBlocked {
				blocked |= abi.Signal(sig).Set()
			}
		}
		if !slices.Contains(listeners.of[sig], l) {
			listeners.of[sig] = append(listeners.of[sig], l)
		}
	}
	if blocked != 0 {
		go admit(blocked)
	}
	return nil
}

// admit keeps a thread that does not block some signals.
func admit(signals abi.SigSet) {
	runtime.LockOSThread()
	var set unix.Sigset_t
	set.Val[0] = uint64(signals)
	_ = unix.PthreadSigmask(unix.SIG_UNBLOCK, &set, nil) // which fails only for a bad argument
	select {}
}

var openPipe = sync.OnceValue(func() error {
	if handler() == 0 {
		return errors.ErrUnsupported
	}
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return os.NewSyscallError("pipe2", err)
	}
	pid, sent = int32(os.Getpid()), int32(ends[1])
	go func() {
		numbers := os.NewFile(uintptr(ends[0]), "signals")
		for number := make([]byte, 1); ; tell(syscall.Signal(number[0])) {
			if _, err := numbers.Read(number); err != nil {
				return
			}
		}
	}()
	return nil
})

func tell(sig syscall.Signal) {
	listeners.Lock()
	all := listeners.of[sig]
	listeners.Unlock()
	for _, l := range all {
		select {
		case l.c <- sig:
		default:
			if l.waits {
				l.c <- sig
			}
		}
	}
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
