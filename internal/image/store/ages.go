package store

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// make goes by the order of times alone. But `find -mtime` goes by their age, and would remove a fresh output that has been
// lowered beneath a file of last year. So a job sees that with the host's time again, and all that must be newer just after it.
//
// Invariant: as in missed.go, that changes no order among a job's files, and no history keeps the times.

// mostAgeing is how much older than on the host an output may look. Jobs that overlap move theirs by about so little.
const mostAgeing = int64(time.Minute)

// showAges is for files that are in order, and in their histories already. It returns what the user is to be told, or "".
func (vs views) showAges(now int64) string {
	looksOld := func(f *file) bool {
		return f.is(output) && !f.is(future) && f.host <= now && f.shown < min(f.host, f.stamp.ctime)-mostAgeing
	}
	all := vs.files()
	if !slices.ContainsFunc(all, looksOld) {
		return ""
	}
	all = slices.DeleteFunc(all, func(f *file) bool { return f.is(future) })
	slices.SortStableFunc(all, byShown)
	first, count := all[slices.IndexFunc(all, looksOld)], len(slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return !looksOld(f) }))
	previous, lastVersion := int64(math.MinInt64), int64(0)
	for len(all) > 0 {
		was, shown, alike := all[0].shown, all[0].shown, 0
		if shown <= previous {
			shown = previous + int64(time.Microsecond)
		}
		for ; alike < len(all) && all[alike].shown == was; alike++ {
			switch f := all[alike]; {
			case looksOld(f): // not quite the host's time, by which asInHistory knows it if the job hands it back
				shown = max(shown, min(f.host, f.stamp.ctime)-1)
			case f.is(setBack) && was < previous-mostAgeing && f.stamp.ctime <= now: // or each version of it might get the same time
				shown = max(shown, f.stamp.ctime)
				lastVersion = shown
			}
		}
		for _, f := range all[:alike] {
			f.shown = shown
		}
		previous, all = shown, all[alike:]
	}
	waitUntil(nextSecond(lastVersion), now) // the next version is then in another
	return fmt.Sprintf("%s may be out of date (files that may: %d), so the job sees older files as just newer than it, "+
		"until it is made again, touched or removed", first.name(), count)
}

func nextSecond(t int64) int64 {
	return time.Unix(0, t).Truncate(time.Second).Add(time.Second).UnixNano()
}

// waitUntil returns the present. It does not wait for a time that is more than a second away, as after a clock was set back.
func waitUntil(t, now int64) int64 {
	if t <= now || t > now+int64(time.Second) {
		return now
	}
	time.Sleep(time.Duration(t - now))
	return t
}
