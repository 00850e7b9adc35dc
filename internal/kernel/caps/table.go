package caps

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
)

// A Table is a process's descriptors. At its home, each slot is a reference. On another kernel it is
// attached: it has copies of some slots, which are only names, and changes go home. Only
// the slots that are delegated to a kernel are kept there instead (delegate.go).
type Table struct {
	node  *node.Node
	name  node.Name // its Serial is zero until somebody wants it
	ended bool
	// sharers is how many records of processes on this kernel have it, beyond the first.
	sharers int

	slots  []slot
	filled int   // no slot below this is free
	extra  int   // slots that are charged to the kernel's allowance
	rebate int   // how many of those are let off, since they are copies
	aside  []int // see SetAside
	// lockOwner is the process, if it has ever asked for a record lock.
	lockOwner int32
	lines     map[int]*coherence.Line // of the slots that are granted
	leaving   *removal                // of CloseOnExec or CloseAll
	summoning *summoning
	delegated *delegations
	pins      int // see Pin

	lastUsed *Description `codec:"-"` // see Trace

	// If it is attached:
	blocks    []*block
	escorts   []*Escort       // that are out
	returning []blockReturned // within a step: see giveUp
	copies    map[int]Cap
	closing   map[int]int // how many closes of each descriptor are on their way home
	closed    node.Queue
}

type slot struct {
	cap         Cap
	closeOnExec bool
	uses        uint32       // from afar: see Summon
	found       *Description `codec:"-"` // what local last found
}

func (s slot) empty() bool { return s.cap.Serial == 0 }

// MaxDescriptors is the most that RLIMIT_NOFILE can allow.
const MaxDescriptors = 1 << 20

// NewTable returns an empty table, homed on n.
func NewTable(n *node.Node) *Table { return &Table{node: n, name: node.Name{Home: n.ID}} }

// Name is how other kernels find the table, until it has ended.
func (tb *Table) Name() node.Name {
	if tb.name.Serial == 0 && !tb.ended {
		tb.name = tb.node.NewName()
		part.Of(tb.node).tables[tb.name] = tb
	}
	return tb.name
}

// AttachTable returns n's view of a table that is homed on another kernel.
func AttachTable(n *node.Node, name node.Name) *Table {
	tables := part.Of(n).tables
	if tables[name] == nil {
		tables[name] = &Table{node: n, name: name, copies: map[int]Cap{}, closing: map[int]int{}}
		return tables[name]
	}
	return tables[name].Retain()
}

// Detach ends what AttachTable began. It sends nothing but the blocks that this kernel holds.
func (tb *Table) Detach() {
	if tb.Shared() {
		tb.sharers--
		return
	}
	tb.giveUp(func(*block) bool { return true })
	tb.sendReturns()
	delete(part.Of(tb.node).tables, tb.name)
	tb.ended = true
	tb.refund()
}

func (tb *Table) atHome() bool { return tb.name.Home == tb.node.ID }

// Lookup returns what a descriptor has open, or EBADF. It may wait, but needs no Ask.
func (tb *Table) Lookup(t *node.Task, fd int) (Cap, error) {
	c, err := tb.LookupAny(t, fd)
	if c.PathOnly {
		return Cap{}, abi.EBADF
	}
	return c, err
}

// LookupAny is Lookup for the few calls that take a descriptor that O_PATH made.
func (tb *Table) LookupAny(t *node.Task, fd int) (Cap, error) {
	if tb.atHome() || fd < 0 {
		if err := tb.requireFilled(t, fd); err != nil {
			return Cap{}, err
		}
		return tb.slots[fd].cap, nil
	}
	if b := tb.blockOf(fd); b != nil {
		if s := b.slot(fd); !s.empty() {
			return s.cap, nil
		}
		return Cap{}, abi.EBADF
	}
	if tb.closing[fd] > 0 {
		return Cap{}, tb.closed.Wait(t)
	}
	if c, ok := tb.copies[fd]; ok {
		return c, nil
	}
	return Cap{}, t.Fetch(tb.name.Home, fetchSlot{tb.name, fd})
}

