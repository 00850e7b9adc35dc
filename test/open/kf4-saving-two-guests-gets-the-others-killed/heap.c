/* heap CPU MIB: fills memory with noise, reads its stdin to the end, and checks the memory. Each "?" gets an answer, and with MIB & 2 a store to each page. */
#define _GNU_SOURCE
#include <sched.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void*spin(void*a){for(volatile long i=0;;i++)if(i%3000000==0)usleep(1000);}
int main(int argc, char **argv) {
    static char input[1 << 16]; cpu_set_t one; CPU_ZERO(&one); CPU_SET(atoi(argv[1]), &one);
    if (sched_setaffinity(0, sizeof one, &one)) return 3;
    unsigned long m=atol(argv[2]), n = m<<17, *h = mmap(0, n*8, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), x=1+atoi(argv[1]), r=0;
    for (long p = 0; p < n; p++) x^=x<<13,x^=x>>7,x^=x<<17,h[p] = x;
    pthread_t t; if(m&1) pthread_create(&t,0,spin,0);
    dprintf(1, "full\n");
    for (long k; (k = read(0, input, sizeof input)) > 0;)
        if (memchr(input, '?', k)) { if(m&2){for(long p=0;p<n;p+=512)h[p]++; r++;} dprintf(1, "here\n");}
    x=1+atoi(argv[1]);
    for (long p = 0; p < n; p++) {x^=x<<13,x^=x>>7,x^=x<<17; if(h[p]!=x+(p%512?0:r)) return 4;}
    dprintf(1, "right\n");
}
