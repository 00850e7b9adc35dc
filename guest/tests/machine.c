/* What root may set about the machine, and what a process can learn of itself or leaves behind. */
#include "check.h"

#include <elf.h>
#include <sys/inotify.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#define MIB (1L << 20)

static const char *text_of(const char *path) {
    static char text[1 << 16];
    int fd = OK(open(path, O_RDONLY));
    text[OK(read(fd, text, sizeof text - 1))] = 0;
    OK(close(fd));
    return text;
}

static int set(const char *path, const char *text) {
    int fd = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0);
    return fd < 0 ? fd : write(fd, text, strlen(text));
}

CHIP_CASE(name_is_the_same_on_every_cpu) {
    struct utsname names;
    EXITS(CHILD(1, OK(sethostname("builder", 7)); OK(set("/proc/sys/kernel/domainname", "example\n"))), 0);
    for (int cpu = 0; cpu < 4; cpu++) {
        on_cpu(cpu);
        OK(uname(&names));
        CHECK_STR(names.nodename, "builder");
        CHECK_STR(names.domainname, "example");
        CHECK_STR(text_of("/proc/sys/kernel/hostname"), "builder\n");
    }
    CHECK_ERR(sethostname(names.nodename, 65), EINVAL);
    CHECK_ERR(set("/proc/sys/kernel/osrelease", "1"), EACCES);
    EXITS(CHILD(2, OK(setuid(1)); CHECK_ERR(sethostname("", 0), EPERM); CHECK_ERR(set("/proc/sys/kernel/hostname", "x"), EACCES)), 0);
}

CHIP_CASE(limits_of_ipc_can_be_set) {
    struct { long type; char text[16]; } message = {1};
    int ends[2];
    OK(set("/proc/sys/kernel/msgmax", "8"));
    OK(set("/proc/sys/fs/pipe-max-size", "5000\n"));
    CHECK_ERR(set("/proc/sys/kernel/msgmni", "many"), EINVAL);
    CHECK_STR(text_of("/proc/sys/fs/pipe-max-size"), "8192\n");
    EXITS(CHILD(1, {
        int queue = OK(msgget(IPC_PRIVATE, 0600));
        CHECK_ERR(msgsnd(queue, &message, 9, 0), EINVAL);
        OK(msgsnd(queue, &message, 8, 0));
        OK(msgctl(queue, IPC_RMID, NULL));
        OK(set("/proc/sys/kernel/msg_next_id", "98311"));
        CHECK_EQ(msgget(77, IPC_CREAT | 0600), 98311);
        CHECK_STR(text_of("/proc/sys/kernel/msg_next_id"), "-1\n");
        OK(msgctl(98311, IPC_RMID, NULL));
        OK(set("/proc/sys/kernel/msgmni", "0"));
        CHECK_ERR(msgget(IPC_PRIVATE, 0600), ENOSPC);
        OK(setuid(1));
        OK(pipe(ends));
        CHECK_EQ(fcntl(ends[0], F_GETPIPE_SZ), 8192);
        CHECK_ERR(fcntl(ends[0], F_SETPIPE_SZ, 8193), EPERM);
    }), 0);
}

static atomic_int stage;

static void *await_name(void *cpu) {
    char name[16];
    on_cpu((long)cpu);
    stage = 1;
    AWAIT(stage == 2);
    OK(prctl(PR_GET_NAME, name));
    CHECK_STR(name, "worker");
    return NULL;
}

CASE(thread_is_named_by_another) {
    on_cpu(0);
    pthread_t thread = start_thread(await_name, 1);
    AWAIT(stage);
    CHECK_EQ(pthread_setname_np(thread, "worker"), 0);
    stage = 2;
    join_thread(thread);
}

static void use_and_free(long size) {
    char *p = private_memory(size);
    for (long i = 0; i < size; i += PAGE) p[i] = 1;
    OK(munmap(p, size));
}

