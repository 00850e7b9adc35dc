/* A file is sealed against writing while a mapping of it is on its way from kernel 1 to an arena of kernel 2's. */
#include "../../../guest/base.h"

static char *far;

static void *reserve(void *unused) {
    on_cpu(2);
    far = private_memory(PAGE);
    return NULL;
}

static void map_midway(int file, int remap, int64_t start) {
    char *near = remap ? OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)) : NULL;
    join_thread(start_thread(reserve, 0));
    sleep_ms(1100 - (now_ns() - start) / 1000000);
    if (remap) OK(mremap(near, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, far));
    else OK(mmap(far, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0));
    sleep_ms(300);
    *far = 1;
}

int main(int argc, char **argv) {
    int64_t start = now_ns();
    find_cpus();
    on_cpu(0);
    int file = OK(memfd_create("m", MFD_ALLOW_SEALING));
    OK(ftruncate(file, PAGE));
    OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, file, 0)); /* so that the file stays on kernel 0 */
    pid_t mapper = CHILD(1, map_midway(file, !strcmp(argv[1], "mremap"), start));
    sleep_ms(1200);
    CHECK_ERR(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    EXITS(mapper, 0);
    OK(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE));
}
