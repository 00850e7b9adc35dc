/* The directories "given", "nested/inner" and "idle" came with the job's folder. Each is moved into a new one, and both are removed. */
#include "../../../guest/base.h"

#include <sys/inotify.h>

static void move_and_remove(const char *name) {
    OK(rename(name, "made/moved")), OK(rmdir("made/moved")), OK(rmdir("made"));
}

static void check_made(int dir, const char *path) {
    struct stat up;
    sleep_ms(200); /* for it to be freed, if nothing keeps it */
    OK(fstatat(dir, path, &up, 0));
    CHECK_EQ(up.st_mode, S_IFDIR | 0700);
    CHECK(up.st_mtime);
}

int main(void) {
    struct inotify_event event;
    find_cpus();
    OK(unlink("given/file")), OK(unlink("nested/inner/file")), OK(unlink("idle/file"));

    on_cpu(1), OK(mkdir("made", 0700));
    on_cpu(2);
    int inner = OK(open("nested/inner", O_RDONLY));
    on_cpu(3), OK(rmdir("nested/inner")), move_and_remove("nested");
    check_made(inner, "../..");

    int watch = OK(inotify_init1(IN_NONBLOCK));
    on_cpu(1), OK(mkdir("made", 0700)), OK(inotify_add_watch(watch, "made", IN_DELETE_SELF));
    int given = OK(open("given", O_RDONLY));
    on_cpu(2), move_and_remove("given");
    check_made(given, "..");
    CHECK_ERR(read(watch, &event, sizeof event), EAGAIN);
    OK(close(given));
    CHECK_EQ(read(watch, &event, sizeof event), sizeof event);
    CHECK_EQ(event.mask, IN_DELETE_SELF);
    CHECK_EQ(read(watch, &event, sizeof event), sizeof event); /* IN_IGNORED */
    check_made(inner, "../..");

    OK(mkdir("made", 0700)), OK(inotify_add_watch(watch, "made", IN_DELETE_SELF));
    on_cpu(3), move_and_remove("idle");
    CHECK_EQ(read(watch, &event, sizeof event), sizeof event);
    CHECK_EQ(event.mask, IN_DELETE_SELF);
}
