// tuner PID changes the priorities and limits of a process, and names each change that was not refused.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <linux/ioprio.h>

static void report(const char *what, long result) {
    if (result >= 0) printf("%s ", what);
    else if (errno != EPERM && errno != EACCES) printf("%s: %m\n", what);
}

int main(int argc, char **argv) {
    pid_t pid = atoi(argv[1]);
    cpu_set_t cpus;
    sched_getaffinity(0, sizeof cpus, &cpus);
    report("nice", setpriority(PRIO_PROCESS, pid, 1));
    report("group", setpriority(PRIO_PGRP, getpgid(pid), 2));
    report("policy", sched_setscheduler(pid, SCHED_BATCH, &(struct sched_param){0}));
    report("io", syscall(SYS_ioprio_set, IOPRIO_WHO_PROCESS, pid, IOPRIO_CLASS_IDLE << IOPRIO_CLASS_SHIFT));
    report("affinity", sched_setaffinity(pid, sizeof cpus, &cpus));
    report("limit", prlimit(pid, RLIMIT_CORE, &(struct rlimit){0, 0}, NULL));
    char path[64];
    sprintf(path, "/proc/%d/oom_score_adj", pid);
    int fd = open(path, O_WRONLY);
    report("oom", fd < 0 ? fd : write(fd, "1", 1));
}
