/* Locks, advice and limits on memory. */
#include "check.h"

#include <sys/resource.h>

#define MIB (1L << 20)
#define READ_WRITE (PROT_READ | PROT_WRITE)
#define PRIVATE (MAP_PRIVATE | MAP_ANONYMOUS)

static long status_kib(const char *name) {
    char text[4096] = {0};
    int fd = OK(open("/proc/self/status", O_RDONLY));
    OK(read(fd, text, sizeof text - 1));
    OK(close(fd));
    CHECK(strstr(text, name));
    return atol(strstr(text, name) + strlen(name));
}

static int is_locked(void *page) { return msync(page, PAGE, MS_INVALIDATE) == -1 && errno == EBUSY; }

static char *mapped_file(int flags) {
    int fd = OK(open("f", O_CREAT | O_RDWR, 0600));
    OK(ftruncate(fd, PAGE));
    return OK(mmap(NULL, PAGE, READ_WRITE, flags, fd, 0));
}

static void *map_elsewhere(void *size) {
    on_cpu(1);
    char *p = private_memory((long)size);
    *p = 1;
    return p;
}

/* far_memory has its first page written, and on a chip its home is another kernel than the process's. */
static char *far_memory(long size) { return (char *)join_thread(start_thread(map_elsewhere, size)); }

CASE(locked_pages_are_counted_and_not_discarded) {
    on_cpu(0);
    char *p = far_memory(4 * PAGE);
    OK(mlock(p + 1, PAGE));
    CHECK_EQ(status_kib("VmLck:"), 8);
    CHECK(is_locked(p + PAGE) && !is_locked(p + 2 * PAGE));
    CHECK_ERR(madvise(p, 4 * PAGE, MADV_DONTNEED), EINVAL);
    CHECK_ERR(madvise(p, PAGE, MADV_PAGEOUT), EINVAL);
    CHECK_EQ(*p, 1);
    EXITS(CHILD(2, CHECK(!is_locked(p) && *p == 1)), 0);
    OK(munlock(p, 4 * PAGE));
    OK(madvise(p, 4 * PAGE, MADV_DONTNEED));
    CHECK_EQ(*p, 0);
    CHECK(is_locked(OK(mmap(NULL, PAGE, READ_WRITE, PRIVATE | MAP_LOCKED, -1, 0))));
    CHECK_EQ(status_kib("VmLck:"), 4);
}

CASE(mlockall_locks_what_there_is_or_what_is_to_come) {
    char *old = mapped_file(MAP_SHARED);
    CHECK_ERR(mlockall(0), EINVAL);
    CHECK_ERR(mlockall(MCL_ONFAULT), EINVAL);
    CHECK_ERR(mlockall(MCL_CURRENT | 64), EINVAL);
    OK(mlockall(MCL_FUTURE));
    char *new = private_memory(PAGE);
    CHECK(is_locked(new) && !is_locked(old));
    EXITS(CHILD(1, CHECK(!is_locked(private_memory(PAGE)))), 0);
    OK(mlockall(MCL_CURRENT));
    CHECK(is_locked(old) && !is_locked(private_memory(PAGE)));
    OK(munlockall());
    CHECK_EQ(status_kib("VmLck:"), 0);
}

static void fork_with_advice(char *p) {
    memset(p, 7, 4 * PAGE);
    OK(madvise(p, 2 * PAGE, MADV_WIPEONFORK));
    OK(madvise(p + PAGE, PAGE, MADV_KEEPONFORK));
    OK(madvise(p + 2 * PAGE, 2 * PAGE, MADV_DONTFORK));
    OK(madvise(p + 3 * PAGE, PAGE, MADV_DOFORK));
    EXITS(CHILD(2, {
        CHECK(p[0] == 0 && p[PAGE] == 7 && p[3 * PAGE] == 7);
        CHECK_ERR(msync(p + 2 * PAGE, PAGE, 0), ENOMEM);
        p[0] = 1;
        EXITS(CHILD(3, CHECK_EQ(p[0], 0)), 0);
    }), 0);
    CHECK(p[0] == 7 && p[2 * PAGE] == 7);
}

