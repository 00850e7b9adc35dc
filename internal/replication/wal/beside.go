package wal

import (
	"slices"

	"rookery/internal/replication/diskio"
)

// Where an entry is saved by syncing it, a keeper syncs its journal beside its loop, which goes on writing. So the next sync can begin
// before the last has ended. Commits are numbered, and each sync covers all before its own. See journal/syncs-beside-the-loop.md.
//
// Invariant: only the last segment has records that are not synced. Those after the first that a loss of power tears are never read, and
// nobody has heard of them.

// MostSyncs is how many may be under way at once.
const MostSyncs = 4

// A Commit has been written, and is yet to be synced.
type Commit struct {
	journal *Journal
	number  uint64
	segment *Segment
	// through is the segment's descriptor for this sync alone.
	through      diskio.File
	size, blanks int64
	// rebased are the stores whose old files may go once it has been synced.
	rebased []logEnd
}

// Due is the number of the commit that covers all that the journal has been given.
func (j *Journal) Due() uint64 {
	if j.Dirty() {
		return j.begun + 1
	}
	return j.begun
}

// HasDone reports whether a commit is on the disk.
func (j *Journal) HasDone(commit uint64) bool { return commit <= j.done }

// WantsCommit reports whether BeginCommit has anything to do.
func (j *Journal) WantsCommit() bool { return j.Dirty() || len(j.rebased) > 0 }

// BeginCommit writes what is pending. It returns nil if that needs no sync. Fewer than MostSyncs must be under way.
func (j *Journal) BeginCommit() *Commit {
	if !j.syncWanted && len(j.rebased) == 0 && j.HasDone(j.begun) {
		diskio.Must(j.Commit())
		return nil
	}
	diskio.Must(j.startCommit())
	s := j.Last()
	c := &Commit{journal: j, number: j.begun, segment: s, through: s.File.borrow(), size: s.Size, blanks: s.blanks.written}
	for _, store := range j.rebased {
		c.rebased = append(c.rebased, logEnd{store: store, changes: store.changes})
	}
	j.syncWanted, j.rebased = false, slices.Delete(j.rebased, 0, len(j.rebased))
	j.publishMarks() // only a loss of power takes what is written, and that ends the memos too
	return c
}

// Run waits for the disk. It is for another goroutine.
func (c *Commit) Run() error { return c.segment.File.syncThrough(c.through) }

// Finish follows a Run that has succeeded, and reports whether it has let old files go.
func (c *Commit) Finish() (swept bool) {
	s := c.segment
	s.File.synced, s.blanks.synced = max(s.File.synced, c.size), max(s.blanks.synced, c.blanks)
	c.journal.done = max(c.journal.done, c.number)
	s.File.giveBack(c.through)
	for _, l := range c.rebased {
		l.settle()
	}
	return len(c.rebased) > 0
}

// awaitSyncs returns when all that was written is synced, if any commit is still waiting for that.
func (j *Journal) awaitSyncs() {
	if !j.HasDone(j.begun) {
		diskio.Must(j.Commit())
	}
}

// An unsettled write has left the entries after an index off the disk, until the journal has done a commit.
type unsettled struct{ commit, after uint64 }

// noteUnsettled follows a write of a store's last entries to its journal.
func (s *Store) noteUnsettled(j *Journal) {
	s.unsettled = slices.DeleteFunc(s.unsettled, func(u unsettled) bool { return j.HasDone(u.commit) })
	next, last := unsettled{j.begun + 1, s.Log.LastIndex() - uint64(s.unwritten)}, len(s.unsettled)-1
	if last >= 0 && s.unsettled[last].commit == next.commit {
		s.unsettled[last].after = min(s.unsettled[last].after, next.after)
	} else {
		s.unsettled = append(s.unsettled, next)
	}
}
