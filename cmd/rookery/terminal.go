package main

import (
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"rookery/internal/control/client"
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
			taken, typed = true, readTypedLines(fd)
			_, _ = term.MakeRaw(fd) // it fails if the terminal has gone
		}
		return typed
	}
	// While this process is stopped, its shell puts its own modes on the terminal, and gets the news of the size.
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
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
	signal.Notify(changed, syscall.SIGWINCH, syscall.SIGCONT)
	go func() {
		for range changed {
			resized <- terminalSize()
		}
	}()
	job.Terminal = &client.Terminal{Kind: os.Getenv("TERM"), Size: terminalSize(), Resized: resized, StderrApart: !sameTerminal(os.Stdin, os.Stderr), Take: take}
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if taken {
			taken = false
			_ = unix.IoctlSetTermios(int(os.Stdin.Fd()), unix.TCSETS, found) // it fails if the terminal has gone
		}
	}
}

// isBeingTaken reports whether modes are those that another client's readTypedLines has set, on its way to raw ones.
func isBeingTaken(modes *unix.Termios) bool {
	return modes.Cc[unix.VEOF] == 0 && modes.Lflag&unix.ISIG == 0
}

// readTypedLines returns the keys of the lines that wait in a terminal. Linux keeps an end of file as a zero byte, which would
// pass for input once the terminal is raw. So those that are there are read as lines, and any later one stays the key that it was.
func readTypedLines(fd int) (keys []byte) {
	const endOfFile, quote, queueSize = 4, 'V' & 0x1f, 4096
	// special are the keys that mean something to the job's terminal. One that is inside a line was quoted, and must be again.
	const special = "\x03\x04\n\r\x11\x12\x13\x15\x16\x17\x1a\x1c\x7f"
	modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	if err != nil || modes.Lflag&unix.ICANON == 0 {
		return nil
	}
	edited, _ := unix.IoctlGetInt(fd, unix.TIOCINQ) // so many bytes are in lines that were typed while every key had its meaning
	modes.Cc[unix.VEOF], modes.Lflag = 0, modes.Lflag&^unix.ISIG
	if unix.IoctlSetTermios(fd, unix.TCSETS, modes) != nil {
		return nil
	}
	for line, taken := make([]byte, queueSize), 0; taken < queueSize; {
		waiting := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, err := unix.Poll(waiting, 0); err == unix.EINTR {
			continue
		} else if waiting[0].Revents != unix.POLLIN {
			break
		}
		n, err := unix.Read(fd, line)
		if err != nil {
			break
		}
		for i, key := range line[:n] {
			if i < edited && strings.IndexByte(special, key) >= 0 && (key != '\n' || i < n-1) {
				keys = append(keys, quote)
			}
			keys = append(keys, key)
		}
		if edited, taken = edited-n, taken+max(n, 1); n == 0 || line[n-1] != '\n' {
			keys = append(keys, endOfFile)
		}
	}
	return keys
}

func terminalSize() message.Size {
	columns, rows, _ := term.GetSize(int(os.Stdout.Fd())) // zeros stand for unknown
	return message.Size{Rows: uint16(rows), Columns: uint16(columns)}
}
