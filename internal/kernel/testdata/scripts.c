/* A script stays on a kernel where all others wait, unless many of those are its kin. */
#include "../../../guest/base.h"

int main(int argc, char **argv) {
    if (argc > 1) return sched_getcpu() != 0;
    int script = OK(open("/tmp/script", O_WRONLY | O_CREAT, 0700));
    OK(dprintf(script, "#!%s\n", realpath("/proc/self/exe", NULL)));
    OK(close(script));
    find_cpus();
    on_cpu(0);
    pid_t waiting[3];
    for (int kin = 0; kin <= 3; kin++) {
        EXITS(CHILD(0, on_any_cpu(); execl("/tmp/script", "script", NULL)), kin == 3);
        EXITS(CHILD(0, EXITS(CHILD(0, on_any_cpu(); execl("/tmp/script", "script", NULL)), kin == 3)), 0);
        if (kin < 3) waiting[kin] = CHILD(0, pause());
        sleep_ms(10);
    }
    for (int kin = 0; kin < 3; kin++) kill(waiting[kin], SIGKILL);
    puts("ok");
}