CASE(usage_has_the_most_memory_that_was_used) {
    struct rusage usage;
    pid_t pid = CHILD(1, {
        EXITS(CHILD(1, use_and_free(6 * MIB)), 0);
        use_and_free(3 * MIB);
        on_cpu(2);
        OK(getrusage(RUSAGE_SELF, &usage));
        CHECK(usage.ru_maxrss >= 2048 && usage.ru_maxrss < 5120);
    });
    int status;
    OK(wait4(pid, &status, 0, &usage));
    CHECK(status == 0 && usage.ru_maxrss >= 5120);
    OK(getrusage(RUSAGE_CHILDREN, &usage));
    CHECK(usage.ru_maxrss >= 5120);
}

static pthread_barrier_t all_hold;

static void *hold_4_mib_on(void *cpu) {
    on_cpu((long)cpu);
    char *p = private_memory(4 * MIB);
    for (long i = 0; i < 4 * MIB; i += PAGE) p[i] = 1;
    pthread_barrier_wait(&all_hold);
    OK(munmap(p, 4 * MIB));
    return NULL;
}

/* hold_on_4_cpus has so many threads hold their memory at a time. */
static void hold_on_4_cpus(int at_once) {
    pthread_t threads[4];
    pthread_barrier_init(&all_hold, NULL, at_once);
    for (int first = 0; first < 4; first += at_once) {
        for (int i = first; i < first + at_once; i++) threads[i] = start_thread(hold_4_mib_on, i);
        for (int i = first; i < first + at_once; i++) join_thread(threads[i]);
        sleep_ms(100);
    }
}

CASE(usage_adds_up_what_threads_hold_at_once) {
    for (int at_once = 1; at_once <= 4; at_once *= 2) {
        struct rusage usage;
        int status;
        OK(wait4(CHILD(1, hold_on_4_cpus(at_once)), &status, 0, &usage));
        CHECK_EQ(status, 0);
        CHECK_EQ((usage.ru_maxrss + 1536) / 4096, at_once);
    }
}

/* PEAK_OF is how many MiB more a child has at its peak than one that does nothing. */
#define PEAK_OF(...) ((peak_of(CHILD(1, __VA_ARGS__)) - peak_of(CHILD(1, )) + 512) / 1024)

static long peak_of(pid_t child) {
    struct rusage usage;
    int status;
    OK(wait4(child, &status, 0, &usage));
    CHECK_EQ(status, 0);
    return usage.ru_maxrss;
}

static void *load_16_mib(void *from) {
    for (long i = 0; i < 16 * MIB; i += PAGE) ((volatile char *)from)[i];
    return NULL;
}

static void *load_16_mib_afar(void *from) {
    on_cpu(2);
    return load_16_mib(from);
}

static void store_to_16_mib(char *to) {
    for (long i = 0; i < 16 * MIB; i += PAGE) to[i] = 1;
}

/* Linux's count is out by a few MiB, since each CPU keeps a part of it. */
#define CHECK_ABOUT(mib, want) CHECK_EQ(((mib) + 8) / 16 * 16, want)

CASE(usage_has_the_pages_of_files_that_were_touched) {
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(fd, 256 * MIB));
    char *p = (char *)OK(mmap(NULL, 256 * MIB, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0));
    CHECK_ABOUT(PEAK_OF(CHECK_EQ(p[0], 0); p[100 * MIB] = 1), 0);
    CHECK_ABOUT(PEAK_OF(load_16_mib(p); OK(munmap(p, 256 * MIB)); use_and_free(8 * MIB)), 16);
    CHECK_ABOUT(PEAK_OF(load_16_mib(p); on_cpu(2); store_to_16_mib(private_memory(16 * MIB))), 32);
    CHECK_ABOUT(PEAK_OF(load_16_mib(p); store_to_16_mib(p)), 16);
    CHECK_ABOUT(PEAK_OF(join_thread(start_thread(load_16_mib_afar, (long)p))), 16);
    CHECK_ABOUT(PEAK_OF(join_thread(start_thread(load_16_mib_afar, (long)p)); load_16_mib(p)), 16);
}

