// Package event is what the threads of an observed job tell its client. Package insight turns that into
// a list of calls, a timeline and a report. A job that is not observed makes no events.
package event

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
)

func init() { codec.Register(Batch{}, Receipt{}) }

// Batch is some events of one kernel, in order. A profiled job also sends counts of instructions, and symbols.
type Batch struct {
	Events  []Event
	Counts  []Count
	Places  []Place
	Mix     Mix
	Tables  []SymbolTable
	Namings []Naming
	Samples []Sample
}

// Receipt comes from the anchor, and the client sends it back once it has dealt with all that came before.
type Receipt struct{}

// Kind tells events apart.
type Kind uint8

// The kinds of event. Records have their numbers, and the names of all fields in this package, so those must stay.
const (
	// Call is a system call that has returned.
	Call Kind = iota
	// Fault is a wait for a page of another kernel. Args[0] is the address.
	Fault
	// Signal is the signal Number, about to take effect.
	Signal
	// Leave is a migration to kernel Number.
	Leave
	// Spin is a nap that the kernel made a thread take, because it only waited for memory to change.
	Spin
	// End is the end of a thread.
	End
	// Poll is a thread that is in a loop which waits for the word at Args[0] to change.
	Poll
)

// An Event is something that happened to a thread.
type Event struct {
	Kind     Kind
	Kernel   uint16
	PID, TID int32
	// Instructions is how many the thread has executed in its life.
	Instructions uint64
	// Began and Ended are by the guest's clock, which is never behind that of any cause.
	Began, Ended int64
	// Waited says that it took more than one step, and Crossed that it waited for another kernel.
	Waited, Crossed bool
	// Allowed is where the thread may run from now on.
	Allowed Kernels
	// Faults counts the thread's page faults since its last event.
	Faults uint64
	// HandOffs counts the pages that it has taken over since then from other threads on its kernel, and Footprints are those that
	// it has finished. Only a job in lockstep has either.
	HandOffs   uint64
	Footprints []Footprint
	// Fetches counts the pages that it has begun to use since then, which had come from other kernels. It leaves out that of a Fault.
	Fetches uint64
	// Polled is how many of its instructions since then were in loops such as a Poll tells of.
	Polled uint64
	// Messages are those that it has caused since then, if the job tells them. Sharers is how many other threads on its kernel had
	// pages of what a call has unmapped.
	Messages []Message
	Sharers  int
	// Program is the path of the file that an exec has started, in a job in lockstep. For a script it is the interpreter.
	Program string
	// MadeThread is set for a clone whose child shares the caller's memory for good.
	MadeThread bool

	Number uint64
	Args   [6]uint64
	Result uint64
	Errno  uint16
	// Texts has, in the order of the arguments, what those that are Quoted point at. One that could not
	// be read is Unreadable.
	Texts []string
	// Files names what a Channel argument, or each descriptor of a Pair, is open on. If the call Opens a
	// file, it names that.
	Files [2]File
	// Timeout is what a Timeout argument held before the call, in nanoseconds.
	Timeout int64
}

// Kernels is a set with a bit for each kernel. The empty one stands for all.
type Kernels string

// Has reports whether a kernel is in the set.
func (k Kernels) Has(id int) bool { return k == "" || k[id/8]>>(id%8)&1 != 0 }

var futex = uint64(slices.Index(abi.SyscallNames[:], "futex"))

// Name returns that of a call's Number, or "" if it has none.
func (e *Event) Name() string {
	if e.Number >= uint64(len(abi.SyscallNames)) {
		return ""
	}
	return abi.SyscallNames[e.Number]
}

// IsFutexWait reports whether e is a call that waits on a futex.
func (e *Event) IsFutexWait() bool {
	op := e.Args[1] & 0x7f
	return e.Number == futex && (op == abi.FUTEX_WAIT || op == abi.FUTEX_WAIT_BITSET)
}

// IsLockWait reports whether e may be a wait for the usual lock of three states, as in glibc and in Rust.
func (e *Event) IsLockWait() bool {
	const lockedWithWaiters = 2
	return e.IsFutexWait() && uint32(e.Args[2]) == lockedWithWaiters
}

// File names an open file, across the chip.
type File struct {
	Home   uint16
	Serial uint64
	// Named is set for a FIFO.
	Named bool
}

// Unreadable stands for a text whose address was bad.
const Unreadable = "\x00?"

// The most that is told of a buffer, and of a list of strings.
const (
	MostBytes = 48
	MostWords = 32
)

// HasTimeout reports whether a call's Timeout argument points at one. Most operations on a futex use it otherwise.
func (e *Event) HasTimeout(arg int) bool {
	return e.Args[arg] != 0 && (e.Number != futex || e.IsFutexWait())
}
