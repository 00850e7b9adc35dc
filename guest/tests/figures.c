/* The figures in /proc are true: each is held against what the program has just done, or against another call. */
#include "check.h"
#include "text.h"

#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>

/* Gives a field of /proc/PID/stat, by its number in proc_pid_stat(5). */
static unsigned long stat_field(pid_t pid, int number) {
    char *at = strrchr(contents("/proc/%d/stat", pid), ')');
    for (int i = 2; i < number; i++) at = strchr(at + 1, ' ');
    return strtoul(at, NULL, 10);
}

/* Gives the part of maps or smaps that begins with the mapping at an address. */
static char *mapping_at(const char *file, const void *address) {
    unsigned long start, end;
    for (char *line = contents("/proc/self/%s", file); *line; line = strchr(line, '\n') + 1)
        if (sscanf(line, "%lx-%lx ", &start, &end) == 2 && (unsigned long)address - start < end - start) return line;
    FAIL("nothing is mapped at %p", address);
}

static int initialised = 1;

CASE(stat_has_the_layout_of_the_program) {
    pid_t me = getpid();
    CHECK(stat_field(me, 26) <= (unsigned long)stat_field && (unsigned long)stat_field < stat_field(me, 27));
    CHECK(stat_field(me, 45) <= (unsigned long)&initialised && (unsigned long)&initialised < stat_field(me, 46));
    CHECK(stat_field(me, 46) <= stat_field(me, 47) && stat_field(me, 47) <= (unsigned long)sbrk(0));
    CHECK_EQ(stat_field(me, 48), (long)program_invocation_name);
    CHECK_EQ(((long *)stat_field(me, 28))[1], (long)program_invocation_name);
}

CASE(stat_tells_how_a_zombie_ended) {
    pid_t child = CHILD(1, _exit(7));
    OK(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
    CHECK_EQ(stat_field(child, 52), 7 << 8);
    CHECK(stat_field(child, 9) & 0x40);
    CHECK_EQ(stat_field(child, 23), 0);
    CHECK(!strstr(contents("/proc/%d/status", child), "VmSize"));
    EXITS(child, 7);
}

CASE(sizes_agree_between_files) {
    long size, code, data, mapped = 0;
    unsigned long start, end;
    CHECK_EQ(sscanf(contents("/proc/self/statm"), "%ld %*d %*d %ld %*d %ld", &size, &code, &data), 3);
    for (char *line = contents("/proc/self/maps"); sscanf(line, "%lx-%lx", &start, &end) == 2; line = strchr(line, '\n') + 1)
        if ((long)start > 0) mapped += end - start;
    CHECK_EQ(size * PAGE, mapped);
    CHECK_EQ(stat_field(getpid(), 23), mapped);
    char *status = contents("/proc/self/status");
    CHECK_EQ(field(status, "VmSize:"), 4 * size);
    CHECK_EQ(field(status, "VmData:") + field(status, "VmStk:"), 4 * data);
    CHECK(code > 0 && field(status, "VmExe:") == 4 * code);
}

CASE(maps_have_devices_inodes_and_the_heap) {
    struct stat st;
    unsigned major, minor;
    unsigned long inode;
    char name[16];
    int fd = OK(memfd_create("file", 0));
    OK(fstat(fd, &st));
    void *p = (void *)OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0));
    CHECK_EQ(sscanf(mapping_at("maps", p), "%*s %*s %*s %x:%x %lu", &major, &minor, &inode), 3);
    CHECK(makedev(major, minor) == st.st_dev && inode == st.st_ino);
    CHECK_EQ(field(contents("/proc/self/fdinfo/%d", fd), "ino:"), st.st_ino);
    CHECK_EQ(sscanf(mapping_at("maps", (char *)sbrk(2 * PAGE) + PAGE), "%*s %*s %*s %*s %*s %15s", name), 1);
    CHECK_STR(name, "[heap]");
}

