/* Mappings: what they hold, who sees it, and when they are gone. */
#include "check.h"

enum { RW = PROT_READ | PROT_WRITE, ANON = MAP_PRIVATE | MAP_ANONYMOUS };

static __thread siginfo_t fault;

static void on_fault(int signal, siginfo_t *info, void *context) {
    (void)context;
    fault = *info;
    siglongjmp(fault_exit, signal);
}

/* Gives the signal that an access raises, or 0. */
static int access_raises(volatile char *p, int write) {
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO};
    OK(sigaction(SIGSEGV, &action, NULL));
    OK(sigaction(SIGBUS, &action, NULL));
    int signal = sigsetjmp(fault_exit, 1);
    if (signal) return signal;
    if (write) *p = 0x5a; else (void)*p;
    return 0;
}
#define READ_RAISES(p) access_raises(p, 0)
#define WRITE_RAISES(p) access_raises(p, 1)

static int all_are(const char *p, size_t size, char value) {
    while (size--)
        if (*p++ != value) return 0;
    return 1;
}

static void *sleeper(void *unused) {
    for (;;) pause();
    return unused;
}

/* A process with one thread takes all its memory along when it moves. With two, memory stays where it was mapped. */
static void leave_memory_behind(void) { start_thread(sleeper, 0); }

/* Makes a file whose page n is filled with 'a' + n. */
static int lettered_file(int pages) {
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    char page[PAGE];
    for (int n = 0; n < pages; n++) CHECK_EQ(write(fd, memset(page, 'a' + n, PAGE), PAGE), PAGE);
    return fd;
}

CASE(new_memory_is_zero_every_time) {
    for (int round = 0; round < 8; round++) {
        on_cpu(round);
        char *p = private_memory(16 * PAGE);
        CHECK(all_are(p, 16 * PAGE, 0));
        memset(p, 1, 16 * PAGE);
        on_cpu(round + 1);
        OK(munmap(p, 16 * PAGE));
    }
}

CASE(bad_arguments) {
    char *p = private_memory(2 * PAGE);
    CHECK_ERR(mmap(NULL, 0, RW, ANON, -1, 0), EINVAL);
    CHECK_ERR(mmap(NULL, PAGE, RW, MAP_ANONYMOUS, -1, 0), EINVAL);
    CHECK_ERR(mmap(p + 1, PAGE, RW, ANON | MAP_FIXED, -1, 0), EINVAL);
    CHECK_ERR(mmap(NULL, 1UL << 62, RW, ANON, -1, 0), ENOMEM);
    CHECK_ERR(mmap(NULL, -1UL, RW, ANON, -1, 0), ENOMEM);
    CHECK_ERR(mmap(NULL, PAGE, RW, MAP_PRIVATE, 999, 0), EBADF);
    CHECK_ERR(munmap(p + 1, PAGE), EINVAL);
    CHECK_ERR(munmap(p, 0), EINVAL);
    CHECK_ERR(mprotect(p + 1, PAGE, RW), EINVAL);
    OK(munmap(p + PAGE, PAGE));
    OK(munmap(p + PAGE, PAGE));
    CHECK_ERR(mprotect(p, 2 * PAGE, RW), ENOMEM);
    CHECK_ERR(madvise(p + PAGE, PAGE, MADV_DONTNEED), ENOMEM);
}

CASE(unmap_splits_a_mapping) {
    char *p = memset(private_memory(3 * PAGE), 7, 3 * PAGE);
    on_cpu(1);
    OK(munmap(p + PAGE, PAGE));
    on_cpu(2);
    CHECK_EQ(READ_RAISES(p + PAGE + 5), SIGSEGV);
    CHECK_EQ(fault.si_addr, p + PAGE + 5);
    CHECK_EQ(fault.si_code, SEGV_MAPERR);
    CHECK(all_are(p, PAGE, 7) && all_are(p + 2 * PAGE, PAGE, 7));
}

CASE(protect_keeps_the_contents) {
    char *p = memset(private_memory(3 * PAGE), 7, 3 * PAGE);
    on_cpu(1);
    OK(mprotect(p + PAGE, PAGE, PROT_READ));
    CHECK_EQ(WRITE_RAISES(p + PAGE), SIGSEGV);
    CHECK_EQ(fault.si_code, SEGV_ACCERR);
    CHECK_EQ(READ_RAISES(p + PAGE), 0);
    OK(mprotect(p + PAGE, PAGE, PROT_NONE));
    on_cpu(2);
    CHECK_EQ(READ_RAISES(p + PAGE), SIGSEGV);
    OK(mprotect(p, 3 * PAGE, RW));
    CHECK(all_are(p, 3 * PAGE, 7));
    CHECK_EQ(WRITE_RAISES(p + PAGE), 0);
}

