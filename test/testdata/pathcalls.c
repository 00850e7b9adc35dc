// pathcalls DIR makes each call that takes a path on the file of its own name in DIR, and tells what it has found.
// With no argument it lists those names. A name that ends in / is a directory's, and in @ a link's.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

static char path[4096], other[4200], buffer[4096];
static struct stat st;
static struct statx stx;

static long size_of(int fd) { return fd < 0 || fstat(fd, &st) ? -1 : st.st_size; }

static long with_socket(int (*call)(int, __CONST_SOCKADDR_ARG, socklen_t), const char *name) {
    struct sockaddr_un address = {AF_UNIX};
    memcpy(address.sun_path, name, strnlen(name, sizeof address.sun_path - 1));
    return call(socket(AF_UNIX, SOCK_STREAM, 0), (struct sockaddr *)&address, sizeof address);
}

#define TRY(name, call)                                                               \
    if (argc < 2) {                                                                   \
        puts(name);                                                                   \
    } else {                                                                          \
        snprintf(path, sizeof path, "%s/%.*s", argv[1], (int)strcspn(name, "/@"), name); \
        snprintf(other, sizeof other, "%s.other", path);                              \
        long result = (call);                                                         \
        result < 0 ? printf("%s %s\n", name, strerrorname_np(errno)) : printf("%s %ld\n", name, result); \
    }

int main(int argc, char **argv) {
    const struct timespec times[2] = {{5}, {5}};
    TRY("open", size_of(open(path, O_RDONLY)))
    TRY("open-path", size_of(open(path, O_PATH)))
    TRY("open-create", size_of(open(path, O_WRONLY | O_CREAT, 0644)))
    TRY("open-exclusive", size_of(open(path, O_WRONLY | O_CREAT | O_EXCL, 0644)))
    TRY("open-truncate", size_of(open(path, O_WRONLY | O_TRUNC)))
    TRY("stat", syscall(SYS_newfstatat, AT_FDCWD, path, &st, 0) ?: st.st_size)
    TRY("lstat@", syscall(SYS_newfstatat, AT_FDCWD, path, &st, AT_SYMLINK_NOFOLLOW) ?: st.st_size)
    TRY("statx", statx(AT_FDCWD, path, 0, STATX_SIZE, &stx) ?: (long)stx.stx_size)
    TRY("statfs", statfs(path, (struct statfs *)buffer))
    TRY("access", syscall(SYS_faccessat, AT_FDCWD, path, F_OK))
    TRY("access2", syscall(SYS_faccessat2, AT_FDCWD, path, F_OK, AT_EACCESS))
    TRY("readlink@", readlink(path, buffer, sizeof buffer))
    TRY("dangling@", readlink(path, buffer, sizeof buffer))
    TRY("utimens", utimensat(AT_FDCWD, path, times, 0))
    TRY("watch", inotify_add_watch(inotify_init(), path, IN_MODIFY))
    TRY("truncate", truncate(path, 1))
    TRY("chmod", chmod(path, 0600))
    TRY("chown", chown(path, getuid(), getgid()))
    TRY("unlink", unlink(path))
    TRY("rmdir/", rmdir(path))
    TRY("mkdir", mkdir(path, 0755))
    TRY("mknod", mknod(path, S_IFREG | 0644, 0))
    TRY("symlink", symlink("target", path))
    TRY("link-from", link(path, other))
    TRY("link-to", (close(creat(other, 0644)), link(other, path)))
    TRY("rename-from", rename(path, other))
    TRY("rename-to", (close(creat(other, 0644)), rename(other, path)))
    TRY("listxattr", listxattr(path, buffer, sizeof buffer) < 0 && errno == ENOENT ? -1 : 0)
    TRY("getxattr", getxattr(path, "user.none", buffer, sizeof buffer) < 0 && errno == ENOENT ? -1 : 0)
    TRY("setxattr", setxattr(path, "user.none", "", 0, XATTR_REPLACE) < 0 && errno == ENOENT ? -1 : 0)
    TRY("removexattr", removexattr(path, "user.none") < 0 && errno == ENOENT ? -1 : 0)
    TRY("connect", with_socket(connect, path))
    TRY("execve", execl(path, path, NULL))
    TRY("chdir/", chdir(path))
}