CASE(fork_leaves_out_and_wipes_what_it_was_advised_to) {
    on_cpu(0);
    fork_with_advice(private_memory(4 * PAGE));
    fork_with_advice(far_memory(4 * PAGE));
}

CASE(some_advice_is_for_private_anonymous_memory_alone) {
    CHECK_ERR(madvise(mapped_file(MAP_PRIVATE), PAGE, MADV_FREE), EINVAL);
    CHECK_ERR(madvise(mapped_file(MAP_PRIVATE), PAGE, MADV_WIPEONFORK), EINVAL);
    CHECK_ERR(madvise(shared_memory(PAGE), PAGE, MADV_WIPEONFORK), EINVAL);
    OK(madvise(private_memory(PAGE), PAGE, MADV_FREE));
}

CASE(untouched_pages_are_not_resident) {
    unsigned char resident[256];
    on_cpu(0);
    char *p = far_memory(MIB);
    OK(mlock(p + 255 * PAGE, PAGE));
    OK(mincore(p, MIB, resident));
    CHECK(resident[0] == 1 && resident[200] == 0 && resident[255] == 1);
}

CASE(bad_mappings_are_refused_with_linuxs_reason) {
    int zero = OK(open("/dev/zero", O_RDONLY)), file = OK(open(self, O_RDONLY));
    CHECK_ERR(mprotect(OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, zero, 0)), PAGE, PROT_WRITE), EACCES);
    CHECK_ERR(mmap(NULL, 0, PROT_READ, MAP_SHARED, 99, 0), EBADF);
    CHECK_ERR(mmap(NULL, PAGE, PROT_READ, MAP_SHARED_VALIDATE | 1 << 10, file, 0), EOPNOTSUPP);
    OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED_VALIDATE, file, 0));
}

/* The host may allow any number of mappings. */
CHIP_CASE(munmap_splits_no_mapping_past_the_limit) {
    char *p = (char *)(1L << 32);
    while (mmap(p, 3 * PAGE, PROT_READ, PRIVATE | MAP_FIXED_NOREPLACE, -1, 0) == p) p += 4 * PAGE;
    CHECK_EQ(errno, ENOMEM);
    p -= 4 * PAGE;
    CHECK_ERR(munmap(p + PAGE, PAGE), ENOMEM);
    OK(madvise(p, PAGE, MADV_DONTNEED));
    OK(munmap(p, PAGE));
}

CASE(mapping_grows_down_until_it_nears_another) {
    on_cpu(0);
    char *bottom = far_memory(4 * MIB), *top = bottom + 4 * MIB;
    OK(munmap(bottom + PAGE, 4 * MIB - PAGE));
    volatile char *p = OK(mmap(top - PAGE, PAGE, READ_WRITE, PRIVATE | MAP_FIXED | MAP_GROWSDOWN, -1, 0));
    for (long depth = 0; depth < 20 * PAGE; depth += PAGE) p[-depth] = 1;
    CHECK(p[-MIB] == 0 && p[-PAGE] == 1);
    EXITS(CHILD(2, p[-2 * MIB] = 1), 0);
    DIES(CHILD(2, bottom[2 * PAGE] = 1), SIGSEGV);
}

CASE(private_barrier_needs_registering) {
    enum { private = 8, register_private = 16 };
    CHECK_ERR(syscall(SYS_membarrier, private, 0, 0), EPERM);
    OK(syscall(SYS_membarrier, register_private, 0, 0));
    EXITS(CHILD(1, OK(syscall(SYS_membarrier, private, 0, 0))), 0);
}

