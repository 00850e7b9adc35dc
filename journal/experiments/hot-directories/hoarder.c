/* hoarder COUNT BYTES PER_DIRECTORY: one process makes files of so many bytes, and then computes for a while. It
 * tells the longest time that its kernel stood still in each part, and checks every file. */
#include "../../../guest/base.h"

static int64_t began, last, longest;

static void tick(void) {
    int64_t now = now_ns();
    if (now - last > longest) longest = now - last;
    last = now;
}

static void part(const char *name) {
    if (name) printf("%s: %.1f s, longest stall %.3f s\n", name, (now_ns() - began) / 1e9, longest / 1e9), fflush(stdout);
    began = last = now_ns(), longest = 0;
}

int main(int argc, char **argv) {
    CHECK_EQ(argc, 4);
    int count = atoi(argv[1]), bytes = atoi(argv[2]), each = atoi(argv[3]);
    char name[64], got[64];
    CHECK(bytes <= (int)sizeof name);
    find_cpus();
    on_cpu(0);
    OK(chdir(mkdtemp((char[]){"/tmp/hoard.XXXXXX"})));
    part(NULL);
    for (int n = 0; n < count; n++, tick()) {
        if (n % each == 0) OK(mkdir((sprintf(name, "%d", n / each), name), 0700));
        int fd = OK(creat((sprintf(name, "%d/%d.c", n / each, n), name), 0600));
        if (bytes) OK(write(fd, name, bytes));
        OK(close(fd));
    }
    part("making");
    for (; last < began + 20e9; tick())
        for (volatile int n = 0; n < 10000; n++) {}
    part("computing");
    for (int n = 0; n < count; n++, tick()) {
        int fd = OK(open((sprintf(name, "%d/%d.c", n / each, n), name), O_RDONLY));
        CHECK(read(fd, got, sizeof got) == bytes && !strncmp(got, name, bytes));
        OK(close(fd));
    }
    part("reading");
}
