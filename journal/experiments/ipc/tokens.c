/* Processes on other kernels take a token from a pipe and put it back, as makes do with their jobserver. Then one
 * reads a stream of small writes. It talks as the workloads do. */
#include "../../../guest/workloads/workload.h"

#include <poll.h>

static void share(const char *name, int makes, int tokens, int polls) {
    int ends[2];
    long turns = 4000 / makes;
    pid_t pids[8];
    char token = '+';
    OK(pipe2(ends, polls ? O_NONBLOCK : 0));
    for (int n = 0; n < tokens; n++) OK(write(ends[1], &token, 1));
    begin_phase(name);
    for (int n = 0; n < makes; n++) pids[n] = CHILD(1 + n, for (long done = 0; done < turns;) {
        if (polls) OK(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1));
        if (read(ends[0], &token, 1) == 1) done += OK(write(ends[1], &token, 1));
    });
    for (int n = 0; n < makes; n++) EXITS(pids[n], 0);
    end_phase(turns * makes);
}

static void flow(void) {
    int ends[2];
    char bytes[4096] = {0};
    OK(pipe(ends));
    pid_t reader = CHILD(1, close(ends[1]); while (OK(read(ends[0], bytes, sizeof bytes))) {});
    begin_phase("flow");
    for (int n = 0; n < 100000; n++) OK(write(ends[1], bytes, 100));
    close(ends[1]);
    EXITS(reader, 0);
    end_phase(100000);
}

int main(int argc, char **argv) {
    set_up(argc, argv);
    on_cpu(0);
    share("1/1", 1, 1, 0);
    share("8/1", 8, 1, 0);
    share("8/4", 8, 4, 0);
    share("poll1/1", 1, 1, 1);
    share("poll8/4", 8, 4, 1);
    flow();
}