CASE(hole_is_zeros_to_every_kernel) {
    enum { punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, size = 6 * PAGE - 10 };
    static char bytes[size];
    int fd = OK(memfd_create("holes", MFD_ALLOW_SEALING));
    OK(ftruncate(fd, size));
    char *p = OK(mmap(NULL, size, READ_WRITE, MAP_SHARED, fd, 0));
    EXITS(CHILD(1, {
        memset(p, 1, size);
        OK(fallocate(fd, punch, 100, 3 * PAGE));
        OK(fallocate(fd, punch, 5 * PAGE + 1, MIB));
        CHECK(p[99] == 1 && p[PAGE] == 0);
    }), 0);
    CHECK_EQ(pread(fd, bytes, size, 0), size);
    for (long i = 0; i < size; i++) {
        int kept = i < 100 || (i >= 3 * PAGE + 100 && i <= 5 * PAGE);
        CHECK(bytes[i] == kept && p[i] == kept);
    }
    CHECK_EQ(lseek(fd, 0, SEEK_END), size);
    CHECK_ERR(fallocate(fd, FALLOC_FL_PUNCH_HOLE, 0, 1), EOPNOTSUPP);
    OK(fcntl(fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE));
    CHECK_ERR(fallocate(fd, punch, 0, 1), EPERM);
}

static void limit(int resource, long bytes) { OK(setrlimit(resource, &(struct rlimit){bytes, RLIM_INFINITY})); }

CASE(address_space_is_limited) {
    on_cpu(0);
    char *far = far_memory(1024 * MIB);
    limit(RLIMIT_AS, status_kib("VmSize:") * 1024 + 100 * MIB);
    CHECK_ERR(mmap(NULL, 200 * MIB, PROT_NONE, PRIVATE, -1, 0), ENOMEM);
    CHECK_ERR(sbrk(200 * MIB), ENOMEM);
    char *p = private_memory(60 * MIB);
    CHECK_ERR(mremap(p, 60 * MIB, 200 * MIB, MREMAP_MAYMOVE), ENOMEM);
    OK(mmap(far, 200 * MIB, PROT_NONE, PRIVATE | MAP_FIXED, -1, 0));
    EXITS(CHILD(2, CHECK(!malloc(200 * MIB))), 0);
    OK(munmap(far, 200 * MIB));
    OK(mremap(p, 60 * MIB, 200 * MIB, MREMAP_MAYMOVE));
}

static int descend(long bytes) {
    volatile char frame[64 << 10];
    frame[0] = 1;
    return bytes > 0 ? descend(bytes - sizeof frame) + frame[0] : 0;
}

HELPER(descend) {
    descend(atof(argv[1]) * MIB);
    return 0;
}

CASE(address_space_has_as_much_stack_as_was_used) {
    limit(RLIMIT_STACK, 8 * MIB);
    long before = status_kib("VmSize:");
    CHECK(status_kib("VmStk:") < 1024);
    DIES(CHILD(1, limit(RLIMIT_AS, before * 1024 + 2 * MIB); descend(4 * MIB)), SIGSEGV);
    limit(RLIMIT_AS, before * 1024 + 5 * MIB);
    descend(3 * MIB);
    CHECK(status_kib("VmSize:") >= before + 2048);
    CHECK_ERR(mmap(NULL, 3 * MIB, PROT_NONE, PRIVATE, -1, 0), ENOMEM);
    EXITS(CHILD(2, exec_helper("descend", "3")), 0);
    DIES(CHILD(2, exec_helper("descend", "7")), SIGSEGV);
}

/* limited_descent has a child descend, once its parent has set one of its limits. */
static pid_t limited_descent(int resource, long bytes, long depth) {
    atomic_int *go = shared_memory(PAGE);
    pid_t pid = CHILD(1, AWAIT(*go); descend(depth));
    OK(prlimit(pid, resource, &(struct rlimit){bytes, RLIM_INFINITY}, NULL));
    *go = 1;
    return pid;
}

CASE(stack_follows_a_limit_that_another_process_sets) {
    limit(RLIMIT_STACK, 8 * MIB);
    DIES(limited_descent(RLIMIT_STACK, MIB, 2 * MIB), SIGSEGV);
    EXITS(limited_descent(RLIMIT_STACK, 16 * MIB, 10 * MIB), 0);
    DIES(limited_descent(RLIMIT_AS, status_kib("VmSize:") * 1024 + MIB, 3 * MIB), SIGSEGV);
    limit(RLIMIT_STACK, MIB);
    limit(RLIMIT_STACK, 4 * MIB);
    descend(3 * MIB);
}

