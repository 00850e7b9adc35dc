/* Corners of calls in which threads or processes on several CPUs meet. */
#include "check.h"

#include <linux/capability.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/sysinfo.h>

#define MIB (1L << 20)

static int is_pending(int signal) {
    sigset_t set;
    OK(sigpending(&set));
    return sigismember(&set, signal);
}

static struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
static struct __user_cap_data_struct sets[2];

HELPER(has_regained_all_but_mknod) {
    OK(syscall(SYS_capget, &header, sets));
    return sets[0].effective != ~(1u << CAP_MKNOD);
}

CHIP_CASE(capability_that_is_dropped_is_gone_until_exec) {
    OK(prctl(PR_CAPBSET_DROP, CAP_MKNOD));
    OK(syscall(SYS_capget, &header, sets));
    sets[0].effective = sets[0].permitted = 1 << CAP_KILL;
    OK(syscall(SYS_capset, &header, sets));
    OK(close(OK(creat("f", 0644))));
    EXITS(CHILD(1, {
        OK(syscall(SYS_capget, &header, sets));
        CHECK_EQ(sets[0].permitted, 1 << CAP_KILL);
        CHECK_ERR(chown("f", 1, 1), EPERM);
        CHECK_ERR(mknod("null", S_IFCHR | 0666, 0x103), EPERM);
        CHECK_ERR(setpriority(PRIO_PROCESS, 0, -1), EACCES);
        OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
        CHECK_ERR(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 1}), EPERM);
        sets[0].permitted |= 1 << CAP_CHOWN;
        CHECK_ERR(syscall(SYS_capset, &header, sets), EPERM);
        exec_helper("has_regained_all_but_mknod");
    }), 0);
}

static pthread_barrier_t together;
static atomic_int mapped;

static void *map_at_once(void *cpu) {
    on_cpu((long)cpu);
    for (int round = 0; round < 5; round++) {
        pthread_barrier_wait(&together);
        void *p = mmap(NULL, 4096 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        CHECK(p == MAP_FAILED || ++mapped == 1);
        pthread_barrier_wait(&together);
        if (p == MAP_FAILED) continue;
        mapped--;
        OK(munmap(p, 4096 * MIB));
    }
    return NULL;
}

CASE(threads_that_map_at_once_share_the_limit) {
    pthread_t threads[3];
    OK(setrlimit(RLIMIT_AS, &(struct rlimit){6000 * MIB, RLIM_INFINITY}));
    pthread_barrier_init(&together, NULL, COUNT(threads));
    for (int i = 0; i < COUNT(threads); i++) threads[i] = start_thread(map_at_once, i);
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

static char *growing;
static volatile int handled;
static void handle(int signal) { handled = signal; }

static void *use_what_is_below(void *cpu) {
    int ends[2];
    on_cpu((long)cpu);
    OK(pipe(ends));
    CHECK_EQ(write(ends[1], growing -= 4 * PAGE, 10), 10);
    CHECK_EQ(read(ends[0], growing -= 4 * PAGE, 10), 10);
    growing -= 16 * PAGE;
    OK(sigaltstack(&(stack_t){.ss_sp = growing, .ss_size = 12 * PAGE}, NULL));
    handled = 0;
    OK(raise(SIGUSR1));
    CHECK_EQ(handled, SIGUSR1);
    return NULL;
}

CASE(mapping_grows_down_for_a_call_and_a_signal) {
    on_cpu(0);
    growing = OK(mmap((void *)0x70000000, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE | MAP_GROWSDOWN, -1, 0));
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_ONSTACK}, NULL));
    for (int cpu = 0; cpu < 2; cpu++) join_thread(start_thread(use_what_is_below, cpu));
    CHECK_ERR(access(growing - 64 * MIB, F_OK), EFAULT);
}

CASE(socket_signals_room_only_when_that_was_lacking) {
    static char bytes[1 << 16];
    int ends[2];
    sigset_t set = block(SIGIO);
    OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
    OK(fcntl(ends[0], F_SETOWN, getpid()));
    OK(fcntl(ends[0], F_SETFL, O_ASYNC | O_NONBLOCK));
    CHECK_EQ(write(ends[0], bytes, 1), 1);
    EXITS(CHILD(1, CHECK_EQ(read(ends[1], bytes, 1), 1)), 0);
    CHECK_ERR(sigtimedwait(&set, NULL, &(struct timespec){0, 20000000}), EAGAIN);
    while (write(ends[0], bytes, sizeof bytes) > 0) {}
    EXITS(CHILD(1, while (read(ends[1], bytes, sizeof bytes) > 0) {}), 0);
    CHECK_EQ(sigwaitinfo(&set, NULL), SIGIO);
}

