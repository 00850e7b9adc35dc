/* Threads that migrate while they share, map, unmap, revoke, fork and signal, all drawn from a seed.
 * Everything that they see is checked. Usage: churn SEED STEPS */
#include "../../../guest/base.h"
#include "../../../guest/rookery.h"

#include <setjmp.h>

enum { THREADS = 4, RW = PROT_READ | PROT_WRITE };

/* A stage is a page that its owner gives and takes away. phase is odd from after it is given until
 * before it is taken, and 0 modulo 4 from after it is taken until before it is given again. */
static struct stage {
    _Alignas(PAGE) atomic_long phase;
    volatile long *page;
    int root, how;
} stages[THREADS];

static _Alignas(PAGE) atomic_long atomic_total;
static _Alignas(PAGE) long locked_total;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
/* One thread writes ahead and then behind, so every snapshot has ahead - behind of 0 or 1. */
static _Alignas(PAGE) volatile long ahead;
static _Alignas(PAGE) volatile long behind;
static _Alignas(PAGE) char straddled[2 * PAGE];
static atomic_long *shared_total, signals_sent, signals_got;
static pthread_t threads[THREADS];
static pthread_barrier_t barrier;
static long steps, added[THREADS], locked[THREADS], forks[THREADS];
static __thread uint64_t state;
static __thread sigjmp_buf escape;
static __thread volatile int probing;

static uint64_t draw(uint64_t bound) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % bound;
}

static void on_fault(int signal) {
    if (!probing) FAIL("an unexpected signal %d", signal);
    siglongjmp(escape, 1);
}

static void on_signal(int signal) { signals_got++; }

static int store_succeeds(volatile long *at) {
    if (sigsetjmp(escape, 0)) return probing = 0;
    probing = 1;
    *at = 1;
    probing = 0;
    return 1;
}

static void toggle(struct stage *s) {
    void *page = (void *)s->page;
    if (s->phase % 4 == 0) {
        s->phase += 2;
        if ((s->how = draw(3)) == 2) {
            int derived = OK(cap_derive(s->root, CAP_READ | CAP_WRITE | CAP_MAP));
            OK(mmap(page, PAGE, RW, MAP_FIXED | MAP_SHARED, derived, 0));
            OK(close(derived));
        } else {
            OK(mmap(page, PAGE, RW, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
            CHECK_EQ(s->page[1], 0);
            s->page[1] = 7;
        }
        s->phase += 3; /* 1 modulo 4 */
        return;
    }
    s->phase += 1;
    if (s->how == 0) OK(mmap(page, PAGE, PROT_NONE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    if (s->how == 1) OK(mprotect(page, PAGE, PROT_READ));
    if (s->how == 1) CHECK_EQ(s->page[1], 7);
    if (s->how == 2) OK(cap_revoke(s->root));
    s->phase += 2;
}

static void probe(struct stage *s) {
    long before = s->phase;
    int succeeded = store_succeeds(s->page);
    if (s->phase != before) return;
    if (before % 4 == 0 && succeeded) FAIL("a store succeeded after its right was taken");
    if (before % 2 == 1 && !succeeded) FAIL("a store failed after its right was given");
}

static void remap(void) {
    long pages = 1 + draw(6), *p = private_memory(pages * PAGE), step = PAGE / sizeof *p;
    for (long i = 0; i < pages; i++) {
        if (draw(3) == 0) on_cpu(draw(cpus));
        p[i * step] = i + 1;
    }
    p = OK(mremap(p, pages * PAGE, 4 * pages * PAGE, MREMAP_MAYMOVE));
    OK(madvise(p, PAGE, MADV_DONTNEED));
    for (long i = 0; i < 2 * pages; i++) CHECK_EQ(p[i * step], i > 0 && i < pages ? i + 1 : 0);
    OK(munmap(p, 4 * pages * PAGE));
}

static void snapshot(void) {
    int cpu = draw(cpus);
    pid_t child = OK(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
    if (child == 0) {
        on_cpu(cpu);
        ++*shared_total;
        _exit(ahead - behind == 0 || ahead - behind == 1 ? 0 : 1);
    }
    EXITS(child, 0);
}

static void step(long me) {
    volatile uint64_t *across = (void *)(straddled + PAGE - 4);
    uint64_t seen;
    switch (draw(16)) {
    case 0: case 1: on_cpu(draw(cpus)); break;
    case 2: on_any_cpu(); break;
    case 3: case 4: atomic_total++; added[me]++; break;
    case 5: pthread_mutex_lock(&lock), locked_total++, locked[me]++, pthread_mutex_unlock(&lock); break;
    case 6: case 7: toggle(&stages[me]); break;
    case 8: case 9: case 10: probe(&stages[draw(THREADS)]); break;
    case 11: __asm__ volatile("sd %1, 0(%0)" : : "r"(across), "r"(draw(1 << 30) * 0x100000001) : "memory"); break;
    case 12:
        __asm__ volatile("ld %0, 0(%1)" : "=r"(seen) : "r"(across) : "memory");
        CHECK_EQ(seen >> 32, (uint32_t)seen);
        break;
    case 13: remap(); break;
    case 14: if (draw(3) == 0) snapshot(), forks[me]++; break;
    case 15:
        signals_sent++;
        if (draw(2)) CHECK_EQ(pthread_kill(threads[draw(THREADS)], SIGRTMIN), 0);
        else OK(sigqueue(getpid(), SIGRTMIN, (union sigval){0}));
    }
    if (me == 1) ahead++, behind++;
}

static void *work(void *argument) {
    long me = (long)argument % THREADS;
    state = (long)argument;
    threads[me] = pthread_self();
    on_cpu(me + 1);
    stages[me].page = OK(mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    stages[me].root = OK(memfd_create("stage", 0));
    OK(ftruncate(stages[me].root, PAGE));
    pthread_barrier_wait(&barrier);
    for (long i = 0; i < steps; i++) step(me);
    pthread_barrier_wait(&barrier);
    AWAIT(signals_got == signals_sent);
    return NULL;
}

static long sum(long *counts) { return counts[0] + counts[1] + counts[2] + counts[3]; }

int main(int argc, char **argv) {
    pthread_t started[THREADS];
    steps = atol(argv[2]);
    find_cpus();
    shared_total = shared_memory(PAGE);
    OK(sigaction(SIGSEGV, &(struct sigaction){.sa_handler = on_fault, .sa_flags = SA_NODEFER}, NULL));
    OK(sigaction(SIGRTMIN, &(struct sigaction){.sa_handler = on_signal, .sa_flags = SA_RESTART}, NULL));
    pthread_barrier_init(&barrier, NULL, THREADS);
    for (long n = 0; n < THREADS; n++) started[n] = start_thread(work, atol(argv[1]) * THREADS + n);
    for (long n = 0; n < THREADS; n++) join_thread(started[n]);
    CHECK_EQ(atomic_total, sum(added));
    CHECK_EQ(locked_total, sum(locked));
    CHECK_EQ(*shared_total, sum(forks));
    puts("ok");
}