CASE(fixed_replaces_and_noreplace_refuses) {
    char *p = memset(private_memory(3 * PAGE), 7, 3 * PAGE);
    on_cpu(1);
    CHECK_ERR(mmap(p + PAGE, PAGE, RW, ANON | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);
    CHECK_EQ(mmap(p + PAGE, PAGE, RW, ANON | MAP_FIXED, -1, 0), p + PAGE);
    on_cpu(0);
    CHECK(all_are(p, PAGE, 7) && all_are(p + PAGE, PAGE, 0) && all_are(p + 2 * PAGE, PAGE, 7));
}

/* Go's runtime reserves its heap at a hint like this one, and commits it piece by piece. */
CASE(hint_and_huge_reservation) {
    char *hint = (char *)0x20c0000000;
    long size = 16L << 30;
    on_cpu(1);
    CHECK_EQ(mmap(hint, size, PROT_NONE, ANON | MAP_NORESERVE, -1, 0), hint);
    for (long at = 0; at < size; at += size / 8) {
        on_cpu(at >> 31);
        OK(mmap(hint + at, 4 << 20, RW, ANON | MAP_FIXED, -1, 0));
        hint[at] = 1 + (at >> 31);
    }
    for (long at = 0; at < size; at += size / 8) CHECK_EQ(hint[at], 1 + (at >> 31));
    CHECK(OK(mmap(hint, PAGE, RW, ANON, -1, 0)) != hint);
    OK(munmap(hint, size));
    CHECK_EQ(READ_RAISES(hint + size / 2), SIGSEGV);
}

CASE(brk_grows_and_shrinks) {
    char *base = OK(sbrk(0));
    char *page = (char *)(((long)base + PAGE - 1) & -PAGE);
    OK(brk(page + 8 * PAGE));
    memset(page, 1, 8 * PAGE);
    on_cpu(1);
    OK(brk(page + PAGE));
    CHECK_EQ(READ_RAISES(page + 2 * PAGE), SIGSEGV);
    OK(brk(page + 8 * PAGE));
    CHECK(all_are(page, PAGE, 1) && all_are(page + PAGE, 7 * PAGE, 0));
}

CASE(dontneed_zeroes_private_memory_only) {
    char *private = memset(private_memory(2 * PAGE), 7, 2 * PAGE), *shared = memset(shared_memory(PAGE), 7, PAGE);
    char *file = memset(OK(mmap(NULL, PAGE, RW, MAP_PRIVATE, lettered_file(1), 0)), 7, PAGE);
    on_cpu(1);
    OK(madvise(private, PAGE, MADV_DONTNEED));
    OK(madvise(shared, PAGE, MADV_DONTNEED));
    OK(madvise(file, PAGE, MADV_DONTNEED));
    on_cpu(0);
    CHECK(all_are(private, PAGE, 0) && all_are(private + PAGE, PAGE, 7));
    CHECK(all_are(shared, PAGE, 7) && all_are(file, PAGE, 'a'));
}

CASE(remap_moves_grows_and_shrinks) {
    char *p = memset(private_memory(4 * PAGE), 7, 4 * PAGE);
    on_cpu(1);
    CHECK_ERR(mremap(p, 2 * PAGE, 3 * PAGE, 0), ENOMEM);
    char *q = OK(mremap(p, 2 * PAGE, 64 * PAGE, MREMAP_MAYMOVE));
    CHECK_EQ(READ_RAISES(p), SIGSEGV);
    on_cpu(2);
    CHECK(all_are(q, 2 * PAGE, 7) && all_are(q + 2 * PAGE, 62 * PAGE, 0));
    CHECK_EQ(mremap(q, 64 * PAGE, PAGE, 0), q);
    CHECK_EQ(READ_RAISES(q + PAGE), SIGSEGV);
    q[0] = 9;
    CHECK_EQ(mremap(q, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, p + 2 * PAGE), p + 2 * PAGE);
    CHECK_EQ(p[2 * PAGE], 9);
}

CASE(remap_cuts_off_whatever_is_there) {
    for (int how = 0; how < 4; how++) {
        on_cpu(how);
        char *p = memset(private_memory(6 * PAGE), 7, 6 * PAGE), *q = private_memory(2 * PAGE);
        OK(how % 2 ? munmap(p + 4 * PAGE, PAGE) : mprotect(p + 4 * PAGE, PAGE, PROT_NONE));
        char *to = how < 2 ? p : q;
        CHECK_EQ(mremap(p, 6 * PAGE, 2 * PAGE, to == p ? 0 : MREMAP_MAYMOVE | MREMAP_FIXED, to), to);
        CHECK(all_are(to, 2 * PAGE, 7));
        CHECK_EQ(READ_RAISES(p + 2 * PAGE), SIGSEGV);
        CHECK_EQ(READ_RAISES(p + 5 * PAGE), SIGSEGV);
    }
    char *p = private_memory(4 * PAGE);
    OK(munmap(p + PAGE, PAGE));
    CHECK_EQ(mremap(p, 4 * PAGE, 4 * PAGE, 0), p);
    CHECK_ERR(mremap(p + PAGE, 3 * PAGE, PAGE, 0), EFAULT);
    CHECK_EQ(mremap(p, 4 * PAGE, 3 * PAGE, 0), p);
    CHECK_EQ(p[2 * PAGE], 0);
    CHECK_EQ(READ_RAISES(p + 3 * PAGE), SIGSEGV);
}

CASE(remap_moves_into_what_another_cpu_mapped) {
    leave_memory_behind();
    on_cpu(1);
    char *p = memset(private_memory(3 * PAGE), 7, 3 * PAGE);
    char *file = OK(mmap(NULL, PAGE, RW, MAP_SHARED, lettered_file(2), 0));
    on_cpu(2);
    char *q = memset(private_memory(8 * PAGE), 1, 8 * PAGE);
    p[PAGE] = 8;
    on_cpu(3);
    CHECK_EQ(mremap(p, 3 * PAGE, 4 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, q + PAGE), q + PAGE);
    CHECK_EQ(mremap(file, PAGE, 2 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, q + 6 * PAGE), q + 6 * PAGE);
    CHECK_ERR(mremap(p, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, file), EFAULT);
    for (int n = 0; n < 3; n++) {
        on_cpu(n);
        CHECK_EQ(READ_RAISES(p + PAGE), SIGSEGV);
        CHECK(all_are(q, PAGE, 1) && all_are(q + PAGE, PAGE, 7) && q[2 * PAGE] == 8 && all_are(q + 3 * PAGE, PAGE, 7));
        CHECK(all_are(q + 4 * PAGE, PAGE, 0) && all_are(q + 5 * PAGE, PAGE, 1) && q[6 * PAGE] == 'a' && q[7 * PAGE] == 'b');
    }
}

/* The address is where two arenas meet. */
CASE(remap_moves_to_and_from_a_round_address) {
    leave_memory_behind();
    char *p = memset(private_memory(5 * PAGE), 7, 5 * PAGE), *q = (char *)(5L << 36) - 2 * PAGE;
    p[3 * PAGE] = 8;
    CHECK_EQ(mremap(p, 5 * PAGE, 4 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, q), q);
    CHECK_EQ(READ_RAISES(p + 4 * PAGE), SIGSEGV);
    on_cpu(1);
    CHECK(all_are(q, 3 * PAGE, 7) && q[3 * PAGE] == 8);
    CHECK_EQ(mremap(q, 4 * PAGE, 3 * PAGE, 0), q);
    CHECK_EQ(READ_RAISES(q + 3 * PAGE), SIGSEGV);
    p = OK(mremap(q, 3 * PAGE, 6 * PAGE, MREMAP_MAYMOVE));
    CHECK(all_are(p, 3 * PAGE, 7) && all_are(p + 3 * PAGE, 3 * PAGE, 0));
}

CASE(fork_copies_private_memory_and_shares_the_rest) {
    char *private = memset(private_memory(8 * PAGE), 1, 8 * PAGE);
    atomic_int *step = shared_memory(PAGE);
    pid_t pid = CHILD(1,
        AWAIT(*step == 1);
        CHECK(all_are(private, 8 * PAGE, 1));
        memset(private, 3, 8 * PAGE);
        *step = 2);
    memset(private, 2, 4 * PAGE);
    *step = 1;
    EXITS(pid, 0);
    CHECK_EQ(*step, 2);
    CHECK(all_are(private, 4 * PAGE, 2) && all_are(private + 4 * PAGE, 4 * PAGE, 1));
}

CASE(fork_gathers_pages_left_on_many_cpus) {
    char *p = private_memory(8 * PAGE);
    for (int n = 0; n < 8; n++) {
        on_cpu(n);
        memset(p + n * PAGE, 1 + n, PAGE);
    }
    EXITS(CHILD(3, for (int n = 0; n < 8; n++) CHECK(all_are(p + n * PAGE, PAGE, 1 + n))), 0);
}

CASE(private_file_mapping_leaves_the_file_alone) {
    int fd = lettered_file(3);
    char *p = OK(mmap(NULL, 2 * PAGE, RW, MAP_PRIVATE, fd, PAGE)), byte;
    on_cpu(1);
    CHECK(all_are(p, PAGE, 'b') && all_are(p + PAGE, PAGE, 'c'));
    p[0] = 'x';
    CHECK_EQ(pread(fd, &byte, 1, PAGE), 1);
    CHECK_EQ(byte, 'b');
    OK(close(fd));
    OK(unlink("file"));
    on_cpu(2);
    CHECK(p[0] == 'x' && all_are(p + PAGE, PAGE, 'c'));
}

CASE(shared_file_mapping_agrees_with_read_and_write) {
    int fd = lettered_file(2);
    char *p = OK(mmap(NULL, 2 * PAGE, RW, MAP_SHARED, fd, 0)), byte;
    CHECK_EQ(p[PAGE], 'b');
    EXITS(CHILD(1, p[0] = 'x'; CHECK_EQ(pwrite(fd, "y", 1, PAGE), 1)), 0);
    CHECK_EQ(p[PAGE], 'y');
    CHECK_EQ(pread(fd, &byte, 1, 0), 1);
    CHECK_EQ(byte, 'x');
    OK(msync(p, 2 * PAGE, MS_SYNC));
}

CASE(read_only_file_gives_no_writable_shared_mapping) {
    close(lettered_file(1));
    int fd = OK(open("file", O_RDONLY));
    CHECK_ERR(mmap(NULL, PAGE, RW, MAP_SHARED, fd, 0), EACCES);
    CHECK_ERR(mprotect(OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0)), PAGE, RW), EACCES);
}

