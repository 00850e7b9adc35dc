/* A child ends at 1.2 s, while its report cannot get from the kernel that made its pid to its parent. The parent hears
 * of the end by way of a third kernel, and waitpid must then know of it. */
#include "../../../guest/base.h"

#include <poll.h>

int main(void) {
    int told[2];
    char byte;
    find_cpus();
    on_cpu(0);
    pid_t child = CHILD(0, sleep_ms(1200));
    int pidfd = OK(syscall(SYS_pidfd_open, child, 0));
    on_cpu(1);
    OK(pipe(told));
    pid_t teller = CHILD(1, OK(poll(&(struct pollfd){pidfd, POLLIN, 0}, 1, -1)); OK(write(told[1], "", 1)));
    on_cpu(2);
    CHECK_EQ(waitpid(child, NULL, WNOHANG), 0);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    CHECK_EQ(waitpid(child, NULL, WNOHANG), child);
    EXITS(teller, 0);
}
