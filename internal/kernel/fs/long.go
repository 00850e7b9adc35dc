package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A write of more than caps.MaxTransfer comes in chunks. As on Linux, it keeps out other writes and truncates, and
// not reads. The chunks themselves take the file and give it back, so that costs no message.
//
// Invariant: between two chunks of a write, no other call changes the file's size or writes to it.

func init() { codec.Register(endSeries{}) }

// A longWrite is a write between two chunks, at the file's home.
type longWrite struct {
	series  node.Name
	waiters node.Queue
}

// inTheWay returns the long write that an edit must wait for, or nil.
func (s *state) inTheWay(file node.Name, e Edit) *longWrite {
	long := s.longWrites[file]
	switch e := e.(type) {
	case *write:
		if long != nil && long.series != e.Series.ID {
			return long
		}
	case Resize, *Allocate, PunchHole, AddSeals:
		return long
	}
	return nil
}

// noteChunk keeps the file for a series if all of the chunk went in and more is to come, and otherwise frees it.
func (s *state) noteChunk(n *node.Node, file node.Name, chunk *write, err error) {
	if err != nil || chunk.Series.Rest == 0 || allowed(len(chunk.Data), chunk.Offset, chunk.Limit) < len(chunk.Data) {
		endSeries{file, chunk.Series.ID}.Deliver(n, n.ID)
	} else if s.longWrites[file] == nil {
		s.longWrites[file] = &longWrite{series: chunk.Series.ID}
	}
}

// EndSeries implements caps.Excluder.
func (f *regular) EndSeries(id node.Name) (node.ID, node.Notice) {
	return f.opened.Inode.Home, endSeries{f.opened.Inode, id}
}

type endSeries struct{ File, Series node.Name }

func (e endSeries) Deliver(n *node.Node, _ node.ID) {
	s := part.Of(n)
	long := s.longWrites[e.File]
	if long != nil && long.series != e.Series {
		return
	}
	if noteWriteEnded(n, e.File); long != nil {
		delete(s.longWrites, e.File)
		long.waiters.WakeAll()
	}
}
