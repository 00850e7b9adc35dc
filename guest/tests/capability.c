/* Capabilities, as ../rookery.h describes them, with their holders on different CPUs. */
#include "check.h"

#include "../rookery.h"

#include <poll.h>
#include <pty.h>
#include <setjmp.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/socket.h>

enum { ALL = CAP_READ | CAP_WRITE | CAP_MAP | CAP_DERIVE };

static int new_root(void) {
    int fd = OK(memfd_create("object", 0));
    CHECK_EQ(pwrite(fd, "abcdef", 6, 0), 6);
    return fd;
}

static long use(int fd) { return pread(fd, &(char){0}, 1, 0); }

static volatile char *map(int fd, int flags) { return OK(mmap(NULL, PAGE, PROT_READ, flags, fd, 0)); }

static __thread sigjmp_buf recovery;
static void recover(int signal) { siglongjmp(recovery, signal); }

static int faults(volatile char *address) {
    signal(SIGSEGV, recover);
    if (sigsetjmp(recovery, 1)) return 1;
    (void)*address;
    return 0;
}

CHIP_CASE(rights_of_roots) {
    int ends[2];
    OK(pipe(ends));
    CHECK_EQ(cap_rights(new_root()), ALL);
    CHECK_EQ(cap_rights(OK(open(self, O_RDONLY))), CAP_READ | CAP_MAP | CAP_DERIVE);
    CHECK_EQ(cap_rights(OK(open(".", O_RDONLY))), CAP_READ | CAP_DERIVE);
    CHECK_EQ(cap_rights(ends[0]), CAP_READ | CAP_DERIVE);
    CHECK_EQ(cap_rights(ends[1]), CAP_WRITE | CAP_DERIVE);
}

CHIP_CASE(bad_arguments) {
    int root = new_root(), reader = OK(cap_derive(root, CAP_READ | CAP_DERIVE)), leaf = OK(cap_derive(reader, CAP_READ));
    CHECK_ERR(cap_derive(root, 16), EINVAL);
    CHECK_ERR(cap_derive(reader, CAP_WRITE), EPERM);
    CHECK_ERR(cap_derive(leaf, CAP_READ), EPERM);
    CHECK_ERR(cap_derive(99, CAP_READ), EBADF);
    CHECK_ERR(cap_revoke(-1), EBADF);
    CHECK_ERR(cap_rights(99), EBADF);
}

CHIP_CASE(rights_are_enforced) {
    int root = new_root(), reader = OK(cap_derive(root, CAP_READ)), mapper = OK(cap_derive(root, CAP_READ | CAP_MAP));
    on_cpu(1);
    CHECK_ERR(write(reader, "x", 1), EBADF);
    CHECK(ftruncate(reader, 0) == -1);
    CHECK_ERR(use(OK(cap_derive(root, CAP_WRITE))), EBADF);
    CHECK_ERR(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, reader, 0), EACCES);
    CHECK_ERR(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, mapper, 0), EACCES);
    CHECK_ERR(mprotect((void *)map(mapper, MAP_SHARED), PAGE, PROT_WRITE), EACCES);
}

CHIP_CASE(a_child_has_its_own_offset) {
    char byte;
    int root = new_root(), child = OK(cap_derive(root, ALL));
    OK(lseek(root, 3, SEEK_SET));
    CHECK(read(child, &byte, 1) == 1 && byte == 'a');
    CHECK(read(root, &byte, 1) == 1 && byte == 'd');
}

