package proc

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/riscv"
	"rookery/internal/riscv/trace"
)

func init() { codec.Register((*diary)(nil), relay{}) }

// A diary holds a job's events until there are diaryLength of them, or for diaryTime.
const (
	diaryLength = 512
	diaryTime   = 20 * node.Millisecond
	// A guest decides how long the texts and tables are. Each bytesOfAnEvent of them count as one more event, which
	// keeps a batch within one message, and bounds what waits for a receipt.
	bytesOfAnEvent, bytesOfAFootprint, bytesOfAMessage = 512, 2048, 16
	// mostTables bounds how many tables of symbols it remembers having sent.
	mostTables = 64
	// mutableTime is how often the counts of code that can change are sent.
	mutableTime = 2 * node.Second
	// countsInEvent is how many counts stand for one event, in what waits for a receipt.
	countsInEvent = 32
)

// A diary is the events of one job on one kernel that its client has not been sent. It is also the
// Request that sends them in time.
type diary struct {
	anchor node.ID
	client machine.Peer
	batch  event.Batch
	bytes  int   // of its texts, paths and tables
	due    int64 // zero if no task waits for it
	tables []uint64

	// Counts of instructions are kept for longer than events, since they grow far more slowly than they are added to.
	// Those of immutable files wait for the job's end. The client keeps the symbols of other files only for a while, so their
	// counts are sent when a thread ends or leaves, and at mutableDue.
	immutableCode, mutableCode blockCounts
	mutableDue                 int64

	holders   pageHolders
	predictor *trace.Predictor // for samples

	// unreceipted is how much has been sent since it last asked for a receipt, and owed how many it lacks.
	unreceipted, owed int
	heldUp            node.Queue
}

func (t *Thread) diary() *diary {
	p := t.Process
	if p.Account.diary == nil {
		p.Account.diary = &diary{anchor: p.Job.Home, client: t.Observer}
	}
	return p.Account.diary
}

// Record tells the client of an observed thread of an event that ends now.
func (t *Thread) Record(e event.Event) {
	if t.Observer == 0 {
		return
	}
	n, d := t.Task.Node, t.diary()
	e.Kernel, e.PID, e.TID, e.Instructions = uint16(n.ID), t.Process.PID, t.TID, t.Ticks
	e.Began, e.Ended = cmp.Or(e.Began, n.Now()), n.Now()
	e.Allowed = t.allowed(n)
	if s := t.Stride; s != nil {
		faults := max(t.charged.Faults+t.Mem.Faults, s.faults)
		e.Faults, s.faults = faults-s.faults, faults
		e.Fetches, t.Mem.Fetches = t.Mem.Fetches, 0
		e.Program, s.started = s.started, ""
		t.noteCopies()
		s.sharing.tell(&e)
		e.Polled, s.polls.told = s.polls.all-s.polls.told, s.polls.all
		e.Messages = t.Task.Trail.Take()
	}
	d.batch.Events = append(d.batch.Events, e)
	d.bytes += len(e.Program) + len(e.Footprints)*bytesOfAFootprint + len(e.Messages)*bytesOfAMessage
	for _, text := range e.Texts {
		d.bytes += len(text)
	}
	if e.Kind == event.End || e.Kind == event.Leave {
		d.sendCounts(n, &d.mutableCode)
	}
	t.tendDiary()
}

// RunObserved is Core.RunWithVectors for an observed thread. It may stop before the budget is used up.
func (t *Thread) RunObserved(budget uint64) (executed uint64, trap riscv.Trap) {
	if t.Stride != nil {
		budget = min(budget, max(t.strideLeft(), 1))
		t.Process.Space.CountFetches()
		if t.Stride.trails && t.Task.Trail == nil {
			t.Task.Trail = new(node.Trail)
		}
	}
	core, view := t.Task.Node.Core, t.Process.Space.View()
	touched, traces := t.watchPages(), t.traceIfDue(&budget)
	if s := t.Stride; s != nil && (touched != nil || s.sharing.footprints.inWindow) {
		budget = min(budget, max(s.sharing.footprints.due, t.Ticks+1)-t.Ticks)
	}
	if t.Profiler == nil && touched == nil {
		return core.RunWithVectors(view, &t.Registers, t.Vectors, budget)
	}
	return core.Count(view, &t.Registers, t.Vectors, budget, riscv.Observer{Executed: t.CountBlocks, Touched: touched, Traces: traces})
}

