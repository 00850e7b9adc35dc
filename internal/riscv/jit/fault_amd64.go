package jit

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

//lint:file-ignore U1000 the handler uses these

const (
	windowGuard  = guardSize
	windowSpanAt = spanAt
)

// goHandler is Go's own handler of SIGSEGV, which gets every fault but those in the thread's window.
var goHandler uintptr

// faultHandler returns the address of a handler that is written in assembly, and uses nothing of Go's.
func faultHandler() uintptr

// catchFaults puts faultHandler in front of Go's, with the same stack and mask. It reports whether the
// host has all that windows need.
func catchFaults() bool {
	if !canSetGS() {
		return false
	}
	var action struct{ handler, flags, restorer, mask uintptr }
	if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGSEGV), 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0); errno != 0 {
		return false
	}
	const infoAndOwnStack = 0x4 | 0x8000000 // SA_SIGINFO and SA_ONSTACK
	if action.flags&infoAndOwnStack != infoAndOwnStack {
		return false
	}
	goHandler, action.handler = action.handler, faultHandler()
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGSEGV), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0)
	return errno == 0
}

func canSetGS() bool {
	const capabilities2, baseInstructions = 26, 1 << 1 // AT_HWCAP2 and HWCAP2_FSGSBASE
	vector, _ := unix.Auxv()
	for _, entry := range vector {
		if entry[0] == capabilities2 {
			return entry[1]&baseInstructions != 0
		}
	}
	return false
}
