// Does what its arguments say, one word after another, for the tests of `rookery riscv64`.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/utsname.h>
#include <unistd.h>

static int tell(int result) {
    if (result < 0) puts(strerrorname_np(errno));
    return result;
}

static void copy(int from) {
    char buffer[4096];
    for (int n; from >= 0 && (n = tell(read(from, buffer, sizeof buffer))) > 0;) fwrite(buffer, 1, n, stdout);
}

static void show_signal(int signal) {
    sigset_t mask;
    struct sigaction action;
    sigprocmask(SIG_BLOCK, NULL, &mask), sigaction(signal, NULL, &action);
    printf("%d: blocked %d, ignored %d\n", signal, sigismember(&mask, signal), action.sa_handler == SIG_IGN);
}

static void tell_caught(int signal) { dprintf(1, "caught %d\n", signal); }

// contain refuses what a container does, on a Linux that has no F_DUPFD_QUERY.
static void contain(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_kcmp, 4, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_unshare, 3, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fcntl, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 24),
        BPF_JUMP(BPF_JMP | BPF_JEQ, 1027, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    tell(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof rules / sizeof *rules, rules}));
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IONBF, 0);
    for (char **next = argv + 1, *word; (word = *next++);) {
#define IS(name) (strcmp(word, name) == 0)
        struct stat st;
        struct rlimit limit;
        struct utsname names;
        struct dirent **entries;
        if (IS("argv0")) puts(argv[0]);
        else if (IS("cwd")) puts(getcwd(NULL, 0));
        else if (IS("ids")) printf("%d %d\n", getuid(), getgid());
        else if (IS("pid")) printf("%d\n", getpid());
        else if (IS("leads")) printf("%d %d\n", getpgrp() == getpid(), getsid(0) == getpid());
        else if (IS("await")) { for (; access(*next, F_OK); usleep(10000)); next++; }
        else if (IS("setpgid")) tell(setpgid(0, 0));
        else if (IS("setsid")) tell(setsid());
        else if (IS("excursion")) { pid_t home = getpgrp(); tell(setpgid(0, 0)), tell(setpgid(0, home)), tell(kill(0, 0)); }
        else if (IS("exec")) tell(execvp(*next, next)), exit(98);
        else if (IS("contain")) contain();
        else if (IS("no-new-privs")) prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        else if (IS("new-privs?")) printf("%d\n", !prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
        else if (IS("drop")) tell(prctl(PR_CAPBSET_DROP, atoi(*next++), 0, 0, 0));
        else if (IS("lock")) tell(flock(atoi(*next++), LOCK_EX | LOCK_NB)) ?: puts("locked");
        else if (IS("seek")) printf("%d\n", tell(lseek(atoi(next[0]), atoi(next[1]), SEEK_CUR))), next += 2;
        else if (IS("byte")) putchar(read(atoi(*next++), &names, 1) == 1 ? names.sysname[0] : '.');
        else if (IS("env")) puts(getenv(*next++) ?: "unset");
        else if (IS("real")) puts(realpath(*next++, NULL) ?: strerrorname_np(errno));
        else if (IS("cat")) copy(tell(open(*next++, O_RDONLY)));
        else if (IS("read")) copy(atoi(*next++));
        else if (IS("print")) tell(dprintf(atoi(next[0]), "%s\n", next[1])), next += 2;
        else if (IS("write")) dprintf(tell(creat(next[0], 0666)), "%s\n", next[1]), next += 2;
        else if (IS("rename")) tell(rename(next[0], next[1])), next += 2;
        else if (IS("mkdir")) tell(mkdir(*next++, 0777));
        else if (IS("remove")) tell(remove(*next++));
        else if (IS("cd")) tell(chdir(*next++));
        else if (IS("mode")) tell(stat(*next++, &st)) ?: printf("%o\n", st.st_mode);
        else if (IS("stack")) getrlimit(RLIMIT_STACK, &limit) ?: printf("%ld\n", (long)limit.rlim_cur);
        else if (IS("release")) uname(&names) ?: puts(names.release);
        else if (IS("system")) printf("%d\n", system(*next++));
        else if (IS("raise")) raise(atoi(*next++));
        else if (IS("signal")) show_signal(atoi(*next++));
        else if (IS("catch")) signal(atoi(*next++), tell_caught);
        else if (IS("groups"))
            for (gid_t all[99], i = 0, n = getgroups(99, all); i < n; i++) printf("group %d\n", all[i]);
        else if (IS("sigwait")) {
            sigset_t mask;
            sigprocmask(SIG_BLOCK, NULL, &mask), puts("waiting"), printf("%d\n", sigwaitinfo(&mask, NULL));
        } else if (IS("exit")) exit(atoi(*next++));
        else if (IS("wait")) puts("waiting"), getchar();
        else if (IS("list"))
            for (int i = 0, n = tell(scandir(*next++, &entries, NULL, alphasort)); i < n; i++) puts(entries[i]->d_name);
        else if (IS("spin"))
            for (volatile unsigned i = puts("spinning");; i++) {}
        else return 99;
    }
}
