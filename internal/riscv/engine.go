package riscv

import "rookery/internal/riscv/vector"

// An Engine translates guest code for the host. It may serve many cores at once.
//
// Generated code does only the common case. Wherever it cannot go on (a trap, a rare instruction) it
// leaves the registers exact, and the interpreter takes over until the next jump.
type Engine interface {
	// File returns the translation of a text, which may not exist yet. Different variants of one text
	// have different slots, as far as chance allows.
	// Direct code uses a window, and the rest uses the TLB.
	File(text *Text, variant int, direct bool) File
	// Keep returns a copy of some pages, as a text at address 0. It returns nil if it has too many.
	Keep(pages []*[PageSize]byte) *Text
	// NewWindow returns an empty window that reaches an address, or nil if there is none to be had.
	NewWindow(highest uint64) Window
	// NewArena returns room for the private translations of one core, for the length and the quirks of some vectors.
	NewArena(vectors Extensions) Arena
	// Enter runs generated code until it exits.
	Enter(state *State, code uintptr)
}

// Code is a translated stretch of guest code.
type Code interface {
	// Entry returns where to enter for the instruction at this offset, or 0.
	Entry(offset uint64) uintptr
	// Locate finds the load or store that direct code does at a host address.
	Locate(host uintptr) (_ Site, ok bool)
}

// A Site is a load or store in direct code.
type Site struct {
	Offset  uint64
	Pending int64   // how many instructions before it have not been counted off Left
	Host    uintptr // where its code begins
}

// A File is the translation of a Text, wherever that is mapped.
type File interface {
	Code
	// Use comes before any of its code is run. The caller keeps the result for as long as it may run some.
	Use() *Use
	// Slot is the element of State.Bases where the code expects the text's address, or NoSlot.
	Slot() int
	// Convention is that of its code, once it has some. An Arena's code has convention 0.
	Convention() int
	// Pending reports whether the translation is still to come.
	Pending() bool
	// Interpreted says that so many instructions were interpreted for want of it. It may wait a little.
	Interpreted(instructions int64)
	// Demand has the translation made without waiting for that.
	Demand()
	// Burst is asked once in every MaxSlice instructions, with the offset of the next. It returns how many the file wants to be told of by Sample.
	Burst(offset uint64) int64
	// Sample says that so many instructions ran from a jump to this offset, and the last jumped.
	Sample(offset uint64, instructions int64)
	// SampleJump says that the indirect jump or call at one offset went to another.
	SampleJump(from, to uint64)
	// Generation grows when Entry begins to lead to better code. The old code stays valid.
	Generation() int
}

// NoSlot is the slot of code that was translated for one address.
const NoSlot = -1

// An Arena holds translations of single pages.
type Arena interface {
	// Translate translates the page at addr, with at least the given entries. It returns nil if the
	// arena is full. With counts, the code counts blocks.
	Translate(page *[PageSize]byte, addr uint64, entries *Halfwords, counts bool) Code
	// Close frees all the code.
	Close()
}

// Halfwords is a set of even offsets in a page, a bit for each.
type Halfwords [PageSize / 2 / 32]uint32

// The sizes of the tables in a State.
const (
	Slots          = 512
	JumpCacheSize  = 1 << 14
	SecondWayShift = 14
	// Conventions is in how many ways an engine may keep the guest's registers in the host's.
	Conventions = 2
	// MaxSlice is the most that generated code is given in Left. Go cannot preempt it, so this bounds
	// how long a collection waits. It bounds the depth of Calls too, since a call checks Left.
	MaxSlice = 1 << 19
	// keptCalls is the greatest depth of Calls that is kept when generated code is entered again.
	keptCalls = 1 << 12
)

// State is all the memory that generated code uses, other than the guest's pages. What every run uses comes first, since Go
// reads the first byte to check a pointer for nil.
type State struct {
	Top        uintptr // the address of the innermost of Calls
	Window     uintptr // the window's Base, or 0
	WindowSize uint64  // its Size, or the greatest number
	// Addr is the host's address for ExitFault, with the low bit set for a store, and the guest's for
	// ExitMiss. Code that is entered at Resume takes it for the host's, and any other for Window.
	Addr       uintptr
	Resume     uintptr // for ExitMiss, where to go on
	HostStack  uintptr
	HostFloat  uint32 // room for the host's floating-point status
	Left       int64  // the instructions left to run, which may fall below 0
	Pending    int64  // for ExitMiss, how much of Left the code at Resume will count again
	Swaps      uint64 // the engine's own: 0 for an entry, and left as it is for code that goes on
	Convention int    // of the code that is entered, and of all that Calls lead to
	Exit       Exit
	Missed     struct {
		Size   uint8
		Access Access
	} // for ExitMiss
	Extensions Extensions
	Shapes     Shapes

	_ uint64 // aligns what follows, which is copied at every trap
	Registers
	TLB TLB

	// Jumps has two ways, each with a part for each convention. The first is indexed by the guest address halved. An entry that is
	// displaced from there goes to the second, which is indexed by that plus the address shifted by SecondWayShift.
	Jumps [2 * Conventions * JumpCacheSize]Jump
	// Calls is the host's stack while generated code runs, with room for a trampoline. It only predicts
	// returns: any part of it may be dropped at any time.
	Calls [8 + MaxSlice + keptCalls]Call
	Bases [Slots]uint64

	// The rest is last, where a view that never uses it never touches its pages.
	Vector vector.Unit
	// Body has a bit for each element below vl, in as many words as the type has elements for.
	Body [8 * vector.MaxSize / 64]uint64
	Log  BlockLog
}

// A Call is a return that is expected.
type Call struct {
	Host  uintptr
	Guest uint64
}

// A Jump is a known entry.
type Jump struct {
	Guest uint64
	Host  uintptr
}

// Exit is why generated code returned.
type Exit uint32

// The exits.
const (
	ExitInterpret Exit = iota // it cannot do the instruction at PC
	ExitJump                  // it has no entry for PC
	ExitStop                  // Left was used up at the stopping place before PC
	ExitEcall                 // the instruction before PC was an ECALL
	ExitMiss                  // the load or store at PC is not in the TLB
	// ExitFault means that the host refused an access to the window. PC is the host's.
	ExitFault
	// ExitCall means that Left was used up on the way into a call that would return to PC. The call has
	// been counted but has only set RA, so it can be done again. It is a JAL or a JALR of four bytes, and if it is a JALR
	// through RA then it includes the AUIPC before.
	ExitCall
)

// A Use is kept by whoever may run the code of a File. While none is reachable, the host need not watch that code for damage.
type Use struct{ Of File }
