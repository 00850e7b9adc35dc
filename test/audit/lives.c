// lives SEED ROUNDS [STORY]: short stories of threads and processes that race, while they move and are moved. Each has one right outcome. It passes on Linux.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <mqueue.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static struct { atomic_long n[8], seen[400]; atomic_int tids[8], over; pthread_mutex_t lock; } *board;
static const char *story, *self;
static int cpus, seed, how, ends[2], id;
static __thread unsigned dice;
static int roll(int n) { return rand_r(&dice) % n; }
static void fail(const char *what, long a, long b) { dprintf(1, "%s %d (%d): %s: %ld, %ld\n", story, how, seed, what, a, b), _exit(1); }
#define OK(call) ({ long r_; while ((r_ = (long)(call)) == -1 && errno == EINTR) {} if (r_ == -1) fail(#call, errno, 0); r_; })
#define SAME(a, b) ({ long a_ = (a), b_ = (b); if (a_ != b_) fail(#a " is not " #b, a_, b_); })
static int move(int tid) {
	cpu_set_t set = {0};
	CPU_SET(roll(cpus), &set);
	return sched_setaffinity(tid, sizeof set, &set);
}
static void dither(void) { int n = roll(8); n < 2 ? move(0) : n == 2 ? usleep(roll(2000)) : 0; }
static void *(*bodies[64])(void *);
static void *begin(void *n) { return dice = (long)n >> 12, dither(), bodies[(long)n >> 6 & 63]((void *)((long)n & 63)); }
static pthread_t thread(void *(*body)(void *), long n) {
	static atomic_int next;
	pthread_t t = 0;
	int slot = next++ % 64;
	bodies[slot] = body, pthread_create(&t, 0, begin, (void *)((long)rand_r(&dice) << 12 | slot << 6 | n));
	return t;
}
static pid_t process(void *(*body)(void *), long n) {
	unsigned next = rand_r(&dice);
	pid_t pid = OK(fork());
	if (!pid) dice = next, dither(), body((void *)n), _exit(0);
	return pid;
}
static int status(pid_t pid, int options) { int s; return OK(waitpid(pid, &s, options)), s; }
static void *idle(void *n) { for (;;) pause(); return 0; }
static void *wander(void *n) { for (;;) dither(), board->n[7]++; return 0; }
static void nothing(int sig) {}
static void catch(int sig, void *handler, int flags) { sigaction(sig, &(struct sigaction){.sa_handler = handler, .sa_flags = flags | SA_SIGINFO}, 0); }
static sigset_t set_of(int sig) { sigset_t s; return sigemptyset(&s), sigaddset(&s, sig), s; }
static void *meddle(void *n) {
	for (int tid; !board->over; usleep(roll(3000)))
		if ((tid = board->tids[roll(8)])) roll(2) ? move(tid) : n && syscall(SYS_tkill, tid, SIGURG);
	return 0;
}

// Queued signals are each taken once, by whichever means, while threads come and go.
static void took(int sig, siginfo_t *info) { board->seen[info->si_value.sival_int]++, board->n[0]++; }
static void *taker(void *n) {
	sigset_t s = set_of(SIGRTMIN), none = set_of(SIGUSR2);
	struct signalfd_siginfo read_info;
	siginfo_t info;
	board->tids[(long)n] = gettid();
	for (int turns = n ? 1 + roll(20) : 1 << 30; turns-- && board->n[0] < 120; dither()) switch (roll(4)) {
		case 0: if (sigtimedwait(&s, &info, &(struct timespec){0, roll(3000000)}) > 0) took(0, &info); break;
		case 1: pthread_sigmask(SIG_UNBLOCK, &s, 0), dither(), pthread_sigmask(SIG_BLOCK, &s, 0); break;
		case 2: ppoll(0, 0, &(struct timespec){0, roll(3000000)}, &none); break;
		case 3: poll(&(struct pollfd){id, POLLIN}, 1, 2); if (read(id, &read_info, sizeof read_info) > 0) board->seen[read_info.ssi_int]++, board->n[0]++;
	}
	board->tids[(long)n] = 0;
	return 0;
}
static void *takers(void *n) { while (board->n[0] < 120) pthread_join(thread(taker, (long)n), 0); return 0; }
static void *sender(void *n) { for (int i = 0; i < 40; i++) dither(), OK(sigqueue(getppid(), SIGRTMIN, (union sigval){(long)n * 40 + i})); return 0; }
static void queued(void) {
	sigset_t s = set_of(SIGRTMIN);
	pthread_t t[3];
	sigprocmask(SIG_BLOCK, &s, 0), catch(SIGRTMIN, took, 0), id = OK(signalfd(-1, &s, SFD_NONBLOCK));
	pid_t m = process(meddle, 0), p[3] = {process(sender, 0), process(sender, 1), process(sender, 2)};
	for (int i = 0; i < how % 4; i++) t[i] = thread(takers, i + 1);
	taker(0), board->over = 1;
	for (int i = 0; i < how % 4; i++) pthread_join(t[i], 0);
	for (int i = 0; i < 3; i++) SAME(status(p[i], 0), 0);
	for (int i = 0; i < 120; i++) SAME(board->seen[i], 1);
	status(m, 0);
}

