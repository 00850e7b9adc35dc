// mirror SEED STEPS: threads of several processes take turns to make random calls in the current folder, and say what each gave.
// Only one calls at a time, so Linux says the same for a seed on any architecture. Meanwhile all are moved about, and an onlooker changes nothing.
// With STAY in its environment nobody is moved.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

enum { PAGE = 4096, ACTORS = 6, FDS = 8, FIRST = 10, STAGE = 40, TOP = 41, PROGRAM = 42, PAGES = 24, MOST = 300000, RW = PROT_READ | PROT_WRITE };
enum { BYTES, NAMES, MAPS, PIPES, SOCKETS, LOCKS, POLLS, SIGNALS, LIVES, GROUPS };
static struct {
	unsigned long random;
	int step, steps, groups, calm, names, busy, used, over;
	struct { int turn, pid, tid, process; } actor[ACTORS];
	char said[1 << 14];
} *s;
static char *const region = (char *)0x2000000000, *buffer, *self;
static __thread int me;
static __thread sigjmp_buf *guard;
static int cpus;

static unsigned long next(unsigned long *x) { return *x ^= *x << 13, *x ^= *x >> 7, (*x ^= *x << 17) >> 8; }
static long below(long n) { return next(&s->random) % n; }
#define ONE(...) ({ long all_[] = {__VA_ARGS__}; all_[below(sizeof all_ / sizeof *all_)]; })
static void say(const char *format, ...) {
	va_list args;
	va_start(args, format), s->used += vsprintf(s->said + s->used, format, args), va_end(args);
}
static long gave(long r) { return r < 0 ? say(" %s", strerrorname_np(errno)) : say(" =%ld", r), r; }
static unsigned hash(const volatile char *p, long n) { unsigned h = 0; while (n-- > 0) h = h * 31 + (unsigned char)*p++; return h; }
static void got(long n) { if (gave(n) > 0) say(" %x", hash(buffer, n)); }
static char *fill(long n) { for (long i = 0; i < n; i += 509) memset(buffer + i, s->step + i, 509); return buffer; }
static long size(void) { return below(40) ? below(3) ? 1 + below(200) : ONE(PAGE - 1, PAGE, PAGE + 1, 2 * PAGE, 5 * PAGE + 7) : 1 + below(MOST); }
static long offset(void) { return below(3) ? size() - 1 : below(12) * PAGE; }
static void fault(int sig) { guard ? siglongjmp(*guard, sig) : abort(); }
static void pin(int tid, unsigned cpu) { cpu_set_t set = {0}; CPU_SET(cpu % cpus, &set), getenv("STAY") || sched_setaffinity(tid, sizeof set, &set); }
static void wake(int n) { __atomic_store_n(&s->actor[n].turn, 1, __ATOMIC_SEQ_CST), syscall(SYS_futex, &s->actor[n].turn, FUTEX_WAKE, 1); }
static int anyone(void) { for (int n;;) if (s->actor[n = below(ACTORS)].pid) return n; }
static int process(int pid) { for (int n = 0; n < ACTORS; n++) if (pid > 0 && s->actor[n].pid == pid) return s->actor[n].process; return pid > 0 ? -2 : pid; }
static int by_text(const void *a, const void *b) { return strcmp(a, b); }

static int kind(int fd) { struct stat st; return fstat(fd, &st) ? -1 : (int)st.st_mode & S_IFMT; }
// A descriptor of that kind if one is soon found, or else none.
static int of(int want) {
	for (int tries = 0, fd; tries < 12; tries++) if (kind(fd = FIRST + below(FDS)) == want) return say(" %d", fd), fd;
	return say(" none"), 99;
}
static int any(void) { int fd = FIRST + below(FDS); return say(" %d", fd), fd; }
static int keep(int fd) {
	if (fd < 0) return gave(fd);
	int to = any();
	return dup3(fd, to, below(6) ? 0 : O_CLOEXEC), close(fd), to;
}
static char *name_by(unsigned long *x, char *path) {
	static const char *folders[] = {"", "", "", "", "", "", "a/", "a/", "b/", "a/a/", "a/b/"};
	const char *folder = folders[s->groups >> NAMES & 1 ? next(x) % 11 : 0];
	return sprintf(path, "%s%s", folder, (char *[]){"c", "c.o", "a", "b", "d", "e.o"}[next(x) % s->names]), path;
}
static char *name(char *path) { return say(" %s", name_by(&s->random, path)), path; }
static int folder(void) { int fd = below(4) ? 99 : of(S_IFDIR); return fd != 99 ? fd : below(2) ? TOP : AT_FDCWD; }
// It tells which descriptors are of the same file, and a time only if a call has set it. When a mapping changes that is Linux's own affair.
static void show(int r, struct stat *st) {
	struct stat other;
	if (gave(r)) return;
	say(" %o %ld %ld", st->st_mode, (long)st->st_nlink, S_ISREG(st->st_mode) ? (long)st->st_size : 0);
	if (!(s->groups >> MAPS & 1) && st->st_mtime <= s->steps) say(" at %ld", (long)st->st_mtime);
	for (int fd = FIRST; fd < FIRST + FDS; fd++) if (!fstat(fd, &other) && other.st_dev == st->st_dev && other.st_ino == st->st_ino) say(" is %d", fd);
}

