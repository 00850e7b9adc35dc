package main

import (
	"syscall"

	"golang.org/x/term"

	"rookery/internal/abi"
	"rookery/internal/control/self"
)

// inheritedSignals are those that this process was started with ignored, and blocked.
func inheritedSignals() (ignored []abi.Signal, blocked abi.SigSet) {
	inherited := self.Inherited()
	for sig := abi.Signal(1); sig <= abi.MaxSignal; sig++ {
		if inherited.Ignored.Has(sig) {
			ignored = append(ignored, sig)
		}
	}
	return ignored, inherited.Blocked
}

// catchForProgram begins to collect the signals that the emulator passes on, beside what every client does.
// It comes before the chip is started or found, since a sender cannot know how far that has got.
func catchForProgram() error {
	const firstRealTime = 34 // those below are the C library's, and this one Go lets no program catch
	all := []syscall.Signal{syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGABRT, syscall.SIGALRM, syscall.SIGVTALRM, syscall.SIGXCPU, syscall.SIGPWR, syscall.SIGWINCH,
		syscall.SIGSEGV, syscall.SIGBUS, syscall.SIGFPE, syscall.SIGILL, syscall.SIGTRAP, syscall.SIGSYS, syscall.SIGSTKFLT}
	inherited := self.Inherited()
	survived := inherited.Blocked | inherited.Ignored
	if term.IsTerminal(0) || term.IsTerminal(1) || term.IsTerminal(2) { // the command's own use of that would raise these without end
		survived &^= inherited.Ignored & (abi.SIGTTIN.Set() | abi.SIGTTOU.Set()) &^ inherited.Blocked
	}
	for _, sig := range []abi.Signal{abi.SIGHUP, abi.SIGINT, abi.SIGQUIT, abi.SIGTERM, abi.SIGTSTP, abi.SIGTTIN, abi.SIGTTOU} {
		if survived.Has(sig) { // any other ends or stops the command
			all = append(all, syscall.Signal(sig))
		}
	}
	for sig := syscall.Signal(firstRealTime + 1); sig <= syscall.Signal(abi.MaxSignal); sig++ {
		all = append(all, sig)
	}
	self.Notify(jobSignals, all...)
	// The command's own writes, leases, children and runtime raise these too.
	return self.NotifyOfOthers(jobSignals, syscall.SIGPIPE, syscall.SIGXFSZ, syscall.SIGIO, syscall.SIGCHLD, syscall.SIGURG, syscall.SIGPROF, firstRealTime)
}

// A fatalSignal is the one that an emulated program has died of.
type fatalSignal syscall.Signal

func (s fatalSignal) Error() string { return syscall.Signal(s).String() }

// raise has this process die of it too, if it can.
func (s fatalSignal) raise() error {
	self.Die(syscall.Signal(s))
	return exitStatus(128 + int(s))
}
