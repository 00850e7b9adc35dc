// Work whose modelled time follows from the chip's costs by arithmetic. The argument names the work.
#include "../../guest/base.h"

enum { WORKERS = 4, INSTRUCTIONS = 40000000, PAGES = 5000 };

static const char *work;
static char *memory;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static atomic_int taken; // a spin lock

static int is(const char *name) { return !strcmp(work, name); }

// Each takes so many instructions.
static void store(void *at, long n) { __asm__ volatile("1: sd %0, 0(%1); nop; addi %0, %0, -4; bgtz %0, 1b" : "+r"(n) : "r"(at)); }
static void load(void *at, long n) { __asm__ volatile("1: ld t0, 0(%1); nop; addi %0, %0, -4; bgtz %0, 1b" : "+r"(n) : "r"(at) : "t0"); }
static void compute(long n) { __asm__ volatile("1: addi %0, %0, -2; bgtz %0, 1b" : "+r"(n)); }

static void *worker(void *arg) {
    long id = (long)arg;
    char *common = memory + 8 * id, *own = memory + (1 + id) * 16 * PAGE;
    if (is("pinned")) on_cpu(id);
    if (is("own-pages")) {
        store(own, INSTRUCTIONS);
    } else if (is("readers") || (is("one-writer") && id > 0)) {
        load(common, INSTRUCTIONS);
    } else if (is("phases")) {
        store(common, INSTRUCTIONS / 2), store(own, INSTRUCTIONS / 2);
    } else if (is("seldom")) {
        for (int i = 0; i < INSTRUCTIONS / 20000; i++) store(common, 4), compute(20000);
    } else if (is("held") || is("half-held") || is("seldom-held")) {
        long held = is("held") ? 40000 : is("half-held") ? 20000 : 1000;
        for (int i = 0; i < INSTRUCTIONS / 40000; i++) pthread_mutex_lock(&lock), compute(held), pthread_mutex_unlock(&lock), compute(40000 - held);
    } else if (is("swapped")) {
        for (int i = 0; i < INSTRUCTIONS / 40000; i++, compute(40000), taken = 0) while (atomic_exchange(&taken, 1)) {}
    } else if (is("spun")) {
        for (int i = 0; i < INSTRUCTIONS / 40000; i++, compute(40000), taken = 0) while (taken || atomic_exchange(&taken, 1)) {}
    } else if (is("lock")) {
        for (int i = 0; i < INSTRUCTIONS / 200; i++) pthread_mutex_lock(&lock), pthread_mutex_unlock(&lock), compute(150);
    } else {
        store(common, INSTRUCTIONS);
    }
    return 0;
}

static void *nothing(void *arg) { return arg; }

static void *read_pages(void *arg) {
    for (long i = 0; i < PAGES; i++) load(memory + i * PAGE, 4);
    return arg;
}

static void write_pages(void) {
    for (long i = 0; i < PAGES; i++) store(memory + i * PAGE, 4);
}

int main(int argc, char **argv) {
    work = argv[1];
    find_cpus();
    memory = mmap(0, PAGES * PAGE, PROT_READ | PROT_WRITE, (is("processes") ? MAP_SHARED : MAP_PRIVATE) | MAP_ANONYMOUS, -1, 0);
    if (is("nothing")) {
    } else if (is("calls")) {
        for (int i = 0; i < 20000; i++) syscall(SYS_getuid);
    } else if (is("faults")) {
        write_pages();
    } else if (is("copies")) {
        for (int i = 0, zero = open("/dev/zero", O_RDONLY); i < 1000; i++) read(zero, memory, 64 << 10);
    } else if (is("threads")) {
        for (int i = 0; i < 50; i++) join_thread(start_thread(nothing, 0));
    } else if (is("forks") || is("execs")) {
        for (int i = 0; i < 20; i++, wait(0)) {
            if (!fork()) _exit(is("execs") && execl("/proc/self/exe", "costly", "nothing", NULL));
        }
    } else if (is("hand-off")) {
        join_thread(start_thread(nothing, 0));
        write_pages();
        join_thread(start_thread(read_pages, 0));
    } else if (is("processes")) {
        for (long id = 0; id < WORKERS; id++) {
            if (!fork()) worker((void *)id), _exit(0);
        }
        while (wait(0) > 0) {}
    } else {
        pthread_t threads[WORKERS];
        for (int id = 0; id < WORKERS; id++) threads[id] = start_thread(worker, id);
        for (int id = 0; id < WORKERS; id++) join_thread(threads[id]);
    }
}