#define CALL(n, text) break; case n: say(text);
static void opening(void) {
	char p[20];
	int at = folder(), flags = ONE(O_RDWR, O_RDWR, O_RDWR, O_RDWR, O_RDONLY, O_WRONLY);
	flags |= ONE(0, O_CREAT, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_CREAT | O_APPEND, O_CREAT | O_TRUNC, O_NOFOLLOW);
	say(" %o", flags);
	switch (below(10)) {
	CALL(0, " memfd") keep(memfd_create("", MFD_ALLOW_SEALING));
	CALL(1, " tmpfile") keep(openat(at, ".", O_TMPFILE | O_RDWR, 0600));
	CALL(2 ... 9, " open") keep(openat(at, name(p), flags | O_NONBLOCK, 0644));
	}
}

static void bytes(void) {
	long n = size(), at = offset(), to = offset(), how;
	int fd = of(S_IFREG);
	struct stat st;
	say(" %ld %ld", n, at);
	if (fd == 99) return opening();
	switch (below(28)) {
	CALL(24, " date") gave(futimens(fd, (struct timespec[]){{1}, {s->step}}));
	CALL(25, " label") gave(to % 4 ? fsetxattr(fd, "user.a", fill(n), n % 50, to % 4 - 1) : fremovexattr(fd, "user.a"));
	CALL(26, " labelled") got(fgetxattr(fd, "user.a", buffer, 100));
	CALL(27, " reopen") sprintf(buffer, "/proc/self/fd/%d", fd), (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDWR && keep(open(buffer, O_SYNC | ONE(O_RDWR, O_RDONLY, O_RDWR | O_TRUNC)));
	CALL(0 ... 1, " write") gave(write(fd, fill(n), n));
	CALL(2 ... 4, " pwrite") gave(pwrite(fd, fill(n), n, at));
	CALL(5 ... 6, " read") got(read(fd, buffer, n));
	CALL(7 ... 8, " pread") got(pread(fd, buffer, n, at));
	CALL(9 ... 10, " whole") got(pread(fd, buffer, MOST, 0));
	CALL(11, " seek") gave(lseek(fd, to % 2 ? at : 0, below(3)));
	CALL(12 ... 13, " truncate") gave(ftruncate(fd, at));
	CALL(14, " fallocate") say(" %ld", how = ONE(0, 1, 3, 3)), gave(fallocate(fd, how, at, n));
	CALL(15, " fstat") show(fstat(fd, &st), &st), gave(lseek(fd, 0, SEEK_CUR));
	CALL(16, " close") gave(close(any()));
	CALL(17, " dup") keep(dup(any()));
	CALL(18, " append") gave(fcntl(fd, F_SETFL, O_NONBLOCK | ONE(0, O_APPEND)));
	CALL(19, " sendfile") {
		struct stat other;
		int out = of(S_IFREG);
		if (!fstat(fd, &st) && !fstat(out, &other) && st.st_ino != other.st_ino) gave(sendfile(out, fd, below(2) ? &at : 0, n)), say(" %ld", at);
	}
	CALL(20, " pwritev2") gave(pwritev2(fd, (struct iovec[]){{fill(n), n / 2}, {buffer, n - n / 2}}, 2, to % 2 ? -1 : at, ONE(0, RWF_APPEND)));
	CALL(21, " seal") if (!below(3) && !fstat(fd, &st) && st.st_mode & 1) gave(fcntl(fd, F_ADD_SEALS, ONE(F_SEAL_SHRINK, F_SEAL_GROW, F_SEAL_WRITE, F_SEAL_FUTURE_WRITE)));
	CALL(22 ... 23, "") opening();
	}
}

static void names(void) {
	char p[20], q[40];
	int at = folder(), to = folder(), how;
	struct stat st;
	name(p), name(q);
	switch (below(27)) {
	CALL(24, " date") gave(utimensat(at, p, (struct timespec[]){{1}, {s->step}}, 0));
	CALL(25, " save") for (how = 1 + below(8); how--; how && unlinkat(at, "c", 0)) keep(openat(at, "c.o", O_RDWR | O_CREAT | O_EXCL, 0644)), gave(renameat(at, "c.o", at, "c"));
	CALL(26, " where") for (strcpy(q, "."), how = 3; how--; strcat(q, "/..")) { struct stat top; if (fstat(TOP, &top), gave(fstatat(at, q, &st, 0)) || st.st_ino == top.st_ino) break; show(0, &st); }
	CALL(0 ... 2, " mkdir") gave(mkdirat(at, p, 0755));
	CALL(3, " rmdir") gave(unlinkat(at, p, AT_REMOVEDIR));
	CALL(4 ... 5, " unlink") gave(unlinkat(at, p, 0));
	CALL(6 ... 9, " rename") say(" %d", how = ONE(0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE)), gave(renameat2(at, p, to, q, how));
	CALL(10, " link") gave(linkat(at, p, to, q, ONE(0, AT_SYMLINK_FOLLOW)));
	CALL(11, " symlink") if (!below(2)) gave(symlinkat(q, at, p));
	CALL(12 ... 14, " stat") show(fstatat(at, p, &st, ONE(0, AT_SYMLINK_NOFOLLOW)), &st);
	CALL(15, " chmod") gave(fchmodat(at, p, ONE(0700, 0750, 0744), 0));
	CALL(16, " enter") gave(below(2) ? fchdir(TOP) : chdir(p));
	CALL(17, " hold") keep(openat(at, p, O_RDONLY | O_DIRECTORY));
	CALL(18, " list") {
		int fd = openat(at, below(2) ? "." : p, O_RDONLY | O_DIRECTORY), n = 0;
		char all[20][8];
		DIR *list = fd < 0 ? gave(fd), NULL : fdopendir(fd);
		for (struct dirent *e; list && n < 20 && (e = readdir(list));) sprintf(all[n++], "%.3s:%d", e->d_name, e->d_type);
		if (list) closedir(list);
		qsort(all, n, sizeof *all, by_text);
		for (int i = 0; i < n; i++) say(" %s", all[i]);
	}
	CALL(19, " name") if (!fstat(how = of(S_IFREG), &st) && !(st.st_mode & 1) && !(fcntl(how, F_GETFL) & O_SYNC)) // a reopened file has a derived capability, which gives no name
		gave(linkat(how, "", at, p, AT_EMPTY_PATH));
	CALL(20, " fstat") show(fstat(of(below(2) ? S_IFDIR : S_IFREG), &st), &st);
	CALL(21, " truncate") gave(truncate(p, offset()));
	CALL(22 ... 23, "") opening();
	}
}

static void maps(void) {
	long first = below(PAGES), pages = 1 + below(below(2) ? 3 : 10), at = below(PAGE), how;
	char *p = region + first * PAGE;
	sigjmp_buf here;
	int sig;
	if (first + pages > PAGES) pages = PAGES - first;
	say(" page %ld+%ld", first, pages);
	if ((sig = sigsetjmp(*(guard = &here), 1))) return guard = 0, say(" signal %d", sig);
	switch (below(24)) {
	CALL(0 ... 3, " map") {
		int fd = below(4) ? of(S_IFREG) : 99, prot = ONE(RW, RW, RW, PROT_READ), flags = ONE(MAP_SHARED, MAP_PRIVATE) | MAP_FIXED | MAP_ANONYMOUS * (fd == 99);
		at = fd == 99 ? 0 : ONE(0, 0, 0, 1, 3), say(" %d %x %ld", prot, flags, at);
		if (gave(mmap(p, pages * PAGE, prot, flags, fd, at * PAGE) == p ? 0 : -1)) munmap(p, pages * PAGE);
	}
	CALL(4, " unmap") gave(munmap(p, ONE(1, pages) * PAGE));
	CALL(5, " protect") say(" %ld", how = ONE(RW, RW, PROT_READ, PROT_NONE)), gave(mprotect(p, PAGE, how));
	CALL(6, " advise") say(" %ld", how = ONE(MADV_DONTNEED, MADV_DONTNEED, MADV_REMOVE, MADV_WIPEONFORK, MADV_DONTFORK)), gave(madvise(p, PAGE, how));
	CALL(7, " remap") {
		long to = below(PAGES - 1), length = ONE(1, 1, 2);
		say(" %ld+%ld", to, length);
		if (!msync(p, PAGE, MS_ASYNC)) gave(mremap(p, PAGE, length * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, region + to * PAGE) == MAP_FAILED ? -1 : 0);
	}
	CALL(8 ... 14, " store") for (at = below(2) ? at : at % 100, say(" %ld", at); pages--; p += PAGE) ((volatile char *)p)[at] = s->step | 1, say(".");
	CALL(15 ... 21, " load") for (; pages--; p += PAGE) say(" %x", hash(p, PAGE));
	CALL(22, " read into") how = of(S_IFREG), hash(p, 1), gave(pread(how, p + at, 1, offset()));
	CALL(23, " write from") how = of(S_IFREG), hash(p, 1), gave(pwrite(how, p + at, 1, offset()));
	}
	guard = 0;
}

// No stream is filled, since how much one holds is Linux's own affair.
static int roomy(int fd) { int n = 0; return ioctl(fd, FIONREAD, &n) || n < 2 * PAGE; }
static void pipes(void) {
	int fd = of(S_IFIFO), ends[2], n = 1 + below(below(4) ? 100 : 5000);
	char p[20];
	say(" %d", n);
	switch (fd == 99 ? 0 : below(16)) {
	CALL(0, " pipe") pipe2(ends, O_NONBLOCK), keep(ends[0]), keep(ends[1]);
	CALL(1 ... 5, " write") if (roomy(fd)) gave(write(fd, fill(n), n));
	CALL(6 ... 9, " read") got(read(fd, buffer, n));
	CALL(10, " count") ioctl(fd, FIONREAD, &n), say(" %d", n);
	CALL(11, " splice") n = splice(fd, 0, of(S_IFREG), 0, n, SPLICE_F_NONBLOCK), gave(n < 0 ? 0 : n);
	CALL(14 ... 15, " tee") if (roomy(ends[0] = of(S_IFIFO))) n = below(2) ? tee(fd, ends[0], n, SPLICE_F_NONBLOCK) : splice(fd, 0, ends[0], 0, n, SPLICE_F_NONBLOCK), gave(n < 0 ? 0 : n);
	CALL(12, " fifo") gave(mkfifo(name(p), 0644));
	CALL(13, " close") gave(close(fd));
	}
}

static void sockets(void) {
	int fd = of(S_IFSOCK), ends[2], n = 1 + below(100), how;
	struct { struct cmsghdr head; int fd; } rights = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}};
	struct msghdr message = {0, 0, &(struct iovec){fill(n), n}, 1, &rights, sizeof rights};
	say(" %d", n);
	switch (fd == 99 ? 0 : below(16)) {
	CALL(0, " pair") say(" %d", how = ONE(SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET)), socketpair(AF_UNIX, how | SOCK_NONBLOCK, 0, ends), keep(ends[0]), keep(ends[1]);
	CALL(1 ... 4, " send") gave(send(fd, buffer, n, 0));
	CALL(5 ... 7, " pass") if (kind(rights.fd = any()) != S_IFSOCK) kind(rights.fd) >= 0 && gave(sendmsg(fd, &message, 0)); // a cycle would be collected at no certain time
	CALL(8 ... 11, " receive") got(n = recvmsg(fd, &message, how = ONE(0, 0, MSG_PEEK))), n >= 0 && message.msg_controllen && keep(rights.fd);
	CALL(12 ... 13, " read") got(read(fd, buffer, n));
	CALL(14, " shutdown") if (!below(3)) say(" %d", how = below(3)), gave(shutdown(fd, how));
	CALL(15, " close") gave(close(fd));
	}
}

