// Package self tells what Go's runtime hides of this process: what it has inherited, and who has sent it a signal.
// It needs assembly, which it has for amd64 and arm64. See journal/before-the-runtime.md.
package self

import (
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
)

// An Inheritance is what a process began with.
type Inheritance struct {
	Ignored, Blocked abi.SigSet
	// Closed is for the standard descriptors, on which the runtime has since opened /dev/null.
	Closed [3]bool
}

// These are written before the runtime starts, by entry points that have the names of the runtime's own. Of two such symbols
// the linker takes the larger. TestWhatIsInherited fails with a Go that does otherwise.
var (
	atEntry Inheritance
	entered bool
)

// Inherited returns what this process began with. On another architecture it returns what the runtime has left of that.
func Inherited() Inheritance {
	if entered {
		return atEntry
	}
	var mask unix.Sigset_t
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, nil, &mask)
	left := Inheritance{Blocked: abi.SigSet(mask.Val[0])}
	for sig := abi.Signal(1); sig <= abi.MaxSignal; sig++ {
		if swapAction(syscall.Signal(sig), nil).handler == abi.SIG_IGN {
			left.Ignored |= sig.Set()
		}
	}
	return left
}
