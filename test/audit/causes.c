// causes SEED ROUNDS [KIND...]: one thread makes a call, and when that has returned tells another, on another kernel. That one must see its effect.
// The second thread's process, and the objects, have their homes on other kernels again. It passes on Linux.
// With AIM in its environment it says who is where just before the call, and waits for a line, so that links can be broken first.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <mqueue.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <pty.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/sendfile.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define KINDS(_) _(KILLED) _(TERMINATED) _(HANDLED) _(UNBLOCKED) _(PENDING) _(AWAITED) _(SIGNALFD) _(GROUP) _(THREAD) _(STOPPED) _(ASYNC) _(NOTIFIED) _(RESIZED) \
	_(FILES) _(FSIZE) _(SPACE) _(NICE) _(PGID) _(PINNED) _(FLAGS) _(POLLED) _(EPOLLED) _(EDGE) _(NESTED) _(EVENT) _(WATCHED) _(DISARMED) _(SHUT) _(SEALED) _(LOCKED) _(ECHOES) \
	_(HUNG_UP) _(UNLOCKED) _(DETACHED) _(UNMAPPED) _(REAPED) _(UNDONE) _(EPOLL_GONE) _(BROKEN) \
	_(MAP_LOCK) _(MAP_SEAL) _(MAP_EVENT) _(MAP_LEASE) _(CALL_END) _(SENT) _(KEY) _(PORT) _(FIFO) _(MASTER) _(SEGMENT) _(QUEUE) _(ABSTRACT) _(DISCARDED) _(ENTERED) \
	_(END_MAP_LOCK) _(END_MAP_SEAL) _(END_MAP_EVENT) _(END_LOCK) _(END_SEGMENT) _(END_PORT) _(END_UNDO) _(END_ORPHAN) _(END_BUSY) _(END_WAITER) \
	_(ACTION) _(IGNORED) _(FOLDER) _(UMASK) _(CLOSED) _(DUPLICATED) _(CLOEXEC) _(BREAK) _(ALARM) _(UNLISTED) _(LISTED) _(UNDUMPABLE)
#define NUMBER(k) k,
#define NAME(k) #k,
enum { KINDS(NUMBER) COUNT };
static const char *names[] = {KINDS(NAME)};
static int kind, cpus, place[5], go[2], ready[2], ends[2], fd, other, inner, id, seen[2], pair[2];
static pid_t target, helper;
static pthread_t reader;
static struct sockaddr_storage address;
static socklen_t length;
static char *self;
static char name[40], *memory;
static volatile int handled;
static void fail(const char *what, long n) { dprintf(1, "%s: %s: %ld (objects %d, home %d, caller %d, witness %d, pipe %d)\n", names[kind], what, n, place[0], place[1], place[2], place[3], place[4]), _exit(1); }
#define OK(call) ({ long r_ = (long)(call); if (r_ == -1) fail(#call, errno); r_; })
#define HOLDS(test) do if (!(test)) fail("not " #test, errno); while (0)
static void pin(int cpu) {
	cpu_set_t set = {0};
	CPU_SET(cpu, &set);
	OK(sched_setaffinity(0, sizeof set, &set));
}
static void handle(int sig) { handled = sig; }
static void get(int fd) { for (char c; read(fd, &c, 1) < 0 && errno == EINTR;) {} }
static void put(int fd) { OK(write(fd, "\n", 1)); }
static int readable(int fd) { struct pollfd p = {fd, POLLIN}; return poll(&p, 1, 0) == 1 ? p.revents : 0; }
static int events(int fd) { return epoll_wait(fd, &(struct epoll_event){0}, 1, 0); }
static void watch(int poller, int fd, int how) { OK(epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){how})); }
static sigset_t *only(int sig) { static sigset_t set; return sigemptyset(&set), sigaddset(&set, sig), &set; }
static void limit(int what, long n) { OK(prlimit(target, what, &(struct rlimit){n, n}, 0)); }

