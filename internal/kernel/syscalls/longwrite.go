package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A longWrite is the caller's side of a caps.Series. No signal cuts it short, so it always gets to its end.
type longWrite struct {
	id node.Name
	// unfinished is the answer to the first chunk, if that was such. It is nil again once all has been written.
	unfinished *caps.Unfinished
	// offset has where the first chunk left the description's offset, unless the call has its own.
	offset caps.Retract
	ended  bool
}

// noteChunk takes in the answer to a chunk that succeeded.
func (x *transfer) noteChunk(answer any) {
	l := x.long
	if next, ok := answer.(*caps.Unfinished); ok && l.unfinished == nil {
		l.unfinished = next
		if !x.at.Explicit {
			l.offset.From = next.Offset + int64(x.left.size(abi.MAX_RW_COUNT))
		}
		x.at = caps.Position{Explicit: true, Offset: next.Offset - caps.MaxTransfer}
	} else if count, _ := answer.(int); count == len(x.data) && len(x.left) == 0 {
		l.unfinished = nil
	}
}

// end frees the file of a write that has stopped early, at the given offset.
func (l *longWrite) end(c *Call, offset int64) {
	c.Node.Tell(l.unfinished.Home, l.unfinished.End)
	l.offset.To, l.ended, c.Ask = offset, true, node.Ask{}
}

// endLong returns the result of a write that has stopped early, once the description's offset is right.
func (x *transfer) endLong(c *Call) (uint64, error) {
	if x.long.offset.From != 0 {
		if _, err := caps.DoCap[any](c.Task, &c.Ask, x.cap, x.long.offset); err == node.ErrWait {
			return 0, err
		}
	}
	return uint64(x.done), nil
}
