package node

import "rookery/internal/codec"

// A Part finds one package's share of a kernel's state, which is made when it is first wanted.
type Part[T any] struct {
	index int
	first func(*Node) *T
}

var partCount int

// NewPart declares a Part. Call it only to set a package-level variable.
func NewPart[T any](first func(*Node) *T) Part[T] {
	codec.Register((*T)(nil))
	partCount++
	return Part[T]{partCount - 1, first}
}

// Of returns the part's state in n.
func (p Part[T]) Of(n *Node) *T {
	if n.parts == nil {
		n.parts = make([]any, partCount)
	}
	if n.parts[p.index] == nil {
		n.parts[p.index] = p.first(n)
	}
	return n.parts[p.index].(*T)
}

// Exists reports whether Of would change nothing.
func (p Part[T]) Exists(n *Node) bool { return n.parts != nil && n.parts[p.index] != nil }
