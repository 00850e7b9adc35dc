package folder

import (
	"runtime"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A deputy is a process that makes a few system calls, and ends. It shares this one's memory and descriptors, but no signal to
// this one or its group ends it.

// A caller makes a system call. Its arguments are as for newStep.
type caller func(number uintptr, args ...any) (int, error)

func failureOf(_ int, err error) error { return err }

// A step is a system call as data.
type step struct {
	number uintptr
	args   [5]uintptr
	// first, unless it is nil, is an earlier step's result, which stands in the place of the first argument.
	first *int64
	// vital says that no other follows if it fails.
	vital bool
	// result is as Linux returns it, so an error is negative.
	result int64
}

// newStep takes ints, strings, bytes, and pointers to results. It is valid until pins are released.
func newStep(pins *runtime.Pinner, number uintptr, args ...any) *step {
	s := &step{number: number}
	for i, arg := range args {
		var p unsafe.Pointer
		switch arg := arg.(type) {
		case int:
			s.args[i] = uintptr(arg)
			continue
		case string:
			if !strings.Contains(arg, "\x00") { // or else the call fails, and does not take it for a shorter name
				p = unsafe.Pointer(unsafe.StringData(arg + "\x00"))
			}
		case []byte:
			p = unsafe.Pointer(unsafe.SliceData(arg))
		default:
			p = unsafe.Pointer(arg.(*int64))
		}
		pins.Pin(p)
		s.args[i] = uintptr(p)
	}
	return s
}

func (s *step) outcome() (int, error) {
	if s.result < 0 {
		return 0, unix.Errno(-s.result)
	}
	return int(s.result), nil
}

// runHere does in this process what a deputy would.
func runHere(steps ...*step) {
	for _, s := range steps {
		if s.first != nil {
			s.args[0] = uintptr(*s.first)
		}
		result, _, errno := unix.Syscall6(s.number, s.args[0], s.args[1], s.args[2], s.args[3], s.args[4], 0)
		if s.result = int64(result); errno != 0 {
			if s.result = -int64(errno); s.vital {
				return
			}
		}
	}
}

// plainCall is a caller that leaves no record.
var plainCall caller = func(number uintptr, args ...any) (int, error) {
	var pins runtime.Pinner
	defer pins.Unpin()
	s := newStep(&pins, number, args...)
	return retryFor(func() (int, error) {
		runHere(s)
		return s.outcome()
	})
}

// runByDeputy runs the steps here if no process is to be had. A deputy is part of this process to whoever kills it, so this one dies with it.
func runByDeputy(steps ...*step) {
	list := append(append([]*step{{number: unix.SYS_SETPGID}}, steps...), nil)
	defer runtime.KeepAlive(list)
	pid := withoutSignals(func() int { return startDeputy(&list[0]) })
	if pid < 0 {
		runHere(steps...)
		return
	}
	for {
		var status unix.WaitStatus
		switch _, err := unix.Wait4(pid, &status, unix.WALL|unix.WUNTRACED, nil); {
		case err == unix.EINTR:
		case err == nil && status.Exited():
			return
		case err == nil && status.Stopped(): // with the group that it was just leaving
			_ = unix.Kill(pid, unix.SIGCONT)
		default:
			_ = unix.Kill(unix.Getpid(), unix.SIGKILL)
			unix.Exit(128 + int(unix.SIGKILL)) // the first process of a container cannot kill itself
		}
	}
}

// withoutSignals blocks them all, for a deputy to inherit. Go's handlers could not run there.
func withoutSignals(start func() int) int {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, before unix.Sigset_t
	for i := range all.Val {
		all.Val[i] = ^all.Val[i]
	}
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &all, &before) // it cannot fail
	defer unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
	return start()
}
