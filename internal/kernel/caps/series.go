package caps

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*Unfinished)(nil), ReleaseOffset{}, ErrOverwritten) }

// A Series is the Reads or Writes that one call is made of. The zero Series is a call that needs only one.
//
// If the first is at the description's offset, the series keeps that to its end, and the others say where they go.
//
// Invariant: the offset is never past a byte that has not been read or written.
type Series struct {
	ID node.Name
	// Rest is how many bytes are to follow this one.
	Rest int
	// Later says that the call has moved some bytes already, and so cannot start again.
	Later bool
}

// An Excluder is a File that takes no other write from a Write of all its bytes with a Rest, until the series ends.
type Excluder interface {
	// EndSeries returns the notice that ends a series early, and where it must go.
	EndSeries(id node.Name) (node.ID, node.Notice)
}

// Unfinished is the answer to a Write that has left its file reserved. The caller must see the series through, or
// send ReleaseOffset, and End to Home, which needs no capability and so works after a revoke.
type Unfinished struct {
	// Offset is where the next Write goes.
	Offset int64
	Home   node.ID
	End    node.Notice
}

// A Version says of which state of a file some bytes are. Appends leave it alone, since they change none that could have been read.
type Version struct {
	File node.Name
	// Overwrites is odd if the state is in doubt, and then matches no other.
	Overwrites uint32
}

// An Origin is where the first Read of a series was, and what it read.
type Origin struct {
	Offset  int64
	Version Version
}

func (o *Origin) isOf(v Version) bool { return v == o.Version && v.Overwrites%2 == 0 }

// ErrOverwritten says that a Read's bytes would not fit those of its Origin. The series goes on, from there.
const ErrOverwritten = overwritten(0)

type overwritten uint8

func (overwritten) Error() string { return "the file has changed since the first part of the read" }

// startAgain ends a later Read of a series with ErrOverwritten.
func (r *Read) startAgain(t *node.Task, d *Description) error {
	if heldPart.Of(t.Node).bySeries[r.Series.ID] != nil {
		d.Offset = r.Origin.Offset
	}
	return ErrOverwritten
}

// heldOffsets has a task for each series that keeps an offset here. The task does nothing but have the turn.
type heldOffsets struct{ bySeries map[node.Name]*node.Task }

var heldPart = node.NewPart(func(*node.Node) *heldOffsets { return &heldOffsets{map[node.Name]*node.Task{}} })

// endInSeries follows a Read or Write that is one of a series, and reports whether the series still keeps the offset.
func (x *transfer) endInSeries(t *node.Task, d *Description, id node.Name, moved, goesOn bool) bool {
	held := heldPart.Of(t.Node).bySeries
	if (x.holds || held[id] != nil) && moved {
		d.Offset = x.call.Offset
	}
	if !goesOn {
		_, _ = ReleaseOffset{d.Cap, id}.Serve(t)
	} else if x.holds {
		held[id] = t.Node.NewTask()
		d.Position.HandOver(held[id])
	}
	return held[id] != nil
}

// endInSeries follows a Write that is one of a series. It returns nil unless the series goes on.
func (w *Write) endInSeries(t *node.Task, d *Description) (answer *Unfinished) {
	file, excludes := d.File().(Excluder)
	if _, shared := d.File().(HostShared); shared && w.transfer.call.AtRootOffset { // the host must see each chunk move the offset
		excludes = false
	}
	goesOn := excludes && w.Series.Rest > 0 && w.written == len(w.Bytes)
	if w.transfer.endInSeries(t, d, w.Series.ID, w.written > 0, goesOn); !goesOn {
		return nil
	}
	answer = &Unfinished{Offset: w.transfer.call.Offset}
	answer.Home, answer.End = file.EndSeries(w.Series.ID)
	return answer
}

// ReleaseOffset is the request, for Cap.Route, that ends a series early. It is no Operation, so it works after a revoke.
type ReleaseOffset struct {
	Cap    Cap
	Series node.Name
}

// Serve implements node.Request.
func (r ReleaseOffset) Serve(t *node.Task) (any, error) {
	held := heldPart.Of(t.Node).bySeries
	if d := part.Of(t.Node).description(r.Cap); d != nil {
		d.Position.Unlock(held[r.Series])
	}
	delete(held, r.Series)
	return nil, nil
}
