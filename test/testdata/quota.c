/* Fills a quota of 16 blocks with links, extended attributes and reserved pages, and leaves one empty file. */
#include "../../guest/base.h"

#include <sys/xattr.h>

static char value[15 * PAGE];

int main(void) {
    find_cpus();
    for (int cpu = 0; cpu < 2; cpu++) {
        on_cpu(0);
        OK(close(OK(creat("file", 0644))));
        on_cpu(cpu);
        int log = OK(creat("log", 0644));
        OK(fallocate(log, FALLOC_FL_KEEP_SIZE, 0, 15 * PAGE));
        OK(write(log, "line", 4));
        OK(ftruncate(log, cpu));
        OK(close(log)), OK(unlink("log"));
        char name[] = "a";
        for (; *name < 'a' + 15; ++*name) OK(link("file", name));
        CHECK_ERR(link("file", name), ENOSPC);
        CHECK_ERR(link("file", "a"), EEXIST);
        CHECK_ERR(truncate("file", 2 * PAGE), ENOSPC);
        CHECK_ERR(setxattr("file", "user.a", value, 1, 0), ENOSPC);
        while (--*name >= 'a') OK(unlink(name));
        CHECK_ERR(setxattr("file", "user.a", value, 15 * PAGE, 0), ENOSPC);
        OK(setxattr("file", "user.a", value, 14 * PAGE, 0));
        OK(setxattr("file", "user.a", value, 14 * PAGE + 1, 0));
        CHECK_ERR(link("file", "a"), ENOSPC);
        OK(cpu ? removexattr("file", "user.a") : unlink("file"));
    }
}
