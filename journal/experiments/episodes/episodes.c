/* episodes process|file|hop COUNT: one kind of day's episodes, again and again, for a profile.
 * A hop is a move of the whole process between kernels 0 and 1, with one episode of memory at each stop. */
#include "../../../guest/workloads/workload.h"

#include "../../../guest/workloads/episodes.h"

int main(int argc, char **argv) {
    if (argc == 2) return atoi(argv[1]);
    struct lane lane = {.one_in = 1L << 60, .root = OK(memfd_create("root", 0))};
    char folder[16];
    find_cpus();
    CHECK((program = realpath(argv[0], NULL)));
    OK(write(lane.root, &seed, sizeof seed));
    OK(chdir("/tmp"));
    for (int n = 0; n < FOLDERS; n++) OK(mkdir((sprintf(folder, "%d", n), folder), 0700));
    for (long n = atol(argv[2]); n > 0; n--) {
        if (argv[1][0] == 'p') process_episode(&lane);
        if (argv[1][0] == 'f') file_episode(&lane);
        if (argv[1][0] == 'h') on_cpu(n % 2), memory_episode(&lane);
    }
}