CHIP_CASE(revoke_destroys_descendants_and_nothing_else) {
    struct stat st;
    int root = new_root(), sibling = OK(cap_derive(root, ALL)), parent = OK(cap_derive(root, ALL));
    int child = OK(cap_derive(parent, ALL)), twin = OK(dup(child)), grandchild = OK(cap_derive(child, ALL));
    int nephew = OK(cap_derive(sibling, ALL));
    EXITS(CHILD(1, OK(cap_revoke(parent))), 0);
    CHECK(use(root) == 1 && use(parent) == 1 && use(sibling) == 1 && use(nephew) == 1);
    CHECK_ERR(use(twin), EKEYREVOKED);
    CHECK_ERR(use(grandchild), EKEYREVOKED);
    on_cpu(2);
    CHECK_ERR(write(child, "x", 1), EKEYREVOKED);
    CHECK_ERR(lseek(child, 0, SEEK_SET), EKEYREVOKED);
    CHECK_ERR(fstat(child, &st), EKEYREVOKED);
    CHECK_ERR(dup(child), EKEYREVOKED);
    CHECK_ERR(fcntl(child, F_GETFD), EKEYREVOKED);
    CHECK_ERR(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, child, 0), EKEYREVOKED);
    CHECK_ERR(cap_derive(child, 0), EKEYREVOKED);
    CHECK_ERR(cap_revoke(child), EKEYREVOKED);
    CHECK_ERR(cap_rights(child), EKEYREVOKED);
    OK(close(child));
    CHECK_EQ(use(OK(cap_derive(parent, ALL))), 1);
}

CHIP_CASE(closing_hands_children_to_the_parent) {
    int root = new_root(), middle = OK(cap_derive(root, ALL)), sibling = OK(cap_derive(root, ALL));
    int leaf = OK(cap_derive(middle, ALL));
    OK(close(middle));
    OK(cap_revoke(sibling));
    CHECK_EQ(use(leaf), 1);
    OK(cap_revoke(root));
    CHECK_ERR(use(leaf), EKEYREVOKED);
}

CHIP_CASE(a_child_keeps_its_object_open_until_it_is_revoked) {
    char byte;
    int ends[2];
    OK(pipe2(ends, O_NONBLOCK));
    int parent = OK(cap_derive(ends[1], CAP_WRITE | CAP_DERIVE)), child = OK(cap_derive(parent, CAP_WRITE));
    OK(close(ends[1]));
    CHECK(write(child, "x", 1) == 1 && read(ends[0], &byte, 1) == 1);
    OK(cap_revoke(parent));
    CHECK_ERR(read(ends[0], &byte, 1), EAGAIN);
    OK(close(parent));
    CHECK_EQ(read(ends[0], &byte, 1), 0);
}

CHIP_CASE(revoke_reaches_mappings) {
    int root = new_root(), child = OK(cap_derive(root, ALL));
    volatile char *shared = map(child, MAP_SHARED), *private = map(child, MAP_PRIVATE), *own = map(root, MAP_SHARED);
    OK(close(child));
    for (int cpu = 0; cpu < 3; cpu++) {
        on_cpu(cpu);
        CHECK(*shared == 'a' && *private == 'a');
    }
    OK(cap_revoke(root));
    for (int cpu = 0; cpu < 4; cpu++) {
        on_cpu(cpu);
        CHECK(faults(shared) && faults(private) && *own == 'a');
    }
    DIES(CHILD(1, signal(SIGSEGV, SIG_DFL); (void)*shared), SIGSEGV);
    CHECK_ERR(write(root, (char *)shared, 1), EFAULT);
    OK(munmap((void *)shared, PAGE));
}

CHIP_CASE(revoke_reaches_a_mapping_of_a_file_that_never_changes) {
    int root = OK(open(self, O_RDONLY));
    volatile char *text = map(OK(cap_derive(root, CAP_READ | CAP_MAP)), MAP_PRIVATE);
    CHECK_EQ(text[1], 'E');
    EXITS(CHILD(1, OK(cap_revoke(root))), 0);
    CHECK(faults(text));
}

