// Lends a file to a child on another kernel, and takes it back. docs/capabilities.md says how to run it.
#define _GNU_SOURCE
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include "../rookery.h"

int main(void) {
    int file = memfd_create("secret", 0), status;
    write(file, "hello", 6);
    int loan = cap_derive(file, CAP_READ | CAP_MAP);
    int child = fork();
    if (child == 0) {
        cpu_set_t third = {0};
        CPU_SET(3, &third);
        sched_setaffinity(0, sizeof third, &third);
        char *text = mmap(0, 6, PROT_READ, MAP_SHARED, loan, 0);
        dprintf(1, "kernel %d reads: %s\n", sched_getcpu(), text);
        raise(SIGSTOP);
        return *(volatile char *)text; // too late
    }
    waitpid(child, &status, WUNTRACED);
    cap_revoke(file);
    kill(child, SIGCONT);
    wait(&status);
    printf("after the revoke: %s\n", WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV ? "SIGSEGV" : "still readable");
}
