package caps

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A reader on another kernel that takes turns with a writer is often a little late: its data is at the home before its
// read is. The home then lends the data to the reader's kernel unasked, where the next read finds it, or is answered by
// it if the two cross. A reader that polls first is lent the data with the answer to its poll.
// journal/the-hop.md has the reasons, and spec/readahead the model.
//
// Invariant: a loan is all that the stream holds, and the bytes stay in the stream until the home hears how many were
// read. Meanwhile whatever could tell the difference recalls the loan and waits: a read, a write, a poll, a close.
// So the stream stands still, and the borrower's read may take effect at any moment of the loan.
//
// Invariant: nothing is lent through a capability while its kernel relays a borrowingRead for it (lodge.go). The borrower takes a
// loan for the answer to such a read, so the loan must either cross that read, or come behind its answer.
//
// Only a root is lent to, so no revoke has a loan to recall. A read that asks for a hold is never served from one.

func init() { codec.Register((*borrowingRead)(nil), streamLoan{}, recallLoan{}, returnLoan{}) }

const (
	// A stream lends once so many writes running were each read whole, through one capability on one kernel, before the next.
	// The number doubles with each recall, up to mostDoublings times.
	leastTurns    = 4
	mostDoublings = 10
)

// A Stream is a File whose reads can be served ahead. It calls the methods of its ReadAhead.
type Stream interface {
	ReadAhead() *ReadAhead
	// Lendable returns all that the stream holds, if a read would get just that and it leaves room to write. Otherwise it returns nil.
	Lendable() []byte
	// Skip drops bytes from the front, as a read of them would.
	Skip(n *node.Node, count int)
}

// ReadAhead is what the home of a Stream knows of its reader. Its zero value is ready for use.
type ReadAhead struct {
	reader Cap
	kernel node.ID
	// These say that the reader has read since the last write, and that anybody has polled.
	answered, polled bool
	turns, doublings int
	client           client

	lent     int // bytes
	out      outflow
	recalled bool
	waiters  node.Queue
}

// Settle returns ErrWait while bytes are lent or sent in advance, and recalls them. Like a wait for a grant, it ends without
// any guest's help, so even a call that must not block waits.
func (r *ReadAhead) Settle(t *node.Task) error {
	if r.Settled() {
		return nil
	}
	r.recall(t.Node)
	return r.waiters.Wait(t)
}

func (r *ReadAhead) recall(n *node.Node) {
	switch {
	case r.recalled:
	case r.out.open:
		n.Tell(r.kernel, recallAdvance{r.reader})
	default:
		n.Tell(r.kernel, recallLoan{r.reader})
	}
	r.recalled = true
}

// Settled reports whether no other kernel has any of the stream's bytes.
func (r *ReadAhead) Settled() bool { return r.lent == 0 && !r.out.open }

// Lending reports whether any stream of this kernel has bytes on loan.
func Lending(n *node.Node) bool { return len(part.Of(n).lenders) > 0 }

// Settle is that of the Stream that a capability opens, if it is one. It goes before a Poll that must be exact.
func Settle(t *node.Task, c Cap) error {
	d, err := Find(t.Node, c)
	if err != nil {
		return nil
	}
	return d.Settle(t)
}

// Settle is that of its File, if that is a Stream.
func (d *Description) Settle(t *node.Task) error {
	stream, ok := d.File().(Stream)
	if !ok {
		return nil
	}
	err := stream.ReadAhead().Settle(t)
	if duplex, ok := stream.(Duplex); ok {
		if out := duplex.Outgoing(t.Node); out != nil && out.out.open {
			return out.Settle(t)
		}
	}
	return err
}

// Poll is for a Poller, which cannot wait. It reports whether bytes are lent, and then has t woken when they are no more.
func (r *ReadAhead) Poll(t *node.Task) bool {
	r.polled, r.out.leftovers = true, 0
	return r.Settle(t) != nil
}

// PollForRoom is Poll for a writer, to whom a loan makes no difference.
func (r *ReadAhead) PollForRoom(t *node.Task) {
	if r.out.leftovers = 0; r.out.open {
		_ = r.Settle(t)
	}
}

