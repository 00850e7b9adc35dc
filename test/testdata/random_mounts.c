/* random_mounts FIRST COUNT: for each seed, makes random calls on mounts and on the files in them, and prints what comes of each.
 * Linux and a chip must print the same. The working directory is covered by a tmpfs, which becomes the root. */
#include "../../guest/base.h"

#include <sys/mount.h>
#include <sys/statvfs.h>

enum { STEPS = 250 };

static int proc, held = -1;

static char *random_path(char *path) {
    static const char *const names[] = {"a", "a", "a", "b", "b", "c", "f", "..", "."};
    strcpy(path, random() % 3 ? "/" : "");
    for (int depth = random() % 5 / 2; depth >= 0; depth--) strcat(strcat(path, names[random() % COUNT(names)]), depth ? "/" : "");
    return path;
}

static void show(const char *call, const char *from, const char *to, long result) {
    printf("%s %s %s: %s\n", call, from, to, result < 0 ? strerrorname_np(errno) : "ok");
}

static int by_text(const void *a, const void *b) { return strcmp(*(char **)a, *(char **)b); }

/* Prints each mount's place, root, access and source, and returns how many there are. */
static int show_mounts(void) {
    char *lines[4096], root[PATH_MAX], place[PATH_MAX], access[3], source[32];
    int count = 0;
    FILE *list = fdopen(OK(openat(proc, "self/mountinfo", O_RDONLY)), "r");
    while (fscanf(list, "%*d %*d %*s %s %s %2s%*[^-]- %*s %31s %*[^\n]", root, place, access, source) == 4)
        OK(asprintf(&lines[count++], "  %s %s %s %s", place, root, access, source));
    fclose(list);
    qsort(lines, count, sizeof *lines, by_text);
    for (int i = 0; i < count; i++) puts(lines[i]);
    return count;
}

static void show_file(const char *path) {
    struct stat st;
    struct statvfs fs;
    char link[32], name[PATH_MAX] = "";
    int fd = openat(held >= 0 && random() % 2 ? held : AT_FDCWD, path, O_RDONLY);
    if (show("open", path, "", fd), fd < 0) return;
    OK(fstat(fd, &st));
    OK(fstatvfs(fd, &fs));
    sprintf(link, "self/fd/%d", fd);
    OK(readlinkat(proc, link, name, sizeof name - 1));
    printf("  %s mode %o, owner %d, flags %ld\n", name, st.st_mode, st.st_uid, fs.f_flag & (ST_RDONLY | ST_NOEXEC));
    OK(close(fd));
}

static void step(int number, int *mounts) {
    char a[64], b[64], text[PATH_MAX] = "", options[32];
    int kind = random() % 30, coin = random() % 2, rare = random() % 4 == 0, fd;
    random_path(a), random_path(b);
    sprintf(options, "uid=%d", number);
    if (kind < 5 && *mounts > 40) kind = 5;
    switch (kind) {
    case 0 ... 1: show("tmpfs", a, "", mount(options, a, "tmpfs", 0, options)); break;
    case 2 ... 4: show(coin ? "rbind" : "bind", a, b, mount(a, b, NULL, MS_BIND | coin * MS_REC, NULL)); break;
    case 5 ... 6: show(rare ? "detach" : "umount", a, "", umount2(a, rare * MNT_DETACH)); break;
    case 7: show("move", a, b, mount(a, b, NULL, MS_MOVE, NULL)); break;
    case 8: show("restrict", a, "", mount(NULL, a, NULL, MS_REMOUNT | MS_BIND | rare * MS_RDONLY | coin * MS_NOEXEC, NULL)); break;
    case 9: show("propagate", a, "", mount(NULL, a, NULL, (rare ? MS_UNBINDABLE : MS_PRIVATE) | coin * MS_REC, NULL)); break;
    case 10: show("pivot", a, b, syscall(SYS_pivot_root, a, b)); break;
    case 11: show("unshare", "", "", rare ? unshare(CLONE_NEWNS) : 0); break;
    case 12 ... 17: show("mkdir", a, "", mkdir(a, 0700 | number % 64)); break;
    case 18: show("creat", a, "", fd = creat(strcat(a, "/f"), 0600 | number % 64)), close(fd); break;
    case 19: show(coin ? "rmdir" : "unlink", a, "", coin ? rmdir(a) : unlink(a)); break;
    case 20: show("rename", a, b, rename(a, b)); break;
    case 21: show("chown", a, "", chown(a, number, 0)); break;
    case 22 ... 23: show("chdir", a, "", chdir(a)), show("getcwd", text, "", syscall(SYS_getcwd, text, sizeof text)); break;
    case 24: close(held), show("hold", a, "", held = open(a, O_RDONLY)); break;
    case 25: on_cpu(number); break;
    default: show_file(a);
    }
    if (kind <= 10) *mounts = show_mounts();
}

static void play(int seed) {
    printf("seed %d\n", seed);
    srandom(seed);
    OK(unshare(CLONE_NEWNS));
    OK(mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL));
    char *top = getcwd(NULL, 0);
    OK(mount("top", top, "tmpfs", 0, NULL));
    OK(chdir(top));
    OK(chroot("."));
    for (int number = 1, mounts = 0; number <= STEPS; number++) step(number, &mounts);
    fflush(stdout);
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 3);
    find_cpus();
    umask(0);
    proc = OK(open("/proc", O_PATH));
    for (int i = 0; i < atoi(argv[2]); i++) EXITS(CHILD(i, play(atoi(argv[1]) + i)), 0);
}
