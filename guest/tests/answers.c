/* Calls that must refuse before they do anything, stop where Linux does, or leave nothing to come later. */
#include "check.h"

#include "../rookery.h"

#include <linux/futex.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/sysinfo.h>
#include <sys/time.h>
#include <sys/un.h>
#include <termios.h>

CASE(open_with_no_descriptor_left_changes_nothing) {
    struct stat st;
    int kept = OK(open("data", O_RDWR | O_CREAT, 0600));
    CHECK_EQ(write(kept, "hello", 5), 5);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){16, 16}));
    while (dup(kept) >= 0) {}
    CHECK_ERR(open("data", O_WRONLY | O_TRUNC), EMFILE);
    OK(fstat(kept, &st));
    CHECK_EQ(st.st_size, 5);
    CHECK_ERR(open("lock", O_WRONLY | O_CREAT | O_EXCL, 0600), EMFILE);
    CHECK_ERR(access("lock", F_OK), ENOENT);
    OK(close(kept));
    CHECK_ERR(open("data", O_WRONLY | O_CREAT | O_EXCL, 0600), EEXIST);
    CHECK_EQ(open("lock", O_WRONLY | O_CREAT | O_EXCL, 0600), kept);
}

CASE(copy_to_a_files_own_end_stops) {
    int fd = OK(open("data", O_RDWR | O_CREAT, 0600));
    off64_t from = 0, to = 300000;
    OK(ftruncate(fd, to));
    CHECK_EQ(copy_file_range(fd, &from, fd, &to, 2 << 20, 0), 300000);
}

CASE(select_goes_no_further_than_the_table) {
    struct { fd_set set; char beyond[4000]; } memory;
    FD_ZERO(&memory.set);
    FD_SET(OK(open("/dev/null", O_WRONLY)), &memory.set);
    memset(memory.beyond, 1, sizeof memory.beyond);
    CHECK_EQ(select(20000, NULL, &memory.set, NULL, &(struct timeval){0, 0}), 1);
    CHECK_EQ(memory.beyond[0], 1);
}

CHIP_CASE(select_sees_a_high_descriptor) {
    enum { HIGH = 2048 };
    unsigned char set[4000] = {[HIGH / 8] = 1};
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){20000, 20000}));
    OK(dup2(OK(open("/dev/null", O_WRONLY)), HIGH));
    CHECK_EQ(select(20000, NULL, (fd_set *)set, NULL, &(struct timeval){0, 0}), 1);
    OK(close(HIGH));
    CHECK_ERR(select(20000, NULL, (fd_set *)set, NULL, &(struct timeval){0, 0}), EBADF);
}

static void *continue_child(void *child) {
    on_cpu(1);
    for (int round = 0; round < 10; round++) {
        int status;
        on_cpu(round);
        OK(kill((long)child, SIGSTOP));
        CHECK_EQ(waitpid((long)child, &status, WUNTRACED), (long)child);
        OK(kill(round % 2 ? (long)child : -(long)child, SIGCONT));
        CHECK_EQ(waitpid((long)child, &status, WCONTINUED | WNOHANG), (long)child);
    }
    return NULL;
}

CASE(parent_knows_of_sigcont_at_once) {
    pid_t child = CHILD(1, for (;;) pause());
    OK(setpgid(child, child));
    continue_child((void *)(long)child);
    join_thread(start_thread(continue_child, child));
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
}

/* Starts a session, and returns its terminal's two sides. */
static int open_terminal(int *master) {
    OK(setsid());
    *master = OK(posix_openpt(O_RDWR));
    OK(unlockpt(*master));
    return OK(open(ptsname(*master), O_RDWR));
}

CASE(foreground_must_exist) {
    EXITS(CHILD(0,
        int master, slave = open_terminal(&master);
        pid_t gone = CHILD(1, );
        EXITS(gone, 0);
        CHECK_ERR(tcsetpgrp(slave, gone), ESRCH);
        CHECK_ERR(tcsetpgrp(slave, getppid()), EPERM);
        signal(SIGHUP, SIG_IGN)), 0);
}

/* The foreground's number has become that of a group in a session of its own. */
CHIP_CASE(terminal_signals_no_other_session) {
    EXITS(CHILD(0,
        int master, slave = open_terminal(&master);
        atomic_int *stage = shared_memory(PAGE);
        pid_t leaver = CHILD(1, AWAIT(*stage == 1); OK(setsid()); *stage = 2; AWAIT(*stage == 3));
        OK(tcsetpgrp(slave, leaver));
        *stage = 1;
        AWAIT(*stage == 2);
        CHECK_EQ(write(master, "\3", 1), 1);
        *stage = 3;
        EXITS(leaver, 0);
        signal(SIGHUP, SIG_IGN)), 0);
}

/* Undoes the mixing of SplitMix64, whose states are a constant apart. */
static uint64_t unmix(uint64_t z) {
    z = (z ^ z >> 31 ^ z >> 62) * 0x319642b2d24d8ec3;
    z = (z ^ z >> 27 ^ z >> 54) * 0x96de1b173f119089;
    return z ^ z >> 30 ^ z >> 60;
}

CASE(random_bytes_do_not_give_the_next_away) {
    uint64_t words[4];
    CHECK_EQ(getrandom(words, 16, 0), 16);
    CHECK_EQ(read(OK(open("/dev/urandom", O_RDONLY)), words + 2, 16), 16);
    for (int i = 1; i < COUNT(words); i++) {
        CHECK(unmix(words[i]) - unmix(words[i - 1]) != 0x9e3779b97f4a7c15);
        CHECK(words[i] != words[0]);
    }
}

/* A UUID hides six bits, which are tried in turn. */
CASE(a_uuid_does_not_give_the_next_away) {
    char text[37] = "";
    unsigned long parts[5];
    CHECK_EQ(read(OK(open("/proc/sys/kernel/random/uuid", O_RDONLY)), text, 36), 36);
    CHECK_EQ(sscanf(text, "%lx-%lx-%lx-%lx-%lx", parts, parts + 1, parts + 2, parts + 3, parts + 4), 5);
    for (uint64_t hidden = 0; hidden < 64; hidden++) {
        uint64_t first = parts[0] << 32 | parts[1] << 16 | hidden % 16 << 12 | (parts[2] & 0xfff);
        uint64_t second = hidden / 16 << 62 | (parts[3] & 0x3fff) << 48 | parts[4];
        CHECK(unmix(second) - unmix(first) != 0x9e3779b97f4a7c15);
    }
}

static int lent, full_pipe[2];
static char bytes[65536];

enum { READ, WAITID, SENDFILE, SPLICE };

static void *block_on_lent(void *call) {
    siginfo_t info;
    on_cpu((long)call / 4);
    switch ((long)call % 4) {
    case READ: CHECK_ERR(read(lent, bytes, 256), EKEYREVOKED); break;
    case WAITID: CHECK_ERR(waitid(P_PIDFD, lent, &info, WEXITED), EKEYREVOKED); break;
    case SENDFILE: CHECK_ERR(sendfile(full_pipe[1], lent, NULL, 100), EKEYREVOKED); break;
    case SPLICE: CHECK_ERR(splice(lent, NULL, full_pipe[1], NULL, 100, 0), EKEYREVOKED); break;
    }
    return NULL;
}

static void revoke_under(int root, int call) {
    for (int cpu = 0; cpu < 2; cpu++) {
        lent = OK(cap_derive(root, cap_rights(root)));
        pthread_t thread = start_thread(block_on_lent, 4 * cpu + call);
        sleep_ms(50);
        OK(cap_revoke(root));
        join_thread(thread);
    }
}

CHIP_CASE(revoke_wakes_a_read_of_a_signalfd) {
    sigset_t set = block(SIGUSR2);
    int root = OK(signalfd(-1, &set, 0));
    revoke_under(root, READ);
    OK(kill(getpid(), SIGUSR2));
    CHECK_EQ(read(OK(cap_derive(root, CAP_READ)), bytes, 256), 128);
}

CHIP_CASE(revoke_wakes_waitid) {
    siginfo_t info;
    pid_t child = CHILD(2, pause());
    int root = OK(syscall(SYS_pidfd_open, child, 0));
    revoke_under(root, WAITID);
    OK(kill(child, SIGKILL));
    OK(waitid(P_PIDFD, OK(cap_derive(root, cap_rights(root))), &info, WEXITED));
}

