package replica

import (
	"cmp"
	"slices"
)

// A host that is far slower than the others keeps its seats, and gives up leading. It is not asked to: its instances may
// not get to answer for many seconds. The other seats elect one of themselves, and hand nothing back until it is well.
// A slow leader is better than none, so they first replay its log, for a while at most, and stand when they have caught up.
// This is only advice, on which no safety rests. Where no other seat can be elected, an ailing one still is.

const (
	// ailingElections is how many elections an ailing seat leaves to the others.
	ailingElections = 4
	// longestWarmUp is how long they replay before they stand.
	longestWarmUp = 3 * second
)

// SetAiling says which hosts should run no kernels.
func (n *Node) SetAiling(hosts []int) {
	if slices.Equal(hosts, n.ailing) {
		return
	}
	n.ailing = hosts
	n.majority.witnesses.list()
	for _, g := range n.groups {
		g.stepAt, g.ousting = 0, ousting{}
	}
}

func (n *Node) ails(instance int) bool {
	return len(n.ailing) > 0 && instance != nobody && slices.Contains(n.ailing, n.cfg.Layout.HostOf(instance))
}

func (g *group) leaderAils() bool { return g.leaderID != 0 && g.n.ails(g.seats[seatOf(g.leaderID)]) }

// ousting is a seat's tries at replacing a leader that ails.
type ousting struct {
	began, due int64
	tries      int
}

func (g *group) ousts() bool { return g.leaderAils() && !g.n.ails(g.n.cfg.ID) && g.settled() }

func (g *group) stepOusting() {
	const firstWait, longestWait = 20 * millisecond, second
	n, o := g.n, &g.ousting
	if !g.ousts() || !n.reached(o.due) || !g.couldRun() {
		return
	}
	if o.began = cmp.Or(o.began, n.now); (g.standby.isCold() || !g.standsBy()) && n.now < o.began+longestWarmUp {
		o.due = n.now + firstWait
		n.reached(o.due)
		return
	}
	if o.tries > 0 { // the first wait keeps two seats from standing at once
		g.loseLeader(ailing) // the leader may have no more to say, and then the election must be tried again
		g.campaign()
	}
	wait := backoff(firstWait, longestWait, o.tries/2)
	o.due, o.tries = n.now+wait+n.cfg.Rand.Int64N(wait), o.tries+1
	n.reached(o.due)
}
