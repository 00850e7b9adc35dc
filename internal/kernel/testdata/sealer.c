/* A file must not be sealed against writing while some process could store to it through a mapping. */
#include "../../../guest/base.h"

/* While kernel 3 cannot be asked, the mapping leaves it for one that has been, and only a child's copy stays. */
static void hop(int file, int go) {
    OK(mmap(NULL, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
    OK(read(go, &(char){0}, 1));
    sleep_ms(15);
    on_cpu(2);
    if (!OK(fork())) pause();
}

int main(void) {
    int go[2];
    find_cpus();
    on_cpu(0);
    int file = OK(memfd_create("m", MFD_ALLOW_SEALING));
    OK(ftruncate(file, PAGE));
    OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, file, 0)); /* so that the file stays on kernel 0 */
    on_cpu(1);
    OK(pipe(go));
    CHILD(3, if (!OK(fork())) hop(file, go[0])); /* so that no other kernel has a trail to follow */
    sleep_ms(1200);
    OK(write(go[1], "1", 1));
    CHECK_ERR(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
    OK(kill(-1, SIGKILL));
}