CHIP_CASE(revoke_wakes_a_copy_to_a_full_pipe) {
    int root = OK(memfd_create("secret", 0));
    OK(pipe(full_pipe));
    CHECK_EQ(write(root, bytes, 100), 100);
    CHECK_EQ(write(full_pipe[1], bytes, sizeof bytes), sizeof bytes);
    revoke_under(root, SENDFILE);
    revoke_under(root, SPLICE);
    CHECK_EQ(read(full_pipe[0], bytes, sizeof bytes), sizeof bytes);
    CHECK_EQ(sendfile(full_pipe[1], OK(cap_derive(root, CAP_READ)), NULL, 200), 100);
    CHECK_EQ(read(full_pipe[0], bytes, sizeof bytes), 100);
}

static void expect_close_of(int fd, int watch, const char *name) {
    char events[4096] __attribute__((aligned(8)));
    EXITS(CHILD(2, OK(close(OK(open("first", O_RDONLY | O_CREAT, 0600))))), 0);
    OK(close(fd));
    OK(read(watch, events, sizeof events));
    CHECK_STR(((struct inotify_event *)events)->name, name);
}

CASE(a_removed_file_is_told_of_by_its_last_name) {
    int fd = OK(open("first", O_RDWR | O_CREAT, 0600)), watch = OK(inotify_init1(0));
    OK(inotify_add_watch(watch, ".", IN_CLOSE_WRITE));
    EXITS(CHILD(1, OK(rename("first", "second")); OK(unlink("second"))), 0);
    expect_close_of(fd, watch, "second");
    fd = OK(open("first", O_RDWR));
    OK(link("first", "other")), OK(unlink("first")), OK(unlink("other"));
    expect_close_of(fd, watch, "first");
}

static void send_descriptor(int over, int fd) {
    union { struct cmsghdr head; char room[CMSG_SPACE(sizeof fd)]; } c = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}};
    memcpy(CMSG_DATA(&c.head), &fd, sizeof fd);
    OK(sendmsg(over, &(struct msghdr){.msg_iov = &(struct iovec){"x", 1}, .msg_iovlen = 1, .msg_control = &c, .msg_controllen = sizeof c}, 0));
}

/* The socket's inbox has a pipe's writing end, and two capabilities of the socket itself. A third is kept at first. */
CHIP_CASE(a_cycle_through_derived_sockets_is_collected) {
    int pair[2], ends[2], derived[3];
    char byte;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair)), OK(pipe(ends));
    on_cpu(1);
    for (int i = 0; i < 3; i++) derived[i] = OK(cap_derive(pair[1], CAP_READ));
    int sent[] = {derived[0], derived[1], ends[1]};
    for (int i = 0; i < 3; i++) send_descriptor(pair[0], sent[i]), OK(close(sent[i]));
    OK(close(pair[0])), OK(close(pair[1]));
    CHECK_EQ(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, 400), 0);
    OK(close(derived[2]));
    CHECK_EQ(read(ends[0], &byte, 1), 0);
}

enum { RW = PROT_READ | PROT_WRITE };

CHIP_CASE(revoke_ends_a_shared_mapping_of_dev_zero) {
    int root = OK(open("/dev/zero", O_RDWR)), derived = OK(cap_derive(root, cap_rights(root)));
    volatile char *p = OK(mmap(NULL, PAGE, RW, MAP_SHARED, derived, 0));
    OK(close(derived));
    EXITS(CHILD(1, *p = 1), 0);
    CHECK_EQ(*p, 1);
    OK(madvise((void *)p, PAGE, MADV_REMOVE));
    CHECK_EQ(*p, 0);
    OK(cap_revoke(root));
    DIES(CHILD(2, *p = 1), SIGSEGV);
    CHECK_ERR(madvise((void *)p, PAGE, MADV_REMOVE), EKEYREVOKED);
}

CASE(madv_remove_empties_a_segment) {
    int id = OK(shmget(IPC_PRIVATE, 2 * PAGE, 0600));
    volatile char *p = OK(shmat(id, NULL, 0));
    OK(shmctl(id, IPC_RMID, NULL));
    on_cpu(1);
    p[0] = p[PAGE] = 1;
    OK(madvise((void *)p, PAGE, MADV_REMOVE));
    CHECK(p[0] == 0 && p[PAGE] == 1);
}

CASE(madv_dontneed_goes_past_a_hole) {
    volatile char *p = private_memory(3 * PAGE);
    p[0] = p[2 * PAGE] = 1;
    OK(munmap((void *)p + PAGE, PAGE));
    CHECK_ERR(madvise((void *)p, 3 * PAGE, MADV_DONTNEED), ENOMEM);
    CHECK(p[0] == 0 && p[2 * PAGE] == 0);
}

CASE(a_read_to_beyond_a_mapped_files_end_loses_nothing) {
    int ends[2], mapped = OK(memfd_create("short", 0)), source = OK(memfd_create("source", 0));
    OK(ftruncate(mapped, PAGE)), OK(ftruncate(source, 4 * PAGE)), OK(pipe2(ends, O_NONBLOCK));
    for (int round = 0; round < 4; round++) {
        on_cpu(round / 2);
        char *p = OK(mmap(NULL, 2 * PAGE, RW, round % 2 ? MAP_PRIVATE : MAP_SHARED, mapped, 0));
        CHECK_EQ(write(ends[1], "bytes", 5), 5);
        CHECK_ERR(read(ends[0], p + PAGE, 5), EFAULT);
        CHECK_EQ(read(ends[0], p, 8), 5);
        CHECK_EQ(read(source, p, 2 * PAGE), PAGE);
        CHECK_EQ(lseek(source, 0, SEEK_CUR), (round + 1) * PAGE);
    }
}

HELPER(nothing) { return 0; }

static int leave_memory(void *by_exec) {
    if (by_exec) exec_helper("nothing");
    return syscall(SYS_exit_group, 0);
}

CASE(a_child_that_shares_memory_clears_its_tid) {
    static volatile int tid;
    for (long by_exec = 0; by_exec < 2; by_exec++) {
        tid = 1;
        EXITS(OK(clone(leave_memory, bytes + sizeof bytes, CLONE_VM | CLONE_CHILD_CLEARTID | SIGCHLD, (void *)by_exec, NULL, NULL, &tid)), 0);
        CHECK_EQ(tid, 0);
    }
}

static atomic_uint owned;
static atomic_int turns;

static long owned_futex(int op, const struct timespec *deadline) { return syscall(SYS_futex, &owned, op, 0, deadline); }

static void *take_a_turn(void *cpu) {
    on_cpu((long)cpu);
    OK(owned_futex(FUTEX_LOCK_PI, NULL));
    CHECK_EQ(owned & FUTEX_TID_MASK, gettid());
    turns++;
    OK(owned_futex(FUTEX_UNLOCK_PI, NULL));
    return NULL;
}

/* An unlock can miss a waiter that is not asleep just then, so a slow machine may take some rounds. */
CASE(an_owned_futex_is_handed_to_its_waiter) {
    on_cpu(0);
    OK(owned_futex(FUTEX_LOCK_PI, NULL));
    pthread_t waiter = start_thread(take_a_turn, 1);
    for (int round = 0; !turns; round++) {
        CHECK(round < 50);
        AWAIT(owned & FUTEX_WAITERS);
        sleep_ms(10 + 10 * round);
        OK(owned_futex(FUTEX_UNLOCK_PI, NULL));
        OK(owned_futex(FUTEX_LOCK_PI, NULL));
    }
    join_thread(waiter);
}

static void *contend_impatiently(void *cpu) {
    on_cpu((long)cpu);
    for (int round = 0; round < 20;) {
        struct timespec soon;
        OK(clock_gettime(CLOCK_REALTIME, &soon));
        soon.tv_nsec = (soon.tv_nsec + 200000 * round) % 1000000000;
        if (owned_futex(FUTEX_LOCK_PI, &soon)) {
            CHECK(errno == ETIMEDOUT && (owned & FUTEX_TID_MASK) != (unsigned)gettid());
            continue;
        }
        CHECK_EQ(turns++, 0);
        usleep(300);
        turns--;
        round++;
        OK(owned_futex(FUTEX_UNLOCK_PI, NULL));
    }
    return NULL;
}

