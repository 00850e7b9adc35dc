/* Has many workers wait for one lock, of each kind in turn. Each ends when it has it. */
#include "../../../guest/base.h"
#include <sys/file.h>

static void take(int fd, int record, int shared) {
    struct flock all = {.l_type = shared ? F_RDLCK : F_WRLCK};
    OK(record ? fcntl(fd, F_SETLKW, &all) : flock(fd, shared ? LOCK_SH : LOCK_EX));
}

int main(void) {
    enum { WORKERS = 1000 };
    for (int record = 0; record < 2; record++) {
        int held = OK(open("/tmp/lock", O_RDWR | O_CREAT, 0600));
        take(held, record, 0);
        for (int i = 0; i < WORKERS; i++) {
            if (OK(fork())) continue;
            close(held);
            take(OK(open("/tmp/lock", O_RDWR)), record, !record && i % 4 == 3);
            _exit(0);
        }
        sleep(5);
        close(held);
        for (int i = 0, status; i < WORKERS; i++) {
            OK(wait(&status));
            if (status) return 1;
        }
    }
}
