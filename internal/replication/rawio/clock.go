package rawio

import (
	"time"

	"golang.org/x/sys/unix"
)

var started = time.Now()

// Now is the host's clock as it was at the start, moved on by one that never goes back.
func Now() int64 { return started.UnixNano() + int64(time.Since(started)) }

// WallAhead is how far the host's clock has been set forward since this process started.
func WallAhead() int64 {
	t := time.Now()
	return t.UnixNano() - started.UnixNano() - int64(t.Sub(started))
}

// Uptime is a clock that all processes of a host share, and that nobody can set.
func Uptime() int64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // every Linux has it
	return t.Nano()
}