CASE(usage_has_the_shared_memory_that_was_touched) {
    CHECK_ABOUT(PEAK_OF(store_to_16_mib(shared_memory(256 * MIB))), 16);
}

static void fill_and_move(void) {
    char *p = private_memory(16 * MIB);
    store_to_16_mib(p);
    OK(mremap(p, 16 * MIB, 32 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, private_memory(32 * MIB)));
}

CASE(usage_counts_what_was_remapped_once) { CHECK_ABOUT(PEAK_OF(fill_and_move()), 16); }

static void *fill_32_mib_afar(void *unused) {
    on_cpu(2);
    for (int half = 0; half < 2; half++) store_to_16_mib(private_memory(16 * MIB));
    return NULL;
}

CASE(proc_has_the_memory_of_threads_on_other_cpus) {
    long size[2], resident[2], rss[2];
    on_cpu(1);
    for (int after = 0; after < 2; after++) {
        if (after) join_thread(start_thread(fill_32_mib_afar, 0));
        CHECK_EQ(sscanf(text_of("/proc/self/statm"), "%ld %ld", &size[after], &resident[after]), 2);
        rss[after] = atol(strstr(text_of("/proc/self/status"), "VmRSS:") + strlen("VmRSS:"));
    }
    CHECK((size[1] - size[0]) * PAGE >= 32 * MIB);
    CHECK_ABOUT((resident[1] - resident[0]) * PAGE / MIB, 32);
    CHECK_ABOUT((rss[1] - rss[0]) / 1024, 32);
}

static void *take_turns_with_4_mib(void *cpu) {
    on_cpu((long)cpu);
    for (int turn = 0; turn < 160; turn++) {
        if (turn % 4 == (long)cpu) use_and_free(turn < 4 ? 4 * MIB : 256 << 10);
        pthread_barrier_wait(&all_hold);
    }
    for (int nap = 0; nap < 80; nap++) sleep_ms(5), use_and_free(256 << 10);
    return NULL;
}

static void take_turns_on_4_cpus(void) {
    pthread_t threads[4];
    pthread_barrier_init(&all_hold, NULL, 4);
    for (int i = 0; i < 4; i++) threads[i] = start_thread(take_turns_with_4_mib, i);
    for (int i = 0; i < 4; i++) join_thread(threads[i]);
}

CASE(usage_does_not_add_up_what_threads_hold_in_turn) { CHECK(PEAK_OF(take_turns_on_4_cpus()) <= 6); }

CASE(proc_has_limits_and_resident_pages) {
    char line[64];
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){77, 88}));
    CHECK(strstr(text_of("/proc/self/limits"), "Max open files            77                   88                   files"));
    char *p = (char *)OK(mmap(NULL, 9 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) + PAGE;
    OK(mprotect(p, 7 * PAGE, PROT_READ | PROT_WRITE));
    p[0] = p[5 * PAGE] = 1;
    snprintf(line, sizeof line, "%08lx-", (long)p);
    FILE *smaps = fopen("/proc/self/smaps", "r");
    long resident = -1;
    char text[512];
    while (fgets(text, sizeof text, smaps) && strncmp(text, line, strlen(line))) {}
    while (fgets(text, sizeof text, smaps) && sscanf(text, "Rss: %ld", &resident) != 1) {}
    CHECK_EQ(resident, 8);
}

static volatile long marks[2 * PAGE];

static long word_in_core(const char *name, long at) {
    int fd = OK(open(name, O_RDONLY));
    Elf64_Ehdr header;
    Elf64_Phdr segment;
    long mark = 0;
    CHECK(read(fd, &header, sizeof header) == sizeof header && header.e_type == ET_CORE);
    for (int i = 0; i < header.e_phnum; i++) {
        CHECK_EQ(read(fd, &segment, sizeof segment), sizeof segment);
        if (at - segment.p_vaddr < segment.p_filesz) OK(pread(fd, &mark, sizeof mark, segment.p_offset + at - segment.p_vaddr));
    }
    return mark;
}