CASE(smaps_tell_private_pages_from_inherited_ones) {
    on_cpu(0);
    char *p = (char *)OK(mmap(NULL, 10 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) + PAGE;
    OK(mprotect(p, 8 * PAGE, PROT_READ | PROT_WRITE));
    for (int i = 0; i < 8; i++) p[i * PAGE] = i + 1;
    CHECK_EQ(field(mapping_at("smaps", p), "Private_Dirty:"), 32);
    EXITS(CHILD(0, {
        char *text = mapping_at("smaps", p);
        CHECK(field(text, "Shared_Dirty:") == 32 && field(text, "Pss:") == 16 && field(text, "Anonymous:") == 32);
    }), 0);
    CHECK(field(contents("/proc/self/smaps_rollup"), "Private_Dirty:") > 32);
}

HELPER(set_title) {
    CHECK_EQ(stat_field(getpid(), 50), (long)environ[0]);
    on_cpu(1);
    memcpy(program_invocation_name, "new", 4);
    environ[0][0] = '#';
    CHECK_STR(contents("/proc/self/cmdline"), "new");
    CHECK_EQ(contents("/proc/self/environ")[0], '#');
    long length = environ[0] + 2 - program_invocation_name;
    memset(program_invocation_name, 't', length);
    program_invocation_name[length] = 0;
    CHECK_EQ(strlen(contents("/proc/self/cmdline")), length);
    return 0;
}

CASE(cmdline_and_environ_follow_memory) { EXITS(CHILD(0, OK(setenv("NAME", "value", 1)); exec_helper("set_title")), 0); }

CASE(mem_is_the_memory_of_a_running_process) {
    static char copy[3 * PAGE];
    volatile char *p = private_memory(3 * PAGE);
    atomic_int *ready = shared_memory(PAGE);
    OK(munmap((char *)p + 2 * PAGE, PAGE));
    pid_t child = CHILD(1, p[PAGE] = 5; *ready = 1; AWAIT(p[PAGE] == 'b'); CHECK_EQ(p[PAGE - 1], 'a'));
    AWAIT(*ready);
    sprintf(copy, "/proc/%d/mem", child);
    int fd = OK(open(copy, O_RDWR));
    CHECK_EQ(pread(fd, copy, 3 * PAGE, (long)p), 2 * PAGE);
    CHECK_EQ(copy[PAGE], 5);
    CHECK_ERR(pread(fd, copy, 1, (long)p + 2 * PAGE), EIO);
    CHECK_EQ(pwrite(fd, "ab", 2, (long)p + PAGE - 1), 2);
    EXITS(child, 0);
    CHECK_EQ(pread(fd, copy, 1, (long)p), 0);
    CHECK_EQ(pwrite(fd, "a", 1, (long)p), 0);
    CHECK_EQ(write(fd, copy, sizeof copy), 0);
}

HELPER(old_mem_is_empty) {
    int two = 2;
    CHECK_EQ(pread(9, &two, sizeof two, (long)&initialised), 0);
    CHECK_EQ(pwrite(9, &two, sizeof two, (long)&initialised), 0);
    CHECK_EQ(pread(OK(open("/proc/self/mem", O_RDONLY)), &two, sizeof two, (long)&initialised), sizeof two);
    return two != 1;
}

CASE(mem_does_not_follow_exec) { EXITS(CHILD(1, OK(dup2(OK(open("/proc/self/mem", O_RDWR)), 9)); exec_helper("old_mem_is_empty")), 0); }

CASE(mem_and_cmdline_follow_a_process_that_moves) {
    atomic_int *moves = shared_memory(PAGE);
    pid_t child = CHILD(1, *program_invocation_name = '!'; while (*moves < 100) on_cpu(++*moves); pause());
    AWAIT(*moves);
    char text[64];
    sprintf(text, "/proc/%d/mem", child);
    int fd = OK(open(text, O_RDONLY));
    while (*moves < 100) {
        CHECK_EQ(*contents("/proc/%d/cmdline", child), '!');
        CHECK_EQ(pread(fd, text, 1, (long)program_invocation_name), 1);
        CHECK_EQ(*text, '!');
    }
    OK(kill(child, SIGKILL));
    OK(waitpid(child, NULL, 0));
}

HELPER(tell_pid_and_wait) {
    printf("%d\n", getpid());
    return getchar() != EOF;
}

HELPER(memory_is_closed) {
    char path[64];
    sprintf(path, "/proc/%d/mem", atoi(argv[1]));
    CHECK_ERR(open(path, O_RDONLY), EACCES);
    return 0;
}

static void *move_about(void *count) {
    for (int i = 0;; i++) on_cpu(i), ++*(volatile char *)count;
    return NULL;
}

HELPER(nothing) { return 0; }

/* The page with the arguments goes from kernel to kernel, while its process forks, execs and ends. */
CASE(arguments_are_read_while_their_process_changes) {
    for (int round = 0; round < 6; round++) {
        pid_t child = CHILD(round, {
            start_thread(move_about, (long)strchr(program_invocation_name, 0) + 1);
            for (int i = 0; i < 3; i++) EXITS(CHILD(i, ), 0);
            if (round % 2) exec_helper("nothing");
        });
        int status;
        while (!OK(waitpid(child, &status, WNOHANG))) {
            char *first = contents("/proc/%d/cmdline", child);
            CHECK(!*first || !strcmp(first, program_invocation_name) || !strcmp(first, self));
        }
        CHECK_EQ(status, 0);
    }
}

CASE(io_counts_reads_and_writes_and_those_of_children) {
    char data[1000] = {0};
    int fd = OK(memfd_create("", 0));
    long bytes = field(contents("/proc/self/io"), "wchar:"), calls = field(contents("/proc/self/io"), "syscw:");
    CHECK_EQ(write(fd, data, 300), 300);
    on_cpu(2);
    EXITS(CHILD(1, {
        CHECK_EQ(write(fd, data, 700), 700);
        for (int i = 0; i < 3; i++) CHECK_EQ(pread(fd, data, 1000, 0), 1000);
        CHECK_EQ(field(contents("/proc/thread-self/io"), "rchar:"), 3000);
    }), 0);
    CHECK_EQ(field(contents("/proc/self/io"), "wchar:") - bytes, 1000);
    CHECK_EQ(field(contents("/proc/self/io"), "syscw:") - calls, 2);
}

/* Linux's list may be very long, and a read of it skips lines if other programs unlock meanwhile. */
static int lock_is_listed(const char *text, int tries) {
    char line[256];
    int found = 0;
    while (!found && tries--) {
        FILE *list = fopen("/proc/locks", "r");
        CHECK(list);
        while (!found && fgets(line, sizeof line, list)) found = strstr(line, text) != NULL;
        fclose(list);
    }
    return found;
}

static void check_list_of_locks(int tries) {
    char file[64], want[128];
    struct stat st;
    int fd = OK(memfd_create("", 0));
    OK(fstat(fd, &st));
    sprintf(file, "%02x:%02x:%lu ", major(st.st_dev), minor(st.st_dev), st.st_ino);
    OK(flock(fd, LOCK_SH));
    OK(fcntl(fd, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 5, .l_len = 10}));
    on_cpu(1);
    sprintf(want, ": FLOCK  ADVISORY  READ %d %s0 EOF\n", getpid(), file);
    CHECK(lock_is_listed(want, tries));
    sprintf(want, ": POSIX  ADVISORY  WRITE %d %s5 14\n", getpid(), file);
    CHECK(lock_is_listed(want, tries));
    OK(close(fd));
    CHECK(!lock_is_listed(file, 1));
}