CASE(a_timeout_that_crosses_a_hand_over_loses_no_lock) {
    pthread_t threads[3];
    for (int i = 0; i < COUNT(threads); i++) threads[i] = start_thread(contend_impatiently, i);
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

static void *own_and_end(void *unused) {
    on_cpu(1);
    owned = gettid();
    AWAIT(owned & FUTEX_WAITERS);
    sleep_ms(20);
    return unused;
}

CHIP_CASE(an_owned_futex_outlives_its_owner) {
    on_cpu(0);
    start_thread(own_and_end, 0);
    AWAIT(owned);
    OK(owned_futex(FUTEX_LOCK_PI, NULL));
    CHECK_EQ(owned & ~FUTEX_WAITERS, gettid() | FUTEX_OWNER_DIED);
}

CASE(faults_and_sleeps_are_counted) {
    struct rusage usage;
    pid_t child = CHILD(1,
        memset(private_memory(64 * PAGE), 1, 64 * PAGE);
        on_cpu(2);
        for (int i = 0; i < 10; i++) sleep_ms(1);
        OK(getrusage(RUSAGE_SELF, &usage));
        CHECK(usage.ru_minflt >= 2 && usage.ru_nvcsw >= 5));
    int status;
    OK(wait4(child, &status, 0, &usage));
    CHECK(status == 0 && usage.ru_minflt >= 2 && usage.ru_nvcsw >= 5);
}

static int resident(void *p, int pages) {
    unsigned char each[pages];
    int count = 0;
    OK(mincore(p, pages * PAGE, each));
    while (pages--) count += each[pages] & 1;
    return count;
}

/* An older Linux has no such advice. */
CHIP_CASE(populating_touches_each_page) {
    int file = OK(memfd_create("short", 0));
    OK(ftruncate(file, PAGE));
    char *p = private_memory(16 * PAGE), *mapped = OK(mmap(NULL, 2 * PAGE, PROT_READ, MAP_SHARED | MAP_POPULATE, file, 0));
    on_cpu(1);
    OK(madvise(p, 16 * PAGE, MADV_POPULATE_WRITE));
    CHECK_EQ(resident(p, 16), 16);
    CHECK_EQ(resident(OK(mmap(NULL, 16 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0)), 16), 16);
    OK(madvise(mapped, PAGE, MADV_POPULATE_READ));
    CHECK_ERR(madvise(mapped, PAGE, MADV_POPULATE_WRITE), EINVAL);
    CHECK_ERR(madvise(mapped, 2 * PAGE, MADV_POPULATE_READ), EFAULT);
    OK(mprotect(p, PAGE, PROT_NONE)), OK(munmap(p + 2 * PAGE, PAGE));
    CHECK_ERR(madvise(p, PAGE, MADV_POPULATE_READ), EINVAL);
    CHECK_ERR(madvise(p + PAGE, 2 * PAGE, MADV_POPULATE_READ), ENOMEM);
}

CASE(stored_zeros_are_data) {
    enum { PAGES = 256 };
    struct stat st;
    int fd = OK(memfd_create("filled", 0));
    OK(ftruncate(fd, 2 * PAGES * PAGE));
    volatile char *p = OK(mmap(NULL, 2 * PAGES * PAGE, RW, MAP_SHARED, fd, 0));
    for (int i = 0; i < 2 * PAGES; i++) {
        if (i % PAGES == 0) on_cpu(i / PAGES);
        p[i * PAGE] = i % PAGES < 200 || i % PAGES > 203;
    }
    CHECK_EQ(lseek(fd, 0, SEEK_HOLE), 2 * PAGES * PAGE);
    OK(fstat(fd, &st));
    CHECK(st.st_blocks * 512 >= 2 * PAGES * PAGE);
}

static void *close_and_drain(void *unused) {
    long total = 0;
    on_cpu(1);
    CHECK_EQ(poll(&(struct pollfd){full_pipe[0], POLLIN, 0}, 1, -1), 1);
    OK(close(full_pipe[1]));
    for (long count; (count = OK(read(full_pipe[0], bytes, sizeof bytes)));) total += count;
    CHECK_EQ(total, 1 << 20);
    return unused;
}

CASE(a_long_write_outlives_a_close) {
    OK(pipe(full_pipe));
    pthread_t closer = start_thread(close_and_drain, 0);
    CHECK_EQ(write(full_pipe[1], private_memory(1 << 20), 1 << 20), 1 << 20);
    join_thread(closer);
}

CASE(a_long_send_outlives_a_close) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, full_pipe));
    pthread_t closer = start_thread(close_and_drain, 0);
    CHECK_EQ(send(full_pipe[1], private_memory(1 << 20), 1 << 20, 0), 1 << 20);
    join_thread(closer);
}

static int set_option(int fd, int level, int name, int value) { return setsockopt(fd, level, name, &value, sizeof value); }

CASE(options_of_sockets_are_heeded) {
    int pair[2], value, taken = 0;
    OK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair));
    OK(set_option(pair[0], SOL_SOCKET, SO_SNDBUF, 4096));
    while (taken <= 32768 && write(pair[0], bytes, 1024) > 0) taken += 1024;
    CHECK(taken > 0 && taken <= 32768);
    CHECK_EQ(poll(&(struct pollfd){pair[0], POLLOUT, 0}, 1, 0), 0);
    while (read(pair[1], bytes, sizeof bytes) > 0) {}
    CHECK_EQ(poll(&(struct pollfd){pair[0], POLLOUT, 0}, 1, 0), 1);

    int udp = OK(socket(AF_INET, SOCK_DGRAM, 0)), tcp = OK(socket(AF_INET, SOCK_STREAM, 0));
    struct sockaddr_in all = {.sin_family = AF_INET, .sin_port = htons(9), .sin_addr = {htonl(0x7fffffff)}};
    CHECK_ERR(connect(udp, (void *)&all, sizeof all), EACCES);
    OK(set_option(udp, SOL_SOCKET, SO_BROADCAST, 1));
    OK(connect(udp, (void *)&all, sizeof all));
    CHECK_ERR(set_option(tcp, IPPROTO_TCP, TCP_KEEPIDLE, 0), EINVAL);
    OK(set_option(tcp, SOL_SOCKET, SO_KEEPALIVE, 5));
    OK(getsockopt(tcp, SOL_SOCKET, SO_KEEPALIVE, &value, &(socklen_t){sizeof value}));
    CHECK_EQ(value, 1);
}

/* Older Linux differs in some of this. No SIGPIPE may come. */
CHIP_CASE(messages_to_a_peer_that_has_gone) {
    int pair[2];
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, pair));
    OK(shutdown(pair[1], SHUT_RD));
    CHECK_ERR(write(pair[0], "x", 1), EPIPE);
    OK(write(pair[1], "x", 1)), OK(close(pair[1]));
    CHECK_ERR(write(pair[0], "x", 1), ECONNREFUSED);
    CHECK_ERR(send(pair[0], "x", 1, 0), ENOTCONN);
    CHECK_ERR(read(pair[0], bytes, 1), EAGAIN);
    for (int reads_first = 0; reads_first < 2; reads_first++) {
        OK(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair));
        OK(write(pair[0], "x", 1)), OK(write(pair[1], "x", 1)), OK(close(pair[1]));
        CHECK_ERR(reads_first ? read(pair[0], bytes, 1) : write(pair[0], "x", 1), ECONNRESET);
        CHECK_ERR(send(pair[0], "x", 1, 0), EPIPE);
        CHECK_EQ(read(pair[0], bytes, 1), 1);
    }
}

CASE(an_owned_futex_outlives_an_owner_that_is_not_reaped) {
    atomic_uint *word = shared_memory(PAGE);
    pid_t owner = CHILD(1, *word = gettid(); AWAIT(*word & FUTEX_WAITERS));
    AWAIT(*word);
    long taken = syscall(SYS_futex, word, FUTEX_LOCK_PI, 0, &(struct timespec){time(NULL) + 50, 0});
    CHECK(taken == 0 ? (pid_t)(*word & FUTEX_TID_MASK) == gettid() : errno == ESRCH); /* the owner may have been quicker */
    EXITS(owner, 0);
}

enum { MANY_CHUNKS = 1 << 20 };
static char many_bytes[MANY_CHUNKS];
static int ends[2];

static void *send_file(void *file) {
    on_cpu(1);
    return (void *)sendfile(ends[0], (long)file, NULL, MANY_CHUNKS);
}

