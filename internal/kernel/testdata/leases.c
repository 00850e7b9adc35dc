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

static void no_event(int notify) { CHECK_EQ(poll(&(struct pollfd){notify, POLLIN}, 1, 100), 0); }

static void one_close(int notify) {
    CHECK_EQ(next_event(notify), IN_CLOSE_NOWRITE);
    no_event(notify);
}

/* These are made while nothing is watched, so they hold no reference to their open files. */
static void closes_of_earlier_mappings(void) {
    pid_t runner = CHILD(1, OK(execl(PROGRAM, "stay", NULL)));
    sleep_ms(200);
    int fds[3];
    char *maps[3];
    for (int i = 0; i < 3; i++) {
        fds[i] = OK(open(PROGRAM, O_RDONLY));
        maps[i] = OK(mmap(NULL, 2 * PAGE, PROT_READ, MAP_PRIVATE, fds[i], 0));
    }
    OK(close(fds[2]));
    int notify = OK(inotify_init1(IN_CLOEXEC));
    OK(inotify_add_watch(notify, PROGRAM, IN_CLOSE));

    OK(close(fds[0]));
    OK(munmap(maps[0], PAGE));
    no_event(notify);
    OK(munmap(maps[0] + PAGE, PAGE));
    one_close(notify);

    OK(munmap(maps[1], 2 * PAGE));
    no_event(notify);
    OK(close(fds[1]));
    one_close(notify);

    pid_t heirs[2];
    for (int heir = 0; heir < 2; heir++) heirs[heir] = CHILD(1, for (int i = heir;; i++) on_cpu(1 + i % 3));
    OK(munmap(maps[2], 2 * PAGE));
    no_event(notify);
    OK(kill(heirs[0], SIGKILL));
    end(heirs[1]);
    OK(waitpid(heirs[0], NULL, 0));
    one_close(notify);

    end(runner);
    one_close(notify);
    OK(close(notify));
    sleep_ms(50);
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

    closes_of_earlier_mappings();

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
