/* What gdb must not spoil. The argument names a scene, and each ends with 0 if all went as on Linux. */
#include "../../guest/base.h"

static int ends[2];
static volatile int handled;
static _Atomic int passed;

__attribute__((noipa)) int marker(void) { return 0; }
long twice(long x) { return 2 * x; }
static void count(int signal) { handled++; }

static void *read_a_byte(void *unused) {
    char byte = '?';
    CHECK_EQ(read(ends[0], &byte, 1), 1);
    CHECK_EQ(byte, 'A');
    return unused;
}

static void *pass_markers(void *cpu) {
    on_cpu((long)cpu);
    for (int i = 0; i < 20; i++) marker();
    passed++;
    return cpu;
}

int main(int argc, char **argv) {
    find_cpus();
    signal(SIGUSR1, count);
    if (!strcmp(argv[1], "children")) {
        EXITS(CHILD(1, _exit(marker())), 0);
        pid_t borrower = vfork();
        if (borrower == 0) _exit(marker());
        EXITS(borrower, 0);
    } else if (!strcmp(argv[1], "read")) {
        OK(pipe(ends));
        pthread_t reader = start_thread(read_a_byte, 0);
        sleep_ms(300);
        marker();
        OK(write(ends[1], "A", 1));
        join_thread(reader);
    } else if (!strcmp(argv[1], "signals")) {
        marker();
        CHECK_EQ(handled, 1);
        raise(SIGTERM);
    } else if (!strcmp(argv[1], "busy")) {
        pthread_t threads[] = {start_thread(pass_markers, 1), start_thread(pass_markers, 2)};
        sigset_t all;
        sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, NULL);
        on_cpu(0);
        while (passed < 2) kill(getpid(), SIGUSR1), usleep(200);
        join_thread(threads[0]), join_thread(threads[1]);
    } else if (!strcmp(argv[1], "brief")) {
        join_thread(start_thread(pass_markers, (void *)1));
    } else if (!strcmp(argv[1], "input")) {
        char byte;
        dprintf(1, "reading\n");
        OK(read(0, &byte, 1));
    }
    return marker();
}