// Wrote follows each write, and is told whether the stream was empty before.
func (r *ReadAhead) Wrote(n *node.Node, wasEmpty bool) {
	if r.turns++; !r.answered || !wasEmpty {
		r.turns = 0
	}
	// A poll would only recall the loan. If it is the reader's, the bytes go with its answer.
	if !r.polled {
		if wasEmpty {
			r.lendReply(n)
		}
		r.lend(n)
	}
	r.answered, r.polled = false, false
	r.extendAdvance(n)
}

// ReadyFor says that a poll through a capability is about to tell another kernel that there is something to read.
func ReadyFor(n *node.Node, c Cap, kernel node.ID) {
	d, err := Find(n, c)
	if err != nil {
		return
	}
	if stream, ok := d.File().(Stream); ok && stream.ReadAhead().reader == c && stream.ReadAhead().kernel == kernel {
		stream.ReadAhead().lend(n)
	}
}

func (r *ReadAhead) lend(n *node.Node) {
	if r.turns >= leastTurns<<r.doublings && r.Settled() && n.Switches.Use(tuning.StreamLoans) {
		r.lendAll(n)
	}
}

func (r *ReadAhead) lendAll(n *node.Node) {
	d, err := Find(n, r.reader)
	if err != nil || len(d.calls) > 0 || d.object.party.due() { // a read that is waiting here is answered as usual
		return
	}
	if part.Of(n).relaying[r.reader] > 0 && !failpoint.On(failpoint.LendWhileRelaying) {
		return
	}
	stream := d.File().(Stream)
	if bytes := stream.Lendable(); len(bytes) > 0 && len(bytes) <= abi.PIPE_BUF {
		r.lent, part.Of(n).lenders[r.reader] = len(bytes), stream
		n.Tell(r.kernel, streamLoan{r.reader, bytes})
	}
}

func (r *ReadAhead) noteReader(reader Cap, kernel node.ID, size int) {
	if r.reader != reader || r.kernel != kernel {
		r.reader, r.kernel, r.turns, r.out.leftovers = reader, kernel, 0, 0
	}
	r.out.readSize = size
}

// endLoan takes in that a read of up to size bytes was served from a loan.
func endLoan(n *node.Node, reader Cap, size int) {
	lenders := part.Of(n).lenders
	stream := lenders[reader]
	delete(lenders, reader)
	r := stream.ReadAhead()
	if size > 0 {
		stream.Skip(n, min(size, r.lent))
	} else {
		r.turns, r.client.replies, r.doublings = 0, 0, min(r.doublings+1, mostDoublings)
	}
	r.answered, r.lent, r.recalled = size > 0, 0, false
	r.waiters.WakeAll()
}

// A borrower is a kernel's side of this, for one capability. It has both a loan and a read that is under way only if that was sent to the wrong kernel.
type borrower struct {
	loan   []byte
	lender node.ID
	read   node.Ask
	asked  node.ID
	size   int
}

// DoRead is DoCap for a Read, which it may serve from a loan or an advance. Once it has returned data, ask must be set to zero.
func DoRead(t *node.Task, ask *node.Ask, c Cap, read *Read) (Data, error) {
	n := t.Node
	if !borrows(n, c, ask.Begun()) {
		return DoCap[Data](t, ask, c, read)
	}
	if in := part.Of(n).inflows[c]; in != nil && !ask.Begun() && read.Size > 0 && !read.At.Explicit {
		if bytes := in.take(t, read); bytes != nil {
			return Data{Bytes: bytes, Held: read.Hold}, nil
		}
	}
	borrowers := part.Of(n).borrowers
	b := borrowers[c]
	if ask.Begun() || read.Size == 0 || read.At.Explicit || read.Hold || b.read.Pending() {
		if b.read.Begun() && !b.read.Pending() {
			b.read = node.Ask{}
			b.keep(n, c)
		}
		return DoCap[Data](t, ask, c, read)
	}
	if b.loan != nil {
		delete(borrowers, c)
		n.TellAtLeisure(b.lender, returnLoan{c, read.Size})
		return Data{Bytes: b.loan[:min(read.Size, len(b.loan))]}, nil
	}
	at := c.Where(n)
	data, err := node.Do[Data](t, ask, at, &borrowingRead{use: use{cap: c, op: read}})
	borrowers[c] = borrower{read: *ask, asked: at, size: read.Size}
	return data, err
}

