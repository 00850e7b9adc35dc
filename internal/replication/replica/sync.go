package replica

import (
	"errors"

	"rookery/internal/failpoint"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
)

// chainSync is the syncing of a chain. That may take long, and the Node has entries to see to meanwhile.
type chainSync struct{ done bool }

func (c *chainSync) isDone() bool { return c != nil && c.done }

// syncChain makes a chain and its name durable, if the store syncs at all.
func (n *Node) syncChain(s *wal.Store, chain uint64) *chainSync {
	c := &chainSync{done: !s.Syncs() || failpoint.On(failpoint.SkipCheckpointSync)}
	if c.done {
		return c
	}
	file, disk := s.OpenChain(chain), n.realDisk()
	n.cfg.Host.Background(func() error { return errors.Join(file.Sync(), file.Close(), disk.Sync()) }, func(err error) {
		if n.groups == nil {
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
