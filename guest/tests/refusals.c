/* Calls that fail, and what they have done by then. */
#include "check.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

CASE(protect_changes_what_lies_before_a_mapping_that_refuses) {
    int fd = OK(open("file", O_RDWR | O_CREAT, 0600));
    OK(ftruncate(fd, PAGE));
    fd = OK(open("file", O_RDONLY));
    for (int cpu = 0; cpu < 2; cpu++) {
        on_cpu(0);
        char *p = mmap(NULL, 3 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        CHECK(mmap(p + PAGE, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, fd, 0) == p + PAGE);
        on_cpu(cpu);
        CHECK_ERR(mprotect(p, 3 * PAGE, PROT_READ | PROT_WRITE), EACCES);
        int ends[2];
        OK(pipe(ends));
        CHECK_EQ(write(ends[1], p, 1), 1);
        CHECK_EQ(read(ends[0], p, 1), 1);
        CHECK_ERR(write(ends[1], p + 2 * PAGE, 1), EFAULT);
    }
}

static int install(struct sock_filter *program, int length) {
    return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){length, program});
}

CASE(filter_may_load_only_what_it_has_stored) {
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    struct sock_filter program[] = {
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 5, 1, 0),
        BPF_STMT(BPF_ST, 3),
        BPF_STMT(BPF_LD | BPF_MEM, 3),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    CHECK_ERR(install(program + 2, 2), EINVAL);
    CHECK_ERR(install(program, 4), EINVAL);
    OK(install(program + 1, 3));
}
