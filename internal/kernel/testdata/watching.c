/* Linked with --wrap=chdir, this has a guest test watch every directory that it enters, through a descriptor that is out of its way. */
#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

int __real_chdir(const char *path);

int __wrap_chdir(const char *path) {
    static int notify;
    if (__real_chdir(path) < 0) return -1;
    if (!notify) {
        int first = inotify_init();
        notify = fcntl(first, F_DUPFD_CLOEXEC, 900);
        close(first);
    }
    inotify_add_watch(notify, ".", IN_ALL_EVENTS);
    return 0;
}
