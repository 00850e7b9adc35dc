package abi

// The requests of ptrace. RISC-V has none that steps, and reaches registers only by their sets.
const (
	PTRACE_TRACEME          = 0
	PTRACE_PEEKTEXT         = 1
	PTRACE_PEEKDATA         = 2
	PTRACE_POKETEXT         = 4
	PTRACE_POKEDATA         = 5
	PTRACE_CONT             = 7
	PTRACE_KILL             = 8
	PTRACE_ATTACH           = 16
	PTRACE_DETACH           = 17
	PTRACE_SYSCALL          = 24
	PTRACE_SETOPTIONS       = 0x4200
	PTRACE_GETEVENTMSG      = 0x4201
	PTRACE_GETSIGINFO       = 0x4202
	PTRACE_SETSIGINFO       = 0x4203
	PTRACE_GETREGSET        = 0x4204
	PTRACE_SETREGSET        = 0x4205
	PTRACE_SEIZE            = 0x4206
	PTRACE_INTERRUPT        = 0x4207
	PTRACE_LISTEN           = 0x4208
	PTRACE_PEEKSIGINFO      = 0x4209
	PTRACE_GETSIGMASK       = 0x420a
	PTRACE_SETSIGMASK       = 0x420b
	PTRACE_GET_SYSCALL_INFO = 0x420e
)

// PeekSigInfo is struct ptrace_peeksiginfo_args.
type PeekSigInfo struct {
	Offset uint64
	Shared uint32 // 1 for the signals of the process, and 0 for those of the thread
	Count  int32
}

// TraceEvent is what a tracee stops for, other than a signal or a system call.
type TraceEvent uint8

// The events.
const (
	PTRACE_EVENT_FORK TraceEvent = iota + 1
	PTRACE_EVENT_VFORK
	PTRACE_EVENT_CLONE
	PTRACE_EVENT_EXEC
	PTRACE_EVENT_VFORK_DONE
	PTRACE_EVENT_EXIT
	PTRACE_EVENT_SECCOMP
	PTRACE_EVENT_STOP TraceEvent = 128
)

// TraceOptions has a bit for each event that is wanted, and these.
type TraceOptions uint64

// The other options.
const (
	PTRACE_O_TRACESYSGOOD TraceOptions = 1
	PTRACE_O_EXITKILL     TraceOptions = 1 << 20
	PTRACE_O_MASK                      = 0xff | PTRACE_O_EXITKILL
)

// Wants reports whether the tracee is to stop for an event.
func (o TraceOptions) Wants(event TraceEvent) bool { return o>>event&1 != 0 }

// The kinds of struct ptrace_syscall_info. The first two are also what PTRACE_GETEVENTMSG gives at such a stop.
const (
	PTRACE_SYSCALL_INFO_ENTRY = iota + 1
	PTRACE_SYSCALL_INFO_EXIT
	PTRACE_SYSCALL_INFO_SECCOMP
)

// Sets of registers.
const (
	NT_PRSTATUS     = 1
	NT_PRFPREG      = 2
	NT_RISCV_VECTOR = 0x901
)

// AUDIT_ARCH_RISCV64 names the convention of system calls, to tracers and filters.
const AUDIT_ARCH_RISCV64 = 0xc00000f3
