/* episode: times derive, read, revoke, refused read and close, wherever the root and the table are.
 * See journal/revoke.md. */
#include "../../../guest/base.h"

#include "../../../guest/rookery.h"

static int root;

static void measure(const char *name, long count) {
    int64_t start = now_ns(), got;
    for (long i = 0; i < count; i++) {
        int fd = OK(cap_derive(root, CAP_READ));
        CHECK_EQ(pread(fd, &got, 8, 0), 8);
        OK(cap_revoke(root));
        CHECK_ERR(pread(fd, &got, 8, 0), EKEYREVOKED);
        OK(close(fd));
    }
    printf("%-40s %9.1f us\n", name, (now_ns() - start) / 1e3 / count);
}

static void open_root(void) {
    root = OK(memfd_create("root", 0));
    CHECK_EQ(write(root, "12345678", 8), 8);
}

static void *away(void *unused) {
    on_cpu(3);
    open_root();
    measure("a thread away from its table", 1000);
    return unused;
}

int main(void) {
    find_cpus();
    on_cpu(0);
    open_root();
    measure("where it was opened", 200000);
    on_cpu(1);
    measure("after a move, with the family", 200000);
    OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, root, 0)); /* which keeps the family here */
    on_cpu(2);
    measure("after a move, without it", 1000);
    open_root();
    pid_t child = CHILD(2, pause());
    on_cpu(1);
    OK(kill(child, SIGKILL));
    wait_status(child);
    measure("after a move while a child shared it", 20000);
    join_thread(start_thread(away, 0));
}
