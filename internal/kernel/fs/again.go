package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// again is an answer that no guest sees: nothing was done, and the request should be made anew.
type again uint8

const (
	errSpread again = iota // at the shard that the name's hash picks
	errBusy                // after a while, having let go of all names
	errMoves               // with the volume's moves of directories held up
	errAbsent              // when a live folder has a server again
)

func (again) Error() string { return "the request must be made again" }

func init() { codec.Register(again(0)) }

// backoff spaces out the attempts that errBusy refused. Two calls may each give way to the other, and do so again if
// they wake within a round trip of each other. So the spread grows with each attempt, until it is wider than that.
type backoff struct{ until, spread int64 }

func (b *backoff) start(n *node.Node) {
	b.spread += node.Millisecond
	b.until = n.Now() + 100*node.Microsecond + int64(n.Random()%uint64(b.spread))
}

func (b *backoff) wait(t *node.Task) error {
	if t.Node.Now() < b.until {
		return t.WakeAt(b.until)
	}
	return nil
}
