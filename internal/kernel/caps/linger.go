package caps

import (
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A reader on another kernel that is faster than its writer would be answered for each small write. So in a long stream
// a read that may block waits a little for more, as if it had been scheduled late. That changes no result.
// A wait that ends in silence, or gathers little, may have held up a reply that the writer needs, so each must be earned by many bytes.

const (
	lingerBatch = 32 << 10
	// A wait ends short when nothing has been written for lingerPause, or after longestLinger.
	lingerPause   = node.Millisecond
	longestLinger = 4 * node.Millisecond
	lingerPrice   = 128 << 10
	mostEarned    = 4 * lingerPrice
)

type lingering struct {
	earned         int   // bytes
	since, written int64 // when the wait began, or 0, and when there was last a write in it
	readers        node.Queue
}

// wait returns ErrWait or nil, for a read that has so many bytes before it.
func (l *lingering) wait(t *node.Task, ready int) error {
	if now := t.Node.Now(); ready > 0 && ready < lingerBatch && l.earned >= lingerPrice && !t.Interrupted() && t.Node.Switches.Use(tuning.Lingering) {
		if l.since == 0 {
			l.since, l.written = now, now
		}
		if end := min(l.since+longestLinger, l.written+lingerPause); now < end {
			_ = l.readers.Wait(t)
			return t.WakeAt(end)
		}
		if now >= l.written+lingerPause || ready < lingerBatch/4 {
			l.earned -= lingerPrice
		}
	}
	l.since = 0
	return nil
}

func (l *lingering) noteRead(count int) { l.earned = min(l.earned+count, mostEarned) }

func (l *lingering) noteWrite(n *node.Node) {
	if l.since != 0 {
		l.written = n.Now()
		l.readers.WakeAll()
	}
}
