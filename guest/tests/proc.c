/* The parts of /proc, /sys and /dev that libc, Go, nproc and ps read. */
#include "check.h"
#include "text.h"

#include <dirent.h>
#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

static int lists(const char *folder, int number) {
    DIR *dir = opendir(folder);
    int found = 0;
    CHECK(dir);
    for (struct dirent *e; (e = readdir(dir));) found += e->d_name[0] != '.' && atoi(e->d_name) == number;
    closedir(dir);
    return found;
}

CASE(self_links) {
    char folder[PATH_MAX];
    on_cpu(1);
    CHECK_EQ(atoi(link_target("/proc/self")), getpid());
    CHECK_STR(link_target("/proc/self/cwd"), getcwd(folder, sizeof folder));
    CHECK(link_target("/proc/self/exe")[0] == '/');
    CHECK(!memcmp(contents("/proc/self/exe"), "\177ELF", 4));
}

CASE(descriptors) {
    char path[PATH_MAX];
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    CHECK_EQ(write(fd, "hello", 5), 5);
    OK(dup2(fd, 33));
    on_cpu(1);
    CHECK_STR(link_target("/proc/self/fd/33"), realpath("file", path));
    CHECK_STR(contents("/proc/self/fd/33"), "hello");
    CHECK_STR(contents("/dev/fd/33"), "hello");
    CHECK(lists("/proc/self/fd", 33) == 1 && !lists("/proc/self/fd", 34));
}

HELPER(linger) {
    OK(write(20, "x", 1));
    return pause();
}

CASE(another_process_is_described) {
    int ends[2], pid_field, parent, group;
    char state;
    OK(pipe(ends));
    pid_t pid = CHILD(1, OK(dup2(ends[1], 20)); exec_helper("linger"));
    CHECK_EQ(read(ends[0], &state, 1), 1);
    on_cpu(2);
    CHECK_EQ(lists("/proc", pid), 1);
    CHECK_STR(contents("/proc/%d/cmdline", pid) + strlen(self) + 1, "linger");
    CHECK_EQ(field(contents("/proc/%d/status", pid), "\nPPid:"), getpid());
    do CHECK_EQ(sscanf(contents("/proc/%d/stat", pid), "%d (%*[^)]) %c %d %d", &pid_field, &state, &parent, &group), 4);
    while (state != 'S');
    CHECK(pid_field == pid && parent == getpid() && group == getpgrp());
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
    CHECK(!lists("/proc", pid));
}

static atomic_int tid;

static void *linger(void *cpu) {
    on_cpu((long)cpu);
    tid = gettid();
    pause();
    return NULL;
}

CASE(threads_are_listed) {
    start_thread(linger, 1);
    AWAIT(tid);
    CHECK(lists("/proc/self/task", tid) && lists("/proc/self/task", getpid()));
    CHECK_EQ(field(contents("/proc/self/status"), "\nThreads:"), 2);
}

static char state_of(int pid, int thread) {
    return strrchr(thread ? contents("/proc/%d/task/%d/stat", pid, thread) : contents("/proc/%d/stat", pid), ')')[2];
}

static atomic_int word;

static void *wake_the_first_thread(void *cpu) {
    on_cpu((long)cpu);
    CHECK_EQ(state_of(getpid(), gettid()), 'R');
    AWAIT(state_of(getpid(), 0) == 'S');
    CHECK_EQ(syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1), 1);
    return NULL;
}

CASE(process_has_the_state_of_its_first_thread) {
    pthread_t waker = start_thread(wake_the_first_thread, 0);
    OK(syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, NULL));
    join_thread(waker);
}

/* The futex is homed on a third CPU, so the wait is on its way there for a while. */
CASE(sleeper_is_in_its_queue) {
    on_cpu(0);
    atomic_int *shared = shared_memory(PAGE);
    *shared = 0;
    pid_t pid = CHILD(1, for (int n = 0; n < 20; n++) OK(syscall(SYS_futex, shared, FUTEX_WAIT, 0, NULL)));
    on_cpu(2);
    for (int n = 0; n < 20; n++) {
        while (state_of(pid, 0) != 'S') {}
        CHECK_EQ(syscall(SYS_futex, shared, FUTEX_WAKE, 1), 1);
    }
    EXITS(pid, 0);
}

static void *spin(void *cpu) {
    OK(prctl(PR_SET_NAME, "spinner"));
    on_cpu((long)cpu);
    for (tid = gettid(); !word;) {}
    return NULL;
}

CASE(thread_is_described_where_it_runs) {
    on_cpu(0);
    pthread_t spinner = start_thread(spin, 1);
    AWAIT(tid);
    for (int n = 0; n < 10; n++, sleep_ms(2)) CHECK_EQ(state_of(getpid(), tid), 'R');
    CHECK_STR(contents("/proc/self/task/%d/comm", tid), "spinner\n");
    CHECK_EQ(field(contents("/proc/%d/status", tid), "\nTgid:"), getpid());
    CHECK_EQ(field(contents("/proc/self/task/%d/status", tid), "\nCpus_allowed_list:"), cpu_ids[1 % cpus]);
    CHECK(!lists("/proc", tid));
    word = 1;
    join_thread(spinner);
}

