package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*WriteHint)(nil), inodeHint{}) }

// WriteHint is the Operation of F_GET_RW_HINT and F_SET_RW_HINT. Its answer is the hint, a uint8. As on Linux, that is
// never stored on a disk. Nothing here goes by it.
type WriteHint struct {
	HintChange
	ask node.Ask
}

// A HintChange does nothing unless Set.
type HintChange struct {
	Set bool
	To  uint8
}

func (c HintChange) applyTo(hint *uint8) uint8 {
	if c.Set {
		*hint = c.To
	}
	return *hint
}

// Apply implements caps.Operation.
func (op *WriteHint) Apply(t *node.Task, d *caps.Description) (any, error) {
	if h := handleOf(d); h != nil && h.opened.Volume.writable() {
		return node.Do[uint8](t, &op.ask, h.opened.Inode.Home, inodeHint{h.opened.Ref, op.HintChange})
	} else if stream, ok := d.File().(interface{ Locks() *StreamLocks }); ok {
		return op.applyTo(&stream.Locks().writeHint), nil
	}
	return op.applyTo(&d.WriteHint), nil
}

// inodeHint is served at the file's home.
type inodeHint struct {
	File   Ref
	Change HintChange
}

func (r inodeHint) Serve(t *node.Task) (any, error) {
	in, err := part.Of(t.Node).inode(t.Node, r.File)
	if err != nil {
		return nil, err
	}
	return r.Change.applyTo(&in.writeHint), nil
}
