// Package wire is what the checker and its agents on the chip say to each other: fixed records in the
// chip's byte order, one Reply on stdout for each Request on stdin.
package wire

// Op says what a Request asks for.
type Op uint64

// The operations, and what their Args are.
const (
	// Syscall makes call Args[0] with Args[1:].
	Syscall Op = iota
	// Load, Store and Add are one instruction on the word at Args[0], with the operand Args[1]. They
	// give the word's old value, or EFAULT if they raised SIGSEGV.
	Load
	Store
	Add
	// Move pins the thread to CPU Args[0], with patterns in its registers and memory.
	Move
	// Work spins Args[0] times, with patterns in the thread's registers and memory.
	Work
	// Fork makes a child, which goes to CPU Args[0] and sleeps.
	Fork
	// Lend answers and then sleeps for ever, so that a thread of another process can use its streams.
	Lend
	// Thread starts an agent on the descriptors Args[0] and Args[1], whose first Serial is Args[2].
	Thread
)

// DataSize is the room for a call's strings and buffers.
const DataSize = 128

// Request is one thing for an agent to do.
type Request struct {
	Number uint64
	Op     Op
	Args   [7]uint64
	// Pointers has bit i set if Args[i] is an offset in Data, and stands for that address.
	Pointers uint64
	Data     [DataSize]byte
}

// Reply tells how a Request went.
type Reply struct {
	// Number is the Request's. Serial is the thread's own count of earlier replies, so the two are equal
	// unless a request, a reply or the thread itself was lost or doubled.
	Number, Serial uint64
	Value, Errno   uint64
	// CPU is what getcpu said afterwards.
	CPU uint64
	// Damage counts the registers and words of memory that did not keep their patterns.
	Damage uint64
	Data   [DataSize]byte
}
