package image

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// Node numbers a file, directory or symbolic link within one Tree, from 0 to Len()-1.
type Node uint32

// Root is the top directory of every Tree. It is its own parent.
const Root Node = 0

// Mode is a type and permissions, with the values of Linux's st_mode.
type Mode uint32

// The parts of a Mode. A Tree holds only these three types.
const (
	TypeMask Mode = 0o170000
	Dir      Mode = 0o040000
	Regular  Mode = 0o100000
	Symlink  Mode = 0o120000
	PermMask Mode = 0o7777
)

// Type is Dir, Regular or Symlink.
func (m Mode) Type() Mode { return m & TypeMask }

// Perm is the permissions, with the set-id and sticky bits.
func (m Mode) Perm() Mode { return m & PermMask }

// IndexMagic begins every index.
const IndexMagic = "rktree1\n"

// The index is a header, then one record for each node, then a hash table from (parent, name) to
// node, then all names and link targets, then the annex (annex.go). Nodes are numbered breadth first, so the children of a
// directory are consecutive, and they are sorted by name. Numbers are little-endian.
const (
	headerSize = 24 // magic, nodes, slots, bytes of text, bytes of the annex

	atParent   = 0  // uint32
	atName     = 4  // uint32, offset in the text
	atNameLen  = 8  // uint16
	atMode     = 10 // uint16
	atFirst    = 12 // uint32: the first child, or the offset of a link's target
	atChildren = 16 // uint32
	atSubdirs  = 20 // uint32
	atSize     = 24 // uint64
	atMtime    = 32 // int64
	atContent  = 40 // Hash
	recordSize = 72

	// A file or link with more names than one has a record for each, with these in it. Others have zeros.
	atFirstName = atFirst    // but see firstNameAt
	atNames     = atChildren // how many
	atNextName  = atSubdirs  // or Root
)

// firstNameAt is atFirstName, except in the record of a link, which has its target there and has no content.
func firstNameAt(m Mode) int {
	if m.Type() == Symlink {
		return atContent
	}
	return atFirstName
}

var le = binary.LittleEndian

// Tree is an immutable file tree. It reads its index in place, so opening one costs nothing
// however large it is. It is safe for concurrent use.
// A Tree does not belong in saved state: keep its Hash, and ask the Disk again.
type Tree struct {
	records []byte
	slots   []byte // a power of two of uint32; 0 is empty, since Root is nobody's child
	text    string
	annex   annex
	// Keeper is set by a Disk that may unmap the index.
	Keeper *Keeper
}

// Open returns the tree whose index a Builder made. The bytes must never change.
func Open(index []byte) (*Tree, error) {
	if len(index) < headerSize || string(index[:len(IndexMagic)]) != IndexMagic {
		return nil, errors.New("not the index of a file tree")
	}
	nodes, slots, text := int(le.Uint32(index[8:])), int(le.Uint32(index[12:])), int(le.Uint32(index[16:]))
	slotsAt := headerSize + nodes*recordSize
	textAt := slotsAt + slots*4
	annexAt := textAt + text
	if nodes == 0 || slots <= nodes || slots&(slots-1) != 0 || annexAt+int(le.Uint32(index[20:])) != len(index) {
		return nil, errDamaged
	}
	annex, ok := openAnnex(index[annexAt:])
	if !ok {
		return nil, errDamaged
	}
	return &Tree{records: index[headerSize:slotsAt], slots: index[slotsAt:textAt], text: asString(index[textAt:annexAt]), annex: annex}, nil
}

var errDamaged = errors.New("the index of a file tree is damaged")

// asString is for bytes that never change.
func asString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// Empty returns a tree with nothing in it. Every Disk gives it for the zero Hash.
func Empty() *Tree {
	t, _ := Open(new(Builder).Index())
	return t
}

func (t *Tree) record(n Node) *[recordSize]byte {
	return (*[recordSize]byte)(t.records[int(n)*recordSize:])
}

// Len is the number of nodes.
func (t *Tree) Len() int { return len(t.records) / recordSize }

// Parent is the directory that holds n.
func (t *Tree) Parent(n Node) Node { return Node(le.Uint32(t.record(n)[atParent:])) }

// Name is n's name in its parent. Root's is empty.
func (t *Tree) Name(n Node) string { return strings.Clone(t.name(n)) }