// Threads exec, fork, make threads and end, all at once. The new program has one thread, which others can find as it moves.
static void *racer(void *n) {
	char text[20];
	for (int turns = roll(4); turns--;) switch (dither(), roll(5)) {
		case 0: if (!n) break;
			pthread_detach(thread(racer, 0) ?: pthread_self()); break;
		case 1: if (!fork()) _exit(0); break;
		case 2: if (!vfork()) usleep(500), _exit(0); break;
		case 3: execl("/absent", "", NULL);
	}
	if ((long)n == 1 || !roll(3)) sprintf(text, "%d", rand_r(&dice)), execl(self, self, text, NULL), fail("exec", errno, 0);
	return roll(2) ? wander(0) : 0;
}
static void *racers(void *n) {
	for (int i = 1; i < 2 + how % 4; i++) thread(racer, i);
	racer((void *)5), syscall(SYS_exit, 0);
	return 0;
}
static void *finder(void *n) {
	for (int i = 0; i < 6; i++) dither(), OK(tgkill(getpid(), getpid(), 0)), OK(sched_getaffinity(getpid(), sizeof(cpu_set_t), &(cpu_set_t){0}));
	return 0;
}
static int execed(void) {
	char text[2000] = {0};
	SAME(gettid(), getpid()), OK(read(OK(open("/proc/self/status", O_RDONLY)), text, 1999)), SAME(atoi(strstr(text, "Threads:") + 8), 1);
	pthread_t t = thread(finder, 0);
	for (int i = 0; i < 4; i++) move(0);
	return pthread_join(t, 0), 42;
}
static void execs(void) {
	pid_t pid = board->tids[0] = process(racers, 0), m = process(meddle, 0);
	for (int i = 0; how & 4 && i < 5; i++) dither(), OK(kill(pid, SIGSTOP)), dither(), OK(kill(pid, SIGCONT));
	if (how & 8 && (usleep(roll(20000)), 1)) { OK(kill(pid, SIGKILL)); int s = status(pid, 0); if (s != SIGKILL) SAME(s, 42 << 8); }
	else SAME(status(pid, 0), 42 << 8);
	board->over = 1, status(m, 0);
}

// Once the parent has heard of a stop, or of the end, nothing runs.
static void *brief(void *n) { return board->n[7]++, n; }
static void *churn(void *n) {
	for (board->tids[(long)n] = gettid();; dither(), board->n[7]++) switch (roll(6)) {
		case 0: { pthread_t t = thread(brief, 0); if (t) pthread_join(t, 0); break; }
		case 1: { pid_t c = roll(2) ? fork() : -1; if (!c) _exit(0); if (c > 0) SAME(status(c, 0), 0); break; }
		case 2: munmap(mmap(0, 8192, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0), 8192); break;
		case 3: close(dup(0)); break;
		case 4: signal(SIGUSR1, roll(2) ? nothing : SIG_IGN);
	}
}
static void *churners(void *n) {
	setpgid(0, 0);
	for (int i = 1; i <= 1 + how % 3; i++) thread(churn, i);
	if (how & 4) syscall(SYS_exit, 0);
	return churn(0);
}
static void stops(void) {
	pid_t pid = process(churners, 0), m = process(meddle, 0);
	setpgid(pid, pid);
	for (int i = 0; i < 6; i++) {
		int sig = how & 8 ? SIGTSTP : SIGSTOP;
		dither(), OK(kill(roll(2) ? pid : -pid, sig)), dither(), SAME(status(pid, WUNTRACED), sig << 8 | 127);
		long n = board->n[7];
		dither(), usleep(roll(3000)), SAME(board->n[7], n), OK(kill(-pid, SIGCONT)), SAME(status(pid, WCONTINUED), 0xffff);
		if (roll(2)) kill(pid, sig), kill(pid, SIGCONT), waitpid(pid, 0, WCONTINUED | WNOHANG);
		for (n = board->n[7]; board->n[7] == n;) usleep(500);
	}
	int sig = (int[]){SIGKILL, SIGTERM, SIGQUIT}[roll(3)];
	OK(kill(pid, sig)), SAME(status(pid, 0) & 127, sig);
	long n = board->n[7];
	usleep(3000), SAME(board->n[7], n), board->over = 1, status(m, 0);
}

