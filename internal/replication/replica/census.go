package replica

import (
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/machine"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
)

// A FileCensus shows all that a Node's kernels can still know, and then makes sure that nothing earlier is ever replayed. So a file that it
// shows no trace of is not needed any more. Whoever takes it does each step on all Nodes before the next on any:
//
//	Save, until Saved; then Checkpoints; until HasCheckpoints; Save again, until Saved; until HasCheckpoints; ForgetEntries.
//
// A message that is in neither end's first checkpoint is taken before the second, and is heard then. A copy of a disk that lacks the first
// checkpoint ends before the second, so it wins no recovery, and no seat has the entries that would continue it. spec/census is the model.
//
// Whoever frees nothing needs no new checkpoint: Checkpoints and Entries on all Nodes, and then Saved, show at least all that is known.
type FileCensus struct {
	n       *Node
	leaders map[*leader]uint64 // with the least index of the checkpoint that is wanted
}

// A Listener is shown a message that comes from a peer or goes to it. The payload is valid only during the call.
type Listener func(peer machine.Peer, payload []byte)

// BeginFileCensus has each message shown that the Node's kernels take, until End.
func (n *Node) BeginFileCensus(hear Listener) (*FileCensus, error) {
	if s := n.Status(); s.State != Up {
		return nil, fmt.Errorf("it is %s", s.State)
	}
	c := &FileCensus{n, map[*leader]uint64{}}
	for _, g := range n.groups {
		if g.lead != nil && g.lead.listener != nil {
			return nil, errors.New("another census is under way")
		} else if g.lead != nil {
			c.leaders[g.lead] = 0
		}
	}
	for l := range c.leaders {
		l.listener = hear
	}
	return c, nil
}

// End may come at any step.
func (c *FileCensus) End() {
	for l := range c.leaders {
		l.listener = nil
	}
}

// Save asks for a checkpoint of each kernel that comes after all its entries so far.
func (c *FileCensus) Save() {
	for l := range c.leaders {
		c.leaders[l] = l.g.store.Log.LastIndex() + 1
	}
}

// Saved returns the index of each kernel's checkpoint. Until all have been taken it returns nil, and must be called again.
func (c *FileCensus) Saved() (map[int]uint64, error) {
	indexes := map[int]uint64{}
	for l, least := range c.leaders {
		switch g := l.g; {
		case g.lead != l || l.halted != "" || c.n.failure != nil:
			return nil, fmt.Errorf("kernel %d has stopped running there", g.kernel)
		case g.store.Log.Base.Index >= least:
			indexes[g.kernel] = g.store.Log.Base.Index
		case l.saver.isHopeless():
			return nil, fmt.Errorf("the disk has no room to save kernel %d, whose processes are too large", g.kernel)
		case l.saver.saving == nil:
			l.saver.wanted = true
		}
	}
	if len(indexes) < len(c.leaders) {
		return nil, nil
	}
	return indexes, nil
}

// An OpenCheckpoint may be used by any goroutine.
type OpenCheckpoint struct {
	checkpoint snapshot.Checkpoint
	chain      diskio.File
}

// Checkpoints opens the latest, which are those that Saved has just told of. The caller closes what it returns, even with an error.
func (c *FileCensus) Checkpoints() (all []OpenCheckpoint, err error) {
	defer diskio.Catch(&err)
	for l := range c.leaders {
		if base := l.g.store.Log.Base; base.Size > 0 {
			all = append(all, OpenCheckpoint{base, l.g.store.OpenChain(base.Chain)})
		}
	}
	return all, nil
}

// Entries returns a function that shows the messages which the kernels have taken since those checkpoints. Any goroutine may call it.
func (c *FileCensus) Entries() (show func(hear Listener)) {
	var entries []*pb.Entry
	for l := range c.leaders {
		entries = slices.Concat(entries, l.g.store.Log.Since(l.g.store.Log.Base.Index))
	}
	return func(hear Listener) {
		for _, e := range slices.DeleteFunc(entries, func(e *pb.Entry) bool { return !isWindow(e) }) {
			for _, in := range windowOf(e).inputs {
				if in.kind == inputMessage {
					hear(in.from, in.payload)
				}
			}
		}
	}
}

// Show shows all the bytes that the machine has saved, and the messages that it had yet to deliver.
func (o OpenCheckpoint) Show(see func([]byte), hear Listener) error {
	var saved ledger
	if err := snapshot.ReadPart(o.chain, o.checkpoint.Ledger, o.checkpoint.Size, &saved); err != nil {
		return err
	}
	for _, line := range saved.lines {
		for _, payload := range line.queue {
			hear(line.peer, payload)
		}
	}
	return o.checkpoint.Show(o.chain, see)
}

// Close closes its chain.
func (o OpenCheckpoint) Close() { o.chain.Close() }

// HasCheckpoints reports whether each seat here begins at its kernel's index or later, and would after a loss of power.
func (c *FileCensus) HasCheckpoints(indexes map[int]uint64) bool {
	for _, g := range c.n.groups {
		if s := g.store; s.Log.Base.Index < indexes[g.kernel] || s.OwesSync() || s.Old != nil || !g.isAtRest() {
			return false
		}
	}
	return c.n.failure == nil && !c.n.gate.HasCopies()
}

// ForgetEntries drops those that the seats keep in memory for a backup that is just behind their checkpoints.
func (c *FileCensus) ForgetEntries() {
	for _, g := range c.n.groups {
		g.store.Log.DropMargin()
	}
}
