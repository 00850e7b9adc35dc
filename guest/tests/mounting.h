/* What the tests of mounts and of namespaces share. Include it after check.h. */
#ifndef MOUNTING_H
#define MOUNTING_H

#include "text.h"

#include <sys/mount.h>
#include <sys/statvfs.h>

static inline void own_mounts(void) {
    OK(unshare(CLONE_NEWNS));
    OK(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL));
}

/* A root's case that runs in a process and a mount namespace of its own, so that it leaves nothing mounted. */
#define MOUNT_CASE(name) \
    static void apart_##name(void); \
    CASE_OF(name, "mounts") { EXITS(CHILD(1, own_mounts(), apart_##name()), 0); } \
    static void apart_##name(void)

static inline int write_text(const char *path, int flags, const char *text) {
    int fd = open(path, O_WRONLY | flags, 0644);
    if (fd < 0) return -1;
    int written = write(fd, text, strlen(text)), error = errno;
    OK(close(fd));
    errno = error;
    return written;
}

#define PUT(path, text) OK(write_text(path, O_CREAT | O_TRUNC, text))
#define HOLDS(path, text) CHECK_STR(contents("%s", path), text)
#define ABSENT(path) CHECK_ERR(access(path, F_OK), ENOENT)
#define TMPFS(path, flags, options) (mkdir(path, 0755), OK(mount("scratch", path, "tmpfs", flags, options)))
#define BIND(from, to, flags) (mkdir(to, 0755), OK(mount(from, to, NULL, MS_BIND | (flags), NULL)))

static inline int restrict_mount(const char *path, int flags) { return mount(NULL, path, NULL, MS_REMOUNT | MS_BIND | flags, NULL); }

static inline struct stat stat_of(const char *path) {
    struct stat st;
    if (stat(path, &st)) FAIL("stat %s: %m", path);
    return st;
}

/* A baton lets two processes take turns. */
struct baton { int ends[2]; };

static inline struct baton new_baton(void) {
    struct baton b;
    OK(pipe(b.ends));
    return b;
}

static inline void pass(struct baton b) { OK(write(b.ends[1], "", 1)); }
static inline void take(struct baton b) { CHECK_EQ(read(b.ends[0], &(char){0}, 1), 1); }

#endif
