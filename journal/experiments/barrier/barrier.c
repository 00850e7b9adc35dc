/* A thread on each CPU meets the others at a barrier, again and again. Prints the milliseconds of each meeting. */
#include "../../../guest/base.h"

static pthread_barrier_t barrier __attribute__((aligned(PAGE)));

static void *meet(void *me) {
    on_cpu((long)me);
    for (int n = 0; n < 20; n++) {
        int64_t start = now_ns();
        pthread_barrier_wait(&barrier);
        if (!me) printf("%ld ", (now_ns() - start) / 1000000);
        sleep_ms(1);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[COUNT(cpu_ids)];
    find_cpus();
    pthread_barrier_init(&barrier, NULL, cpus);
    for (long n = 1; n < cpus; n++) threads[n] = start_thread(meet, n);
    meet(0);
    for (int n = 1; n < cpus; n++) join_thread(threads[n]);
    puts("");
}
