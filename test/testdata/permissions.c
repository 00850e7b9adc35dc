/* Random calls on a few files by threads of random credentials, each on another CPU. It prints every outcome, and what
 * became of the file, to be compared with Linux. Usage, as root and in an empty folder of tmpfs: permissions SEED COUNT */
#include "../../guest/base.h"

#include <grp.h>
#include <linux/capability.h>
#include <sys/inotify.h>
#include <sys/prctl.h>

static uint64_t state;

static unsigned pick(unsigned n) {
    state = state * 6364136223846793005u + 1442695040888963407u;
    return (state >> 33) % n;
}

#define ONE_OF(type, ...) ((type[]){__VA_ARGS__}[pick(COUNT(((type[]){__VA_ARGS__})))])

static int id(void) { return ONE_OF(int, 0, 61001, 61002); }
static int id_or_none(void) { return pick(3) ? id() : -1; }
static const char *path(void) { return ONE_OF(const char *, "a", "b", "c", "a/a", "a/b", "b/a", "b/b", "a/a/a", "a/.", "b/", "a/../c"); }
static mode_t mode(void) { return pick(2) ? ONE_OF(mode_t, 0777, 01777, 02777, 0755, 06777, 0666) : pick(010000); }

static void choose_credentials(void) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2] = {0};
    int real = id(), effective = pick(4) ? real : id(), group = id(), real_group = pick(4) ? group : id(), other = id();
    unsigned capabilities = pick(2) ? 0 : pick(32);
    OK(setgroups(pick(2), &(gid_t){other}));
    OK(setresgid(real_group, group, -1));
    OK(prctl(PR_SET_KEEPCAPS, 1));
    OK(setresuid(real, effective, real));
    sets[0].permitted = capabilities, sets[0].effective = capabilities;
    OK(syscall(SYS_capset, &header, sets));
    umask(ONE_OF(int, 0, 0, 022, 070));
    printf("%d/%d:%d caps %02x ", real, effective, group, capabilities);
}

#define CALL(name, ...) (printf(#name " %s %s %o %d %d", p, q, m, u, g), name(__VA_ARGS__))

static int open_and_use(const char *p, mode_t m, int u, int g) {
    int access = pick(3), flags = access | ONE_OF(int, 0, 0, O_CREAT, O_CREAT | O_EXCL, O_TRUNC, O_NOATIME, O_NOFOLLOW, O_DIRECTORY, O_TMPFILE), use = pick(6);
    printf(" flags %o use %d", flags & ~(O_DIRECTORY | O_NOFOLLOW), use);
    int fd = open(p, flags | O_NONBLOCK, m);
    if (fd < 0) return fd;
    printf(" opened");
    switch (use) {
    case 0: return write(fd, "x", 1) < 0 ? -1 : 0;
    case 1: return ftruncate(fd, 0);
    case 2: return fchmod(fd, m);
    case 3: return fchown(fd, u, g);
    case 4: return fcntl(fd, F_SETFL, O_NOATIME);
    }
    return futimens(fd, NULL);
}

static int call(const char *p, const char *q) {
    mode_t m = mode();
    int u = id_or_none(), g = id_or_none();
    switch (pick(21)) {
    case 0: case 1: return CALL(mkdir, p, m);
    case 2: return CALL(mknod, p, m | (m & 1 ? S_IFREG : S_IFIFO), 0);
    case 3: return CALL(unlink, p);
    case 4: return CALL(rmdir, p);
    case 5: return CALL(rename, p, q);
    case 6: return CALL(renameat2, AT_FDCWD, p, AT_FDCWD, q, m & 1 ? RENAME_EXCHANGE : RENAME_NOREPLACE);
    case 7: return CALL(link, p, q);
    case 8: return CALL(symlink, m & 1 ? "a" : "b", p);
    case 9: case 10: return CALL(chmod, p, m);
    case 11: return CALL(lchown, p, u, g);
    case 12: return CALL(access, p, m & 7);
    case 13: return CALL(chdir, p);
    case 14: return CALL(truncate, p, m & 1);
    case 15: return CALL(utimensat, AT_FDCWD, p, m & 1 ? NULL : (struct timespec[2]){0}, 0);
    case 16: return CALL(inotify_add_watch, inotify_init(), p, IN_OPEN);
    }
    return CALL(open_and_use, p, m, u, g);
}

int main(int argc, char **argv) {
    struct stat st;
    find_cpus();
    OK(chmod(".", 01777));
    for (int i = 0; i < atoi(argv[2]); i++) {
        state = (atol(argv[1]) * 1000003 + i) * 0x9e3779b97f4a7c15u;
        const char *p = path(), *q = path();
        fflush(stdout);
        EXITS(CHILD(i, {
            if (pick(4)) choose_credentials();
            printf(": %s", call(p, q) < 0 ? strerror(errno) : "done");
            fflush(stdout);
        }), 0);
        if (lstat(p, &st) == 0) printf(", and it is %o of %d:%d", st.st_mode, st.st_uid, st.st_gid);
        puts("");
    }
}