CASE(truncation_takes_pages_away) {
    int fd = lettered_file(2);
    char *p = OK(mmap(NULL, 3 * PAGE, RW, MAP_SHARED, fd, 0));
    on_cpu(1);
    CHECK_EQ(READ_RAISES(p + 2 * PAGE), SIGBUS);
    CHECK_EQ(p[PAGE], 'b');
    EXITS(CHILD(2, OK(ftruncate(fd, 10))), 0);
    CHECK_EQ(READ_RAISES(p + PAGE), SIGBUS);
    CHECK(all_are(p, 10, 'a') && all_are(p + 10, PAGE - 10, 0));
}

CASE(truncation_takes_private_copies_away) {
    leave_memory_behind();
    int fd = lettered_file(4);
    char *p = OK(mmap(NULL, 4 * PAGE, RW, MAP_PRIVATE, fd, 0));
    for (int n = 0; n < 4; n++) {
        on_cpu(n);
        p[n * PAGE] = 'x';
    }
    EXITS(CHILD(2, OK(ftruncate(fd, 3 * PAGE))), 0);
    CHECK_EQ(READ_RAISES(p + 3 * PAGE), SIGBUS);
    on_cpu(0);
    CHECK_EQ(p[2 * PAGE], 'x');
    /* Copies that are cut off stay lost when the file grows again, even if nobody looks in between. */
    OK(ftruncate(fd, PAGE + 10));
    OK(ftruncate(fd, 4 * PAGE));
    OK(ftruncate(fd, 3 * PAGE));
    EXITS(CHILD(1, CHECK_EQ(p[2 * PAGE], 0); CHECK_EQ(WRITE_RAISES(p + 3 * PAGE), SIGBUS)), 0);
    CHECK(p[0] == 'x' && p[PAGE] == 'x' && p[2 * PAGE - 1] == 'b' && p[2 * PAGE] == 0);
    p[2 * PAGE] = 'y';
    on_cpu(1);
    CHECK_EQ(p[2 * PAGE], 'y');
    OK(ftruncate(fd, 0));
    CHECK_EQ(READ_RAISES(p), SIGBUS);
    CHECK_ERR(write(fd, p + 2 * PAGE, 1), EFAULT);
}

