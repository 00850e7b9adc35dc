package insight

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
)

// A vocabulary names the values of one kind of argument. The bits of its mask hold a choice, and each of the others is a flag.
type vocabulary struct {
	mask    uint64
	choices map[uint64]string
	flags   [64]string
}

func (v *vocabulary) format(x uint64) string {
	var words []string
	if choice, known := v.choices[x&v.mask]; known {
		words, x = append(words, choice), x&^v.mask
	} else if uint32(v.mask) == 1<<32-1 {
		return strconv.Itoa(int(int32(x)))
	}
	for bit, name := range v.flags {
		if x&(1<<bit) != 0 && name != "" {
			words, x = append(words, name), x&^(1<<bit)
		}
	}
	if x != 0 {
		words = append(words, fmt.Sprintf("%#x", x))
	}
	if len(words) == 0 {
		return "0"
	}
	return strings.Join(words, "|")
}

type argument struct {
	call  string
	index int
}

// vocabularies reads the table below.
var vocabularies = sync.OnceValue(func() map[argument]*vocabulary {
	all := map[argument]*vocabulary{}
	for paragraph := range strings.SplitSeq(namedArguments, ";") {
		v, prefix, value, isFlag := &vocabulary{choices: map[uint64]string{}}, "", uint64(0), false
		for word := range strings.FieldsSeq(paragraph) {
			name, number, numbered := strings.Cut(word, "=")
			n, _ := strconv.ParseUint(number, 0, 64)
			switch call, index, isArgument := strings.Cut(word, ":"); {
			case isArgument:
				all[argument{call, int(index[0] - '0')}] = v
			case name == "choice":
				v.mask, value, isFlag = n, 0, false
			case name == "bits":
				value, isFlag = 0, true
			case name == "prefix":
				prefix = number
			default:
				if numbered {
					value = n
				}
				if isFlag {
					v.flags[value] = prefix + name
				} else {
					v.choices[value] = prefix + name
				}
				value++
			}
		}
	}
	return all
})