// borrows reports whether a read through c may have to do with a loan.
func borrows(n *node.Node, c Cap, begun bool) bool {
	return !c.Derived && c.Rights&(MayRead|MayMap) == MayRead && (begun || c.Where(n) != n.ID) && (c.Home != n.ID || c.Roams)
}

// keep stores the borrower, unless it has nothing to remember.
func (b borrower) keep(n *node.Node, c Cap) {
	if borrowers := part.Of(n).borrowers; b.loan != nil || b.read.Begun() {
		borrowers[c] = b
	} else {
		delete(borrowers, c)
	}
}

// A borrowingRead is a Read that any loan which crosses it will answer. A kernel has at most one under way for a capability.
type borrowingRead struct{ use use }

func (b *borrowingRead) Serve(t *node.Task) (any, error) {
	u, n := &b.use, t.Node
	stream := part.Of(n).lenders[u.cap]
	// Had the loan arrived before this read left, the read would have been served there.
	if stream != nil && u.relay == nil && stream.ReadAhead().lent > 0 && stream.ReadAhead().kernel == t.From && !failpoint.On(failpoint.IgnoreCrossedRead) {
		endLoan(n, u.cap, u.op.(*Read).Size)
		return nil, node.ErrPreempted
	}
	wasRelayed := u.relay != nil
	answer, err := u.Serve(t)
	if relaying := part.Of(n).relaying; u.relay != nil && !wasRelayed && err == node.ErrWait {
		relaying[u.cap]++
	} else if wasRelayed && err != node.ErrWait {
		if relaying[u.cap]--; relaying[u.cap] == 0 {
			delete(relaying, u.cap)
		}
	}
	if d, missing := Find(n, u.cap); err == nil && missing == nil && u.relay == nil {
		if stream, ok := d.File().(Stream); ok && stream.ReadAhead().Settled() {
			stream.ReadAhead().noteReader(u.cap, t.From, u.op.(*Read).Size)
			stream.ReadAhead().answered = true
			beginAdvance(t, u.cap)
		}
	}
	return answer, err
}

type streamLoan struct {
	reader Cap
	bytes  []byte
}

func (l streamLoan) Deliver(n *node.Node, from node.ID) {
	if b := part.Of(n).borrowers[l.reader]; b.read.Pending() && b.asked == from {
		b.read.Preempt(n, Data{Bytes: l.bytes[:min(b.size, len(l.bytes))]})
	} else {
		b.loan, b.lender = l.bytes, from
		b.keep(n, l.reader)
	}
}

// recallLoan needs no answer if the loan has been read, since word of that is on its way.
type recallLoan struct{ reader Cap }

func (r recallLoan) Deliver(n *node.Node, from node.ID) {
	if b := part.Of(n).borrowers[r.reader]; b.loan != nil && b.lender == from {
		b.loan = nil
		b.keep(n, r.reader)
		n.Tell(from, returnLoan{reader: r.reader})
	}
}

// returnLoan gives the size of the read that was served from a loan, or 0.
type returnLoan struct {
	reader Cap
	size   int
}

func (r returnLoan) Deliver(n *node.Node, _ node.ID) { endLoan(n, r.reader, r.size) }

// IsLocalStream reports whether a capability opens a stream that is kept here, and is not known to be read elsewhere.
func IsLocalStream(n *node.Node, c Cap) bool {
	if c.Where(n) != n.ID {
		return false
	}
	d, err := Find(n, c)
	if err != nil {
		return false
	}
	stream, ok := d.File().(Stream)
	return ok && stream.ReadAhead().reader == Cap{}
}