static void locks(void) {
	struct flock lock = {ONE(F_RDLCK, F_WRLCK, F_UNLCK), SEEK_SET, below(8), below(5)};
	int fd = of(S_IFREG);
	say(" %d %ld+%ld", lock.l_type, lock.l_start, lock.l_len);
	switch (fd == 99 ? 8 : below(9)) {
	CALL(0 ... 1, " lock") gave(fcntl(fd, F_SETLK, &lock));
	CALL(2 ... 3, " lock open file") gave(fcntl(fd, F_OFD_SETLK, &lock));
	CALL(4 ... 5, " test") lock.l_type = F_WRLCK, gave(fcntl(fd, ONE(F_GETLK, F_OFD_GETLK), &lock)), say(" %d", lock.l_type == F_UNLCK);
	CALL(6 ... 7, " flock") gave(flock(fd, LOCK_NB | (lock.l_type == F_RDLCK ? LOCK_SH : lock.l_type == F_WRLCK ? LOCK_EX : LOCK_UN)));
	CALL(8, "") opening();
	}
}

static void polls(void) {
	struct epoll_event events[64];
	struct pollfd all[FDS];
	int fd = of(0), how, other;
	eventfd_t count = 0;
	switch (fd == 99 ? below(2) : below(16)) {
	CALL(0, " epoll") keep(epoll_create1(0));
	CALL(1, " eventfd") keep(eventfd(0, EFD_NONBLOCK | ONE(0, EFD_SEMAPHORE)));
	CALL(2 ... 6, " control") other = any(), events->events = EPOLLIN | ONE(0, EPOLLRDHUP), events->events |= ONE(0, EPOLLONESHOT), events->data.u64 = s->step;
		say(" %d %x", how = ONE(EPOLL_CTL_ADD, EPOLL_CTL_ADD, EPOLL_CTL_MOD, EPOLL_CTL_DEL), events->events), gave(epoll_ctl(fd, how, other, events));
	CALL(7 ... 10, " wait") for (how = gave(epoll_wait(fd, events, 64, 0)); how-- > 0;) count += events[how].data.u64 * 100000 + events[how].events;
		say(" %lu", count);
	CALL(11 ... 12, " poll") for (int i = 0; i < FDS; i++) all[i] = (struct pollfd){FIRST + i, POLLIN | POLLRDHUP};
		gave(poll(all, FDS, 0));
		for (int i = 0; i < FDS; i++) say(" %x", all[i].revents);
	CALL(13 ... 14, " add") gave(eventfd_write(fd, 1 + below(3)));
	CALL(15, " take") gave(eventfd_read(fd, &count)), say(" %lu", count);
	}
}

