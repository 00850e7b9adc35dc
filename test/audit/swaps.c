// swaps SEED ROUNDS [KIND...]: one thread replaces a thing with its like, again and again, by a call that Linux makes in one step.
// Others use it meanwhile. They have the right to throughout, so none may be refused. It passes on Linux.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#define KINDS(_) _(WRITE) _(READ) _(STAT) _(SEEK) _(MAP) _(COPY) _(LOCK) _(CUT) _(DUP) _(FLAGS) _(REOPEN) _(FORK) _(PASS) _(PIPE) _(POLL) _(SELECT) _(SEND) _(AT) _(LIST) \
	_(LOAD) _(STORE) _(BUFFER) _(FUTEX) _(PROTECT) _(HINT) _(SNAPSHOT) _(OPEN) _(MODE) _(XATTR) _(TRUNCATE) _(RUN) _(CREATE) _(FOLDER) _(ACTION)
#define NUMBER(k) k,
#define NAME(k) #k,
enum { KINDS(NUMBER) COUNT, PAGE = 4096, RW = PROT_READ | PROT_WRITE };
static const char *names[] = {KINDS(NAME)};
static int kind, cpus, how, fd, spare, pair[2];
static char *area, *self;
static struct { _Alignas(PAGE) volatile int over; } flag;
static struct { _Alignas(PAGE) char text[8]; } busy;
static __thread unsigned dice;
static int roll(int n) { return rand_r(&dice) % n; }
static void fail(const char *what, long n) { dprintf(1, "%s: %s: %ld\n", names[kind], what, n), _exit(1); }
#define OK(call) ({ long r_ = (long)(call); if (r_ == -1) fail(#call, errno); r_; })
#define HOLDS(test) do if (!(test)) fail("not " #test, errno); while (0)
static void hop(void) {
	cpu_set_t set = {0};
	CPU_SET(roll(cpus), &set), sched_setaffinity(0, sizeof set, &set);
}
static void caught(int sig) { fail("a signal", sig); }
static void nothing(int sig) {}
static void reap(pid_t child) { int status; OK(waitpid(child, &status, 0)); if (status) fail("a child's status", status); }

static void swap(void) {
	int new = -1;
	if (kind <= PASS) new = OK(how & 1 ? open("kept", O_RDWR) : memfd_create("", 0)), OK(pwrite(new, "x", 1, 0));
	else if (kind <= SELECT) new = OK(open("fifo", O_RDWR | O_NONBLOCK));
	else if (kind == SEND) new = OK(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
	else if (kind <= LIST) new = OK(open(".", O_RDONLY));
	if (kind <= LIST) { OK(dup2(new, fd)), close(new); return; }
	int at = roll(4), pages = 1 + roll(4 - at);
	switch (kind) {
	case PROTECT: OK(mprotect(area + at * PAGE, pages * PAGE, roll(2) ? RW : PROT_READ)); break;
	case LOAD: case STORE: case BUFFER: case FUTEX: case HINT: case SNAPSHOT: {
		int flags = (int[]){MAP_PRIVATE | MAP_ANONYMOUS, MAP_SHARED | MAP_ANONYMOUS, MAP_PRIVATE, MAP_SHARED}[how & 1 ? roll(4) : 0], moved = how & 2 && roll(2);
		char *made = (char *)OK(mmap(moved ? 0 : area + at * PAGE, pages * PAGE, RW, flags | MAP_FIXED * !moved, flags & MAP_ANONYMOUS ? -1 : spare, 0));
		if (moved) *made = 0, OK(mremap(made, pages * PAGE, pages * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, area + at * PAGE));
		break;
	}
	case RUN: new = OK(open("new", O_WRONLY | O_CREAT | O_CLOEXEC, 0700)), dprintf(new, "#!%s\n", self), close(new);
		OK(rename("new", "name")); break;
	case OPEN: case MODE: case XATTR: case TRUNCATE: case CREATE: new = OK(creat(how & 1 ? "sub/new" : "new", 0600)), OK(write(new, "x", 1)), close(new), OK(rename(how & 1 ? "sub/new" : "new", "name")); break;
	case FOLDER: OK(roll(2) ? chdir(".") : fchdir(fd)); break;
	case ACTION: signal(SIGUSR1, roll(2) ? nothing : SIG_IGN);
	}
}

static void use(int mine) {
	char own[PAGE], *buffer = how & 4 ? busy.text : own, *at = area + roll(4) * PAGE;
	struct stat st;
	struct pollfd p = {fd, POLLOUT};
	fd_set set = {0};
	pid_t child;
	int n;
	if (how & 4) busy.text[4]++;
	switch (kind) {
	case WRITE: OK(write(fd, buffer, 1)); break;
	case READ: HOLDS(OK(pread(fd, buffer, 1, 0)) == 1); break;
	case STAT: OK(fstat(fd, &st)); break;
	case SEEK: OK(lseek(fd, 0, SEEK_END)); break;
	case MAP: munmap((void *)OK(mmap(0, 1, RW, MAP_SHARED, fd, 0)), 1); break;
	case COPY: OK(sendfile(mine, fd, &(off_t){0}, 1)); break;
	case LOCK: OK(flock(fd, LOCK_SH)); break;
	case CUT: OK(ftruncate(fd, 8)), OK(fchmod(fd, 0600)), OK(fsync(fd)); break;
	case DUP: close(OK(dup(fd))); break;
	case FLAGS: OK(fcntl(fd, F_SETFL, OK(fcntl(fd, F_GETFL)))); break;
	case REOPEN: sprintf(own, "/proc/self/fd/%d", fd), close(OK(open(own, O_RDONLY))); break;
	case FORK: if (!(child = OK(fork()))) OK(fstat(fd, &st)), _exit(0); reap(child); break;
	case PASS: {
		struct { struct cmsghdr head; int fd; } rights = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, fd};
		OK(sendmsg(pair[0], &(struct msghdr){0, 0, &(struct iovec){buffer, 1}, 1, &rights, sizeof rights}, 0)), OK(read(pair[1], own, 1));
		break;
	}
	case PIPE: OK(write(fd, buffer, 1)), OK(read(fd, buffer, 1)); break;
	case POLL: OK(poll(&p, 1, 0)); HOLDS(p.revents == POLLOUT); break;
	case SELECT: FD_SET(fd, &set); HOLDS(OK(select(fd + 1, 0, &set, 0, &(struct timeval){0})) == 1); break;
	case SEND: OK(sendto(fd, buffer, 1, 0, (struct sockaddr *)"\2\0\0\11\177\0\0\1\0\0\0\0\0\0\0", 16)); break;
	case AT: close(OK(openat(fd, "kept", O_RDONLY))), OK(fstatat(fd, "kept", &st, 0)); break;
	case LIST: OK(syscall(SYS_getdents64, fd, buffer == own ? own : busy.text, 100)); break;
	case LOAD: case PROTECT: HOLDS(*(volatile char *)at == 0); break;
	case STORE: *(volatile char *)at = 0, __atomic_fetch_add(at, 0, __ATOMIC_SEQ_CST); break;
	case BUFFER: HOLDS(OK(pwrite(mine, area, 4 * PAGE, 0)) == 4 * PAGE); HOLDS(OK(pread(mine, area, 4 * PAGE, 0)) == 4 * PAGE); break;
	case FUTEX: HOLDS(syscall(SYS_futex, at, FUTEX_WAIT_PRIVATE, 1, 0) == -1 && errno == EAGAIN); OK(syscall(SYS_futex, at, FUTEX_WAKE, 1)); break;
	case HINT: OK(mprotect(area, 4 * PAGE, RW)), OK(madvise(area, 4 * PAGE, MADV_DONTNEED)), OK(msync(area, 4 * PAGE, MS_ASYNC)); break;
	case SNAPSHOT: if (!(child = OK(fork()))) _exit(*(volatile char *)at); reap(child); break;
	case OPEN: n = OK(open("name", O_RDONLY)); HOLDS(OK(read(n, own, 9)) == 1); close(n), OK(stat("name", &st)); break;
	case MODE: OK(chmod("name", 0600)), OK(utimensat(AT_FDCWD, "name", 0, 0)), OK(chown("name", -1, -1)); break;
	case XATTR: OK(setxattr("name", "user.a", "x", 1, 0)), OK(listxattr("name", own, PAGE)); break;
	case TRUNCATE: OK(truncate("name", 1)); break;
	case CREATE: n = OK(open("name", O_WRONLY | O_CREAT | (roll(2) ? O_TRUNC : O_APPEND), 0600)), OK(write(n, "x", 1)), close(n); break;
	case RUN: if (!(child = OK(fork()))) execl("name", "name", NULL), errno == ETXTBSY ? _exit(0) : fail("exec", errno); reap(child); break;
	case FOLDER: OK(access("kept", F_OK)), OK(syscall(SYS_getcwd, own, PAGE)); break;
	case ACTION: raise(SIGUSR1), kill(getpid(), SIGUSR1);
	}
}

