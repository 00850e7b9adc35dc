package commit

import (
	"rookery/internal/failpoint"
	"rookery/internal/replication/wire"
)

// cover says where all that a kernel had committed, when a flush began, is known to be synced (F4).
type cover uint8

const (
	uncovered cover = iota
	onCopies        // only with the help of rescue copies
	onSeats         // on a majority of its seats
)

// finding is what one flush has found of one seat, by calls that began after the flush did.
type finding struct {
	// hasReported says that the seat is settled, and its log ended at end.
	hasReported bool
	end         wire.Position
	// synced is where its log ended when a sync began, and copied where a copy of it does. Neither counts unless it has reported.
	synced, copied wire.Position
	isCopied       bool
	// files says what has become of all its files, settled or not.
	files cover
	// isShort says that those lack entries which it has acknowledged, as when the cache has dropped what the disk did not take.
	isShort bool
}

// isSecured reports that all which the seat has acknowledged is synced somewhere.
func (f *finding) isSecured() bool { return f.files != uncovered && !f.isShort }

func (f *finding) report(end wire.Position) {
	if !f.hasReported {
		f.hasReported, f.end = true, end
	}
}

func majorityOf(seats []finding) int { return len(seats)/2 + 1 }

// coverOf is rule F4, for the seats of one kernel. The copies of a log are on as many disks as make a majority.
func coverOf(seats []finding) cover {
	target, hasTarget := targetOf(seats)
	needed, all, onDisks, hasCopies := majorityOf(seats), onSeats, 0, false
	if failpoint.On(failpoint.OneSyncedCopy) {
		needed = 1
	}
	short := 0
	for i := range seats {
		s := &seats[i]
		all = min(all, s.files)
		if s.isShort {
			short++
		}
		if s.hasReported && !target.After(s.synced) {
			onDisks++
		}
		hasCopies = hasCopies || s.hasReported && !target.After(s.copied)
	}
	if short >= majorityOf(seats) { // they may be all that had some entry
		all = uncovered
	}
	switch {
	case failpoint.Compiled && failpoint.On(failpoint.SyncAnyMajority) && countSynced(seats) >= needed:
		return onSeats
	case hasTarget && onDisks >= needed:
		return onSeats
	case hasTarget && hasCopies:
		return max(all, onCopies)
	}
	return all
}

// targetOf returns the greatest end among a majority of the seats. Any majority will do, so it takes the one that asks least.
func targetOf(seats []finding) (target wire.Position, found bool) {
	for i := range seats {
		s, noFurther := &seats[i], 0
		for j := range seats {
			if seats[j].hasReported && !seats[j].end.After(s.end) {
				noFurther++
			}
		}
		enough := noFurther >= majorityOf(seats) || failpoint.On(failpoint.OneReport)
		if s.hasReported && enough && (!found || target.After(s.end)) {
			target, found = s.end, true
		}
	}
	return target, found
}

// syncedOnMajority is the furthest that a majority of the seats have reported to be synced.
func syncedOnMajority(seats []finding) (furthest wire.Position) {
	for i := range seats {
		s, asFar := &seats[i], 0
		for j := range seats {
			if !s.synced.After(seats[j].synced) {
				asFar++
			}
		}
		if asFar >= majorityOf(seats) && s.synced.After(furthest) {
			furthest = s.synced
		}
	}
	return furthest
}

func countSynced(seats []finding) (count int) {
	for i := range seats {
		if seats[i].files == onSeats {
			count++
		}
	}
	return count
}