/* Each CPU maps many small regions. One reads them all, again and again, as they change, go and come back. */
CASE(many_small_regions_are_seen_as_they_are_now) {
    enum { OWNERS = 7, REGIONS = 6 };
    char *areas[OWNERS];
    leave_memory_behind();
    for (int owner = 0; owner < OWNERS; owner++) {
        on_cpu(owner);
        areas[owner] = OK(mmap(NULL, 2 * REGIONS * PAGE, PROT_NONE, ANON, -1, 0));
    }
    for (int owner = 0; owner < OWNERS; owner++) OK(munmap(areas[owner], 2 * REGIONS * PAGE));
    for (int step = 0; step < 12; step++) {
        for (int owner = 0; owner < OWNERS; owner++) {
            on_cpu(owner + step / 8);
            for (int n = 0; n < REGIONS; n++) {
                char *p = areas[owner] + 2 * n * PAGE;
                if (step % 4 == 0) OK(mmap(p, PAGE, RW, ANON | MAP_FIXED_NOREPLACE, -1, 0));
                if (step % 4 < 2) p[n * 800] = step + owner + 1;
                if (step % 4 == 2) OK(mprotect(p, PAGE, n % 2 ? PROT_NONE : PROT_READ));
                if (step % 4 == 3) OK(munmap(p, PAGE));
            }
        }
        on_cpu(OWNERS);
        for (int owner = 0; owner < OWNERS; owner++)
            for (int n = 0; n < REGIONS - (step % 4 == 0); n++) { /* the last stays untouched at first */
                char *p = areas[owner] + 2 * n * PAGE;
                if (step % 4 < 2) CHECK_EQ(p[n * 800], step + owner + 1);
                else CHECK_EQ(READ_RAISES(p), step % 4 == 3 || n % 2 ? SIGSEGV : 0);
            }
    }
}

