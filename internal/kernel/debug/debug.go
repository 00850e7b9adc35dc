// Package debug is what a debugger's client and a kernel say to each other.
// The client sends one Request at a time, and gets one Answer to each.
package debug

import (
	"rookery/internal/codec"
	"rookery/internal/riscv"
)

func init() { codec.Register(Request{}, Answer{}, Halted{}) }

// Op is what a Request asks for. Those after Pause need the process to be halted.
type Op uint8

// The operations.
const (
	Attach Op = iota // and halt
	Halt
	Kill
	Pause          // halt, with no Halted
	Resume         // all threads, or with TID only that one
	Detach         // and resume
	ListThreads    //
	ReadAux        // the auxiliary vector, with the program's path
	ReadRegisters  // of TID: x0 to x31, pc, f0 to f31 and fcsr, as 64-bit words
	WriteRegisters // the same
	ReadMemory     // up to Size bytes at Addr
	WriteMemory    // even if it is code
	ListCovers     // those that an earlier debugger has left
	SetCovers      // before a new one is written
	SetSignal      // of TID, before it is resumed
	ReadProc       // the file of /proc/PID whose name is Data
	ReadMapped     // up to Size bytes at the offset Addr of the file that it has mapped, whose path is Data
)

// RegistersSize is the length of the Data that holds a thread's registers. If any core has vectors there follow the words
// of VectorControl, and v0 to v31, each as long as the chip's longest.
const RegistersSize = (32 + 1 + 32 + 1) * 8

// VectorControl names the vector extension's control registers.
var VectorControl = [...]string{"vstart", "vcsr", "vl", "vtype", "vlenb"}

// VectorSize returns the bytes of each vector register in the Data of ReadRegisters.
func VectorSize(data []byte) int { return max(0, len(data)-RegistersSize-8*len(VectorControl)) / 32 }

// Request is from the client.
type Request struct {
	Op         Op
	PID, TID   int32
	Addr, Size uint64
	Data       []byte
	// Signal is the one that the thread is to take when it goes on, or 0. Reported is the one that it was said to have
	// halted for, if any, which it takes only if that is the same.
	Signal, Reported int
	// Covers are the breakpoints that memory, or a copy that fork is making of it, may have. They stand only for this process
	// and while it has a debugger. Any other process, and this one afterwards, runs the instructions beneath them.
	Covers []riscv.Cover
	// Watchpoints apply from a Resume until the next halt.
	Watchpoints []riscv.Watchpoint
	// Follows, in a Resume, has the process halt at each fork and exec. Otherwise those leave the debugger behind.
	Follows bool
	// Heard, in a Resume, is the last Serial that the client has had of the process. If a later one is on its way, the process stays halted.
	Heard uint32
}

// Answer is to a Request.
type Answer struct {
	Failed  bool
	Data    []byte
	Path    string
	Threads []int32
	Covers  []riscv.Cover
	// Kernel is where the thread is whose registers were read.
	Kernel int
}

// Halted says that the process has halted, and for what.
type Halted struct {
	PID, TID int32
	Event    Event
	// Serial counts the process's forks, execs and ends of vforks, since it got this debugger. It is 0 for other events.
	Serial uint32
	// Signal is 0 if the only thread that was resumed has ended. TID is then any other.
	Signal int
	// Watched is set if the thread is about to touch that address, which has a watchpoint.
	Watched *uint64
	Child   int32  // that was forked, and has halted too
	Path    string // of the new program
	Code    int    // with which it has ended, unless by Signal
}

// Event is the kind of a Halted.
type Event uint8

// The events.
const (
	Signalled Event = iota
	Forked
	Vforked
	VforkDone
	Execed
	Ended
)
