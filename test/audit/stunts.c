// stunts NAME [ARG...]: what ordinary programs do, in the ways that have once halted a kernel or given a wrong answer.
// Each says "started", and then "kept" or what was wrong. Only `on` and `count` say nothing of their own.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };
static void fail(const char *what, long n) { dprintf(1, "%s: %ld\n", what, n), _exit(1); }
#define OK(call) ({ long r_ = (long)(call); if (r_ == -1) fail(#call, errno); r_; })

static int first, cpus;
// Goes to the n-th CPU, counted from one that the seed has chosen.
static void pin(int n) {
	cpu_set_t set = {0};
	CPU_SET((first + n) % cpus, &set);
	OK(sched_setaffinity(0, sizeof set, &set));
}

static void reap(pid_t child, int want) {
	int status;
	OK(waitpid(child, &status, 0));
	if (status != want) fail("a child's status", status);
}

static void end(pid_t child) { OK(kill(child, SIGKILL)), reap(child, SIGKILL); }

// Reads what ps reads, of processes that are ending and leave a child on another kernel.
static void ps(void) {
	static const char *files[] = {"status", "stat", "statm", "status", "maps", "cmdline"};
	volatile pid_t *latest = (pid_t *)OK(mmap(0, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
	pid_t reader = OK(fork());
	if (!reader)
		for (pin(1);; usleep(200)) {
			char text[PAGE];
			sprintf(text, "/proc/%d/%s", *latest, files[rand() % 6]);
			int fd = open(text, O_RDONLY);
			for (int n = 0; n < 5000 && pread(fd, text, sizeof text, 0) > 0; n++) {}
			close(fd);
		}
	pin(0);
	for (int round = 0; round < 25; round++) {
		pid_t shell = OK(fork());
		if (!shell) {
			if (!OK(fork())) close(1), close(2), pin(2), usleep(20000), _exit(0);
			pin(1), *latest = getpid(), usleep(5000), _exit(0);
		}
		reap(shell, 0);
	}
	end(reader);
}

// An ordinary user changes the mode of a folder that others are walking through, on its home and elsewhere.
static void modes(void) {
	char folder[] = "/dev/shm/modeXXXXXX";
	pid_t walkers[4];
	struct stat st;
	pin(1), OK(chdir(mkdtemp(folder))), OK(chown(".", 1000, 1000)), OK(setgid(1000)), OK(setuid(1000));
	for (int i = 0; i < 4; i++)
		if (!(walkers[i] = OK(fork())))
			for (pin(i ? 1 : 2);; usleep(50))
				if (!access("absent", F_OK) || errno != ENOENT) fail("access", errno);
	for (int round = 0; round < 60; round++) {
		mode_t mode = round % 2 ? 0755 : 0750;
		OK(chmod(folder, mode)), OK(stat(folder, &st)), usleep(1000);
		if ((st.st_mode & 0777) != mode) fail("the mode", st.st_mode);
	}
	for (int i = 0; i < 4; i++) end(walkers[i]);
	OK(rmdir(folder));
}

// Takes the descriptors of a child while that uses them, far from where they were opened.
static void getfd(void) {
	enum { FILES = 40 };
	char path[] = "/dev/shm/getfdXXXXXX", byte;
	int fds[FILES], status;
	pin(0), OK(write(OK(mkstemp(path)), "x", 1));
	for (int i = 0; i < FILES; i++) fds[i] = OK(open(path, O_RDWR));
	OK(unlink(path));
	pid_t reader = OK(fork());
	if (!reader) {
		pin(1);
		for (int n = 0; n < FILES * 70; n++)
			if (OK(pread(fds[n / 70], &byte, 1, 0)) != 1 || byte != 'x') fail("the child read", byte);
		_exit(0);
	}
	for (int i = 0; i < FILES; i++) close(fds[i]);
	pid_t parent = getpid();
	for (int takers = 0; takers < 3 && getpid() == parent; takers++) OK(fork());
	if (getpid() == parent) {
		while (wait(&status) > 0) if (status) fail("a child's status", status);
		return;
	}
	pin(2);
	for (int pidfd = syscall(SYS_pidfd_open, reader, 0), copy; (copy = syscall(SYS_pidfd_getfd, pidfd, fds[rand() % FILES], 0)) >= 0; close(copy))
		if (OK(pread(copy, &byte, 1, 0)) != 1 || byte != 'x') fail("a taken descriptor read", byte);
	_exit(0);
}

// Generated code computes, with a fresh page now and then, and then patches the instruction that gives its answer.
asm(".section .rodata\n.balign 4\n.option push\n.option norvc\n.option norelax\n"
	"code: li t2,4096\n 1: li t0,2500\n 2: addi t0,t0,-1\n bnez t0,2b\n ld t1,0(a1)\n add a1,a1,t2\n addi a0,a0,-1\n bnez a0,1b\n"
	"lla t0,3f\n sw a2,0(t0)\n fence.i\n 3: li a0,1\n ret\n code_end:\n.option pop\n.text");
extern const char code[], code_end[];
static void patch(void) {
	for (int child = 0; child < 20; child++) {
		long rounds = 1500 + rand() % 500;
		pid_t pid = OK(fork());
		if (pid) { reap(pid, 0); continue; }
		char *page = (char *)OK(mmap(0, PAGE, RW | PROT_EXEC, PRIVATE, -1, 0)), *data = (char *)OK(mmap(0, rounds * PAGE, PROT_READ, PRIVATE, -1, 0));
		memcpy(page, code, code_end - code), __builtin___clear_cache(page, page + PAGE);
		if (((int (*)(long, char *, unsigned))page)(rounds, data, 0x00200513 /* li a0,2 */) != 2) fail("the old instruction ran, after rounds", rounds);
		_exit(0);
	}
}

// A page is mapped anew for reading, follows a thread that moves, is read elsewhere, and is only then made writable and written.
static pthread_barrier_t turn;
static volatile long *page;
static void meet(int times) { while (times--) pthread_barrier_wait(&turn); }
static void *writer(void *unused) {
	pin(1), meet(1), ++*page, OK(mmap((void *)page, PAGE, PROT_READ, MAP_FIXED | PRIVATE, -1, 0));
	pin(2), meet(2), OK(mprotect((void *)page, PAGE, RW)), *page = 42;
	return 0;
}

static void zeros(void) {
	pin(0), pthread_barrier_init(&turn, 0, 2);
	for (int round = 0; round < 5; round++) {
		pthread_t thread;
		page = (long *)OK(mmap(0, PAGE, RW, PRIVATE, -1, 0));
		pthread_create(&thread, 0, writer, 0), meet(2);
		if (*page) fail("a fresh page held", *page);
		meet(1), pthread_join(thread, 0);
		if (*page != 42) fail("a load missed a store, and saw", *page);
	}
}

// Fails to exec with long words, which an observer has to note.
static void execs(void) {
	static char word[PAGE];
	char *args[34] = {0};
	memset(word, 'x', sizeof word - 1);
	for (int i = 0; i < 33; i++) args[i] = word;
	for (int i = 0; i < 600; i++) execv(word, args);
}

// A child computes with a pattern in all its vector registers, and makes no call, while its parent moves it. Only for a chip that has vectors.
static void vectors(void) {
	enum { MOST = 32 * 128 };
	volatile int *turn = (int *)OK(mmap(0, PAGE, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
	pid_t child = OK(fork());
	if (!child) {
		unsigned char in[MOST], out[MOST] = {0};
		long size, length, type, csr, want = rand() % 8;
		for (int i = 0; i < MOST; i++) in[i] = rand();
		asm volatile(".option push\n.option arch,+v\n csrr %[size],vlenb\n slli t1,%[size],3\n"
			"mv t0,%[in]\n.irp n,0,8,16,24\n vl8r.v v\\n,(t0)\n add t0,t0,t1\n.endr\n vsetivli zero,3,e16,m2,tu,mu\n csrw vcsr,%[want]\n"
			"li t0,1\n sw t0,0(%[turn])\n 1: lw t2,0(%[turn])\n beq t2,t0,1b\n csrr %[length],vl\n csrr %[type],vtype\n csrr %[csr],vcsr\n"
			"mv t0,%[out]\n.irp n,0,8,16,24\n vs8r.v v\\n,(t0)\n add t0,t0,t1\n.endr\n.option pop"
			: [size] "=&r"(size), [length] "=&r"(length), [type] "=&r"(type), [csr] "=&r"(csr) : [in] "r"(in), [out] "r"(out), [turn] "r"(turn), [want] "r"(want) : "t0", "t1", "t2", "memory");
		if (length != 3 || type != 9 || csr != want) fail("vl, vtype or vcsr changed", length << 16 | type << 8 | csr);
		for (int i = 0; i < 32 * size; i++) if (in[i] != out[i]) fail("a vector register changed", i / size);
		_exit(0);
	}
	while (!*turn) usleep(10000);
	for (int move = 0; move < 12; move++) {
		cpu_set_t set = {0};
		CPU_SET(rand() % cpus, &set);
		OK(sched_setaffinity(child, sizeof set, &set));
		usleep(50000);
	}
	*turn = 2, reap(child, 0);
}

// Makes calls that Linux does not have, and some that the documents say are missing.
static void missing(void) {
	static const long known[] = {SYS_io_uring_register, SYS_io_uring_setup, SYS_io_uring_enter};
	for (long i = 0; i < 1000; i++) {
		long call = i < 3 ? known[i] : 600 + rand() % 3400;
		if (syscall(call, 0, 0, 0, 0, 0, 0) != -1 || errno != ENOSYS) fail("there was no ENOSYS for call", call);
	}
}

// Workers on three kernels take long records from one open file.
static void records(void) {
	enum { SIZE = 1 << 20 };
	static char record[SIZE];
	int file = OK(memfd_create("", 0));
	pid_t workers[3];
	for (int n = 0; n < 9; n++) OK(write(file, memset(record, n, SIZE), SIZE));
	OK(lseek(file, 0, SEEK_SET));
	for (int i = 0; i < 3; i++) {
		if ((workers[i] = OK(fork()))) continue;
		pin(i);
		for (long n; (n = OK(read(file, record, SIZE)));)
			if (n != SIZE || memcmp(record, record + 1, SIZE - 1)) fail("a read gave parts of records, in bytes", n);
		_exit(0);
	}
	for (int i = 0; i < 3; i++) reap(workers[i], 0);
}

// Three threads get a signal at once, whose handler is to run only once.
static _Atomic int runs;
static void count_run(int sig) { runs++; }
static void *raiser(void *n) { return pin((long)n), meet(1), raise(SIGWINCH), n; }
static void once(void) {
	pthread_t threads[3];
	pin(0), pthread_barrier_init(&turn, 0, 3);
	for (int round = 0; round < 20; round++) {
		runs = 0, sigaction(SIGWINCH, &(struct sigaction){.sa_handler = count_run, .sa_flags = SA_RESETHAND}, 0);
		for (long i = 0; i < 3; i++) pthread_create(&threads[i], 0, raiser, (void *)(i + 1));
		for (int i = 0; i < 3; i++) pthread_join(threads[i], 0);
		if (runs != 1) fail("a one-shot handler's runs", runs);
	}
}

// A thread ends its whole process from afar, so whoever joins it never returns.
static void *idler(void *unused) { for (;;) pause(); return 0; }
static void *nobody(void *unused) { return usleep(2000), unused; }
static void *quitter(void *sig) { pin(1 + rand() % 2), usleep(2000), sig && raise((long)sig), _exit(3); }
static void joined(void) {
	for (long round = 0; round < 8; round++) {
		pthread_t thread;
		pid_t child = OK(fork());
		if (child) { reap(child, round % 2 ? SIGTERM : 3 << 8), rand(); continue; }
		pin(0), pthread_create(&thread, 0, idler, 0), pin(1);
		for (int warm = 1; warm >= 0; warm--) // the first turn fetches all that the second needs
			pthread_create(&thread, 0, warm ? nobody : quitter, (void *)(round % 2 * SIGTERM)), pthread_join(thread, 0), write(1, "pthread_join returned\n", warm ? 0 : 22);
		_exit(0);
	}
}

// A file is renamed back and forth, and is never without a name.
static void renamed(void) {
	char a[] = "/dev/shm/nameXXXXXX", b[30], link[30], text[99];
	pin(0), sprintf(link, "/proc/self/fd/%d", (int)OK(mkstemp(a))), sprintf(b, "%s.b", a);
	pid_t mover = OK(fork());
	if (!mover) for (pin(1);;) OK(rename(a, b)), OK(rename(b, a));
	pin(2);
	for (int round = 0; round < 60; round++)
		if (OK(readlink(link, text, sizeof text)) > strlen(b)) fail("a file with a name was called deleted, in round", round);
	end(mover), unlink(a), unlink(b);
}

// A process watches its own memory file, and moves.
static void watched(void) {
	char link[30], events[200];
	int copy, file = OK(memfd_create("", 0)), watcher = OK(inotify_init1(IN_NONBLOCK));
	sprintf(link, "/proc/self/fd/%d", file), OK(inotify_add_watch(watcher, link, IN_MODIFY));
	OK(dup2(copy = OK(open(link, O_RDWR)), file)), close(copy); // Linux has no events for the first descriptor
	for (int move = 0; move < 4; move++) pin(move), OK(write(file, "x", 1)), OK(read(watcher, events, sizeof events));
}

// Transfers of no bytes, and a batch of datagrams of which one has a bad buffer.
static void nothing(void) {
	int ends[2];
	char byte;
	struct mmsghdr batch[3] = {0};
	pin(0), OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends)), pin(1);
	if (recv(ends[0], &byte, 0, 0) != -1) fail("a receive of no bytes did not wait", 0);
	OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends)), pin(2), OK(writev(ends[1], &(struct iovec){&byte, 0}, 1));
	if (recv(ends[0], &byte, 1, 0) != -1) fail("a writev of no bytes sent a datagram", 0);
	struct iovec good = {&byte, 1}, bad = {0, 1};
	for (int i = 0; i < 3; i++) OK(write(ends[1], "x", 1)), batch[i].msg_hdr = (struct msghdr){.msg_iov = i == 1 ? &bad : &good, .msg_iovlen = 1};
	if (recvmmsg(ends[0], batch, 3, 0, 0) != 1) fail("a batch lost its first datagram", errno);
}

