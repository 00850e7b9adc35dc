// Package cores decides who gets a host's cores, and when. Hints (machine.Hints) and load go in, and turns, cores, priorities and
// slack come out. It has no I/O and reads no clock: package instance makes the system calls, and package replica the windows.
//
// One Arbiter for each host gives out turns at long computations (turns.go, binding.go, occupancy.go, restraint.go, replays.go). Each instance has
// Manners, which place its loop, and each leader has a Pace and a Slack, which space its windows. Each engine has a Ration.
//
// Only speed depends on any of it. Each rule has a switch in package tuning.
package cores

import "time"

// Times that are int64 are nanoseconds on the host's clock.
const (
	microsecond = int64(time.Microsecond)
	millisecond = int64(time.Millisecond)
	second      = int64(time.Second)
)

// between returns how far v is on the way from low to high, as 0 to 1.
func between[T int64 | float64](v, low, high T) float64 {
	return float64(min(max(v, low), high)-low) / float64(high-low)
}
