package syscalls

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// A longRead is the caller's side of a caps.Series of reads. If they are at the description's offset, it keeps that so that
// its chunks are adjacent. As with a longWrite, no signal cuts it short.
//
// Invariant: the chunks that it returns of a regular file are of one caps.Version, or were read while no call could write.
type longRead struct {
	id          node.Name
	holdsOffset bool
	ended       bool  // early, and has yet to release the offset
	failure     error // of the chunk that ended it

	origin *caps.Origin // that later chunks must fit, or nil
	all    buffers      // as they were then
	// alone is nil until the read has begun again.
	alone    *fs.KeepWritersOut
	admitted node.Ask
}

// readSeries is the Series of the next chunk of a read.
func (x *transfer) readSeries(c *Call) (series caps.Series) {
	series.Later = x.done > 0 || x.reading.alone != nil
	if x.room == caps.MaxTransfer {
		series.Rest = x.left.size(abi.MAX_RW_COUNT) - x.room
	}
	if series.Rest > 0 && x.reading.id.Serial == 0 && !x.at.Explicit {
		x.reading.id = c.Node.NewName()
	}
	series.ID = x.reading.id
	return series
}

// noteOrigin goes before a chunk is stored.
func (x *transfer) noteOrigin(data *caps.Data) {
	if data.Origin != nil && (x.at.Explicit || data.Unfinished) { // or else it could not go back
		x.reading.origin, x.reading.all = data.Origin, slices.Clone(x.left)
	}
}

// readAgain follows caps.ErrOverwritten.
func (x *transfer) readAgain(c *Call) {
	l := &x.reading
	l.alone = &fs.KeepWritersOut{File: l.origin.Version.File, Series: c.Node.NewName()}
	x.left, x.at.Offset, x.done, x.room, c.Ask = l.all, l.origin.Offset, 0, 0, node.Ask{}
	l.origin, l.all = nil, nil
}

// awaitFile returns ErrWait until a read that has begun again has its file, and otherwise nil.
func (l *longRead) awaitFile(c *Call) error {
	if l.alone == nil {
		return nil
	}
	return l.admitted.Do(c.Task, l.alone.File.Home, *l.alone)
}

// letWritersIn follows the last chunk.
func (l *longRead) letWritersIn(c *Call) {
	if l.alone != nil {
		l.alone.End(c.Node)
	}
}
