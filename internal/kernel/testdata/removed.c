/* The directory "kept" came with the job's folder, so its home does not hear who has it open. */
#include "../../../guest/base.h"

#include <sys/inotify.h>

int main(void) {
    struct inotify_event event;
    find_cpus();
    int watch = OK(inotify_init1(IN_NONBLOCK));
    OK(inotify_add_watch(watch, "kept", IN_DELETE_SELF));
    on_cpu(1), OK(unlink("kept/file"));
    int fd = OK(open("kept", O_RDONLY));
    on_cpu(2), OK(chdir("kept"));
    on_cpu(3), OK(rmdir("../kept")), OK(chdir(".."));
    CHECK_ERR(read(watch, &event, sizeof event), EAGAIN);
    OK(close(fd));
    CHECK_EQ(read(watch, &event, sizeof event), sizeof event);
    CHECK_EQ(event.mask, IN_DELETE_SELF);
}
