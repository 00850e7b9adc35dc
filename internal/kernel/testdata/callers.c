/* Threads that do little but ask about a file would each call their home for it, and so none is sent away. */
#include "../../../guest/base.h"

enum { THREADS = 4, CALLS = 20000 };

static int home;

static void *work(void *unused) {
    for (int call = 0; call < CALLS; call++) {
        OK(fstat(1, &(struct stat){0}));
        CHECK_EQ(sched_getcpu(), home);
    }
    return NULL;
}

int main(void) {
    pthread_t threads[THREADS];
    for (volatile int n = 0; n < 100000; n++) {} /* until it has been placed */
    home = sched_getcpu();
    for (int n = 0; n < THREADS; n++) threads[n] = start_thread(work, 0);
    for (int n = 0; n < THREADS; n++) join_thread(threads[n]);
    puts("ok");
}