CHIP_CASE(core_file_has_the_memory_of_every_cpu) {
    char name[32];
    siginfo_t info;
    OK(set("/proc/sys/kernel/core_pattern", "core.%p"));
    DIES(CHILD(1, abort()), SIGABRT);
    int watcher = OK(inotify_init());
    OK(inotify_add_watch(watcher, ".", IN_CREATE));
    pid_t pid = CHILD(1, {
        OK(setrlimit(RLIMIT_CORE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY}));
        stage = 0;
        start_thread(await_name, 2);
        AWAIT(stage);
        marks[PAGE] = 12345;
        on_cpu(3);
        abort();
    });
    OK(waitid(P_PID, pid, &info, WEXITED));
    CHECK(info.si_code == CLD_DUMPED && info.si_status == SIGABRT);
    snprintf(name, sizeof name, "core.%d", pid);
    struct inotify_event *event = malloc(PAGE);
    OK(read(watcher, event, PAGE));
    CHECK_STR(event->name, name);
    CHECK_EQ(word_in_core(name, (long)&marks[PAGE]), 12345);
}

/* Linux does the same, but its core_pattern is not a test's to set. */
CHIP_CASE(core_file_goes_by_advice_and_not_by_protection) {
    char *p = private_memory(3 * PAGE);
    for (int i = 0; i < 3; i++) p[i * PAGE] = 1 + i;
    OK(madvise(p, 2 * PAGE, MADV_DONTDUMP));
    OK(madvise(p + PAGE, PAGE, MADV_DODUMP));
    OK(mprotect(p + 2 * PAGE, PAGE, PROT_NONE));
    OK(set("/proc/sys/kernel/core_pattern", "core"));
    DIES(CHILD(1, OK(setrlimit(RLIMIT_CORE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY})); abort()), SIGABRT);
    for (int i = 0; i < 3; i++) CHECK_EQ(word_in_core("core", (long)p + i * PAGE), i ? 1 + i : 0);
}

CHIP_CASE(nice_thread_gets_less_of_its_core) {
    atomic_long *counts = shared_memory(PAGE);
    pid_t pids[2];
    on_cpu(0);
    for (int i = 0; i < 2; i++) pids[i] = CHILD(0, {
        OK(nice(10 * i));
        AWAIT(counts[2]);
        while (counts[0] < 3000000) counts[i]++;
    });
    counts[2] = 1;
    for (int i = 0; i < 2; i++) EXITS(pids[i], 0);
    CHECK(counts[1] < counts[0] / 2);
}

CASE(copy_file_range_refuses_what_it_cannot_count) {
    int from = OK(memfd_create("", 0)), to = OK(memfd_create("", 0)), ends[2];
    OK(pipe(ends));
    CHECK_EQ(write(from, "text", 4), 4);
    CHECK_ERR(copy_file_range(from, &(off64_t){0}, ends[1], &(off64_t){0}, 1, 0), EINVAL);
    CHECK_ERR(copy_file_range(from, &(off64_t){1}, to, NULL, SIZE_MAX, 0), EOVERFLOW);
}

/* Linux has had these since 6.12. */
CHIP_CASE(fcntl_tells_what_an_open_did) {
    enum { DUPFD_QUERY = 1027, CREATED_QUERY };
    int made = OK(open("file", O_CREAT, 0600)), found = OK(open("file", O_CREAT, 0600));
    CHECK(fcntl(made, CREATED_QUERY) == 1 && fcntl(found, CREATED_QUERY) == 0);
    CHECK(fcntl(made, DUPFD_QUERY, OK(dup(made))) == 1 && fcntl(made, DUPFD_QUERY, found) == 0);
}