CHIP_CASE(sysinfo_counts_the_memory_of_every_kernel) {
    atomic_int *filled = shared_memory(PAGE);
    on_cpu(0);
    pid_t pid = CHILD(1, memset(private_memory(4 * MIB), 1, 4 * MIB); *filled = 1; pause());
    AWAIT(*filled);
    struct sysinfo info;
    for (int tries = 0; OK(sysinfo(&info)), info.totalram - info.freeram < 4 * MIB; sleep_ms(100)) CHECK(++tries < 200);
    CHECK(info.procs >= 2);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

CASE(timer_runs_on_the_clock_of_another_process) {
    clockid_t clock;
    timer_t timer;
    struct itimerspec left;
    struct timespec used;
    int go[2];
    sigset_t set = block(SIGALRM);
    OK(pipe(go));
    pid_t pid = CHILD(1, OK(read(go[0], &(char){0}, 1)); for (volatile long i = 0;; i++) {});
    CHECK_EQ(clock_getcpuclockid(pid, &clock), 0);
    OK(timer_create(clock, NULL, &timer));
    OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 20000000}}, NULL));
    sleep_ms(30);
    OK(timer_gettime(timer, &left));
    CHECK(left.it_value.tv_nsec > 0 && !is_pending(SIGALRM));
    OK(write(go[1], "", 1));
    CHECK_EQ(sigwaitinfo(&set, NULL), SIGALRM);
    OK(clock_gettime(clock, &used));
    CHECK(used.tv_sec > 0 || used.tv_nsec >= 20000000);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
    CHECK_ERR(timer_settime(timer, 0, &left, NULL), ESRCH);
    CHECK_ERR(timer_create(clock, NULL, &timer), EINVAL);
}

/* On Linux this would kill all that the user has. */
CHIP_CASE(signal_to_all_misses_no_process_that_is_being_born) {
    for (int round = 0; round < 4; round++) {
        int alive[2];
        OK(pipe(alive));
        for (int cpu = 1; cpu < 3; cpu++)
            CHILD(cpu, for (int hop = 0;; hop++) {
                if (OK(fork())) _exit(0);
                on_cpu(hop);
                if (cpus == 1) sleep_ms(1);
            });
        OK(close(alive[1]));
        sleep_ms(10);
        OK(kill(-1, SIGKILL));
        CHECK_EQ(poll(&(struct pollfd){alive[0]}, 1, 20000), 1);
        while (wait(NULL) > 0) {}
    }
}

static atomic_int stage, other_tid;

static void *keep_a_stop_pending(void *cpu) {
    on_cpu((long)cpu);
    other_tid = gettid();
    AWAIT(stage == 1);
    CHECK(is_pending(SIGTSTP));
    stage = 2;
    AWAIT(stage == 3);
    CHECK(!is_pending(SIGTSTP));
    stage = 4;
    AWAIT(stage == 5);
    CHECK(is_pending(SIGTSTP) && !is_pending(SIGCONT));
    return NULL;
}

CASE(sigcont_discards_the_stop_of_a_thread_elsewhere) {
    on_cpu(0);
    block(SIGTSTP), block(SIGCONT);
    pthread_t thread = start_thread(keep_a_stop_pending, 1);
    AWAIT(other_tid);
    OK(tgkill(getpid(), other_tid, SIGTSTP));
    stage = 1;
    AWAIT(stage == 2);
    OK(kill(getpid(), SIGCONT));
    stage = 3;
    AWAIT(stage == 4);
    OK(tgkill(getpid(), other_tid, SIGTSTP));
    stage = 5;
    join_thread(thread);
}

CASE(shutdown_ends_a_connection_that_waits_for_a_place) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    struct sockaddr *to = (struct sockaddr *)&address;
    int listener = OK(socket(AF_INET, SOCK_STREAM, 0)), error;
    OK(bind(listener, to, sizeof address));
    OK(getsockname(listener, to, &(socklen_t){sizeof address}));
    OK(listen(listener, 0));
    on_cpu(1);
    OK(connect(OK(socket(AF_INET, SOCK_STREAM, 0)), to, sizeof address));
    OK(poll(&(struct pollfd){listener, POLLIN}, 1, -1));
    int client = OK(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    CHECK_ERR(connect(client, to, sizeof address), EINPROGRESS);
    OK(shutdown(client, SHUT_RDWR));
    OK(getsockopt(client, SOL_SOCKET, SO_ERROR, &error, &(socklen_t){sizeof error}));
    CHECK_EQ(error, ECONNRESET);
    OK(accept(listener, NULL, NULL));
    OK(fcntl(client, F_SETFL, 0));
    OK(connect(client, to, sizeof address));
    CHECK_EQ(send(client, "x", 1, MSG_NOSIGNAL), 1);
    CHECK_EQ(read(OK(accept(listener, NULL, NULL)), &(char){0}, 1), 1);
}

CASE(long_write_that_fails_part_way_leaves_no_gap) {
    enum { good = 512 * 1024, turns = 3 };
    int fd = OK(creat("f", 0644));
    atomic_long *written = shared_memory(PAGE);
    char *buffer = private_memory(2 * good);
    OK(mprotect(buffer + good, PAGE, PROT_NONE));
    pid_t writers[3];
    for (int i = 0; i < COUNT(writers); i++)
        writers[i] = CHILD(i + 1, for (int turn = 0; turn < turns; turn++) *written += OK(write(fd, buffer, 2 * good)));
    for (int i = 0; i < COUNT(writers); i++) EXITS(writers[i], 0);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), *written);
    CHECK_EQ(lseek(fd, 0, SEEK_END), *written);
}
