/* Calls that must refuse before they do anything, stop where Linux does, or leave nothing to come later. */
#include "check.h"

#include "../rookery.h"

#include <sys/ioctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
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
