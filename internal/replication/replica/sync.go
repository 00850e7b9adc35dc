package replica

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
)

// chainSync is the syncing of a chain. That may take long, and the Node has entries to see to meanwhile.
type chainSync struct{ done bool }

func (c *chainSync) isDone() bool { return c != nil && c.done }

// syncChain makes a chain, the chunks of its last checkpoint and their names durable, if the store syncs at all. It is given the File
// that has written the chain, since only that is sure to hear of a failure. If that is closed meanwhile, nobody wants the chain any more.
func (n *Node) syncChain(s *wal.Store, chain diskio.File, list []machine.Chunk) *chainSync {
	c := &chainSync{done: !s.Syncs() || failpoint.On(failpoint.SkipCheckpointSync)}
	if c.done {
		return c
	}
	disk, chunks := n.realDisk(), s.Chunks()
	n.cfg.Host.Background(func() error { return cmp.Or(chunks.Sync(list...), chain.Sync(), disk.Sync()) }, func(err error) {
		if n.groups == nil || errors.Is(err, fs.ErrClosed) {
			return
		}
		defer n.catch()
		diskio.Must(err)
		c.done = true
		for _, g := range n.groups {
			if g.store == s {
				g.stepAt = 0
			}
		}
	})
	return c
}

// syncLogs syncs beside the loop all that the logs have been given, and then calls done: at once if nothing is unsynced, and never if
// the disk fails. Each store's Synced then says where its log ended at this call. Calls may overlap.
func (n *Node) syncLogs(done func()) {
	n.commitJournal()
	stores := make([]*wal.Store, len(n.groups))
	for i, g := range n.groups {
		stores[i] = g.store
	}
	y := wal.BeginSync(n.journal, stores)
	if !y.HasWork() {
		n.finishSync(y)
		done()
		return
	}
	n.syncBeside(y.Run, func() {
		n.finishSync(y)
		done()
	})
}

// syncBeside calls done when a sync has succeeded, unless the Node has stopped by then.
func (n *Node) syncBeside(sync func() error, done func()) {
	n.cfg.SyncLogs(sync, func(err error) {
		if n.groups == nil {
			return
		}
		defer n.catch()
		diskio.Must(err)
		n.now = n.cfg.Host.Now()
		done()
	})
}

func (n *Node) finishSync(y *wal.Sync) {
	y.Finish()
	n.wakeForChores()
}

// wakeForChores wakes the seats whose chunks a sync has made garbage. Nothing else may happen to them for minutes.
func (n *Node) wakeForChores() {
	for _, g := range n.groups {
		if g.store.Chunks().HasChores() {
			g.stepAt = min(g.stepAt, n.now+removalGap)
			n.reached(n.now + removalGap) // so that the Node steps then
		}
	}
}

// syncAhead keeps what a flush would have to write small, and lets go of the files that a checkpoint has replaced.
func (n *Node) syncAhead() {
	const mostUnsynced = 1 << 20
	owesSync := func(g *group) bool { return g.store.OwesSync() }
	for n.cfg.Mode.Flushes() && !n.syncingAhead && (n.unsyncedBytes() >= mostUnsynced || slices.ContainsFunc(n.groups, owesSync)) {
		n.syncingAhead = true
		n.syncLogs(func() { n.syncingAhead = false })
	}
}

func (n *Node) unsyncedBytes() (bytes int64) {
	if n.journal != nil {
		return n.journal.Unsynced()
	}
	for _, g := range n.groups {
		bytes += g.store.Unsynced()
	}
	return bytes
}