CASE(folder_of_a_process_takes_signals) {
    char path[64];
    pid_t pid = CHILD(1, pause());
    sprintf(path, "/proc/%d", pid);
    int fd = OK(open(path, O_DIRECTORY));
    on_cpu(2);
    OK(syscall(SYS_pidfd_send_signal, OK(open("/proc/self", O_DIRECTORY)), 0, NULL, 0));
    CHECK_ERR(syscall(SYS_pidfd_send_signal, OK(open("/proc/self/stat", O_RDONLY)), 0, NULL, 0), EBADF);
    OK(syscall(SYS_pidfd_send_signal, fd, SIGKILL, NULL, 0));
    DIES(pid, SIGKILL);
    CHECK_ERR(syscall(SYS_pidfd_send_signal, fd, 0, NULL, 0), ESRCH);
}

CASE(process_one_exists) {
    cpu_set_t set;
    on_cpu(1);
    CHECK(kill(1, 0) == 0 || (errno == EPERM && geteuid() != 0));
    OK(sched_getscheduler(1));
    OK(sched_getaffinity(1, sizeof set, &set));
    OK(getpgid(1));
    OK(syscall(SYS_getpriority, PRIO_PROCESS, 1));
    OK(syscall(SYS_pidfd_open, 1, 0));
    CHECK_EQ(lists("/proc", 1), 1);
    CHECK_EQ(field(contents("/proc/1/status"), "\nPPid:"), 0);
    CHECK(state_of(1, 1) != 'Z' && *contents("/proc/1/comm"));
}

CHIP_CASE(process_one_outlives_a_kill) {
    CHECK_STR(contents("/proc/1/maps"), ""); /* first, so that on a real machine this goes no further */
    OK(kill(1, SIGKILL));
    CHECK_EQ(state_of(1, 0), 'S');
    CHECK(!lists("/proc/1/fd", 0));
    CHECK_ERR(setpriority(PRIO_PROCESS, 1, 5), EPERM);
}

CASE(maps_show_mappings_and_the_stack) {
    char line[64], *p = private_memory(3 * PAGE);
    on_cpu(1);
    OK(mprotect(p + PAGE, PAGE, PROT_READ));
    sprintf(line, "%08lx-%08lx r--p", (long)p + PAGE, (long)p + 2 * PAGE);
    CHECK(strstr(contents("/proc/self/maps"), line));
    pthread_attr_t attr;
    void *stack;
    size_t size;
    CHECK_EQ(pthread_getattr_np(pthread_self(), &attr), 0);
    CHECK_EQ(pthread_attr_getstack(&attr, &stack, &size), 0);
    CHECK((size_t)(line - (char *)stack) < size);
}

CASE(machine_is_described) {
    struct sysinfo info;
    int described = 0;
    for (char *at = contents("/proc/cpuinfo"); (at = strstr(at, "processor\t")); at++) described++;
    CHECK(described >= cpus);
    CHECK_EQ(sysconf(_SC_NPROCESSORS_CONF) >= cpus, 1);
    CHECK_EQ(contents("/sys/devices/system/cpu/online")[0], '0');
    CHECK(field(contents("/proc/meminfo"), "MemTotal:") > 0);
    CHECK(strstr(contents("/proc/stat"), "\nbtime "));
    CHECK(strchr(contents("/proc/uptime"), '.') && strchr(contents("/proc/loadavg"), '/'));
    CHECK(OK(sysinfo(&info)) == 0 && info.totalram > 0);
}

/* make -l compares this number with its limit. */
CASE(reader_counts_as_running) {
    int running;
    CHECK_EQ(sscanf(contents("/proc/loadavg"), "%*f %*f %*f %d/", &running), 1);
    CHECK(running >= 1);
    CHECK(field(contents("/proc/stat"), "\nprocs_running") >= 1);
}

CASE(devices) {
    long a[2] = {1, 1}, b[2] = {1, 1};
    CHECK_EQ(write(OK(open("/dev/null", O_WRONLY)), a, 16), 16);
    CHECK_STR(contents("/dev/null"), "");
    CHECK(read(OK(open("/dev/zero", O_RDONLY)), a, 16) == 16 && !a[0] && !a[1]);
    CHECK_ERR(write(OK(open("/dev/full", O_WRONLY)), a, 16), ENOSPC);
    CHECK_EQ(read(OK(open("/dev/urandom", O_RDONLY)), a, 16), 16);
    on_cpu(1);
    CHECK_EQ(getrandom(b, 16, 0), 16);
    CHECK(a[0] != a[1] && a[0] != b[0]);
}

/* Told that it cannot seek, "tail -c 4096 /dev/zero" reads for ever. */
CASE(any_seek_of_a_device_gives_zero) {
    const char *names[] = {"/dev/null", "/dev/zero", "/dev/full", "/dev/urandom"};
    for (unsigned n = 0; n < COUNT(names); n++) {
        char b[16];
        int fd = OK(open(names[n], O_RDONLY));
        on_cpu(n);
        OK(read(fd, b, sizeof b));
        CHECK_EQ(lseek(fd, 0, SEEK_CUR), 0);
        CHECK_EQ(lseek(fd, -4096, SEEK_END), 0);
        CHECK_EQ(lseek(fd, 99, SEEK_SET), 0);
    }
}

static void *rest_for_ever(void *unused) {
    for (;;) pause();
    return unused;
}

static void *make_a_thread_on(void *cpu) {
    on_cpu((long)cpu);
    start_thread(rest_for_ever, 0);
    return NULL;
}

CASE(main_thread_is_listed_first) {
    on_cpu(0);
    for (int i = 0; i < 8; i++) EXITS(CHILD(0), 0); /* so that another kernel's next id is lower */
    EXITS(CHILD(0, ({
        join_thread(start_thread(make_a_thread_on, 1));
        DIR *dir = opendir("/proc/self/task");
        int first = 0;
        while (first == 0) first = atoi(readdir(dir)->d_name);
        CHECK_EQ(first, getpid());
    })), 0);
}
