/* Programs start on a crowded kernel. One that makes a file stays to fill it, as ar does, unless it runs on for long. */
#include "../../../guest/base.h"

#include <sys/prctl.h>

static void check_placed(char *self, char *how, char *laps, int away) {
    EXITS(CHILD(0, on_any_cpu(); execl(self, self, how, laps, NULL)), away);
}

int main(int argc, char **argv) {
    for (int lap = argc > 1 ? atoi(argv[2]) : 0; lap > 0; lap--) {
        OK(close(OK(open("/tmp/archive", O_RDWR | (strcmp(argv[1], "create") ? 0 : O_CREAT), 0600))));
        for (volatile int n = 50000; n > 0; n--) {}
        if (sched_getcpu() != 0) return 1;
    }
    if (argc > 1) return 0;
    find_cpus();
    on_cpu(0);
    pid_t crowd = CHILD(0, OK(prctl(PR_SET_PDEATHSIG, SIGKILL)); for (volatile long n = 0;; n++) {});
    check_placed(argv[0], "create", "1", 0);
    check_placed(argv[0], "open", "1", 1);
    check_placed(argv[0], "create", "100", 1);
    kill(crowd, SIGKILL);
    puts("ok");
}