CASE(a_long_sendfile_outlives_a_close) {
    int file = OK(open("data", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(file, MANY_CHUNKS));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pthread_t sender = start_thread(send_file, file);
    CHECK_EQ(read(ends[1], many_bytes, 1), 1);
    OK(close(file)), OK(close(ends[0]));
    CHECK_EQ(recv(ends[1], many_bytes, MANY_CHUNKS, MSG_WAITALL), MANY_CHUNKS - 1);
    CHECK_EQ(join_thread(sender), MANY_CHUNKS);
}

static void *receive_all(void *unused) {
    (void)unused;
    on_cpu(1);
    return (void *)recv(ends[0], bytes, 3, MSG_WAITALL);
}

CASE(a_receive_of_all_outlives_a_close) {
    int unread;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    CHECK_EQ(write(ends[1], "a", 1), 1);
    pthread_t receiver = start_thread(receive_all, 0);
    AWAIT((OK(ioctl(ends[0], FIONREAD, &unread)), unread == 0));
    OK(close(ends[0]));
    for (int i = 0; i < 2; i++) sleep_ms(20), CHECK_EQ(send(ends[1], "b", 1, MSG_NOSIGNAL), 1);
    CHECK_EQ(join_thread(receiver), 3);
}

CHIP_CASE(revoke_ends_a_sendfile_that_has_sent_a_part) {
    int file = OK(open("data", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(file, MANY_CHUNKS));
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    pthread_t sender = start_thread(send_file, OK(cap_derive(file, cap_rights(file))));
    CHECK_EQ(read(ends[1], many_bytes, 1), 1);
    OK(cap_revoke(file));
    long sent = join_thread(sender);
    CHECK(sent > 0 && sent < MANY_CHUNKS);
    OK(close(ends[0]));
    CHECK_EQ(recv(ends[1], many_bytes, MANY_CHUNKS, MSG_WAITALL), sent - 1);
}

static void *open_through_lent(void *name) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d/fifo", lent);
    on_cpu(1);
    CHECK_ERR(openat(lent, name ?: path, O_RDONLY), EKEYREVOKED);
    return NULL;
}

static void revoke_under_open(const char *name) {
    int root = OK(open(".", O_RDONLY | O_DIRECTORY));
    lent = OK(cap_derive(root, cap_rights(root)));
    pthread_t thread = start_thread(open_through_lent, (long)name);
    sleep_ms(50);
    OK(cap_revoke(root));
    CHECK_ERR(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO); /* nobody is opening it any more */
    join_thread(thread);
}

CHIP_CASE(revoke_wakes_an_open_through_a_directory) {
    OK(mkfifo("fifo", 0600));
    revoke_under_open("fifo");
    revoke_under_open(NULL);
    block(SIGIO);
    int leased = OK(open("leased", O_RDWR | O_CREAT, 0600));
    OK(fcntl(leased, F_SETLEASE, F_WRLCK));
    revoke_under_open("leased");

    int root = OK(open(".", O_RDONLY | O_DIRECTORY)), directory = OK(cap_derive(root, cap_rights(root)));
    pid_t writer = CHILD(2, CHECK_EQ(write(OK(openat(directory, "fifo", O_WRONLY)), "x", 1), 1));
    on_cpu(1);
    CHECK_EQ(read(OK(openat(directory, "fifo", O_RDONLY)), bytes, 2), 1);
    EXITS(writer, 0);
}

CHIP_CASE(revoke_wakes_an_open_that_has_gone_on_through_another_directory) {
    OK(mkfifo("fifo", 0600));
    int roots[2], derived[2];
    for (int i = 0; i < 2; i++) on_cpu(i), roots[i] = OK(open(".", O_RDONLY)), derived[i] = OK(cap_derive(roots[i], cap_rights(roots[i])));
    sprintf(bytes, "/proc/self/fd/%d/fifo", derived[1]);
    OK(symlink(bytes, "link"));
    pid_t reader = CHILD(2, CHECK_ERR(openat(derived[0], "link", O_RDONLY), EKEYREVOKED));
    sleep_ms(500);
    OK(cap_revoke(roots[0]));
    CHECK_ERR(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
    EXITS(reader, 0);
}

/* Each of these makes the name "made" out of "spare", or out of nothing, by way of a directory. */
static int make_through(int how, int directory) {
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d/a/b/c/made", directory);
    switch (how) {
    case 0: return mkdirat(directory, "a/b/c/made", 0700);
    case 1: return openat(directory, "a/b/c/made", O_WRONLY | O_CREAT, 0600);
    case 2: return renameat(directory, "a/b/c/spare", AT_FDCWD, "a/b/c/made");
    case 3: return linkat(AT_FDCWD, "a/b/c/spare", directory, "a/b/c/made", 0);
    default: return symlink("spare", path);
    }
}

CHIP_CASE(a_call_through_a_directory_takes_effect_before_a_revoke_returns_or_never) {
    atomic_uint *calling = shared_memory(PAGE);
    const char *folders[] = {"a", "a/b", "a/b/c"};
    for (int i = 0; i < 3; i++) on_cpu(i % 2 * 2), OK(mkdir(folders[i], 0700));
    on_cpu(0);
    int root = OK(open(".", O_RDONLY | O_DIRECTORY));
    for (int round = 0; round < 40; round++) {
        int directory = OK(cap_derive(root, cap_rights(root)));
        OK(close(OK(open("a/b/c/spare", O_WRONLY | O_CREAT, 0600))));
        *calling = 0;
        pid_t maker = CHILD(1, *calling = 1; if (make_through(round % 5, directory) < 0) CHECK_EQ(errno, EKEYREVOKED));
        AWAIT(*calling);
        usleep(round / 5 * round / 5 * 50);
        OK(cap_revoke(root));
        int made = faccessat(AT_FDCWD, "a/b/c/made", F_OK, AT_SYMLINK_NOFOLLOW) == 0;
        EXITS(maker, 0);
        CHECK_EQ(remove("a/b/c/made") == 0, made);
        OK(close(directory));
    }
}

CHIP_CASE(revoke_wakes_a_connect_through_a_directory) {
    struct sockaddr_un address = {AF_UNIX, "socket"};
    int root = OK(open(".", O_RDONLY | O_DIRECTORY)), listener = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    OK(bind(listener, (void *)&address, sizeof address));
    OK(listen(listener, 0));
    OK(connect(OK(socket(AF_UNIX, SOCK_STREAM, 0)), (void *)&address, sizeof address));
    sprintf(address.sun_path, "/proc/self/fd/%d/socket", OK(cap_derive(root, cap_rights(root))));
    pid_t caller = CHILD(1, CHECK_ERR(connect(OK(socket(AF_UNIX, SOCK_STREAM, 0)), (void *)&address, sizeof address), EKEYREVOKED));
    sleep_ms(500);
    OK(cap_revoke(root));
    EXITS(caller, 0);
}

HELPER(leave) { return 0; }

static atomic_uint revoking;

static void *revoke_for_ever(void *root) {
    on_cpu(2);
    for (revoking = 1;;) OK(cap_revoke((long)root));
    return NULL;
}

/* The exec ends the thread that revokes, so it must not keep that waiting. */
CHIP_CASE(an_exec_through_a_directory_does_not_wait_for_its_own_revoker) {
    for (int round = 0; round < 4; round++) {
        pid_t child = CHILD(1, {
            int root = OK(open("/", O_RDONLY | O_DIRECTORY));
            start_thread(revoke_for_ever, root);
            AWAIT(revoking);
            for (;;) {
                int directory = OK(cap_derive(root, cap_rights(root)));
                CHECK_ERR(syscall(SYS_execveat, directory, self + 1, (char *[]){self, "leave", NULL}, NULL, 0), EKEYREVOKED);
                OK(close(directory));
            }
        });
        EXITS(child, 0);
    }
}

static void take_signal(int signal) { (void)signal; }

CASE(a_signal_does_not_cost_a_sleeper_the_futex_of_an_owner_that_has_ended) {
    atomic_uint *word = shared_memory(PAGE);
    signal(SIGCHLD, take_signal);
    pid_t owner = CHILD(1, *word = gettid(); AWAIT(*word & FUTEX_WAITERS));
    AWAIT(*word);
    CHECK_EQ(syscall(SYS_futex, word, FUTEX_LOCK_PI, 0, NULL), 0);
    CHECK_EQ(*word & ~FUTEX_WAITERS, gettid() | FUTEX_OWNER_DIED);
    EXITS(owner, 0);
}

HELPER(stay) { return pause(); }

CASE(an_owned_futex_is_given_up_at_exec) {
    atomic_uint *word = shared_memory(PAGE);
    pid_t owner = CHILD(1, *word = gettid(); AWAIT(*word & FUTEX_WAITERS); exec_helper("stay"));
    AWAIT(*word);
    long taken = syscall(SYS_futex, word, FUTEX_LOCK_PI, 0, &(struct timespec){time(NULL) + 50, 0});
    CHECK_EQ(taken, 0);
    CHECK_EQ(*word & ~FUTEX_WAITERS, gettid() | FUTEX_OWNER_DIED);
    OK(kill(owner, SIGKILL));
    DIES(owner, SIGKILL);
}

HELPER(own_futex) {
    *(atomic_uint *)OK(mmap(NULL, PAGE, RW, MAP_SHARED, OK(open("word", O_RDWR)), 0)) = gettid();
    return pause();
}

CASE(a_futex_that_is_taken_after_exec_stays_owned) {
    int file = OK(open("word", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(file, PAGE));
    atomic_uint *word = OK(mmap(NULL, PAGE, RW, MAP_SHARED, file, 0));
    pid_t owner = CHILD(1, exec_helper("own_futex"));
    AWAIT(*word);
    CHECK_ERR(syscall(SYS_futex, word, FUTEX_LOCK_PI, 0, &(struct timespec){time(NULL) + 2, 0}), ETIMEDOUT);
    OK(kill(owner, SIGKILL));
    DIES(owner, SIGKILL);
}

/* Returns an epoll that has had the first edge of a writer. */
static int edges_of(int writer) {
    struct epoll_event event = {EPOLLOUT | EPOLLET};
    int epoll = OK(epoll_create1(0));
    OK(fcntl(writer, F_SETFL, O_NONBLOCK));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, writer, &event));
    CHECK_EQ(epoll_wait(epoll, &event, 1, -1), 1);
    return epoll;
}

static void expect_an_edge_only_after_lack(int reader, int writer) {
    struct epoll_event event;
    int epoll = edges_of(writer);
    CHECK_EQ(write(writer, "x", 1), 1);
    CHECK_EQ(read(reader, bytes, 1), 1);
    CHECK_EQ(epoll_wait(epoll, &event, 1, 20), 0);
    for (int round = 0; round < 2; round++) {
        long unread = 0;
        for (long count; (count = write(writer, bytes, sizeof bytes)) > 0;) unread += count;
        while (unread > 0) unread -= OK(read(reader, bytes, sizeof bytes));
        CHECK_EQ(epoll_wait(epoll, &event, 1, -1), 1);
    }
}

CASE(room_is_an_edge_only_if_there_was_none) {
    OK(pipe(ends));
    on_cpu(1);
    expect_an_edge_only_after_lack(ends[0], ends[1]);
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = OK(socket(AF_INET, SOCK_STREAM, 0)), client = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(bind(listener, (struct sockaddr *)&address, sizeof address));
    OK(listen(listener, 1));
    OK(getsockname(listener, (struct sockaddr *)&address, &(socklen_t){sizeof address}));
    OK(connect(client, (struct sockaddr *)&address, sizeof address));
    expect_an_edge_only_after_lack(OK(accept(listener, NULL, NULL)), client);
}

CASE(bytes_are_no_edge_for_a_writer) {
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    int epoll = edges_of(ends[0]);
    CHECK_EQ(write(ends[1], "x", 1), 1);
    CHECK_EQ(epoll_wait(epoll, &(struct epoll_event){0}, 1, 20), 0);
}

CASE(a_splice_that_empties_a_socket_wakes_its_sender) {
    int through[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    OK(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &(int){4096}, sizeof(int)));
    pid_t sender = CHILD(0, CHECK_EQ(write(ends[0], bytes, sizeof bytes), sizeof bytes));
    on_cpu(1);
    OK(pipe(through));
    for (long left = sizeof bytes, count; left > 0; left -= count) {
        count = OK(splice(ends[1], NULL, through[1], NULL, sizeof bytes, 0));
        CHECK_EQ(read(through[0], bytes, sizeof bytes), count);
    }
    EXITS(sender, 0);
}

/* Takes the one event that there must be. */
static void expect_event(int watch, uint32_t mask, const char *name) {
    char events[4096] __attribute__((aligned(8)));
    struct inotify_event *event = (struct inotify_event *)events;
    long size = OK(read(watch, events, sizeof events));
    CHECK_EQ(size, sizeof *event + event->len);
    CHECK_EQ(event->mask, mask);
    CHECK_STR(event->name, name);
}

CASE(a_chown_to_nobody_is_told_only_if_the_mode_changes) {
    int fd = OK(open("data", O_RDWR | O_CREAT, 0600)), watch = OK(inotify_init1(IN_NONBLOCK));
    OK(inotify_add_watch(watch, ".", IN_ATTRIB));
    on_cpu(1);
    OK(chown("data", -1, -1)), OK(fchown(fd, -1, -1));
    CHECK_ERR(read(watch, bytes, sizeof bytes), EAGAIN);
    OK(chown("data", getuid(), -1));
    expect_event(watch, IN_ATTRIB, "data");
    for (int by_name = 0; by_name < 2; by_name++) {
        OK(fchmod(fd, 04700));
        expect_event(watch, IN_ATTRIB, "data");
        OK(by_name ? chown("data", -1, -1) : fchown(fd, -1, -1));
        expect_event(watch, IN_ATTRIB, "data");
    }
}

/* What Linux tells of it depends on its version and on the file system. */
CHIP_CASE(a_file_with_no_name_is_told_of_by_its_number) {
    int watch = OK(inotify_init1(IN_NONBLOCK)), of_named = OK(inotify_init1(IN_NONBLOCK));
    OK(inotify_add_watch(watch, ".", IN_ALL_EVENTS));
    OK(inotify_add_watch(of_named, ".", IN_OPEN | IN_MODIFY | IN_CLOSE | IN_EXCL_UNLINK));
    on_cpu(1);
    struct stat st;
    char name[32], path[32];
    int fd = OK(open(".", O_TMPFILE | O_RDWR, 0600));
    OK(fstat(fd, &st));
    sprintf(name, "#%lu", st.st_ino), sprintf(path, "/proc/self/fd/%d", fd);
    expect_event(watch, IN_OPEN, name);
    bytes[OK(readlink(path, bytes, PATH_MAX))] = 0;
    CHECK_STR(strrchr(bytes, '/') + 1 + strlen(name), " (deleted)");
    CHECK_EQ(write(fd, "x", 1), 1);
    expect_event(watch, IN_MODIFY, name);
    OK(linkat(AT_FDCWD, path, AT_FDCWD, "named", AT_SYMLINK_FOLLOW));
    expect_event(watch, IN_CREATE, "named");
    OK(close(fd));
    expect_event(watch, IN_CLOSE_WRITE, name);
    CHECK_ERR(read(of_named, bytes, sizeof bytes), EAGAIN);
}

static long faults(void) {
    struct rusage usage;
    return OK(getrusage(RUSAGE_SELF, &usage)), usage.ru_minflt;
}

/* Linux may count one fault for a huge page. */
CHIP_CASE(each_new_page_is_a_fault) {
    enum { PAGES = 1600, FEW = 100, SLACK = 600 };
    char *many = private_memory(PAGES * PAGE), *few = private_memory(FEW * PAGE);
    long before = faults();
    for (int i = 0; i < PAGES; i++) many[i * PAGE] = 1;
    CHECK(faults() - before >= PAGES && faults() - before < PAGES + SLACK);
    OK(munmap(many, PAGES * PAGE));
    before = faults();
    CHECK_EQ(read(OK(open("/dev/zero", O_RDONLY)), few, FEW * PAGE), FEW * PAGE);
    CHECK(faults() - before >= FEW);
}

static pthread_barrier_t together;

static void *map_the_last(void *cpu) {
    on_cpu((long)cpu);
    pthread_barrier_wait(&together), pthread_barrier_wait(&together);
    return (void *)(long)(mmap(NULL, 600L << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
}

CHIP_CASE(only_one_thread_gets_the_last_of_a_limit) {
    pthread_barrier_init(&together, NULL, 3);
    pthread_t first = start_thread(map_the_last, 1), second = start_thread(map_the_last, 2);
    pthread_barrier_wait(&together);
    OK(setrlimit(RLIMIT_AS, &(struct rlimit){1L << 30, 1L << 30}));
    pthread_barrier_wait(&together);
    CHECK_EQ(join_thread(first) + join_thread(second), 1);
}

static int udp_at(struct sockaddr_in *at) {
    socklen_t size = sizeof *at;
    int fd = OK(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    OK(setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int)));
    OK(bind(fd, (struct sockaddr *)at, size));
    OK(getsockname(fd, (struct sockaddr *)at, &size));
    return fd;
}

static void expect_datagram(int sender, struct sockaddr_in *to, int receiver) {
    CHECK_EQ(sendto(sender, "x", 1, 0, (struct sockaddr *)to, sizeof *to), 1);
    CHECK_EQ(poll(&(struct pollfd){receiver, POLLIN, 0}, 1, 60000), 1);
    CHECK_EQ(recv(receiver, bytes, 2, 0), 1);
}

CASE(a_connected_socket_takes_only_its_peers_datagrams) {
    struct sockaddr_in port = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}}, known = port, unknown = port;
    int peer = udp_at(&known), stranger = udp_at(&unknown), first = udp_at(&port);
    on_cpu(1);
    int connected = udp_at(&port);
    OK(connect(connected, (struct sockaddr *)&known, sizeof known));
    expect_datagram(stranger, &port, first);
    on_cpu(0);
    int last = udp_at(&port);
    expect_datagram(peer, &port, connected);
    expect_datagram(stranger, &port, last);
}

