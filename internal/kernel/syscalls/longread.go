package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// A longRead is the caller's side of a caps.Series of reads at the description's offset, which it keeps so that
// its chunks are adjacent. As with a longWrite, no signal cuts it short.
type longRead struct {
	id          node.Name
	holdsOffset bool
	ended       bool // early, and has yet to release the offset
}

// readSeries is the Series of the next chunk of a read.
func (x *transfer) readSeries(c *Call) (series caps.Series) {
	if series.Later = x.done > 0; x.at.Explicit && !x.reading.holdsOffset {
		return series
	}
	if x.room == caps.MaxTransfer {
		series.Rest = x.left.size(abi.MAX_RW_COUNT) - x.room
	}
	if series.Rest > 0 && x.reading.id.Serial == 0 {
		x.reading.id = c.Node.NewName()
	}
	series.ID = x.reading.id
	return series
}
