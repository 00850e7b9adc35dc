/* Kernel 3 hears nothing from kernel 0 from half a second on, until the twelfth. */
#include "../../../guest/base.h"

#include <sys/sysinfo.h>
#include <sys/time.h>

#define MILLISECONDS(call) ({ int64_t began = now_ns(); OK(call); (now_ns() - began) / 1000000; })

enum { HELD = 8 << 20 };

static void ask(void) {
    struct sysinfo info;
    OK(sysinfo(&info));
    CHECK(info.totalram - info.freeram > HELD && info.procs == 4);
}

static void read_total(void) {
    char text[100] = "";
    OK(read(open("/proc/loadavg", O_RDONLY), text, sizeof text - 1));
    CHECK(strstr(text, "/4 "));
}

static void ring(int signal) {}

int main(void) {
    find_cpus(), on_cpu(0);
    pid_t holder = CHILD(3, sleep_ms(700); memset(private_memory(HELD), 1, HELD); pause());
    sleep_ms(1000);
    CHECK(MILLISECONDS(sysconf(_SC_PHYS_PAGES)) < 10);

    pid_t askers[] = {CHILD(0, ask()), CHILD(0, read_total())};
    sleep_ms(3500);
    for (int i = 0; i < COUNT(askers); i++) OK(kill(askers[i], SIGKILL)), CHECK(MILLISECONDS(({ DIES(askers[i], SIGKILL); 0; })) < 100);

    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ring}, NULL)); /* without SA_RESTART */
    struct itimerval often = {{0, 20000}, {0, 20000}};
    askers[0] = CHILD(0, OK(setitimer(ITIMER_REAL, &often, NULL)); ask(); sleep_ms(100));
    askers[1] = CHILD(0, OK(setitimer(ITIMER_REAL, &often, NULL)); read_total(); sleep_ms(100));
    EXITS(askers[0], 0), EXITS(askers[1], 0);
    OK(kill(holder, SIGKILL)), DIES(holder, SIGKILL);
}
