/* PID namespaces. internal/kernel also runs the cases of other subjects in one. */
#include "check.h"
#include "mounting.h"

#include <dirent.h>
#include <linux/nsfs.h>
#include <mqueue.h>
#include <sys/ioctl.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

static pid_t fork_with(int flags) { return syscall(SYS_clone, flags | SIGCHLD, 0, 0, 0, 0); }

/* INIT is CHILD for the first process of a new namespace, which has a /proc of its own. */
#define INIT(cpu, ...) ({ \
    pid_t init_ = OK(fork_with(CLONE_NEWPID | CLONE_NEWNS)); \
    if (init_ == 0) { on_cpu(cpu); OK(prctl(PR_SET_PDEATHSIG, SIGKILL)); OK(mount("proc", "/proc", "proc", 0, NULL)); __VA_ARGS__; _exit(0); } \
    init_; })

static void idle(void) { for (;;) pause(); }

static char *status_line(const char *process, const char *label) {
    char *line = strstr(contents("/proc/%s/status", process), label) + strlen(label);
    return strndup(line, strcspn(line, "\n"));
}

static char *text_of(const char *format, long a, long b) {
    char *text;
    OK(asprintf(&text, format, a, b));
    return text;
}

static int open_namespace(pid_t pid) { return OK(open(text_of("/proc/%ld/ns/pid", pid, 0), O_RDONLY)); }

static siginfo_t next_signal(int signal) {
    sigset_t set = block(signal);
    siginfo_t info;
    CHECK_EQ(sigwaitinfo(&set, &info), signal);
    return info;
}

static void *own_tid(void *cpu) { return on_cpu((long)cpu), (void *)(long)gettid(); }

MOUNT_CASE(numbers_count_from_one) {
    pid_t outside = getpid();
    EXITS(INIT(2, {
        CHECK(getpid() == 1 && gettid() == 1 && getppid() == 0 && getpgid(0) == 0 && getsid(0) == 0);
        pid_t child = CHILD(3, {
            CHECK(getpid() == 2 && getppid() == 1);
            CHECK_EQ(join_thread(start_thread(own_tid, 4)), 3);
            CHECK_EQ(wait_status(CHILD(5, CHECK_EQ(getppid(), 2), _exit(getpid()))), 4 << 8);
            CHECK_EQ(setsid(), 2);
        });
        CHECK_EQ(child, 2);
        siginfo_t info;
        OK(waitid(P_PID, 2, &info, WEXITED | WNOWAIT));
        CHECK(info.si_pid == 2 && info.si_status == 0 && getsid(2) == 2);
        CHECK_EQ(wait(NULL), 2);
        CHECK_ERR(kill(2, 0), ESRCH);
        if (outside > 4) CHECK_ERR(kill(outside, 0), ESRCH);
        CHECK_ERR(kill(-1, 0), ESRCH);
        CHECK(setsid() == 1 && getpgid(0) == 1);
    }), 0);
}

MOUNT_CASE(clone_stores_each_its_own_number) {
    pid_t in_parent = 0, in_child = 0;
    int flags = CLONE_NEWPID | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | SIGCHLD;
#ifdef __x86_64__
    pid_t child = OK(syscall(SYS_clone, flags, 0, &in_parent, &in_child, 0));
#else
    pid_t child = OK(syscall(SYS_clone, flags, 0, &in_parent, 0, &in_child));
#endif
    if (!child) _exit(in_child != 1 || syscall(SYS_set_tid_address, 0) != 1);
    CHECK(in_parent == child && child > 1);
    EXITS(child, 0);
}

MOUNT_CASE(unshare_moves_only_children) {
    pid_t own = getpid();
    int first = open_namespace(own);
    OK(unshare(CLONE_NEWPID));
    CHECK_EQ(getpid(), own);
    CHECK_ERR(unshare(CLONE_NEWPID), EINVAL);
    CHECK_ERR(fork_with(CLONE_NEWPID), EINVAL);
    CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, own_tid, NULL), EINVAL);
    pid_t init = CHILD(2, idle());
    CHECK_EQ(stat_of("/proc/self/ns/pid_for_children").st_ino, stat_of(text_of("/proc/%ld/ns/pid", init, 0)).st_ino);
    CHECK(stat_of("/proc/self/ns/pid_for_children").st_ino != stat_of("/proc/self/ns/pid").st_ino);
    EXITS(CHILD(3, CHECK(getpid() == 2 && getppid() == 0)), 0);
    OK(kill(init, SIGKILL));
    DIES(init, SIGKILL);
    CHECK_ERR(fork(), ENOMEM);
    OK(setns(first, CLONE_NEWPID));
    EXITS(CHILD(2, CHECK_EQ(getppid(), own)), 0);
}

