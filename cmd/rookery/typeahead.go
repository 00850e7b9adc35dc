package main

import (
	"bytes"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	endOfFileKey = 'D' & 0x1f
	quoteKey     = 'V' & 0x1f
	// specialKeys mean something to the job's terminal. One that the host's has let into a line was quoted, and must be again.
	specialKeys = "\x03\x04\n\r\x11\x12\x13\x15\x16\x17\x1a\x1c\x7f"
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
		keys = append(appendQuoted(keys, text[:early]), line[early:]...)
		if !complete {
			keys = append(keys, endOfFileKey)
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
	return appendQuoted(keys, begun)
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

func appendQuoted(keys, text []byte) []byte {
	for _, key := range text {
		if strings.IndexByte(specialKeys, key) >= 0 {
			keys = append(keys, quoteKey)
		}
		keys = append(keys, key)
	}
	return keys
}
