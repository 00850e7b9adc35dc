package node

// Most calls finish in their first step, and all that they allocate is then garbage. Fresh memory is never in
// the processor's caches, so a Scratch hands out the same few objects again and again. It is a cache: an
// object that came from it is like any other, and is saved if the kernel is.

// A Scratch makes short-lived objects of one type.
type Scratch[T any] struct{ index int }

var scratchCount int

// NewScratch declares a Scratch. Call it only to set a package-level variable.
func NewScratch[T any]() *Scratch[T] {
	scratchCount++
	return &Scratch[T]{scratchCount - 1}
}

// New returns a pointer to a copy of value. Nothing may refer to it once t has finished its request,
// and so neither may the answer. If t waits instead, the object is not taken back.
func (s *Scratch[T]) New(t *Task, value T) *T {
	n := t.Node
	p := s.Take(n)
	if *p = value; len(n.inUse) < mostInUse && t == n.stepping {
		n.inUse = append(n.inUse, scratchObject{s, p})
	}
	return p
}

// Take is for an object that outlasts a step, and whose owner knows when to Give it back. It holds anything.
func (s *Scratch[T]) Take(n *Node) *T {
	if n.stock == nil || len(n.stock[s.index]) == 0 {
		return new(T)
	}
	stock := &n.stock[s.index]
	last := len(*stock) - 1
	p := (*stock)[last].(*T)
	(*stock)[last], *stock = nil, (*stock)[:last]
	return p
}

// Give keeps an object for reuse. It stays as it is until the next Take or New.
func (s *Scratch[T]) Give(n *Node, p *T) {
	if n.stock == nil {
		n.stock = make([][]any, scratchCount)
	}
	if stock := &n.stock[s.index]; len(*stock) < mostInStock {
		*stock = append(*stock, p)
	}
}

// A Reuser takes back what came from a Scratch, whatever its type.
type Reuser interface{ Reuse(n *Node, object any) }

// mostInStock bounds what is kept of each type.
const mostInStock = 8

// mostInUse bounds what is noted of a step that makes objects in a loop.
const mostInUse = 16

type scratchObject struct {
	from   Reuser
	object any
}

// Reuse is Give, and first clears the object, so that it keeps nothing alive.
func (s *Scratch[T]) Reuse(n *Node, object any) {
	var blank T
	p := object.(*T)
	*p = blank
	s.Give(n, p)
}

// endScratch follows a step, which began when so many objects were in use.
func (n *Node) endScratch(before int, finished bool) {
	for i, used := range n.inUse[before:] {
		if n.inUse[before+i] = (scratchObject{}); finished {
			used.from.Reuse(n, used.object)
		}
	}
	n.inUse = n.inUse[:before]
}
