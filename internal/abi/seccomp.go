package abi

// What a seccomp filter may return. The low 16 bits are data for the action.
const (
	SECCOMP_RET_KILL_PROCESS = 0x80000000
	SECCOMP_RET_KILL_THREAD  = 0
	SECCOMP_RET_TRAP         = 0x00030000
	SECCOMP_RET_ERRNO        = 0x00050000
	SECCOMP_RET_USER_NOTIF   = 0x7fc00000
	SECCOMP_RET_TRACE        = 0x7ff00000
	SECCOMP_RET_LOG          = 0x7ffc0000
	SECCOMP_RET_ALLOW        = 0x7fff0000
)

// The operations and flags of seccomp, and the options and modes of prctl.
const (
	SECCOMP_SET_MODE_STRICT  = 0
	SECCOMP_SET_MODE_FILTER  = 1
	SECCOMP_GET_ACTION_AVAIL = 2

	SECCOMP_FILTER_FLAG_TSYNC       = 1
	SECCOMP_FILTER_FLAG_LOG         = 2
	SECCOMP_FILTER_FLAG_SPEC_ALLOW  = 4
	SECCOMP_FILTER_FLAG_TSYNC_ESRCH = 16

	PR_GET_SECCOMP      = 21
	PR_SET_SECCOMP      = 22
	SECCOMP_MODE_STRICT = 1
	SECCOMP_MODE_FILTER = 2
)

// SYS_SECCOMP is the code of a SIGSYS from a filter.
const SYS_SECCOMP = 1