// All block these signals, so they only wait to be taken.
static sigset_t waiting;
static void signals(void) {
	int to = anyone(), sig = ONE(SIGUSR1, SIGUSR2, 40, 41), fd;
	struct signalfd_siginfo record;
	siginfo_t info;
	sigset_t set;
	say(" %d to %d", sig, to), sigemptyset(&set), sigaddset(&set, sig);
	switch (below(11)) {
	CALL(0, " kill") gave(kill(s->actor[to].pid, sig));
	CALL(1 ... 2, " queue") gave(sigqueue(s->actor[to].pid, sig, (union sigval){s->step}));
	CALL(3 ... 4, " tgkill") gave(tgkill(s->actor[to].pid, s->actor[to].tid, sig));
	CALL(5 ... 7, " await") if (gave(sigtimedwait(below(2) ? &set : &waiting, &info, &(struct timespec){0})) > 0) say(" %d %d %d", info.si_code, process(info.si_pid), info.si_code == SI_QUEUE ? info.si_int : 0);
	CALL(8, " pending") sigpending(&set), say(" %lx", *(long *)&set);
	CALL(9, " ignore") if (!below(3)) signal(sig, SIG_IGN), signal(sig, SIG_DFL);
	CALL(10, " signalfd") if (gave(read(fd = signalfd(-1, &waiting, SFD_NONBLOCK), &record, sizeof record)) > 0) say(" %d %d", record.ssi_signo, record.ssi_int);
		close(fd);
	}
}

