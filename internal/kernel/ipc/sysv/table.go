package sysv

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// A Kind of object has identifiers and keys of its own.
type Kind uint8

// The kinds.
const (
	Queue Kind = iota
	Set
	Segment
	kinds
)

// An ID identifies an object. As on Linux, it is an index with a sequence number above it, so that an
// identifier is not soon used again. Indexes are dealt out to the kernels in turn.
type ID int32

const indexBits = 15

// Index is what the commands such as MSG_STAT take.
func (id ID) Index() int { return int(id) & (1<<indexBits - 1) }

// Home is where requests about the object are served.
func (id ID) Home(n *node.Node) node.ID { return node.ID(id.Index() % n.Kernels()) }

// An object is a queue, a set or a segment, at its home.
type object interface {
	common() *header
	// size is the most that a get may ask for.
	size() uint64
	describe(n *node.Node, into *Status)
	// remove is IPC_RMID.
	remove(n *node.Node)
}

// A header is what all objects have.
type header struct {
	id        ID
	perm      abi.IPCPerm
	ctime     int64
	namespace cred.NamespaceID
}

func (h *header) common() *header { return h }

// seconds is the time as objects record it.
func seconds(n *node.Node) int64 { return n.Date() / node.Second }

// A table has one kernel's share of the indexes of one kind.
type table struct {
	slots    []object // nil where free
	filled   int      // no slot below this is free
	sequence uint16
}

// state is this package's part of a kernel.
type state struct {
	tables [kinds]table
	keys   map[key]*keyEntry // homed here
	// adjusted has the sets here in which each undo list has something to undo.
	adjusted map[node.Name][]ID
	shared   map[node.Name]*sharedList // named here
	unsent   []report
}

var part = node.NewPart(func(*node.Node) *state {
	return &state{keys: map[key]*keyEntry{}, adjusted: map[node.Name][]ID{}, shared: map[node.Name]*sharedList{}}
})

// Leftovers is zero on a kernel that is home to no object and no key.
func Leftovers(n *node.Node) int {
	s := part.Of(n)
	return len(s.keys) + len(s.adjusted) + len(s.shared) + len(s.unsent) + len(all(n, Queue)) + len(all(n, Set)) + len(all(n, Segment))
}

// newID names a free slot of this kernel, if it has one among the first so many of the chip.
func newID(n *node.Node, kind Kind, most int) (ID, bool) {
	tb := &part.Of(n).tables[kind]
	for tb.filled < len(tb.slots) && tb.slots[tb.filled] != nil {
		tb.filled++
	}
	index := tb.filled*n.Kernels() + int(n.ID)
	if index >= most {
		return 0, false
	}
	id := ID(tb.sequence)<<indexBits | ID(index)
	tb.sequence++
	return id, true
}

// chosenID names the first free slot of this kernel from that of an identifier on, with its sequence number.
func chosenID(n *node.Node, kind Kind, id ID, most int) (ID, bool) {
	for ; id.Index()+n.Kernels() < most && atIndex(n, kind, id) != nil; id += ID(n.Kernels()) {
	}
	return id, id.Index() < most && atIndex(n, kind, id) == nil
}

// insert lists an object under an identifier that is free.
func insert(n *node.Node, kind Kind, o object) {
	tb, slot := &part.Of(n).tables[kind], o.common().id.Index()/n.Kernels()
	tb.slots = append(tb.slots, make([]object, max(0, slot+1-len(tb.slots)))...)
	tb.slots[slot] = o
}

// unlist frees an object's index, unless that has been done.
func unlist(n *node.Node, kind Kind, o object) {
	tb, slot := &part.Of(n).tables[kind], o.common().id.Index()/n.Kernels()
	if tb.slots[slot] == o {
		tb.slots[slot], tb.filled = nil, min(tb.filled, slot)
	}
}

// atIndex returns whatever object has the index of id, or nil.
func atIndex(n *node.Node, kind Kind, id ID) object {
	slots, slot := part.Of(n).tables[kind].slots, id.Index()/n.Kernels()
	if id < 0 || slot >= len(slots) {
		return nil
	}
	return slots[slot]
}

// find returns an object at its home, or EINVAL.
func find[T object](n *node.Node, kind Kind, id ID) (T, error) {
	if o := atIndex(n, kind, id); o != nil && o.common().id == id {
		return o.(T), nil
	}
	var none T
	return none, abi.EINVAL
}

// all returns the objects of a kind that are homed here.
func all(n *node.Node, kind Kind) (objects []object) {
	for _, o := range part.Of(n).tables[kind].slots {
		if o != nil {
			objects = append(objects, o)
		}
	}
	return objects
}
