/* The names of open files after more changes than the simulator, which runs opens.c, has time for. */
#include "check.h"

static void is_called(int fd, const char *name) {
    char link[32], path[PATH_MAX] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    OK(readlink(link, path, sizeof path - 1));
    if (strcmp(strrchr(path, '/') + 1, name)) FAIL("%s is not called %s", path, name);
}

CASE(links_outlast_thousands_of_changes_to_the_names_of_one_file) {
    char from[32] = "0", to[32];
    int first = OK(creat("a", 0644));
    OK(link("a", "0")), OK(link("a", "c")), OK(rename("a", "b"));
    int moving = OK(open("0", O_RDONLY)), removed = OK(open("c", O_RDONLY));
    for (int i = 1; i <= 4200; i++) {
        sprintf(to, "%d", i);
        OK(rename(from, to)), strcpy(from, to);
        if (i % 10 == 0) OK(unlink("c")), OK(link("b", "c"));
    }
    is_called(first, "b");
    is_called(moving, "4200");
    is_called(removed, "c (deleted)");
}

CASE(a_file_in_a_long_removed_directory_has_its_last_name) {
    char link[32], path[PATH_MAX] = {0};
    on_cpu(0);
    OK(mkdir("a", 0755)), on_cpu(1), OK(mkdir("a/b", 0755)), on_cpu(0), OK(mkdir("a/b/c", 0755)), on_cpu(2);
    int fd = OK(creat("a/b/c/first", 0644));
    on_cpu(0);
    OK(rename("a/b/c/first", "a/b/c/last")), OK(rename("a", "z"));
    OK(unlink("z/b/c/last")), OK(rmdir("z/b/c")), OK(rmdir("z/b")), OK(rmdir("z"));
    for (int i = 0; i < 6400; i++) OK(mkdir("d", 0755)), OK(rmdir("d"));
    sprintf(link, "/proc/self/fd/%d", fd);
    OK(readlink(link, path, sizeof path - 1));
    if (strcmp(path + strlen(getcwd(NULL, 0)), "/z/b/c/last (deleted)")) FAIL("it is called %s", path);
}
