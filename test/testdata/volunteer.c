/* Under a limit of 64 MiB, the smaller of two processes is killed if its oom_score_adj asks for that. */
#include "../../guest/base.h"

static void use(long mib) {
    long *p = private_memory(mib << 20);
    OK(madvise(p, mib << 20, MADV_DONTFORK));
    for (long i = 0; i < mib << 17; i += PAGE / sizeof *p) p[i] = i + mib;
}

int main(void) {
    find_cpus();
    use(50);
    DIES(CHILD(1, OK(write(OK(open("/proc/self/oom_score_adj", O_WRONLY)), "1000", 4)); use(25); pause()), SIGKILL);
}
