package vm

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/storage/image"
)

// Source is what a mapping shows. The zero Source is zeros.
type Source struct {
	// Content names an immutable file, which every kernel can read. Or else
	Content image.Hash
	// Object names pages that may change.
	Object ObjectID
	// Right is the capability that the mapping was made through, and that keeps Object alive.
	// It is nil if there is nothing to keep alive and nothing that could be revoked.
	Right Right
	// Unprotect is set if stores move the times of a file. It is a comparable request for Object's home, which
	// answers with Object.GrantStores.
	Unprotect node.Request
	// Denied is what mprotect may never give a shared mapping.
	Denied riscv.Access
	// Expected says that Object's home waits for Made (seal.go).
	Expected bool
	// Transient says that nothing but mappings can keep Object alive.
	Transient bool
	// Path is for /proc/PID/maps. File, unless it is nil, is what the file system needs to bring that up to date: a comparable
	// value of a registered type.
	Path string
	File any
	// Device and Inode are the file's, as stat gives them.
	Device, Inode uint64
	// Origin is nil unless Content was mapped from a file.
	Origin Origin

	// builtin is a page that the kernel itself provides, in place of Content.
	builtin bool
	content *image.Mapped `codec:"-"`
}

// Zeros reports that the source shows nothing but zeros.
func (s *Source) Zeros() bool {
	return s.Content == (image.Hash{}) && s.Object == (ObjectID{}) && s.Path == ""
}

// bytes returns the immutable file.
func (s *Source) bytes(n *node.Node) []byte {
	if s.builtin {
		return vdsoPage[:]
	}
	if s.Content == (image.Hash{}) {
		return nil
	}
	if s.content == nil {
		s.content = n.Disk.Map(s.Content)
	}
	return s.content.Bytes
}

// Read reads the file for the kernel's own use: at least one byte, or an error.
// The caller must know the size, and stay within it.
func (s *Source) Read(t *node.Task, buf []byte, offset int64) (int, error) {
	if s.Object != (ObjectID{}) {
		return ReadObject(t, s.Object, offset+int64(len(buf)), buf, offset)
	}
	if content := s.bytes(t.Node); offset < int64(len(content)) {
		return copy(buf, content[offset:]), nil
	}
	return 0, ErrBeyondEnd
}

// Peek is Read for a caller that does not know the size. Beyond the end it gives an error, or zeros.
func (s *Source) Peek(t *node.Task, buf []byte, offset int64) (int, error) {
	n, err := s.Read(t, buf, offset)
	if n == 0 && err == nil {
		err = ErrBeyondEnd
	}
	return n, err
}

// SourceAt returns the file that is mapped at addr, and the offset in it. It may return ErrWait.
func (x *Accessor) SourceAt(addr uint64) (*Source, uint64, error) {
	_, m, err := x.Space.mapping(x.task, addr, 0)
	if err != nil {
		return nil, 0, err
	} else if m.Source == nil {
		return nil, 0, ErrUnmapped
	}
	return m.Source, m.Offset + addr - m.Start, x.Space.permit(x.task, m, riscv.Read)
}

// An Origin is the file system's note of an open file, to which a mapping need hold no reference. Its type is registered.
// Its methods are called at the mapping's home, and only while some file is watched.
type Origin interface {
	MappingArrived(n *node.Node)
	// MappingLeft is for one that has been removed, or has gone to another kernel. It returns what must be
	// asked and where, or no request.
	MappingLeft(n *node.Node) (node.ID, node.Request)
}

// MapsFrom reports whether the Origin of some mapping that is homed on n passes a test.
func MapsFrom(n *node.Node, test func(Origin) bool) (found bool) {
	m := Of(n)
	for _, name := range m.spaceNames() {
		for _, a := range m.spaces[name].arenas {
			n.Ticks += uint64(len(a.mappings))
			passes := func(m *Mapping) bool { return m.Source != nil && test(m.Source.Origin) }
			found = found || a.pages.atHome() && slices.ContainsFunc(a.mappings, passes)
		}
	}
	return found
}

// A Right names a capability. It is a plain comparable value of a registered type, so a copy of it
// gives nothing: names travel, rights do not.
type Right interface {
	// Check returns nil if this kernel holds a grant of the right, or needs none. Otherwise it
	// fetches one for t and returns ErrWait, or returns EKEYREVOKED. With a nil t it only looks, and
	// changes nothing. It needs no reference here. Whoever recalls a grant calls Invalidate.
	Check(n *node.Node, t *node.Task) error

	// Retain adds a reference on a kernel that has one already, and Release gives one up.
	Retain(n *node.Node)
	Release(n *node.Node)

	// Export makes a new reference, from one that is held here, that can travel in a message.
	Export(n *node.Node) Ticket
}

// A movableRight can do Export and Release as one. If that was the last reference here, its home need not hear of it.
type movableRight interface {
	Move(n *node.Node) Ticket
}

// A Ticket is a reference on its way. It must be redeemed exactly once, on any kernel.
type Ticket interface {
	// Redeem makes it a reference held on n.
	Redeem(n *node.Node)
}
