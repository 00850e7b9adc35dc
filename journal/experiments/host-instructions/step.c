/* Counts the host's instructions for each of a guest's, on a host without hardware counters.
 *
 *     cc -O2 -o step step.c && ./step PID
 *
 * PID is an instance. Until it ends, this stops its threads at random times, steps through some generated code, and reads
 * the guest's ticks off the register that counts them. So the mix is weighted by time. */
#define _GNU_SOURCE
#include <dirent.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { most_steps = 400, most_ranges = 1024, mean_gap_us = 10000 };

static struct { unsigned long start, end; } ranges[most_ranges];
static int range_count;
static long host, guest, bursts;

static FILE *open_in_proc(int id, const char *name) {
    char path[64];
    snprintf(path, sizeof path, "/proc/%d/%s", id, name);
    return fopen(path, "r");
}

static void find_translations(int pid) {
    char line[1024];
    FILE *maps = open_in_proc(pid, "maps");
    for (range_count = 0; maps && range_count < most_ranges && fgets(line, sizeof line, maps);)
        if (strstr(line, "/translations/")) range_count += sscanf(line, "%lx-%lx", &ranges[range_count].start, &ranges[range_count].end) == 2;
    if (maps) fclose(maps);
}

static int is_generated(unsigned long pc) {
    for (int i = 0; i < range_count; i++)
        if (ranges[i].start <= pc && pc < ranges[i].end) return 1;
    return 0;
}

static int is_running(int tid) {
    char state = 0;
    FILE *stat = open_in_proc(tid, "stat");
    if (stat && fscanf(stat, "%*d (%*[^)]) %c", &state) != 1) state = 0;
    if (stat) fclose(stat);
    return state == 'R';
}

/* await returns the signal that the thread must be given, or 0. */
static int await(int tid) {
    int status;
    return waitpid(tid, &status, __WALL) == tid && WIFSTOPPED(status) && WSTOPSIG(status) != SIGTRAP ? WSTOPSIG(status) : 0;
}

static void burst(int tid) {
    struct user_regs_struct first = {0}, last = {0}, now;
    if (ptrace(PTRACE_SEIZE, tid, 0, 0) < 0) return;
    ptrace(PTRACE_INTERRUPT, tid, 0, 0);
    int pending = await(tid), steps = -1;
    while (!pending && steps < most_steps && ptrace(PTRACE_GETREGS, tid, 0, &now) == 0 && is_generated(now.rip)) {
        if (++steps == 0) first = now;
        last = now;
        ptrace(PTRACE_SINGLESTEP, tid, 0, 0);
        pending = await(tid);
    }
    if (steps == most_steps) host += steps, guest += (int)first.rbx - (int)last.rbx, bursts++;
    ptrace(PTRACE_DETACH, tid, 0, pending);
}

int main(int argc, char **argv) {
    char path[64];
    int pid = argc > 1 ? atoi(argv[1]) : 0;
    snprintf(path, sizeof path, "/proc/%d/task", pid);
    for (DIR *tasks; (tasks = opendir(path)); closedir(tasks), usleep(random() % (2 * mean_gap_us))) {
        find_translations(pid);
        for (struct dirent *e; (e = readdir(tasks));)
            if (is_running(atoi(e->d_name))) burst(atoi(e->d_name));
    }
    printf("%.2f, from %ld bursts\n", (double)host / guest, bursts);
}
