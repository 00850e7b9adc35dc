/* walker DIR...: has a stat of each name beneath some directories, beside a child that sleeps with 3 MiB. It prints what came of each. */
#include "../../../guest/base.h"
#include <dirent.h>

static long walk(int fd) {
    DIR *dir = fdopendir(fd);
    long names = 0, beneath;
    struct stat st;
    for (struct dirent *e; errno = 0, e = readdir(dir);) {
        if (e->d_name[0] == '.') continue;
        if (fstatat(fd, e->d_name, &st, 0) < 0) break;
        CHECK_EQ(st.st_ino, e->d_ino);
        if (names++, !S_ISDIR(st.st_mode)) continue;
        int child = openat(fd, e->d_name, O_RDONLY);
        if (child < 0 || (beneath = walk(child)) < 0) break;
        names += beneath;
    }
    int failure = errno;
    closedir(dir);
    return (errno = failure) ? -1 : names;
}

int main(int argc, char **argv) {
    int ready[2];
    find_cpus(), OK(pipe(ready));
    pid_t sleeper = CHILD(2, memset(private_memory(3 << 20), 1, 3 << 20); OK(write(ready[1], "", 1)); pause());
    OK(read(ready[0], ready + 1, 1));
    on_cpu(0);
    for (int i = 1; i < argc; i++) {
        int fd = open(argv[i], O_RDONLY);
        long names = fd < 0 ? -1 : walk(fd);
        if (names < 0) CHECK_EQ(errno, ENOMEM);
        printf("%ld\n", names);
    }
    kill(sleeper, SIGTERM), DIES(sleeper, SIGTERM);
}