// A file is opened anew and emptied, by way of a descriptor that another thread is replacing. Only one of the two may be emptied.
static int files[2], slot;
static void *replacer(void *unused) {
	for (pin(1);;) meet(1), usleep(rand() % 2000), OK(dup2(files[1], slot)), meet(1);
	return 0;
}
static void reopened(void) {
	char link[30];
	pthread_t thread;
	pin(0), pthread_barrier_init(&turn, 0, 2), files[0] = OK(memfd_create("", 0)), files[1] = OK(memfd_create("", 0));
	sprintf(link, "/proc/self/fd/%d", slot = OK(dup(files[0]))), pthread_create(&thread, 0, replacer, 0), pin(2);
	for (int round = 0; round < 20; round++) {
		OK(dup2(files[0], slot)), OK(ftruncate(files[0], 1)), OK(ftruncate(files[1], 1));
		meet(1), close(OK(open(link, O_RDWR | O_TRUNC))), meet(1);
		if (lseek(files[0], 0, SEEK_END) + lseek(files[1], 0, SEEK_END) != 1) fail("not just one file was emptied, in round", round);
	}
}

// A thread that is away from its process's home deletes its timer, and hears no more of it.
static void deleted(void) {
	pthread_t thread;
	timer_t timer;
	pin(0), pthread_create(&thread, 0, idler, 0), signal(SIGUSR1, count_run);
	for (int round = 0; round < 6; round++) {
		OK(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGUSR1, ._sigev_un._tid = gettid()}, &timer));
		OK(timer_settime(timer, 0, &(struct itimerspec){{0, 2000000}, {0, 1}}, 0)), pin(1 + round), OK(timer_delete(timer));
		runs = 0, usleep(20000);
		if (runs) fail("a deleted timer's signals", runs);
	}
}

