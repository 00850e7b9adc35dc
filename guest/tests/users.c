/* Users and groups: who a thread is, and what it may do to files, processes and objects of IPC. */
#include "check.h"

#include <grp.h>
#include <linux/capability.h>
#include <linux/securebits.h>
#include <mqueue.h>
#include <netinet/in.h>
#include <sys/auxv.h>
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/xattr.h>

/* Each user is in the group of the same number, and ANN in STAFF too. */
enum { ANN = 61001, BOB = 61002, STAFF = 61050 };

static void become(int user) {
    OK(setgroups(user == ANN, &(gid_t){STAFF}));
    OK(setgid(user));
    OK(setuid(user));
}

/* AS runs statements as a user, on a CPU, and waits for them. */
#define AS(user, cpu, ...) EXITS(CHILD(cpu, become(user); __VA_ARGS__), 0)

static void make(const char *path, mode_t mode, int owner, int group) {
    OK(chmod(".", 0755));
    OK(S_ISDIR(mode) ? mkdir(path, 0) : mknod(path, mode & S_IFMT, 0));
    OK(chown(path, owner, group));
    OK(chmod(path, mode & 07777));
}

static struct stat status(const char *path) {
    struct stat st;
    OK(lstat(path, &st));
    return st;
}

#define IS(path, mode, owner, group) ({ \
    struct stat st_ = status(path); \
    CHECK_EQ(st_.st_mode & 07777, mode); CHECK_EQ(st_.st_uid, owner); CHECK_EQ(st_.st_gid, group); })

#define UIDS(real, effective, saved) ({ \
    uid_t r_, e_, s_; \
    OK(getresuid(&r_, &e_, &s_)); \
    CHECK_EQ(r_, real); CHECK_EQ(e_, effective); CHECK_EQ(s_, saved); })

static struct __user_cap_data_struct capabilities(void) {
    struct __user_cap_data_struct sets[2];
    OK(syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3}, sets));
    return sets[0];
}

ROOT_CASE(ids_change_by_the_rules) {
    EXITS(CHILD(1, {
        OK(setresuid(ANN, BOB, 0));
        CHECK(capabilities().effective == 0 && capabilities().permitted != 0);
        CHECK_ERR(setuid(STAFF), EPERM);
        CHECK_ERR(setgid(STAFF), EPERM);
        CHECK_ERR(setgroups(0, NULL), EPERM);
        CHECK_EQ(setfsuid(STAFF), BOB);
        CHECK_EQ(setfsuid(ANN), BOB);
        CHECK_EQ(setfsuid(-1), ANN);
        on_cpu(2);
        OK(seteuid(0));
        CHECK_EQ(capabilities().effective, capabilities().permitted);
        setfsuid(ANN);
        CHECK(!(capabilities().effective & 1 << CAP_CHOWN) && capabilities().effective & 1 << CAP_KILL);
        OK(setreuid(-1, BOB));
        UIDS(ANN, BOB, BOB);
        CHECK_EQ(capabilities().permitted, 0);
        OK(setreuid(BOB, ANN));
        UIDS(BOB, ANN, ANN);
        CHECK_ERR(setuid(0), EPERM);
        CHECK_ERR(setuid(-1), EINVAL);
        CHECK_EQ(prctl(PR_GET_DUMPABLE) == 1, 0);
    }), 0);
}

static atomic_int turn;

static void *keep_asking(void *cpu) {
    on_cpu((long)cpu);
    turn++;
    AWAIT(turn == 3);
    return (void *)(long)getuid();
}

ROOT_CASE(libc_changes_every_thread_and_the_call_only_one) {
    EXITS(CHILD(0, {
        pthread_t other = start_thread(keep_asking, 1);
        AWAIT(turn == 1);
        OK(setresuid(ANN, 0, 0));
        OK(syscall(SYS_setuid, BOB));
        turn = 3;
        CHECK_EQ(join_thread(other), ANN);
        EXITS(CHILD(2, UIDS(BOB, BOB, BOB)), 0);
    }), 0);
}

