package replica

import (
	"math"
	"slices"
	"strings"

	"rookery/internal/failpoint"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
	"rookery/internal/tuning"
)

// segmentLogs is the size of a segment of the journal, in units of Config.MaxLog.
const segmentLogs = 4

// heldFrame waits for the journal.
type heldFrame struct {
	to   int
	lane Lane
	size int // of its bytes in Node.heldBytes
	// commit is the journal's that it waits for.
	commit uint64
}

// longestBeside is how long a sync may take beside the loop. The loop then waits for the disk itself, so nothing piles up behind one that hangs.
const longestBeside = 100 * millisecond

// transmit sends a frame as soon as all that has been written to a log is on the disk. It may be for this instance.
func (n *Node) transmit(to int, lane Lane, frame []byte) {
	if j := n.journal; j != nil && (len(n.held) > 0 || !j.HasDone(j.Due())) && !failpoint.On(failpoint.AckBeforeJournal) {
		n.heldBytes = append(n.heldBytes, frame...)
		n.held = append(n.held, heldFrame{to, lane, len(frame), j.Due()})
	} else {
		n.deliver(to, lane, frame)
	}
}

// promisesNothing reports whether a frame may pass those that wait for the journal. A leader's entries and mail do not speak for its
// own disk, unless they go along a path.
func (n *Node) promisesNothing(kind frameKind, kernel int) bool {
	if n.journal == nil || !n.journal.SyncsBeside || kind != frameBatch && kind != frameAppend && kind != frameParcel {
		return false
	}
	g := n.byKernel[kernel]
	return kind == frameBatch || g != nil && g.lead != nil && g.lead.tracker.fans()
}

// releaseHeld lets go of the frames whose commits are done, and reports whether there were any.
func (n *Node) releaseHeld() bool {
	count, end := 0, 0
	for ; count < len(n.held) && n.journal.HasDone(n.held[count].commit); count++ {
		h := n.held[count]
		n.deliver(h.to, h.lane, n.heldBytes[end:end+h.size])
		end += h.size
	}
	if count == 0 {
		return false
	}
	n.held, n.heldBytes = slices.Delete(n.held, 0, count), append(wire.Reuse(n.heldBytes), n.heldBytes[end:]...)
	n.cfg.Host.Flush()
	return true
}

// commitJournal returns when all that the journal was given is on the disk, and reports whether there was anything to do.
func (n *Node) commitJournal() bool {
	j := n.journal
	if j == nil || j.HasDone(j.Due()) && len(n.held) == 0 {
		return false
	}
	n.cfg.Host.Flush()
	diskio.Must(j.Commit())
	n.releaseHeld()
	return true
}

// stepJournal is commitJournal, but waits for no disk where it can sync beside the loop.
func (n *Node) stepJournal() bool {
	j := n.journal
	if j == nil || !j.SyncsBeside || len(n.syncsBegun) > 0 && n.reached(n.syncsBegun[0]+longestBeside) {
		return n.commitJournal()
	}
	if !j.WantsCommit() || len(n.syncsBegun) == wal.MostSyncs || len(n.syncsBegun) > 0 && !n.cfg.Switches.Use(tuning.OverlappingSyncs) {
		return n.releaseHeld()
	}
	if c, began := j.BeginCommit(), n.now; c != nil {
		n.cfg.Switches.Count(tuning.SyncsBeside)
		n.syncsBegun = append(n.syncsBegun, began)
		n.syncBeside(c.Run, func() {
			i := slices.Index(n.syncsBegun, began)
			n.syncsBegun = slices.Delete(n.syncsBegun, i, i+1)
			if c.Finish() {
				n.wakeForChores()
			}
			n.releaseHeld()
		})
	}
	return n.failure == nil // the sync may have been made at once
}

// tidyJournal is called now and then as the journal grows. It writes at most one log anew, so as not to hold up the others.
// The room for that has been claimed, but another program may have taken it. The garbage then stays.
func (n *Node) tidyJournal() {
	const timesASegment, leastPart = 16, 16
	j := n.journal
	if size := j.Last().Size; j.Dirty() || size > 0 && size-n.tidiedAt < j.SegmentSize/timesASegment {
		return
	}
	free := int64(math.MaxInt64)
	if n.cfg.Room != nil {
		free = n.cfg.Room.Free()
	}
	name := j.Tidy(n.cfg.tight(free))
	n.tidiedAt = j.Last().Size
	for _, g := range n.groups {
		if strings.HasPrefix(name, g.store.Prefix) && len(g.store.Kept) == 0 && g.store.LogBytes() < free-n.cfg.LogSpace/leastPart {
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