static void make(void) {
	OK(pipe2(ends, O_NONBLOCK)), sprintf(name, "/dev/shm/cause%d", getpid());
	switch (kind) {
	case NOTIFIED: fd = OK(mq_open(name + 8, O_RDWR | O_CREAT, 0600, &(struct mq_attr){0, 1, 8})), mq_unlink(name + 8); break;
	case RESIZED: case ECHOES: OK(openpty(&fd, &other, 0, 0, 0)); break;
	case FSIZE: case SEALED: case UNMAPPED: case MAP_SEAL: case END_MAP_SEAL: fd = OK(memfd_create("", MFD_ALLOW_SEALING)), OK(ftruncate(fd, 8)); break;
	case EVENT: fd = OK(eventfd(0, 0)); break;
	case WATCHED: case LOCKED: case UNLOCKED: fd = OK(creat(name, 0600)), other = OK(open(name, O_RDWR)); break;
	case DISARMED: fd = OK(timerfd_create(CLOCK_MONOTONIC, 0)), OK(timerfd_settime(fd, 0, &(struct itimerspec){{0}, {0, 1}}, 0)), poll(&(struct pollfd){fd, POLLIN}, 1, -1); break;
	case SHUT: OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends)); break;
	case DETACHED: id = OK(shmget(IPC_PRIVATE, 4096, 0600)); break;
	case MAP_LOCK: case MAP_EVENT: case MAP_LEASE: case END_MAP_LOCK: case END_MAP_EVENT: case END_LOCK: other = OK(open(name, O_RDWR | O_CREAT, 0600)), put(other), close(other), other = OK(open(name, O_RDONLY)); break;
	case KEY: id = OK(semget(getpid(), 1, IPC_CREAT | 0600)); break;
	case SEGMENT: case END_SEGMENT: id = OK(shmget(IPC_PRIVATE, 4096, 0600)); break;
	case PORT: case END_PORT: case ABSTRACT:
		address.ss_family = kind == ABSTRACT ? AF_UNIX : AF_INET, length = kind == ABSTRACT ? 2 : 16, fd = OK(socket(address.ss_family, SOCK_STREAM, 0));
		OK(bind(fd, (void *)&address, length)), OK(listen(fd, 1)), length = 100, OK(getsockname(fd, (void *)&address, &length));
		break;
	case FIFO: OK(mkfifo(name, 0600)), fd = OK(open(name, O_RDONLY | O_NONBLOCK)); break;
	case MASTER: OK(openpty(&fd, &other, 0, 0, 0)); break;
	case ENTERED: OK(mkdir(name, 0700)); break;
	case SENT: case DISCARDED: OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair)); break;
	case QUEUE: fd = OK(mq_open(name + 8, O_RDWR | O_CREAT, 0600, &(struct mq_attr){0, 1, 8})); break;
	case END_BUSY: fd = OK(creat(name, 0700)), other = OK(open(self, O_RDONLY)); while (OK(sendfile(fd, other, 0, 1 << 24))) {} close(fd); break;
	case END_UNDO: case END_WAITER: case UNDONE: id = OK(semget(IPC_PRIVATE, 1, 0600)); break;
	}
	if (kind == UNLOCKED) OK(flock(fd, LOCK_EX));
}