static atomic_long *protected_counter;
static atomic_int *adders_done;

static void *add_from_afar(void *cpu) {
    on_cpu((long)cpu);
    for (int n = 0; n < 10; n++, sleep_ms(1)) ++*protected_counter;
    ++*adders_done;
    return NULL;
}

CASE(endless_mprotect_starves_nobody) {
    on_cpu(0);
    adders_done = shared_memory(PAGE);
    for (int shared = 0; shared < 2; shared++) {
        protected_counter = shared ? shared_memory(PAGE) : private_memory(PAGE);
        *adders_done = 0;
        for (long n = 1; n <= 3; n++) start_thread(add_from_afar, n);
        while (*adders_done < 3) OK(mprotect(protected_counter, PAGE, RW));
        CHECK_EQ(*protected_counter, 30);
    }
}

CASE(access_that_straddles_two_pages_held_elsewhere) {
    char *p = private_memory(2 * PAGE);
    typedef volatile uint64_t __attribute__((aligned(1))) loose;
    on_cpu(1);
    memset(p, 0x11, PAGE);
    on_cpu(2);
    memset(p + PAGE, 0x22, PAGE);
    on_cpu(3);
    CHECK_EQ(*(loose *)(p + PAGE - 4), 0x2222222211111111);
    *(loose *)(p + PAGE - 4) = 0x0807060504030201;
    on_cpu(0);
    CHECK(p[PAGE - 1] == 4 && p[PAGE] == 5);
}

static void write_function(char *code, int result) {
#ifdef __riscv
    memcpy(code, (uint32_t[]){0x00000513 | result << 20, 0x00008067}, 8); /* li a0, result; ret */
#else
    memcpy(code, (uint8_t[]){0xb8, result, 0, 0, 0, 0xc3}, 6); /* mov eax, result; ret */
#endif
    __builtin___clear_cache(code, code + 8);
}

CASE(rewritten_code_runs_as_written) {
    char *code = OK(mmap(NULL, PAGE, RW | PROT_EXEC, ANON, -1, 0));
    for (int round = 1; round < 20; round++) {
        write_function(code, round);
        on_cpu(round / 3);
        for (int call = 0; call < 2000; call++) CHECK_EQ(((int (*)(void))code)(), round);
    }
    OK(mprotect(code, PAGE, RW));
    DIES(CHILD(1, ((int (*)(void))code)()), SIGSEGV);
}