// A read waits, and loses its buffer. If it fails, it has taken nothing.
static void *reader(void *fd) { return pin(1), (void *)read((long)fd, (void *)page, 9); }
static void withheld(void) {
	for (int round = 0, ends[2]; round < 2; round++) {
		pthread_t thread;
		char rest[9];
		void *got;
		pin(0), OK(round ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends)), page = (long *)OK(mmap(0, PAGE, RW, PRIVATE, -1, 0));
		pthread_create(&thread, 0, reader, (void *)(long)ends[0]), usleep(200000), OK(mprotect((void *)page, PAGE, PROT_READ));
		OK(write(ends[1], "bytes", 5)), close(ends[1]), pthread_join(thread, &got);
		if ((long)got != -1 || OK(read(ends[0], rest, 9)) != 5) fail("a read with no buffer took the bytes, and gave", (long)got);
	}
}

// A pipe that is only copied from is never empty.
static void teed(void) {
	int from[2], to[2], count;
	pin(1), OK(pipe(to)), pin(0), OK(pipe(from)), OK(write(from[1], "four", 4)), close(from[1]);
	pid_t copier = OK(fork());
	if (!copier) for (pin(1);;) OK(tee(from[0], to[1], 4, 0)), OK(read(to[0], &count, 4));
	for (int round = 0; round < 100; round++) {
		struct pollfd p = {from[0], POLLIN};
		usleep(500), OK(ioctl(from[0], FIONREAD, &count)), OK(poll(&p, 1, 0));
		if (count != 4 || !(p.revents & POLLIN)) end(copier), fail("a pipe with bytes looked empty, in round", round);
	}
	end(copier);
}