// The witness looks once before, so that it has whatever copies there are to have.
static void prepare(void) {
	signal(SIGUSR1, handle), signal(SIGIO, handle), signal(SIGWINCH, handle);
	switch (kind) {
	case SIGNALFD: fd = OK(signalfd(-1, only(SIGUSR1), SFD_NONBLOCK));
	case UNBLOCKED: case PENDING: case AWAITED: sigprocmask(SIG_BLOCK, only(SIGUSR1), 0); break;
	case IGNORED: sigprocmask(SIG_BLOCK, only(SIGUSR1), 0), rand() % 2 ? raise(SIGUSR1) : kill(getpid(), SIGUSR1); break;
	case GROUP: OK(setpgid(0, 0)); break;
	case RESIZED: OK(setsid()), OK(ioctl(other, TIOCSCTTY, 0)); break;
	case ASYNC: OK(fcntl(ends[0], F_SETOWN, getpid())), OK(fcntl(ends[0], F_SETFL, O_ASYNC)); break;
	case NOTIFIED: OK(mq_notify(fd, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1})); break;
	case FLAGS: fcntl(ends[0], F_GETFL); break;
	case FSIZE: OK(pwrite(fd, "x", 1, 100)); break;
	case EPOLLED: case EDGE: case NESTED: case UNLISTED: case LISTED: case EPOLL_GONE:
		if (kind == UNLISTED || kind == LISTED || kind == EPOLL_GONE) put(ends[1]);
		fd = OK(epoll_create1(0));
		if (kind != LISTED) watch(fd, ends[0], EPOLLIN | EPOLLET * (kind == EDGE));
		if (kind == NESTED) inner = fd, watch(fd = OK(epoll_create1(0)), inner, EPOLLIN);
		events(fd);
		if (kind == EPOLL_GONE) close(ends[0]);
		break;
	case WATCHED: inner = OK(inotify_init1(IN_NONBLOCK)), OK(inotify_add_watch(inner, name, IN_MODIFY)); break;
	case HUNG_UP: close(ends[1]); break;
	case BROKEN: close(ends[0]); break;
	case UNLOCKED: case PORT: case END_PORT: case ABSTRACT: case FIFO: case MASTER: close(fd); break;
	case MAP_EVENT: case END_MAP_EVENT: inner = OK(inotify_init1(IN_NONBLOCK)), OK(inotify_add_watch(inner, name, IN_CLOSE_WRITE)); break;
	case SENT: case DISCARDED: close(pair[0]), close(pair[1]);
	case CALL_END: close(ends[0]); break;
	case CLOSED: case DUPLICATED: case CLOEXEC: fcntl(ends[0], F_GETFD); break;
	case ALARM: alarm(1000); break;
	case BREAK: memory = sbrk(8192), memory[8191] = 1; break;
	}
	readable(kind == EVENT || kind == DISARMED ? fd : ends[0]), getpgrp(), umask(022), access("null", F_OK);
}

static void *reading(void *unused) { return fcntl(ends[0], F_SETFL, 0), get(ends[0]), unused; }
// Takes what the call, or the end of the process, is to give up.
static void hold(void) {
	switch (kind) {
	case MAP_LOCK: case MAP_EVENT: case MAP_LEASE: case END_MAP_LOCK: case END_MAP_EVENT: fd = OK(open(name, O_RDWR)), OK(flock(fd, LOCK_EX));
	case MAP_SEAL: case END_MAP_SEAL: memory = (char *)OK(mmap(0, 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)), *memory = 1, close(fd); break;
	case END_LOCK: OK(lockf(OK(open(name, O_RDWR)), F_LOCK, 0)); break;
	case SEGMENT: case END_SEGMENT: memory = (char *)OK(shmat(id, 0, 0)), OK(shmctl(id, IPC_RMID, 0)); break;
	case END_UNDO: OK(semop(id, &(struct sembuf){0, 1, SEM_UNDO}, 1)); break;
	case CALL_END: pthread_create(&reader, 0, reading, 0), usleep(50000); break;
	case SENT: case DISCARDED: {
		struct { struct cmsghdr head; int fd; } rights = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, ends[0]};
		OK(sendmsg(pair[1], &(struct msghdr){0, 0, &(struct iovec){"x", 1}, 1, &rights, sizeof rights}, 0)), close(ends[0]);
		break;
	}
	case END_ORPHAN: if (!(id = OK(fork()))) pin(place[0]), close(1), close(2), sleep(5), _exit(0); OK(write(ends[1], &id, 4)); break;
	}
}