CHIP_CASE(revoke_wakes_blocked_calls) {
    int ends[2];
    struct epoll_event event = {.events = EPOLLIN};
    OK(pipe(ends));
    int child = OK(cap_derive(ends[0], CAP_READ)), epoll = OK(epoll_create1(0));
    OK(epoll_ctl(epoll, EPOLL_CTL_ADD, child, &event));
    pid_t waiters[] = {
        CHILD(0, CHECK_ERR(read(child, &(char){0}, 1), EKEYREVOKED)),
        CHILD(1, CHECK_ERR(read(child, &(char){0}, 1), EKEYREVOKED)),
        CHILD(2, CHECK_ERR(poll(&(struct pollfd){child, POLLIN, 0}, 1, -1), EKEYREVOKED)),
        CHILD(3, CHECK(epoll_wait(epoll, &event, 1, -1) == 1 && event.events & EPOLLERR)),
    };
    sleep_ms(50);
    OK(cap_revoke(ends[0]));
    CHECK_EQ(write(ends[1], "x", 1), 1);
    for (int i = 0; i < COUNT(waiters); i++) EXITS(waiters[i], 0);
    CHECK_EQ(read(ends[0], &(char){0}, 1), 1);
}

/* pass sends a descriptor over a socket, or with -1 receives one. */
static int pass(int socket, int fd) {
    union { struct cmsghdr header; char room[CMSG_SPACE(sizeof fd)]; } control = {{CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr message = {.msg_iov = &(struct iovec){&(char){0}, 1}, .msg_iovlen = 1,
                             .msg_control = &control, .msg_controllen = sizeof control};
    memcpy(CMSG_DATA(&control.header), &fd, sizeof fd);
    if ((fd < 0 ? recvmsg(socket, &message, 0) : sendmsg(socket, &message, 0)) < 0) return -1;
    memcpy(&fd, CMSG_DATA(&control.header), sizeof fd);
    return fd;
}

CHIP_CASE(revoke_reaches_a_descriptor_queued_in_a_socket) {
    int sockets[2], root = new_root();
    on_cpu(1);
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets));
    EXITS(CHILD(2, int child = OK(cap_derive(root, ALL)); OK(pass(sockets[0], child)); OK(pass(sockets[0], child))), 0);
    int first = OK(pass(sockets[1], -1));
    CHECK_EQ(use(first), 1);
    OK(cap_revoke(root));
    CHECK_ERR(use(OK(pass(sockets[1], -1))), EKEYREVOKED);
    CHECK_ERR(pass(sockets[0], first), EKEYREVOKED);
}

CHIP_CASE(a_loan_gains_nothing_by_way_of_o_path) {
    char path[64];
    int root = OK(open("file", O_RDWR | O_CREAT, 0600)), child = OK(cap_derive(root, CAP_READ | CAP_DERIVE));
    snprintf(path, sizeof path, "/proc/self/fd/%d", child);
    snprintf(path, sizeof path, "/proc/self/fd/%d", OK(open(path, O_PATH)));
    CHECK_ERR(open(path, O_RDWR), EACCES);
    CHECK_ERR(truncate(path, 1), EINVAL);
    CHECK_ERR(linkat(AT_FDCWD, path, AT_FDCWD, "name", AT_SYMLINK_FOLLOW), EPERM);
    int reopened = OK(open(path, O_RDONLY));
    OK(cap_revoke(root));
    CHECK_ERR(read(reopened, path, 1), EKEYREVOKED);
}

CHIP_CASE(reopening_through_proc_derives) {
    char path[64];
    int root = new_root(), child = OK(cap_derive(root, CAP_READ | CAP_DERIVE));
    snprintf(path, sizeof path, "/proc/self/fd/%d", child);
    CHECK(open(path, O_RDWR) == -1);
    int reopened = OK(open(path, O_RDONLY));
    CHECK_EQ(use(reopened), 1);
    OK(cap_revoke(child));
    CHECK_ERR(use(reopened), EKEYREVOKED);
    OK(cap_revoke(root));
    CHECK(open(path, O_RDONLY) == -1);
}

CHIP_CASE(a_chain_across_cpus) {
    int chain[65] = {new_root()};
    for (int link = 1; link < COUNT(chain); link++) {
        on_cpu(link);
        chain[link] = OK(cap_derive(chain[link - 1], ALL));
    }
    OK(cap_revoke(chain[32]));
    for (int link = 0; link < COUNT(chain); link++) CHECK_EQ(use(chain[link]), link <= 32 ? 1 : -1);
}