// Has exactly so many processes at most, all over the chip.
static void forks(int most) {
	pid_t children[100];
	int n = 0;
	for (; n < 100 && (children[n] = fork()) >= 0; n++)
		if (!children[n]) for (pin(n);;) pause();
	if (n != most - 1 || errno != EAGAIN) fail("children", n);
	while (n--) end(children[n]);
}

// Takes 96 MiB, and waits to be killed for it.
static void hog(void) {
	pin(0), memset((void *)OK(mmap(0, 96 << 20, RW, PRIVATE, -1, 0)), 1, 96 << 20);
	for (;;) pause();
}

// Another user's process, on another kernel, tries each way into this one's memory that Linux would refuse it.
static void peeps(void) {
	static char secret[8];
	char path[64], seen[8] = "";
	int go[2], file = OK(memfd_create("secret", 0)), segment = OK(shmget(IPC_PRIVATE, PAGE, 0600));
	pid_t owner = getpid();
	OK(pipe(go)), OK(shmat(segment, 0, 0)), OK(shmctl(segment, IPC_RMID, 0)), OK(write(file, "secret", 7));
	pid_t child = OK(fork());
	if (!child) {
		struct iovec here = {seen, sizeof seen}, there = {secret, sizeof secret};
		close(file), pin(1), OK(setgid(65534)), OK(setuid(65534)), OK(read(go[0], path, 1));
		if (syscall(SYS_process_vm_readv, owner, &here, 1, &there, 1, 0) >= 0) fail("process_vm_readv", 0);
		if (syscall(SYS_process_vm_writev, owner, &here, 1, &there, 1, 0) >= 0) fail("process_vm_writev", 0);
		if (syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, owner, 0), file, 0) >= 0) fail("pidfd_getfd", 0);
		if (shmat(segment, 0, SHM_RDONLY) != (void *)-1) fail("shmat", 0);
		for (int n = 0; n < 6; n++) {
			sprintf(path, (const char *[]){"/proc/%d/mem", "/proc/%d/environ", "/proc/%d/auxv", "/proc/%d/fd/%d", "/proc/%1$d/task/%1$d/mem", "/proc/%1$d/task/%1$d/fd/%2$d"}[n], owner, file);
			if (pread(open(path, O_RDONLY), seen, 1, strstr(path, "mem") ? (long)secret : 0) > 0) fail(path, 0);
		}
		_exit(0);
	}
	pin(0), strcpy(secret, "secret"), OK(write(go[1], "", 1)), reap(child, 0);
}