static void act(void) {
	struct termios modes;
	cpu_set_t set = {0};
	switch (kind) {
	case KILLED: OK(kill(target, SIGKILL)); break;
	case TERMINATED: OK(kill(target, SIGTERM)); break;
	case STOPPED: OK(kill(target, SIGSTOP)); break;
	case HANDLED: case UNBLOCKED: case PENDING: case AWAITED: case SIGNALFD: OK(kill(target, SIGUSR1)); break;
	case GROUP: OK(kill(-target, SIGUSR1)); break;
	case THREAD: OK(tgkill(target, target, SIGUSR1)); break;
	case NOTIFIED: OK(mq_send(fd, "x", 1, 0)); break;
	case RESIZED: OK(ioctl(fd, TIOCSWINSZ, &(struct winsize){3, 4})); break;
	case ECHOES: OK(tcgetattr(other, &modes)), modes.c_lflag &= ~ECHO, OK(tcsetattr(other, TCSANOW, &modes)); break;
	case FILES: limit(RLIMIT_NOFILE, 3); break;
	case FSIZE: limit(RLIMIT_FSIZE, 50); break;
	case SPACE: limit(RLIMIT_AS, 4096); break;
	case NICE: OK(setpriority(PRIO_PROCESS, target, 19)); break;
	case PGID: OK(setpgid(target, target)); break;
	case PINNED: CPU_SET(id, &set); OK(sched_setaffinity(target, sizeof set, &set)); break;
	case FLAGS: OK(fcntl(ends[0], F_SETFL, 0)); break;
	case ASYNC: case POLLED: case EPOLLED: case EDGE: case NESTED: put(ends[1]); break;
	case EVENT: OK(eventfd_write(fd, 1)); break;
	case WATCHED: put(fd); break;
	case DISARMED: OK(timerfd_settime(fd, 0, &(struct itimerspec){0}, 0)); break;
	case SHUT: OK(shutdown(ends[1], SHUT_WR)); break;
	case SEALED: OK(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE)); break;
	case LOCKED: OK(flock(fd, LOCK_EX)); break;
	case HUNG_UP: close(ends[1]); break;
	case BROKEN: case EPOLL_GONE: case CLOSED: close(ends[0]); break;
	case UNLOCKED: close(fd); break;
	case DETACHED: OK(shmdt((void *)OK(shmat(id, 0, 0)))); break;
	case UNMAPPED: memory = (char *)OK(mmap(0, 8, PROT_WRITE, MAP_SHARED, fd, 0)), *memory = 1, OK(munmap(memory, 8)); break;
	case REAPED: case UNDONE: {
		pid_t child = OK(fork());
		if (!child) pin(place[0]), setpgid(0, 0), kind == UNDONE && semop(id, &(struct sembuf){0, 1, SEM_UNDO}, 1), _exit(0);
		OK(waitpid(child, 0, 0)), OK(write(ends[1], &child, 4));
		break;
	}
	case MAP_LOCK: case MAP_SEAL: case MAP_EVENT: case MAP_LEASE: OK(munmap(memory, 1)); break;
	case CALL_END: close(ends[0]), write(ends[1], "x", 1), pthread_join(reader, 0); break;
	case SENT: close(pair[0]); break;
	case DISCARDED: get(pair[0]); break;
	case ENTERED: OK(chdir(name)); break;
	case KEY: OK(semctl(id, 0, IPC_RMID)); break;
	case PORT: case ABSTRACT: case FIFO: case MASTER: close(fd); break;
	case SEGMENT: OK(shmdt(memory)); break;
	case QUEUE: OK(mq_unlink(name + 8)); break;
	case END_MAP_LOCK ... END_WAITER: OK(kill(helper, SIGKILL)), OK(waitpid(helper, 0, 0)); break;
	case ACTION: case IGNORED: signal(SIGUSR1, SIG_IGN); break;
	case FOLDER: OK(chdir("/dev")); break;
	case UMASK: umask(077); break;
	case DUPLICATED: OK(dup2(ends[1], ends[0])); break;
	case CLOEXEC: OK(fcntl(ends[0], F_SETFD, FD_CLOEXEC)); break;
	case BREAK: sbrk(-8192); break;
	case ALARM: alarm(0); break;
	case UNLISTED: OK(epoll_ctl(fd, EPOLL_CTL_DEL, ends[0], 0)); break;
	case LISTED: watch(fd, ends[0], EPOLLIN); break;
	case UNDUMPABLE: prctl(PR_SET_DUMPABLE, 0); break;
	}
}

