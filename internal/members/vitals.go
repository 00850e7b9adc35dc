package members

import (
	"fmt"
	"slices"
	"time"
)

// Vitals are how long a host has lately taken over three small tasks, which are the same on every host.
type Vitals struct {
	// Disk is a write and a sync, Processor a fixed sum, and Network the median round trip to the other hosts.
	Disk      time.Duration `json:"disk"`
	Processor time.Duration `json:"processor"`
	Network   time.Duration `json:"network"`
	// Full says that the write found no room.
	Full bool `json:"full,omitempty"`
}

const (
	// A host falls ill at slowTimes the median host's time, and is well again below wellTimes.
	slowTimes, wellTimes = 10, 4
	// noticeable is the least time that counts as slow. Ten times next to nothing is still nothing to wait for.
	noticeable = 30 * time.Millisecond
	// slowLasts is how long it must be slow without a break.
	slowLasts = 1500 * time.Millisecond
	// It must then be well for firstRest, and for twice as long after each relapse, up to longestRest. A host that is slow only
	// while it has kernels would otherwise have them come and go all the time. Relapses are forgotten after longestRest too.
	firstRest, longestRest = 10 * time.Second, 10 * time.Minute
)

// Health is a host's verdict on itself. All others take its word, so that they do not pull its kernels two ways.
type Health struct {
	// Ailment is why the host should run no kernels, or empty.
	Ailment string

	slowSince, wellSince, recovered time.Time
	rest                            time.Duration
}

// Judge takes this host's vitals, and those of the other members that it hears.
func (h *Health) Judge(now time.Time, own Vitals, others []Vitals) {
	if h.Ailment != "" {
		if own.complaint(others, wellTimes) != "" || h.wellSince.IsZero() {
			h.wellSince = now
		} else if now.Sub(h.wellSince) >= h.rest {
			*h = Health{recovered: now, rest: h.rest}
		}
		return
	}
	complaint := own.complaint(others, slowTimes)
	if complaint == "" {
		h.slowSince = time.Time{}
		return
	}
	if h.slowSince.IsZero() {
		h.slowSince = now
	}
	if own.Full || now.Sub(h.slowSince) >= slowLasts {
		if now.Sub(h.recovered) > longestRest {
			h.rest = 0
		}
		h.Ailment, h.rest = complaint, min(max(firstRest, 2*h.rest), longestRest)
	}
}

// complaint says in what v is so many times slower than the median host, if in anything.
func (v Vitals) complaint(others []Vitals, times time.Duration) string {
	if v.Full {
		return "its disk is full"
	}
	for _, part := range []struct {
		name string
		of   func(Vitals) time.Duration
	}{
		{"processor", func(v Vitals) time.Duration { return v.Processor }}, // first, since it makes the others slow too
		{"disk", func(v Vitals) time.Duration { return v.Disk }},
		{"network", func(v Vitals) time.Duration { return v.Network }},
	} {
		all := []time.Duration{part.of(v)}
		for _, other := range others {
			all = append(all, part.of(other))
		}
		if own, usual := part.of(v), Median(all); own >= times*max(usual, noticeable/slowTimes) {
			return fmt.Sprintf("its %s is slow, and takes %v where the median host takes %v", part.name,
				own.Round(time.Millisecond), usual.Round(10*time.Microsecond))
		}
	}
	return ""
}

// Median is the lesser one where two are in the middle, and zero of none.
func Median(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[(len(times)-1)/2]
}
