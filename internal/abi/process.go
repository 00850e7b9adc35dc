package abi

// Flags of clone.
const (
	CSIGNAL              = 0xff
	CLONE_VM             = 0x100
	CLONE_FS             = 0x200
	CLONE_FILES          = 0x400
	CLONE_SIGHAND        = 0x800
	CLONE_PIDFD          = 0x1000
	CLONE_PTRACE         = 0x2000
	CLONE_VFORK          = 0x4000
	CLONE_PARENT         = 0x8000
	CLONE_THREAD         = 0x10000
	CLONE_SYSVSEM        = 0x40000
	CLONE_SETTLS         = 0x80000
	CLONE_PARENT_SETTID  = 0x100000
	CLONE_CHILD_CLEARTID = 0x200000
	CLONE_DETACHED       = 0x400000
	CLONE_UNTRACED       = 0x800000
	CLONE_CHILD_SETTID   = 0x1000000
	CLONE_CLEAR_SIGHAND  = 0x100000000
	CLONE_IO             = 0x80000000
)

// Options of wait4 and waitid.
const (
	WNOHANG    = 1
	WSTOPPED   = 2
	WEXITED    = 4
	WCONTINUED = 8
	WNOWAIT    = 0x1000000
	// Linux spells these three with two underscores before them.
	WNOTHREAD = 0x20000000
	WALL      = 0x40000000
	WCLONE    = 0x80000000
	WTHREADS  = WNOTHREAD | WALL | WCLONE
)

// Whom waitid waits for.
const (
	P_ALL = iota
	P_PID
	P_PGID
	P_PIDFD
)

// WaitStatus is what wait4 tells of a child.
type WaitStatus uint32

// StatusContinued is the status of a child that SIGCONT has resumed.
const StatusContinued WaitStatus = 0xffff

// StatusExited is the status of a child that called exit.
func StatusExited(code int) WaitStatus { return WaitStatus(code&0xff) << 8 }

// StatusKilled is the status of a child that a signal ended.
func StatusKilled(signal Signal) WaitStatus { return WaitStatus(signal) }

// StatusDumped is added to StatusKilled if the child has left a core file.
const StatusDumped WaitStatus = 0x80

// StatusStopped is the status of a child that a signal stopped.
func StatusStopped(signal Signal) WaitStatus { return WaitStatus(signal)<<8 | 0x7f }

// Stopped reports whether it is the status of a stop.
func (s WaitStatus) Stopped() bool { return s&0xff == 0x7f }

// Decode returns the CLD_ code, and the exit code or signal that goes with it.
func (s WaitStatus) Decode() (code int32, value uint64) {
	switch {
	case s == StatusContinued:
		return CLD_CONTINUED, uint64(SIGCONT)
	case s&0x7f == 0x7f:
		return CLD_STOPPED, uint64(s >> 8)
	case s&StatusDumped != 0:
		return CLD_DUMPED, uint64(s & 0x7f)
	case s&0x7f != 0:
		return CLD_KILLED, uint64(s & 0x7f)
	}
	return CLD_EXITED, uint64(s >> 8)
}

// Rlimit is struct rlimit.
type Rlimit struct{ Cur, Max uint64 }

// Resources that have a limit.
const (
	RLIMIT_CPU = iota
	RLIMIT_FSIZE
	RLIMIT_DATA
	RLIMIT_STACK
	RLIMIT_CORE
	RLIMIT_RSS
	RLIMIT_NPROC
	RLIMIT_NOFILE
	RLIMIT_MEMLOCK
	RLIMIT_AS
	RLIMIT_LOCKS
	RLIMIT_SIGPENDING
	RLIMIT_MSGQUEUE
	RLIMIT_NICE
	RLIMIT_RTPRIO
	RLIMIT_RTTIME
	RLIM_NLIMITS
)

// RLIM_INFINITY is no limit.
const RLIM_INFINITY = ^uint64(0)

// Rusage is struct rusage.
type Rusage struct {
	User, System        Timeval
	MaxRSS              int64 // KiB
	_                   [3]int64
	MinorFaults         uint64
	_                   [7]int64
	VoluntarySwitches   uint64
	InvoluntarySwitches uint64
}

