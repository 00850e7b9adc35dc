/* The largest process of a job ends by itself, just as another takes the job over its limit. Prints "killed" for each that is. */
#include "../../../guest/base.h"

static void fill(long pages) {
    char *memory = private_memory(pages * PAGE);
    for (long i = 0; i < pages; i++) memory[i * PAGE] = 1;
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 2);
    find_cpus();
    int filled[2], go[2];
    char byte;
    OK(pipe(filled)), OK(pipe(go));
    CHILD(1, fill(1100); OK(write(filled[1], "", 1)); OK(read(go[0], &byte, 1)); usleep(atoi(argv[1])));
    CHILD(2, OK(read(filled[0], &byte, 1)); OK(write(go[1], "", 1)); fill(600));
    for (int status; wait(&status) > 0;)
        if (status != 0) puts("killed");
}