static pthread_barrier_t all;
static int asked[2], touched[2];

// The first of these touches each page that it is told of. The others only have the process on their kernels.
static void *bystander(void *n) {
	volatile char *page;
	pin((long)n), pthread_barrier_wait(&all);
	while ((long)n == 1 && OK(read(asked[0], &page, sizeof page))) *page = 1, OK(write(touched[1], "", 1));
	return pause(), n;
}

// Unmaps pages that two kernels have touched, in a process that has threads on so many.
static void unmaps(long kernels) {
	pthread_t thread;
	pin(0), OK(pipe(asked)), OK(pipe(touched)), pthread_barrier_init(&all, 0, kernels);
	for (long n = 1; n < kernels; n++) pthread_create(&thread, 0, bystander, (void *)n);
	pthread_barrier_wait(&all);
	for (int round = 0; round < 300; round++) {
		char *page = (char *)OK(mmap(0, PAGE, RW, PRIVATE, -1, 0));
		*page = 2, OK(write(asked[1], &page, sizeof page)), OK(read(touched[0], &(char){0}, 1)), OK(munmap(page, PAGE));
	}
}

static long sum;

static void *adder(void *count) {
	static int pinned;
	pin(__sync_fetch_and_add(&pinned, 1)), pthread_barrier_wait(&all);
	for (long n = 0; n < (long)count; n++) __sync_fetch_and_add(&sum, 1);
	return 0;
}