CASE(a_shared_mapping_of_a_file_may_be_larger_than_the_memory) {
    int fd = OK(open("sparse", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(fd, PAGE));
    char *p = mmap(NULL, 100L << 30, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    CHECK(p != MAP_FAILED);
    *p = 'x';
    CHECK_EQ(read(fd, bytes, 1), 1);
    CHECK_EQ(bytes[0], 'x');
}

CASE(a_directory_that_is_open_outlives_its_name) {
    for (int cpu = 0; cpu < 2; cpu++) {
        struct stat st;
        on_cpu(0);
        OK(mkdir("listed", 0700)), OK(mkdir("named", 0710));
        on_cpu(cpu);
        int listed = OK(open("listed", O_RDONLY)), named = OK(open("named", O_PATH));
        OK(rmdir("listed")), OK(rmdir("named"));
        OK(fstat(named, &st));
        CHECK_EQ(st.st_mode, S_IFDIR | 0710);
        OK(fchmod(listed, 0750));
        OK(fstat(listed, &st));
        CHECK_EQ(st.st_mode, S_IFDIR | 0750);
        CHECK_ERR(openat(listed, "new", O_CREAT | O_WRONLY, 0600), ENOENT);
        CHECK_ERR(mkdirat(named, "new", 0700), ENOENT);
        OK(close(listed)), OK(close(named));
    }
}

/* The reader begins after the first message has timed out, and before a second would. */
CASE(a_batch_ends_at_a_message_that_is_cut_short) {
    enum { MUCH = 1 << 20 };
    int ends[2];
    char *much = private_memory(MUCH);
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    struct iovec x[] = {{"x", 1}, {"", 0}};
    struct mmsghdr batch[] = {{{.msg_iov = x, .msg_iovlen = 2}, 0}, {{.msg_iov = &(struct iovec){much, MUCH}, .msg_iovlen = 1}, 0}, {{.msg_iov = x, .msg_iovlen = 1}, 0}};
    OK(setsockopt(ends[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){0, 400000}, sizeof(struct timeval)));
    pid_t reader = CHILD(0, OK(close(ends[0])); sleep_ms(600); while (read(ends[1], much, MUCH) > 0) {});
    int sent = OK(sendmmsg(ends[0], batch, 3, 0));
    CHECK_EQ(sent, batch[1].msg_len < MUCH ? 2 : 3);
    OK(close(ends[0]));
    EXITS(reader, 0);
}

/* before_a_fault gives memory whose first so many bytes are good. It is new and shared, so a kernel has to fetch it. */
static char *before_a_fault(int good) {
    char *pages = shared_memory(2 * PAGE);
    OK(mprotect(pages + PAGE, PAGE, PROT_NONE));
    return pages + PAGE - good;
}

static void send_each(int fd, const char *letters) {
    for (; *letters; letters++) CHECK_EQ(send(fd, letters, 1, 0), 1);
}

CASE(a_bad_buffer_costs_a_batch_one_datagram) {
    for (int bad = 0; bad < 3; bad++) {
        int ends[2];
        char *got = before_a_fault(5);
        struct iovec buffers[5];
        struct mmsghdr batch[5];
        on_cpu(0);
        OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
        send_each(ends[0], "abcde");
        on_cpu(bad);
        for (int i = 0; i < 5; i++) {
            buffers[i] = (struct iovec){got + (i == bad ? 5 : i), 1};
            batch[i] = (struct mmsghdr){{.msg_iov = buffers + i, .msg_iovlen = 1}, 0};
        }
        if (bad) CHECK_EQ(recvmmsg(ends[1], batch, 5, 0, NULL), bad);
        CHECK_ERR(recvmmsg(ends[1], batch, 5, 0, NULL), EFAULT); /* after a count, it has been kept for this call */
        buffers[bad].iov_base = got + bad;
        CHECK_EQ(recvmmsg(ends[1], batch, 5, 0, NULL), 4 - bad);
        CHECK_EQ(memcmp(got, "abcde" + bad + 1, 4 - bad), 0);
    }
}

CASE(a_batch_ends_at_a_length_that_cannot_be_stored) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
    char *pages = shared_memory(2 * PAGE);
    struct mmsghdr *batch = (struct mmsghdr *)(pages + PAGE) - 1;
    struct iovec buffer = {bytes, 1};
    for (int i = 0; i < 3; i++) batch[i] = (struct mmsghdr){{.msg_iov = &buffer, .msg_iovlen = 1}, 0};
    OK(mprotect(pages + PAGE, PAGE, PROT_READ));
    on_cpu(1);
    CHECK_EQ(sendmmsg(ends[0], batch, 3, 0), 1);
    for (int i = 0; i < 2; i++) CHECK_EQ(recv(ends[1], bytes, 1, 0), 1);
    CHECK_ERR(recv(ends[1], bytes, 1, 0), EAGAIN);
}

CASE(a_part_of_a_buffer_is_no_datagram) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, ends));
    char *half = before_a_fault(2);
    CHECK_ERR(write(ends[0], half, 4), EFAULT);
    CHECK_ERR(read(ends[1], bytes, 4), EAGAIN);
    CHECK_EQ(write(ends[0], "abcd", 4), 4);
    CHECK_EQ(write(ends[0], "ef", 2), 2);
    CHECK_ERR(read(ends[1], half, 4), EFAULT);
    CHECK_EQ(read(ends[1], half, 4), 2);
}

