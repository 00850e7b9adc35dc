package members

import (
	"fmt"
	"slices"
	"time"
)

// Vitals are how long a host has lately taken over three small tasks, which are the same on every host, and how its disk is.
type Vitals struct {
	// Disk is a write and a sync, Processor a fixed sum, and Network the median round trip to the other hosts. That one
	// is only for people: see reach.go.
	Disk      time.Duration `json:"disk"`
	Processor time.Duration `json:"processor"`
	Network   time.Duration `json:"network"`
	// Unqueued is the last sum's time, less its waits for a core. Where all hosts are busy those waits would hide one that is
	// throttled, or stopped again and again.
	Unqueued time.Duration `json:"unqueued"`
	// Backlog is those waits, if it is the chip's own work that fills the cores. They then show only that the host has more to do than
	// others, as while it stands in for one. To give up its kernels would pass that on, with interest.
	Backlog time.Duration `json:"backlog,omitempty"`
	// Cores is how many the host has for the chip. Pace is the usual Unqueued of the last minute, or longer if it is idle. It is zero in the first.
	Cores int           `json:"cores"`
	Pace  time.Duration `json:"pace"`
	// Full says that the write found no room, and Broken how else it failed.
	Full   bool   `json:"full,omitempty"`
	Broken string `json:"broken,omitempty"`
	// Room is the bytes that are free there, and Reserve those that its kernels cannot do without.
	Room    int64 `json:"room"`
	Reserve int64 `json:"reserve"`
}

const (
	// A host falls ill at slowTimes the median host's time, and is well again below wellTimes.
	slowTimes, wellTimes = 10, 4
	// noticeable is the least time that counts as slow. Ten times next to nothing is still nothing to wait for.
	noticeable = 30 * time.Millisecond
	// slowLasts is how long it must be slow without a break.
	slowLasts = 1500 * time.Millisecond
	// setbackLasts is the same for one that ails, if its rest is to begin again. A single late reading lasts less.
	setbackLasts = slowLasts / 2
	// It must then be well for firstRest, and for twice as long after each relapse, up to longestRest. A host that is slow only
	// while it has kernels would otherwise have them come and go all the time. Relapses are forgotten after longestRest too.
	firstRest, longestRest = 10 * time.Second, 10 * time.Minute
)

// verdict follows a complaint that comes and goes.
type verdict struct {
	ailment string

	slowSince, wellSince, recovered time.Time
	// rest is how long it had to be well after the last ailment.
	rest time.Duration
}

// update takes what is now so many times slower than it should be, if anything. sudden says that this need not last to count.
func (v *verdict) update(now time.Time, sudden bool, complaint func(times time.Duration) string) {
	times := time.Duration(slowTimes)
	if v.ailment != "" {
		times = wellTimes
	}
	ailment := complaint(times)
	if ailment == "" {
		v.slowSince = time.Time{}
		if rest := min(max(firstRest, 2*v.rest), longestRest); v.ailment != "" && now.Sub(v.wellSince) >= rest {
			*v = verdict{recovered: now, rest: rest}
		}
		return
	}
	if v.slowSince.IsZero() {
		v.slowSince = now
	}
	switch lasted := now.Sub(v.slowSince); {
	case v.ailment != "" && (sudden || lasted >= setbackLasts):
		v.wellSince = now
	case v.ailment == "" && (sudden || lasted >= slowLasts):
		if v.ailment, v.wellSince = ailment, now; now.Sub(v.recovered) > longestRest {
			v.rest = 0
		}
	}
}

// pardon ends an ailment as if it had never been.
func (v *verdict) pardon() { *v = verdict{recovered: v.recovered, rest: v.rest} }

func isSlow(own, usual, times time.Duration) bool {
	return own >= times*max(usual, noticeable/slowTimes)
}

// Health is a host's verdict on its own disk and processor. All others take its word, so that they do not pull its kernels two ways.
type Health struct {
	// Ailment is why the host should run no kernels, or empty.
	Ailment string
	verdict verdict
}

// Judge takes this host's vitals, and those of the other members that it hears.
func (h *Health) Judge(now time.Time, own Vitals, others []Vitals) {
	sudden := own.Full || own.Broken != "" || own.lackOfRoom(others, slowTimes) != ""
	h.verdict.update(now, sudden, func(times time.Duration) string { return own.complaint(others, times) })
	h.Ailment = h.verdict.ailment
}

// complaint says in what v is so many times slower than the median host, if in anything.
func (v Vitals) complaint(others []Vitals, times time.Duration) string {
	if v.Full {
		return "its disk is full"
	}
	if v.Broken != "" {
		return "its disk fails: " + v.Broken
	}
	if lack := v.lackOfRoom(others, times); lack != "" {
		return lack
	}
	v.Processor -= v.Backlog
	for _, part := range []struct {
		name string
		of   func(Vitals) time.Duration
		// least is what the median one counts as at least, since this host's own task waits for a core again and again.
		least time.Duration
	}{
		{"processor", func(v Vitals) time.Duration { return v.Processor }, 0}, // first, since it makes the others slow too
		{"processor", func(v Vitals) time.Duration { return v.Unqueued }, 0},
		{"disk", func(v Vitals) time.Duration { return v.Disk }, v.Backlog},
	} {
		all := []time.Duration{part.of(v)}
		for _, other := range others {
			all = append(all, part.of(other))
		}
		if own, usual := part.of(v), Median(all); isSlow(own, max(usual, part.least), times) {
			return fmt.Sprintf("its %s is slow, and takes %v where the median host takes %v", part.name,
				own.Round(time.Millisecond), usual.Round(10*time.Microsecond))
		}
	}
	return ""
}

// lackOfRoom complains of a disk that is down to its reserve, where the median host has so many times the room. If most are
// nearly full, the kernels are as well here as anywhere. It takes more than the reserve to be well again.
func (v Vitals) lackOfRoom(others []Vitals, times time.Duration) string {
	all := []int64{v.Room}
	for _, other := range others {
		all = append(all, other.Room)
	}
	if usual := Median(all); v.Room < v.Reserve*slowTimes/int64(times) && v.Room < usual/int64(times) {
		return fmt.Sprintf("its disk is nearly full, and has %d MiB free where the median host has %d", v.Room>>20, usual>>20)
	}
	return ""
}

// Median is the lesser one where two are in the middle, and zero of none.
func Median[T ~int64](all []T) T {
	if len(all) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(all))[(len(all)-1)/2]
}
