// Two threads write two variables of one page, which have C++'s names.
#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>

__asm__(".bss; .balign 4096; .type _ZN5stats4hitsE, @object; .type _ZN5stats6missesE, @object\n"
        "_ZN5stats4hitsE: .zero 8; .size _ZN5stats4hitsE, 8\n"
        "_ZN5stats6missesE: .zero 8; .size _ZN5stats6missesE, 8; .balign 4096; .text");
extern volatile long _ZN5stats4hitsE, _ZN5stats6missesE;

static void *count(void *second) {
    sched_setaffinity(0, sizeof(long), (cpu_set_t *)&(long){second ? 2 : 4});
    volatile long *counter = second ? &_ZN5stats6missesE : &_ZN5stats4hitsE;
    for (long i = 0; i < 5000000; i++) ++*counter;
    return NULL;
}

int main(void) {
    pthread_t other;
    pthread_create(&other, NULL, count, &other);
    count(NULL);
    return pthread_join(other, NULL);
}
