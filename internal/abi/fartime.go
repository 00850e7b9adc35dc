package abi

import "math"

// A file's times are kept in nanoseconds, which reach from 1678 to 2262. Some file systems go further.

// farthest is how many seconds from 1970 fit in nanoseconds.
const farthest = math.MaxInt64/1_000_000_000 - 1

// FarTimes has the seconds by which a file's times lie beyond that. Each counts only while its time IsFarthest.
type FarTimes struct{ Atime, Mtime int64 }

// IsFarthest reports whether a time is in the first or the last second that fits.
func IsFarthest(ns int64) bool {
	sec := NewTimespec(ns).Sec
	return sec == farthest || sec == -farthest
}

// SplitTime returns the nearest time that fits, and the seconds that it lacks.
func SplitTime(t Timespec) (ns, beyond int64) {
	sec := max(-farthest, min(t.Sec, farthest))
	return sec*1e9 + t.Nsec, t.Sec - sec
}

// JoinTime undoes SplitTime.
func JoinTime(ns, beyond int64) Timespec {
	t := NewTimespec(ns)
	if IsFarthest(ns) {
		t.Sec += beyond
	}
	return t
}
