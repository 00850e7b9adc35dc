/* Programs start on a crowded kernel. One that ends at once stays there, and one that runs on is sent away. */
#include "../../../guest/base.h"

int main(int argc, char **argv) {
    for (volatile int n = argc > 1 ? atoi(argv[1]) : 0; n > 0; n--) {}
    if (argc > 1) return sched_getcpu() != 0;
    find_cpus();
    on_cpu(0);
    pid_t crowd = CHILD(0, for (volatile long n = 0;; n++) {});
    for (int round = 0; round < 4; round++) EXITS(CHILD(0, on_any_cpu(); execl(argv[0], argv[0], round % 2 ? "50000" : "0", NULL)), round % 2);
    kill(crowd, SIGKILL);
    puts("ok");
}