/* Each link is closed, and kept alive by nothing, or by a mapping for every hundredth. */
CHIP_CASE(a_chain_of_100000) {
    on_cpu(0);
    int root = new_root(), last = OK(dup(root));
    volatile char *mapping = NULL;
    for (int link = 0; link < 100000; link++) {
        int next = OK(cap_derive(last, ALL));
        if (link % 100 == 0) mapping = map(next, MAP_SHARED);
        OK(close(last));
        last = next;
    }
    CHECK(use(last) == 1 && *mapping == 'a');
    OK(cap_revoke(root));
    CHECK_ERR(use(last), EKEYREVOKED);
    CHECK(faults(mapping));
}

/* Users hop from CPU to CPU. A use that begins after they have seen "revoked" must fail. */
enum { USERS = 3, ROUNDS = 30 };
static struct { int fd; volatile char *mapping; atomic_int revoked; } rounds[ROUNDS];
static atomic_int current = -1, uses;

static void *hop_and_use(void *first) {
    for (int hop = (long)first, round; (round = current) < ROUNDS; hop++) {
        on_cpu(hop);
        if (round < 0) continue;
        int revoked = rounds[round].revoked, mapped = !faults(rounds[round].mapping), read = use(rounds[round].fd) == 1;
        CHECK(!revoked || !(mapped || read));
        uses++;
    }
    return NULL;
}

static void let_them_use(void) {
    for (int target = uses + 2 * USERS; uses < target;) sched_yield();
}

CHIP_CASE(no_use_after_revoke_while_users_migrate) {
    int root = new_root();
    pthread_t users[USERS];
    for (int i = 0; i < USERS; i++) users[i] = start_thread(hop_and_use, i);
    for (int round = 0; round < ROUNDS; round++) {
        rounds[round].fd = OK(cap_derive(root, ALL));
        rounds[round].mapping = map(rounds[round].fd, MAP_SHARED);
        current = round;
        let_them_use();
        OK(cap_revoke(root));
        rounds[round].revoked = 1;
        let_them_use();
    }
    current = ROUNDS;
    for (int i = 0; i < USERS; i++) join_thread(users[i]);
}

CHIP_CASE(a_family_is_the_same_after_its_process_has_moved) {
    struct stat before, after;
    char byte;
    int root = new_root(), child = OK(cap_derive(root, ALL)), grandchild = OK(cap_derive(child, CAP_READ));
    OK(fstat(root, &before));
    for (int hop = 0; hop < 6; hop++) {
        on_cpu(hop);
        CHECK(read(grandchild, &byte, 1) == 1 && byte == 'a' + hop);
        OK(fstat(child, &after));
        CHECK(after.st_ino == before.st_ino && after.st_size == 6 && after.st_mtim.tv_nsec == before.st_mtim.tv_nsec);
    }
    OK(cap_revoke(child));
    on_cpu(7);
    CHECK_EQ(use(child), 1);
    CHECK_ERR(use(grandchild), EKEYREVOKED);
}

/* The child's copy keeps the file behind when the parent moves. It is sent for once the child has gone. */
CHIP_CASE(a_file_is_the_same_after_it_has_caught_up_with_its_process) {
    atomic_int *leave = shared_memory(PAGE);
    on_cpu(0);
    int root = new_root();
    pid_t child = CHILD(0, AWAIT(*leave); CHECK_EQ(lseek(root, 0, SEEK_CUR), 40));
    on_cpu(1);
    for (int i = 0; i < 200; i++) {
        if (i == 40) {
            *leave = 1;
            EXITS(child, 0);
        }
        CHECK_EQ(write(root, &(char){i}, 1), 1);
    }
    int leaf = OK(cap_derive(root, CAP_READ));
    for (int i = 0; i < 200; i++) {
        unsigned char byte;
        CHECK(read(leaf, &byte, 1) == 1 && byte == i);
    }
}

