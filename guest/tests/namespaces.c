/* User, mount, UTS, IPC and network namespaces. */
#include "check.h"
#include "mounting.h"

#include <arpa/inet.h>
#include <grp.h>
#include <ifaddrs.h>
#include <linux/nsfs.h>
#include <mqueue.h>
#include <net/if.h>
#include <sys/auxv.h>
#include <sys/ioctl.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <sys/un.h>
#include <sys/utsname.h>

enum { USER = 1000, GROUP = 2000, NOBODY = 65534 };

static void become_user(void) {
    strcpy(self, "/proc/self/exe"); /* the way to the program may be shut to the user */
    OK(chmod(".", 0777));
    OK(setgroups(0, NULL));
    OK(setgid(GROUP));
    OK(setuid(USER));
    OK(prctl(PR_SET_DUMPABLE, 1));
}

static char *proc_file(pid_t pid, const char *name) {
    char *path;
    OK(asprintf(&path, "/proc/%d/%s", pid ?: getpid(), name));
    return path;
}

static int set(pid_t pid, const char *name, const char *text) { return write_text(proc_file(pid, name), 0, text); }

/* Does what `unshare -r` does. */
static void become_root_within(int flags) {
    char users[32], groups[32];
    sprintf(users, "0 %d 1", geteuid());
    sprintf(groups, "0 %d 1\n", getegid());
    OK(unshare(CLONE_NEWUSER | flags));
    OK(set(0, "setgroups", "deny"));
    OK(set(0, "uid_map", users));
    OK(set(0, "gid_map", groups));
}

static ino_t namespace_of(pid_t pid, const char *link) { return stat_of(proc_file(pid, link)).st_ino; }

static unsigned long capabilities(void) { return strtoul(strstr(contents("/proc/self/status"), "CapEff:") + 7, NULL, 16); }

static char *hostname(void) {
    static struct utsname names;
    OK(uname(&names));
    return names.nodename;
}

static pid_t fork_with(int flags) { return syscall(SYS_clone, flags | SIGCHLD, 0, 0, 0, 0); }

MOUNT_CASE(new_mount_namespace_is_a_copy) {
    struct baton ready = new_baton(), go = new_baton();
    TMPFS("both", 0, NULL);
    PUT("both/file", "text");
    pid_t child = OK(fork_with(CLONE_NEWNS));
    if (!child) {
        on_cpu(2);
        TMPFS("childs", 0, NULL);
        PUT("childs/file", "own");
        pass(ready), take(go);
        HOLDS("both/file", "text");
        ABSENT("parents/file");
        _exit(0);
    }
    take(ready);
    CHECK(namespace_of(child, "ns/mnt") != namespace_of(0, "ns/mnt"));
    CHECK_EQ(namespace_of(child, "ns/uts"), namespace_of(0, "ns/uts"));
    CHECK_EQ(field(link_target("/proc/self/ns/mnt"), "mnt:["), namespace_of(0, "ns/mnt"));
    ABSENT("childs/file");
    HOLDS(proc_file(child, "cwd/childs/file"), "own");
    CHECK_ERR(umount(proc_file(child, "cwd/childs")), EINVAL);
    CHECK(strstr(contents("/proc/%d/mounts", child), "/childs ") && !strstr(contents("/proc/mounts"), "/childs "));
    OK(umount("both"));
    TMPFS("parents", 0, NULL);
    PUT("parents/file", "");
    pass(go);
    EXITS(child, 0);
}

MOUNT_CASE(descriptor_outlives_the_namespace_of_its_mount) {
    TMPFS("m", 0, NULL);
    int dir = OK(open("m", O_RDONLY));
    on_cpu(2);
    OK(unshare(CLONE_NEWNS));
    OK(umount("m"));
    on_cpu(3);
    OK(mkdirat(dir, "new", 0755));
    ABSENT("m/new");
}

HELPER(check_root) { return !(getauxval(AT_EUID) == 0 && !getauxval(AT_SECURE) && capabilities()); }
HELPER(check_powerless) { return capabilities() != 0; }