ROOT_CASE(modes_bind_owner_group_and_others) {
    make("file", 0460, BOB, STAFF);
    make("fifo", S_IFIFO | 0600, 0, 0);
    make("shut", S_IFDIR | 0710, 0, STAFF);
    make("shut/in", 0644, 0, 0);
    OK(symlink("shut/in", "link"));
    AS(ANN, 1, {
        gid_t groups[2];
        CHECK(getgroups(2, groups) == 1 && groups[0] == STAFF);
        OK(open("file", O_RDWR | O_TRUNC));
        CHECK_ERR(access("file", X_OK), EACCES);
        CHECK_ERR(open("file", O_RDONLY | O_NOATIME), EPERM);
        CHECK_ERR(fcntl(OK(open("file", O_RDONLY)), F_SETFL, O_NOATIME), EPERM);
        CHECK_ERR(fcntl(OK(open("file", O_RDONLY)), F_SETLEASE, F_RDLCK), EACCES);
        CHECK_ERR(open("fifo", O_RDWR), EACCES);
        OK(open("link", O_RDONLY));
        CHECK_ERR(open("shut", O_RDONLY), EACCES);
        CHECK_ERR(inotify_add_watch(OK(inotify_init()), "shut", IN_OPEN), EACCES);
        CHECK_ERR(open("shut/new", O_CREAT, 0), EACCES);
        CHECK_ERR(open("shut", O_TMPFILE | O_RDWR, 0), EACCES);
        CHECK_ERR(mkdir("shut/in", 0), EEXIST);
        CHECK_ERR(unlink("shut/in"), EACCES);
        CHECK_ERR(unlink("shut/none"), ENOENT);
        CHECK_ERR(link("file", "shut/new"), EACCES);
    });
    AS(BOB, 2, {
        char again[32];
        snprintf(again, sizeof again, "/proc/self/fd/%d", OK(open("file", O_RDONLY | O_NOATIME)));
        CHECK_ERR(open(again, O_WRONLY), EACCES);
        CHECK_ERR(open("file", O_RDONLY | O_TRUNC), EACCES);
        CHECK_ERR(truncate("file", 0), EACCES);
        CHECK_ERR(open("link", O_RDONLY), EACCES);
        CHECK_ERR(access("shut/none", F_OK), EACCES);
        CHECK_ERR(chdir("shut"), EACCES);
        CHECK_ERR(fchdir(OK(open("shut", O_PATH))), EACCES);
    });
}

ROOT_CASE(access_goes_by_the_real_user) {
    make("file", 0600, 0, 0);
    EXITS(CHILD(1, {
        OK(setresuid(ANN, 0, 0));
        CHECK_ERR(access("file", R_OK), EACCES);
        OK(syscall(SYS_faccessat2, AT_FDCWD, "file", R_OK, AT_EACCESS));
        OK(setresuid(0, ANN, 0));
        OK(access("file", R_OK));
        CHECK_ERR(open("file", O_RDONLY), EACCES);
    }), 0);
}

/* The walkers stay on their CPUs, which have been granted all that they need. */
ROOT_CASE(chmod_and_chown_bind_every_cpu_when_they_return) {
    atomic_int *round = shared_memory(PAGE), *done = round + 1;
    pid_t walkers[2];
    on_cpu(0);
    make("folder", S_IFDIR | 0755, 0, 0);
    make("folder/file", 0644, 0, 0);
    for (int i = 0; i < COUNT(walkers); i++) walkers[i] = CHILD(1 + i, {
        become(ANN);
        for (int r = 0; r < 7; r++) {
            AWAIT(*round == r);
            if (r % 2) CHECK_ERR(open("folder/file", O_RDONLY), EACCES);
            else for (int k = 0; k < 5; k++) OK(close(OK(open("folder/file", O_RDONLY))));
            ++*done;
        }
    });
    for (int r = 1; r < 7; r++) {
        AWAIT(*done == r * COUNT(walkers) || (CHECK_EQ(waitpid(-1, NULL, WNOHANG), 0), 0));
        switch (r) {
        case 1: OK(chmod("folder", 0700)); break;
        case 2: OK(chown("folder", ANN, -1)); break;
        case 3: OK(fchown(OK(open("folder", O_RDONLY)), BOB, -1)); break;
        case 4: OK(chmod("folder", 0711)); break;
        case 5: OK(chmod("folder/file", 0640)); break;
        case 6: OK(chown("folder/file", -1, STAFF)); break;
        }
        *round = r;
    }
    for (int i = 0; i < COUNT(walkers); i++) EXITS(walkers[i], 0);
}