CHIP_CASE(only_a_lone_thread_unshares) {
    OK(unshare(CLONE_FILES | CLONE_FS));
    start_thread(await_name, 1);
    CHECK_ERR(unshare(CLONE_FILES), EINVAL);
    CHECK_ERR(unshare(CLONE_NEWNS), EINVAL);
    CHECK_ERR(close_range(100, 100, CLOSE_RANGE_UNSHARE), EINVAL);
}

static int mount_of(const char *path, struct file_handle *handle) {
    int id;
    handle->handle_bytes = MAX_HANDLE_SZ;
    OK(name_to_handle_at(AT_FDCWD, path, handle, &id, 0));
    return id;
}

CHIP_CASE(handle_tells_files_apart_and_names_their_mount) {
    struct file_handle *first = calloc(1, 256), *second = calloc(1, 256);
    struct stat st;
    char line[64];
    OK(mknod("file", 0600, 0));
    OK(link("file", "same"));
    CHECK_EQ(mount_of("file", first), mount_of("same", second));
    CHECK(!memcmp(first, second, 256));
    mount_of(".", second);
    CHECK(memcmp(first, second, 256));
    OK(stat("/proc", &st));
    snprintf(line, sizeof line, "\n%d %d %d:%d / /proc ", mount_of("/proc", first), mount_of("/", first), major(st.st_dev), minor(st.st_dev));
    CHECK(strstr(text_of("/proc/self/mountinfo"), line));
}

static long blocks_of(int fd) {
    struct stat st;
    OK(fstat(fd, &st));
    return st.st_blocks / (PAGE / 512);
}

CASE(holes_take_no_blocks) {
    int fd = OK(memfd_create("", 0));
    OK(ftruncate(fd, 100 * PAGE));
    CHECK_EQ(blocks_of(fd), 0);
    EXITS(CHILD(1, CHECK_EQ(pwrite(fd, "xx", 2, 200 * PAGE - 1), 2); CHECK_EQ(blocks_of(fd), 2)), 0);
    OK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 199 * PAGE, PAGE));
    CHECK_EQ(blocks_of(fd), 1);
    *(char *)OK(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, fd, 0)) = 1;
    CHECK(blocks_of(fd) >= 2);
}

CASE(holes_of_a_mapped_file_take_no_blocks) {
    int fd = OK(memfd_create("", 0));
    OK(ftruncate(fd, 1000 * PAGE));
    char *p = (char *)OK(mmap(NULL, 1000 * PAGE, PROT_WRITE, MAP_SHARED, fd, 0));
    CHECK_EQ(blocks_of(fd), 0);
    p[0] = 1;
    CHECK_EQ(blocks_of(fd), 1);
    EXITS(CHILD(1, p[300 * PAGE] = 1; CHECK_EQ(blocks_of(fd), 2); p[600 * PAGE] = 1), 0);
    CHECK_EQ(blocks_of(fd), 3);
    CHECK_EQ(pwrite(fd, "x", 1, 900 * PAGE), 1);
    CHECK_EQ(blocks_of(fd), 4);
}

static void store_to_pages(volatile char *p, int first, int end) {
    for (int i = first; i < end; i++) p[i * PAGE] = 1;
}

CASE(holes_after_a_run_of_stores_take_no_blocks) {
    int fd = OK(memfd_create("", 0));
    OK(ftruncate(fd, 1000 * PAGE));
    char *p = (char *)OK(mmap(NULL, 1000 * PAGE, PROT_WRITE, MAP_SHARED, fd, 0));
    EXITS(CHILD(1, store_to_pages(p, 0, 20); CHECK_EQ(blocks_of(fd), 20); store_to_pages(p, 20, 22)), 0);
    CHECK_EQ(blocks_of(fd), 22);
    EXITS(CHILD(2, store_to_pages(p, 500, 510)), 0);
    CHECK_EQ(blocks_of(fd), 32);
    CHECK_EQ(pwrite(fd, "x", 1, 900 * PAGE), 1);
    CHECK_EQ(blocks_of(fd), 33);
}

