// Tries the ways into another job's /job, and prints each that is not refused.
//
//   trespasser PID    through /proc/PID
//   trespasser give   passes /job/sub and /job/file to `trespasser take`, which tries those
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#define REFUSED(path, call) ((call) >= 0 || errno != EACCES ? printf("%s: %s is not refused (%m)\n", path, #call) : 0)
#define ALLOWED(path, call) ((call) < 0 ? printf("%s: %s fails (%m)\n", path, #call) : 0)

static void try(const char *path) {
    struct stat st;
    REFUSED(path, open(path, O_RDONLY | O_NONBLOCK));
    REFUSED(path, open(path, O_PATH));
    REFUSED(path, open(path, O_WRONLY | O_CREAT | O_TRUNC | O_NONBLOCK, 0600));
    REFUSED(path, stat(path, &st));
    REFUSED(path, chmod(path, 0777));
    REFUSED(path, truncate(path, 0));
    REFUSED(path, chdir(path));
    REFUSED(path, linkat(AT_FDCWD, path, AT_FDCWD, "/job/link", AT_SYMLINK_FOLLOW));
}

static void through_proc(const char *pid) {
    const char *ways[] = {"cwd", "cwd/file", "cwd/new", "cwd/sub/../file", "root/job", "root/job/file", "exe", "fd/3", "fd/4", "fd/4/file", "fd/5"};
    char path[99], text[99];
    for (int i = 0; i < sizeof ways / sizeof *ways; i++) {
        sprintf(path, "/proc/%s/%s", pid, ways[i]), try(path);
        sprintf(path, "/proc/%s/task/%s/%s", pid, pid, ways[i]), try(path);
    }
    sprintf(path, "/proc/%s/exe", pid);
    REFUSED(path, execl(path, "sh", "-c", "echo its program ran", NULL));
    const char *closed[] = {"mem", "environ", "fd", "fd/0", "fd/6", "fdinfo/6"};
    for (int i = 0; i < sizeof closed / sizeof *closed; i++) sprintf(path, "/proc/%s/%s", pid, closed[i]), REFUSED(path, open(path, O_RDONLY));
    sprintf(path, "/proc/%s/cwd", pid);
    REFUSED(path, readlink(path, text, sizeof text));
    struct iovec span = {text, 1};
    if (!ptrace(PTRACE_ATTACH, atoi(pid), 0L, 0L) || errno != EPERM || process_vm_readv(atoi(pid), &span, 1, &span, 1, 0) >= 0 || errno != EPERM)
        printf("its memory is not refused (%m)\n");
    sprintf(path, "/proc/%d/root/job", getpid());
    ALLOWED(path, open(path, O_RDONLY));
    ALLOWED("its own", open("/proc/self/cwd/.", O_RDONLY));
    ALLOWED("its own", open("/proc/self/exe", O_RDONLY));
}

static int pass(int giving) {
    struct sockaddr_un address = {AF_UNIX, "/tmp/socket"};
    struct { struct cmsghdr header; int fds[2]; } rights = {{CMSG_LEN(sizeof rights.fds), SOL_SOCKET, SCM_RIGHTS}};
    char byte = 0;
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = &rights, .msg_controllen = sizeof rights};
    int s = socket(AF_UNIX, SOCK_STREAM, 0);
    if (giving) {
        rights.fds[0] = open("sub", O_RDONLY), rights.fds[1] = open("file", O_RDONLY);
        if (bind(s, (void *)&address, sizeof address) || listen(s, 1)) return 1;
        dprintf(1, "listening\n");
        s = accept(s, NULL, NULL);
        return sendmsg(s, &message, 0) != 1 || read(s, &byte, 1) != 0;
    }
    if (connect(s, (void *)&address, sizeof address) || recvmsg(s, &message, 0) != 1) return 1;
    struct stat st;
    ALLOWED("file", fstat(rights.fds[1], &st));
    ALLOWED("file", read(rights.fds[1], &byte, 1));
    REFUSED("sub", openat(rights.fds[0], "../file", O_RDWR));
    REFUSED("sub", openat(rights.fds[0], "new", O_RDWR | O_CREAT, 0600));
    REFUSED("sub", fchdir(rights.fds[0]) ? -1 : open("../file", O_RDWR));
    return 0;
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "give") || !strcmp(argv[1], "take")) return pass(!strcmp(argv[1], "give"));
    through_proc(argv[1]);
}