ROOT_CASE(new_files_are_their_makers) {
    make("open", S_IFDIR | 0777, 0, 0);
    make("team", S_IFDIR | 02777, 0, STAFF);
    umask(0);
    AS(BOB, 1, {
        int ends[2];
        struct stat st;
        OK(open("open/file", O_CREAT | O_RDWR, 02010));
        OK(open("team/file", O_CREAT, 02010));
        OK(mkdir("team/folder", 0700));
        OK(pipe(ends));
        OK(fchmod(ends[0], 0640));
        OK(fstat(ends[1], &st));
        CHECK(st.st_uid == BOB && st.st_mode == (S_IFIFO | 0640));
        OK(mkfifo("open/fifo", 0600));
        OK(fchmod(ends[0] = OK(open("open/fifo", O_RDWR)), 0400));
        CHECK(fstat(ends[0], &st) == 0 && st.st_mode == (S_IFIFO | 0400));
        OK(fstat(OK(memfd_create("", 0)), &st));
        CHECK_EQ(st.st_gid, BOB);
    });
    IS("open/file", 02010, BOB, BOB);
    IS("team/file", 0010, BOB, STAFF);
    IS("team/folder", 02700, BOB, STAFF);
}

ROOT_CASE(only_root_gives_files_away_and_writes_keep_no_set_id_bit) {
    make("file", 06777, ANN, ANN);
    AS(BOB, 1, {
        CHECK_ERR(chown("file", -1, BOB), EPERM);
        CHECK_ERR(chmod("file", 0), EPERM);
        CHECK_EQ(write(OK(open("file", O_WRONLY)), "x", 1), 1);
    });
    IS("file", 0777, ANN, ANN);
    AS(ANN, 2, {
        CHECK_ERR(chown("file", BOB, -1), EPERM);
        CHECK_ERR(chown("file", -1, BOB), EPERM);
        OK(chown("file", ANN, STAFF));
        OK(chmod("file", 06777));
        OK(truncate("file", 0));
    });
    IS("file", 0777, ANN, STAFF);
    OK(chmod("file", 06777));
    OK(truncate("file", 1));
    IS("file", 06777, ANN, STAFF);
}

ROOT_CASE(sticky_folder_keeps_the_names_and_attributes_of_others) {
    make("tmp", S_IFDIR | 01777, 0, 0);
    make("tmp/bobs", 0666, BOB, BOB);
    make("open", S_IFDIR | 0777, 0, 0);
    make("open/folder", S_IFDIR | 0755, BOB, BOB);
    AS(ANN, 1, {
        for (int i = 0; i < 6; i++) { /* until the name is lent */
            OK(close(OK(creat("tmp/mine.new", 0))));
            CHECK_ERR(rename("tmp/mine.new", "tmp/bobs"), EPERM);
            OK(rename("tmp/mine.new", "tmp/mine"));
            OK(unlink("tmp/mine"));
        }
        CHECK_ERR(unlink("tmp/bobs"), EPERM);
        CHECK_ERR(rename("tmp/bobs", "open/stolen"), EPERM);
        OK(rename("tmp/bobs", "tmp/bobs"));
        OK(rename("open/folder", "open/same"));
        CHECK_ERR(rename("open/same", "tmp/moved"), EACCES);
        CHECK_ERR(rename("open/same", "open/same/below"), EINVAL);
        CHECK_ERR(setxattr("tmp", "user.a", "", 0, 0), EPERM);
        CHECK_ERR(setxattr("open/same", "user.a", "", 0, 0), EACCES);
        CHECK_ERR(setxattr("open", "trusted.a", "", 0, 0), EPERM);
    });
}