CASE(a_bad_buffer_loses_no_event_and_no_name) {
    int epoll = OK(epoll_create1(0)), ends[2], watch = OK(inotify_init1(IN_NONBLOCK)), dir = OK(open(".", O_RDONLY));
    struct epoll_event *one = (struct epoll_event *)before_a_fault(sizeof *one), all[4];
    char *none = before_a_fault(0), names[256];
    OK(pipe(ends));
    for (int i = 0; i < 3; i++) OK(epoll_ctl(epoll, EPOLL_CTL_ADD, OK(dup(ends[1])), &(struct epoll_event){.events = EPOLLOUT | EPOLLONESHOT}));
    OK(inotify_add_watch(watch, ".", IN_CREATE));
    OK(mkdir("a", 0700)), OK(mkdir("b", 0700));
    on_cpu(1);
    CHECK_ERR(epoll_wait(epoll, one + 1, 4, 0), EFAULT);
    CHECK_EQ(epoll_wait(epoll, one, 4, 0), 1);
    CHECK_EQ(epoll_wait(epoll, all, 4, 0), 2);
    CHECK_EQ(epoll_wait(epoll, one + 1, 4, 0), 0);
    CHECK_ERR(syscall(SYS_getdents64, dir, none, PAGE), EFAULT);
    CHECK_EQ(syscall(SYS_getdents64, dir, none - 24, PAGE), 24);
    CHECK_EQ(syscall(SYS_getdents64, dir, names, sizeof names), 3 * 24);
    CHECK_ERR(read(watch, none, PAGE), EFAULT);
    CHECK_EQ(read(watch, names, sizeof names), 2 * sizeof(struct inotify_event));
    CHECK_EQ(syscall(SYS_getrandom, none - 64, 128, 0), 64);
}

