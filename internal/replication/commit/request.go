package commit

import "slices"

// A flush costs the whole chip something, and one that is late asks every seat and starts a rescuer. If each instance made its own
// whenever a keeper's was late, that would keep all of them late. So a ticket is left to a keeper, whose flush serves all, unless a
// client waits for it and it is quicker done here. It is taken back from a keeper that is silent, and never from one that is only slow.
const (
	// A ticket that can wait this long is left to a keeper.
	leisure = 5 * millisecond
	// So is every ticket, on a host where a question and its answer wait this long for cores.
	overloaded = 250 * millisecond
	// A keeper is reminded after requestPatience, and has as long again to say that it is busy. Otherwise it is passed over for shunFor.
	requestPatience, shunFor = 250 * millisecond, 5 * second
	// mostReminderGap bounds the time from that word to the next reminder, which grows with the request's age.
	mostReminderGap = 8 * second
)

// A request has left a ticket to a keeper.
type request struct {
	ticket    Ticket // zero if there is none
	keeper    int
	isAwaited bool
	began     int64
	// At nextAt the keeper is reminded or, if it has been, given up.
	nextAt     int64
	isReminded bool
}

// A guest is an instance that has left a ticket to this one.
type guest struct {
	instance int
	name     FlushName
	ticket   Ticket
}

// leaveToKeeper reports whether the ticket that has been taken is for a keeper, now or later.
func (g *Gate) leaveToKeeper() bool {
	if len(g.shunned) == 0 || len(g.guests) > 0 || g.HasCopies() {
		return false
	}
	place := slices.IndexFunc(g.shunned, func(until int64) bool { return until <= g.now })
	allSilent := place < 0
	if allSilent {
		place = (g.request.keeper - g.cfg.Kernels + 1) % len(g.shunned)
	}
	keeper, isFree := g.cfg.Kernels+place, g.request.ticket == 0
	switch {
	case keeper == g.cfg.Self, g.isAwaited && allSilent:
		return false
	case g.isAwaited && !(isFree && g.due-g.now >= leisure) && g.allow(0) < overloaded:
		return false
	case isFree && (!allSilent || g.reached(g.request.nextAt+g.allow(requestPatience))):
		within := max(0, g.due-g.now)
		g.request = request{keeper: keeper, isAwaited: g.isAwaited, began: g.now}
		g.request.ticket = g.takeNext()
		g.sendRequest(within)
	}
	return true
}

func (g *Gate) sendRequest(within int64) {
	r := &g.request
	r.nextAt = g.now + within + g.allow(requestPatience)
	g.cfg.Host.Send(r.keeper, &FlushFrame{kind: flushRequest, name: g.nameOf(r.ticket), within: within})
	g.reached(r.nextAt)
}

func (g *Gate) stepRequest() {
	switch r := &g.request; {
	case r.ticket == 0 || !g.reached(r.nextAt):
	case !r.isReminded:
		r.isReminded = true
		g.sendRequest(0)
	default:
		g.shun(r)
		g.due, g.isAwaited, r.ticket = min(g.due, g.now+leisure), g.isAwaited || r.isAwaited, 0
	}
}

// shun also keeps out those that the request had passed over. On a late host it would otherwise go round among the first few.
func (g *Gate) shun(r *request) {
	const lateTrips = 10
	until := g.now + shunFor + lateTrips*g.allow(0)
	for place, was := range g.shunned {
		if was > r.began || g.cfg.Kernels+place == r.keeper {
			g.shunned[place] = until
		}
	}
}

func (g *Gate) onRequest(from int, f *FlushFrame) {
	i := slices.IndexFunc(g.guests, func(other guest) bool { return other.instance == from })
	if i >= 0 && g.guests[i].name == f.name {
		g.cfg.Host.Send(from, &FlushFrame{kind: flushBusy, name: f.name})
		return
	}
	if i >= 0 {
		g.guests = slices.Delete(g.guests, i, i+1)
	}
	g.guests = append(g.guests, guest{from, f.name, g.Hold(g.now + f.within)})
}

func (g *Gate) onBusy(from int, name FlushName) {
	if r := &g.request; r.ticket != 0 && r.keeper == from && name == g.nameOf(r.ticket) {
		r.isReminded, r.nextAt = false, g.now+min(max(requestPatience, (g.now-r.began)/2), mostReminderGap)
	}
}