// namedArguments has a paragraph for each vocabulary. It begins with the arguments that use it, counted from 0. Names are
// numbered on from the last that has a number: by value after "choice=MASK", and by the place of their bit after "bits".
const namedArguments = `
openat:2 mq_open:1 prefix=O_ choice=3 RDONLY WRONLY RDWR
	bits CREAT=6 EXCL NOCTTY TRUNC APPEND NONBLOCK DSYNC ASYNC DIRECT LARGEFILE DIRECTORY NOFOLLOW NOATIME CLOEXEC SYNC PATH TMPFILE;
pipe2:1 dup3:2 prefix=O_ bits NONBLOCK=11 DIRECT=14 CLOEXEC=19;
eventfd2:1 prefix=EFD_ bits SEMAPHORE NONBLOCK=11 CLOEXEC=19;
signalfd4:3 prefix=SFD_ bits NONBLOCK=11 CLOEXEC=19;
timerfd_create:1 prefix=TFD_ bits NONBLOCK=11 CLOEXEC=19;
timerfd_settime:1 prefix=TFD_TIMER_ bits ABSTIME CANCEL_ON_SET;
inotify_init1:0 prefix=IN_ bits NONBLOCK=11 CLOEXEC=19;
inotify_add_watch:2 prefix=IN_ bits ACCESS MODIFY ATTRIB CLOSE_WRITE CLOSE_NOWRITE OPEN MOVED_FROM MOVED_TO CREATE DELETE DELETE_SELF
	MOVE_SELF ONLYDIR=24 DONT_FOLLOW EXCL_UNLINK MASK_CREATE=28 MASK_ADD ONESHOT=31;
epoll_create1:0 prefix=EPOLL_ bits CLOEXEC=19;
epoll_ctl:1 prefix=EPOLL_CTL_ choice=0xffffffff ADD=1 DEL MOD;
memfd_create:1 prefix=MFD_ bits CLOEXEC ALLOW_SEALING HUGETLB NOEXEC_SEAL EXEC;
close_range:2 prefix=CLOSE_RANGE_ bits UNSHARE=1 CLOEXEC;
newfstatat:3 statx:2 linkat:4 fchownat:4 utimensat:3 execveat:4 prefix=AT_
	bits SYMLINK_NOFOLLOW=8 SYMLINK_FOLLOW=10 NO_AUTOMOUNT EMPTY_PATH STATX_FORCE_SYNC STATX_DONT_SYNC;
unlinkat:2 prefix=AT_ bits REMOVEDIR=9;
faccessat2:3 prefix=AT_ bits SYMLINK_NOFOLLOW=8 EACCESS EMPTY_PATH=12;
faccessat:2 faccessat2:2 choice=7 F_OK bits X_OK W_OK R_OK;
statx:3 prefix=STATX_ choice=0x7ff BASIC_STATS=0x7ff bits TYPE MODE NLINK UID GID ATIME MTIME CTIME INO SIZE BLOCKS BTIME MNT_ID;
renameat2:4 prefix=RENAME_ bits NOREPLACE EXCHANGE WHITEOUT;
lseek:2 prefix=SEEK_ choice=0xffffffff SET CUR END DATA HOLE;
fallocate:1 prefix=FALLOC_FL_ bits KEEP_SIZE PUNCH_HOLE COLLAPSE_RANGE=3 ZERO_RANGE INSERT_RANGE;
fadvise64:3 prefix=POSIX_FADV_ choice=0xffffffff NORMAL RANDOM SEQUENTIAL WILLNEED DONTNEED NOREUSE;
flock:1 prefix=LOCK_ bits SH EX NB UN;
splice:5 tee:3 vmsplice:3 prefix=SPLICE_F_ bits MOVE NONBLOCK MORE GIFT;
setxattr:4 lsetxattr:4 fsetxattr:4 prefix=XATTR_ bits CREATE REPLACE;
fcntl:1 prefix=F_ choice=0xffffffff DUPFD GETFD SETFD GETFL SETFL GETLK SETLK SETLKW SETOWN GETOWN SETSIG GETSIG SETOWN_EX=15 GETOWN_EX
	OFD_GETLK=36 OFD_SETLK OFD_SETLKW SETLEASE=1024 GETLEASE NOTIFY DUPFD_CLOEXEC=1030 SETPIPE_SZ GETPIPE_SZ ADD_SEALS GET_SEALS;
F_SETFD:2 bits FD_CLOEXEC;
F_SETFL:2 prefix=O_ choice=3 RDONLY WRONLY RDWR bits APPEND=10 NONBLOCK ASYNC=13 DIRECT LARGEFILE NOATIME=18;
F_ADD_SEALS:2 prefix=F_SEAL_ bits SEAL SHRINK GROW WRITE FUTURE_WRITE;
ioctl:1 choice=0x7fffffff TCGETS=0x5401 TCSETS TCSETSW TCSETSF TCSBRK=0x5409 TCXONC TCFLSH TIOCSCTTY=0x540e TIOCGPGRP TIOCSPGRP TIOCOUTQ
	TIOCGWINSZ=0x5413 TIOCSWINSZ FIONREAD=0x541b FIONBIO=0x5421 TIOCNOTTY FIONCLEX=0x5450 FIOCLEX FICLONE=0x40049409;
mmap:2 mprotect:2 prefix=PROT_ choice=7 NONE bits READ WRITE EXEC GROWSDOWN=24;
mmap:3 prefix=MAP_ choice=3 SHARED=1 PRIVATE SHARED_VALIDATE
	bits FIXED=4 ANONYMOUS GROWSDOWN=8 DENYWRITE=11 EXECUTABLE LOCKED NORESERVE POPULATE NONBLOCK STACK HUGETLB SYNC FIXED_NOREPLACE;
mremap:3 prefix=MREMAP_ bits MAYMOVE FIXED DONTUNMAP;
msync:2 prefix=MS_ bits ASYNC INVALIDATE SYNC;
madvise:2 prefix=MADV_ choice=0xffffffff NORMAL RANDOM SEQUENTIAL WILLNEED DONTNEED FREE=8 REMOVE DONTFORK DOFORK MERGEABLE UNMERGEABLE
	HUGEPAGE NOHUGEPAGE DONTDUMP DODUMP WIPEONFORK KEEPONFORK COLD PAGEOUT POPULATE_READ POPULATE_WRITE;
mount:3 prefix=MS_ bits RDONLY NOSUID NODEV NOEXEC SYNCHRONOUS REMOUNT NOSYMFOLLOW=8 NOATIME=10 NODIRATIME BIND MOVE REC SILENT UNBINDABLE=17 PRIVATE SLAVE SHARED;
clone:0 unshare:0 setns:1 choice=0xff SIGCHLD=17 prefix=CLONE_ bits VM=8 FS FILES SIGHAND PIDFD PTRACE VFORK PARENT THREAD NEWNS SYSVSEM SETTLS PARENT_SETTID
	CHILD_CLEARTID DETACHED UNTRACED CHILD_SETTID NEWCGROUP NEWUTS NEWIPC NEWUSER NEWPID NEWNET IO;
wait4:2 waitid:3 bits WNOHANG WSTOPPED WEXITED WCONTINUED WNOWAIT=24 __WNOTHREAD=29 __WALL __WCLONE;
waitid:0 prefix=P_ choice=0xffffffff ALL PID PGID PIDFD;
futex:1 prefix=FUTEX_ choice=0x7f WAIT WAKE FD REQUEUE CMP_REQUEUE WAKE_OP LOCK_PI UNLOCK_PI TRYLOCK_PI WAIT_BITSET WAKE_BITSET
	WAIT_REQUEUE_PI CMP_REQUEUE_PI LOCK_PI2 bits PRIVATE_FLAG=7 CLOCK_REALTIME;
rt_sigprocmask:0 prefix=SIG_ choice=0xffffffff BLOCK UNBLOCK SETMASK;
prlimit64:1 prefix=RLIMIT_ choice=0xffffffff CPU FSIZE DATA STACK CORE RSS NPROC NOFILE MEMLOCK AS LOCKS SIGPENDING MSGQUEUE NICE RTPRIO RTTIME;
getrusage:0 prefix=RUSAGE_ choice=0xffffffff SELF THREAD CHILDREN=0xffffffff;
prctl:0 prefix=PR_ choice=0xffffffff SET_PDEATHSIG=1 GET_PDEATHSIG GET_DUMPABLE SET_DUMPABLE SET_NAME=15 GET_NAME CAPBSET_READ=23
	SET_CHILD_SUBREAPER=36 GET_CHILD_SUBREAPER SET_NO_NEW_PRIVS GET_NO_NEW_PRIVS;
getrandom:2 prefix=GRND_ bits NONBLOCK RANDOM INSECURE;
clock_gettime:0 clock_getres:0 clock_nanosleep:0 timerfd_create:0 prefix=CLOCK_ choice=0xffffffff REALTIME MONOTONIC PROCESS_CPUTIME_ID
	THREAD_CPUTIME_ID MONOTONIC_RAW REALTIME_COARSE MONOTONIC_COARSE BOOTTIME TAI=11;
clock_nanosleep:1 bits TIMER_ABSTIME;
setitimer:0 prefix=ITIMER_ choice=0xffffffff REAL VIRTUAL PROF;
socket:0 socketpair:0 prefix=AF_ choice=0xffffffff UNIX=1 INET INET6=10 NETLINK=16;
socket:1 socketpair:1 accept4:3 prefix=SOCK_ choice=0xf STREAM=1 DGRAM RAW SEQPACKET=5 bits NONBLOCK=11 CLOEXEC=19;
shutdown:1 prefix=SHUT_ choice=0xffffffff RD WR RDWR;
setsockopt:1 getsockopt:1 prefix=SOL_ choice=0xffffffff IP SOCKET TCP=6 IPV6=41;
SOL_SOCKET:2 prefix=SO_ choice=0xffffffff REUSEADDR=2 TYPE ERROR BROADCAST=6 SNDBUF RCVBUF KEEPALIVE OOBINLINE LINGER=13 REUSEPORT=15 PASSCRED
	PEERCRED RCVTIMEO=20 SNDTIMEO;
sendto:3 recvfrom:3 sendmsg:2 recvmsg:2 prefix=MSG_ bits OOB PEEK DONTROUTE CTRUNC TRUNC=5 DONTWAIT EOR WAITALL NOSIGNAL=14 MORE CMSG_CLOEXEC=30`