MOUNT_CASE(user_is_root_only_within) {
    PUT("roots", "");
    become_user();
    PUT("mine", "text");
    OK(chmod("mine", 0));
    become_root_within(0);
    on_cpu(2);
    CHECK(getuid() == 0 && getegid() == 0 && field(contents("/proc/self/status"), "Uid:") == 0);
    HOLDS("/proc/self/uid_map", "         0       1000          1\n");
    CHECK(stat_of("mine").st_uid == 0 && stat_of("roots").st_uid == NOBODY && stat_of("roots").st_gid == NOBODY);
    HOLDS("mine", "text");
    OK(chown("mine", 0, 0));
    CHECK_ERR(chown("mine", 1, -1), EINVAL);
    CHECK_ERR(setuid(1), EINVAL);
    CHECK_ERR(open("roots", O_WRONLY), EACCES);
    CHECK_ERR(chmod("roots", 0666), EPERM);
    CHECK_ERR(chown("roots", 0, 0), EPERM);
    CHECK_ERR(mknod("null", S_IFCHR | 0666, makedev(1, 3)), EPERM);
    CHECK_ERR(kill(getppid(), 0), EPERM);
    CHECK_ERR(open(proc_file(getppid(), "environ"), O_RDONLY), EACCES);
    CHECK_ERR(setgroups(0, NULL), EPERM);
    CHECK_ERR(sethostname(hostname(), strlen(hostname())), EPERM);
    CHECK_ERR(mount("x", ".", "tmpfs", 0, NULL), EPERM);
    OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 100}));
    CHECK_ERR(setrlimit(RLIMIT_NOFILE, &(struct rlimit){100, 101}), EPERM);
    EXITS(CHILD(3, exec_helper("check_root")), 0);
}

MOUNT_CASE(user_may_map_only_itself_and_once) {
    become_user();
    OK(unshare(CLONE_NEWUSER));
    CHECK(getuid() == NOBODY && capabilities());
    HOLDS("/proc/self/uid_map", "");
    HOLDS("/proc/self/setgroups", "allow\n");
    CHECK_ERR(unshare(CLONE_NEWUSER), EPERM);
    EXITS(CHILD(2, exec_helper("check_powerless")), 0);
    on_cpu(3);
    const char *invalid[] = {"0 1000", "0 1000 0", "0 1000 1 1", "a b c", "\n", "0 1000 1\n0 1001 1", "4294967295 1000 1"};
    for (int i = 0; i < COUNT(invalid); i++) CHECK_ERR(set(0, "uid_map", invalid[i]), EINVAL);
    CHECK_ERR(set(0, "uid_map", "0 0 1"), EPERM);
    CHECK_ERR(set(0, "uid_map", "0 1000 2"), EPERM);
    CHECK_ERR(set(0, "gid_map", "0 2000 1"), EPERM);
    CHECK_ERR(set(0, "setgroups", "maybe"), EINVAL);
    OK(set(0, "setgroups", "deny\n"));
    CHECK_ERR(set(0, "setgroups", "allow"), EPERM);
    OK(set(0, "gid_map", "8 2000 1"));
    OK(set(0, "uid_map", " 7\t1000  1 \n"));
    CHECK_ERR(set(0, "uid_map", "7 1000 1"), EPERM);
    CHECK(getuid() == 7 && getgid() == 8);
    EXITS(CHILD(2, exec_helper("check_powerless")), 0);
    become_root_within(0);
    HOLDS("/proc/self/uid_map", "         0          7          1\n");
    PUT("file", "");
    CHECK_EQ(stat_of("file").st_uid, 0);
}

MOUNT_CASE(parent_maps_a_range_for_its_child) {
    struct baton ready = new_baton(), go = new_baton();
    OK(chmod(".", 0777));
    pid_t child = OK(fork_with(CLONE_NEWUSER));
    if (!child) {
        on_cpu(2);
        CHECK_EQ(getuid(), NOBODY);
        pass(ready), take(go);
        gid_t group = 3;
        OK(setgroups(1, &group));
        OK(setgid(0));
        OK(setuid(0));
        CHECK(getgroups(1, &group) == 1 && group == 3);
        PUT("file", "");
        OK(chown("file", 5, 101));
        OK(setresuid(9, 9, 9));
        CHECK_EQ(capabilities(), 0);
        CHECK_ERR(setuid(0), EPERM);
        _exit(0);
    }
    take(ready);
    on_cpu(3);
    OK(set(child, "uid_map", "0 100000 10"));
    OK(set(child, "gid_map", "0 200000 10\n100 300000 10\n"));
    CHECK_ERR(set(child, "setgroups", "deny"), EPERM);
    pass(go);
    siginfo_t info;
    OK(waitid(P_PID, child, &info, WEXITED));
    CHECK(info.si_status == 0 && info.si_uid == 100009);
    CHECK(stat_of("file").st_uid == 100005 && stat_of("file").st_gid == 300001);
}

