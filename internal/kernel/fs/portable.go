package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register((*luggage)(nil), dropHold{}) }

// largestLuggage is the size of the largest memory file that moves with its process.
const largestLuggage = 64 << 10

// luggage is an open file that is moving with its process.
type luggage struct {
	file       regular
	attributes *Attributes // of a memory file, whose inode moves too
	pages      vm.Packed
}

// Pack implements caps.Portable. A file of an immutable tree can be read anywhere. So can one
// that has a name, by grants, and its hold on the inode stays behind. A memory file has
// no name, so its inode can go along if nothing else has ever been told of it. A watch or a lease may have been,
// and would be lost with the inode's old name.
func (f *regular) Pack(n *node.Node) caps.Luggage {
	s, r := part.Of(n), f.opened.Ref
	if f.mountUsers != nil || f.awaitsAdoption(s) {
		return nil
	}
	if !r.Volume.writable() || r.inBase() && f.access == onlyReads {
		return &luggage{file: *f}
	}
	if r.Volume.Kind != Anonymous {
		packed := &luggage{file: *f}
		if !f.moved {
			packed.file.moved, packed.file.holder = true, n.ID
			if a := s.accesses[r.Inode]; f.access != onlyReads {
				a.Moved = true
				s.accesses[r.Inode] = a
			}
		}
		return packed
	}
	if !f.MayLeave(n) {
		return nil
	}
	in := s.inodes.Get(r.Inode)
	if in.Storing {
		in.noteStores(n, in.object.TakeStoreTime())
	}
	attributes := in.Attributes
	attributes.Number = attributes.stat(r).Ino
	packed := &luggage{file: *f, attributes: &attributes}
	if in.object != nil {
		packed.pages = in.object.Pack()
	}
	s.letGo(n, r)
	return packed
}

// MayLeave implements caps.Roamer, for a memory file that is mapped nowhere. Copies of its pages end with the old inode.
func (f *regular) MayLeave(n *node.Node) bool {
	s, r := part.Of(n), f.opened.Ref
	in := s.inodes.Look(r.Inode)
	return in != nil && !n.Watching && f.access == onlyReads && in.opens == 1 && !in.Extended && len(in.users) == 0 && in.line.Unused() &&
		s.locks[r] == nil && in.writeHint == 0 && in.Size <= largestLuggage && (in.object == nil || in.object.Whole() && in.object.Touched() <= largestLuggage)
}

// Leave implements caps.Roamer.
func (f *regular) Leave(n *node.Node) { f.packed = f.Pack(n) }

// Arrive implements caps.Roamer.
func (f *regular) Arrive(n *node.Node, _ caps.Cap) bool {
	*f = *f.packed.Unpack(n).(*regular)
	return !Full(n)
}

// Unpack implements caps.Luggage.
func (l *luggage) Unpack(n *node.Node) caps.File {
	file := l.file
	if l.attributes != nil {
		in := &inode{Attributes: *l.attributes, opens: 1}
		if in.hasObject() {
			in.object = l.pages.Unpack(n)
			in.Object = in.object.ID()
		}
		file.opened.Inode = n.NewName()
		part.Of(n).inodes.Set(file.opened.Inode, in)
	}
	return &file
}

// dropHold tells the kernel where a file was opened that it has been closed elsewhere.
type dropHold struct {
	File   Ref
	Access access
	// Stays says that only the access has ended, and the file is still open.
	Stays bool
}

func (r dropHold) Serve(t *node.Task) (any, error) {
	r.apply(t.Node)
	return nil, nil
}

func (r dropHold) apply(n *node.Node) {
	s := part.Of(n)
	s.countAccess(r.File, r.Access, -1)
	if !r.Stays {
		s.letGo(n, r.File)
	}
}