CHIP_CASE(a_lock_taken_through_a_revoked_capability_ends_with_its_owner) {
    struct flock whole = {.l_type = F_WRLCK};
    atomic_int *stage = shared_memory(PAGE);
    int root = OK(open("f", O_RDWR | O_CREAT, 0644)), child = OK(cap_derive(root, ALL));
    pid_t owner = CHILD(1, OK(close(root)); OK(fcntl(child, F_SETLK, &whole)); *stage = 1; AWAIT(*stage == 2));
    AWAIT(*stage == 1);
    OK(cap_revoke(root));
    *stage = 2;
    EXITS(owner, 0);
    OK(fcntl(root, F_SETLK, &whole));
}

/* Each kind of lock, taken through a child on another CPU. */
static int take_lock(int fd, int kind, int wait) {
    struct flock whole = {.l_type = F_WRLCK};
    if (kind == 2) return flock(fd, LOCK_EX | (wait ? 0 : LOCK_NB));
    return fcntl(fd, kind ? (wait ? F_OFD_SETLKW : F_OFD_SETLK) : (wait ? F_SETLKW : F_SETLK), &whole);
}

CHIP_CASE(revoke_ends_the_locks_taken_through_a_capability) {
    for (int kind = 0; kind < 3; kind++) {
        atomic_int *stage = shared_memory(PAGE);
        on_cpu(kind);
        int root = OK(open("f", O_RDWR | O_CREAT, 0644)), child = OK(cap_derive(root, ALL)), other = OK(open("f", O_RDWR));
        pid_t owner = CHILD(1, OK(take_lock(child, kind, 0)); *stage = 1; AWAIT(*stage == 2);
                            CHECK_ERR(take_lock(child, kind, 0), EKEYREVOKED));
        AWAIT(*stage == 1);
        CHECK_ERR(take_lock(other, kind, 0), EAGAIN);
        OK(cap_revoke(root));
        OK(take_lock(other, kind, 0));
        *stage = 2;
        EXITS(owner, 0);
        OK(close_range(root, other, 0));
    }
}

/* The waiter is woken by the unlock and by the revoke at about the same time. */
CHIP_CASE(a_wait_for_a_lock_leaves_none_behind_a_revoke) {
    for (int kind = 0; kind < 3; kind++) {
        atomic_int *stage = shared_memory(PAGE);
        int root = OK(open("f", O_RDWR | O_CREAT, 0644)), child = OK(cap_derive(root, ALL)), holder = OK(open("f", O_RDWR));
        OK(take_lock(holder, kind, 0));
        pid_t waiter = CHILD(1, OK(close(holder)); *stage = 1;
                             CHECK(take_lock(child, kind, 1) == 0 || errno == EKEYREVOKED); AWAIT(*stage == 2));
        AWAIT(*stage == 1); /* or the waiter's copy of holder may still keep the lock */
        sleep_ms(20);
        OK(close(holder));
        OK(cap_revoke(root));
        OK(take_lock(root, kind, 0));
        *stage = 2;
        EXITS(waiter, 0);
        OK(close_range(root, child, 0));
    }
}

CHIP_CASE(a_child_has_its_own_locks) {
    for (int kind = 1; kind < 3; kind++) {
        int root = OK(open("f", O_RDWR | O_CREAT, 0644)), child = OK(cap_derive(root, ALL));
        OK(take_lock(root, kind, 0));
        CHECK_ERR(take_lock(child, kind, 0), EAGAIN);
        OK(flock(child, LOCK_UN));
        OK(fcntl(child, F_OFD_SETLK, &(struct flock){.l_type = F_UNLCK}));
        CHECK_ERR(take_lock(child, kind, 0), EAGAIN);
        CHECK_ERR(take_lock(OK(cap_derive(root, 0)), kind, 0), EBADF);
        OK(close(root));
        OK(take_lock(child, kind, 0));
        OK(close(child));
    }
}

CHIP_CASE(revoke_leaves_the_locks_taken_through_the_parent) {
    struct flock first = {.l_type = F_WRLCK, .l_len = 1}, second = {.l_type = F_WRLCK, .l_start = 1, .l_len = 1};
    int root = OK(open("f", O_RDWR | O_CREAT, 0644)), child = OK(cap_derive(root, ALL));
    OK(fcntl(root, F_SETLK, &first));
    OK(fcntl(child, F_SETLK, &second));
    OK(cap_revoke(root));
    EXITS(CHILD(1, CHECK_ERR(fcntl(root, F_SETLK, &first), EAGAIN); OK(fcntl(root, F_SETLK, &second))), 0);
}