CASE(locks_are_listed) { check_list_of_locks(20); }

CHIP_CASE(locks_are_listed_at_once) { check_list_of_locks(1); }

CHIP_CASE(leases_are_listed) {
    OK(fcntl(OK(open("file", O_RDONLY | O_CREAT, 0600)), F_SETLEASE, F_RDLCK));
    CHECK_EQ(field(contents("/proc/locks"), "LEASE  ACTIVE    READ"), getpid());
}

CASE(link_of_a_descriptor_shows_how_it_was_opened) {
    int ends[2];
    OK(pipe(ends));
    for (int i = 0; i < 2; i++) {
        char path[32];
        struct stat st;
        sprintf(path, "/proc/self/fd/%d", ends[i]);
        OK(lstat(path, &st));
        CHECK_EQ(st.st_mode, S_IFLNK | (i ? 0300 : 0500));
    }
}

CASE(status_has_the_size_of_the_table_of_descriptors) {
    OK(dup2(1, 300));
    CHECK_EQ(field(contents("/proc/self/status"), "FDSize:"), 512);
}

CASE(name_cannot_add_a_line_to_status) {
    OK(prctl(PR_SET_NAME, "a\nPid:\\"));
    CHECK(strstr(contents("/proc/self/status"), "Name:\ta\\nPid:\\\\\n"));
}

CASE(oom_adjustment_is_inherited) {
    int fd = OK(open("/proc/self/oom_score_adj", O_WRONLY));
    CHECK_ERR(write(fd, "1001", 4), EINVAL);
    CHECK_EQ(write(fd, "1000\n", 5), 5);
    EXITS(CHILD(1, CHECK_STR(contents("/proc/self/oom_score_adj"), "1000\n"); CHECK_EQ(atoi(contents("/proc/self/oom_score")) / 10, 133)), 0);
}

CASE(boot_id_is_the_same_everywhere) {
    char *id = strdup(contents("/proc/sys/kernel/random/boot_id"));
    CHECK_EQ(strlen(id), 37);
    EXITS(CHILD(1, CHECK_STR(contents("/proc/sys/kernel/random/boot_id"), id)), 0);
}
