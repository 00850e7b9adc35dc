package caps

import (
	"rookery/internal/kernel/node"
)

// A commit costs as much as some 30 KiB that it carries. So a long stream goes to a distant reader in batches: a read that has caught up
// with the writer waits for a batch, and an advance (advance.go) grows and is reported by batches. journal/pipelines.md has the
// reasons, and spec/advances the model.
//
// Invariant: a read waits for a batch only while the writer's kernel has been at work since the last write, and for gatherTime at most.
// So it needs no guest's help to end, and a reply that somebody waits for leaves as soon as its writer rests.

const (
	// gatherTime runs from the last batch. It is what each stage adds to the time that a pipeline takes to fill.
	gatherTime = 3 * node.Millisecond
	// A stream has room for so many batches: one each that is being written, sent, read and reported.
	batchesInFlight = 4
)

// batching is what the keeper of a Flow knows for this.
type batching struct {
	// width is how much the stream may hold, or zero unless it is long.
	width int
	// due is when the next batch goes, however small. rests is the kernel's count at the last write.
	due   int64
	rests uint64
}

// rests counts the times that a kernel has had nothing to run.
type rests struct {
	count   uint64
	waiters node.Queue
}

// Idle is called when no thread wants the core.
func Idle(n *node.Node) {
	r := &part.Of(n).rests
	r.count++
	r.waiters.WakeAll()
}

// Width is what SetWidth was last told.
func (r *ReadAhead) Width() int { return r.batching.width }

// SetWidth says that the stream is long, and may hold so many bytes. Zero takes that back.
func (r *ReadAhead) SetWidth(bytes int) { r.batching.width = bytes }

// HasDistantReader reports whether another kernel has read the stream here.
func (r *ReadAhead) HasDistantReader() bool { return r.reader != Cap{} }

// Leave forgets all that is of this kernel. The stream is Settled.
func (r *ReadAhead) Leave() { *r = ReadAhead{batching: batching{width: r.Width()}} }

func (r *ReadAhead) batch() int { return max(leastBatch, r.Width()/batchesInFlight) }

// Gather goes before a read that may block takes any of so many bytes. It returns ErrWait while more are likely to join them.
// The caller has t woken by each write, and by the last writer's end.
func (r *ReadAhead) Gather(t *node.Task, held, size int) error {
	n, b := t.Node, &r.batching
	if b.width == 0 || t.From == n.ID {
		return nil
	}
	if rests := &part.Of(n).rests; held < r.batch() && b.rests == rests.count && n.Now() < b.due && !t.Interrupted() {
		_ = rests.waiters.Wait(t)
		return t.WakeAt(b.due)
	}
	if size >= held { // or else the next read is for the rest of this batch
		b.due = n.Now() + gatherTime
	}
	return nil
}

// worthSending returns how much of the front an advance had best reach to. What does not fill a read would only be sent again.
func (r *ReadAhead) worthSending(front []byte) int {
	if r.Width() == 0 {
		return min(len(front), MaxTransfer)
	}
	return len(front) - (len(front)-r.out.sent)%max(r.out.readSize, 1)
}

func (d *Description) isLongStream() bool {
	stream, ok := d.File().(Stream)
	return ok && stream.ReadAhead().Width() > 0
}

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
	return ok && !stream.ReadAhead().HasDistantReader()
}