// RanObserved follows that, once the clock has moved on. It acts only at the end of a quantum or a window, since it may
// be chance that the core has stopped anywhere else.
func (t *Thread) RanObserved() {
	if t.Stride == nil {
		return
	}
	if f := &t.Stride.sharing.footprints; f.windowIsOver(t.Ticks) {
		if t.Stride.polls.all-f.polled > windowTicks/2 {
			f.forgetWindow(t.Ticks)
		} else {
			t.sampleMutexes()
			f.notePose(t.Pose())
		}
		f.closeWindow(t.Ticks)
	}
	if t.advanceSample(); t.strideLeft() == 0 {
		t.Attention = true
	}
}

// StoppedObserved follows that, if the thread has stopped where every execution does: at a trap, or for something that is due.
func (t *Thread) StoppedObserved() {
	n, d := t.Task.Node, t.diary()
	d.holders.trim()
	if t.notePoll(); len(d.batch.Samples) > 0 {
		t.tendDiary()
	}
	if d.immutableCode.isFull() {
		d.sendCounts(n, &d.immutableCode)
	}
	if d.mutableCode.isFull() || n.Now() >= d.mutableDue {
		d.sendCounts(n, &d.mutableCode)
		d.mutableDue = n.Now() + mutableTime
	}
	t.Attention = t.Attention || t.Profiler.hasUnnamed() || d.owed >= mostOwed
}

// tendDiary sends what the thread has added to the diary, or sees that it will be sent.
func (t *Thread) tendDiary() {
	n, d := t.Task.Node, t.diary()
	if d.length() >= diaryLength {
		d.send(n)
	} else if d.due == 0 && d.length() > 0 {
		d.due = n.Now() + diaryTime
		n.Spawn(d)
	}
	t.Attention = t.Attention || d.owed >= mostOwed
}

func (d *diary) length() int {
	return len(d.batch.Events) + len(d.batch.Namings) + len(d.batch.Tables) + d.bytes/bytesOfAnEvent
}

// sendTable does so at once, since a table may be large.
func (d *diary) sendTable(n *node.Node, table event.SymbolTable) {
	d.tables = append(d.tables[max(0, len(d.tables)+1-mostTables):], table.ID)
	d.batch.Tables = append(d.batch.Tables, table)
	d.bytes += len(table.Sections) + len(table.Table) + len(table.Names)
	d.send(n)
}

func (t *Thread) allowed(n *node.Node) event.Kernels {
	if t.Needs == 0 && (t.Affinity == nil || len(t.Affinity) == n.Kernels()) {
		return ""
	}
	bits := make([]byte, (n.Kernels()+7)/8)
	for id := range n.Kernels() {
		if t.MayRunOn(n, node.ID(id)) {
			bits[id/8] |= 1 << (id % 8)
		}
	}
	return event.Kernels(bits)
}

func (d *diary) Serve(t *node.Task) (any, error) {
	if t.Node.Now() < d.due {
		return nil, t.WakeAt(d.due)
	}
	d.due = 0
	d.send(t.Node)
	return nil, nil
}

// sendAll is for the job's end. The diary may be nil.
func (d *diary) sendAll(n *node.Node) {
	if d != nil {
		d.send(n)
		d.sendCounts(n, &d.mutableCode)
		d.sendCounts(n, &d.immutableCode)
	}
}

// send sends all but the counts.
func (d *diary) send(n *node.Node) {
	if d.length() > 0 {
		d.relay(n, d.batch, d.length())
		d.batch, d.bytes = event.Batch{}, 0
	}
}

// sendCounts sends counts, and empties them.
func (d *diary) sendCounts(n *node.Node, c *blockCounts) {
	if len(c.blocks) == 0 {
		return
	}
	counts, mix := c.decode()
	for some := range slices.Chunk(counts, countsInBatch) {
		d.relay(n, event.Batch{Places: c.places, Counts: some, Mix: mix}, len(c.places)+len(some)/countsInEvent)
		mix = nil
	}
	*c = blockCounts{}
}

// relay sends a batch that counts as so many events.
func (d *diary) relay(n *node.Node, batch event.Batch, events int) {
	n.Tell(d.anchor, relay{Client: d.client, Batch: batch})
	d.unreceipted += events
	if d.unreceipted >= receiptEvery {
		d.unreceipted, d.owed = 0, d.owed+1
		n.Spawn(&receipt{diary: d})
	}
}

// relay takes events to the anchor, the only kernel that can reach the client.
type relay struct {
	node.Uncounted
	Client machine.Peer
	Batch  event.Batch
}

func (r relay) Deliver(n *node.Node, _ node.ID) { n.TellClient(r.Client, r.Batch) }