/* The destination refuses the bytes, since its reader has gone, while the source is being revoked. */
CHIP_CASE(a_splice_whose_source_is_revoked_loses_nothing) {
    signal(SIGPIPE, SIG_IGN);
    for (int round = 0; round < 6; round++) {
        int from[2], to[2];
        char text[8];
        on_cpu(0);
        OK(round % 2 ? pipe(from) : socketpair(AF_UNIX, SOCK_STREAM, 0, from));
        int loan = OK(cap_derive(from[0], CAP_READ));
        on_cpu(1);
        OK(pipe(to));
        pid_t splicer = CHILD(2, close(to[0]); CHECK(splice(loan, NULL, to[1], NULL, 3, 0) == -1 && (errno == EPIPE || errno == EKEYREVOKED)));
        on_cpu(0);
        sleep_ms(30);
        OK(close(to[0]));
        CHECK_EQ(write(from[1], "abcde", 5), 5);
        OK(cap_revoke(from[0]));
        CHECK(read(from[0], text, sizeof text) == 5 && !memcmp(text, "abcde", 5));
        EXITS(splicer, 0);
    }
}

CHIP_CASE(revoke_of_either_end_wakes_a_splice) {
    int from[2], to[2];
    char text[8];
    OK(pipe(from));
    on_cpu(1);
    OK(pipe(to));
    int out = OK(cap_derive(to[1], CAP_WRITE)), in = OK(cap_derive(from[0], CAP_READ));
    pid_t starved = CHILD(2, CHECK_ERR(splice(from[0], NULL, out, NULL, 3, 0), EKEYREVOKED));
    sleep_ms(30);
    OK(cap_revoke(to[1]));
    EXITS(starved, 0);

    CHECK_EQ(write(from[1], "abcde", 5), 5);
    for (int room = OK(fcntl(to[1], F_SETPIPE_SZ, PAGE)); room > 0; room -= sizeof text) OK(write(to[1], "12345678", sizeof text));
    pid_t choked = CHILD(2, CHECK_ERR(splice(in, NULL, to[1], NULL, 3, 0), EKEYREVOKED));
    sleep_ms(30);
    OK(cap_revoke(from[0]));
    EXITS(choked, 0);
    CHECK(read(from[0], text, sizeof text) == 5 && !memcmp(text, "abcde", 5));
}

/* ---- A thread that is away from its process's home is given descriptors in blocks ---- */

static int far_root, far_fds[6];

static void *derive_far_away(void *cpu) {
    on_cpu((long)cpu);
    for (int i = 0; i < 8; i++) OK(close(OK(cap_derive(far_root, ALL))));
    for (int i = 0; i < COUNT(far_fds); i++) far_fds[i] = OK(cap_derive(far_root, ALL));
    OK(fcntl(far_fds[5], F_SETFD, FD_CLOEXEC));
    return NULL;
}

static void have_far_descriptors(void) {
    on_cpu(0);
    far_root = new_root();
    join_thread(start_thread(derive_far_away, 1));
}

CHIP_CASE(fork_inherits_what_a_far_thread_derived) {
    have_far_descriptors();
    EXITS(CHILD(2, for (int i = 0; i < COUNT(far_fds); i++) CHECK_EQ(use(far_fds[i]), 1)), 0);
}

HELPER(has_only_the_first) { return use(atoi(argv[1])) != 1 || use(atoi(argv[2])) != -1; }

CHIP_CASE(exec_keeps_what_a_far_thread_derived) {
    char kept[16], marked[16];
    EXITS(CHILD(0, have_far_descriptors(); sprintf(kept, "%d", far_fds[4]); sprintf(marked, "%d", far_fds[5]);
                exec_helper("has_only_the_first", kept, marked)), 0);
}

