/* The calls that grind makes, with the kinds of their arguments. A gang makes most of its calls from one theme. */

enum { FILES, NAMES, MEMORY, SOCKETS, WAITS, PROCESSES, THEMES };
enum { SYS_hwprobe = 258, SYS_cap_derive = 4096, SYS_cap_revoke, SYS_cap_rights };

static int theme;

static const struct call {
    int theme;
    long number;
    const char *kinds;
} calls[] = {
#define C(name, kinds) {THEME, SYS_##name, kinds}
#define THEME FILES
    C(read, "fbn"), C(write, "fbn"), C(read, "fbn"), C(write, "fbn"), C(readv, "fvi"), C(writev, "fvi"), C(pread64, "fbno"), C(pwrite64, "fbno"),
    C(preadv2, "fvio0x"), C(pwritev2, "fvio0x"), C(lseek, "foi"), C(ftruncate, "fo"), C(fallocate, "fiOC"), C(fstat, "fb"), C(fsync, "f"),
    C(sendfile, "ffqC"), C(splice, "fqfqCx"), C(copy_file_range, "fqfqC0"), C(close, "f"), C(dup, "f"), C(dup3, "ff0"), C(close_range, "ffi"),
    C(fcntl, "fcn"), C(fcntl, "fcj"), C(fcntl, "fKk"), C(flock, "fj"), C(ioctl, "fIw"), C(ioctl, "fIb"), C(ioctl, "fIi"),
    C(cap_derive, "fj"), C(cap_revoke, "f"), C(cap_rights, "f"),
#undef THEME
#define THEME NAMES
    C(openat, "dpFm"), C(mkdirat, "dNm"), C(mkdirat, "dNm"), C(mknodat, "dNmi"), C(unlinkat, "dN0"), C(unlinkat, "dNx"), C(symlinkat, "NdN"),
    C(linkat, "dpdNx"), C(renameat2, "dNdN0"), C(renameat2, "dNdNi"), C(readlinkat, "dpbn"), C(newfstatat, "dpbx"), C(statx, "dpxxb"),
    C(getdents64, "fbn"), C(truncate, "No"), C(fchmodat, "dNm"), C(fchownat, "dNiix"), C(utimensat, "dNtx"), C(faccessat2, "dpix"),
    C(chdir, "N"), C(getcwd, "bn"), C(fstatfs, "fb"), C(getxattr, "ppbn"), C(close, "f"), C(umask, "x"), C(lseek, "foi"),
#undef THEME
#define THEME MEMORY
    C(mmap, "ALrMfg"), C(mmap, "ALrMfg"), C(mmap, "ALrMfg"), C(munmap, "AL"), C(mprotect, "ALr"), C(mprotect, "ALr"), C(mremap, "ALLiA"),
    C(madvise, "ALi"), C(madvise, "ALj"), C(msync, "ALi"), C(mincore, "ALb"), C(mlock, "AL"), C(membarrier, "j0"), C(ftruncate, "fg"),
    C(futex, "uUitui"), C(futex, "uUiiux"), C(pread64, "fAng"), C(pwrite64, "fAng"), C(getrandom, "Ani"), C(cap_derive, "fj"), C(cap_revoke, "f"),
#undef THEME
#define THEME SOCKETS
    C(bind, "fsz"), C(bind, "fsz"), C(listen, "fi"), C(connect, "fsz"), C(connect, "fsz"), C(accept4, "fbZ0"), C(getsockname, "fbZ"), C(getpeername, "fbZ"),
    C(sendto, "fbny00"), C(sendto, "fbnysz"), C(recvfrom, "fbnybZ"), C(sendmsg, "fhy"), C(sendmsg, "fhy"), C(recvmsg, "fhy"), C(recvmsg, "fhy"),
    C(sendmmsg, "fhiy"), C(recvmmsg, "fhiy0"), C(shutdown, "fi"), C(setsockopt, "fijwz"), C(getsockopt, "fijbZ"), C(close, "f"), C(cap_revoke, "f"),
#undef THEME
#define THEME WAITS
    C(epoll_ctl, "fife"), C(epoll_ctl, "fife"), C(epoll_ctl, "fife"), C(epoll_pwait, "fbii08"), C(epoll_pwait2, "fbitS8"), C(ppoll, "lit08"),
    C(pselect6, "jSSSt0"), C(timerfd_settime, "fitb"), C(timerfd_gettime, "fb"), C(signalfd4, "fS80"), C(write, "fw8"), C(read, "fbn"),
    C(nanosleep, "tb"), C(clock_nanosleep, "iitb"), C(clock_gettime, "jb"), C(setitimer, "itb"), C(close, "f"), C(cap_revoke, "f"),
#undef THEME
#define THEME PROCESSES
    C(kill, "PG"), C(tgkill, "PTG"), C(rt_sigqueueinfo, "PGQ"), C(rt_tgsigqueueinfo, "PTGQ"), C(pidfd_open, "P0"), C(pidfd_send_signal, "fG00"),
    C(rt_sigprocmask, "iSb8"), C(rt_sigpending, "b8"), C(rt_sigtimedwait, "Sbt8"), C(rt_sigsuspend, "S8"), C(sigaltstack, "0b"),
    C(wait4, "Wbib"), C(waitid, "ifbjb"), C(timer_create, "i0b"), C(timer_settime, "jitb"), C(timer_getoverrun, "j"), C(timer_delete, "j"),
    C(sched_yield, ""), C(sched_getaffinity, "Tnb"), C(getrusage, "ib"), C(times, "b"), C(prctl, "jbii"), C(prlimit64, "Pj0b"), C(sysinfo, "b"),
    C(set_robust_list, "Aj"), C(set_tid_address, "u"), C(execve, "N00"), C(execveat, "fN00x"), C(hwprobe, "wi00i"), C(capget, "wb"),
#undef THEME
#undef C
};