// Operations of prctl.
const (
	PR_SET_PDEATHSIG       = 1
	PR_GET_PDEATHSIG       = 2
	PR_GET_DUMPABLE        = 3
	PR_SET_DUMPABLE        = 4
	PR_GET_KEEPCAPS        = 7
	PR_SET_KEEPCAPS        = 8
	PR_SET_NAME            = 15
	PR_GET_NAME            = 16
	PR_CAPBSET_READ        = 23
	PR_CAPBSET_DROP        = 24
	PR_SET_SECUREBITS      = 28
	PR_SET_TIMERSLACK      = 29
	PR_GET_TIMERSLACK      = 30
	PR_MCE_KILL            = 33
	PR_MCE_KILL_GET        = 34
	PR_SET_CHILD_SUBREAPER = 36
	PR_GET_CHILD_SUBREAPER = 37
	PR_SET_NO_NEW_PRIVS    = 38
	PR_GET_NO_NEW_PRIVS    = 39

	PR_MCE_KILL_CLEAR, PR_MCE_KILL_SET, PR_MCE_KILL_DEFAULT = 0, 1, 2

	PR_GET_SECUREBITS = 27
	PR_CAP_AMBIENT    = 47

	PR_SET_TAGGED_ADDR_CTRL = 55
	PR_GET_TAGGED_ADDR_CTRL = 56
	PR_RISCV_V_SET_CONTROL  = 69
	PR_RISCV_V_GET_CONTROL  = 70

	PR_SET_PTRACER = 0x59616d61
	// PR_OFFER_DESCRIPTORS is Rookery's own.
	PR_OFFER_DESCRIPTORS = 0x526f6f6b
)

// Those of Linux's capabilities that some call asks for.
const (
	CAP_CHOWN            = 0
	CAP_DAC_OVERRIDE     = 1
	CAP_DAC_READ_SEARCH  = 2
	CAP_FOWNER           = 3
	CAP_FSETID           = 4
	CAP_KILL             = 5
	CAP_SETGID           = 6
	CAP_SETUID           = 7
	CAP_SETPCAP          = 8
	CAP_LINUX_IMMUTABLE  = 9
	CAP_NET_BIND_SERVICE = 10
	CAP_NET_ADMIN        = 12
	CAP_IPC_LOCK         = 14
	CAP_IPC_OWNER        = 15
	CAP_SYS_CHROOT       = 18
	CAP_SYS_PTRACE       = 19
	CAP_SYS_ADMIN        = 21
	CAP_SYS_NICE         = 23
	CAP_SYS_RESOURCE     = 24
	CAP_MKNOD            = 27
	CAP_LEASE            = 28
	CAP_SETFCAP          = 31
	CAP_MAC_OVERRIDE     = 32
)

// CAP_LAST_CAP is the number of Linux's last capability.
const CAP_LAST_CAP = 40

// A thread's securebits, which say how its capabilities follow its user ids.
const (
	SECBIT_NOROOT = 1 << (2 * iota)
	SECBIT_NO_SETUID_FIXUP
	SECBIT_KEEP_CAPS
	SECBIT_NO_CAP_AMBIENT_RAISE
)

// NGROUPS_MAX is how many supplementary groups a thread can have.
const NGROUPS_MAX = 65536

// Flags of a personality.
const (
	UNAME26           = 0x20000
	ADDR_NO_RANDOMIZE = 0x40000
	READ_IMPLIES_EXEC = 0x400000
	STICKY_TIMEOUTS   = 0x4000000
)

// Policies of scheduling, and the flag that keeps one from children.
const (
	SCHED_OTHER    = 0
	SCHED_FIFO     = 1
	SCHED_RR       = 2
	SCHED_BATCH    = 3
	SCHED_IDLE     = 5
	SCHED_DEADLINE = 6

	SCHED_RESET_ON_FORK = 0x40000000
)

// Whose nice value is meant.
const (
	PRIO_PROCESS = iota
	PRIO_PGRP
	PRIO_USER
)

// Entries of the auxiliary vector.
const (
	AT_NULL   = 0
	AT_PHDR   = 3
	AT_PHENT  = 4
	AT_PHNUM  = 5
	AT_PAGESZ = 6
	AT_BASE   = 7
	AT_FLAGS  = 8
	AT_ENTRY  = 9
	AT_UID    = 11
	AT_EUID   = 12
	AT_GID    = 13
	AT_EGID   = 14
	AT_HWCAP  = 16
	AT_CLKTCK = 17
	AT_SECURE = 23
	AT_RANDOM = 25
	AT_EXECFN = 31

	AT_SYSINFO_EHDR      = 33
	AT_L1I_CACHESIZE     = 40
	AT_L1I_CACHEGEOMETRY = 41
	AT_L1D_CACHESIZE     = 42
	AT_L1D_CACHEGEOMETRY = 43
	AT_L2_CACHESIZE      = 44
	AT_L2_CACHEGEOMETRY  = 45
	AT_L3_CACHESIZE      = 46
	AT_L3_CACHEGEOMETRY  = 47
	AT_MINSIGSTKSZ       = 51
)

// Registers that the ABI gives a meaning.
const (
	RegRA = 1
	RegSP = 2
	RegTP = 4
	RegA0 = 10
	RegA7 = 17
)

// What uname tells. The release is that of the Linux whose ABI this follows.
const (
	HOST_NAME_MAX = 64
	Hostname      = "rookery"
	KernelRelease = "6.12.0-rookery"
	// OldKernelRelease is the same release, as UNAME26 spells it.
	OldKernelRelease = "2.6.72-rookery"
	KernelVersion    = "#1 SMP Rookery"
	DomainName       = "(none)"
)