static void *limit_elsewhere(void *bytes) {
    on_cpu(2);
    limit(RLIMIT_AS, status_kib("VmSize:") * 1024 + (long)bytes);
    return NULL;
}

CASE(stack_follows_a_limit_that_another_thread_sets) {
    limit(RLIMIT_STACK, 8 * MIB);
    DIES(CHILD(1, join_thread(start_thread(limit_elsewhere, MIB)); descend(4 * MIB)), SIGSEGV);
    EXITS(CHILD(1, join_thread(start_thread(limit_elsewhere, 5 * MIB)); descend(3 * MIB)), 0);
}

static void descend_and_check(long pages) {
    volatile long frame[PAGE / sizeof(long)];
    frame[0] = pages;
    if (pages > 0) descend_and_check(pages - 1);
    CHECK_EQ(frame[0], pages);
}

CASE(stack_loses_nothing_to_a_limit_that_is_set_as_it_grows) {
    limit(RLIMIT_STACK, 8 * MIB);
    for (int round = 0; round < 4; round++)
        EXITS(CHILD(1, {
            pthread_t thread = start_thread(limit_elsewhere, 256 * MIB);
            on_cpu(3);
            descend_and_check(1500);
            join_thread(thread);
        }), 0);
}

CASE(limit_of_a_vfork_child_leaves_the_parents_stack) {
    pid_t pid = vfork();
    if (pid == 0) _exit(setrlimit(RLIMIT_AS, &(struct rlimit){1024 * MIB, RLIM_INFINITY}));
    EXITS(pid, 0);
    descend(2 * MIB);
}

static pid_t vfork_and_descend(long room, long depth) {
    long most = status_kib("VmSize:") * 1024 + room;
    pid_t pid = vfork();
    if (pid == 0) {
        limit(RLIMIT_AS, most);
        descend(depth);
        _exit(0);
    }
    return pid;
}

static void *wait_elsewhere(void *arrived) {
    on_cpu(2);
    limit(RLIMIT_CORE, 0);
    *(atomic_int *)arrived = 1;
    pause();
    return NULL;
}

CASE(stack_follows_the_limit_of_a_vfork_child) {
    limit(RLIMIT_STACK, 8 * MIB);
    for (int threads = 1; threads <= 2; threads++)
        EXITS(CHILD(1, {
            atomic_int arrived = threads == 1;
            if (!arrived) start_thread(wait_elsewhere, (long)&arrived);
            AWAIT(arrived);
            DIES(vfork_and_descend(MIB, 3 * MIB), SIGSEGV);
            EXITS(vfork_and_descend(3 * MIB, 2 * MIB), 0);
            descend(6 * MIB);
            DIES(CHILD(2, descend(9 * MIB)), SIGSEGV);
            limit(RLIMIT_STACK, 16 * MIB);
            descend(10 * MIB);
        }), 0);
}

/* vfork_with_stack has a child of vfork set its limit, and descend so many MiB: in a new program, or else on its parent's stack. */
static pid_t vfork_with_stack(long most, const char *depth, int exec) {
    pid_t pid = vfork();
    if (pid == 0) {
        limit(RLIMIT_STACK, most);
        if (exec) exec_helper("descend", depth);
        descend(atoi(depth) * MIB);
        _exit(0);
    }
    return pid;
}

CASE(program_has_the_stack_that_a_vfork_child_has_set) {
    limit(RLIMIT_STACK, 8 * MIB);
    DIES(vfork_with_stack(MIB, "2", 1), SIGSEGV);
    DIES(vfork_with_stack(64 << 10, "0.1", 1), SIGSEGV);
    EXITS(vfork_with_stack(3 * MIB, "2", 1), 0);
    EXITS(vfork_with_stack(16 * MIB, "10", 1), 0);
    descend(6 * MIB);
}

CASE(stack_limit_of_a_vfork_child_is_its_own) {
    limit(RLIMIT_STACK, 8 * MIB);
    DIES(vfork_with_stack(MIB, "2", 0), SIGSEGV);
    EXITS(vfork_with_stack(16 * MIB, "3", 0), 0);
    DIES(CHILD(1, descend(10 * MIB)), SIGSEGV);
    descend(6 * MIB);
}