// A subreaper gets each of a tree's orphans once, and a signal to their group misses none.
static void *tree(void *n) {
	board->n[0]++;
	for (int i = roll(3) + ((long)n > 2); n && i--;) process(tree, (long)n - 1), dither();
	if (!roll(3)) thread(wander, 0), dither();
	if (how & 1 && roll(2)) idle(0);
	if (!(how & 1) && !roll(3)) roll(2) ? setsid() : setpgid(0, 0);
	if (!roll(3) && wait(0) > 0) board->n[1]++;
	_exit(7);
}
static void *root(void *n) { return setpgid(0, 0), tree((void *)3); }
static void orphans(void) {
	int s;
	OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
	if (how & 2) thread(idle, 0);
	pid_t pid = process(root, 0);
	if (how & 1) setpgid(pid, pid), dither(), usleep(roll(20000)), OK(kill(-pid, how & 4 ? SIGKILL : SIGTERM));
	for (; dither(), wait(&s) > 0; board->n[1]++) if (!(how & 1)) SAME(s, 7 << 8);
	SAME(errno, ECHILD), SAME(kill(-pid, 0), -1);
	if (!(how & 1)) SAME(board->n[0], board->n[1]);
}

// Numbers pass through a channel while calls are interrupted and time out. None is lost or doubled.
static long pass(int out, long n) {
	struct { long type, n; } m = {1, n};
	struct timespec soon;
	clock_gettime(CLOCK_REALTIME, &soon), soon.tv_nsec = soon.tv_nsec % 990000000 + 2000000;
	long r;
	switch (how % 8) {
	case 0: r = out ? msgsnd(id, &m, 8, 0) : msgrcv(id, &m, 8, 0, 0); break;
	case 1: r = out ? mq_timedsend(id, (char *)&m.n, 8, 0, &soon) : mq_timedreceive(id, (char *)&m.n, 8, 0, &soon); break;
	case 2: r = semtimedop(id, &(struct sembuf){0, out ? 1 : -1}, 1, &(struct timespec){0, 2000000}), m.n = r || out ? 0 : board->n[2]++; break;
	case 3: r = out ? eventfd_write(id, 1) : read(id, &m.n, 8), m.n = r < 0 || out ? 0 : board->n[2]++; break;
	default: if (!out && how & 8) poll(&(struct pollfd){ends[0], POLLIN}, 1, 2); r = out ? write(ends[1], &m.n, 8) : read(ends[0], &m.n, 8); if (r >= 0) SAME(r, 8);
	}
	if (r < 0 && errno != EINTR && errno != ETIMEDOUT && errno != EAGAIN) fail("a call", out, errno);
	return r < 0 ? -1 : m.n;
}
static void *producer(void *n) {
	board->tids[(long)n] = gettid();
	for (long i; (i = board->n[1]++) < 150; how & 16 ? (void)usleep(300) : dither()) while (pass(1, i) < 0) {}
	return 0;
}
static void *consumer(void *n) {
	board->tids[(long)n] = gettid();
	for (long i; board->n[0] < 150; how & 16 ? 0 : dither()) if ((i = pass(0, 0)) >= 0) board->seen[i]++, board->n[0]++;
	return 0;
}
static void channels(void) {
	char name[30];
	pthread_t t[4];
	pid_t p[4];
	int kind = how % 8, threads = roll(2), n = 2 + roll(3);
	sprintf(name, "/lives%d", getpid()), catch(SIGURG, nothing, 0);
	if (kind == 0) id = OK(msgget(IPC_PRIVATE, 0600));
	if (kind == 1) id = OK(mq_open(name, O_RDWR | O_CREAT, 0600, &(struct mq_attr){0, 2, 8})), mq_unlink(name);
	if (kind == 2) id = OK(semget(IPC_PRIVATE, 1, 0600));
	if (kind == 3) id = OK(eventfd(0, EFD_SEMAPHORE));
	OK(kind < 6 ? pipe(ends) : socketpair(AF_UNIX, kind == 6 ? SOCK_STREAM : SOCK_DGRAM, 0, ends)), dither();
	pid_t m = process(meddle, 1);
	for (int i = 0; i < n; i++) if (threads) t[i] = thread(i % 2 ? consumer : producer, i); else p[i] = process(i % 2 ? consumer : producer, i);
	for (int i = 0; i < n; i++) if (threads) pthread_join(t[i], 0); else SAME(status(p[i], 0), 0);
	for (int i = 0; i < 150; i++) SAME(board->seen[i], 1);
	board->over = 1, status(m, 0), kind == 0 && msgctl(id, IPC_RMID, 0), kind == 2 && semctl(id, 0, IPC_RMID);
}

