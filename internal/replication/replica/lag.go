package replica

// lag is the worst delay that an instance has lately seen, in its own timers or in round trips.
// Every timeout and every retry grows with it, so that a slow host or network is not taken for a dead
// one, and is not slowed further by questions about it.
type lag struct {
	worst, at        int64
	lateness, before int64 // of the last timer, and of the one before
	// stalledUntil is a while after the last timer that was far too late.
	stalledUntil int64
	// crowd is Config.Crowd's, until crowdDue.
	crowd    int
	crowdDue int64
}

// busyHostLateness is the most that a host makes a timer late if it is only busy.
const busyHostLateness = 150 * millisecond

func (l *lag) value(now int64) int64 {
	halfLife := max(3*second, 2*l.worst)
	return l.worst >> min(63, (now-l.at)/halfLife)
}

func (l *lag) raise(now, delay int64) {
	if delay > l.value(now) {
		l.worst, l.at = delay, now
	}
}

// observe takes a round trip. A long one may have spent a pause in a socket, so it counts only in part.
func (l *lag) observe(now, trip int64) { l.raise(now, min(trip, 3*second/2)) }

// late takes how late a timer was. Very late once is a pause; twice running, it is the host.
func (l *lag) late(now, by int64) {
	sample := by
	if by > second {
		sample = min(by, l.lateness, 60*second)
	}
	l.raise(now, sample)
	l.lateness, l.before = by, l.lateness
	if by > busyHostLateness {
		l.stalledUntil = max(l.stalledUntil, now+second+min(by, 2*second))
	}
}

// ofHost is the part of the lag that is known not to be the network's. Only that is made worse by
// sending more.
func (l *lag) ofHost(now int64) int64 { return min(l.lateness, l.value(now)) }

// overload is the part of that which neither a busy host nor a single pause explains. One timer that is
// nearly on time ends it.
func (l *lag) overload(now int64) int64 {
	return max(0, min(l.before, l.ofHost(now))-busyHostLateness)
}

// hasStalled reports that this process has lately stood still, if only once. The silence of others may then be its own deafness.
func (l *lag) hasStalled(now int64) bool { return now < l.stalledUntil }

// crowding is how long another process may wait for a core, which the lag does not show: Linux wakes one
// that has been asleep on time, while one with a little work to do waits for its turn again and again.
func (n *Node) crowding() int64 {
	const lasts = 50 * millisecond
	l := &n.lag
	if n.cfg.Crowd != nil && n.now >= l.crowdDue {
		l.crowd, l.crowdDue = n.cfg.Crowd(), n.now+lasts
	}
	return waitAmong(l.crowd)
}

// waitAmong is that time, if so many threads want each core.
func waitAmong(crowd int) int64 {
	const usual, turn = 16, 4 * millisecond
	return int64(max(0, crowd-usual)) * turn
}

// stretch lengthens a timeout by the lag. An answer that needs a commit waits for a core several times.
func (n *Node) stretch(timeout int64) int64 {
	return timeout + 2*n.lag.value(n.now) + 4*n.lag.ofHost(n.now)
}

// backoff doubles first with each try, up to most.
func backoff(first, most int64, tries int) int64 { return min(most, first<<min(tries, 20)) }