CHIP_CASE(proc_shows_what_a_far_thread_derived) {
    char path[64];
    atomic_int *fd = shared_memory(PAGE);
    pid_t child = CHILD(0, have_far_descriptors(); *fd = far_fds[5]; AWAIT(!*fd));
    AWAIT(*fd);
    sprintf(path, "/proc/%d/fd/%d", child, *fd);
    CHECK_EQ(use(OK(open(path, O_RDONLY))), 1);
    *fd = 0;
    EXITS(child, 0);
}

CHIP_CASE(revoke_and_close_range_reach_what_a_far_thread_derived) {
    have_far_descriptors();
    OK(cap_revoke(far_root));
    CHECK_ERR(use(far_fds[1]), EKEYREVOKED);
    OK(close_range(far_root + 1, ~0U, 0));
    for (int i = 0; i < COUNT(far_fds); i++) CHECK_ERR(use(far_fds[i]), EBADF);
}

CHIP_CASE(open_gets_every_number_that_a_far_thread_has_not_used) {
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64}));
    have_far_descriptors();
    for (int fd = far_root + 1; fd < 64; fd++) {
        int taken = 0;
        for (int i = 0; i < COUNT(far_fds); i++) taken |= far_fds[i] == fd;
        if (!taken) CHECK_EQ(dup(far_root), fd);
    }
    CHECK_ERR(dup(far_root), EMFILE);
}

static void *derive_under_a_lower_limit(void *cpu) {
    derive_far_away(cpu);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){32, 32}));
    for (int fd; (fd = cap_derive(far_root, ALL)) != -1 || errno != EMFILE;) CHECK(fd >= 0 && fd < 32);
    for (int fd = far_root; fd < 32; fd++) CHECK_EQ(use(fd), 1);
    return NULL;
}

CHIP_CASE(a_far_thread_derives_within_the_limit) {
    on_cpu(0);
    far_root = new_root();
    join_thread(start_thread(derive_under_a_lower_limit, 1));
}

/* The far thread's block is there before the process has any lock. */
static void *lock_and_close_far_away(void *cpu) {
    struct flock whole = {.l_type = F_WRLCK};
    derive_far_away(cpu);
    for (int i = 0; i < COUNT(far_fds); i++) {
        OK(fcntl(far_root, F_SETLK, &whole));
        OK(close(i % 2 ? far_fds[COUNT(far_fds) - i] : OK(cap_derive(far_root, ALL))));
        struct flock seen = whole;
        OK(fcntl(far_root, F_OFD_GETLK, &seen));
        CHECK_EQ(seen.l_type, F_UNLCK);
    }
    return NULL;
}

CHIP_CASE(a_far_close_drops_the_record_locks_of_the_process) {
    on_cpu(0);
    far_root = OK(open("f", O_RDWR | O_CREAT, 0644));
    join_thread(start_thread(lock_and_close_far_away, 1));
}

/* Threads on four CPUs create by turns. Each must get the lowest descriptor, and all must see what it has done. */
static atomic_int turn;

static void *create_by_turns(void *cpu) {
    on_cpu((long)cpu);
    for (int mine = (long)cpu; mine < 24; mine += 4) {
        AWAIT(turn == mine);
        int lowest = far_root + 1 + mine % 3;
        if (mine % 3 == 0 && mine > 0) OK(close_range(lowest, lowest + 2, 0));
        CHECK_ERR(open("missing/f", O_WRONLY | O_CREAT, 0600), ENOENT);
        CHECK_EQ(open("f", O_RDWR | O_CREAT, 0600), lowest);
        OK(close(lowest));
        CHECK_EQ(open("f", O_RDWR | O_CREAT | O_CLOEXEC, 0600), lowest);
        for (int fd = far_root + 1; fd < lowest; fd++) CHECK_EQ(fcntl(fd, F_GETFD), FD_CLOEXEC);
        CHECK_ERR(fcntl(lowest + 1, F_GETFD), EBADF);
        turn++;
    }
    return NULL;
}