CASE(exec_kills_a_program_that_is_over_a_limit) {
    DIES(CHILD(1, limit(RLIMIT_AS, 300 << 10); exec_helper("descend", "0")), SIGSEGV);
    DIES(CHILD(1, limit(RLIMIT_DATA, PAGE); exec_helper("descend", "0")), SIGSEGV);
}

CASE(data_is_limited_to_what_is_private_and_writable) {
    limit(RLIMIT_DATA, status_kib("VmData:") * 1024 + 100 * MIB);
    CHECK_ERR(mmap(NULL, 200 * MIB, READ_WRITE, PRIVATE, -1, 0), ENOMEM);
    CHECK_ERR(sbrk(200 * MIB), ENOMEM);
    OK(mremap(shared_memory(200 * MIB), 200 * MIB, 400 * MIB, MREMAP_MAYMOVE));
    char *p = OK(mmap(NULL, 200 * MIB, PROT_NONE, PRIVATE, -1, 0));
    CHECK_ERR(mprotect(p, 200 * MIB, READ_WRITE), ENOMEM);
    OK(mprotect(p, 60 * MIB, READ_WRITE));
    OK(mprotect(p, 90 * MIB, READ_WRITE));
}

static int resident_pages(void *p, int pages) {
    unsigned char flags[pages];
    int count = 0;
    OK(mincore(p, pages * PAGE, flags));
    for (int i = 0; i < pages; i++) count += flags[i] & 1;
    return count;
}

CASE(locked_pages_are_resident) {
    char *p = private_memory(8 * PAGE);
    on_cpu(1);
    OK(mlock2(p, 8 * PAGE, MLOCK_ONFAULT));
    CHECK_EQ(resident_pages(p, 8), 0);
    OK(mlock(p + 1, 7 * PAGE));
    OK(munlock(p, 8 * PAGE));
    CHECK_EQ(resident_pages(p, 8), 8);
    OK(mprotect(p, PAGE, PROT_NONE));
    CHECK_ERR(mlock(p, PAGE), ENOMEM);
    CHECK_EQ(resident_pages(OK(mmap(NULL, 4 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0)), 4), 4);
}

static long faults_in_touching(volatile char *p, int pages) {
    struct rusage before, after;
    OK(getrusage(RUSAGE_SELF, &before));
    for (int i = 0; i < pages; i++) p[i * PAGE] = 1;
    OK(getrusage(RUSAGE_SELF, &after));
    return after.ru_minflt - before.ru_minflt;
}

CASE(locked_memory_grows_resident_and_within_its_limit) {
    enum { PAGES = 64, SIZE = PAGES * PAGE, LIMIT = 4 * SIZE };
    OK(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){LIMIT, LIMIT}));
    if (geteuid() == 0) OK(setresuid(1000, 1000, 0));
    char *p = private_memory(PAGE);
    OK(mlock(p, PAGE));
    faults_in_touching(p, 1);
    CHECK_ERR((long)mremap(p, PAGE, LIMIT + PAGE, MREMAP_MAYMOVE), EAGAIN);
    p = (char *)OK((long)mremap(p, PAGE, SIZE, MREMAP_MAYMOVE));
    CHECK_EQ(faults_in_touching(p, PAGES), 0);
    OK(mlockall(MCL_FUTURE));
    CHECK_ERR((long)sbrk(LIMIT), ENOMEM);
    CHECK_EQ(faults_in_touching((char *)OK((long)sbrk(SIZE)), PAGES), 0);
}

CASE(mlockall_makes_what_there_is_resident) {
    enum { KIB = 4 << 10 };
    char *p = private_memory(KIB << 10);
    OK(mprotect(p + 2 * PAGE, PAGE, PROT_NONE));
    on_cpu(1);
    long before = status_kib("VmRSS:");
    OK(mlockall(MCL_CURRENT | MCL_ONFAULT));
    CHECK(status_kib("VmRSS:") < before + KIB / 2);
    OK(mlockall(MCL_CURRENT));
    CHECK(status_kib("VmRSS:") > before + KIB * 3 / 4);
}