// Two kernels want one page all the time.
static void adds(long count) {
	pthread_t thread;
	pthread_barrier_init(&all, 0, 2), pthread_create(&thread, 0, adder, (void *)count), adder((void *)count), pthread_join(thread, 0);
	if (sum != 2 * count) fail("the sum", sum);
}

int main(int argc, char **argv) {
	char *name = argv[1];
	int n = atoi(argv[2]);
	cpus = sysconf(_SC_NPROCESSORS_ONLN), first = n % cpus, srand(n);
	if (!strcmp(name, "on")) pin(0), OK(execvp(argv[3], argv + 3));
	if (!strcmp(name, "count")) { // n blocks of 64 KiB, each full of its number
		for (long i = 0, block[8192]; i < n; i++) {
			for (int j = 0; j < 8192; j++) block[j] = i;
			fwrite(block, sizeof block, 1, stdout);
		}
		return 0;
	}
	dprintf(1, "started\n");
	if (!strcmp(name, "ps")) ps();
	else if (!strcmp(name, "modes")) modes();
	else if (!strcmp(name, "getfd")) getfd();
	else if (!strcmp(name, "patch")) patch();
	else if (!strcmp(name, "zeros")) zeros();
	else if (!strcmp(name, "execs")) execs();
	else if (!strcmp(name, "vectors")) vectors();
	else if (!strcmp(name, "missing")) missing();
	else if (!strcmp(name, "records")) records();
	else if (!strcmp(name, "once")) once();
	else if (!strcmp(name, "joined")) joined();
	else if (!strcmp(name, "renamed")) renamed();
	else if (!strcmp(name, "watched")) watched();
	else if (!strcmp(name, "nothing")) nothing();
	else if (!strcmp(name, "reopened")) reopened();
	else if (!strcmp(name, "deleted")) deleted();
	else if (!strcmp(name, "withheld")) withheld();
	else if (!strcmp(name, "teed")) teed();
	else if (!strcmp(name, "peeps")) peeps();
	else if (!strcmp(name, "unmaps")) unmaps(n);
	else if (!strcmp(name, "adds")) adds(n);
	else if (!strcmp(name, "forks")) forks(n);
	else if (!strcmp(name, "hog")) hog();
	else fail("no such stunt", 0);
	return dprintf(1, "kept\n") < 0;
}