func (tb *Table) has(fd int) bool { return fd >= 0 && fd < len(tb.slots) && !tb.slots[fd].empty() }

// requireFilled returns nil if the table has a descriptor at its home, or else EBADF or ErrWait.
func (tb *Table) requireFilled(t *node.Task, fd int) error {
	if tb.has(fd) {
		return nil
	}
	if err := tb.reclaim(t, fd, fd); err != nil {
		return err
	}
	return abi.EBADF
}

// lowestFree is the first descriptor from least on that is free or delegated.
func (tb *Table) lowestFree(least int) int {
	for tb.has(tb.filled) {
		tb.filled++
	}
	fd := max(least, tb.filled)
	for tb.has(fd) || slices.Contains(tb.aside, fd) || tb.isFresh(fd) {
		fd++
	}
	return fd
}

func (tb *Table) set(fd int, s slot) {
	if fd >= len(tb.slots) {
		tb.slots = append(tb.slots, make([]slot, fd+1-len(tb.slots))...)
		tb.charge()
	} else if !s.empty() {
		tb.chargeRefill(fd)
	}
	tb.slots[fd] = s
}

// Add puts a ticket in the first free slot from least on, of a table that is homed here, whatever the limit.
// It is for a process that has not started.
func (tb *Table) Add(ticket Ticket, least int) int {
	fd := tb.lowestFree(least)
	ticket.Redeem(tb.node)
	tb.set(fd, slot{cap: ticket.Cap})
	return fd
}

// Fork copies a table that is homed here, Forkable and pinned. It sends nothing.
func (tb *Table) Fork() *Table {
	child := NewTable(tb.node)
	child.slots, child.filled = slices.Clone(tb.used()), tb.filled
	child.chargeCopy()
	tb.node.Ticks += uint64(len(child.slots))
	for _, s := range child.slots {
		if !s.empty() {
			s.cap.Retain(tb.node)
		}
	}
	return child
}

// Retain gives the table to one more process.
func (tb *Table) Retain() *Table {
	tb.sharers++
	return tb
}

// Shared reports whether more than one process has it.
func (tb *Table) Shared() bool { return tb.sharers > 0 }

// Unshare exchanges a table that is homed here for one that no other process has. With ErrWait it returns the same.
func (tb *Table) Unshare(t *node.Task) (*Table, error) {
	if !tb.Shared() {
		return tb, nil
	}
	if err := tb.reclaimAll(t); err != nil {
		return tb, err
	}
	tb.sharers--
	return tb.Fork(), nil
}

// used are the slots up to the last that is not empty.
func (tb *Table) used() []slot {
	for len(tb.slots) > 0 && tb.slots[len(tb.slots)-1].empty() {
		tb.slots = tb.slots[:len(tb.slots)-1]
	}
	return tb.slots
}

// CloseOnExec closes the descriptors that are so marked, side by side, and returns nil when that has
// had its effect. The table is homed here, and attached nowhere.
func (tb *Table) CloseOnExec(t *node.Task) error { return tb.leave(t, false) }

// CloseAll is CloseOnExec for every descriptor, and ends the table, unless another process has it.
func (tb *Table) CloseAll(t *node.Task) error {
	if tb.Detach(); !tb.ended {
		return nil
	}
	return tb.leave(t, true)
}

func (tb *Table) leave(t *node.Task, all bool) error {
	if tb.leaving == nil {
		tb.leaving, tb.lines = new(removal), nil
	}
	for fd, s := range tb.used() {
		if !s.empty() && (all || s.closeOnExec) {
			tb.leaving.remove(t, tb, fd)
		}
	}
	if err := tb.leaving.wait(t); err != nil {
		return err
	}
	if tb.leaving = nil; all {
		tb.slots = nil
	}
	return nil
}

// HasAny reports whether a descriptor that this kernel knows of is one of these. Away from the table's home it may miss some.
func (tb *Table) HasAny(sought []Cap) bool {
	return slices.ContainsFunc(tb.slots, func(s slot) bool {
		return slices.ContainsFunc(sought, func(c Cap) bool { return c.Home == s.cap.Home && c.Serial == s.cap.Serial })
	})
}
