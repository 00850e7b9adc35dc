// Threads and a process that take pages and a mutex from each other, move, unmap memory and run code that they rewrite.
#define PATIENT 1
#include "../../../guest/base.h"

static volatile long *shared, common[4][PAGE / sizeof(long)];
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void *share(void *arg) {
    enum { NOP = 0x00000013, TWO_NOPS = 0x00010001, RETURN = 0x00008067 };
    unsigned seed = (long)arg;
    for (int lap = 0; lap < 3; lap++) {
        unsigned *code = mmap(0, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, (lap ? MAP_PRIVATE : MAP_SHARED) | MAP_ANONYMOUS, -1, 0);
        for (int i = 0; i < 20000; i++) {
            common[i % 4][0]++;
            if (i % 1000 == 0) {
                pthread_mutex_lock(&lock);
                for (int j = 0; j < 200; j++) ++*shared;
                pthread_mutex_unlock(&lock);
                code[0] = i % 2000 ? NOP : TWO_NOPS, code[1] = RETURN;
                __asm__ volatile("fence.i" ::: "memory");
                ((void (*)(void))code)();
            }
        }
        munmap(code, PAGE);
        on_cpu(rand_r(&seed) % 2);
    }
    return arg;
}

int main(int argc, char **argv) {
    find_cpus();
    long seed = 10 * atol(argv[1]);
    shared = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!fork()) _exit(!share((void *)seed + 1));
    pthread_t thread = start_thread(share, seed + 2);
    share((void *)seed + 3);
    join_thread(thread);
    wait(0);
    puts("ok");
}
