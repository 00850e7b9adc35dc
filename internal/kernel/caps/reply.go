package caps

import (
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A client writes a question to its server's kernel, and then reads the reply from there: two round trips. The server has often
// replied before the first is over. So a kernel remembers who has just written to it, and lends what is then written for that
// thread (readahead.go) to wherever it wrote from. The loan travels with the answer to the write.

const (
	// A reply is lent for replyTime after the question. One for a reader that needs holds must not cross its read, and has promptReply.
	replyTime, promptReply = 100 * node.Millisecond, 500 * node.Microsecond
	mostQuestions          = 64
)

// An Asker is an Operation that may bring a question.
type Asker interface {
	// AskedBy returns the caller's thread id, or 0.
	AskedBy() int32
}

// questions are the latest writes from other kernels.
type questions struct {
	ring [mostQuestions]question
	next int
}

type question struct {
	thread int32
	kernel node.ID
	time   int64
}

// noteQuestion follows an Operation from another kernel.
func noteQuestion(t *node.Task, op Operation) {
	if asker, ok := op.(Asker); ok && asker.AskedBy() != 0 {
		q := &part.Of(t.Node).questions
		q.take(asker.AskedBy())
		q.ring[q.next], q.next = question{asker.AskedBy(), t.From, t.Node.Now()}, (q.next+1)%mostQuestions
	}
}

// take forgets a thread's question, and returns it.
func (q *questions) take(thread int32) (asked question, found bool) {
	for i := range q.ring {
		if q.ring[i].thread == thread {
			asked, q.ring[i] = q.ring[i], question{}
			return asked, true
		}
	}
	return asked, false
}

// A client is the thread that last read a stream.
type client struct {
	thread  int32
	through Cap
	// These say that it needs holds, and that the last write has followed a question of its.
	holds, asked bool
	// replies counts such writes since the last recall.
	replies int
}

// noteClient follows a read that has taken bytes.
func (r *ReadAhead) noteClient(through Cap, read *Read) {
	if through.Derived {
		r.client = client{}
	} else if r.client.thread != read.Caller.TID || r.client.through != through {
		r.client = client{thread: read.Caller.TID, through: through}
	}
	r.client.holds = read.Hold
}

// carriesReplies reports whether a description is of a stream whose last write has followed a question of its reader's.
func (d *Description) carriesReplies() bool {
	if d.object == nil {
		return false
	}
	stream, ok := d.File().(Stream)
	return ok && stream.ReadAhead().client.asked
}

// lendReply follows a write that has found the stream empty.
func (r *ReadAhead) lendReply(n *node.Node) {
	c, within := &r.client, int64(replyTime)
	if c.thread == 0 {
		return
	} else if c.holds {
		within = promptReply
	}
	asked, found := part.Of(n).questions.take(c.thread)
	if c.asked = found; !found || n.Now() > asked.time+within || !r.Settled() {
		return
	}
	if c.replies++; c.replies >= 1<<r.doublings && n.Switches.Use(tuning.ReplyLoans) {
		r.noteReader(c.through, asked.kernel, r.out.readSize)
		r.lendAll(n)
	}
	if c.replies >= leastTurns<<r.doublings && r.doublings > 0 {
		r.doublings--
		c.replies = 1 << r.doublings
	}
}

// OnLoan is how many bytes a read with no hold would be given in this step, from a loan.
func OnLoan(n *node.Node, c Cap) int {
	s := part.Of(n)
	if b := s.borrowers[c]; b.loan != nil && !b.read.Pending() && s.inflows[c] == nil && borrows(n, c, false) {
		return len(b.loan)
	}
	return 0
}