func (t *Tree) name(n Node) string {
	r := t.record(n)
	return t.text[le.Uint32(r[atName:]):][:le.Uint16(r[atNameLen:])]
}

// Mode is n's type and permissions.
func (t *Tree) Mode(n Node) Mode { return Mode(le.Uint16(t.record(n)[atMode:])) }

// Size is the length of a file or of a link's target, and 0 for a directory.
func (t *Tree) Size(n Node) int64 { return int64(le.Uint64(t.record(n)[atSize:])) }

// Mtime is when n was last modified, in Unix nanoseconds.
func (t *Tree) Mtime(n Node) int64 { return int64(le.Uint64(t.record(n)[atMtime:])) }

// Content names the bytes of a file. It is zero for an empty file, and for other types.
func (t *Tree) Content(n Node) Hash {
	if t.Mode(n).Type() != Regular {
		return Hash{}
	}
	return Hash(t.record(n)[atContent:])
}

// Target is where a symbolic link points, and empty for other types.
func (t *Tree) Target(n Node) string {
	if t.Mode(n).Type() != Symlink {
		return ""
	}
	return strings.Clone(t.text[le.Uint32(t.record(n)[atFirst:]):][:t.Size(n)])
}

// Children returns the nodes in dir, which are first to first+count-1, sorted by name.
func (t *Tree) Children(dir Node) (first Node, count int) {
	if t.Mode(dir).Type() != Dir {
		return 0, 0
	}
	r := t.record(dir)
	return Node(le.Uint32(r[atFirst:])), int(le.Uint32(r[atChildren:]))
}

// Subdirs counts the children of dir that are directories.
func (t *Tree) Subdirs(dir Node) int { return int(le.Uint32(t.record(dir)[atSubdirs:])) }

// Names counts the names of what is not a directory. More than one are hard links.
func (t *Tree) Names(n Node) int { return max(1, int(t.ofFile(n, atNames))) }

// FirstName is the node that stands for a file, under whichever name it is found.
func (t *Tree) FirstName(n Node) Node { return cmp.Or(Node(t.ofFile(n, firstNameAt(t.Mode(n)))), n) }

// NextName is the one after n among the names of its file, or Root if n is the last.
func (t *Tree) NextName(n Node) Node { return Node(t.ofFile(n, atNextName)) }

// AllNames yields the names of the file that n names. Anything else has only n.
func (t *Tree) AllNames(n Node) iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for n := t.FirstName(n); yield(n) && t.NextName(n) != Root; n = t.NextName(n) {
		}
	}
}

func (t *Tree) ofFile(n Node, field int) uint32 {
	if t.Mode(n).Type() == Dir {
		return 0
	}
	return le.Uint32(t.record(n)[field:])
}

// Lookup finds one name in dir. It knows nothing of "." and "..".
func (t *Tree) Lookup(dir Node, name string) (Node, bool) {
	mask := uint32(len(t.slots)/4 - 1)
	for slot := firstSlot(dir, name); ; slot++ {
		n := Node(le.Uint32(t.slots[(slot&mask)*4:]))
		if n == Root {
			return 0, false
		}
		if t.Parent(n) == dir && t.name(n) == name {
			return n, true
		}
	}
}

func firstSlot(dir Node, name string) uint32 {
	return uint32(xxh3.HashString(name)) + uint32(dir)*0x9e3779b1
}

// Find looks up each name of a slash-separated path in turn, from Root. It follows no link.
func (t *Tree) Find(path string) (n Node, ok bool) {
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." {
			continue
		}
		if n, ok = t.Lookup(n, name); !ok {
			return 0, false
		}
	}
	return n, true
}

// Reach is Find for a program whose root is the tree: it follows links.
func (t *Tree) Reach(path string) (Node, bool) {
	const absent = ^Node(0) // which is no node's parent
	real, err := Follow(path, Root, func(dir Node, name string) (Node, string) {
		if n, ok := t.Lookup(dir, name); ok {
			return n, t.Target(n)
		}
		return absent, ""
	})
	n, ok := t.Find(real)
	return n, ok && err == nil
}

// Path is the way from Root to n, with no slash at either end.
func (t *Tree) Path(n Node) string {
	names := []string{t.Name(n)}
	for n = t.Parent(n); n != Root; n = t.Parent(n) {
		names = append(names, t.name(n))
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}
