package jit

import "rookery/internal/riscv"

// A group is some loads and stores of a region whose addresses differ by known amounts. One look at the
// TLB, at the first of them, shows that all lie in one page and are allowed. If that fails, a slow copy
// of the code takes them one by one, so nothing is assumed of an access that is never reached.
type group struct {
	root        root
	low, high   int64 // the bytes that it covers, from the root
	first, last int   // nodes
	members     int
	write       bool
	branches    int  // how many branches of the region come before first
	displaced   bool // rax serves another group between two of its members
	spare       int  // the spare word that then keeps what rax had
	keepsBase   bool // every member has its base in a host register

	// This is set when the look at the TLB is written: what rax holds is the page's addend or, if
	// pointer is set, the host address of the root plus bias.
	pointer bool
	bias    int32
}

// A root is a value that is not known until the code runs, but for these two.
type root uint32

const (
	zeroRoot root = iota
	unitRoot      // the unit's address
)

// register returns the one that held r at the start of the region, if any did.
func (r root) register() (x uint8, ok bool) {
	return uint8(r - unitRoot), unitRoot < r && r < unitRoot+32
}

// A symbol is what is known of a register: that it is a root plus an offset.
type symbol struct {
	root   root
	offset int32
}

const (
	// A wider group more often straddles two pages, and takes the slow copy.
	maxWidth, maxStackWidth = 128, 512
	// maxOpen bounds the groups that can be joined at once: each may need a spare word.
	maxOpen = spares
)

// A planner forms the groups of a region.
type planner struct {
	groups   []group
	open     []*group
	values   [32]symbol
	roots    root
	branches int
	traced   bool        // its regions may lead to ports
	current  *group      // the one that rax serves
	reaches  [32]reach   // in direct code
	bounded  [64]root    // in direct code, some of those that are known to be near the window
	wanted   registerSet // in direct code, those whose first values have had to be tested
}

// unknownValues is how a region begins.
var unknownValues = func() (values [32]symbol) {
	for x := 1; x < len(values); x++ {
		values[x] = symbol{root: unitRoot + root(x)}
	}
	return values
}()

func (p *planner) plan(nodes []node, guest *places, direct bool, tested registerSet) {
	if cap(p.groups) < len(nodes) {
		p.groups = make([]group, 2*len(nodes))
	}
	p.groups, p.open, p.branches, p.current = p.groups[:0], p.open[:0], 0, nil
	p.values, p.roots = unknownValues, unitRoot+root(len(p.values))
	p.bounded, p.reaches = [len(p.bounded)]root{}, [len(p.reaches)]reach{0: 1}
	p.wanted = 0
	for x := range tested.all {
		p.noteTested(p.values[x].root)
	}
	for i := range nodes {
		n := &nodes[i]
		switch access := n.Op.IsLoad() || n.Op.IsStore(); {
		case access && direct:
			p.bound(n)
		case access:
			p.place(n, i, guest[n.Rs1])
		case n.Op.IsBranch():
			p.branches++
		case usesScratch(n.Op):
			p.open = p.open[:0]
		}
		if n.Rd != 0 && n.Op.WritesX() {
			p.reaches[n.Rd], p.values[n.Rd] = p.reach(n), p.result(n)
		}
		if direct && p.traced && (n.Op.IsBranch() || n.Op == riscv.JAL || n.Op == riscv.JALR) {
			n.tested = p.testedRegisters()
		}
	}
}

// usesScratch reports whether the code for op may change rax or the spare words.
func usesScratch(op riscv.Op) bool {
	return riscv.MULH <= op && op <= riscv.AMOMAXU && op != riscv.MULW || op.Needs() != 0 && op < zeroExtend32
}

func (p *planner) result(n *node) symbol {
	from, offset := zeroRoot, n.value
	switch n.Op {
	case riscv.LUI:
	case riscv.AUIPC:
		from = unitRoot
	case riscv.ADDI:
		from, offset = p.values[n.Rs1].root, int64(p.values[n.Rs1].offset+n.Imm)
	default:
		return p.fresh()
	}
	if !isModest(offset) {
		return p.fresh()
	}
	return symbol{from, int32(offset)}
}

func (p *planner) fresh() symbol {
	p.roots++
	return symbol{root: p.roots}
}

// address returns the address of a load or store, and notes in it how to form that.
func (p *planner) address(n *node) symbol {
	switch n.from {
	case fromConstant:
		return symbol{zeroRoot, int32(n.value)}
	case fromUnit:
		return symbol{unitRoot, int32(n.value)}
	}
	address := p.values[n.Rs1]
	n.delta = address.offset
	address.offset += n.Imm
	switch address.root {
	case zeroRoot:
		n.from, n.value = fromConstant, int64(address.offset)
	case unitRoot:
		n.from, n.value = fromUnit, int64(address.offset)
	}
	return address
}

// place puts the load or store at index i in a group.
func (p *planner) place(n *node, i int, base operand) {
	address := p.address(n)
	low, high := int64(address.offset), int64(address.offset)+int64(n.Op.Size())
	var g *group
	for _, open := range p.open {
		if open.root == address.root && p.admits(open, n, min(open.low, low), max(open.high, high)) {
			g = open
			g.displaced = g.displaced || p.current != g
			break
		}
	}
	if g == nil {
		p.groups = append(p.groups, group{root: address.root, low: low, high: high, first: i, branches: p.branches, keepsBase: true})
		g = &p.groups[len(p.groups)-1]
		p.admit(g)
	}
	g.low, g.high, g.last = min(g.low, low), max(g.high, high), i
	g.members++
	g.write = g.write || n.Op.IsStore()
	g.keepsBase = g.keepsBase && !base.memory
	n.group, p.current = g, g
}

// admit opens g, in the stead of the group that has been unused for longest if need be.
func (p *planner) admit(g *group) {
	if g.spare = len(p.open); g.spare < maxOpen {
		p.open = append(p.open, g)
		return
	}
	g.spare = 0
	for i, open := range p.open {
		if open.last < p.open[g.spare].last {
			g.spare = i
		}
	}
	p.open[g.spare] = g
}

// admits reports whether n is likely to pass the same look at the TLB as g, which would then cover
// [low, high).
func (p *planner) admits(g *group, n *node, low, high int64) bool {
	if n.Rs1 == riscv.SP && n.from == fromRegister {
		return high-low <= maxStackWidth
	}
	if n.Op.IsStore() && !g.write && g.branches != p.branches {
		return false // the page may never be written
	}
	if n.from != fromRegister {
		return low>>riscv.PageShift == (high-1)>>riscv.PageShift
	}
	return high-low <= maxWidth
}
