/* Workers compute by themselves, and now and then take locks that all lie on one page, as a compressor's do.
 * They must come to use 8 kernels at once. It fails by never getting that far. */
#include "../../../guest/base.h"

enum { WORKERS = 12, WANTED = 8 };

static struct { pthread_mutex_t lock; int cpu; } workers[WORKERS];

static void *work(void *me) {
    for (;;) {
        for (volatile int n = 0; n < 300000; n++) {}
        pthread_mutex_lock(&workers[(long)me].lock);
        workers[(long)me].cpu = sched_getcpu();
        pthread_mutex_unlock(&workers[(long)me].lock);
    }
    return NULL;
}

int main(void) {
    for (long n = 0; n < WORKERS; n++) start_thread(work, n);
    for (int used = 0; __builtin_popcount(used) < WANTED;) {
        sleep_ms(5);
        used = 0;
        for (int n = 0; n < WORKERS; n++) {
            pthread_mutex_lock(&workers[n].lock);
            used |= 1 << workers[n].cpu;
            pthread_mutex_unlock(&workers[n].lock);
        }
    }
    puts("ok");
}
