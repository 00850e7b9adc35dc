package syscalls

import (
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A longWrite is the caller's side of a caps.Series. No signal cuts it short, so it always gets to its end.
type longWrite struct {
	id node.Name
	// unfinished is the answer to the first chunk, if that was such. It is nil again once all has been written.
	unfinished *caps.Unfinished
	// holdsOffset is false if the call has an offset of its own.
	holdsOffset bool
	ended       bool
}

// noteChunk takes in the answer to a chunk that succeeded.
func (x *transfer) noteChunk(answer any) {
	l := x.long
	if next, ok := answer.(*caps.Unfinished); ok && l.unfinished == nil {
		l.unfinished = next
		l.holdsOffset = !x.at.Explicit
		x.at = caps.Position{Explicit: true, Offset: next.Offset - caps.MaxTransfer}
	} else if count, _ := answer.(int); count == len(x.data) && len(x.left) == 0 {
		l.unfinished = nil
	}
}

// end frees the file of a write that has stopped early.
func (l *longWrite) end(c *Call) {
	c.Node.Tell(l.unfinished.Home, l.unfinished.End)
	l.ended, c.Ask = true, node.Ask{}
}

// endLong returns the result of a write that has stopped early, once the description's offset is free.
func (x *transfer) endLong(c *Call) (uint64, error) {
	if x.long.holdsOffset {
		return x.releaseOffset(c, x.long.id, nil)
	}
	return uint64(x.done), nil
}

// releaseOffset ends a series early, and returns the call's result.
func (x *transfer) releaseOffset(c *Call, series node.Name, failure error) (uint64, error) {
	if err := c.Ask.Do(c.Task, x.cap.Where(c.Node), x.cap.Route(c.Node, caps.ReleaseOffset{Cap: x.cap, Series: series})); err != nil {
		return 0, err
	}
	return partial(x.done, failure)
}
