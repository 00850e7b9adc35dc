package main

import (
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"rookery/internal/abi"
	"rookery/internal/control/client"
	"rookery/internal/control/self"
	"rookery/internal/kernel/job/message"
)

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// sameTerminal reports whether f is the terminal that first is, perhaps by another name such as /dev/tty.
// If the host cannot tell, any terminal is taken for that one.
func sameTerminal(first, f *os.File) bool {
	a, errA := unix.IoctlGetUint32(int(first.Fd()), unix.TIOCGDEV)
	b, errB := unix.IoctlGetUint32(int(f.Fd()), unix.TIOCGDEV)
	return isTerminal(f) && (a == b || errA != nil || errB != nil)
}

// inForeground reports whether f is a terminal that this process may read and set.
func inForeground(f *os.File) bool {
	group, err := unix.IoctlGetInt(int(f.Fd()), unix.TIOCGPGRP)
	return err == nil && group == unix.Getpgrp()
}

// lendTerminal gives the job a terminal if the user has one, and returns how to take it back.
// Keys then go to the job's own line discipline, Ctrl-C included.
func lendTerminal(job *client.Job) (restore func()) {
	if !inForeground(os.Stdin) || !sameTerminal(os.Stdin, os.Stdout) {
		return func() {}
	}
	// One that is raw already is another program's. Giving it back as that would leave it raw for good. So it is
	// given back as it is found here: another client may have taken it by the time that the job starts.
	found, err := unix.IoctlGetTermios(int(os.Stdin.Fd()), unix.TCGETS)
	if err != nil || found.Lflag&unix.ICANON == 0 || isBeingTaken(found) {
		return func() {}
	}
	var mu sync.Mutex // guards taken, and the terminal's modes
	taken := false
	take := func() (typed []byte) {
		mu.Lock()
		defer mu.Unlock()
		if fd := int(os.Stdin.Fd()); !taken {
			taken, typed = true, readTypedAhead(fd)
			_, _ = term.MakeRaw(fd) // it fails if the terminal has gone
		}
		return typed
	}
	// While this process is stopped, its shell puts its own modes on the terminal, and gets the news of the size.
	continued := make(chan os.Signal, 1)
	self.Notify(continued, syscall.SIGCONT)
	go func() {
		for range continued {
			mu.Lock()
			if taken && inForeground(os.Stdin) {
				_, _ = term.MakeRaw(int(os.Stdin.Fd()))
			}
			mu.Unlock()
		}
	}()
	changed, resized := make(chan os.Signal, 1), make(chan message.Size)
	self.Notify(changed, syscall.SIGWINCH, syscall.SIGCONT)
	go func() {
		for range changed {
			resized <- terminalSize()
		}
	}()
	job.Terminal = &client.Terminal{Kind: os.Getenv("TERM"), Size: terminalSize(), Resized: resized, StderrApart: !sameTerminal(os.Stdin, os.Stderr), Take: take}
	job.Terminal.Modes = &abi.Termios{Input: found.Iflag, Output: found.Oflag, Control: found.Cflag, Local: found.Lflag}
	copy(job.Terminal.Modes.Keys[:], found.Cc[:])
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if taken {
			taken = false
			_ = unix.IoctlSetTermios(int(os.Stdin.Fd()), unix.TCSETS, found) // it fails if the terminal has gone
		}
	}
}

func terminalSize() message.Size {
	columns, rows, _ := term.GetSize(int(os.Stdout.Fd())) // zeros stand for unknown
	return message.Size{Rows: uint16(rows), Columns: uint16(columns)}
}