static void look(void) {
	struct shmid_ds segment;
	struct termios modes;
	sigset_t set;
	char c[200];
	switch (kind) {
	case KILLED: case TERMINATED: case STOPPED: put(seen[1]); break;
	case UNBLOCKED: sigprocmask(SIG_UNBLOCK, only(SIGUSR1), 0);
	case HANDLED: case GROUP: case THREAD: case ASYNC: case NOTIFIED: case RESIZED: HOLDS(handled); break;
	case PENDING: sigpending(&set); HOLDS(sigismember(&set, SIGUSR1)); break;
	case IGNORED: sigpending(&set); HOLDS(!sigismember(&set, SIGUSR1)); break;
	case AWAITED: HOLDS(sigtimedwait(only(SIGUSR1), 0, &(struct timespec){0}) == SIGUSR1); break;
	case SIGNALFD: HOLDS(read(fd, c, sizeof c) > 0); break;
	case ECHOES: OK(tcgetattr(other, &modes)); HOLDS(!(modes.c_lflag & ECHO)); break;
	case FILES: HOLDS(dup(1) < 0); break;
	case FSIZE: signal(SIGXFSZ, SIG_IGN); HOLDS(pwrite(fd, "x", 1, 100) < 0); break;
	case SPACE: HOLDS(mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED); break;
	case NICE: HOLDS(getpriority(PRIO_PROCESS, 0) == 19); break;
	case PGID: HOLDS(getpgrp() == getpid()); break;
	case PINNED: HOLDS(sched_getcpu() == id); break;
	case FLAGS: HOLDS(!(fcntl(ends[0], F_GETFL) & O_NONBLOCK)); break;
	case POLLED: case SHUT: case HUNG_UP: HOLDS(readable(ends[0])); break;
	case CALL_END: case SENT: case DISCARDED: case BROKEN: HOLDS(write(ends[1], "x", 1) < 0); break;
	case EPOLLED: case EDGE: case NESTED: case LISTED: HOLDS(events(fd) == 1); break;
	case UNLISTED: case EPOLL_GONE: HOLDS(events(fd) == 0); break;
	case EVENT: HOLDS(readable(fd)); break;
	case MAP_EVENT: case END_MAP_EVENT: case WATCHED: HOLDS(read(inner, c, sizeof c) > 0); break;
	case DISARMED: HOLDS(!readable(fd)); break;
	case SEALED: HOLDS(pwrite(fd, "x", 1, 0) < 0); break;
	case LOCKED: HOLDS(flock(other, LOCK_EX | LOCK_NB) < 0); break;
	case MAP_LOCK: case END_MAP_LOCK: case UNLOCKED: HOLDS(flock(other, LOCK_EX | LOCK_NB) == 0); break;
	case DETACHED: OK(shmctl(id, IPC_STAT, &segment)); HOLDS(segment.shm_nattch == 0); break;
	case MAP_SEAL: case END_MAP_SEAL: case UNMAPPED: HOLDS(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE) == 0); break;
	case REAPED: OK(read(ends[0], &id, 4)); HOLDS(kill(-id, 0) < 0); HOLDS(kill(id, 0) < 0); break;
	case END_UNDO: case UNDONE: HOLDS(semctl(id, 0, GETVAL) == 0); break;
	case MAP_LEASE: HOLDS(fcntl(other, F_SETLEASE, F_RDLCK) == 0); break;
	case END_LOCK: HOLDS(lockf(OK(open(name, O_RDWR)), F_TLOCK, 0) == 0); break;
	case KEY: HOLDS(semget(getppid(), 1, 0) < 0 && errno == ENOENT); break;
	case PORT: case END_PORT: case ABSTRACT: HOLDS(bind(OK(socket(address.ss_family, SOCK_STREAM, 0)), (void *)&address, length) == 0); break;
	case FIFO: HOLDS(open(name, O_WRONLY | O_NONBLOCK) < 0); break;
	case MASTER: HOLDS(readable(other) & POLLHUP); break;
	case SEGMENT: case END_SEGMENT: HOLDS(shmctl(id, IPC_STAT, &segment) < 0); break;
	case ENTERED: OK(rmdir(name)); break;
	case QUEUE: HOLDS(mq_open(name + 8, O_RDWR) < 0); break;
	case END_BUSY: HOLDS(open(name, O_WRONLY) >= 0); break;
	case END_WAITER: HOLDS(semctl(id, 0, GETNCNT) == 0); break;
	case END_ORPHAN: OK(read(ends[0], &id, 4)), sprintf(c, "/proc/%d/stat", id); HOLDS(fscanf(fopen(c, "r"), "%*d %*s %*s %d", &inner) == 1 && kill(inner, 0) == 0); break;
	case ACTION: raise(SIGUSR1); HOLDS(!handled); break;
	case FOLDER: HOLDS(!access("null", F_OK)); break;
	case UMASK: HOLDS(umask(0) == 077); break;
	case CLOSED: HOLDS(fcntl(ends[0], F_GETFD) < 0); break;
	case DUPLICATED: HOLDS(write(ends[0], "x", 1) == 1); break;
	case CLOEXEC: HOLDS(fcntl(ends[0], F_GETFD) == FD_CLOEXEC); break;
	case BREAK: HOLDS(write(ends[1], memory + 8191, 1) < 0); break;
	case ALARM: HOLDS(alarm(0) == 0); break;
	case UNDUMPABLE: HOLDS(prctl(PR_GET_DUMPABLE) == 0); break;
	}
}