static const struct call *choose_call(void) {
    for (int any = below(4) == 0;;) {
        const struct call *c = &calls[below(COUNT(calls))];
        if (any || c->theme == theme) return c;
    }
}

static void make_call(const struct call *c) {
    long a[6] = {0};
    for (int n = 0; c->kinds[n]; n++) a[n] = argument(c->kinds[n]);
    syscall(c->number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

/* Gives a new descriptor one of the numbers that calls use. */
static void place(int fd) {
    if (fd < DESCRIPTORS) return;
    dup2(fd, descriptor());
    close(fd);
}

static void make_descriptor(void) {
    int ends[2] = {-1, -1}, type = ONE_OF(SOCK_STREAM, SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET) | ONE_OF(0, SOCK_NONBLOCK);
    switch (theme == SOCKETS && below(4) ? below(2) : theme == MEMORY && below(4) ? 2 + below(3) : below(12)) {
    case 0: socketpair(AF_UNIX, type, 0, ends); break;
    case 1: ends[0] = socket(ONE_OF(AF_UNIX, AF_UNIX, AF_INET, AF_INET, AF_INET6, AF_NETLINK), type, 0); break;
    case 2: ftruncate(ends[0] = memfd_create("m", below(4)), below(6) * PAGE); break;
    case 3: ends[0] = open((char *)name(), O_RDWR | O_CREAT, 0700); break;
    case 4: ends[0] = syscall(SYS_cap_derive, descriptor(), ONE_OF(15, 15, 11, 9, below(16))); break;
    case 5: pipe2(ends, ONE_OF(0, O_NONBLOCK)); break;
    case 6: ends[0] = syscall(SYS_eventfd2, below(3), bits(1 | O_NONBLOCK)); break;
    case 7: ends[0] = epoll_create1(0); break;
    case 8: ends[0] = below(2) ? syscall(SYS_timerfd_create, below(2), 0) : syscall(SYS_signalfd4, -1, of_kind('S'), 8, 0); break;
    case 9: ends[0] = posix_openpt(O_RDWR), unlockpt(ends[0]), ends[1] = ioctl(ends[0], TIOCGPTPEER, O_RDWR); break;
    default: ends[0] = open((char *)any_path(), of_kind('F') | O_NONBLOCK, 0700);
    }
    place(ends[0]);
    place(ends[1]);
}
