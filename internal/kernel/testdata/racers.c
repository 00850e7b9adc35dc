// Threads and processes that compute for a few quanta of lockstep, make calls, move, sleep and end at odd times.
// With "chatter", two processes only make calls.
#define PATIENT 1
#include "../../../guest/base.h"

static void burn(long instructions) {
    instructions /= 2;
    __asm__ volatile("1: addi %0, %0, -1; bnez %0, 1b" : "+r"(instructions));
}

static void *race(void *arg) {
    unsigned seed = (long)arg;
    for (int lap = 0; lap < 4; lap++) {
        burn(1000 + rand_r(&seed) % 4000000);
        switch (rand_r(&seed) % 4) {
        case 0: on_cpu(rand_r(&seed) % cpus); break;
        case 1: usleep(rand_r(&seed) % 20000); break;
        case 2: close(open("/tmp/shared", O_WRONLY | O_CREAT, 0600)); break;
        }
    }
    return arg;
}

int main(int argc, char **argv) {
    find_cpus();
    if (!strcmp(argv[1], "chatter")) {
        int child = fork();
        on_cpu(!child);
        for (int i = 0; i < 20000; i++) syscall(SYS_getppid);
        if (!child) _exit(0);
        wait(0);
    } else {
        long seed = 10 * atol(argv[1]);
        int victim = fork();
        if (!victim) for (on_cpu(1);;) {}
        if (!fork()) _exit(!race((void *)seed + 1));
        pthread_t thread = start_thread(race, seed + 2);
        race((void *)seed + 3);
        join_thread(thread);
        kill(victim, SIGKILL);
        while (wait(0) > 0) {}
    }
    puts("ok");
}
