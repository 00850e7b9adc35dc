/* NUMA policies read back as they were set. Only node 0 is used. */
#include "check.h"

#include <linux/mempolicy.h>

static long bind_pages(char *at, long count, int mode, long nodes) { return syscall(SYS_mbind, at, count * PAGE, mode, &nodes, 65L, 0L); }

#define HAS(at, mode, nodes) ({ \
    int mode_; \
    long nodes_[16]; \
    OK(syscall(SYS_get_mempolicy, &mode_, nodes_, 1024L, at, (long)(at) ? MPOL_F_ADDR : 0L)); \
    CHECK_EQ(mode_, mode); \
    CHECK_EQ(*nodes_, nodes); })

static void *bind_afar(void *at) {
    on_cpu(2);
    HAS(at, MPOL_BIND, 1);
    OK(bind_pages(at, 1, MPOL_LOCAL, 0));
    HAS(at, MPOL_LOCAL, 0);
    return NULL;
}

CASE(a_policy_follows_its_range) {
    char *p = private_memory(6 * PAGE), *to = private_memory(3 * PAGE);
    OK(bind_pages(p + PAGE, 4, MPOL_BIND, 1));
    OK(mprotect(p + 2 * PAGE, PAGE, PROT_NONE));
    join_thread(start_thread(bind_afar, (long)p + 3 * PAGE));
    const int modes[] = {MPOL_DEFAULT, MPOL_BIND, MPOL_BIND, MPOL_LOCAL, MPOL_BIND, MPOL_DEFAULT};
    EXITS(CHILD(1, for (int i = 0; i < 6; i++) HAS(p + i * PAGE + 9, modes[i], modes[i] == MPOL_BIND); OK(bind_pages(p, 6, MPOL_LOCAL, 0))), 0);
    CHECK_ERR(syscall(SYS_get_mempolicy, NULL, NULL, 0L, p + 2 * PAGE, (long)(MPOL_F_ADDR | MPOL_F_NODE)), EFAULT);
    OK(mprotect(p, 6 * PAGE, PROT_READ | PROT_WRITE));
    OK(madvise(p, 6 * PAGE, MADV_DONTNEED));
    on_cpu(3);
    for (int i = 0; i < 6; i++) HAS(p + i * PAGE, modes[i], modes[i] == MPOL_BIND);
    CHECK(mremap(p + 4 * PAGE, PAGE, 3 * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to);
    HAS(to + 2 * PAGE, MPOL_BIND, 1);
    CHECK(mmap(to, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == to);
    HAS(to, MPOL_DEFAULT, 0);
    HAS(to + PAGE, MPOL_BIND, 1);
}

CASE(only_the_default_passes_holes) {
    char *p = private_memory(3 * PAGE);
    OK(bind_pages(p, 3, MPOL_INTERLEAVE, 1));
    OK(munmap(p + PAGE, PAGE));
    CHECK_ERR(syscall(SYS_get_mempolicy, NULL, NULL, 0L, p + PAGE, (long)MPOL_F_ADDR), EFAULT);
    CHECK_ERR(bind_pages(p, 3, MPOL_BIND, 1), EFAULT);
    HAS(p, MPOL_INTERLEAVE, 1);
    CHECK_ERR(bind_pages(p + PAGE, 1, MPOL_DEFAULT, 0), EFAULT);
    OK(bind_pages(p + PAGE, 0, MPOL_BIND, 1));
    OK(bind_pages(p, 3, MPOL_DEFAULT, 0));
    HAS(p + 2 * PAGE, MPOL_DEFAULT, 0);
}

CASE(static_and_relative_nodes_read_back_as_given) {
    char *p = private_memory(PAGE);
    OK(syscall(SYS_set_mempolicy, MPOL_INTERLEAVE | MPOL_F_RELATIVE_NODES, &(long){6}, 65L));
    HAS(NULL, MPOL_INTERLEAVE | MPOL_F_RELATIVE_NODES, 6);
    HAS(p, MPOL_DEFAULT, 0);
    OK(bind_pages(p, 1, MPOL_BIND | MPOL_F_STATIC_NODES, 5));
    HAS(p, MPOL_BIND | MPOL_F_STATIC_NODES, 5);
}

CASE(shared_memory_has_one_policy_for_all) {
    char *anonymous = shared_memory(PAGE);
    int fd = OK(memfd_create("bound", 0));
    OK(ftruncate(fd, 4 * PAGE));
    EXITS(CHILD(1,
        char *own = mmap(0, 3 * PAGE, PROT_READ, MAP_SHARED, fd, PAGE);
        OK(bind_pages(own, 3, MPOL_BIND, 1));
        OK(bind_pages(own + PAGE, 1, MPOL_DEFAULT, 0));
        OK(bind_pages(anonymous, 1, MPOL_PREFERRED, 1))), 0);
    HAS(anonymous, MPOL_PREFERRED, 1);
    char *p = mmap(0, 4 * PAGE, PROT_READ, MAP_SHARED, fd, 0);
    for (int i = 0; i < 4; i++) HAS(p + i * PAGE, i % 2 ? MPOL_BIND : MPOL_DEFAULT, i % 2);
}