static void *act(void *n);
static void *onlooker(void *seed) {
	unsigned long x = (long)seed * 2654435761 + 1;
	sigjmp_buf here;
	struct stat st;
	char p[20];
	for (pin(0, next(&x)), sigsetjmp(*(guard = &here), 1);; x += rand()) {
		usleep(next(&x) % 2000), fstatat(TOP, name_by(&x, p), &st, 0);
		if (next(&x) % 30 == 0) pin(s->actor[next(&x) % ACTORS].tid, next(&x));
	}
	return 0;
}

// Returns whether it has been replaced, by a thread or a process that has its turn now.
static int lives(void) {
	int n = below(ACTORS), how = below(8), pid = s->actor[n].pid;
	pthread_t thread;
	char number[12];
	say(" actor %d", n);
	if (!pid && how < 4) return say(" thread"), s->actor[n] = s->actor[me], s->actor[n].turn = 1, pthread_create(&thread, 0, act, (void *)(long)n), pthread_detach(thread), 1;
	if (!pid) {
		say(" fork"), s->actor[n].process = s->step, s->actor[n].turn = 1;
		if (!fork()) act((void *)(long)n);
		return 1;
	}
	if (pid == s->actor[0].pid || how > 3) return 0;
	for (int i = 0; i < ACTORS; i++) if (s->actor[i].pid == pid && i != me) s->actor[i].pid = s->actor[i].tid = 0;
	if (pid == getpid()) say(" exec"), sprintf(number, "%d", me), s->actor[me].turn = 1, fexecve(PROGRAM, (char *[]){self, number, 0}, environ), abort();
	int end = syscall(SYS_pidfd_open, pid, 0);
	return say(" kill"), kill(pid, SIGKILL), poll(&(struct pollfd){end, POLLIN}, 1, -1), close(end), 0;
}

