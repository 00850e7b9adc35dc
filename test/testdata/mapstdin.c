/* Two processes map their stdin at once, under a hail of signals, and one prints it. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static void tick(int signal) {}

int main(void) {
    struct stat in;
    assert(!fstat(0, &in) && S_ISREG(in.st_mode) && !posix_fadvise(0, 0, 0, POSIX_FADV_SEQUENTIAL));
    assert(epoll_ctl(epoll_create(1), EPOLL_CTL_ADD, 0, &(struct epoll_event){EPOLLIN}) && errno == EPERM);
    assert(mmap(0, 1, PROT_WRITE, MAP_SHARED, 0, 0) == MAP_FAILED && errno == EACCES);
    int child = fork(), status;
    cpu_set_t cpus = {{child ? 2 : 4}};
    assert(!sched_setaffinity(0, sizeof cpus, &cpus) && !sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0));
    ualarm(5000, 5000);
    char *own = mmap(0, in.st_size + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, 0, 0);
    char *shared = mmap(0, in.st_size + 1, PROT_READ, MAP_SHARED, open("/dev/stdin", O_RDONLY), 0);
    ualarm(0, 0);
    assert(own != MAP_FAILED && shared != MAP_FAILED && !close(0) && !memcmp(own, shared, in.st_size));
    memset(own, 0, in.st_size);
    assert(!child || (wait(&status) == child && !status));
    return child && fwrite(shared, 1, in.st_size, stdout) != in.st_size;
}
