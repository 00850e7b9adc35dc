package vm

import (
	"slices"

	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// A Mapping is a range of addresses that is all of one kind. It lies within one arena.
type Mapping struct {
	Start, End uint64
	Prot       riscv.Access
	Shared     bool
	Marks      Marks
	// written says that a private mapping has been writable, so its pages may differ from the source.
	// Until then no kernel needs a grant of them, and code can be translated once for all.
	written bool
	// lent says, at the home, that another kernel may have unmapped or opened it (loan.go).
	lent bool
	// entered says that a mapping of code has been touched (touched.go).
	entered bool

	// Source is nil for zeros, and is never changed. At the arena's home, each mapping holds one
	// reference to its Right. A granted copy holds none.
	Source *Source
	Offset uint64
	Policy *Policy

	// trimmed counts the truncates of the source that its pages have been cut down to (cut.go).
	trimmed uint64
	holders node.Set
}

func (m *Mapping) right() Right {
	if m.Source == nil {
		return nil
	}
	return m.Source.Right
}

func (m *Mapping) setProt(prot riscv.Access) {
	m.Prot, m.written = prot, m.written || prot&riscv.Write != 0 && !m.Shared
}

// part returns a copy of [start, end) of m, which may reach beyond it, with no reference of its own.
func (m *Mapping) part(start, end uint64) *Mapping {
	p := *m
	p.Start, p.End, p.Offset, p.holders, p.lent = start, end, m.Offset+start-m.Start, nil, false
	return &p
}

// continues reports whether m and the mapping before it could be one.
func (m *Mapping) continues(before *Mapping) bool {
	return before.End == m.Start && before.Prot == m.Prot && before.written == m.written && before.Marks == m.Marks &&
		before.Source == nil && m.Source == nil && !before.lent && !m.lent && slices.Equal(before.holders, m.holders) && before.Policy.equals(m.Policy)
}

// travelling is a mapping with a reference that can go in a message.
type travelling struct {
	Mapping *Mapping
	Ticket  Ticket
}

func (m *Mapping) export(n *node.Node) travelling {
	t := travelling{Mapping: m.part(m.Start, m.End)}
	if right := m.right(); right != nil {
		t.Ticket = right.Export(n)
	}
	return t
}

// leave is export for a mapping that is about to be removed, and may be left with no source.
func (m *Mapping) leave(n *node.Node) travelling {
	right, ok := m.right().(movableRight)
	if !ok {
		return m.export(n)
	}
	t := travelling{m.part(m.Start, m.End), right.Move(n)}
	m.Source = nil
	return t
}

func (t travelling) arrive(n *node.Node) *Mapping {
	if t.Ticket != nil {
		t.Ticket.Redeem(n)
	}
	if origin := t.Mapping.watchedOrigin(n); origin != nil {
		origin.MappingArrived(n)
	}
	return t.Mapping
}

func (m *Mapping) retain(n *node.Node) *Mapping {
	if right := m.right(); right != nil {
		right.Retain(n)
	}
	return m
}

func (m *Mapping) release(n *node.Node, after *Aftermath) {
	right := m.right()
	if file, ok := right.(closableRight); ok && after != nil && !m.Source.Transient {
		after.add(n, n.ID, file.LetGo(n))
	} else if right != nil {
		right.Release(n)
	} else if origin := m.watchedOrigin(n); origin != nil {
		home, request := origin.MappingLeft(n)
		after.add(n, home, request)
	}
}

func (m *Mapping) watchedOrigin(n *node.Node) Origin {
	if !n.Watching || m.Source == nil {
		return nil
	}
	return m.Source.Origin
}
