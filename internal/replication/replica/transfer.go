package replica

import pb "go.etcd.io/raft/v3/raftpb"

// A leader gives its kernel to another seat by asking that seat to call an election, so no safety rests on a transfer. There are four
// reasons for one: the kernel's own instance is back (handback.go), this disk is too full (refuge.go), another seat has less to
// replay (successor.go), or this host has too little memory (memory.go). Those files choose the seat and the time.
//
// For the first two the kernel is running, so the leader must stop proposing until the seat has caught up: that is a transfer.
// For the last two the log is not growing, and the leader only makes offers to seats that hold all of it.

// A transfer is the handing over of a running kernel. It is zero while there is none.
type transfer struct {
	to              *backup
	askAt, giveUpAt int64
}

// underWay reports whether the leader must propose nothing.
func (x *transfer) underWay() bool { return x.to != nil }

// begin stops the proposals, and hastens the rest of the log to the backups.
func (x *transfer) begin(t *tracker, to *backup, timeout int64) {
	*x = transfer{to: to, giveUpAt: t.n.now + t.n.stretch(timeout)}
	t.rush, t.n.again = true, true
}

// ask has the seat call an election once it holds the whole log, and reports whether it did so now.
func (x *transfer) ask(t *tracker) bool {
	if x.to.match != t.g.store.Log.LastIndex() || !t.n.reached(x.askAt) {
		return false
	}
	t.askToLead(x.to)
	x.askAt = x.giveUpAt
	return true
}

// abandon lets the leader propose again.
func (x *transfer) abandon(t *tracker) {
	*x = transfer{}
	t.heartbeat() // the seat may have stood unheard, and then ignores this term until it is asked for its own
	t.n.again = true
}

// offerDue reports whether it is time to look for a seat to make an offer to. If so, the next time is an interval later.
func (t *tracker) offerDue(interval int64) bool {
	if len(t.g.members.outgoing) > 0 || !t.n.reached(t.yieldAt) {
		return false
	}
	t.yieldAt = t.n.now + t.n.stretch(interval)
	return true
}

// couldLead reports whether a backup could win an election now.
func (t *tracker) couldLead(b *backup) bool {
	return b.match == t.g.store.Log.LastIndex() && t.g.members.votes(b.id)
}

// askToLead has a backup call an election. It takes no notice if its host has no room for the kernel.
func (t *tracker) askToLead(b *backup) {
	t.g.sendRaft(raftMessage{kind: pb.MsgTimeoutNow, to: b.id, from: t.g.id, term: t.term})
}
