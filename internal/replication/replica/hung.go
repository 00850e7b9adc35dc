package replica

// A checkpoint is written and synced beside the Node's own goroutine. If the disk hangs there, the kernel stands still while its
// leader answers every probe. So the kernel's own seat then gives up its id, and a backup takes over as after a restart.
//
// It goes by one call that does not return, and not by how long a checkpoint takes. It counts looks and not time, so a process that
// was itself held up blames nothing. A stand-in never gives up: a disk that is slow for all costs a replay, and no more.
const (
	hangLookEvery = second
	// A sync may have gigabytes to write, and counts only while the kernel waits for it.
	hungWriteLooks, hungSyncLooks = 10, 30
)

type hangWatch struct {
	due    int64
	looks  int    // that found the same call under way
	writes uint64 // the Writer's, at the last
}

// diskHangs is called at every step.
func (l *leader) diskHangs() bool {
	h, v := &l.hang, &l.saver
	if v.saving == nil || l.g.seat != 0 || len(l.g.seats) == 1 {
		*h = hangWatch{}
		return false
	}
	if !l.n.reached(max(h.due, v.orderedAt+hangLookEvery)) {
		return false
	}
	writes := v.chain.Writes.Load()
	writing := writes%2 == 1
	if h.looks++; writes != h.writes || !writing && (!v.overfull() || v.syncing.isDone()) {
		h.looks = 0
	}
	h.due, h.writes = l.n.now+hangLookEvery, writes
	l.n.reached(h.due) // so that the Node steps then
	return writing && h.looks >= hungWriteLooks || h.looks >= hungSyncLooks
}