/* Root puts files of Ann's and of Bob's under one name in turn. Ann may remove only hers, however the two cross. */
ROOT_CASE(sticky_bit_holds_while_a_name_changes_hands) {
    atomic_int *stop = shared_memory(PAGE);
    on_cpu(0);
    make("tmp", S_IFDIR | 01777, 0, 0);
    make("anns", 0, ANN, ANN);
    make("bobs", 0, BOB, BOB);
    pid_t ann = CHILD(1, {
        become(ANN);
        for (int i = 0; !*stop; i++)
            if (i % 2 ? unlink("tmp/name") : rename("tmp/name", "tmp/taken")) CHECK(errno == EPERM || errno == ENOENT);
    });
    for (int i = 0; i < 40; i++) {
        OK(link("anns", "tmp/name"));
        OK(link("bobs", "next"));
        OK(rename("next", "tmp/name"));
        sleep_ms(1);
        OK(unlink("tmp/name"));
    }
    *stop = 1;
    EXITS(ann, 0);
}

HELPER(ids) {
    UIDS(atoi(argv[1]), atoi(argv[2]), atoi(argv[2]));
    CHECK_EQ(getauxval(AT_EUID), geteuid());
    CHECK_EQ(getauxval(AT_SECURE), getuid() != geteuid() || argc > 4);
    CHECK_EQ(capabilities().effective >> CAP_KILL & 1, atoi(argv[3]));
    return 0;
}

static void copy_self(const char *path) {
    make(path, 0755, 0, 0);
    int from = OK(open(self, O_RDONLY)), to = OK(open(path, O_WRONLY));
    while (OK(sendfile(to, from, NULL, 1 << 20)) > 0) {}
    OK(close(to));
}

#define EXEC_IDS(...) OK(execl("program", "program", "ids", __VA_ARGS__, NULL))

ROOT_CASE(set_uid_program_runs_as_its_owner) {
    copy_self("program");
    AS(ANN, 1, EXEC_IDS("61001", "61001", "0"));
    OK(chmod("program", 04711));
    AS(ANN, 1, EXEC_IDS("61001", "0", "1"));
    AS(ANN, 1, OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)); EXEC_IDS("61001", "61001", "0"));
    OK(chown("program", BOB, STAFF));
    OK(chmod("program", 04710));
    AS(ANN, 2, EXEC_IDS("61001", "61002", "0"));
    EXITS(CHILD(2, EXEC_IDS("0", "61002", "0")), 0);
    AS(STAFF + 1, 2, CHECK_ERR(execl("program", "program", NULL), EACCES));
}

ROOT_CASE(program_has_capabilities_until_it_is_written) {
    struct vfs_cap_data granted = {VFS_CAP_REVISION_2 | VFS_CAP_FLAGS_EFFECTIVE, {{1 << CAP_KILL}}};
    on_cpu(0);
    copy_self("program");
    CHECK_ERR(setxattr("program", "security.capability", &granted, 5, 0), EINVAL);
    OK(setxattr("program", "security.capability", &granted, sizeof granted, 0));
    AS(ANN, 1, EXEC_IDS("61001", "61001", "1", "secure"));
    EXITS(CHILD(1, OK(prctl(PR_CAPBSET_DROP, CAP_KILL)); become(ANN); CHECK_ERR(execl("program", "program", NULL), EPERM)), 0);
    int fd = OK(open("program", O_WRONLY | O_APPEND));
    CHECK(write(fd, "", 1) == 1 && close(fd) == 0);
    AS(ANN, 1, EXEC_IDS("61001", "61001", "0"));
}

