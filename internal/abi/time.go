package abi

import "math"

// Timespec is struct timespec.
type Timespec struct{ Sec, Nsec int64 }

// Timeval is struct timeval.
type Timeval struct{ Sec, Usec int64 }

// longest is where lengths of time saturate, about 146 years: adding the date cannot overflow.
const longest = 1 << 62

// NewTimespec splits nanoseconds, which may be negative.
func NewTimespec(ns int64) Timespec {
	if ns%1e9 < 0 {
		return Timespec{ns/1e9 - 1, ns%1e9 + 1e9}
	}
	return Timespec{ns / 1e9, ns % 1e9}
}

// NewTimeval splits nanoseconds, rounding down.
func NewTimeval(ns int64) Timeval { return Timeval{ns / 1e9, ns % 1e9 / 1e3} }

// Valid reports whether Linux would take it as a timeout.
func (t Timespec) Valid() bool { return t.Sec >= 0 && t.Nsec >= 0 && t.Nsec < 1e9 }

// Nanoseconds joins the two parts.
func (t Timespec) Nanoseconds() int64 {
	if t.Sec >= longest/1_000_000_000 {
		return longest
	}
	return t.Sec*1e9 + t.Nsec
}

// Period is Nanoseconds for a length that is read back, and so saturates only where Linux's does.
func (t Timespec) Period() int64 {
	if t.Sec >= math.MaxInt64/1_000_000_000 {
		return math.MaxInt64
	}
	return t.Sec*1e9 + t.Nsec
}

// Timespec converts it. One that is not valid stays so.
func (t Timeval) Timespec() Timespec { return Timespec{t.Sec, max(-1, min(t.Usec, 1e6)) * 1e3} }

// Clocks.
const (
	CLOCK_REALTIME = iota
	CLOCK_MONOTONIC
	CLOCK_PROCESS_CPUTIME_ID
	CLOCK_THREAD_CPUTIME_ID
	CLOCK_MONOTONIC_RAW
	CLOCK_REALTIME_COARSE
	CLOCK_MONOTONIC_COARSE
	CLOCK_BOOTTIME
	CLOCK_TAI = 11
)

// TIMER_ABSTIME says that a time is a date and not a length.
const TIMER_ABSTIME = 1

// Interval timers.
const (
	ITIMER_REAL = iota
	ITIMER_VIRTUAL
	ITIMER_PROF
)

// How a timer tells that it has fired.
const (
	SIGEV_SIGNAL    = 0
	SIGEV_NONE      = 1
	SIGEV_THREAD    = 2
	SIGEV_THREAD_ID = 4
)

// ClockTicks is how many units of times() and /proc make a second.
const ClockTicks = 100
