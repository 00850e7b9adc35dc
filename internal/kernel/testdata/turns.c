/* A long computation shares its CPU with a thread that sleeps briefly, and takes turns through a pipe with another CPU. */
#include "../../../guest/base.h"

static atomic_int over;
static int there[2], back[2];

static void *compute(void *unused) {
    on_cpu(1);
    for (volatile unsigned long x = 1; !over;) x = x * 3 + 1;
    return unused;
}

static void *echo(void *unused) {
    on_cpu(1);
    for (char c; OK(read(there[0], &c, 1)); OK(write(back[1], &c, 1))) usleep(300);
    return unused;
}

int main(void) {
    find_cpus();
    on_cpu(0);
    OK(pipe(there));
    OK(pipe(back));
    start_thread(compute, 0);
    start_thread(echo, 0);
    for (char sent = 0, got; sent < 12; sent++) {
        OK(write(there[1], &sent, 1));
        OK(read(back[0], &got, 1));
        CHECK_EQ(got, sent);
    }
    over = 1;
    puts("ok");
}