static volatile pid_t last_sender = -1;

static void note_sender(int signal, siginfo_t *info, void *context) { (void)signal, (void)context, last_sender = info->si_pid; }

MOUNT_CASE(init_takes_only_the_signals_that_it_wants) {
    struct baton ready = new_baton(), sent = new_baton();
    pid_t init = INIT(2, {
        int deadly[] = {SIGTERM, SIGKILL, SIGSTOP, SIGTSTP, SIGABRT, SIGRTMIN};
        OK(setpgid(0, 0));
        for (int i = 0; i < COUNT(deadly); i++) {
            OK(raise(deadly[i]));
            EXITS(CHILD(3, OK(kill(1, deadly[i])), OK(tgkill(1, 1, deadly[i]))), 0);
        }
        DIES(CHILD(3, kill(0, SIGKILL)), SIGKILL);
        OK(sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = note_sender, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL));
        pid_t sender = CHILD(3, OK(kill(1, SIGUSR1)));
        EXITS(sender, 0);
        CHECK_EQ(last_sender, sender);
        block(SIGHUP), block(SIGUSR2);
        pass(ready), take(sent);
        CHECK(last_sender == 0 && next_signal(SIGHUP).si_pid == 0 && next_signal(SIGUSR2).si_pid == 0);
        pass(ready);
        idle();
    });
    take(ready);
    OK(kill(init, SIGTERM)), OK(kill(init, SIGUSR1)), OK(kill(init, SIGHUP)), OK(sigqueue(init, SIGUSR2, (union sigval){0}));
    pass(sent), take(ready);
    int status;
    OK(kill(init, SIGSTOP));
    CHECK(waitpid(init, &status, WUNTRACED) == init && WIFSTOPPED(status));
    OK(kill(init, SIGKILL));
    DIES(init, SIGKILL);
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    DIES(INIT(2, *(volatile int *)OK(mmap(NULL, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 0), SIGSEGV);
}

MOUNT_CASE(signals_name_senders_that_have_been_reaped) {
    EXITS(INIT(2, {
        sigset_t set = block(SIGCHLD);
        block(SIGUSR1);
        EXITS(CHILD(3, OK(sigqueue(1, SIGUSR1, (union sigval){0}))), 0);
        for (int i = 0; i < 10; i++) EXITS(CHILD(i, _exit(0)), 0);
        struct signalfd_siginfo info;
        CHECK_EQ(read(OK(signalfd(-1, &set, 0)), &info, sizeof info), sizeof info);
        CHECK(info.ssi_pid == 2 && next_signal(SIGUSR1).si_pid == 2);
    }), 0);
}

MOUNT_CASE(init_adopts_orphans) {
    struct baton ready = new_baton(), done = new_baton();
    OK(prctl(PR_SET_CHILD_SUBREAPER, 1));
    pid_t init = INIT(2, {
        EXITS(CHILD(3, EXITS(CHILD(4, CHILD(5, AWAIT(getppid() == 1), _exit(7))), 0)), 0);
        EXITS(4, 7);
        EXITS(CHILD(3, OK(prctl(PR_SET_CHILD_SUBREAPER, 1)), EXITS(CHILD(4, CHILD(5, AWAIT(getppid() == 5), _exit(8))), 0), EXITS(7, 8)), 0);
        CHECK_ERR(syscall(SYS_clone, CLONE_PARENT | SIGCHLD, 0, 0, 0, 0), EINVAL);
        pass(ready), take(done);
        EXITS(9, 9); /* of a process that came in from outside */
    });
    take(ready);
    OK(setns(open_namespace(init), 0));
    EXITS(CHILD(3, CHILD(4, AWAIT(getppid() == 1), _exit(9))), 0);
    pass(done);
    EXITS(init, 0);
    CHECK_ERR(wait(NULL), ECHILD);
}

MOUNT_CASE(signal_of_a_parents_death_names_the_parent) {
    EXITS(INIT(2, {
        struct baton ready = new_baton();
        block(SIGUSR1);
        EXITS(CHILD(3, {
            OK(setuid(1000));
            CHILD(4, {
                OK(prctl(PR_SET_PDEATHSIG, SIGUSR1)), pass(ready);
                siginfo_t info = next_signal(SIGUSR1);
                CHECK(info.si_code == SI_USER && info.si_pid == 2 && info.si_uid == 1000);
            });
            take(ready);
        }), 0);
        EXITS(3, 0);
    }), 0);
}

static void breed(int cpu) {
    for (int i = 0; i < 12; i++)
        if (fork() == 0) on_cpu(cpu + i), idle();
    idle();
}

MOUNT_CASE(end_of_init_kills_all) {
    for (int round = 0; round < 3; round++) {
        struct baton alive = new_baton(), ready = new_baton();
        EXITS(INIT(2, {
            CHILD(3, OK(setsid()), pass(ready), breed(0));
            CHILD(4, raise(SIGSTOP), idle());
            CHILD(5, _exit(0));
            INIT(6, CHILD(7, pass(ready), breed(3)), idle());
            take(ready), take(ready);
            sleep_ms(round);
            _exit(3);
        }), 3);
        OK(close(alive.ends[1])), OK(fcntl(alive.ends[0], F_SETFL, O_NONBLOCK));
        CHECK_EQ(read(alive.ends[0], &(char){0}, 1), 0);
    }
}

HELPER(as_init) { _exit(getpid() != 1 || gettid() != 1 || wait_status(CHILD(3, _exit(getppid()))) != 1 << 8); }

static void *exec_as_init(void *cpu) {
    on_cpu((long)cpu);
    exec_helper("as_init");
}

static void *breed_from_thread(void *cpu) { return on_cpu((long)cpu), breed((long)cpu), NULL; }

MOUNT_CASE(init_may_have_threads) {
    struct baton alive = new_baton();
    EXITS(INIT(2, start_thread(breed_from_thread, 3), start_thread(exec_as_init, 4), idle()), 0);
    OK(close(alive.ends[1])), OK(fcntl(alive.ends[0], F_SETFL, O_NONBLOCK));
    CHECK_EQ(read(alive.ends[0], &(char){0}, 1), 0);
}

MOUNT_CASE(end_of_init_races_forks_from_outside) {
    for (int round = 0; round < 4; round++) {
        pid_t init = INIT(2, idle()), visitors[2];
        for (int i = 0; i < COUNT(visitors); i++)
            visitors[i] = CHILD(3 + i, {
                if (setns(open(text_of("/proc/%ld/ns/pid", init, 0), O_RDONLY), 0)) _exit(0);
                pid_t child = 1;
                for (int n = 0; n < 8 && child > 0; n++)
                    if ((child = fork()) == 0) idle();
                CHECK(child > 0 || errno == ENOMEM);
                for (int status; wait(&status) > 0;) CHECK_EQ(status, SIGKILL);
            });
        sleep_ms(round);
        OK(kill(init, SIGKILL));
        DIES(init, SIGKILL);
        for (int i = 0; i < COUNT(visitors); i++) EXITS(visitors[i], 0);
    }
}

MOUNT_CASE(end_of_init_waits_for_anothers_child) {
    pid_t init = INIT(2, idle());
    OK(setns(open_namespace(init), CLONE_NEWPID));
    pid_t visitor = CHILD(3, idle());
    OK(kill(init, SIGKILL));
    OK(waitid(P_PID, visitor, &(siginfo_t){0}, WEXITED | WNOWAIT));
    sleep_ms(20);
    CHECK_EQ(waitpid(init, NULL, WNOHANG), 0);
    CHECK_ERR(fork(), ENOMEM);
    DIES(visitor, SIGKILL);
    DIES(init, SIGKILL);
}

MOUNT_CASE(signal_to_all_stays_inside) {
    pid_t bystander = CHILD(3, idle()), neighbour = INIT(4, idle());
    EXITS(INIT(2, {
        pid_t victim = CHILD(3, idle()), below = INIT(5, idle());
        EXITS(CHILD(4, OK(kill(-1, SIGKILL))), 0);
        DIES(victim, SIGKILL);
        DIES(below, SIGKILL);
        OK(setpriority(PRIO_USER, 0, getpriority(PRIO_PROCESS, 0) + 1));
    }), 0);
    CHECK_EQ(getpriority(PRIO_PROCESS, bystander), getpriority(PRIO_PROCESS, 0));
    CHECK_EQ(waitpid(-1, NULL, WNOHANG), 0);
    OK(kill(bystander, SIGTERM)), OK(kill(neighbour, SIGKILL));
    DIES(bystander, SIGTERM);
    DIES(neighbour, SIGKILL);
}

MOUNT_CASE(group_keeps_its_number_after_its_leader) {
    EXITS(INIT(2, {
        pid_t leader = CHILD(3, OK(setpgid(0, 0)), CHILD(4, idle()));
        EXITS(leader, 0);
        CHECK_EQ(getpgid(3), leader);
        OK(setpgid(CHILD(5, idle()), leader));
        OK(kill(-leader, SIGTERM));
        CHECK_EQ(waitpid(-leader, NULL, 0) + waitpid(-leader, NULL, 0), 3 + 4);
    }), 0);
}

static void nest(int depth) {
    pid_t child;
    while ((child = fork_with(CLONE_NEWPID)) == 0) on_cpu(++depth);
    _exit(child > 0 ? WEXITSTATUS(wait_status(child)) : errno == ENOSPC ? depth : 99);
}

MOUNT_CASE(namespaces_nest) {
    struct baton ready = new_baton();
    int outer = open_namespace(getpid());
    EXITS(INIT(2, {
        EXITS(CHILD(3, _exit(0)), 0);
        pid_t inner = INIT(4, CHILD(5, CHECK_STR(status_line("self", "NSpid:"), "\t2"), pass(ready), idle()), idle());
        take(ready);
        CHECK_STR(status_line("3", "NSpid:"), "\t3\t1");
        CHECK_STR(status_line("4", "NStgid:"), "\t4\t2");
        CHECK_STR(status_line("4", "NSsid:"), "\t0\t0");
        CHECK_STR(status_line("4", "PPid:"), "\t3");
        CHECK(strstr(contents("/proc/self/fdinfo/%d", (int)OK(syscall(SYS_pidfd_open, 4, 0))), "Pid:\t4\nNSpid:\t4\t2\n"));
        struct stat st;
        int parent = OK(ioctl(open_namespace(inner), NS_GET_PARENT));
        CHECK(!fstat(parent, &st) && st.st_ino == stat_of("/proc/1/ns/pid").st_ino);
        CHECK_EQ(ioctl(parent, NS_GET_NSTYPE), CLONE_NEWPID);
        CHECK_ERR(ioctl(parent, NS_GET_PARENT), EPERM);
        CHECK_ERR(setns(outer, 0), EINVAL);
        OK(kill(inner, SIGKILL));
        OK(waitid(P_PID, inner, &(siginfo_t){0}, WEXITED | WNOWAIT));
        CHECK_STR(status_line("3", "NSpid:"), "\t3\t1");
    }), 0);
    int deepest = WEXITSTATUS(wait_status(CHILD(2, nest(0)))); /* the test may itself have begun in one */
    CHECK(deepest >= 28 && deepest <= 32);
}

static char *numbers_in(const char *path) {
    char *all = "";
    DIR *dir = opendir(path);
    for (struct dirent *e; (e = readdir(dir));)
        if (atoi(e->d_name)) OK(asprintf(&all, "%s %s", all, e->d_name));
    closedir(dir);
    return all;
}

static void *look_at_self(void *unused) {
    on_cpu(4);
    CHECK_STR(link_target("/proc/thread-self"), "1/task/3");
    CHECK_STR(numbers_in("/proc/self/task"), " 1 3");
    CHECK_STR(status_line("1/task/3", "\nPid:"), "\t3");
    return unused;
}

MOUNT_CASE(proc_shows_the_namespace_of_its_mounter) {
    struct baton ready = new_baton();
    BIND("/proc", "outer", MS_REC);
    pid_t outside = getpid(), init = INIT(2, {
        pid_t child = CHILD(3, idle());
        OK(setpgid(child, child));
        join_thread(start_thread(look_at_self, 0));
        CHECK_STR(numbers_in("/proc"), " 1 2");
        CHECK_STR(link_target("/proc/self"), "1");
        CHECK(strstr(contents("/proc/2/stat"), "2 (") && strstr(contents("/proc/2/stat"), " 1 2 0 "));
        HOLDS("/proc/1/task/1/children", "2 ");
        CHECK_EQ(field(contents("outer/self/status"), "PPid:"), outside);
        CHECK_STR(link_target(text_of("/proc/self/fd/%ld", OK(open("/proc/2/status", O_RDONLY)), 0)), "/proc/2/status");
        OK(syscall(SYS_pidfd_send_signal, OK(open("/proc/2", O_RDONLY)), SIGTERM, NULL, 0));
        DIES(child, SIGTERM);
        CHECK_ERR(syscall(SYS_pidfd_send_signal, OK(open(text_of("outer/%ld", outside, 0), O_RDONLY)), 0, NULL, 0), EINVAL);
        ABSENT("/proc/2");
        pass(ready), idle();
    });
    take(ready);
    CHECK_STR(status_line(text_of("%ld", init, 0), "NSpid:"), text_of("\t%ld\t1", init, 0));
    int inner = OK(open(text_of("/proc/%ld/root/proc", init, 0), O_RDONLY));
    CHECK_ERR(faccessat(inner, "self", F_OK, 0), ENOENT);
    OK(faccessat(inner, "1/stat", F_OK, 0));
    OK(kill(init, SIGKILL));
    DIES(init, SIGKILL);
    CHECK_ERR(faccessat(inner, "1/stat", F_OK, 0), ENOENT);
}

static int send_as(int socket, pid_t pid) {
    struct { struct cmsghdr header; struct ucred who; } control = {{CMSG_LEN(sizeof control.who), SOL_SOCKET, SCM_CREDENTIALS}, {pid, 0, 0}};
    return sendmsg(socket, &(struct msghdr){.msg_iov = &(struct iovec){"x", 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control}, 0);
}

static pid_t next_sender(int socket) {
    struct { struct cmsghdr header; struct ucred who; } control = {.who.pid = -1};
    OK(recvmsg(socket, &(struct msghdr){.msg_iov = &(struct iovec){&(char){0}, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control}, 0));
    return control.who.pid;
}

MOUNT_CASE(sockets_and_locks_name_processes_to_each_side) {
    int ends[2], file = OK(open("file", O_CREAT | O_RDWR, 0600));
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
    for (int i = 0; i < 2; i++) OK(setsockopt(ends[i], SOL_SOCKET, SO_PASSCRED, &(int){1}, sizeof(int)));
    struct flock lock = {.l_type = F_WRLCK, .l_len = 1};
    OK(fcntl(file, F_SETLK, &lock)), OK(fcntl(ends[1], F_SETOWN, getpid())), OK(write(ends[0], "x", 1));
    pid_t init = INIT(2, {
        struct ucred peer;
        OK(getsockopt(ends[1], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer})), OK(fcntl(file, F_GETLK, &lock));
        CHECK(peer.pid == 0 && lock.l_type == F_WRLCK && lock.l_pid == 0 && fcntl(ends[1], F_GETOWN) == 0 && next_sender(ends[1]) == 0);
        OK(fcntl(file, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 1})), OK(fcntl(ends[1], F_SETOWN, 1));
        char *locks = contents("/proc/locks");
        CHECK(strstr(locks, "WRITE 1 ") && !strstr(locks, text_of(":%ld 0 0\n", stat_of("file").st_ino, 0)));
        CHECK_ERR(send_as(ends[1], 2), ESRCH);
        OK(send_as(ends[1], 1)), OK(send_as(ends[1], CHILD(3, idle())));
        idle();
    });
    CHECK_EQ(next_sender(ends[0]), init);
    CHECK_EQ(next_sender(ends[0]), atoi(contents("/proc/%d/task/%d/children", init, init)));
    lock.l_start = 1;
    OK(fcntl(file, F_GETLK, &lock));
    CHECK(lock.l_pid == init && fcntl(ends[1], F_GETOWN) == init);
    OK(kill(init, SIGKILL));
    DIES(init, SIGKILL);
}

MOUNT_CASE(system_v_names_processes_to_each_side) {
    OK(unshare(CLONE_NEWIPC));
    int queue = OK(msgget(IPC_PRIVATE, 0600)), set = OK(semget(IPC_PRIVATE, 1, 0600)), segment = OK(shmget(IPC_PRIVATE, PAGE, 0600));
    struct msqid_ds q;
    struct shmid_ds m;
    struct baton ready = new_baton();
    pid_t init = INIT(2, {
        OK(msgsnd(queue, &(long){1}, 0, 0)), OK(semop(set, &(struct sembuf){0, 1, 0}, 1)), OK(shmat(segment, NULL, 0));
        EXITS(CHILD(3, OK(msgctl(queue, IPC_STAT, &q)), CHECK(q.msg_lspid == 1 && semctl(set, 0, GETPID) == 1)), 0);
        OK(shmctl(segment, IPC_STAT, &m));
        CHECK(m.shm_cpid == 0 && m.shm_lpid == 2 && strstr(contents("/proc/sysvipc/msg"), " 1     1     0 "));
        pass(ready), idle();
    });
    take(ready);
    OK(msgctl(queue, IPC_STAT, &q));
    CHECK(q.msg_lspid == init && semctl(set, 0, GETPID) == init);
    OK(kill(init, SIGKILL));
    DIES(init, SIGKILL);
}

static long notified_by(mqd_t queue) {
    char line[128] = "";
    OK(pread(queue, line, sizeof line - 1, 0));
    return field(line, "NOTIFY_PID:");
}

MOUNT_CASE(queue_names_whom_it_notifies_to_each_side) {
    OK(unshare(CLONE_NEWIPC));
    mqd_t queue = OK(mq_open("/queue", O_RDWR | O_CREAT, 0600, NULL));
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1};
    struct baton ready = new_baton();
    OK(mq_notify(queue, &event));
    EXITS(INIT(2, CHECK_EQ(notified_by(queue), 0)), 0);
    OK(mq_notify(queue, NULL));
    pid_t init = INIT(2, {
        block(SIGUSR1);
        OK(mq_notify(queue, &event));
        EXITS(CHILD(3, CHECK_EQ(notified_by(queue), 1), OK(mq_send(queue, "x", 1, 0))), 0);
        CHECK_EQ(next_signal(SIGUSR1).si_pid, 2);
        OK(mq_notify(queue, &event));
        CHECK_EQ(notified_by(queue), 1);
        pass(ready), idle();
    });
    take(ready);
    CHECK_EQ(notified_by(queue), init);
    OK(kill(init, SIGKILL));
    DIES(init, SIGKILL);
}