/* It runs for long enough that a translator takes all of the file at once. */
CASE(code_in_a_file_runs_as_last_written) {
    enum { PAGES = 300 };
    char function[8] = {0};
    on_cpu(0);
    int fd = OK(open("code", O_RDWR | O_CREAT, 0700));
    OK(ftruncate(fd, PAGES * PAGE));
    char *code = OK(mmap(NULL, PAGES * PAGE, PROT_READ | PROT_EXEC, MAP_SHARED, fd, 0));
    char *private = OK(mmap(NULL, PAGES * PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0));
    write_function(function, 1);
    for (int page = 0; page < PAGES; page++) CHECK_EQ(pwrite(fd, function, sizeof function, page * PAGE), sizeof function);
    for (int round = 2; round < 5; round++) {
        on_cpu(round % 2);
        for (int call = 0; call < 2000 * PAGES; call++) CHECK_EQ(((int (*)(void))(private + call % PAGES * PAGE))(), call % PAGES == 7 ? round - 1 : 1);
        on_cpu(round / 4);
        write_function(function, round);
        CHECK_EQ(pwrite(fd, function, sizeof function, 7 * PAGE), sizeof function);
        __builtin___clear_cache(private + 7 * PAGE, private + 8 * PAGE);
    }
    CHECK_EQ(((int (*)(void))(code + 7 * PAGE))(), 4);
}

CASE(code_runs_while_its_file_is_written) {
    char function[8] = {0};
    on_cpu(0);
    int fd = OK(open("code", O_RDWR | O_CREAT, 0700));
    write_function(function, 9);
    CHECK_EQ(write(fd, function, sizeof function), sizeof function);
    int (*code)(void) = OK(mmap(NULL, PAGE, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0));
    pid_t caller = CHILD(1, for (int call = 0; call < 20; call++) { CHECK_EQ(code(), 9); usleep(1000); });
    int status;
    while (OK(waitpid(caller, &status, WNOHANG)) == 0) CHECK_EQ(pwrite(fd, "x", 1, 2000), 1);
    CHECK_EQ(status, 0);
}

static int recurse(long depth) {
    volatile char frame[1000];
    frame[0] = depth;
    return depth ? recurse(depth - 1) + (frame[0] == (char)depth) : 0;
}

CASE(stack_grows_to_its_limit_and_no_further) {
    CHECK_EQ(recurse(6000), 6000);
    DIES(CHILD(1, recurse(1L << 30)), SIGSEGV);
}

static char *volatile victim;
static pthread_barrier_t barrier;
enum { SHARERS = 4, ROUNDS = 20 };

static void *sharer(void *n) {
    on_cpu(1 + (long)n);
    for (int round = 0; round < ROUNDS; round++) {
        pthread_barrier_wait(&barrier);
        CHECK_EQ(access_raises(victim + (long)n, round & 1), 0);
        pthread_barrier_wait(&barrier);
        pthread_barrier_wait(&barrier);
        CHECK_EQ(access_raises(victim + (long)n, round & 1), SIGSEGV);
        pthread_barrier_wait(&barrier);
    }
    return NULL;
}

CASE(unmap_and_protect_reach_every_sharer) {
    pthread_t threads[SHARERS];
    pthread_barrier_init(&barrier, NULL, SHARERS + 1);
    for (long n = 0; n < SHARERS; n++) threads[n] = start_thread(sharer, n);
    on_cpu(0);
    for (int round = 0; round < ROUNDS; round++) {
        victim = private_memory(PAGE);
        pthread_barrier_wait(&barrier);
        pthread_barrier_wait(&barrier);
        OK(round & 2 ? munmap(victim, PAGE) : mprotect(victim, PAGE, round & 1 ? PROT_READ : PROT_NONE));
        pthread_barrier_wait(&barrier);
        pthread_barrier_wait(&barrier);
    }
    for (int n = 0; n < SHARERS; n++) join_thread(threads[n]);
}

CASE(mremap_finds_room_for_any_size) {
    const long size = 100L << 30;
    char *p = OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    p[0] = 1;
    on_cpu(1);
    p = OK(mremap(p, PAGE, size, MREMAP_MAYMOVE));
    p[size - 1] = 2;
    CHECK_EQ(p[0] + p[size / 2] + p[size - 1], 3);
    OK(munmap(p, size));
}