ROOT_CASE(ambient_capability_outlasts_setuid_and_exec) {
    copy_self("program");
    EXITS(CHILD(1, {
        struct __user_cap_data_struct sets[2] = {{0, 1 << CAP_KILL, 1 << CAP_KILL}};
        OK(prctl(PR_SET_KEEPCAPS, 1));
        become(ANN);
        CHECK_ERR(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0), EPERM);
        OK(syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3}, sets));
        OK(prctl(PR_CAP_AMBIENT, PR_CAP_AMBIENT_RAISE, CAP_KILL, 0, 0));
        EXEC_IDS("61001", "61001", "1");
    }), 0);
    EXITS(CHILD(1, {
        OK(prctl(PR_SET_SECUREBITS, SECBIT_NOROOT | SECBIT_NOROOT_LOCKED));
        CHECK_ERR(prctl(PR_SET_SECUREBITS, 0), EPERM);
        EXEC_IDS("0", "0", "0");
    }), 0);
}

/* sleeper starts a process of a user's, in the group of another sleeper or else its own. */
static pid_t sleeper(int user, int cpu, pid_t group) {
    atomic_int *ready = shared_memory(PAGE);
    pid_t pid = CHILD(cpu, OK(setpgid(0, group)); become(user); OK(prctl(PR_SET_DUMPABLE, 1)); *ready = 1; for (;;) pause());
    AWAIT(*ready);
    return pid;
}