static void *user(void *seed) {
	int mine = OK(memfd_create("", 0));
	for (dice = (long)seed, hop(); !flag.over; use(mine)) if (!roll(50)) hop(); else if (!roll(8)) usleep(100);
	return 0;
}

int main(int argc, char **argv) {
	int failed = 0, status;
	if (argc < 3) return 0;
	dice = atoi(argv[1]), cpus = sysconf(_SC_NPROCESSORS_ONLN), self = realpath("/proc/self/exe", 0), dprintf(1, "started\n");
	for (int round = 0; round < atoi(argv[2]); round++) {
		char folder[] = "/dev/shm/swapsXXXXXX";
		pthread_t threads[2];
		kind = roll(COUNT), how = roll(8), hop(), OK(chdir(mkdtemp(folder)));
		for (int i = 0; argc > 3 && i < COUNT; i++) if (!strcmp(names[i], argv[3 + round % (argc - 3)])) kind = i;
		if (!OK(fork())) {
			signal(SIGSEGV, caught), signal(SIGBUS, caught), OK(mkdir("sub", 0700)), OK(mkfifo("fifo", 0600)), OK(open("fifo", O_RDWR)), OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
			spare = OK(open("kept", O_RDWR | O_CREAT, 0600)), OK(ftruncate(spare, 4 * PAGE)), fd = OK(open(".", O_RDONLY)), hop();
			area = (char *)OK(mmap(0, 4 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), swap();
			for (int i = 0; i < 2; i++) pthread_create(&threads[i], 0, user, (void *)(long)rand_r(&dice));
			for (int turn = 0; turn < 60; turn++) swap(), roll(10) ? (void)usleep(roll(300)) : hop();
			flag.over = 1, pthread_join(threads[0], 0), pthread_join(threads[1], 0), _exit(0);
		}
		OK(wait(&status)), failed |= status;
		if (status && status != 256) dprintf(1, "%s: it ended with %#x\n", names[kind], status);
		for (char **name = (char *[]){"sub/new", "sub", "new", "name", "kept", "fifo", folder, 0}; *name; name++) remove(*name);
	}
	return failed || dprintf(1, "kept\n") < 0;
}
