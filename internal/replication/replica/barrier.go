package replica

import (
	"slices"
	"strings"

	"rookery/internal/failpoint"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// segmentLogs is the size of a segment of the journal, in units of Config.MaxLog.
const segmentLogs = 4

// heldFrame waits for the journal.
type heldFrame struct {
	to   int
	lane Lane
	end  int // of its bytes in Node.heldBytes
}

// transmit sends a frame as soon as all that has been written to a log is on the disk.
func (n *Node) transmit(to int, lane Lane, frame []byte) {
	if n.journal != nil && (len(n.held) > 0 || n.journal.Dirty()) && !failpoint.On(failpoint.AckBeforeJournal) {
		n.heldBytes = append(n.heldBytes, frame...)
		n.held = append(n.held, heldFrame{to, lane, len(n.heldBytes)})
	} else {
		n.dispatch(to, lane, frame)
	}
}

// commitJournal lets go of the frames that are held, and reports whether there was anything to do.
func (n *Node) commitJournal() bool {
	j := n.journal
	if j == nil || !j.Dirty() && len(n.held) == 0 {
		return false
	}
	n.cfg.Host.Flush()
	diskio.Must(j.Commit())
	start := 0
	for _, h := range n.held {
		n.dispatch(h.to, h.lane, n.heldBytes[start:h.end])
		start = h.end
	}
	n.held, n.heldBytes = n.held[:0], wire.Reuse(n.heldBytes)
	n.cfg.Host.Flush()
	return true
}

// tidyJournal is called now and then as the journal grows. It writes at most one log anew, so as not to hold up the others.
func (n *Node) tidyJournal() {
	const timesASegment = 16
	j := n.journal
	if size := j.Last().Size; size > 0 && size-n.tidiedAt < j.SegmentSize/timesASegment {
		return
	}
	name := j.Tidy(n.cfg.Room != nil && n.cfg.tight(n.cfg.Room.Free()))
	n.tidiedAt = j.Last().Size
	for _, g := range n.groups {
		if strings.HasPrefix(name, g.store.Prefix) && len(g.store.Kept) == 0 {
			g.store.Rewrite()
			n.tidiedAt = -j.SegmentSize // there may be more
		}
	}
}

// dropOldSegments removes what earlier processes wrote, now that every log has been written anew: unless some of it is spoilt, and a seat
// has yet to catch up. They go for good, or a reboot could bring back old damage, or the mark of a clean stop.
func (n *Node) dropOldSegments() {
	j := n.journal
	if j.Spoilt() && slices.ContainsFunc(n.groups, func(g *group) bool { return g.store.Doubt != "" }) {
		return
	}
	j.Damaged, j.Unread = false, nil
	n.commitJournal()
	if j.Tidy(false); !n.cfg.First {
		diskio.Must(j.SyncNames())
	}
}
