// The first process ends, and leaves a child that holds its output and waits for ever, in the way that argv[1] names.
// What that waits on is made on kernel 1, and it waits on the kernel of argv[2].
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/ptrace.h>
#include <sys/sem.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/wait.h>
#include <unistd.h>

static const char *what;
static char block[1 << 16];
static int ends[2], others[2];

static int is(const char *name) { return strcmp(what, name) == 0; }

static void run_on(int kernel) {
	cpu_set_t set;
	CPU_ZERO(&set);
	CPU_SET(kernel, &set);
	sched_setaffinity(0, sizeof set, &set);
}

static void *sleep_on(void *unused) { return (void *)(long)pause(); }

// stream has another kernel pass many bytes through ends, so that any short cut for a busy stream is taken.
static void stream(void) {
	if (fork() == 0) {
		run_on(0);
		for (int i = 0; i < 2000; i++) write(ends[1], block, 100);
		pause();
	}
	while (read(ends[0], block, 10) > 0) {
	}
}

static void flood(void) {
	while (write(ends[1], block, 100) > 0) {
	}
}

// trace leaves a child in its first stop for a signal, or in the one that follows a request.
static void trace(int request, long options) {
	pid_t child = fork();
	if (child == 0) {
		ptrace(PTRACE_TRACEME, 0, 0, 0);
		raise(SIGSTOP);
		_exit(options == PTRACE_O_TRACEFORK && fork());
	}
	waitpid(child, NULL, 0);
	ptrace(PTRACE_SETOPTIONS, child, 0, options);
	if (request != 0 && ptrace(request, child, 0, 0) == 0) waitpid(child, NULL, 0);
	pause();
}

static int bound(int type) {
	int s = socket(AF_INET, type, 0);
	bind(s, &(struct sockaddr_in){AF_INET, htons(4000), {htonl(INADDR_LOOPBACK)}}, sizeof(struct sockaddr_in));
	listen(s, 1);
	return s;
}

int main(int argc, char **argv) {
	what = argv[1];
	if (fork() != 0) return 0;
	run_on(1);
	sigset_t signals;
	sigemptyset(&signals);
	sigaddset(&signals, SIGUSR1);
	strstr(what, "socket") ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends);
	pipe(others);
	int listener = bound(SOCK_STREAM), datagrams = bound(SOCK_DGRAM), counter = eventfd(0, 0), timer = timerfd_create(CLOCK_MONOTONIC, 0);
	int watcher = inotify_init(), pending = signalfd(-1, &signals, 0), epoll = epoll_create1(0), outer = epoll_create1(0);
	int master = is("terminal") ? posix_openpt(O_RDWR) : -1, file = open("/tmp/file", O_RDWR | O_CREAT, 0600);
	int queue = msgget(IPC_PRIVATE, 0600), set = semget(IPC_PRIVATE, 1, 0600);
	int *word = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	struct epoll_event event = {EPOLLIN};
	struct pollfd polled[] = {{ends[0], POLLIN}, {listener, POLLIN}, {counter, POLLIN}, {watcher, POLLIN}, {pending, POLLIN}, {timer, POLLIN}, {epoll, POLLIN}};
	for (int i = 0; i < 6; i++) epoll_ctl(epoll, EPOLL_CTL_ADD, polled[i].fd, &event);
	epoll_ctl(outer, EPOLL_CTL_ADD, epoll, &event);
	mkfifo("/tmp/fifo", 0600);
	flock(file, LOCK_EX);
	lockf(file, F_LOCK, 0);
	run_on(atoi(argv[2]));

	pthread_t thread;
	if (is("pipe") || is("socket")) read(ends[0], block, 1);
	if (is("drained pipe") || is("drained socket")) stream();
	if (is("full pipe") || is("full socket")) flood();
	if (is("splice")) splice(ends[0], NULL, others[1], NULL, 1, 0);
	if (is("tee")) tee(ends[0], others[1], 1, 0);
	if (is("accept")) accept(listener, NULL, NULL);
	if (is("datagram")) recv(datagrams, block, 1, 0);
	if (is("eventfd")) read(counter, block, 8);
	if (is("timerfd")) read(timer, block, 8);
	if (is("inotify")) read(watcher, block, 4096);
	if (is("signalfd")) read(pending, block, 4096);
	if (is("terminal") && unlockpt(master) == 0) read(open(ptsname(master), O_RDWR | O_NOCTTY), block, 1);
	if (is("poll")) poll(polled, 7, -1);
	if (is("select")) select(0, NULL, NULL, NULL, NULL);
	if (is("epoll")) epoll_wait(epoll, &event, 1, -1);
	if (is("nested epoll")) epoll_wait(outer, &event, 1, -1);
	if (is("fifo")) open("/tmp/fifo", O_RDONLY);
	if (is("flock")) flock(open("/tmp/file", O_RDWR), LOCK_EX);
	if (is("record lock")) fork() ? wait(NULL) : lockf(file, F_LOCK, 0);
	if (is("futex")) syscall(SYS_futex, word, FUTEX_WAIT, 0, NULL);
	if (is("join") && pthread_create(&thread, NULL, sleep_on, NULL) == 0) pthread_join(thread, NULL);
	if (is("last thread") && pthread_create(&thread, NULL, sleep_on, NULL) == 0) pthread_exit(NULL);
	if (is("message")) msgrcv(queue, block, 1, 0, 0);
	if (is("semaphore")) semop(set, &(struct sembuf){.sem_op = -1}, 1);
	if (is("sigwait")) sigwaitinfo(&signals, NULL);
	if (is("sigsuspend")) sigsuspend(&signals);
	if (is("stop")) raise(SIGSTOP);
	if (is("vfork") && vfork() == 0) pause();
	if (is("traced signal")) trace(0, 0);
	if (is("traced call")) trace(PTRACE_SYSCALL, 0);
	if (is("traced fork")) trace(PTRACE_CONT, PTRACE_O_TRACEFORK);
	if (is("traced exit")) trace(PTRACE_CONT, PTRACE_O_TRACEEXIT);
	if (is("pidfd")) {
		pid_t child = fork();
		child ? poll(&(struct pollfd){syscall(SYS_pidfd_open, child, 0), POLLIN}, 1, -1) : pause();
	}
	return write(1, "awake", 5) < 0;
}
