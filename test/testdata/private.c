/* The files "data" and "cut" have come with the job's folder. A private mapping of each must follow what is done to it. */
#include "../../guest/base.h"

int main(void) {
    find_cpus();
    int data = OK(open("data", O_RDWR)), cut = OK(open("cut", O_RDWR));
    volatile char *written = (char *)OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, data, 0));
    volatile char *truncated = (char *)OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, cut, 0));
    CHECK(*written == 'a' && *truncated == 'a');
    EXITS(CHILD(1, CHECK_EQ(pwrite(data, "b", 1, 0), 1); OK(ftruncate(cut, 0))), 0);
    CHECK_EQ(*written, 'b');
    DIES(CHILD(2, (void)*truncated), SIGBUS);
}
