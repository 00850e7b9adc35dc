package job

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*claimWait)(nil)) }

// A claim is one message.Claim. Its position is among the marks, since the client may be lost before it has answered.
// spec/rivals is the model.
//
// Invariant: unless the job hurries (pace.go), or has lost a client that was its sole reader (stranded.go), a read of a pipe returns only bytes that the client has itself removed from it.
type claim struct {
	position int64
	// recall is put off until the answer has told whose the bytes are.
	recall *message.RecallInput
}

// claimWait is the state of a read that waits for the client.
type claimWait struct{ grace grace }

// claim returns how many of the next size bytes a read may take.
func (in *input) claim(t *node.Task, c *caps.Call, size int) (int, error) {
	n, l := t.Node, &in.ahead
	w, waited := c.State.(*claimWait)
	withheld := in.isWithheld()
	if !withheld && (!in.looksAhead() || in.client == 0 || !waited && in.pace.hurries(n)) {
		return size, nil
	}
	if c.Tentative == caps.MovedToStream { // which is sure to have room for so much, and the host's pipe takes nothing back
		size = min(size, abi.PIPE_BUF)
	}
	if owned := l.reported() - in.taken; !withheld && l.claim == nil && (owned >= int64(size) || waited && owned > 0) {
		return int(min(owned, int64(size))), nil
	}
	if !waited {
		w = new(claimWait)
		c.State = w
	}
	if w.grace.isSpent(t) {
		return 0, abi.ERESTARTNOINTR
	}
	if withheld {
		in.job.wantClient()
	} else if l.claim == nil {
		in.report(n, math.MaxInt)
		l.claim = &claim{position: in.taken + int64(size)}
		l.marks = append(l.marks, in.markAt(l.claim.position))
		n.TellClient(in.client, message.Claim{Position: l.claim.position})
	}
	in.activity.Report(t, 0)
	return 0, node.ErrWait
}

// claimed drops an answer that was not asked for.
func (in *input) claimed(n *node.Node, m message.Claimed) {
	l, asked := &in.ahead, in.ahead.claim
	if asked == nil || asked.position != m.Position {
		return
	}
	l.claim = nil
	in.pace.answered(n, m.Alone && m.Rivals == in.pace.rivals)
	if m.Granted {
		in.consumed(n, m.Position)
	} else if len(l.marks) > 1 && l.reported() == m.Position {
		l.marks = l.marks[:len(l.marks)-1]
	}
	if asked.recall != nil {
		in.recall(n, *asked.recall)
	}
	in.activity.Wake()
}