static void tell(void) {
	get(ready[0]);
	if (kind < END_MAP_LOCK || kind > END_WAITER) hold();
	else {
		OK(pipe(pair));
		if (!(helper = OK(fork()))) {
			pin(place[1]), hold();
			if (kind == END_BUSY) dup2(pair[1], 0), execl(name, name, NULL);
			if (kind != END_PORT && kind != END_LOCK) close_range(3, pair[1] - 1, 0);
			put(pair[1]), close_range(0, 2, 0), close(pair[0]), close(pair[1]);
			kind == END_WAITER ? semop(id, &(struct sembuf){0, -1}, 1) : pause(), _exit(1);
		}
		kind == END_PORT && close(fd), get(pair[0]), usleep(20000);
	}
	usleep(rand() % 2 * 3000);
	if (getenv("AIM")) usleep(20000), dprintf(1, "aim %s %d %d %d %d\n", names[kind], place[0], place[1], place[2], place[3]), get(0);
	act(), put(go[1]);
}
static void *sibling(void *unused) {
	if (kind >= ACTION) pin(place[2]), tell();
	for (;;) pause();
	return 0;
}

static void trial(void) {
	sigset_t all, old;
	pthread_t thread;
	int status;
	if (kind == PINNED) id = rand() % cpus;
	pin(place[0]), make(), pin(place[4]), OK(pipe(go)), OK(pipe(ready)), OK(pipe2(seen, O_NONBLOCK));
	if (!(target = OK(fork()))) {
		pin(place[1]), sigfillset(&all), sigprocmask(SIG_BLOCK, &all, &old), pthread_create(&thread, 0, sibling, 0), sigprocmask(SIG_SETMASK, &old, 0);
		pin(place[3]), prepare(), put(ready[1]), get(go[0]), look(), _exit(0);
	}
	if (kind < ACTION) pin(place[2]), close(ready[1]), tell();
	OK(waitpid(target, &status, WUNTRACED));
	if (kind == ENTERED) OK(chmod(".", 0750)), OK(chdir(".."));
	if (WIFSTOPPED(status)) kill(target, SIGKILL), wait(0);
	unlink(name), kind == DETACHED && shmctl(id, IPC_RMID, 0), (kind == UNDONE || kind == END_UNDO || kind == END_WAITER) && semctl(id, 0, IPC_RMID);
	if (readable(seen[0]) & POLLIN) fail("it read what was sent after the signal, and answered", status);
	if (status && status != 256 && kind != KILLED && kind != TERMINATED && kind != STOPPED) fail("the witness's status", status);
	_exit(status == 256);
}

int main(int argc, char **argv) {
	int failed = 0, status;
	if (argc == 1) put(0), pause();
	self = argv[0], signal(SIGPIPE, SIG_IGN), srand(atoi(argv[1])), cpus = sysconf(_SC_NPROCESSORS_ONLN), dprintf(1, "started\n");
	for (int round = 0; round < atoi(argv[2]); round++) {
		kind = rand() % COUNT;
		for (int i = 0; argc > 3 && i < COUNT; i++) if (!strcmp(names[i], argv[3 + round % (argc - 3)])) kind = i;
		for (int i = 0; i < 5; i++) place[i] = rand() % cpus;
		for (int i = 1; getenv("AIM") && i < 4; i++) place[i] = (place[i - 1] + 1 + rand() % 2) % cpus;
		if (getenv("AIM") || rand() % 2) place[4] = place[2 + rand() % 2];
		if (!OK(fork())) trial();
		OK(wait(&status)), failed |= status;
	}
	return failed || dprintf(1, "kept\n") < 0;
}
