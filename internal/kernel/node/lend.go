package node

// Most calls finish in their first step, and all that they allocate is then garbage. Fresh memory is never in
// the processor's caches, so a Lender hands out the same few objects again and again. It is a cache: a
// borrowed object is like any other, and is saved if the kernel is.

// A Lender lends objects of one type.
type Lender[T any] struct{ index int }

var lenderCount int

// NewLender declares a Lender. Call it only to set a package-level variable.
func NewLender[T any]() *Lender[T] {
	lenderCount++
	return &Lender[T]{lenderCount - 1}
}

// Lend returns a pointer to a copy of value. Nothing may refer to it once t has finished its request,
// and so neither may the answer. If t waits instead, the object is not taken back.
func (l *Lender[T]) Lend(t *Task, value T) *T {
	n := t.Node
	if n.stock == nil {
		n.stock = make([]any, lenderCount)
	}
	p, _ := n.stock[l.index].(*T)
	if n.stock[l.index] = nil; p == nil {
		p = new(T)
	}
	if *p = value; len(n.loans) < mostLoans && t == n.stepping {
		n.loans = append(n.loans, loan{l, p})
	}
	return p
}

// mostLoans bounds what is noted of a step that borrows in a loop.
const mostLoans = 16

type loan struct {
	lender interface{ takeBack(n *Node, object any) }
	object any
}

func (l *Lender[T]) takeBack(n *Node, object any) {
	var blank T
	*object.(*T), n.stock[l.index] = blank, object
}

// endLoans ends those of a step, which began when there were so many.
func (n *Node) endLoans(before int, finished bool) {
	for i, l := range n.loans[before:] {
		if n.loans[before+i] = (loan{}); finished {
			l.lender.takeBack(n, l.object)
		}
	}
	n.loans = n.loans[:before]
}