CASE(mremap_grows_in_place_across_an_arenas_end) {
    char *edge = (char *)(5L << 36), *p = edge - 2 * PAGE;
    OK(mmap(p, 2 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    p[0] = 1, p[PAGE] = 2;
    on_cpu(1);
    OK(mmap(edge + 2 * PAGE, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    CHECK(mremap(p, 2 * PAGE, 5 * PAGE, 0) == MAP_FAILED && errno == ENOMEM);
    CHECK(mremap(p, 2 * PAGE, 3 * PAGE, 0) == p);
    edge[0] = 3;
    CHECK(mremap(p, 3 * PAGE, 4 * PAGE, 0) == p);
    edge[PAGE] += 4;
    CHECK(p[0] == 1 && p[PAGE] == 2 && edge[0] == 3 && edge[PAGE] == 4);
}

/* A far thread takes a region over from its maker, which on a chip lets it unmap the region without asking. */
static void *protect_and_unmap(void *region) {
    on_cpu(1);
    OK(mprotect(region, 2 * PAGE, PROT_READ));
    CHECK_EQ(*(volatile char *)region, 7);
    OK(munmap(region, 2 * PAGE));
    return NULL;
}

static long mapped_pages(void) {
    char text[64] = "";
    int fd = OK(open("/proc/self/statm", O_RDONLY));
    OK(read(fd, text, sizeof text - 1));
    OK(close(fd));
    return atol(text);
}

CASE(what_a_far_thread_protects_and_unmaps_is_gone) {
    on_cpu(0);
    for (int look = 0; look < 8; look++) {
        long before = mapped_pages();
        char *region = private_memory(2 * PAGE);
        *region = 7;
        join_thread(start_thread(protect_and_unmap, (long)region));
        switch (look) { /* the first round also makes the thread's stack */
        case 1: DIES(CHILD(0, (void)*(volatile char *)region), SIGSEGV); break;
        case 2: CHECK_ERR(access(region, F_OK), EFAULT); break;
        case 3: CHECK_ERR(mprotect(region, PAGE, PROT_READ), ENOMEM); break;
        case 4: CHECK_ERR(mincore(region, PAGE, &(unsigned char){0}), ENOMEM); break;
        case 5: CHECK_ERR((long)mremap(region, PAGE, 2 * PAGE, MREMAP_MAYMOVE), EFAULT); break;
        case 6: CHECK_EQ(mapped_pages(), before); break;
        default:
            CHECK(mmap(region, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == region);
            CHECK_EQ(*region, 0);
        }
    }
}

CASE(protect_changes_what_lies_before_a_hole) {
    for (int cpu = 0; cpu < 3; cpu++) {
        on_cpu(0);
        char *p = memset(private_memory(4 * PAGE), 7, 4 * PAGE);
        OK(munmap(p + 2 * PAGE, PAGE));
        on_cpu(1);
        p[0] = p[PAGE] = 8;
        on_cpu(cpu);
        CHECK_ERR(mprotect(p + PAGE, 3 * PAGE, PROT_READ), ENOMEM);
        CHECK_ERR(mprotect(p + 2 * PAGE, 2 * PAGE, PROT_NONE), ENOMEM);
        on_cpu(1);
        CHECK_EQ(access_raises(p + PAGE, 1), SIGSEGV);
        CHECK_EQ(p[PAGE], 8);
        p[0] = p[3 * PAGE] = 9;
        on_cpu(cpu);
        CHECK_ERR(mprotect(p, 3 * PAGE, RW), ENOMEM);
        *(volatile char *)(p + PAGE) = 9;
    }
}

CASE(a_protection_grows_down_the_stack) {
    char here, *page = (char *)((unsigned long)&here & -4096UL);
    OK(mprotect(page, 4096, PROT_READ | PROT_WRITE | PROT_EXEC | PROT_GROWSDOWN));
    FILE *maps = fopen("/proc/self/maps", "r");
    unsigned long start, end, below = (unsigned long)page - 8192;
    char rights[5] = "";
    while (fscanf(maps, "%lx-%lx %4s%*[^\n]", &start, &end, rights) == 3 && end <= below) {}
    CHECK(start <= below && rights[2] == 'x');
}
