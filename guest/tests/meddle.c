/* One process looks into another, or changes what it uses, at the worst of moments. */
#include "check.h"

#include <linux/capability.h>
#include <poll.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

enum { USER = 1000 };

static void become_user(void) { OK(setgid(USER)), OK(setuid(USER)); }

static void kill_and_reap(pid_t pid) {
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

/* Each shell leaves a child on another CPU, and so takes some messages to end. */
CASE(proc_of_a_process_that_is_ending) {
    static const char *const files[] = {"status", "statm", "maps"};
    atomic_int *latest = shared_memory(PAGE);
    pid_t readers[COUNT(files)];
    for (int i = 0; i < COUNT(files); i++)
        readers[i] = CHILD(1, for (;; usleep(50)) {
            char path[40], text[4096];
            sprintf(path, "/proc/%d/%s", *latest, files[i]);
            int fd = open(path, O_RDONLY);
            while (fd >= 0 && pread(fd, text, sizeof text, 0) > 0) usleep(50);
            close(fd);
        });
    for (int round = 0; round < 8; round++)
        EXITS(CHILD(0, CHILD(2, sleep_ms(20)); on_cpu(1); *latest = getpid(); sleep_ms(5)), 0);
    for (int i = 0; i < COUNT(files); i++) kill_and_reap(readers[i]);
}

/* The reader keeps asking for files that were opened elsewhere to be moved to it. */
CASE(getfd_of_a_file_that_is_moving) {
    int fds[8];
    char byte;
    on_cpu(0);
    for (int i = 0; i < COUNT(fds); i++) fds[i] = OK(open("file", O_RDWR | O_CREAT, 0600));
    atomic_int *current = shared_memory(PAGE);
    pid_t reader = CHILD(1, for (int i = 0; i < COUNT(fds); i++) {
        *current = i;
        for (int n = 0; n < 70; n++) CHECK_EQ(pread(fds[i], &byte, 1, 0), 0);
    });
    on_cpu(2);
    int pidfd = OK(syscall(SYS_pidfd_open, reader, 0)), status;
    while (OK(waitpid(reader, &status, WNOHANG)) != reader) close(syscall(SYS_pidfd_getfd, pidfd, fds[*current], 0));
    CHECK_EQ(status, 0);
}

/* Three walkers are on the folder's home, and one has a grant elsewhere, which each chmod must wait for. */
ROOT_CASE(chmod_of_a_folder_that_is_walked_through) {
    pid_t walkers[4];
    on_cpu(1);
    OK(mkdir("folder", 0755)), OK(chown("folder", USER, USER)), OK(chdir("folder"));
    for (int i = 0; i < COUNT(walkers); i++)
        walkers[i] = CHILD(i ? 1 : 2, become_user(); for (;; usleep(100)) CHECK_ERR(access("absent", F_OK), ENOENT));
    for (int round = 0; round < 30; round++, sleep_ms(1)) OK(chmod(".", round % 2 ? 0755 : 0750));
    for (int i = 0; i < COUNT(walkers); i++) kill_and_reap(walkers[i]);
}

static void *read_attributes(void *unused) {
    for (on_cpu(2);; usleep(20)) getppid();
    return unused;
}

/* A prlimit that is allowed when it comes may be refused once it has waited for a change of user. */
ROOT_CASE(prlimit_of_a_process_that_changes_user) {
    pid_t target = CHILD(1,
        start_thread(read_attributes, 0);
        OK(prctl(PR_SET_KEEPCAPS, 1)), OK(syscall(SYS_setgid, USER));
        for (int round = 0; round < 100; round++, usleep(500)) {
            struct __user_cap_data_struct kept[2] = {{1 << CAP_SETUID, 1 << CAP_SETUID, 0}};
            uid_t uid = USER + round % 2;
            OK(syscall(SYS_setresuid, uid, uid, uid));
            OK(syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0}, kept));
        });
    pid_t setter = CHILD(0, become_user(); for (;; usleep(20)) prlimit(target, RLIMIT_CORE, &(struct rlimit){0, 0}, NULL));
    EXITS(target, 0);
    kill_and_reap(setter);
}

static pthread_t first_thread;