MOUNT_CASE(tracer_outside_is_told_its_own_numbers) {
    struct baton go = new_baton();
    pid_t init = INIT(2, take(go), EXITS(CHILD(3, OK(raise(SIGUSR1))), 0));
    OK(ptrace(PTRACE_SEIZE, init, 0, PTRACE_O_TRACEFORK));
    pass(go);
    CHECK_EQ(wait_status(init) >> 16, PTRACE_EVENT_FORK);
    unsigned long child;
    OK(ptrace(PTRACE_GETEVENTMSG, init, 0, &child)), OK(ptrace(PTRACE_DETACH, init, 0, 0));
    CHECK_EQ(wait_status(child) >> 16, PTRACE_EVENT_STOP);
    OK(ptrace(PTRACE_CONT, child, 0, 0));
    CHECK_EQ(WSTOPSIG(wait_status(child)), SIGUSR1);
    siginfo_t info;
    OK(ptrace(PTRACE_GETSIGINFO, child, 0, &info)), OK(ptrace(PTRACE_DETACH, child, 0, 0));
    CHECK_EQ(info.si_pid, 2);
    EXITS(init, 0);
}

MOUNT_CASE(user_needs_a_namespace_of_users_too) {
    OK(chmod(".", 0777)), OK(setgid(1000)), OK(setuid(1000));
    CHECK_ERR(unshare(CLONE_NEWPID), EPERM);
    OK(unshare(CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWCGROUP));
    CHECK_ERR(mount("proc", "/proc", "proc", 0, NULL), EPERM);
    EXITS(INIT(2, CHECK_STR(numbers_in("/proc"), " 1")), 0);
}
