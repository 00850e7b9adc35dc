package abi

import "encoding/binary"

// Signal is a signal's number, 1 to MaxSignal.
type Signal uint8

// The signals.
const (
	SIGHUP Signal = iota + 1
	SIGINT
	SIGQUIT
	SIGILL
	SIGTRAP
	SIGABRT
	SIGBUS
	SIGFPE
	SIGKILL
	SIGUSR1
	SIGSEGV
	SIGUSR2
	SIGPIPE
	SIGALRM
	SIGTERM
	SIGSTKFLT
	SIGCHLD
	SIGCONT
	SIGSTOP
	SIGTSTP
	SIGTTIN
	SIGTTOU
	SIGURG
	SIGXCPU
	SIGXFSZ
	SIGVTALRM
	SIGPROF
	SIGWINCH
	SIGIO
	SIGPWR
	SIGSYS
	SIGRTMIN
	MaxSignal Signal = 64
)

// SigSet is a set of signals.
type SigSet uint64

// Set is the set of just this signal.
func (s Signal) Set() SigSet { return 1 << (s - 1) }

// Has reports whether the signal is in the set.
func (s SigSet) Has(signal Signal) bool { return s&signal.Set() != 0 }

// SigAction is struct sigaction, which has no restorer on RISC-V.
type SigAction struct {
	Handler uint64
	Flags   uint64
	Mask    SigSet
}

// Handlers that are not addresses.
const (
	SIG_DFL = 0
	SIG_IGN = 1
)

// Flags of a SigAction.
const (
	SA_NOCLDSTOP = 0x1
	SA_NOCLDWAIT = 0x2
	SA_ONSTACK   = 0x08000000
	SA_RESTART   = 0x10000000
	SA_NODEFER   = 0x40000000
	SA_RESETHAND = 0x80000000
)

// What rt_sigprocmask can do.
const (
	SIG_BLOCK = iota
	SIG_UNBLOCK
	SIG_SETMASK
)

// SignalStack is stack_t.
type SignalStack struct {
	Base  uint64
	Flags uint32
	_     uint32
	Size  uint64
}

// Flags and limits of a SignalStack.
const (
	SS_ONSTACK    = 1
	SS_DISABLE    = 2
	SS_AUTODISARM = 1 << 31
	MINSIGSTKSZ   = 2048
)

// Codes of a SigInfo.
const (
	SI_USER     = 0
	SI_KERNEL   = 0x80
	SI_QUEUE    = -1
	SI_TIMER    = -2
	SI_MESGQ    = -3
	SI_TKILL    = -6
	ILL_ILLOPC  = 1
	SEGV_MAPERR = 1
	SEGV_ACCERR = 2
	BUS_ADRALN  = 1
	BUS_ADRERR  = 2
	TRAP_BRKPT  = 1
	TRAP_HWBKPT = 4

	POLL_IN  = 1
	POLL_OUT = 2
	POLL_PRI = 5

	CLD_EXITED    = 1
	CLD_KILLED    = 2
	CLD_DUMPED    = 3
	CLD_TRAPPED   = 4
	CLD_STOPPED   = 5
	CLD_CONTINUED = 6
)

// SigInfo is what is used of siginfo_t. Its union is read as the sender and a value, which is how
// most kinds lay it out.
type SigInfo struct {
	Signal Signal
	// HasPID says that PID and UID are the chip's, which the receiver may know by other numbers.
	HasPID bool
	Errno  uint16 // only from a seccomp filter
	Code   int32
	PID    int32  // or a timer's id, or the low half of an address
	UID    int32  // or a timer's overruns, or the high half
	Value  uint64 // or a child's status
}

// SigInfoSize is the size of siginfo_t.
const SigInfoSize = 128

// FaultInfo describes a signal that an instruction caused.
func FaultInfo(signal Signal, code int32, addr uint64) SigInfo {
	return SigInfo{Signal: signal, Code: code, PID: int32(addr), UID: int32(addr >> 32)}
}

// Bytes lays it out as siginfo_t.
func (s SigInfo) Bytes() []byte {
	b := make([]byte, SigInfoSize)
	b[0] = byte(s.Signal)
	binary.LittleEndian.PutUint16(b[4:], s.Errno)
	binary.LittleEndian.PutUint32(b[8:], uint32(s.Code))
	binary.LittleEndian.PutUint32(b[16:], uint32(s.PID))
	binary.LittleEndian.PutUint32(b[20:], uint32(s.UID))
	binary.LittleEndian.PutUint64(b[24:], s.Value)
	return b
}

// ParseSigInfo is the reverse of Bytes.
func ParseSigInfo(b []byte) SigInfo {
	word := func(at int) int32 { return int32(binary.LittleEndian.Uint32(b[at:])) }
	return SigInfo{Signal(b[0]), false, uint16(word(4)), word(8), word(16), word(20), binary.LittleEndian.Uint64(b[24:])}
}