static void end(pid_t pid) {
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

ROOT_CASE(signals_reach_only_the_same_user) {
    sigset_t set = block(SIGCHLD);
    siginfo_t info;
    pid_t bobs = sleeper(BOB, 1, 0), anns = sleeper(ANN, 2, bobs);
    AS(ANN, 3, {
        CHECK_ERR(kill(bobs, 0), EPERM);
        CHECK_ERR(kill(getppid(), SIGKILL), EPERM);
        CHECK_ERR(tgkill(bobs, bobs, SIGTERM), EPERM);
        CHECK_ERR(sigqueue(bobs, SIGTERM, (union sigval){0}), EPERM);
        CHECK_ERR(syscall(SYS_pidfd_send_signal, OK(syscall(SYS_pidfd_open, bobs, 0)), SIGTERM, NULL, 0), EPERM);
        OK(kill(bobs, SIGCONT));
        OK(kill(-bobs, SIGTERM));
    });
    CHECK(OK(sigwaitinfo(&set, &info)) && info.si_uid == ANN);
    OK(waitid(P_PID, anns, &info, WEXITED));
    CHECK(info.si_status == SIGTERM && info.si_uid == ANN);
    AS(ANN, 3, CHECK_ERR(kill(-bobs, SIGTERM), EPERM));
    end(bobs);
}

static const char *in_proc(pid_t pid, const char *name) {
    static char path[64];
    snprintf(path, sizeof path, "/proc/%d/%s", pid, name);
    return path;
}

ROOT_CASE(processes_are_closed_to_other_users) {
    char text[4096] = "";
    pid_t bobs = sleeper(BOB, 1, 0);
    IS(in_proc(bobs, "."), 0555, BOB, BOB);
    AS(ANN, 2, {
        cpu_set_t set;
        OK(read(OK(open(in_proc(bobs, "status"), O_RDONLY)), text, sizeof text - 1));
        CHECK(strstr(text, "Uid:\t61002\t61002\t61002\t61002\n"));
        CHECK_ERR(open(in_proc(bobs, "environ"), O_RDONLY), EACCES);
        CHECK_ERR(open(in_proc(bobs, "maps"), O_RDONLY), EACCES);
        CHECK_ERR(open(in_proc(bobs, "fd/0"), O_RDONLY), EACCES);
        CHECK_ERR(readlink(in_proc(bobs, "cwd"), text, sizeof text), EACCES);
        CHECK_ERR(syscall(SYS_pidfd_getfd, OK(syscall(SYS_pidfd_open, bobs, 0)), 1, 0), EPERM);
        CHECK_ERR(prlimit(bobs, RLIMIT_CORE, NULL, &(struct rlimit){0}), EPERM);
        CHECK_ERR(setpriority(PRIO_PROCESS, bobs, 19), EPERM);
        OK(sched_getaffinity(bobs, sizeof set, &set));
        CHECK_ERR(sched_setaffinity(bobs, sizeof set, &set), EPERM);
        OK(open("/proc/self/fd", O_RDONLY));
    });
    AS(BOB, 2, {
        OK(open(in_proc(bobs, "environ"), O_RDONLY));
        OK(readlink(in_proc(bobs, "cwd"), text, sizeof text));
        OK(setpriority(PRIO_PROCESS, bobs, 19));
        OK(prlimit(bobs, RLIMIT_NICE, &(struct rlimit){0, 0}, NULL));
        CHECK_ERR(setpriority(PRIO_PROCESS, bobs, 18), EACCES);
    });
    end(bobs);
}

ROOT_CASE(system_v_objects_have_modes) {
    struct msqid_ds queue_status;
    struct { long type; } message = {1};
    key_t key = getpid() + 0x61000000;
    int queue = OK(msgget(key, IPC_CREAT | 0602)), set = OK(semget(IPC_PRIVATE, 1, 0604)), segment = OK(shmget(IPC_PRIVATE, PAGE, 0604));
    AS(ANN, 1, {
        CHECK_ERR(msgget(key, 0400), EACCES);
        CHECK_EQ(msgget(key, 0200), queue);
        OK(msgsnd(queue, &message, 0, 0));
        CHECK_ERR(msgrcv(queue, &message, 0, 0, 0), EACCES);
        CHECK_ERR(msgctl(queue, IPC_STAT, &queue_status), EACCES);
        CHECK_ERR(msgctl(queue, IPC_RMID, NULL), EPERM);
        OK(semop(set, &(struct sembuf){0, 0}, 1));
        CHECK_ERR(semop(set, &(struct sembuf){0, 1}, 1), EACCES);
        CHECK_ERR(semctl(set, 0, SETVAL, 1), EACCES);
        CHECK_ERR(shmat(segment, NULL, 0), EACCES);
        OK(shmat(segment, NULL, SHM_RDONLY));
    });
    OK(msgctl(queue, IPC_STAT, &queue_status));
    queue_status.msg_perm.uid = ANN;
    OK(msgctl(queue, IPC_SET, &queue_status));
    AS(ANN, 2, {
        queue_status.msg_qbytes = 1 << 30;
        CHECK_ERR(msgctl(queue, IPC_SET, &queue_status), EPERM);
        OK(msgctl(queue, IPC_RMID, NULL));
    });
    OK(semctl(set, 0, IPC_RMID));
    OK(shmctl(segment, IPC_RMID, NULL));
}

ROOT_CASE(posix_queues_have_modes) {
    char name[32];
    snprintf(name, sizeof name, "/users%d", getpid());
    AS(BOB, 1, umask(0); OK(mq_open(name, O_CREAT | O_RDWR, 0604, NULL)));
    AS(ANN, 2, {
        OK(mq_open(name, O_RDONLY));
        CHECK_ERR(mq_open(name, O_WRONLY), EACCES);
        CHECK_ERR(mq_unlink(name), EACCES);
    });
    AS(BOB, 2, OK(mq_unlink(name)));
}

ROOT_CASE(socket_tells_who_has_sent) {
    int ends[2];
    struct { struct cmsghdr header; struct ucred who; } control = {{CMSG_LEN(sizeof control.who), SOL_SOCKET, SCM_CREDENTIALS}};
    struct msghdr message = {.msg_iov = &(struct iovec){(char[1]){0}, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    AS(ANN, 1, {
        OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
        OK(getsockopt(ends[0], SOL_SOCKET, SO_PEERCRED, &control.who, &(socklen_t){sizeof control.who}));
        CHECK(control.who.uid == ANN && control.who.gid == ANN);
        control.who.uid = BOB;
        CHECK_ERR(sendmsg(ends[0], &message, 0), EPERM);
        OK(setsockopt(ends[1], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int)));
        CHECK_EQ(write(ends[0], "x", 1), 1);
        CHECK_EQ(recvmsg(ends[1], &message, 0), 1);
        CHECK_EQ(control.who.uid, ANN);
    });
}

static int share_port(struct sockaddr_in *address) {
    int fd = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(setsockopt(fd, SOL_SOCKET, SO_REUSEPORT, &(int){1}, sizeof(int)));
    return bind(fd, (void *)address, sizeof *address) ?: getsockname(fd, (void *)address, &(socklen_t){sizeof *address});
}

ROOT_CASE(port_is_shared_only_with_the_same_user) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    OK(share_port(&address));
    OK(share_port(&address));
    AS(ANN, 1, CHECK_ERR(share_port(&address), EADDRINUSE));
}

CHIP_CASE(terminal_is_its_openers) {
    char *name = shared_memory(PAGE);
    atomic_int *ready = (atomic_int *)(name + 64);
    pid_t pid = CHILD(1, {
        become(BOB);
        int master = OK(posix_openpt(O_RDWR));
        OK(unlockpt(master));
        OK(open(strcpy(name, ptsname(master)), O_RDWR | O_NOCTTY));
        *ready = 1;
        pause();
    });
    AWAIT(*ready);
    IS(name, 0620, BOB, 5);
    AS(ANN, 2, CHECK_ERR(open(name, O_RDWR), EACCES));
    OK(chown(name, ANN, -1));
    AS(ANN, 2, OK(fchmod(OK(open(name, O_RDWR | O_NOCTTY)), 0600)));
    IS(name, 0600, ANN, 5);
    end(pid);
}

/* These count what a user has on the whole machine, and so each has a user to itself. */

ROOT_CASE(queued_signals_are_limited_for_the_user) {
    const int user = 100000 + getpid();
    block(SIGRTMIN);
    pid_t first = sleeper(user, 1, 0), second = sleeper(user, 2, 0);
    AS(user, 3, OK(prlimit(second, RLIMIT_SIGPENDING, &(struct rlimit){3, 3}, NULL)));
    OK(sigqueue(first, SIGRTMIN, (union sigval){0}));
    OK(tgkill(first, first, SIGRTMIN));
    OK(sigqueue(second, SIGRTMIN, (union sigval){0}));
    CHECK_ERR(sigqueue(second, SIGRTMIN, (union sigval){0}), EAGAIN);
    CHECK_ERR(tgkill(second, second, SIGRTMIN), EAGAIN);
    end(first);
    OK(tgkill(second, second, SIGRTMIN));
    end(second);
}

ROOT_CASE(processes_are_limited_for_the_user) {
    const int user = 200000 + getpid();
    pid_t first = sleeper(user, 1, 0);
    AS(user, 2, {
        OK(setrlimit(RLIMIT_NPROC, &(struct rlimit){3, 3}));
        pid_t third = CHILD(3, pause());
        CHECK_ERR(fork(), EAGAIN);
        end(third);
        EXITS(CHILD(3, {}), 0);
    });
    end(first);
}

ROOT_CASE(posix_queues_are_limited_for_the_user) {
    char names[2][32];
    struct mq_attr size = {.mq_maxmsg = 1, .mq_msgsize = 1000};
    for (int i = 0; i < 2; i++) snprintf(names[i], sizeof *names, "/limit%d-%d", getpid(), i);
    AS(300000 + getppid(), 1, {
        OK(setrlimit(RLIMIT_MSGQUEUE, &(struct rlimit){2000, 2000}));
        OK(mq_close(OK(mq_open(names[0], O_CREAT, 0600, &size))));
        CHECK_ERR(mq_open(names[1], O_CREAT, 0600, &size), EMFILE);
        OK(mq_unlink(names[0]));
        OK(mq_open(names[1], O_CREAT, 0600, &size));
        OK(mq_unlink(names[1]));
    });
}

ROOT_CASE(locked_memory_is_limited) {
    char *memory = private_memory(4 * PAGE);
    AS(ANN, 1, {
        OK(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){2 * PAGE, 2 * PAGE}));
        OK(mlock(memory, PAGE));
        OK(mlock(memory, 2 * PAGE));
        CHECK_ERR(mlock(memory + 3 * PAGE, 1), ENOMEM);
        CHECK_ERR(mlockall(MCL_CURRENT), ENOMEM);
        CHECK_ERR(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0), EAGAIN);
        OK(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){0, 0}));
        CHECK_ERR(mlock(memory, PAGE), EPERM);
    });
}