MOUNT_CASE(peers_and_senders_have_the_ids_of_the_namespace) {
    become_user();
    become_root_within(0);
    int ends[2];
    struct ucred peer;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    OK(getsockopt(ends[0], SOL_SOCKET, SO_PEERCRED, &peer, &(socklen_t){sizeof peer}));
    CHECK(peer.uid == 0 && peer.gid == 0);
    siginfo_t info;
    sigset_t set = block(SIGUSR1);
    pid_t sender = CHILD(2, OK(kill(getppid(), SIGUSR1)));
    OK(TEMP_FAILURE_RETRY(sigwaitinfo(&set, &info)));
    CHECK_EQ(info.si_uid, 0);
    OK(waitid(P_PID, sender, &info, WEXITED));
    CHECK(info.si_status == 0 && info.si_uid == 0);
    struct shmid_ds segment;
    int id = OK(shmget(IPC_PRIVATE, PAGE, 0600));
    OK(shmctl(id, IPC_STAT, &segment));
    OK(shmctl(id, IPC_SET, &segment));
    OK(shmctl(id, IPC_STAT, &segment));
    OK(shmctl(id, IPC_RMID, NULL));
    CHECK(segment.shm_perm.uid == 0 && segment.shm_perm.cgid == 0);
}

MOUNT_CASE(user_cannot_undo_the_mounts_that_it_inherits) {
    OK(mkdir("above", 0755));
    TMPFS("above/cover", MS_RDONLY | MS_NOSUID, NULL);
    become_user();
    become_root_within(CLONE_NEWNS);
    on_cpu(2);
    CHECK_ERR(umount("above/cover"), EINVAL);
    CHECK_ERR(umount2("above/cover", MNT_DETACH), EINVAL);
    CHECK_ERR(restrict_mount("above/cover", MS_NOSUID), EPERM);
    CHECK_ERR(restrict_mount("above/cover", MS_RDONLY), EPERM);
    CHECK_ERR(mount(NULL, "above/cover", NULL, MS_REMOUNT | MS_RDONLY | MS_NOSUID, "size=1m"), EPERM);
    OK(restrict_mount("above/cover", MS_RDONLY | MS_NOSUID | MS_NOEXEC));
    TMPFS("own", 0, NULL);
    CHECK_EQ(stat_of("own").st_uid, 0);
    CHECK_ERR(mount("above/cover", "own", NULL, MS_MOVE, NULL), EINVAL);
    CHECK_ERR(mount("above", "own", NULL, MS_BIND, NULL), EINVAL);
    CHECK_ERR(mount("proc", "own", "proc", 0, NULL), EPERM);
    BIND("above", "own", MS_REC);
    CHECK_ERR(umount("own/cover"), EINVAL);
    OK(umount2("own", MNT_DETACH));
    BIND("above/cover", "own", 0);
    CHECK_ERR(restrict_mount("own", 0), EPERM);
    OK(umount("own"));
    OK(chroot("own"));
    CHECK_ERR(unshare(CLONE_NEWUSER), EPERM);
}

MOUNT_CASE(uts_namespace_has_its_own_name) {
    struct baton ready = new_baton(), go = new_baton();
    char *first = strdup(hostname());
    int outer = OK(open("/proc/self/ns/uts", O_RDONLY));
    OK(unshare(CLONE_NEWUTS));
    pid_t child = CHILD(2, CHECK_STR(hostname(), first), pass(ready), take(go), CHECK_STR(hostname(), "inner"));
    take(ready);
    on_cpu(3);
    OK(sethostname("inner", 5));
    pass(go);
    EXITS(child, 0);
    HOLDS("/proc/sys/kernel/hostname", "inner\n");
    CHECK_ERR(setns(outer, CLONE_NEWNS), EINVAL);
    CHECK_ERR(setns(go.ends[0], 0), EINVAL);
    OK(setns(outer, CLONE_NEWUTS));
    CHECK_STR(hostname(), first);
}