static void *seek_thread(void *tid) {
    cpu_set_t set;
    on_cpu(1);
    OK(syscall(SYS_tgkill, getpid(), (long)tid, 0));
    OK(sched_getaffinity((long)tid, sizeof set, &set));
    return NULL;
}

static void *outlive_first_thread(void *unused) {
    join_thread(first_thread);
    sleep_ms(10);
    on_cpu(2);
    join_thread(start_thread(seek_thread, gettid()));
    _exit(0);
    return unused;
}

CASE(last_thread_is_found_after_it_moves) {
    EXITS(CHILD(0, first_thread = pthread_self(); start_thread(outlive_first_thread, 0); pthread_exit(NULL)), 0);
}

static void *fork_for_ever(void *blocked) {
    if (blocked) block(SIGTERM);
    for (on_cpu(2);; usleep(300))
        if (fork() == 0)
            for (sigset_t none = {0};;) sigsuspend(&none);
    return NULL;
}

/* Each member holds a pipe open, so its end shows that all have gone. */
CASE(no_child_escapes_a_signal_to_its_group) {
    on_cpu(0);
    for (int round = 0; round < 12; round++) {
        int alive[2];
        char byte;
        OK(pipe(alive));
        pid_t leader = CHILD(1,
            OK(setpgid(0, 0));
            CHECK_EQ(write(alive[1], "", 1), 1);
            if (round % 3 == 0) fork_for_ever(NULL);
            start_thread(fork_for_ever, round % 3 - 1);
            pause());
        OK(close(alive[1]));
        CHECK_EQ(read(alive[0], &byte, 1), 1);
        usleep(3000 + 337 * round);
        OK(kill(-leader, SIGTERM));
        CHECK_EQ(read(alive[0], &byte, 1), 0);
        OK(close(alive[0]));
        DIES(leader, SIGTERM);
    }
}

/* The file would have 16 TiB, nearly all holes. */
CHIP_CASE(sigkill_ends_a_core_dump) {
    const long size = 16L << 40;
    pid_t child = CHILD(1,
        OK(setrlimit(RLIMIT_CORE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY}));
        char *sparse = OK(mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
        for (long at = 0; at < size; at += size / 16) sparse[at] = 1;
        abort());
    AWAIT(access("core", F_OK) == 0);
    OK(kill(child, SIGKILL));
    int status = wait_status(child);
    CHECK(WIFSIGNALED(status) && !WCOREDUMP(status));
}

static void do_nothing(int signal) { (void)signal; }

/* Each write is cut short by a signal, and then has a watcher on another CPU to tell. A checkpoint may come meanwhile. */
CASE(watched_write_that_is_cut_short) {
    static char bytes[100000];
    OK(mkfifo("fifo", 0600));
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = do_nothing}, NULL));
    on_cpu(1);
    OK(inotify_add_watch(OK(inotify_init1(0)), "fifo", IN_MODIFY));
    on_cpu(0);
    int fifo = OK(open("fifo", O_RDWR));
    pid_t writer = getpid(), signaller = CHILD(0, for (;; usleep(500)) kill(writer, SIGUSR1));
    for (int round = 0; round < 150; round++) {
        long count = OK(TEMP_FAILURE_RETRY(write(fifo, bytes, sizeof bytes)));
        CHECK_EQ(read(fifo, bytes, sizeof bytes), count);
    }
    kill_and_reap(signaller);
}

/* An open that may create finds its file there, and then gone. */
CASE(creates_and_removals_are_told_in_order) {
    static char events[1 << 16] __attribute__((aligned(8)));
    on_cpu(0);
    OK(mkdir("folder", 0700)), OK(chdir("folder"));
    int watch = OK(inotify_init1(IN_NONBLOCK));
    OK(inotify_add_watch(watch, ".", IN_CREATE | IN_DELETE));
    struct { atomic_int over, removals; } *shared = shared_memory(PAGE);
    pid_t remover = CHILD(0, for (; !shared->over; usleep(100)) shared->removals += unlink("name") == 0), makers[3];
    for (int i = 0; i < COUNT(makers); i++)
        makers[i] = CHILD(i, for (int round = 0; round < 40; round++, usleep(100)) OK(close(OK(creat("name", 0600)))));
    for (int i = 0; i < COUNT(makers); i++) EXITS(makers[i], 0);
    shared->over = 1;
    EXITS(remover, 0);
    uint32_t expected = IN_CREATE;
    for (char *at = events, *end = events + OK(read(watch, events, sizeof events)); at < end; expected ^= IN_CREATE | IN_DELETE) {
        struct inotify_event *event = (void *)at;
        CHECK_EQ(event->mask, expected);
        shared->removals -= expected == IN_DELETE;
        at += sizeof *event + event->len;
    }
    CHECK_EQ(shared->removals, 0); /* two that came together would have been merged */
}

