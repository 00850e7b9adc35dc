package job

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
)

// Invariant: an fsync of an output succeeds only if each byte of that is on the host's disk, by a client's word, or else is on the chip's,
// and stays there for the next client. The chip stands in only where no client has a file, and none is known to have failed.

func init() { codec.Register((*concluding)(nil)) }

// Sync implements fs.Syncer.
func (f *outputFile) Sync(t *node.Task, c *caps.Call) error {
	call := inspectingOf(f, c)
	if f.isOver() && !call.own.isAnswered() {
		return abi.EIO
	}
	if call.syncEnd == 0 {
		err := f.record(t, c, message.Edit{Kind: message.Sync}, nil)
		if err != nil {
			return err
		}
		call.syncEnd = f.out.transcript.logs[f.out.which].end
	}
	switch q := call.own; {
	case q.isAnswered() && q.answer.Failure != 0:
		return q.answer.Failure
	case q.isAnswered() && q.answer.Syncs:
		f.synced, f.refused = max(f.synced, call.syncEnd), false
		return nil
	case q.isAnswered() && f.keepUnsynced():
		return nil
	case q.isAnswered():
		return abi.EINVAL // as on Linux, for a pipe or a terminal
	case !f.hasClient() && !f.refused && f.keepUnsynced():
		return nil
	case call.grace.isSpent(t):
		return abi.ERESTARTNOINTR
	}
	if f.ask(t.Node, 0, 0) {
		call.own = f.question
	}
	if !f.hasClient() {
		f.job.wantClient()
	}
	return f.wait(t)
}

// keepUnsynced has the transcript keep all that a client may have written without saving it. It reports false if that cannot be done.
func (f *outputFile) keepUnsynced() bool {
	log := f.out.transcript.logs[f.out.which]
	if !f.job.start.Lasting || f.job.start.TemporaryChip || log.start > f.synced {
		return false
	}
	log.confirmed = min(log.confirmed, f.synced)
	return true
}

// concluding is the state of a call whose change is in the transcript, and must get further before the call returns.
type concluding struct {
	count int
	end   int64 // of the stream, with the change
	sync  caps.Call
	order orderWait
}

// conclude follows a change, for the sake of O_DSYNC and of those who have the file open by name. The call cannot begin again,
// so it fails if a signal ends its wait for the disk.
func (f *outputFile) conclude(t *node.Task, c *caps.Call, count int) (_ int, err error) {
	syncs := c.Flags&abi.O_DSYNC != 0 && c.Series.Rest == 0
	call, begun := c.State.(*concluding)
	end, shared := f.out.transcript.logs[f.out.which].end, f.alias.opens > 0 || t.Node.Now() < f.sharedUntil
	if !begun && !syncs && !shared {
		f.returned = end
		return count, nil
	} else if !begun {
		call = &concluding{count: count, end: end}
		c.State = call
	}
	defer func() {
		if err != node.ErrWait {
			f.returned = max(f.returned, call.end)
		}
	}()
	if syncs {
		if err := f.Sync(t, &call.sync); err == abi.ERESTARTNOINTR {
			return 0, abi.EIO
		} else if err != nil {
			return 0, err
		}
	}
	if (shared || call.order.begun) && call.order.forFolder(t, f) == node.ErrWait {
		return 0, node.ErrWait
	}
	return call.count, nil
}
