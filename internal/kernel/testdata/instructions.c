/* Corners of the instruction set and of signal frames. It runs on instructions_test.go's chip. */
#include "../../../guest/tests/check.h"

enum { SHORT, WITHOUT_VECTORS, LONG, SHORT_BYTES = 16, LONG_BYTES = 32 };

static long load_reserved(const long *p) {
    long value;
    asm volatile("lr.d %0, (%1)" : "=r"(value) : "r"(p) : "memory");
    return value;
}

static int file_of(long value) {
    int fd = OK(open("f", O_RDWR | O_CREAT, 0600));
    OK(write(fd, &value, sizeof value));
    return fd;
}

CASE(load_reserved_needs_only_the_right_to_read) {
    static const long constant = 42;
    on_cpu(0);
    long *mapped = OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, file_of(7), 0)), *none = OK(mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int cpu = 0; cpu < 3; cpu++) {
        on_cpu(cpu);
        CHECK_EQ(load_reserved(&constant), 42);
        CHECK_EQ(load_reserved(mapped), 7);
    }
    DIES(CHILD(1, load_reserved(none)), SIGSEGV);
    DIES(CHILD(1, __sync_bool_compare_and_swap(mapped, 7, 8)), SIGSEGV);
}

CASE(load_reserved_is_no_store_to_a_file) {
    int fd = file_of(7);
    struct stat st;
    on_cpu(0);
    long *p = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    OK(futimens(fd, (struct timespec[]){{1000}, {1000}}));
    for (int cpu = 2; cpu >= 0; cpu--) on_cpu(cpu), CHECK_EQ(load_reserved(p), 7);
    OK(fstat(fd, &st));
    CHECK_EQ(st.st_mtime, 1000);
    CHECK(__sync_bool_compare_and_swap(p, 7, 8));
    OK(fstat(fd, &st));
    CHECK(st.st_mtime != 1000);
}

static long *word;
static volatile int over;

static void *keep_loading(void *cpu) {
    on_cpu((long)cpu);
    while (!over) load_reserved(word), usleep(100);
    return cpu;
}

CASE(load_reserved_outlasts_the_right_to_write) {
    on_cpu(0);
    word = private_memory(PAGE);
    pthread_t loaders[] = {start_thread(keep_loading, 1), start_thread(keep_loading, 2)};
    for (int i = 0; i < 100; i++) OK(mprotect(word, PAGE, PROT_READ | i % 2 * PROT_WRITE)), usleep(37 * (i % 20));
    over = 1;
    join_thread(loaders[0]), join_thread(loaders[1]);
}

CASE(zvfh_brings_the_constant_halves) {
    register long half asm("a0");
    asm volatile(".word 0xf4160553 # fli.h fa0, 0.5\n .word 0xe4050553 # fmv.x.h a0, fa0" : "=r"(half) :: "fa0");
    CHECK_EQ(half, 0x3800);
}

#define CPOP(x) asm volatile(".insn i 0x13, 1, %0, %0, 0x602" : "+r"(x))
#define CLMUL(x) asm volatile(".insn r 0x33, 1, 5, %0, %0, %0" : "+r"(x))

CASE(no_one_core_need_have_all_that_a_thread_uses) {
    long x = 5;
    for (int i = 0; i < 3; i++) {
        CPOP(x);
        CLMUL(x);
    }
    CHECK_EQ(x, 1);
    DIES(CHILD(SHORT, CLMUL(x)), SIGILL);
}

static long vector_bytes(void) {
    long bytes;
    asm volatile("csrr %0, 0xc22" : "=r"(bytes));
    return bytes;
}

static void unpin(void) { OK(syscall(SYS_sched_setaffinity, 0, sizeof(long), &(long){7})); }

static pthread_barrier_t begin;

static void *measure(void *cpu) {
    on_cpu((long)cpu);
    pthread_barrier_wait(&begin);
    unpin();
    return (void *)vector_bytes();
}

CASE(threads_have_one_length_of_vectors) {
    pthread_t threads[3];
    void *bytes[3];
    pthread_barrier_init(&begin, NULL, 3);
    for (int i = 0; i < 3; i++) threads[i] = start_thread(measure, i);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], &bytes[i]);
    CHECK(bytes[0] == bytes[1] && bytes[1] == bytes[2]);
}

static void *be_long(void *unused) {
    on_cpu(LONG);
    CHECK_EQ(vector_bytes(), LONG_BYTES);
    return unused;
}

HELPER(measure) { return vector_bytes(); }

CASE(fork_keeps_the_length_and_exec_forgets_it) {
    join_thread(start_thread(be_long, 0));
    EXITS(CHILD(SHORT, unpin(); _exit(vector_bytes())), LONG_BYTES);
    DIES(CHILD(SHORT, vector_bytes()), SIGILL);
    EXITS(CHILD(SHORT, exec_helper("measure")), SHORT_BYTES);
}

static void nest(int signal) {
    static int depth;
    if (++depth < 20) raise(signal);
    _exit(0);
}

static void overflow(char *stack, size_t size) {
    OK(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = size}, NULL));
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = nest, .sa_flags = SA_ONSTACK | SA_NODEFER}, NULL));
    raise(SIGUSR1);
}

CASE(no_frame_goes_below_the_alternate_stack) {
    char *below = shared_memory(16 * PAGE), *stack = below + 8 * PAGE;
    DIES(CHILD(0, overflow(stack, PAGE)), SIGSEGV);
    DIES(CHILD(LONG, vector_bytes(); overflow(stack, 2048)), SIGSEGV);
    for (char *p = below; p < stack; p++) CHECK_EQ(*p, 0);
}
