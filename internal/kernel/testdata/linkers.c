/* Two processes crowd one kernel, and use a file as often as a linker does. Both must stay with their files. */
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

static volatile char heap[5 << 18]; /* a process of under 1 MiB is always worth moving */

int main(void) {
    cpu_set_t all, one = {{1}};
    assert(sched_getaffinity(0, sizeof all, &all) == 0 && sched_setaffinity(0, sizeof one, &one) == 0);
    int child = fork(), status, fd = open(child ? "/tmp/a" : "/tmp/b", O_RDWR | O_CREAT, 0600);
    for (size_t n = 0; n < sizeof heap; n += 4096) heap[n] = 1;
    assert(sched_setaffinity(0, sizeof all, &all) == 0);
    for (int n = 0; n < 2000; n++) {
        assert(write(fd, "x", 1) == 1);
        for (int i = 0; i < 3000; i++) asm volatile("nop");
    }
    assert(sched_getcpu() == 0);
    if (child) {
        assert(wait(&status) == child && status == 0);
        puts("ok");
    }
}
