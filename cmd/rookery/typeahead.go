package main

import (
	"bytes"

	"golang.org/x/sys/unix"
)

const (
	// terminalQueue is how many keys Linux edits at once. The rest of a long paste waits behind those.
	terminalQueue = 4095
)

// isBeingTaken reports whether modes are those that another client's readTypedAhead has set, on its way to raw ones.
func isBeingTaken(modes *unix.Termios) bool {
	return modes.Cc[unix.VEOF] == 0 && modes.Lflag&unix.ISIG == 0
}

// readTypedAhead returns the keys that wait in a terminal, which the caller must then make raw. Linux keeps an end of file
// as a zero byte, which would pass for input by then. So those that are there are read as lines, and any later one stays
// the key that it was.
func readTypedAhead(fd int) (keys []byte) {
	modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	if err != nil || modes.Lflag&unix.ICANON == 0 {
		return nil
	}
	usual := *modes
	edited, _ := unix.IoctlGetInt(fd, unix.TIOCINQ) // so many bytes are in lines that were typed while every key had its meaning
	modes.Cc[unix.VEOF], modes.Lflag = 0, modes.Lflag&^unix.ISIG
	if err := unix.IoctlSetTermios(fd, unix.TCSETS, modes); err != nil {
		return nil
	}
	taken := 0
	for taken <= terminalQueue {
		line, ready := readWaiting(fd)
		if !ready {
			break
		}
		text, complete := bytes.CutSuffix(line, []byte("\n"))
		early := min(max(edited, 0), len(text))
		keys = append(appendQuoted(keys, text[:early], &usual), line[early:]...)
		if !complete {
			keys = append(keys, usual.Cc[unix.VEOF])
		}
		edited, taken = edited-len(line), taken+len(text)+1
	}

	// A line that is not ended yet shows only now.
	modes.Lflag, modes.Cc[unix.VMIN], modes.Cc[unix.VTIME] = modes.Lflag&^unix.ICANON, 1, 0
	if err := unix.IoctlSetTermios(fd, unix.TCSETS, modes); err != nil {
		return keys
	}
	begun, _ := readWaiting(fd)
	stillArriving := edited < 0 || taken+len(begun) >= terminalQueue || bytes.ContainsRune(begun, '\n')
	if stillArriving { // so its special keys may have come after they lost their meaning here
		return append(keys, begun...)
	}
	return appendQuoted(keys, begun, &usual)
}

// readWaiting makes one read, if that will not block.
func readWaiting(fd int) (data []byte, ready bool) {
	waiting := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
	for err := error(unix.EINTR); err == unix.EINTR; {
		_, err = unix.Poll(waiting, 0)
	}
	if waiting[0].Revents != unix.POLLIN {
		return nil, false
	}
	data = make([]byte, terminalQueue+1)
	n, err := unix.Read(fd, data)
	return data[:max(n, 0)], err == nil
}

// appendQuoted is for text that a terminal with these modes has let into a line. A key there that means something to it was quoted, and
// must be again for the job's, which begins with the same modes.
func appendQuoted(keys, text []byte, modes *unix.Termios) []byte {
	quote, special := modes.Cc[unix.VLNEXT], []byte("\n\r")
	for _, role := range []int{unix.VINTR, unix.VQUIT, unix.VSUSP, unix.VEOF, unix.VERASE, unix.VWERASE, unix.VKILL, unix.VREPRINT, unix.VLNEXT, unix.VSTART, unix.VSTOP} {
		special = append(special, modes.Cc[role])
	}
	for _, key := range text {
		if key != 0 && quote != 0 && modes.Lflag&unix.IEXTEN != 0 && bytes.IndexByte(special, key) >= 0 {
			keys = append(keys, quote)
		}
		keys = append(keys, key)
	}
	return keys
}
