package store

import (
	"fmt"
	"math"
	"slices"
	"time"

	"rookery/internal/storage/image"
)

// make goes by the order of times alone. But `find -mtime` goes by their age, and would remove a fresh output that has been
// lowered beneath a file of last year. So a job sees that with the host's time again, and all that must be newer just after it.
//
// Invariant: as in missed.go, that changes no order among a job's files, and no history keeps the times.

// mostAgeing is how much older than on the host an output may look. Jobs that overlap move theirs by about so little.
const mostAgeing = int64(time.Minute)

func (f *file) isAged() bool { return f.shown < min(f.host, f.stamp.ctime)-mostAgeing }

// lowerToPresent shows no file as later than now. That puts none out of date, and so it marks those that look old for this alone.
func lowerToPresent(all []*file, now int64) {
	forgetSlowClock(all)
	young := slices.DeleteFunc(slices.Clone(all), (*file).isAged)
	image.LowerTimes(timesOf(all), now)
	for _, f := range young {
		if f.isAged() {
			f.flags |= slowClock
		}
	}
}

// forgetSlowClock takes that mark from the files that have sunk since their histories were written.
func forgetSlowClock(all []*file) {
	for _, f := range all {
		if f.kept && f.shown < f.old.shown {
			f.flags &^= slowClock
		}
	}
}

// showAges is for files that are in order, and in their histories already. It reports whether it has raised any, and returns what the user is to be told, or "".
func (vs views) showAges(now int64) (raised bool, note string) {
	looksOld := func(f *file) bool { return f.is(output) && !f.is(future) && f.host <= now && f.isAged() }
	all := vs.files()
	if !slices.ContainsFunc(all, looksOld) {
		return false, ""
	}
	all = slices.DeleteFunc(all, func(f *file) bool { return f.is(future) })
	slices.SortStableFunc(all, byShown)
	if sunk := slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return !looksOld(f) || f.is(slowClock) }); len(sunk) > 0 {
		note = fmt.Sprintf("%s may be out of date (files that may: %d), so the job sees older files as just newer than it, "+
			"until it is made again, touched or removed", sunk[0].name(), len(sunk))
	}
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
	return true, note
}

// mostSpreading is the longest that a job waits for the seconds which showVersionsApart needs.
const mostSpreading = int64(3 * time.Second)

// showVersionsApart is for files of any age that have been raised into one second. rsync takes two of one name and size for the same then,
// and does not copy. Python does so whatever their names, if they are put in one place in turn. So those that have other bytes, and other seconds
// on the host, are moved on to other seconds, with all that is newer: those of one name and size, and old ones of one size if there is room.
func (vs views) showVersionsApart(now int64) {
	all := slices.DeleteFunc(vs.files(), func(f *file) bool { return f.is(future) })
	if len(all) == 0 {
		return
	}
	slices.SortStableFunc(all, byShown)
	newest := all[len(all)-1].shown
	byName := func(f *file) version { return version{f.lastName(), f.entry.Size} }
	times := spread(all, byName)
	if times[newest] > now+mostSpreading {
		return
	}
	// Many files have one size. They get only the room that no fresh file has, and no product, which could pass a source outside the folders.
	isOldSource := func(f *file) bool { return f.shown > f.host+mostAgeing && !f.is(output) }
	wider := spread(all, func(f *file) version {
		if isOldSource(f) {
			return version{size: f.entry.Size}
		}
		return byName(f)
	})
	crowded := func(f *file) bool {
		return wider[f.shown] > times[f.shown] && !f.is(directory) && (!isOldSource(f) || f.isProduct())
	}
	if wider[newest] <= now+mostSpreading && !slices.ContainsFunc(all, crowded) {
		times = wider
	}
	if times[newest] > newest {
		time.Sleep(time.Duration(times[newest] - now))
	}
	for _, f := range all {
		f.shown = times[f.shown]
	}
}

// spread is for files in order. It returns for each of their times one that is no earlier, in the same order, so that no second hides a version.
func spread(all []*file, versionOf func(*file) version) map[int64]int64 {
	times, last, second := map[int64]int64{}, int64(math.MinInt64), versions{}
	for rest := all; len(rest) > 0; {
		was, count := rest[0].shown, 1
		for count < len(rest) && rest[count].shown == was {
			count++
		}
		shown := was
		if shown <= last {
			shown = last + int64(time.Microsecond)
		}
		if nextSecond(shown) != nextSecond(last) {
			second = versions{}
		} else if slices.ContainsFunc(rest[:count], func(f *file) bool { return second.hides(versionOf(f), f) }) {
			shown, second = nextSecond(shown), versions{}
		}
		for _, f := range rest[:count] {
			second.add(versionOf(f), f)
		}
		times[was], last, rest = shown, shown, rest[count:]
	}
	return times
}

// A version is what files have in common that may be taken for each other.
type version struct {
	name image.Name
	size int64
}

// versions has the files that are shown in one second. Of each version it keeps the first, and the last with other bytes than that.
type versions map[version][2]*file

func (vs versions) add(key version, f *file) {
	switch {
	case f.entry.Mode.Type() != image.Regular:
	case vs[key][0] == nil:
		vs[key] = [2]*file{f, f}
	case vs[key][0].entry.Content != f.entry.Content:
		vs[key] = [2]*file{vs[key][0], f}
	}
}

// hides reports whether a file would pass for one of them, as it does not on the host.
func (vs versions) hides(key version, f *file) bool {
	met, some := vs[key]
	return some && f.entry.Mode.Type() == image.Regular && slices.ContainsFunc(met[:], func(other *file) bool {
		return other.entry.Content != f.entry.Content && nextSecond(other.host) != nextSecond(f.host)
	})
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