MOUNT_CASE(open_namespace_can_be_entered_after_its_last_process) {
    struct baton ready = new_baton(), go = new_baton();
    char *file = "/dev/shm/file";
    become_user();
    pid_t child = CHILD(2, become_root_within(CLONE_NEWNS), TMPFS("/dev/shm", 0, NULL), PUT(file, "text"), pass(ready), take(go));
    take(ready);
    int users = OK(open(proc_file(child, "ns/user"), O_RDONLY)), mounts = OK(open(proc_file(child, "ns/mnt"), O_RDONLY));
    int first = OK(open("/proc/self/ns/user", O_RDONLY));
    pass(go);
    EXITS(child, 0);
    on_cpu(3);
    uid_t creator;
    OK(close(users));
    users = OK(ioctl(mounts, NS_GET_USERNS));
    OK(ioctl(users, NS_GET_OWNER_UID, &creator));
    CHECK(creator == USER && ioctl(mounts, NS_GET_NSTYPE) == CLONE_NEWNS);
    CHECK_ERR(ioctl(mounts, NS_GET_PARENT), EINVAL);
    CHECK_ERR(ioctl(OK(ioctl(users, NS_GET_PARENT)), NS_GET_PARENT), EPERM);
    CHECK_ERR(setns(mounts, 0), EPERM);
    CHECK_ERR(setns(first, 0), EINVAL);
    OK(setns(users, 0));
    OK(setns(mounts, CLONE_NEWNS));
    CHECK_EQ(getuid(), 0);
    CHECK_STR(getcwd(NULL, 0), "/");
    HOLDS(file, "text");
    CHECK_ERR(setns(first, 0), EPERM);
}

MOUNT_CASE(pidfd_leads_into_several_namespaces_at_once) {
    struct baton ready = new_baton(), go = new_baton();
    become_user();
    pid_t child = CHILD(2, become_root_within(CLONE_NEWUTS | CLONE_NEWNS), OK(sethostname("inner", 5)), pass(ready), take(go));
    take(ready);
    int pidfd = OK(syscall(SYS_pidfd_open, child, 0));
    CHECK_ERR(setns(pidfd, 0), EINVAL);
    CHECK_ERR(setns(pidfd, CLONE_NEWUTS), EPERM);
    OK(setns(pidfd, CLONE_NEWUTS | CLONE_NEWUSER));
    CHECK_STR(hostname(), "inner");
    CHECK(namespace_of(0, "ns/mnt") != namespace_of(child, "ns/mnt"));
    pass(go);
    EXITS(child, 0);
}

MOUNT_CASE(bound_namespace_lives_on) {
    PUT("kept", "");
    EXITS(CHILD(2, OK(unshare(CLONE_NEWUTS)), OK(sethostname("kept", 4)), BIND("/proc/self/ns/uts", "kept", 0)), 0);
    OK(setns(OK(open("kept", O_RDONLY)), 0));
    CHECK_STR(hostname(), "kept");
}

static void *mount_from_afar(void *cpu) {
    on_cpu((long)cpu);
    TMPFS("m", 0, NULL);
    PUT("m/file", "text");
    CHECK_ERR(unshare(CLONE_NEWUSER), EINVAL);
    pid_t child = OK(fork_with(CLONE_NEWNS | CLONE_NEWUSER | CLONE_NEWUTS));
    if (!child) _exit(access("m/file", F_OK));
    EXITS(child, 0);
    return NULL;
}

MOUNT_CASE(threads_share_their_namespaces) {
    CHECK_ERR(fork_with(CLONE_NEWNS | CLONE_FS), EINVAL);
    join_thread(start_thread(mount_from_afar, 2));
    HOLDS("m/file", "text");
}

MOUNT_CASE(ipc_namespace_has_its_own_objects) {
    enum { KEY = 77, NEW = IPC_CREAT | IPC_EXCL | 0600 };
    struct shm_info usage;
    OK(unshare(CLONE_NEWIPC)); /* whose end removes them all */
    int segment = OK(shmget(KEY, PAGE, NEW)), set = OK(semget(KEY, 1, NEW)), queue = OK(msgget(KEY, NEW));
    char *page = OK(shmat(segment, NULL, 0));
    OK(mq_open("/queue", O_CREAT | O_EXCL | O_RDWR, 0600, NULL));
    EXITS(CHILD(2, {
        CHECK_EQ(semget(KEY, 0, 0), set);
        OK(unshare(CLONE_NEWIPC));
        CHECK_ERR(semget(KEY, 0, 0), ENOENT);
        CHECK_ERR(semop(set, &(struct sembuf){0, 1, 0}, 1), EINVAL);
        CHECK_ERR(semctl(set, 0, GETVAL), EINVAL);
        CHECK_ERR(msgsnd(queue, &(long){1}, 0, 0), EINVAL);
        CHECK_ERR(msgctl(queue, IPC_RMID, NULL), EINVAL);
        CHECK_ERR(shmat(segment, NULL, 0), EINVAL);
        CHECK_ERR(mq_unlink("/queue"), ENOENT);
        OK(mq_open("/queue", O_CREAT | O_EXCL | O_RDWR, 0600, NULL));
        *(char *)OK(shmat(OK(shmget(KEY, PAGE, NEW)), NULL, 0)) = 1;
        OK(shmctl(0, SHM_INFO, (void *)&usage));
        CHECK(usage.used_ids == 1 && *page == 0);
        *page = 2;
    }), 0);
    CHECK_EQ(*page, 2);
    CHECK_EQ(shmget(KEY, 0, 0), segment);
    OK(mq_open("/queue", O_RDWR));
}