static void *act(void *n) {
	static void (*const groups[])(void) = {bytes, names, maps, pipes, sockets, locks, polls, signals};
	me = (long)n, s->actor[me].pid = getpid(), s->actor[me].tid = gettid();
	for (;;) {
		while (!__atomic_exchange_n(&s->actor[me].turn, 0, __ATOMIC_SEQ_CST)) syscall(SYS_futex, &s->actor[me].turn, FUTEX_WAIT, 0, 0);
		if (s->used > 8000 || s->step == s->steps) write(1, s->said, s->used), s->used = 0;
		if (s->step++ == s->steps) break;
		int group, cpu = below(64);
		if (!below(s->calm)) pin(0, cpu);
		do group = below(GROUPS); while (!(s->groups >> group & 1) || group == LIVES && s->step > 5 && below(6));
		say("\n%d: %d of %d:", s->step, me, s->actor[me].process);
		if (s->step < 4 || group == LIVES) { if (lives()) continue; } else groups[group]();
		wake(below(s->busy) ? me : anyone());
	}
	write(1, "\nend\n", 5);
	for (int i = ACTORS - 1; i >= 0; i--) if (s->actor[i].pid && s->actor[i].pid != getpid() && s->actor[i].pid != s->actor[0].pid) kill(s->actor[i].pid, SIGKILL);
	s->over = 1, syscall(SYS_futex, &s->over, FUTEX_WAKE, 1), _exit(0);
}

int main(int argc, char **argv) {
	pthread_t thread;
	if (argc == 3) dup2(memfd_create("", 0), STAGE), ftruncate(STAGE, sizeof *s), dup2(open(".", O_RDONLY), TOP), dup2(open("/proc/self/exe", O_RDONLY), PROGRAM), close_range(3, STAGE - 1, 0);
	s = mmap(0, sizeof *s, RW, MAP_SHARED, STAGE, 0), buffer = malloc(MOST + PAGE), self = argv[0], cpus = sysconf(_SC_NPROCESSORS_ONLN);
	sigaddset(&waiting, SIGUSR1), sigaddset(&waiting, SIGUSR2), sigaddset(&waiting, 40), sigaddset(&waiting, 41), sigprocmask(SIG_BLOCK, &waiting, 0);
	signal(SIGSEGV, fault), signal(SIGBUS, fault), signal(SIGPIPE, SIG_IGN), signal(SIGCHLD, SIG_IGN), umask(022);
	if (argc == 2) act((void *)atol(argv[1]));
	s->random = atol(argv[1]) * 0x9e3779b97f4a7c15 + 1, s->steps = atoi(argv[2]);
	s->groups = below(1 << GROUPS), s->groups &= below(1 << GROUPS) | 7, s->groups |= 1 << BYTES | !!below(3) << LIVES;
	s->calm = ONE(3, 15, 60), s->busy = ONE(1, 3, 10), s->names = 1 + below(6), s->actor[0].turn = 1;
	if (!fork()) act(0);
	if (atol(argv[1]) % 2) pthread_create(&thread, 0, onlooker, (void *)atol(argv[1]));
	while (!s->over) syscall(SYS_futex, &s->over, FUTEX_WAIT, 0, 0);
	return kill(s->actor[0].pid, SIGKILL), 0;
}
