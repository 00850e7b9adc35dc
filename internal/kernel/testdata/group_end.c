/* Ends a process group of workers, which their parent is not in, by one signal. */
#include "../../../guest/base.h"

int main(void) {
    enum { WORKERS = 2000 };
    int group = 0;
    for (int i = 0; i < WORKERS; i++) {
        int pid = OK(fork());
        while (pid == 0) pause();
        OK(setpgid(pid, group = group ? group : pid));
    }
    OK(kill(-group, SIGTERM));
    for (int i = 0; i < WORKERS; i++) OK(wait(NULL));
}
