// Keeps changing the end of the file "sign" until /tmp/go is there. Then it prints a line, and changes the file's start or attributes as its argument says.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static void move_to(int cpu) {
    cpu_set_t set = {0};
    CPU_SET(cpu, &set);
    sched_setaffinity(0, sizeof set, &set);
}

int main(int argc, char **argv) {
#define IS(name) (strcmp(argv[argc - 1], name) == 0)
    int pipes[2], text = memfd_create("text", 0);
    if (pipe(pipes) || write(pipes[1], "x", 1) != 1 || pwrite(text, "x", 1, 0) != 1) return 2;
    move_to(1);
    int sign = open("sign", O_RDWR);
    volatile char *map = IS("store") ? mmap(NULL, 2, PROT_WRITE, MAP_SHARED, sign, 0) : NULL;
    for (int turn = 0; turn == 0 || access("/tmp/go", F_OK); turn++, usleep(20000)) {
        if (map) map[1] = turn;
        else if (pwrite(sign, "y", 1, 1) != 1) return 2;
        if (turn == 0) mkdir("ready", 0777);
    }
    if (IS("elsewhere")) move_to(2);
    char printed[] = "/tmp/printed/XXXXXX";
    if (write(1, "line\n", 5) != 5 || !mkdtemp(printed)) return 2;
    if (IS("store")) return *map = 'x', 0;
    if (IS("map")) return *(volatile char *)mmap(NULL, 2, PROT_WRITE, MAP_SHARED, sign, 0) = 'x', 0;
    if (IS("sendfile")) return sendfile(sign, text, NULL, 1) != 1;
    if (IS("splice")) return splice(pipes[0], NULL, sign, NULL, 1, 0) != 1;
    if (IS("ftruncate")) return ftruncate(sign, 1);
    if (IS("fallocate")) return fallocate(sign, 0, 0, 9);
    if (IS("fchmod")) return fchmod(sign, 0600);
    return write(sign, "x", 1) != 1;
}
