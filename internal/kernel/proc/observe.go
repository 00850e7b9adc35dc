package proc

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
	"rookery/internal/riscv"
)

func init() { codec.Register((*diary)(nil), relay{}) }

// A diary holds a job's events and samples until there are diaryLength of them, or for diaryTime.
const (
	diaryLength = 512
	diaryTime   = 20 * node.Millisecond
	// A guest decides how long the texts and tables are. Each bytesOfAnEvent of them count as one more event, which
	// keeps a batch within one message, and bounds what waits for a receipt.
	bytesOfAnEvent = 512
	// mostTables bounds how many tables of symbols it remembers having sent.
	mostTables = 64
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
	d.batch.Events = append(d.batch.Events, e)
	for _, text := range e.Texts {
		d.bytes += len(text)
	}
	t.tendDiary()
}

// RunObserved is Core.RunWithVectors for an observed thread. It may stop before the budget is used up.
func (t *Thread) RunObserved(budget uint64) (executed uint64, trap riscv.Trap) {
	if t.Stride != nil {
		budget = min(budget, max(t.strideLeft(), 1))
	}
	return t.runSampled(budget)
}

// RanObserved follows that, once the clock has moved on. It acts only at the end of a quantum or of a burst, since it may
// be chance that the core has stopped anywhere else.
func (t *Thread) RanObserved() {
	if t.Stride != nil && t.strideLeft() == 0 {
		t.Attention = true
	}
	if s := t.Sampler; s != nil && s.left == 0 && s.weight != 0 {
		s.weight, t.Attention = 0, t.Attention || s.naming != nil
		t.tendDiary()
		t.Task.Node.Drain()
	}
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
	return len(d.batch.Events) + len(d.batch.Samples) + len(d.batch.Tables) + d.bytes/bytesOfAnEvent
}

func (d *diary) count(in event.Instruction, weight uint64) {
	if d.batch.Mix == nil {
		d.batch.Mix = event.Mix{}
	}
	d.batch.Mix[in] += weight
}

func (d *diary) sample(place event.Place, offset, weight uint64) {
	b := &d.batch
	index := slices.Index(b.Places, place)
	if index < 0 {
		index, b.Places = len(b.Places), append(b.Places, place)
		d.bytes += len(place.Program) + len(place.Path)
	}
	b.Samples = append(b.Samples, event.Sample{Place: index, Offset: offset, Weight: weight})
}

// sendTable does so at once, since the thread may go on to sample that file on another kernel.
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

func (d *diary) send(n *node.Node) {
	if d == nil || d.length() == 0 {
		return
	}
	n.Tell(d.anchor, relay{Client: d.client, Batch: d.batch})
	d.unreceipted += d.length()
	d.batch, d.bytes = event.Batch{}, 0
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
