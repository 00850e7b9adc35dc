package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register(seekHole{}) }

// SeekHole implements caps.Sparse. Only the file's home knows its holes.
func (f *regular) SeekHole(t *node.Task, c *caps.Call, offset int64, hole bool) (int64, error) {
	r := seekHole{f.opened.Ref, offset, hole}
	if !r.File.Volume.writable() {
		a, _ := part.Of(t.Node).peekAttributes(t.Node, f.opened.Node)
		return r.find(a.Size, nil)
	}
	if r.File.Volume.Kind == Live && c.State == nil { // that waits for the host, if the chip may have an old size
		if _, err := f.Size(t, c); err != nil {
			return 0, err
		}
		c.State = true
	}
	return node.Do[int64](t, &c.Ask, r.File.Inode.Home, r)
}

type seekHole struct {
	File   Ref
	Offset int64
	Hole   bool
}

func (r seekHole) Serve(t *node.Task) (any, error) {
	in, err := part.Of(t.Node).inode(t.Node, r.File)
	if err != nil {
		return nil, err
	}
	if in.Unfetched {
		return r.find(in.Size, nil)
	}
	if in.live != nil && in.object == nil && r.Offset >= 0 && r.Offset < in.Size {
		return r.findAmong(in.Size, in.live.gaps)
	}
	return r.find(in.Size, in.object)
}

// findAmong is find for a file that is as its host has it.
func (r seekHole) findAmong(size int64, gaps foldermsg.Gaps) (int64, error) {
	switch start, end, found := gaps.Next(r.Offset); {
	case r.Hole && found:
		return min(max(start, r.Offset), size), nil
	case !found || start > r.Offset:
		return r.find(size, nil)
	case end < size:
		return end, nil
	}
	return 0, abi.ENXIO
}

// find takes a file with no object to have no holes.
func (r seekHole) find(size int64, object *vm.Object) (int64, error) {
	switch {
	case r.Offset < 0 || r.Offset >= size:
	case object == nil && r.Hole:
		return size, nil
	case object == nil:
		return r.Offset, nil
	case r.Hole:
		return object.NextHole(r.Offset), nil
	default:
		if data := object.NextData(r.Offset); data < size {
			return data, nil
		}
	}
	return 0, abi.ENXIO
}

// countHoles follows each change of the content. cp and tar take a file with too few blocks to be sparse, and one with none to be
// empty. So a file claims to have no holes while a mapping may fill them unseen, and the next stat collects the stores and
// counts. That is also how a count that is not cheap is put off.
func (in *inode) countHoles() {
	if in.Holes = 0; in.object == nil {
		return
	}
	if in.Storing = in.Storing || in.Mapped && in.object.Shared(); !in.Storing {
		in.Holes = in.object.Holes()
	}
}