// A lock keeps out all others, and is given up when its holder is killed.
static int lock(int on, int fd) {
	switch (how % 6) {
	case 0: case 1: if (!on) return SAME(pthread_mutex_unlock(&board->lock), 0), 0;
		int e = pthread_mutex_lock(&board->lock);
		return e == EOWNERDEAD ? pthread_mutex_consistent(&board->lock) : (SAME(e, 0), 0);
	case 2: return OK(flock(fd, on ? LOCK_EX : LOCK_UN));
	case 3: case 4: return OK(fcntl(fd, how % 6 == 3 ? F_SETLKW : F_OFD_SETLKW, &(struct flock){on ? F_WRLCK : F_UNLCK}));
	default: return OK(semop(id, &(struct sembuf){0, on ? -1 : 1, SEM_UNDO}, 1));
	}
}
static void *locker(void *n) {
	char name[40];
	sprintf(name, "/proc/self/fd/%d", ends[0]), board->tids[(long)n] = gettid();
	int fd = OK(open(name, O_RDWR));
	if (roll(2)) thread(idle, 0);
	for (;; dither()) {
		lock(1, fd);
		long mine = ++board->n[0];
		dither(), SAME(board->n[0], mine);
		if (!roll(20)) roll(2) ? _exit(0) : execl(self, self, "-", NULL);
		lock(0, fd);
	}
}
static void locks(void) {
	pthread_mutexattr_t a;
	pid_t p[3], m = process(meddle, 1);
	pthread_mutexattr_init(&a), pthread_mutexattr_setpshared(&a, 1), pthread_mutexattr_setrobust(&a, 1), pthread_mutexattr_setprotocol(&a, how % 6 == 1), pthread_mutex_init(&board->lock, &a);
	catch(SIGURG, nothing, 0), ends[0] = OK(open("/dev/shm", O_TMPFILE | O_RDWR, 0600)), id = OK(semget(IPC_PRIVATE, 1, 0600)), semctl(id, 0, SETVAL, 1);
	for (int i = 0; i < 3; i++) p[i] = process(locker, i);
	for (int round = 0; round < 20; round++) {
		int i = roll(3);
		usleep(roll(8000)), kill(p[i], SIGKILL), SAME(status(p[i], 0) & ~SIGKILL, 0);
		long n = board->n[0];
		for (p[i] = process(locker, i); board->n[0] == n;) usleep(500);
	}
	for (int i = 0; i < 3; i++) kill(p[i], SIGKILL), SAME(status(p[i], 0) & ~SIGKILL, 0);
	lock(1, ends[0]), SAME(semctl(id, 0, GETVAL), how % 6 != 5), semctl(id, 0, IPC_RMID), board->over = 1, status(m, 0);
}

