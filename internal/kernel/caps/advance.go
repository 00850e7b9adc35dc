package caps

import (
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A reader on another kernel that takes small pieces of a long stream would pay a round trip for each. So the stream's keeper
// sends it the next bytes in advance, and more as they are written. Unlike a loan (readahead.go), that lets writes go on.
// journal/objects-that-follow.md has the reasons, and spec/advances the model.
//
// Invariant: an advance is the front of the stream, and stays in it until the keeper hears that it has been read. It serves only
// a read that it fills, whose result no later write could change. The keeper thus sees too little room at worst, which holds up
// a write that may block until the reader reports. Whatever else could tell the difference recalls the advance and waits.
// A read may hold its part of an advance (hold.go), which then neither serves another read nor ends.

func init() {
	codec.Register(advanced{}, recallAdvance{}, readOfAdvance{}, (*reporter)(nil), releaseAdvance{})
}

const (
	// An advance begins when so many reads running have each left enough for another. The number doubles with each recall.
	leastLeftovers = 2
	// leastBatch is worth a message. The reader reports after mostUnreported, or when it has not read for reportPause.
	leastBatch     = 24 << 10
	mostUnreported = 32 << 10
	reportPause    = 2 * node.Millisecond
)

// A Flow is a Stream that can be sent in advance. Its writers call AwaitRoom.
type Flow interface {
	Stream
	// Front returns those of its first bytes that reads of any sizes would take in turn.
	Front() []byte
}

// A Duplex is a Flow whose writes go to another.
type Duplex interface {
	// Outgoing returns the ReadAhead of that one, or nil.
	Outgoing(n *node.Node) *ReadAhead
}

// An outflow is the keeper's side of an advance.
type outflow struct {
	open                 bool
	sent                 int // bytes that are not known to have been read
	readSize             int // of the reader's last read here
	leftovers, doublings int
}

// AwaitRoom goes before a write, in place of Settle. One that does not fit must know the true room, unless it can wait.
func (r *ReadAhead) AwaitRoom(t *node.Task, fits, blocks bool) error {
	if r.lent == 0 && (fits || blocks && !t.Interrupted() || failpoint.On(failpoint.RefuseBehindAdvance)) {
		return nil
	}
	return r.Settle(t)
}

// Advancing reports whether the stream may have more room than it seems to.
func (r *ReadAhead) Advancing() bool { return r.out.open }

// beginAdvance follows a read through a capability, and the release of its hold, during which a Flow has no front.
func beginAdvance(t *node.Task, c Cap) {
	n := t.Node
	d, err := Find(n, c)
	if err != nil {
		return
	}
	flow, flows := d.File().(Flow)
	if !flows {
		return
	}
	r, front := flow.ReadAhead(), flow.Front()
	if r.reader != c || r.kernel != t.From || !r.Settled() || len(front) < r.out.readSize {
		return
	}
	if r.out.leftovers++; r.out.leftovers < leastLeftovers<<r.out.doublings || d.object.party.due() || !n.Switches.Use(tuning.Advances) {
		return
	}
	r.out.open, r.out.sent, part.Of(n).lenders[r.reader] = true, min(len(front), MaxTransfer), flow
	n.Tell(r.kernel, advanced{r.reader, front[:r.out.sent], true})
}

// extendAdvance sends what has been written since, if that is enough.
func (r *ReadAhead) extendAdvance(n *node.Node) {
	if !r.out.open || r.recalled {
		return
	}
	front := part.Of(n).lenders[r.reader].(Flow).Front()
	if end := min(len(front), MaxTransfer); end >= r.out.sent+leastBatch {
		n.Tell(r.kernel, advanced{reader: r.reader, bytes: front[r.out.sent:end]})
		r.out.sent = end
	}
}

// readOfAdvance tells the keeper how many more bytes have been read, and whether the rest has been dropped.
type readOfAdvance struct {
	reader Cap
	count  int
	ended  bool
}

func (m readOfAdvance) Deliver(n *node.Node, _ node.ID) {
	lenders := part.Of(n).lenders
	stream := lenders[m.reader]
	r := stream.ReadAhead()
	if r.out.sent -= m.count; m.count > 0 {
		stream.Skip(n, m.count)
	}
	if !m.ended {
		r.extendAdvance(n)
		return
	}
	if r.recalled {
		r.out.leftovers, r.out.doublings = 0, min(r.out.doublings+1, mostDoublings)
	}
	delete(lenders, m.reader)
	r.out.open, r.out.sent, r.recalled = false, 0, false
	r.waiters.WakeAll()
}

// An inflow is the reader's kernel's side of an advance.
type inflow struct {
	reader     Cap
	keeper     node.ID
	bytes      []byte
	unreported int
	lastRead   int64
	reporting  bool // it has a reporter
	bill       Bill

	holder *node.Task
	held   int  // bytes at the front
	ending bool // once those are released
}

// advanced brings the first bytes of an advance, or more of one that the reader may have ended.
type advanced struct {
	reader Cap
	bytes  []byte
	first  bool
}

func (a advanced) Deliver(n *node.Node, from node.ID) {
	inflows := part.Of(n).inflows
	if a.first {
		inflows[a.reader] = &inflow{reader: a.reader, keeper: from}
	}
	in := inflows[a.reader]
	if in == nil || in.keeper != from {
		return
	}
	if in.bytes = append(in.bytes, a.bytes...); !in.bill.Cover(n, len(in.bytes)) {
		in.end(n)
	}
}

// take serves a read, or else ends the advance, so that the keeper need not recall it.
func (in *inflow) take(t *node.Task, read *Read) (data []byte) {
	n, size := t.Node, read.Size
	if failpoint.On(failpoint.ReadShortOfAdvance) && len(in.bytes) > 0 {
		size = min(size, len(in.bytes))
	}
	if size > len(in.bytes) || in.holder != nil {
		in.end(n)
		return nil
	}
	n.Charge(size)
	if data = in.bytes[:size]; read.Hold {
		in.holder, in.held = t, size
	} else {
		in.consume(n, size)
	}
	return data
}

func (in *inflow) consume(n *node.Node, count int) {
	in.bytes = in.bytes[count:]
	if in.unreported, in.lastRead = in.unreported+count, n.Now(); in.unreported >= mostUnreported {
		in.report(n, false)
	} else if !in.reporting {
		in.reporting = true
		n.Spawn(&reporter{in})
	}
}

// releaseAdvance is Release for bytes of an advance, of which the last were not stored.
type releaseAdvance struct {
	in       *inflow
	unstored int
}

func (r releaseAdvance) Serve(t *node.Task) (any, error) {
	in := r.in
	in.holder = nil
	if in.consume(t.Node, in.held-r.unstored); in.ending {
		in.end(t.Node)
	}
	return nil, nil
}

func (in *inflow) report(n *node.Node, ended bool) {
	n.Tell(in.keeper, readOfAdvance{in.reader, in.unreported, ended})
	in.unreported = 0
}

func (in *inflow) end(n *node.Node) {
	if in.ending = true; in.holder != nil {
		return
	}
	in.report(n, true)
	in.bill.Refund(n)
	in.bytes = nil
	delete(part.Of(n).inflows, in.reader)
}

// A reporter sees to it that a writer does not wait for room that a reader has made before it stopped.
type reporter struct{ in *inflow }

func (r *reporter) Serve(t *node.Task) (any, error) {
	in := r.in
	if due := in.lastRead + reportPause; in.unreported > 0 && t.Node.Now() < due {
		return nil, t.WakeAt(due)
	}
	if in.reporting = false; in.unreported > 0 {
		in.report(t.Node, false)
	}
	return nil, nil
}

// recallAdvance needs no answer if the advance has ended, since word of that is on its way.
type recallAdvance struct{ reader Cap }

func (r recallAdvance) Deliver(n *node.Node, from node.ID) {
	if in := part.Of(n).inflows[r.reader]; in != nil && in.keeper == from {
		in.end(n)
	}
}
