// watching DIR COMMAND...: runs a command while inotify watches a directory.
#include <sys/inotify.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (inotify_add_watch(inotify_init(), argv[1], IN_ALL_EVENTS) >= 0) execvp(argv[2], argv + 2);
    return 1;
}
