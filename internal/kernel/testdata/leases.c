/* /job/guest is this program too, as /guest is in the image. Nobody counts who has those open. */
#include "../../../guest/base.h"

#include <poll.h>
#include <sys/inotify.h>

#define PROGRAM "/job/guest"

static uint32_t next_event(int notify) {
    struct inotify_event e;
    CHECK_EQ(poll(&(struct pollfd){notify, POLLIN}, 1, 10000), 1);
    CHECK_EQ(read(notify, &e, sizeof e), sizeof e);
    return e.mask;
}

static void end(pid_t pid) {
    OK(kill(pid, SIGKILL));
    OK(waitpid(pid, NULL, 0));
    sleep_ms(50); /* an exit does not wait for its closes */
}

int main(int argc, char **argv) {
    find_cpus();
    if (!strcmp(argv[0], "stay")) return pause();
    if (!strcmp(argv[0], "leave")) return 0;
    sigset_t io = {0};
    sigaddset(&io, SIGIO);
    OK(sigprocmask(SIG_BLOCK, &io, NULL));
    on_cpu(0);

    pid_t runner = CHILD(1, OK(execl(PROGRAM, "stay", NULL)));
    sleep_ms(200);
    int fd = OK(open(PROGRAM, O_RDONLY | O_CLOEXEC));
    CHECK_ERR(fcntl(fd, F_SETLEASE, F_WRLCK), EAGAIN);
    end(runner);

    /* This reader is nearly always between two kernels. */
    pid_t reader = CHILD(1, OK(close(fd)); OK(open(PROGRAM, O_RDONLY)); for (int i = 0;; i++) on_cpu(1 + i % 3));
    sleep_ms(200);
    for (int i = 0; i < 20; i++) CHECK_ERR(fcntl(fd, F_SETLEASE, F_WRLCK), EAGAIN);
    end(reader);

    /* A mapping keeps its open file, which conflicts unless it is the lease's own. */
    int other = OK(open(PROGRAM, O_RDONLY));
    void *mapped = OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, other, 0));
    OK(close(other));
    CHECK_ERR(fcntl(fd, F_SETLEASE, F_WRLCK), EAGAIN);
    reader = CHILD(1, OK(close(fd)); for (int i = 0;; i++) on_cpu(1 + i % 3));
    OK(munmap(mapped, PAGE));
    for (int i = 0; i < 20; i++) CHECK_ERR(fcntl(fd, F_SETLEASE, F_WRLCK), EAGAIN);
    end(reader);
    OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, fd, 0));

    OK(fcntl(fd, F_SETLEASE, F_WRLCK));
    int notify = OK(inotify_init1(IN_CLOEXEC));
    OK(inotify_add_watch(notify, PROGRAM, IN_ALL_EVENTS));
    runner = CHILD(2, OK(execl(PROGRAM, "leave", NULL)));
    CHECK_EQ(sigwaitinfo(&io, NULL), SIGIO);
    sleep_ms(50);
    CHECK_EQ(waitpid(runner, NULL, WNOHANG), 0);
    OK(fcntl(fd, F_SETLEASE, F_UNLCK));
    EXITS(runner, 0);
    CHECK_EQ(next_event(notify), IN_OPEN);
    CHECK_EQ(next_event(notify), IN_ACCESS);
    CHECK_EQ(next_event(notify), IN_CLOSE_NOWRITE);

    other = OK(open(PROGRAM, O_RDONLY));
    mapped = OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, other, 0));
    OK(close(other));
    CHECK_EQ(next_event(notify), IN_OPEN);
    CHECK_EQ(poll(&(struct pollfd){notify, POLLIN}, 1, 50), 0);
    OK(munmap(mapped, PAGE));
    CHECK_EQ(next_event(notify), IN_CLOSE_NOWRITE);

    CHECK_ERR(fcntl(OK(open("/guest", O_RDONLY)), F_SETLEASE, F_WRLCK), EAGAIN); /* this process runs it */
}
