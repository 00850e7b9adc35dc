/* writers MODE COUNT [apart]: a process on each CPU makes COUNT files in one new directory. It then keeps them
 * ("keep"), writes to them and keeps them ("fill"), or renames each to its stem ("stem") or to another name ("other"),
 * and removes it. With "apart", for comparison, each has a directory to itself, whose home is the next kernel. */
#include "../../../guest/base.h"

#include <dirent.h>

int main(int argc, char **argv) {
    CHECK(argc >= 3);
    find_cpus();
    int count = atoi(argv[2]), fill = *argv[1] == 'f', keep = fill || *argv[1] == 'k', apart = argc > 3, start[2], ready[2];
    OK(chdir(mkdtemp((char[]){"/tmp/hot.XXXXXX"})));
    OK(pipe(start));
    OK(pipe(ready));
    char from[64], to[64];
    for (int me = 0; me < cpus; me++)
        CHILD(me, {
            if (apart) on_cpu(me + 1), OK(chdir(mkdtemp((char[]){"XXXXXX"}))), on_cpu(me);
            OK(write(ready[1], "r", 1));
            OK(read(start[0], from, 1));
            for (int i = 0; i < count; i++) {
                sprintf(from, "%d-%d.new", me, i);
                sprintf(to, *argv[1] == 's' ? "%d-%d" : "%d+%d", me, i);
                int fd = OK(open(from, O_WRONLY | O_CREAT | O_EXCL, 0600));
                if (fill) OK(write(fd, from, sizeof from));
                OK(close(fd));
                if (!keep) OK(rename(from, to)), OK(unlink(to));
            }
        });
    for (int me = 0; me < cpus; me++) OK(read(ready[0], from, 1));
    int64_t began = now_ns();
    OK(write(start[1], private_memory(cpus), cpus));
    for (int me = 0; me < cpus; me++) EXITS(-1, 0);
    printf("%.0f calls a second\n", (keep ? 1.0 : 3.0) * cpus * count * 1e9 / (now_ns() - began));
    began = now_ns();
    long names = -2;
    for (DIR *dir = opendir("."); readdir(dir);) names++;
    CHECK_EQ(names, apart ? cpus : (long)keep * cpus * count);
    printf("%ld names listed in %.2f s\n", names, (now_ns() - began) / 1e9);
}
