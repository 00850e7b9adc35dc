package replica

import (
	"cmp"
	"slices"

	"rookery/internal/failpoint"
)

// A recovery need not wait for all. One that has long been silent is left out, and counts as a bad disk. It may be
// alive, and leading. But those that are left out are no quorum, so they commit nothing once the rest are fenced, and they
// leave their group at the first word from the new one (onRaft). spec/recovery checks this with -absent.
//
// Invariant: a round leaves seats out only if the bad disks would still be no majority with one more, which is old and passes for good.
// Or else if the rest are a majority, and sure that none of theirs is old (memo.go).

const (
	// absentAfter is how long a seat must have been asked in vain, unless the Config says otherwise.
	absentAfter = 10 * second
	// longestAskGap is more than an unsettled seat leaves between its reports, each of which repeats the order.
	longestAskGap = 5 * second
)

const doubtAbsent = "out of reach"

// absences is what a coordinator knows of who does not answer.
type absences struct {
	// asked has, for each seat, when it was first asked since its last answer, or zero.
	asked [maxSeats]int64
	// leftOut lists the seats that the round in force does without.
	leftOut []int
	// abandoned counts the rounds in a row that lost a seat after their survey. Each doubles the patience, since a fence may just be slow to write.
	abandoned int
}

// mostAbsent is how many seats a round can do without at best. So one of the first so many and one is there to coordinate it.
func (g *group) mostAbsent() int { return (g.size() - 1) / 2 }

func (a *absences) ask(seat int, now int64) {
	if a.asked[seat] == 0 {
		a.asked[seat] = now
	}
}

// absentSeats lists those that have been silent for too long, or none if they are too many to do without.
func (g *group) absentSeats() (seats []int) {
	rd, n := &g.round, g.n
	if n.now-rd.sentAt > n.stretch(longestAskGap) {
		clear(rd.asked[:]) // they have not been asked all that time
	}
	patience := n.stretch(backoff(cmp.Or(int64(n.cfg.AbsentAfter), absentAfter), 600*second, rd.abandoned))
	for seat, since := range rd.asked {
		if since != 0 && n.now-since > patience {
			seats = append(seats, seat)
		}
	}
	if len(seats) > g.mostAbsent() || slices.Contains(seats, g.seat) {
		return nil
	}
	return seats
}

// mayGoOn reports whether the answers of a pass are sure to include a good copy of all that is committed, as far as absent seats go.
func (g *group) mayGoOn() bool {
	if len(g.round.leftOut) == 0 {
		return true
	}
	if areSure(g.round.reports) {
		return true
	}
	l, reports := g.n.cfg.Layout, g.seatedReports()
	seats, forks := l.Seats(g.kernel), forksAmong(reports)
	var unproven []int
	for seat, r := range reports {
		if r.doubt == "" && !slices.Contains(forks, r) {
			unproven = append(unproven, seats[seat])
		}
	}
	return l.bearsAnOldDisk(g.kernel, len(reports)-len(unproven), unproven) || failpoint.On(failpoint.LeaveOutAnySeat)
}

// bearsAnOldDisk reports whether so many bad disks of a kernel would be no majority with an old one, which some of the unproven
// instances may have. The disks of one host may all be old together, if it is one of several.
func (l Layout) bearsAnOldDisk(kernel, bad int, unproven []int) bool {
	most := 0
	for _, old := range unproven {
		alike := 0
		for _, id := range unproven {
			if id == old || l.Hosts > 1 && l.HostOf(id) == l.HostOf(old) {
				alike++
			}
		}
		most = max(most, alike)
	}
	return bad+most <= len(l.Seats(kernel))/2
}
