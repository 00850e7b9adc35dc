package replica

import "rookery/internal/replication/wire"

// An election goes to a seat that is quick and has a long log, and a recovery to the greatest log. What makes one keeper win for one kernel
// makes it win for all that were lost with it, and it would replay them side by side while the other hosts stood by. But the order of the
// seats is dealt out evenly. So such a winner adds nothing to the log, and asks the first seat that comes to hold it all to lead instead.
// After a recovery that is the kernel's own instance.
//
// Invariant: a kernel is dealt only to an earlier seat, and never by one that was asked to lead. So it comes to rest.
// No safety rests on any of this: the kernel changes hands by an election.

const (
	// mostUndealt is how many kernels a keeper stands in for before it deals any on.
	mostUndealt = 2
	// A seat has dealTime longer than a quorum took to catch up, or up to longestDeal where there is lag, and as long again to be elected.
	dealTime, longestDeal = 300 * millisecond, 1500 * millisecond
	// dealRetry does not grow with the lag: an offer is one small frame, and the kernel stands still meanwhile.
	dealRetry = 100 * millisecond
)

// dealing is a stand-in's search for an earlier seat, before it proposes any window.
type dealing struct {
	underWay bool
	first    int // the earliest seat that it considers
	// These are zero until the term's first entry has committed.
	readyBy, giveUpAt, askAt int64
}

// newDealing is for a stand-in that has just come to lead. warm is the engine that it has begun as a standby, if any.
func newDealing(g *group, warm *Engine) dealing {
	if g.term == wire.FoundingTerm(wire.EpochOf(g.term)) {
		return dealing{underWay: true}
	}
	mustReplay, wasAsked := warm == nil || warm.Replaying(), g.watch.suspicion.evidence == outrun
	crowded := g.n.cfg.Layout.Hosts > 1 && g.n.standsInFor() >= mostUndealt
	return dealing{underWay: g.rankOf(g.seat) > 1 && crowded && mustReplay && !wasAsked, first: 1}
}

// standsInFor counts the kernels of other instances that this one has decided to run.
func (n *Node) standsInFor() (count int) {
	for _, g := range n.groups {
		if g.seat != 0 && g.lead != nil && !g.lead.dealing.underWay {
			count++
		}
	}
	return count
}

// hasAsked reports that another seat may be standing. It would lose if the log grew meanwhile, as it does with a change of members.
func (d *dealing) hasAsked() bool { return d.askAt != 0 }

// step reports whether the search has just ended in vain.
func (d *dealing) step(t *tracker) (ended bool) {
	g, n := t.g, t.n
	if !d.underWay {
		return false
	}
	if d.giveUpAt == 0 {
		if term, _ := g.store.Log.Term(g.commit); term != t.term {
			return false
		}
		patience := min(n.stretch(dealTime), longestDeal)
		d.readyBy, d.giveUpAt = n.now+patience, n.now+2*patience
	}
	heir, awaited := d.heir(t)
	if n.reached(d.giveUpAt) || heir == nil && !awaited {
		*d = dealing{}
		return true
	}
	if heir != nil && n.reached(d.askAt) {
		t.askToLead(heir)
		d.askAt = n.now + dealRetry
		n.reached(d.askAt) // so that the Node steps then
	}
	return false
}

// heir returns the first earlier seat that could lead, and has no more to replay than this one. awaited says that one before it still may.
func (d *dealing) heir(t *tracker) (_ *backup, awaited bool) {
	g := t.g
	for _, b := range t.backups {
		switch {
		case b.seat < d.first || b.seat > g.seat || b.lost || t.ails(b) || t.n.cfg.Layout.vacant(g.kernel, b.seat):
		case t.couldLead(b) && b.checkpoint >= g.store.Log.Base.Index:
			return b, false
		case !t.n.reached(d.readyBy):
			return nil, true
		}
	}
	return nil, false
}
