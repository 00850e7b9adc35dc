package event

import (
	"slices"
	"strings"

	"rookery/internal/abi"
)

// The letters of a signature, one for each argument. The others are 'd' for an int, 'l' for a long, 'x' for
// flags or an address, 'o' for a mode, 'a' for a directory's descriptor and 'S' for a signal.
const (
	String  = 's'
	Words   = 'v' // a list of strings, told with a zero byte after each
	In      = 'i' // a buffer whose length is the next argument
	Out     = 'r' // a buffer whose length is the result
	Channel = 'f' // a descriptor through which one thread may wake another
	Pair    = 'p' // where the two descriptors of a pipe go
	Timeout = 't' // a struct timespec that bounds a wait
)

// Quoted reports whether an argument has a place in Event.Texts.
func Quoted(letter byte) bool { return strings.IndexByte("svirp", letter) >= 0 }

// Opens reports whether a call's result is a new descriptor, through which one thread may wake another.
func (e *Event) Opens() bool {
	switch e.Name() {
	case "ioctl":
		return uint32(e.Args[1]) == abi.TIOCGPTPEER
	case "openat", "openat2", "socket", "accept", "accept4", "eventfd2", "timerfd_create", "inotify_init1", "signalfd4":
		return true
	}
	return false
}

// Signature describes the arguments of a call.
func Signature(number uint64) string {
	if number < uint64(len(signatures)) {
		return signatures[number]
	}
	return unknown
}

const unknown = "xxxxxx"

var signatures = func() []string {
	byName := map[string]string{}
	for entry := range strings.FieldsSeq(table) {
		name, letters, _ := strings.Cut(entry, ":")
		byName[name] = letters
	}
	list := slices.Repeat([]string{unknown}, len(abi.SyscallNames))
	for number, name := range &abi.SyscallNames {
		if name == "" {
			continue // as most are
		}
		if letters, known := byName[name]; known {
			list[number] = letters
		}
	}
	return list
}()

const table = `
read:frl write:fil readv:fxd writev:fxd pread64:drll pwrite64:dill preadv:dxdl pwritev:dxdl lseek:dld sendfile:ddxl
copy_file_range:dxdxlx splice:dxdxlx
openat:asxo close:d close_range:ddx dup:d dup3:ddx fcntl:ddx ioctl:dxx flock:dd pipe2:px memfd_create:sx
newfstatat:asxx fstat:dx statx:asxxx statfs:sx fstatfs:dx faccessat:aso faccessat2:asox readlinkat:asrl getdents64:dxl
getcwd:rl chdir:s fchdir:d umask:o mkdirat:aso mknodat:asox unlinkat:asx symlinkat:sas linkat:asasx renameat2:asasx
chroot:s mount:sssxs umount2:sx pivot_root:ss unshare:x setns:dx
truncate:sl ftruncate:dl fallocate:dxll fchmod:do fchmodat:aso fchown:ddd fchownat:asddx utimensat:asxx fsync:d fdatasync:d sync:
getxattr:ssxl lgetxattr:ssxl fgetxattr:dsxl listxattr:sxl llistxattr:sxl fadvise64:dlld
ppoll:xdtx pselect6:dxxxtx epoll_create1:x epoll_ctl:dddx epoll_pwait:dxddx epoll_pwait2:dxdtx eventfd2:dx signalfd4:dxlx
timerfd_create:dx timerfd_settime:dxxx
socket:dxd socketpair:dxdp bind:dxd listen:dd accept:dxx accept4:dxxx connect:dxd shutdown:dd getsockname:dxx getpeername:dxx
sendto:filxxd recvfrom:frlxxx sendmsg:fxx recvmsg:fxx setsockopt:dddxd getsockopt:dddxx
setxattr:ssxlx lsetxattr:ssxlx fsetxattr:dsxlx removexattr:ss lremovexattr:ss fremovexattr:ds flistxattr:dxl tee:ddlx vmsplice:dxdx
inotify_init1:x inotify_add_watch:dsx inotify_rm_watch:dd
mq_open:sxox mq_unlink:s mq_timedsend:dildt mq_timedreceive:drlxt mq_notify:dx mq_getsetattr:dxx
msgget:xo msgctl:ddx msgsnd:dxlo msgrcv:dxllo semget:xdo semctl:dddx semop:dxd semtimedop:dxdt shmget:xlo shmctl:ddx shmat:dxo shmdt:x
brk:x mmap:xlxxdx munmap:xl mprotect:xlx mremap:xllxx madvise:xld msync:xlx riscv_flush_icache:xxx membarrier:dx
clone:xxxxx clone3:xl execve:svx execveat:asvxx exit:d exit_group:d wait4:dxxx waitid:ddxxx
getpid: getppid: gettid: getuid: geteuid: getgid: getegid: getpgid:d setpgid:dd getsid:d setsid: set_tid_address:x
set_robust_list:xl rseq:xlxx futex:xddtxx prlimit64:ddxx getrusage:dx times:x prctl:dxxxx uname:x sysinfo:x getrandom:xlx
riscv_hwprobe:xllxx sched_yield: sched_getaffinity:dlx sched_setaffinity:dlx getcpu:xx
kill:dS tkill:dS tgkill:ddS rt_sigaction:Sxx rt_sigprocmask:dxx rt_sigreturn: rt_sigsuspend:x rt_sigtimedwait:xxt sigaltstack:xx
clock_gettime:dx clock_getres:dx gettimeofday:xx adjtimex:x clock_adjtime:dx nanosleep:tx clock_nanosleep:dxtx setitimer:dxx
openat2:asxl seccomp:dxx mbind:xldxlx set_mempolicy:dxl get_mempolicy:xxlxx ptrace:ddxx process_vm_readv:dxdxdx process_vm_writev:dxdxdx
cap_derive:dx cap_revoke:d cap_rights:d`
