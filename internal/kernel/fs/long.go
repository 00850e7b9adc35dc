package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A write of more than caps.MaxTransfer comes in chunks. As on Linux, it keeps out other writes and truncates, and
// not reads. The chunks themselves take the file and give it back, so that costs no message.
//
// Invariant: between two chunks of a write, no other call changes the file's size or writes to it.
//
// A read of that length takes nothing, and each of its chunks comes with the file's Overwrites. Only if those differ does it take the
// file, and begin again.

func init() { codec.Register(endSeries{}, KeepWritersOut{}) }

// inDoubt is a count of Overwrites that matches no other.
const inDoubt = 1

// A longWrite is a write between two chunks, at the file's home, or a read that has begun again.
type longWrite struct {
	series  node.Name
	reads   bool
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

// isOverwrittenBy reports whether an edit changes or removes bytes that the file has.
func (in *inode) isOverwrittenBy(e Edit) bool {
	switch e := e.(type) {
	case *write:
		return !e.Append && e.Offset < in.Size
	case Resize:
		return !e.GrowOnly && e.Size < in.Size
	case PunchHole:
		return e.Start < in.Size
	}
	return false
}

// KeepWritersOut is the request, at the file's home, that takes it for a series of reads. End must follow.
type KeepWritersOut struct{ File, Series node.Name }

// Serve implements node.Request.
func (r KeepWritersOut) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	if in := s.inodes.Get(r.File); in != nil { // an edit that has begun ends first
		if err := in.line.Lock(t); err != nil {
			return nil, err
		}
		s.endTurn(t, r.File, in)
	}
	if long := s.longWrites[r.File]; long != nil {
		return nil, long.waiters.Wait(t)
	}
	s.longWrites[r.File] = &longWrite{series: r.Series, reads: true}
	return nil, nil
}

// End gives the file back.
func (r KeepWritersOut) End(n *node.Node) { n.Tell(r.File.Home, endSeries(r)) }