CASE(a_bad_buffer_leaves_no_descriptor_behind) {
    struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof at;
    int server = OK(socket(AF_INET, SOCK_STREAM, 0)), client = OK(socket(AF_INET, SOCK_STREAM, 0)), ends[2];
    OK(bind(server, (struct sockaddr *)&at, size)), OK(getsockname(server, (struct sockaddr *)&at, &size)), OK(listen(server, 1));
    OK(connect(client, (struct sockaddr *)&at, size));
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
    struct { struct cmsghdr header; int fd; } right = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}, server};
    struct msghdr message = {.msg_iov = &(struct iovec){bytes, 1}, .msg_iovlen = 1, .msg_control = &right, .msg_controllen = sizeof right};
    CHECK_EQ(sendmsg(ends[0], &message, 0), 1);
    on_cpu(1);
    CHECK_ERR(accept(server, message.msg_control = before_a_fault(0), &size), EFAULT);
    CHECK_EQ(recvmsg(ends[1], &message, 0), 1);
    CHECK_EQ(message.msg_flags, MSG_CTRUNC);
    CHECK_EQ(dup(server), ends[1] + 1);
}

static int tcp_socket(int flags) { return OK(socket(AF_INET, SOCK_STREAM | flags, 0)); }

/* tcp_port gives a socket that is bound, and its address. */
static int tcp_port(struct sockaddr *at) {
    int fd = tcp_socket(0);
    *(struct sockaddr_in *)at = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    OK(bind(fd, at, sizeof *at)), OK(getsockname(fd, at, &(socklen_t){sizeof *at}));
    return fd;
}

static int await_events(int fd, short events) {
    struct pollfd p = {fd, events, 0};
    OK(poll(&p, 1, -1));
    return p.revents;
}

CASE(a_connect_that_may_not_block_is_refused_later) {
    struct sockaddr at;
    int server = tcp_port(&at), count;
    on_cpu(1);
    int client = tcp_socket(SOCK_NONBLOCK);
    CHECK_ERR(connect(client, &at, sizeof at), EINPROGRESS);
    CHECK_EQ(await_events(client, POLLIN | POLLOUT), POLLIN | POLLOUT | POLLERR | POLLHUP);
    CHECK_ERR(connect(client, &at, sizeof at), ECONNREFUSED);
    OK(listen(server, 1));
    CHECK_ERR(ioctl(server, FIONREAD, &count), EINVAL);
    CHECK_ERR(connect(server, &at, sizeof at), EISCONN);
    CHECK_ERR(connect(client, &at, sizeof at), EINPROGRESS);
    CHECK_EQ(await_events(client, POLLIN | POLLOUT), POLLOUT);
    OK(connect(OK(accept(server, NULL, NULL)), &(struct sockaddr){.sa_family = AF_UNSPEC}, sizeof at));
    await_events(client, 0);
    CHECK_ERR(connect(client, &at, sizeof at), ECONNRESET);
}

/* No connect has told of the failure when the socket is shut down. */
CASE(a_tcp_socket_that_has_failed_and_been_shut_down_must_be_dissolved) {
    for (int reset = 0; reset < 2; reset++) {
        struct sockaddr at, nowhere = {.sa_family = AF_UNSPEC};
        int server = tcp_port(&at), client = tcp_socket(SOCK_NONBLOCK);
        if (reset) OK(listen(server, 1));
        CHECK_ERR(connect(client, &at, sizeof at), EINPROGRESS);
        if (reset) await_events(server, POLLIN), OK(connect(OK(accept(server, NULL, NULL)), &nowhere, sizeof nowhere));
        await_events(client, 0);
        CHECK_ERR(shutdown(client, SHUT_RD), ENOTCONN);
        OK(listen(server, 1));
        for (int again = 0; again < 2; again++) {
            CHECK_ERR(connect(client, &at, sizeof at), EINVAL);
            CHECK_ERR(listen(client, 1), EINVAL);
        }
        OK(connect(client, &nowhere, sizeof nowhere));
        CHECK_ERR(connect(client, &at, sizeof at), EINPROGRESS);
        CHECK_EQ(await_events(client, POLLOUT), POLLOUT);
    }
}

CASE(a_tcp_socket_keeps_an_early_shutdown_and_shows_its_last_port) {
    struct sockaddr at, own[2];
    int server = tcp_port(&at), client = tcp_socket(0);
    OK(listen(server, 1));
    CHECK_ERR(shutdown(client, SHUT_WR), ENOTCONN);
    OK(connect(client, &at, sizeof at));
    CHECK_ERR(send(client, "x", 1, MSG_NOSIGNAL), EPIPE);
    int accepted = OK(accept(server, NULL, NULL));
    OK(shutdown(accepted, SHUT_WR));
    CHECK_EQ(recv(client, bytes, 1, 0), 0);
    OK(getsockname(client, own, &(socklen_t){sizeof at}));
    OK(shutdown(client, SHUT_WR));
    CHECK_EQ(recv(accepted, bytes, 1, 0), 0);
    OK(connect(client, &(struct sockaddr){.sa_family = AF_UNSPEC}, sizeof at));
    OK(getsockname(client, own + 1, &(socklen_t){sizeof at}));
    CHECK_EQ(memcmp(own[0].sa_data, own[1].sa_data, sizeof(in_port_t)), 0);
}

/* doomed_client gives a connection that its peer resets soon after the first byte. */
static int doomed_client(pid_t *peer) {
    struct sockaddr at;
    int server = tcp_port(&at), client = tcp_socket(0);
    OK(listen(server, 1));
    *peer = CHILD(1, await_events(OK(accept(server, NULL, NULL)), POLLIN); sleep_ms(50));
    OK(connect(client, &at, sizeof at));
    return client;
}

CASE(splice_tells_of_a_reset) {
    pid_t peer;
    int client = doomed_client(&peer), ends[2];
    OK(pipe(ends));
    CHECK_EQ(write(client, "x", 1), 1), CHECK_EQ(write(ends[1], "y", 1), 1);
    await_events(client, 0);
    CHECK_ERR(splice(ends[0], NULL, client, NULL, 1, 0), ECONNRESET);
    EXITS(peer, 0);
}

/* On Linux it depends on where the call was waiting. */
CHIP_CASE(a_reset_outlasts_the_sendfile_that_it_cuts_short) {
    pid_t peer;
    int client = doomed_client(&peer), file = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(file, 64 << 20));
    int received, piece = 256 << 10; /* the buffers take just one piece of the call, so the next waits with nothing sent */
    OK(getsockopt(client, SOL_SOCKET, SO_RCVBUF, &received, &(socklen_t){sizeof received}));
    OK(setsockopt(client, SOL_SOCKET, SO_SNDBUF, &(int){(piece - received) / 2}, sizeof(int)));
    CHECK_EQ(sendfile(client, file, NULL, 64 << 20), piece);
    CHECK_ERR(sendfile(client, file, NULL, 1), ECONNRESET);
    EXITS(peer, 0);
}

/* A small process moves whole, and a large one leaves its pages to be fetched. */
CASE(a_store_to_an_inherited_page_is_a_fault_on_any_cpu) {
    for (long pages = 32; pages <= 2048; pages *= 64) {
        on_cpu(0);
        volatile char *memory = private_memory(pages * PAGE);
        madvise((char *)memory, pages * PAGE, MADV_NOHUGEPAGE);
        memset((char *)memory, 1, pages * PAGE);
        for (int reads = 0; reads < 2; reads++) EXITS(CHILD(1, {
            struct rusage before, after;
            for (long i = 0; reads && i < pages; i++) CHECK_EQ(memory[i * PAGE], 1);
            OK(getrusage(RUSAGE_SELF, &before));
            for (long i = 0; i < pages; i++) memory[i * PAGE] = 2;
            OK(getrusage(RUSAGE_SELF, &after));
            CHECK(after.ru_minflt - before.ru_minflt >= pages && after.ru_minflt - before.ru_minflt < pages + 32);
        }), 0);
    }
}

struct shown { int terminal, foreground; long faults, child_faults; };