CASE(holes_after_a_long_run_of_stores_take_no_blocks) {
    int fd = OK(memfd_create("", 0));
    OK(ftruncate(fd, 2000 * PAGE));
    char *p = (char *)OK(mmap(NULL, 2000 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    store_to_pages(p, 0, 200);
    CHECK_EQ(blocks_of(fd), 200);
    EXITS(CHILD(1, store_to_pages(p, 500, 700); CHECK_EQ(blocks_of(fd), 400); store_to_pages(p, 700, 710)), 0);
    CHECK_EQ(pread(fd, private_memory(100 * PAGE), 100 * PAGE, 700 * PAGE), 100 * PAGE);
    CHECK_EQ(blocks_of(fd), 410);
    memset(p + 1000 * PAGE, 0, 300 * PAGE);
    CHECK_EQ(blocks_of(fd), 710);
}

/* A run of stores makes its kernel the owner of the holes after it, which a read takes away again. */
CASE(holes_that_are_being_read_take_no_blocks) {
    int fd = OK(memfd_create("", 0));
    OK(ftruncate(fd, 10000 * PAGE));
    char *p = (char *)OK(mmap(NULL, 10000 * PAGE, PROT_WRITE, MAP_SHARED, fd, 0)), byte;
    for (int round = 0; round < 20; round++) {
        EXITS(CHILD(1, store_to_pages(p, 500 * round, 500 * round + 5)), 0);
        pid_t reader = CHILD(0, for (int i = 5; i < 15; i++) CHECK_EQ(pread(fd, &byte, 1, (500 * round + i) * PAGE), 1));
        sched_yield();
        CHECK_EQ(blocks_of(fd), 5 * (round + 1));
        EXITS(reader, 0);
    }
}

CASE(fallocate_takes_blocks) {
    int fd = OK(memfd_create("", 0));
    OK(ftruncate(fd, 100 * PAGE));
    CHECK_EQ(pwrite(fd, "x", 1, 10 * PAGE), 1);
    EXITS(CHILD(1, OK(fallocate(fd, 0, 10 * PAGE, 5 * PAGE))), 0);
    CHECK_EQ(blocks_of(fd), 5);
    OK(fallocate(fd, FALLOC_FL_KEEP_SIZE, 100 * PAGE, 20 * MIB));
    CHECK_EQ(blocks_of(fd), 5 + 20 * MIB / PAGE);
    volatile char *p = (char *)OK(mmap(NULL, 200 * PAGE, PROT_READ, MAP_SHARED, fd, 0));
    for (int cpu = 0; cpu < 3; cpu++) DIES(CHILD(cpu, CHECK(p[10 * PAGE] == 'x' && p[14 * PAGE] == 0); p[100 * PAGE]), SIGBUS);
    OK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 101 * PAGE, 30 * MIB));
    CHECK_EQ(blocks_of(fd), 6);
    OK(ftruncate(fd, 100 * PAGE));
    CHECK_EQ(blocks_of(fd), 5);
}

CHIP_CASE(fallocate_refuses_more_than_the_chip_has) { CHECK_ERR(fallocate(OK(memfd_create("", 0)), 0, 0, 1L << 43), ENOSPC); }

CASE(mincore_leaves_out_what_was_never_touched) {
    unsigned char resident[4];
    char *shared = shared_memory(4 * PAGE), *own = private_memory(4 * PAGE);
    EXITS(CHILD(1, shared[PAGE] = 1), 0);
    on_cpu(2);
    OK(mincore(shared, 4 * PAGE, resident));
    CHECK(resident[1] == 1 && resident[3] == 0);
    OK(mlock2(own, 4 * PAGE, MLOCK_ONFAULT));
    OK(mlock(own, PAGE));
    OK(mincore(own, 4 * PAGE, resident));
    CHECK(resident[0] == 1 && resident[3] == 0);
}
