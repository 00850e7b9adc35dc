/* A small process keeps a log and never sleeps, beside others that doze. Only those are moved. */
#include "../../../guest/base.h"

static void work(void) {
    for (volatile int n = 5000; n > 0; n--) {}
}

int main(void) {
    find_cpus();
    pid_t dozers[64];
    for (int n = 0; n < 4 * cpus; n++) dozers[n] = CHILD(n, on_any_cpu(); for (;;) sleep_ms(20), getppid(););
    on_cpu(0);
    for (int64_t end = now_ns() + 300000000; now_ns() < end;) work();
    int log = OK(open("/tmp/log", O_WRONLY | O_CREAT, 0600));
    on_any_cpu();
    for (int64_t end = now_ns() + 500000000; now_ns() < end;) {
        CHECK(write(log, "x", 1) == 1);
        work();
        CHECK(sched_getcpu() == 0);
    }
    for (int n = 0; n < 4 * cpus; n++) kill(dozers[n], SIGKILL);
    puts("ok");
}
