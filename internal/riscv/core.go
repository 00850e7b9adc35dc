// Package riscv is the simulated core: RV64GC, and any of the extensions of RVA23U64, in user mode.
//
// Invariant: caches are invisible. What Run returns, and what it does to registers and memory,
// follows from the registers, the memory and the budget alone, whatever is in the TLB or a window or
// has been translated, and whether the interpreter or the translator ran.
package riscv

import (
	"rookery/internal/storage/image"

	"rookery/internal/riscv/vector"
)

// The size of a page.
const (
	PageShift = 12
	PageSize  = 1 << PageShift
)

// Registers is all the state of a thread that the core knows.
type Registers struct {
	F    [32]uint64
	PC   uint64
	FCSR uint32
	// IgnoredBits is how many of the top bits of an address its loads and stores ignore: PMLEN, of Supm.
	IgnoredBits uint8
	// Reservation is the address reserved by LR, plus one, or 0. The kernel clears it whenever
	// another thread or kernel may have written memory.
	Reservation uint64
	X           [32]uint64 // last, so that in a State it lies next to the TLB
}

// Access is a way of using memory.
type Access uint8

// The kinds of access. An atomic memory operation and an SC are Writes; LR is a Write too, so that
// a kernel owns the page before the pair begins, but where Memory.OnlyLoads.
const (
	Read Access = 1 << iota
	Write
	Execute
)

// Memory is an address space, as the kernel shows it to the core.
type Memory interface {
	// Resolve returns the page that holds addr, or false if the access must trap. It changes
	// nothing that a guest can see, and the core calls it as often or as seldom as it likes. The
	// answer stands until the kernel calls View.Flush or View.Protect for that page. A page that may be written
	// may be read.
	Resolve(addr uint64, access Access) (Page, bool)
	// OnlyLoads is asked when Resolve has refused an LR its Write. It reports whether the LR is to be a Read, as in
	// the manual: because it may not have a Write, or because a guest could tell that from a Read.
	OnlyLoads(addr uint64) bool
}

// Page is where one page of an address space is.
type Page struct {
	// Bytes is outside the Go heap or kept alive by the kernel.
	Bytes *[PageSize]byte
	// Frame holds Bytes, if they can ever change. Otherwise it is nil.
	Frame *Frame
	// File may be set if Bytes lie in the content of an immutable file, to all of that. It lets the core
	// have the host map many pages at once.
	File []byte
	// Text is set for Execute when the page lies in an untouched mapping of an immutable file.
	Text *Text
	// Program may be set for Execute instead, to a mapping of a file that can change and probably will not.
	Program *Range
}

// A Range is the pages in [Start, End).
type Range struct{ Start, End uint64 }

// Text says that all of [Start, End) is executable and shows an immutable file from Offset on.
// That stands until the kernel calls View.Flush for any page in the range.
type Text struct {
	File       image.Hash
	Content    []byte // the whole file
	Offset     uint64
	Start, End uint64
	// VLEN is set by the core, to the length of vectors that a translation is for. 0 stands for the least.
	VLEN int
	// Quirks are set likewise.
	Quirks vector.Quirks
	// Counts is set by the core too, for a translation that counts blocks.
	Counts bool
	// Keeper is the file's *image.Keeper, or is set by Engine.Keep. Content and its translations last only while it is reachable.
	Keeper any
}

// Cause is why Run returned.
type Cause uint8

// The causes. PC is after the instruction for Ecall, Pause, Counter and Called, which count as executed.
// For all others it is at an instruction that is not counted, and has had no effect: but a vector
// access that faults has done the elements before vstart.
const (
	Budget     Cause = iota // the budget was used up at a stopping place
	Ecall                   // a system call
	Pause                   // the pause hint: the guest is spinning
	Counter                 // a read of cycle, time or instret: the kernel sets X[rd], unless rd is 0
	Fault                   // Memory refused Access at Addr
	Misaligned              // an atomic access at an unaligned Addr
	Breakpoint              // ebreak
	Illegal                 // no core has this instruction
	Missing                 // the instruction is in an extension that this core lacks, or needs vector registers
	Watched                 // an access would touch a Watchpoint, at Addr
	Called                  // a Custom instruction has been done
)

// Trap describes the end of a Run. With more than four fields, the compiler would not keep one in registers.
type Trap struct {
	Cause  Cause
	Access Access
	// Foreseen marks a Fault of an instruction that is still to come. If it cannot be served, nothing comes of it.
	Foreseen bool
	// Addr is an address, but for the causes that have a method below.
	Addr uint64
}

// MissingTrap is the Trap of an instruction that the core lacks.
func MissingTrap(needs Extensions) Trap { return Trap{Cause: Missing, Addr: uint64(needs)} }

// Needs is for the cause Missing.
func (t Trap) Needs() Extensions { return Extensions(t.Addr) }

// Steps is for Called and Illegal: how many instructions a Routine has taken.
func (t Trap) Steps() uint64 { return t.Addr }

// CounterTrap is the Trap of an instruction that reads a counter into a register.
func CounterTrap(rd uint8, csr uint16) Trap {
	return Trap{Cause: Counter, Addr: uint64(csr)<<8 | uint64(rd)}
}

// Counter is for that cause.
func (t Trap) Counter() (rd uint8, csr uint16) { return uint8(t.Addr), uint16(t.Addr >> 8) }
