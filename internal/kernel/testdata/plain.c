/* plain SEED ROUNDS: threads on every kernel make the calls that have quick paths, on memory and descriptors that they
 * share, with good arguments and with bad. No answer is checked here. Each decides how long a loop runs, so a replay
 * in which one differs has other ticks. */
#include "../../../guest/base.h"

#include "../../../guest/rookery.h"

#include <setjmp.h>
#include <sys/file.h>
#include <sys/resource.h>

enum { REGIONS = 6, FIRST_FD = 3, FDS = 8, FILE_SIZE = PAGE + 100 };

static const uint16_t RETURN = 0x8082;

static char *_Atomic regions[REGIONS];
static uint64_t seed;
static long rounds;
static __thread uint64_t state;
static __thread sigjmp_buf retreat;

static uint64_t below(uint64_t bound) { return ((state = state * 6364136223846793005 + 1442695040888963407) >> 33) % bound; }

static long heed(long result) {
    for (volatile unsigned left = (uint64_t)(result == -1 ? -errno : result) * 0x9e3779b97f4a7c15 >> 58; left; left--) {}
    return result;
}

static void on_fault(int signal) { siglongjmp(retreat, signal); }

static int any_protection(void) { return below(3) ? PROT_READ | PROT_WRITE : below(16); }
static size_t any_size(void) { return below(8) ? 2 * PAGE : below(2 * PAGE + 1); }
static int any_fd(void) { return FIRST_FD + below(FDS); }

/* Nothing but regions is mapped after the start, so one that has gone is at worst another. */
static char *any_place(void) { return regions[below(REGIONS)]; }

static void use_memory(void) {
    char *p = any_place();
    int hints = state >> 32 & (MAP_STACK | MAP_NORESERVE);
    switch (below(11)) {
    case 0: case 1:
        p = (char *)heed(syscall(SYS_mmap, 0, 2 * PAGE - below(2), any_protection(), MAP_PRIVATE | MAP_ANONYMOUS | hints, -1, below(32) == 0));
        if (p != MAP_FAILED) heed(munmap(atomic_exchange(&regions[below(REGIONS)], p), 2 * PAGE));
        break;
    case 2: heed(munmap(p + (below(4) == 0), any_size())); break;
    case 3: heed(mprotect(p, any_size(), any_protection())); break;
    case 4: heed(mprotect(p + PAGE, PAGE, any_protection())); break;
    case 5: case 6: p[sizeof RETURN + below(2 * PAGE - sizeof RETURN)] = state >> 56; break;
    case 7:
        if (heed(mprotect(p, 2 * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC)) == 0) *(volatile uint16_t *)p = RETURN, ((void (*)(void))p)();
        heed(mprotect(p, 2 * PAGE, any_protection()));
        for (volatile int left = below(200); left; left--) {}
        ((void (*)(void))p)();
        break;
    case 8:
        static const int ways[] = {0, MAP_FIXED, MAP_FIXED_NOREPLACE};
        if (below(2)) heed(munmap(p, 2 * PAGE));
        heed(syscall(SYS_mmap, p, any_size(), any_protection(), MAP_PRIVATE | MAP_ANONYMOUS | ways[below(3)], -1, 0));
        break;
    default: heed(*(volatile char *)(p + below(2 * PAGE)));
    }
}

static void use_descriptors(int root, int opens) {
    uint64_t got = 0;
    int fd = below(3) ? any_fd() : root;
    switch (opens ? below(12) : 7 + below(5)) {
    case 0: case 1: case 2:
        if ((fd = heed(cap_derive(fd, below(2) ? CAP_READ | CAP_MAP | CAP_DERIVE : below(17)))) >= FIRST_FD + FDS) heed(close(fd));
        break;
    case 3: heed(cap_revoke(fd)); break;
    case 4: case 5: heed(close(any_fd())); break;
    case 6:
        if (below(8) == 0) heed(flock(fd, LOCK_EX | LOCK_NB)); else heed(dup2(fd, any_fd()));
        break;
    case 7: heed(pread(fd, any_place() + PAGE - below(16), below(16), below(FILE_SIZE))); break;
    case 8: heed(pwrite(fd, &state, sizeof state, below(16))); break;
    case 9:
        if (below(4) == 0) heed(lseek(fd, below(3) * (FILE_SIZE - 4) / 2, SEEK_SET));
        heed(read(fd, &got, sizeof got));
        heed(got);
        /* fall through */
    default:
        heed(pread(fd, &got, sizeof got, below(3) * (FILE_SIZE - 4) / 2 + below(16) - 1));
        heed(got);
    }
}

static void limit_at_times(int resource, rlim_t low, rlim_t usual) {
    struct rlimit limit;
    OK(getrlimit(resource, &limit));
    limit.rlim_cur = below(4) ? usual : low;
    OK(setrlimit(resource, &limit));
}

static pthread_barrier_t gate;

static void *work(void *number) {
    long me = (long)number;
    on_cpu(me / 2);
    int opens = me < 2 || seed / 2 % 2; /* or else nothing is delegated */
    int root = opens ? OK(fcntl(OK(memfd_create("root", 0)), F_DUPFD, 100)) : FIRST_FD;
    if (opens) OK(ftruncate(root, FILE_SIZE));
    state = seed * 100 + me;
    pthread_barrier_wait(&gate);
    for (volatile long round = 0; round < rounds; round++) {
        if (sigsetjmp(retreat, 0)) heed(round);
        else if (below(200) == 0) limit_at_times(RLIMIT_DATA, PAGE, RLIM_INFINITY), limit_at_times(RLIMIT_NOFILE, FIRST_FD + 2, 1024);
        else if (below(2)) use_memory();
        else use_descriptors(root, opens);
    }
    pthread_barrier_wait(&gate);
    return NULL;
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 3);
    seed = atol(argv[1]), rounds = atol(argv[2]);
    find_cpus();
    struct sigaction action = {.sa_handler = on_fault, .sa_flags = SA_NODEFER};
    OK(sigaction(SIGSEGV, &action, NULL));
    OK(sigaction(SIGILL, &action, NULL));
    for (int n = 0; n < REGIONS; n++) regions[n] = private_memory(2 * PAGE);
    long threads = 2 * cpus - seed % 2;
    pthread_barrier_init(&gate, NULL, threads);
    for (long n = 1; n < threads; n++) start_thread(work, n);
    work(0);
    CHECK_EQ(write(1, "ok\n", 3), 3);
    _exit(0);
}
