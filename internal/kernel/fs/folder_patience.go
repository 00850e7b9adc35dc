package fs

import (
	"slices"

	"rookery/internal/kernel/node"
)

// Only a server can say that a job has won a name, or that the host's disk has its bytes. spec/leases is the model.
//
// Invariant: such a call returns without a server's word only if its client was the server, or none has come back in time,
// or if it is interrupted when it can no longer be taken back.

// stallPatience is how long a job waits for a server that may never come. One that was killed is back by then.
const stallPatience = 10 * node.Second

// expectsServer reports whether a folder that is not reachable is worth waiting for. It has the task woken when that ends by itself.
func (f *folder) expectsServer(t *node.Task) bool {
	switch {
	case f.mounts == 0 || !f.lingers:
		return false
	case f.journal.stalled:
		return !f.journal.isStuck(t)
	}
	return isPatient(t, f.leftAt)
}

// isStuck reports whether the journal has been stalled for too long, and has the task woken when it will have been.
func (j *journal) isStuck(t *node.Task) bool { return j.stalled && !isPatient(t, j.stalledAt) }

func isPatient(t *node.Task, since int64) bool {
	if t.Node.Now() >= since+stallPatience {
		return false
	}
	_ = t.WakeAt(since + stallPatience)
	return true
}

// stopAwaiting has a change happen on the chip, if no server has it and none is to be waited for.
func (c *nameChange) stopAwaiting(t *node.Task, f *folder) {
	j := &f.journal
	if f.reachable() || c.number <= j.sent || f.expectsServer(t) && !t.Interrupted() {
		return
	}
	c.done, j.changes.Get(c.number).message.Awaited = true, false
	j.awaiting = slices.DeleteFunc(j.awaiting, func(other *nameChange) bool { return other == c })
}

// SyncForGuest is SyncFolders, to Durable, for a guest's call. It can be interrupted.
func SyncForGuest(t *node.Task, round *node.Round, volumes []Volume) error {
	TellOpenFiles(t.Node)
	for _, v := range volumes[round.Len():] {
		round.Ask(t, v.Anchor, &syncFolder{Volume: v, Depth: Durable, ForGuest: true})
	}
	if err := round.Wait(); err != nil {
		return err
	}
	return firstError(round)
}