static struct sockaddr *web_server(void) {
    static struct sockaddr_in address = {.sin_family = AF_INET};
    address.sin_port = htons(80), address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    return (struct sockaddr *)&address;
}

static int call_server(void) {
    int fd = OK(socket(AF_INET, SOCK_STREAM, 0));
    return connect(fd, web_server(), sizeof(struct sockaddr_in)) ?: fd;
}

static int serve(void) {
    int fd = OK(socket(AF_INET, SOCK_STREAM, 0));
    OK(bind(fd, web_server(), sizeof(struct sockaddr_in)));
    OK(listen(fd, 4));
    OK(bind(OK(socket(AF_UNIX, SOCK_STREAM, 0)), (struct sockaddr *)&(struct sockaddr_un){AF_UNIX, "\0name"}, 7));
    return fd;
}

static int raise_loopback(void) {
    return ioctl(OK(socket(AF_INET, SOCK_DGRAM, 0)), SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = IFF_UP | IFF_LOOPBACK});
}

static int has_address(void) {
    struct ifaddrs *a;
    OK(getifaddrs(&a));
    while (a && !(a->ifa_addr && a->ifa_addr->sa_family == AF_INET)) a = a->ifa_next;
    return a && a->ifa_flags & IFF_UP;
}

MOUNT_CASE(network_namespace_has_its_own_loopback) {
    OK(unshare(CLONE_NEWNET));
    OK(raise_loopback());
    int outer = serve(), made_outside = OK(socket(AF_INET, SOCK_STREAM, 0));
    become_user();
    CHECK_ERR(raise_loopback(), EPERM);
    become_root_within(CLONE_NEWNET);
    on_cpu(2);
    int datagrams = OK(socket(AF_INET, SOCK_DGRAM, 0));
    CHECK(!has_address());
    CHECK_ERR(call_server(), ENETUNREACH);
    CHECK_ERR(sendto(datagrams, "x", 1, 0, web_server(), sizeof(struct sockaddr_in)), ENETUNREACH);
    OK(connect(made_outside, web_server(), sizeof(struct sockaddr_in)));
    OK(write(OK(accept(outer, NULL, NULL)), "x", 1));
    CHECK(!strstr(contents("/proc/net/tcp"), ":0050 ") && field(contents("/proc/net/dev"), "lo:") == 0);
    EXITS(CHILD(3, OK(raise_loopback())), 0);
    CHECK(has_address());
    OK(sendto(datagrams, "x", 1, 0, web_server(), sizeof(struct sockaddr_in)));
    CHECK_ERR(call_server(), ECONNREFUSED);
    int inner = serve();
    EXITS(CHILD(3, OK(write(OK(call_server()), "x", 1))), 0);
    CHECK_EQ(read(OK(accept(inner, NULL, NULL)), &(char){0}, 1), 1);
    CHECK(strstr(contents("/proc/net/tcp"), ":0050 ") && field(contents("/proc/net/dev"), "lo:") > 0);
}

CHIP_CASE(other_kinds_are_refused) {
    CHECK_ERR(unshare(CLONE_NEWTIME), EINVAL);
    ABSENT("/proc/self/ns/time");
}

MOUNT_CASE(lowered_limit_counts_the_objects_that_there_are) {
    OK(unshare(CLONE_NEWIPC));
    atomic_int *made = shared_memory(PAGE);
    int queues[4];
    for (int i = 0; i < COUNT(queues); i++) queues[i] = OK(msgget(IPC_PRIVATE, 0600));
    OK(msgctl(queues[0], IPC_RMID, NULL));
    OK(write_text("/proc/sys/kernel/msgmni", 0, "5"));
    pid_t children[4];
    for (int i = 0; i < COUNT(children); i++) children[i] = CHILD(i, if (msgget(i % 2 * i, IPC_CREAT | 0600) >= 0) ++*made; else CHECK_EQ(errno, ENOSPC));
    for (int i = 0; i < COUNT(children); i++) EXITS(children[i], 0);
    CHECK_EQ(*made, 2);
    OK(msgctl(queues[3], IPC_RMID, NULL));
    int last = OK(msgget(9, IPC_CREAT | 0600));
    CHECK_EQ(msgget(9, IPC_CREAT | 0600), last);
    CHECK_ERR(msgget(IPC_PRIVATE, 0600), ENOSPC);
}