CASE(threads_that_create_by_turns_get_the_lowest_descriptors) {
    pthread_t threads[4];
    far_root = new_root();
    for (long cpu = 0; cpu < COUNT(threads); cpu++) threads[cpu] = start_thread(create_by_turns, cpu);
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

/* Four threads at once open and close. None may get another's descriptor, nor a higher one than they could all have open. */
static pthread_barrier_t round_ends;

static void *open_and_close_at_once(void *cpu) {
    on_cpu((long)cpu);
    for (int round = 0; round < 8; round++) {
        for (int i = 0; i < 5; i++) {
            int ends[2];
            char byte;
            OK(pipe(ends));
            int copy = i == 4 ? OK(dup(ends[0])) : ends[0];
            CHECK(ends[0] <= far_root + 12 && ends[1] <= far_root + 12 && copy <= far_root + 12);
            CHECK(write(ends[1], &(char){(long)cpu}, 1) == 1 && read(copy, &byte, 1) == 1 && byte == (long)cpu);
            OK(close(ends[0]) | close(ends[1]) | (copy == ends[0] ? 0 : close(copy)));
        }
        pthread_barrier_wait(&round_ends);
        if (round % 4 == (long)cpu) CHECK(dup(far_root) == far_root + 1 && close(far_root + 1) == 0);
        pthread_barrier_wait(&round_ends);
    }
    return NULL;
}

CASE(threads_that_open_and_close_at_once_get_the_lowest_descriptors) {
    pthread_t threads[4];
    far_root = new_root();
    pthread_barrier_init(&round_ends, NULL, COUNT(threads));
    for (long cpu = 0; cpu < COUNT(threads); cpu++) threads[cpu] = start_thread(open_and_close_at_once, cpu);
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

/* MODES asks twice whether a descriptor is a terminal, since a kernel remembers one that is not. */
#define MODES(fd, error) ({ \
    for (int time_ = 0; time_ < 2; time_++) CHECK_EQ(ioctl(fd, TCGETS, &(struct termios){0}) ? errno : 0, error); })

static void *put_at_99(void *fd) {
    on_cpu(0);
    OK(dup2((long)fd, 99));
    return NULL;
}

CHIP_CASE(isatty_follows_the_descriptor) {
    int root = new_root(), derived = OK(cap_derive(root, ALL)), master, slave;
    on_cpu(1);
    MODES(derived, ENOTTY);
    EXITS(CHILD(0, OK(cap_revoke(root))), 0);
    MODES(derived, EKEYREVOKED);
    MODES(root, ENOTTY);

    on_cpu(0);
    OK(close(root));
    OK(openpty(&master, &slave, NULL, NULL, NULL));
    CHECK_EQ(master, root);
    on_cpu(1);
    MODES(master, 0);

    OK(dup2(new_root(), 99));
    MODES(99, ENOTTY);
    join_thread(start_thread(put_at_99, slave));
    MODES(99, 0);
    OK(close(master));
    MODES(99, EIO);
    join_thread(start_thread(put_at_99, new_root()));
    MODES(99, ENOTTY);
    OK(close(99));
    MODES(99, EBADF);
}

CHIP_CASE(a_lent_terminal_controls_no_session) {
    int master, slave;
    OK(openpty(&master, &slave, NULL, NULL, NULL));
    int lent = OK(cap_derive(slave, CAP_READ | CAP_DERIVE));
    EXITS(CHILD(1, {
        OK(setsid());
        CHECK_ERR(ioctl(lent, TIOCSCTTY, 0), EPERM);
        char path[32];
        sprintf(path, "/proc/self/fd/%d", lent);
        CHECK_ERR(ioctl(OK(open(path, O_RDONLY)), TIOCSCTTY, 0), EPERM);
        CHECK_ERR(open("/dev/tty", O_RDWR), ENXIO);
        sprintf(path, "/proc/self/fd/%d", slave);
        OK(ioctl(OK(open(path, O_RDWR | O_NOCTTY)), TIOCSCTTY, 0));
        OK(open("/dev/tty", O_RDWR));
    }), 0);
}
