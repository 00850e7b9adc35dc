/* A file is never run and open for writing at once: ETXTBSY. */
#include "check.h"

#include <sys/sendfile.h>

HELPER(end) { return 0; }

HELPER(stay) {
    if (argc > 1) on_cpu(atoi(argv[1]));
    pause();
    return 1;
}

static void fill(int fd) {
    int program = OK(open(self, O_RDONLY));
    while (OK(sendfile(fd, program, NULL, 1 << 20)) > 0) {}
    OK(close(program));
}

static void install(const char *path, mode_t mode) {
    int fd = OK(creat(path, mode));
    fill(fd);
    OK(close(fd));
}

/* run gives the errno of an exec on a CPU, or 0. */
static int run(int cpu, const char *path) { return WEXITSTATUS(wait_status(CHILD(cpu, execl(path, path, "end", NULL); _exit(errno)))); }

/* start returns once the exec has happened. The program then goes to another CPU. */
static pid_t start(int cpu, const char *path) {
    int ends[2];
    OK(pipe2(ends, O_CLOEXEC));
    pid_t pid = CHILD(cpu, OK(execl(path, path, "stay", "5", NULL)));
    OK(close(ends[1]));
    CHECK_EQ(read(ends[0], &(char){0}, 1), 0);
    return pid;
}

CASE(file_that_is_open_for_writing_does_not_run) {
    on_cpu(0);
    int fd = OK(open("p", O_WRONLY | O_CREAT | O_CLOEXEC, 0755));
    fill(fd);
    for (int cpu = 0; cpu < 2; cpu++) CHECK_EQ(run(cpu, "./p"), ETXTBSY);
    OK(close(fd));
    for (int cpu = 0; cpu < 3; cpu++) {
        CHECK_EQ(run(1, "./p"), 0);
        on_cpu(cpu);
        fd = OK(open("p", O_RDWR | O_CLOEXEC));
        on_cpu(4);
        for (int other = 0; other < 4; other++) CHECK_EQ(run(other, "./p"), ETXTBSY);
        OK(close(fd));
    }
    OK(open("p", O_RDONLY));
    CHECK_EQ(run(2, "./p"), 0);
}

CASE(writer_from_before_the_chmod_counts) {
    EXITS(CHILD(0, install("p", 0644)), 0);
    on_cpu(1);
    int fd = OK(open("p", O_WRONLY | O_CLOEXEC));
    EXITS(CHILD(2, OK(chmod("p", 0755))), 0);
    CHECK_EQ(run(3, "./p"), ETXTBSY);
    OK(close(fd));
    CHECK_EQ(run(3, "./p"), 0);
}

CASE(shared_mapping_is_a_writer) {
    install("p", 0755);
    int fd = OK(open("p", O_RDWR));
    void *mapped = OK(mmap(NULL, PAGE, PROT_WRITE, MAP_SHARED, fd, 0));
    OK(close(fd));
    CHECK_EQ(run(1, "./p"), ETXTBSY);
    OK(munmap(mapped, PAGE));
    CHECK_EQ(run(1, "./p"), 0);
}

CASE(running_program_cannot_be_written) {
    on_cpu(0);
    install("p", 0755);
    for (int cpu = 0; cpu < 3; cpu++) {
        pid_t pid = start(cpu, "./p");
        CHECK_ERR(open("p", O_WRONLY), ETXTBSY);
        OK(chmod("p", 0644));
        EXITS(CHILD(1, CHECK_ERR(open("p", O_RDWR | O_TRUNC), ETXTBSY); CHECK_ERR(truncate("p", 1), ETXTBSY)), 0);
        OK(chmod("p", 0755));
        CHECK_EQ(run(3, "./p"), 0);
        OK(kill(pid, SIGKILL));
        DIES(pid, SIGKILL);
        EXITS(CHILD(cpu + 1, install("p", 0755)), 0);
    }
}

CASE(this_program_cannot_be_written) {
    errno = 0;
    CHECK(open(self, O_WRONLY) == -1 && (errno == ETXTBSY || errno == EROFS));
}

CASE(running_script_can_be_written) {
    int fd = OK(creat("script", 0755));
    dprintf(fd, "#!%s stay\n", self);
    CHECK_EQ(run(1, "./script"), ETXTBSY);
    OK(close(fd));
    pid_t pid = start(1, "./script");
    OK(open("script", O_WRONLY));
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
}

static int run_open(int fd) { return WEXITSTATUS(wait_status(CHILD(1, fexecve(fd, (char *[]){"p", "end", NULL}, environ); _exit(errno)))); }

CASE(files_with_no_name) {
    int fd = OK(memfd_create("p", 0));
    fill(fd);
    CHECK_EQ(run_open(fd), 0);
    fd = OK(open(".", O_TMPFILE | O_RDWR, 0755));
    fill(fd);
    char path[64];
    sprintf(path, "/proc/self/fd/%d", fd);
    int reader = OK(open(path, O_RDONLY));
    CHECK_EQ(run_open(reader), ETXTBSY);
    OK(close(fd));
    CHECK_EQ(run_open(reader), 0);
}

/* These two are for a copy of this program that came with the job's folder. */
HELPER(roam) {
    OK(write(1, "x", 1));
    for (int cpu = 0;; cpu++) on_cpu(1 + cpu % 3);
}

HELPER(write_roamer) {
    int ready[2];
    OK(pipe(ready));
    pid_t pid = CHILD(1, on_any_cpu(); OK(dup2(ready[1], 1)); OK(execl(argv[1], argv[1], "roam", NULL)));
    CHECK_EQ(read(ready[0], &(char){0}, 1), 1);
    for (int i = 0; i < 200; i++) CHECK_ERR(open(argv[1], O_WRONLY), ETXTBSY);
    OK(kill(pid, SIGKILL));
    DIES(pid, SIGKILL);
    OK(open(argv[1], O_WRONLY));
    return 0;
}
