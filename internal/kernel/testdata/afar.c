/* Guests on kernel 1 have kernel 0 keep more for them than its small memory allows. They must be refused. */
#include "../../../guest/base.h"

#include <sys/inotify.h>
#include <sys/msg.h>

enum { LARGE = 1 << 20 };

static long queue;

static int send_to_queue(char *text) {
    return syscall(SYS_mq_timedsend, queue, text, LARGE, 0, &(struct timespec){time(NULL) + 2, 0});
}

static int send_by_system_v(char *text) {
    alarm(2);
    *(long *)text = 1;
    return msgsnd(queue, text, LARGE - sizeof(long), 0);
}

static int watch_files(char *name) {
    for (int instance = 0; instance < 11; instance++)
        for (int fd = OK(inotify_init1(0)), i = 0; i < 400; i++) {
            sprintf(name, "/tmp/%d", i);
            if (inotify_add_watch(fd, name, IN_CREATE) < 0) return -1;
        }
    return 0;
}

static void ignore(int signal) { (void)signal; }

int main(int argc, char **argv) {
    find_cpus();
    on_cpu(0);
    char *text = private_memory(LARGE);
    int (*keep)(char *) = watch_files, children = 1, refusal = ENOMEM, refused = 0;
    OK(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL));
    if (!strcmp(argv[1], "queue")) {
        queue = OK(syscall(SYS_mq_open, "filled", O_CREAT | O_RDWR, 0600, (long[8]){0, 1, LARGE})); /* a name whose home is kernel 0 */
        OK(syscall(SYS_mq_unlink, "filled"));
        keep = send_to_queue, children = 6;
        OK(keep(text));
    } else if (!strcmp(argv[1], "msg")) {
        dprintf(OK(open("/proc/sys/kernel/msgmax", O_WRONLY)), "%d", LARGE);
        dprintf(OK(open("/proc/sys/kernel/msgmnb", O_WRONLY)), "%d", LARGE);
        queue = OK(msgget(IPC_PRIVATE, 0600));
        keep = send_by_system_v, children = 6;
        OK(keep(text));
    } else {
        for (int i = 0; i < 400; i++) sprintf(text, "/tmp/%d", i), OK(mkdir(text, 0700));
        refusal = ENOSPC;
    }
    for (int i = 0; i < children; i++) CHILD(1, _exit(keep(text) < 0 && errno == refusal));
    for (int status; wait(&status) > 0;) refused += WEXITSTATUS(status);
    if (keep == send_by_system_v) OK(msgctl(queue, IPC_RMID, NULL));
    CHECK(refused);
}
