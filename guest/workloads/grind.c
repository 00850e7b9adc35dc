/* grind SEED SCALE [wild]: a hostile guest. It is no benchmark, and has no right answers but one: that the chip goes on.
 *
 * A gang is a few processes, whose threads hop between kernels and make random calls on the same descriptors, names and
 * addresses. Most arguments are of the right kind, so that calls get far in, and some are anything at all. A gang is then
 * killed in mid-call, and must go away, and leave the memory and the file of the process that watched it as they were.
 *
 * A gang signals only itself. Unless it is wild it also asks for little memory, and so can share a chip with honest work. */
#include "workload.h"

#include <ftw.h>
#include <linux/futex.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

#include "grind_arguments.h"
#include "grind_calls.h"

enum { GANGS = 1000, AT_ONCE = 4, THREADS = 3, CALLS = 1500 /* by a thread */, LIFE = 1500 /* ms */, FORKS = 6 };

static atomic_long *calls_made;
static char program[PATH_MAX];
static int forks;

static void ignore(int signal) { (void)signal; }

static void expect_signals(void) {
    for (int n = 1; n < NSIG; n++) sigaction(n, &(struct sigaction){.sa_handler = ignore}, NULL);
    static const int faults[] = {SIGSEGV, SIGBUS, SIGILL, SIGTRAP};
    for (int n = 0; n < COUNT(faults); n++) sigaction(faults[n], &(struct sigaction){.sa_handler = leave_fault, .sa_flags = SA_NODEFER}, NULL);
}

/* A timer of its own frees a thread that has blocked. */
static void wake_often(void) {
    struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMAX, ._sigev_un._tid = gettid()};
    timer_t timer;
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) == 0) timer_settime(timer, 0, &(struct itimerspec){{0, 20000000}, {0, 20000000}}, NULL);
}

static void touch(void) {
    volatile long *word = (long *)(play_address() + below(4) * 8);
    switch (below(wild ? 5 : 4)) {
    case 0: (void)*word; break;
    case 1: *word = draw(); break;
    case 2: atomic_fetch_add((atomic_long *)word, 1); break;
    case 3: memset((char *)word + PAGE - 40, 1, 80); break;
    default: ((void (*)(void))word)();
    }
}

static void *grind(void *serial);

static void multiply(void) {
    pthread_t thread;
    if (forks++ >= FORKS) return;
    if (below(3) == 0) {
        pthread_create(&thread, NULL, grind, (void *)draw());
    } else if (below(3) == 0) {
        if (vfork() == 0) execl(program, program, NULL), _exit(0);
    } else if (syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0) == 0) {
        forks += FORKS / 2;
        grind((void *)draw());
        if (below(2)) execl(program, program, NULL);
        _exit(0);
    }
}

static void *grind(void *serial) {
    static __thread int round;
    stream = (uint64_t)serial;
    threads[below(COUNT(threads))] = gettid();
    wake_often();
    for (round = 0; round < CALLS; round++) {
        if (sigsetjmp(fault_exit, 0)) continue;
        if (round % 100 == 99) *calls_made += 100;
        int dice = below(1000);
        if (round == 0 || dice < 15) on_cpu(below(cpus));
        else if (dice < 18) on_any_cpu();
        else if (dice < 21) multiply();
        else if (dice < 120) touch();
        else if (dice < 160) make_descriptor();
        else make_call(choose_call());
    }
    return NULL;
}

/* What runs off the end of this memory hits nothing else. */
static char *fenced_memory(long size) {
    const long fence = 16 * PAGE;
    char *memory = private_memory(size + fence);
    OK(mprotect(memory + size, fence, PROT_NONE));
    return memory;
}

static void run_gang(int number) {
    OK(setsid());
    OK(close_range(0, ~0U, 0));
    stream = hash(number, 0);
    theme = below(THEMES);
    play = fenced_memory(PLAY_PAGES * PAGE);
    buffers = fenced_memory(BUFFER_PAGES * PAGE);
    expect_signals();
    for (int n = 0; n < DESCRIPTORS / 2; n++) make_descriptor();
    for (int n = 1; n < THREADS; n++) start_thread(grind, draw());
    grind((void *)draw());
    _exit(0);
}

static int remove_entry(const char *path, const struct stat *st, int type, struct FTW *at) {
    (void)st, (void)type, (void)at;
    return remove(path), 0;
}

/* Runs a gang, and shows that it did no harm to one who holds what it inherited. */
static void watch_gang(int number) {
    char folder[] = "/tmp/grind.XXXXXX";
    uint64_t *mine = private_memory(PAGE), got;
    int file = OK(memfd_create("mine", 0));
    *mine = hash(number, 1);
    CHECK_EQ(write(file, mine, sizeof *mine), sizeof *mine);
    OK(chdir(mkdtemp(folder)));
    OK(mkdir("up", 0700));
    pid_t gang = CHILD(number, OK(chdir("up")); run_gang(number));
    siginfo_t ended = {0};
    for (int waited = 0; waited < LIFE && !ended.si_pid; waited += 50) {
        sleep_ms(50);
        OK(waitid(P_PID, gang, &ended, WEXITED | WNOHANG | WNOWAIT));
    }
    OK(kill(gang, SIGKILL));
    kill(-gang, SIGKILL);
    wait_status(gang);
    AWAIT(kill(-gang, 0) == -1);
    CHECK(*mine == hash(number, 1) && pread(file, &got, sizeof got, 0) == sizeof got && got == *mine);
    OK(nftw(folder, remove_entry, 8, FTW_DEPTH | FTW_PHYS));
    CHECK_ERR(access(folder, F_OK), ENOENT);
}

int main(int argc, char **argv) {
    if (argc == 1) return 0; /* a gang's exec */
    set_up(argc, argv);
    wild = argc > 3;
    CHECK(realpath(argv[0], program));
    calls_made = shared_memory(PAGE);
    begin_phase("grinding");
    for (int number = 0, gangs = scaled(GANGS) + AT_ONCE; number < gangs + AT_ONCE; number++) {
        if (number >= AT_ONCE) EXITS(-1, 0);
        if (number < gangs) CHILD(number, watch_gang(number));
    }
    for (int n = 0; n < cpus; n++) EXITS(CHILD(n, *(char *)private_memory(PAGE) = 1), 0);
    end_phase(*calls_made);
}
