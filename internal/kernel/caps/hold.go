package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A read takes bytes at the file's home, and stores them where its thread is. If its buffer can be taken away in between, it
// asks for a hold: the stream or the offset then serves no other reader until the call has said what it could not store.
// spec/holds is the model.
//
// Invariant: a call that was given a hold ends it with Release, and waits for no guest meanwhile. Until then the hold
// counts as a call on the description, so neither a close nor a revoke can come between the taking and the giving back.

func init() { codec.Register(Release{}) }

// Hold is for an Operation that answers in this step. It has the offset, or else its Awaiter is holding bytes.
func (d *Description) Hold(n *node.Node) {
	d.holder = n.NewTask()
	d.calls = append(d.calls, d.holder)
	if _, stream := d.File().(Awaiter); !stream {
		d.Position.HandOver(d.holder)
	}
}

// Release is the request that ends a hold. It never waits.
type Release struct {
	Cap Cap
	// Undo gives back what was not stored, unless it is nil. Its error is the request's.
	Undo Operation
}

// Do has it served where the bytes are held, as node.Do would.
func (r Release) Do(t *node.Task, ask *node.Ask) error {
	n := t.Node
	if in := part.Of(n).inflows[r.Cap]; in != nil && in.holder == t {
		back, _ := r.Undo.(PutBack)
		return ask.Do(t, n.ID, releaseAdvance{in, len(back.Bytes)})
	}
	return ask.Do(t, r.Cap.Where(n), r.Cap.Route(n, r))
}

// Serve implements node.Request.
func (r Release) Serve(t *node.Task) (any, error) {
	d := part.Of(t.Node).description(r.Cap)
	d.calls[slices.Index(d.calls, d.holder)], d.holder = t, nil
	answer, err := (&use{op: r}).resume(t, d)
	beginAdvance(t, r.Cap)
	return answer, err
}

// Apply is the part of Serve that is a call on the description.
func (r Release) Apply(t *node.Task, d *Description) (any, error) {
	if stream, ok := d.File().(Awaiter); ok {
		stream.Release(t.Node)
	} else {
		d.Position.HandOver(t)
		defer d.Position.Unlock(t)
	}
	if r.Undo == nil {
		return nil, nil
	}
	return r.Undo.Apply(t, d)
}
