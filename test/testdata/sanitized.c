/* Threads that allocate side by side, for AddressSanitizer. With an argument, the last of them uses what it has freed. */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

enum { THREADS = 8 };

static void *churn(void *errs) {
    for (int i = 0; i < 2000; i++) {
        char *volatile p = memset(malloc(1 + i * 37), i, 1 + i * 37);
        free(p);
        if (errs && i == 1500) *p = 0;
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, churn, i == THREADS - 1 ? argv[1] : NULL);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
}
