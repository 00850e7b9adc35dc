/* Linked with --wrap=chdir, this moves a guest test into a PID namespace within another as it begins, whose homes are other CPUs. */
#include "../../../guest/base.h"

#include <sys/mount.h>

int __real_chdir(const char *path);

/* Returns in a child. The parent reaps all that it gets, and ends with that one. */
static void descend(int cpu) {
    pid_t child = OK(fork());
    if (child == 0) return;
    on_cpu(cpu);
    int status;
    while (OK(wait(&status)) != child) {}
    _exit(status != 0);
}

int __wrap_chdir(const char *path) {
    if (!getenv("NUMBERED")) {
        setenv("NUMBERED", "", 1);
        find_cpus();
        for (int cpu = 1; cpu <= 2; cpu++) {
            on_cpu(cpu);
            OK(unshare(CLONE_NEWPID | CLONE_NEWNS));
            descend(cpu);
        }
        OK(mount("proc", "/proc", "proc", 0, NULL));
        descend(3);
        on_cpu(0), on_any_cpu();
        OK(setsid());
    }
    return __real_chdir(path);
}