// Threads make, replace, send and close descriptors while others fork. Each keeps its own file, and the last close is seen.
static void *opener(void *n) {
	board->tids[(long)n] = gettid();
	for (int round = 0; round < 12; round++) {
		int p[2], pair[2];
		long word = rand_r(&dice), got = 0;
		OK(pipe2(p, O_CLOEXEC));
		for (int turns = roll(12), copy; turns--; dither()) switch (roll(7)) {
			case 0: copy = OK(fcntl(p[1], F_DUPFD_CLOEXEC, roll(2) * roll(300))), OK(close(p[1])), p[1] = copy; break;
			case 1: copy = OK(eventfd(0, EFD_CLOEXEC)), OK(dup3(p[1], copy, O_CLOEXEC)), OK(close_range(p[1], p[1], 0)), p[1] = copy; break;
			case 2: for (int i = roll(60); i--;) OK(close(OK(fcntl(p[0], F_DUPFD_CLOEXEC, 0)))); break;
			case 3: {
				struct { struct cmsghdr head; int fd; } rights = {{CMSG_LEN(4), SOL_SOCKET, SCM_RIGHTS}, p[1]};
				struct msghdr m = {0, 0, &(struct iovec){&got, 1}, 1, &rights, sizeof rights};
				OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair)), OK(sendmsg(pair[0], &m, 0)), close(p[1]), close(pair[0]), dither();
				OK(recvmsg(pair[1], &m, MSG_CMSG_CLOEXEC)), p[1] = rights.fd, close(pair[1]);
				break;
			}
			case 4: { pid_t c = OK(fork()); if (!c) dither(), OK(write(p[1], &word, 8)), _exit(0); SAME(status(c, 0), 0), SAME(OK(read(p[0], &got, 8)), 8), SAME(got, word); break; }
			case 5: { pid_t c; SAME(posix_spawn(&c, self, 0, 0, (char *[]){"", "-", 0}, 0), 0), SAME(status(c, 0), 0); break; }
			case 6: for (int i = roll(40); i-- && (copy = syscall(4096, p[1], 2)) >= 0;) OK(close(copy));
		}
		OK(write(p[1], &word, 8)), OK(close(p[1])), dither(), SAME(OK(read(p[0], &got, 8)), 8), SAME(got, word), SAME(OK(read(p[0], &got, 8)), 0), OK(close(p[0]));
	}
	return board->tids[(long)n] = 0, n;
}
static void descriptors(void) {
	pthread_t t[3];
	pid_t m = process(meddle, how & 1);
	int first = OK(dup(1));
	catch(SIGURG, nothing, 0), close(first);
	for (int i = 0; i < 3; i++) t[i] = thread(opener, i + 1);
	opener(0);
	for (int i = 0; i < 3; i++) pthread_join(t[i], 0);
	for (int i = 0; i < 400; i++) SAME(dup(1), first + i);
	board->over = 1, status(m, 0);
}

int main(int argc, char **argv) {
	static const struct { const char *name; void (*run)(void); } all[] = {{"queued", queued}, {"execs", execs}, {"stops", stops}, {"orphans", orphans}, {"channels", channels}, {"locks", locks}, {"descriptors", descriptors}};
	enum { STORIES = sizeof all / sizeof *all };
	int failed = 0;
	if (*argv[1] == '-') return 0;
	self = "/proc/self/exe", cpus = sysconf(_SC_NPROCESSORS_ONLN), dice = atoi(argv[1]), story = "the new program";
	static char path[200];
	if (argc == 2) return execed();
	self = realpath(self, path), close_range(3, ~0, 0), dprintf(1, "started\n"), setrlimit(RLIMIT_CORE, &(struct rlimit){0});
	for (int round = 0; round < atoi(argv[2]); round++) {
		int n = roll(STORIES), s;
		for (int i = 0; argc > 3 && i < STORIES; i++) if (!strcmp(all[i].name, argv[3])) n = i;
		story = all[n].name, how = roll(96), seed = rand_r(&dice), board = mmap(0, sizeof *board, 3, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
		pid_t pid = OK(fork());
		if (!pid) dice = seed, cpus = roll(2) || cpus < 3 ? cpus : 3, dither(), all[n].run(), _exit(0);
		if ((s = status(pid, 0)) && s != 256) dprintf(1, "%s %d (%d): it ended with %#x\n", story, how, seed, s);
		failed |= s, board->over = 1, munmap(board, sizeof *board);
	}
	return failed || dprintf(1, "kept\n") < 0;
}