static atomic_int *taker_has_left;

static int await_signal(void *unused) {
    (void)unused;
    return syscall(SYS_rt_sigsuspend, &(uint64_t){0}, 8);
}

/* As posix_spawn does, it blocks every signal and copies no memory. Another thread takes the signal, on another kernel. */
static void *fork_deafly(void *cpu) {
    enum { MOST_BORN = 100 };
    char *stacks = private_memory(MOST_BORN * PAGE);
    sigset_t all;
    sigfillset(&all);
    OK(sigprocmask(SIG_BLOCK, &all, NULL));
    on_cpu((long)cpu);
    AWAIT(*taker_has_left);
    for (int i = 1; i <= MOST_BORN; i++, usleep(100)) OK(clone(await_signal, stacks + i * PAGE, CLONE_VM | SIGCHLD, NULL));
    for (;;) pause();
    return NULL;
}

/* Linux has a moment in which a child escapes a signal that dumps core. */
CHIP_CASE(no_child_escapes_a_signal_that_another_thread_takes) {
    on_cpu(0);
    for (int round = 0; round < 12; round++) {
        int alive[2], signal = round % 2 ? SIGQUIT : SIGTERM;
        taker_has_left = shared_memory(PAGE);
        OK(pipe(alive));
        pid_t leader = CHILD(1,
            OK(setpgid(0, 0));
            OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
            start_thread(fork_deafly, 1), start_thread(fork_deafly, 1);
            on_cpu(2);
            *taker_has_left = 1;
            pause());
        OK(close(alive[1]));
        AWAIT(*taker_has_left);
        usleep(3000 + 337 * round);
        OK(kill(-leader, signal));
        DIES(leader, signal);
        CHECK_EQ(poll(&(struct pollfd){alive[0], POLLIN, 0}, 1, 50000), 1);
        OK(close(alive[0]));
    }
}

static void *populate_for_hours(void *begun) {
    const long size = 16L << 40;
    on_cpu(1);
    void *zeros = OK(mmap(NULL, size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
    *(atomic_int *)begun = 1;
    madvise(zeros, size, MADV_POPULATE_READ);
    FAIL("the populating has returned");
}

HELPER(succeed) { return 0; }

CHIP_CASE(populating_gives_way_to_sigterm_and_exec) {
    atomic_int *begun = shared_memory(PAGE);
    pid_t child = CHILD(0, populate_for_hours(begun));
    AWAIT(*begun);
    sleep_ms(5);
    OK(kill(child, SIGTERM));
    DIES(child, SIGTERM);
    *begun = 0;
    EXITS(CHILD(0, start_thread(populate_for_hours, (long)begun); AWAIT(*begun); sleep_ms(5); exec_helper("succeed")), 0);
}

static void *idle(void *unused) {
    for (;;) pause();
    return NULL;
}

/* The call asks its own kernel in vain for a mapping to grow, and then waits for the socket's kernel. */
CASE(a_receive_to_nowhere_ends_though_a_mapping_may_grow) {
    int ends[2];
    on_cpu(1), OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    CHECK_EQ(write(ends[1], "x", 1), 1);
    EXITS(CHILD(0, {
        start_thread(idle, 0);
        char *nowhere = OK(mmap(NULL, 2 * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN, -1, 0));
        OK(mmap(nowhere + PAGE, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)), OK(munmap(nowhere, PAGE));
        CHECK_ERR(recv(ends[0], nowhere, 1, MSG_WAITALL), EFAULT);
    }), 0);
}
