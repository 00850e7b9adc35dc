package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Unfinished)(nil), Retract{}) }

// A Series is the Writes that one call is made of. The zero Series is a call that needs only one.
//
// Its first Write moves the description's offset past all of them, and the rest say where they go. So they never
// wait for the offset, which may be held by a writer who is waiting for the series to end.
type Series struct {
	ID node.Name
	// Rest is how many bytes are to follow this Write.
	Rest int
}

// An Excluder is a File that takes no other write from a Write of all its bytes with a Rest, until the series ends.
type Excluder interface {
	// EndSeries returns the notice that ends a series early, and where it must go.
	EndSeries(id node.Name) (node.ID, node.Notice)
}

// Unfinished is the answer to a Write that has left its file reserved. The caller must see the series through, or
// send End to Home, which needs no capability and so works after a revoke.
type Unfinished struct {
	// Offset is where the next Write goes.
	Offset int64
	Home   node.ID
	End    node.Notice
}

// Retract is the Operation that gives back the offsets that a series did not use, unless the offset has moved since.
type Retract struct{ From, To int64 }

// Apply implements Operation.
func (r Retract) Apply(t *node.Task, d *Description) (any, error) {
	if err := d.Position.Lock(t); err != nil {
		return nil, err
	}
	if d.Offset == r.From {
		d.Offset = r.To
	}
	d.Position.Unlock(t)
	return nil, nil
}
