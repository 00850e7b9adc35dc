/* /job/guest is this program too. It must not be opened for writing while some process runs or loads it. */
#include "../../../guest/base.h"

#define PROGRAM "/job/guest"

static atomic_int writing;

/* No signal cuts a long write short, so an exec has to wait for this thread. */
static void *write_long(void *unused) {
    enum { size = 8 << 20 };
    int fd = OK(creat("/tmp/long", 0644));
    on_cpu(2);
    writing = 1;
    OK(write(fd, private_memory(size), size));
    return unused;
}

/* While kernel 3 cannot be asked, the runner leaves it for one that has been, and only its child stays. */
static int hop(void) {
    on_cpu(3);
    if (OK(fork())) return 0; /* so that no other kernel has a trail to follow */
    OK(read(0, &(char){0}, 1));
    sleep_ms(15);
    on_cpu(2);
    return OK(fork()) ? 0 : pause();
}

/* started waits for a child's exec, and reports whether that succeeded. */
static int started(int ends[2]) {
    OK(close(ends[1]));
    return OK(read(ends[0], &(char){0}, 1)) == 0;
}

int main(int argc, char **argv) {
    int ends[2];
    find_cpus();
    if (!strcmp(argv[0], "hop")) return hop();
    if (!strcmp(argv[0], "stay")) return pause();
    if (!strcmp(argv[1], "forking")) {
        on_cpu(1);
        OK(pipe2(ends, O_CLOEXEC));
        int opening[2];
        OK(pipe(opening));
        OK(dup2(opening[0], 0));
        CHILD(1, on_any_cpu(); OK(execl(PROGRAM, "hop", NULL)));
        CHECK(started(ends));
        sleep_ms(1200);
        OK(write(opening[1], "1", 1));
        CHECK_ERR(open(PROGRAM, O_WRONLY), ETXTBSY);
        OK(kill(-1, SIGKILL));
        return 0;
    }
    int ready[2];
    OK(pipe2(ends, O_CLOEXEC));
    OK(pipe(ready));
    pid_t pid = CHILD(1, {
        start_thread(write_long, 0);
        AWAIT(writing);
        sleep_ms(30);
        OK(write(ready[1], "", 1));
        execl(PROGRAM, "stay", NULL);
        OK(write(ends[1], "", 1));
    });
    OK(read(ready[0], &(char){0}, 1));
    sleep_ms(10);
    int fd = open(PROGRAM, O_WRONLY);
    CHECK(!started(ends) || fd < 0);
    OK(kill(pid, SIGKILL));
}
