/* For messages_test.go. Has k other kernels use a range, says so, and changes it when the host answers.
 * Every kernel runs a thread of the process. The caller stays where it began, beside its input. */
#include "../../guest/base.h"

enum { SIZE = 256 * PAGE, RW = PROT_READ | PROT_WRITE };

static pthread_barrier_t gate;
static char *range;
static int file, holders, first;

static void *user(void *argument) {
    long me = (long)argument;
    on_cpu(first + me);
    for (char byte;;) {
        pthread_barrier_wait(&gate);
        if (me <= holders) {
            range[me * 4 * PAGE] = range[0];
            if (file) CHECK_EQ(pread(file, &byte, 1, 0), 1); /* for a grant of the attributes too */
        }
        pthread_barrier_wait(&gate);
    }
    return NULL;
}

static void tell_host(const char *call) {
    char c;
    dprintf(1, "%s %d\n", call, holders);
    CHECK_EQ(read(0, &c, 1), 1);
}

static void share(int through_file) {
    file = through_file ? OK(memfd_create("range", 0)) : 0;
    if (file) OK(ftruncate(file, SIZE));
    /* The gaps keep it from being joined with a neighbour, whose holders it would then have. */
    char *room = OK(mmap(NULL, SIZE + 2 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    range = OK(mmap(room + PAGE, SIZE, RW, MAP_FIXED | (file ? MAP_SHARED : MAP_PRIVATE | MAP_ANONYMOUS), file ?: -1, 0));
    range[0] = 1;
    pthread_barrier_wait(&gate);
    pthread_barrier_wait(&gate);
}

/* The first two talks bring back whatever pages of the caller's own the others have taken. */
#define COUNTED(name, call) (tell_host("ready"), tell_host("ready"), OK(call), tell_host(name))

int main(void) {
    find_cpus();
    on_cpu(first = sched_getcpu());
    pthread_barrier_init(&gate, NULL, cpus);
    for (long n = 1; n < cpus; n++) start_thread(user, n);
    int counts[] = {0, 4, cpus - 1};
    for (int n = 0; n < COUNT(counts); n++) {
        holders = counts[n];
        share(0), COUNTED("munmap", munmap(range, SIZE));
        share(0), COUNTED("mprotect", mprotect(range, SIZE, PROT_READ));
        share(0), COUNTED("MAP_FIXED", mmap(range, SIZE, RW, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        share(1), COUNTED("truncate", ftruncate(file, 0));
    }
}