static struct shown own_stat(void) {
    struct shown s;
    FILE *file = fopen("/proc/self/stat", "r");
    CHECK_EQ(fscanf(file, "%*d %*s %*s %*d %*d %*d %d %d %*u %ld %ld", &s.terminal, &s.foreground, &s.faults, &s.child_faults), 4);
    fclose(file);
    return s;
}

CASE(proc_shows_the_terminal_and_the_faults) {
    int master = OK(posix_openpt(O_RDWR | O_NOCTTY));
    OK(unlockpt(master));
    EXITS(CHILD(1, {
        struct stat st;
        OK(setsid());
        CHECK(own_stat().terminal == 0 && own_stat().foreground == -1);
        OK(fstat(OK(open(ptsname(master), O_RDWR)), &st));
        CHECK(own_stat().terminal == (int)st.st_rdev && own_stat().foreground == getpid());
        memset(private_memory(16 * PAGE), 1, 16 * PAGE);
        CHECK(own_stat().faults >= 16);
    }), 0);
    CHECK(own_stat().child_faults >= 16);
}

/* Others on the host would change Linux's figures. glibc's count of free pages is from a buffer on its own stack. */
CHIP_CASE(sysinfo_counts_what_has_just_happened) {
    enum { CHILDREN = 4, PAGES = 1024 };
    pid_t children[CHILDREN];
    on_cpu(0);
    for (int i = 0; i < CHILDREN; i++) {
        struct sysinfo before, after;
        OK(sysinfo(&before));
        long free_pages = get_avphys_pages();
        children[i] = CHILD(1, memset(private_memory(PAGES * PAGE), 1, PAGES * PAGE); raise(SIGSTOP));
        OK(waitpid(children[i], NULL, WUNTRACED));
        CHECK(get_avphys_pages() <= free_pages - PAGES / 2);
        OK(sysinfo(&after));
        CHECK_EQ(after.procs, before.procs + 1);
        CHECK_EQ(get_phys_pages(), after.totalram / PAGE);
    }
    for (int i = 0; i < CHILDREN; i++) kill(children[i], SIGKILL), wait_status(children[i]);
}

CASE(a_working_directory_outlives_its_name_and_knows_its_parents) {
    struct stat top, st;
    char link[PATH_MAX] = "";
    int start = OK(open(".", O_PATH));
    OK(fstat(start, &top));
    on_cpu(0), OK(mkdir("outer", 0710));
    on_cpu(1), OK(mkdir("outer/inner", 0700));
    on_cpu(2), OK(chdir("outer/inner"));
    int ends[2];
    OK(pipe(ends));
    pid_t child = CHILD(3, {
        CHECK_EQ(read(ends[0], bytes, 1), 1);
        OK(chmod(".", 0750)), OK(stat(".", &st));
        CHECK(st.st_mode == (S_IFDIR | 0750) && st.st_mtime > 0);
        OK(stat("..", &st));
        CHECK_EQ(st.st_mode, S_IFDIR | 0710);
        CHECK_ERR(syscall(SYS_getcwd, link, sizeof link), ENOENT);
        CHECK_ERR(mkdir("../new", 0700), ENOENT);
        OK(readlink("/proc/self/cwd", link, sizeof link));
        CHECK_STR(strstr(link, "/outer/"), "/outer/inner (deleted)");
        OK(chdir("..")), OK(chdir("..")), OK(stat(".", &st));
        CHECK_EQ(st.st_ino, top.st_ino);
    });
    OK(fchdir(start)), OK(rmdir("outer/inner")), OK(rmdir("outer"));
    CHECK_EQ(write(ends[1], "x", 1), 1);
    EXITS(child, 0);
}

CASE(a_removed_directory_is_gone_when_the_last_process_leaves_it) {
    struct inotify_event event;
    int watch = OK(inotify_init1(IN_NONBLOCK));
    OK(mkdir("old", 0700)), OK(mkdir("new", 0700));
    OK(inotify_add_watch(watch, "old", IN_DELETE_SELF));
    EXITS(CHILD(1, OK(chdir("old")); OK(rename("../new", "../old")); OK(access("../old", F_OK)); CHECK_ERR(read(watch, &event, sizeof event), EAGAIN)), 0);
    CHECK_EQ(read(watch, &event, sizeof event), sizeof event);
    CHECK_EQ(event.mask, IN_DELETE_SELF);
}

/* A host may allow no devices in this folder. */
CHIP_CASE(a_device_that_is_open_outlives_its_name) {
    struct stat null, st;
    OK(stat("/dev/null", &null)), OK(mknod("null", S_IFCHR | 0600, null.st_rdev));
    on_cpu(1);
    int fd = OK(open("null", O_WRONLY));
    OK(unlink("null")), OK(fchmod(fd, 0640)), OK(fstat(fd, &st));
    CHECK(st.st_mode == (S_IFCHR | 0640) && st.st_rdev == null.st_rdev && st.st_nlink == 0);
}

static volatile int wants_count;
static void change_mind(int signal) { wants_count = !wants_count; }

__attribute__((noinline)) static int count_if_wanted(void) {
    struct sysinfo info;
    sysinfo(&info);
    return wants_count ? info.procs : -1;
}

/* Whether the count is read is not yet decided when the call is made. */
CHIP_CASE(sysinfo_is_right_for_a_caller_that_changes_its_mind) {
    on_cpu(0);
    pid_t children[2];
    for (int i = 0; i < COUNT(children); i++) children[i] = CHILD(1, raise(SIGSTOP)), OK(waitpid(children[i], NULL, WUNTRACED));
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = change_mind, .sa_flags = SA_RESTART}, NULL));
    for (int round = 0; round < 40; round++) {
        int count;
        wants_count = 0;
        OK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 500}, NULL));
        while ((count = count_if_wanted()) < 0) {}
        CHECK(count > COUNT(children));
    }
    for (int i = 0; i < COUNT(children); i++) kill(children[i], SIGKILL), wait_status(children[i]);
}

static void *leave_when_told(void *from) {
    on_cpu(1);
    for (char byte; read((long)from, &byte, 1) == 1;) OK(chdir("/"));
    return NULL;
}

/* Each lookup begins in the one directory or in the other, though the first ceases to exist when it is left. */
CASE(a_lookup_outlasts_the_removed_directory_that_it_began_in) {
    int top = OK(open(".", O_RDONLY)), told[2];
    struct stat root, st;
    OK(pipe(told)), OK(stat("/", &root));
    pthread_t thread = start_thread(leave_when_told, told[0]);
    for (int round = 0; round < 40; round++) {
        on_cpu(2), OK(mkdirat(top, "gone", 0700));
        on_cpu(0), OK(fchdir(top)), OK(chdir("gone")), OK(unlinkat(top, "gone", AT_REMOVEDIR));
        CHECK_EQ(write(told[1], "x", 1), 1);
        do {
            OK(stat(round % 2 ? "." : "..", &st));
            CHECK(st.st_nlink > 0 || st.st_mode == (S_IFDIR | 0700));
        } while (st.st_ino != root.st_ino || st.st_dev != root.st_dev);
    }
    close(told[1]), join_thread(thread);
}

static void *unroot_when_told(void *from) {
    on_cpu(0);
    for (char byte; read((long)from, &byte, 1) == 1;) OK(chroot("."));
    return NULL;
}

ROOT_CASE(a_lookup_outlasts_the_removed_root_that_it_began_in) {
    int top = OK(open(".", O_RDONLY)), told[2];
    struct stat root, st;
    OK(pipe(told)), OK(stat("/", &root));
    int true_root = OK(open("/", O_RDONLY));
    pthread_t thread = start_thread(unroot_when_told, told[0]);
    for (int round = 0; round < 40; round++) {
        on_cpu(2), OK(mkdirat(top, "gone", 0700));
        on_cpu(0), OK(fchdir(top)), OK(chroot("gone")), OK(fchdir(true_root)), OK(unlinkat(top, "gone", AT_REMOVEDIR));
        on_cpu(1), OK(access("/", F_OK));
        CHECK_EQ(write(told[1], "x", 1), 1);
        do {
            OK(stat("/", &st));
            CHECK(st.st_nlink > 0 || st.st_mode == (S_IFDIR | 0700));
        } while (st.st_ino != root.st_ino || st.st_dev != root.st_dev);
    }
    close(told[1]), join_thread(thread);
}
