/* The frame of every guest test. Include it first; it supplies main, and ../base.h the assertions.
 *
 * A file is one subject, and holds named cases:
 *
 *     CASE(pipe_carries_bytes) { ... }     true of Linux, and of Rookery
 *     ROOT_CASE(setuid_binds) { ... }      the same, for root; the reference is left out for another user
 *     CHIP_CASE(revoke_wakes) { ... }      true of Rookery alone; never run on the reference
 *     HELPER(echo) { ... }                 a program for exec_helper to start; sees argc and argv
 *
 *     ./subject            runs every case, each in a process of its own
 *     ./subject NAME       runs one, in this very process
 *     ./subject --list     prints "NAME linux", "NAME root", "NAME mounts" (mounting.h) or "NAME chip" for each
 *
 * A case starts in an empty folder of its own, and passes by returning. The reference is the
 * host's Linux, for which the file is compiled too. Put cases that need RISC-V under
 * "#ifdef __riscv": their reference is qemu-user. A case must give the same result on any number
 * of CPUs and on a slow machine, as root or not. Where it has two ends, it puts them on different
 * CPUs with on_cpu, because CPU n is kernel n.
 */
#ifndef CHECK_H
#define CHECK_H

#include "../base.h"

#include <ftw.h>

/* Blocks one signal, and returns the set of it. */
static inline sigset_t block(int signal) {
    sigset_t set;
    sigemptyset(&set);
    sigaddset(&set, signal);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    return set;
}

/* ---- Cases and helpers ---- */

static struct entry {
    const char *name, *kind;
    void (*run_case)(void);
    int (*run_helper)(int argc, char **argv);
} entries[256];
static int entry_count;
static char self[PATH_MAX]; /* this program's absolute path */

#define REGISTER(name, ...) \
    __attribute__((constructor)) static void register_##name(void) { entries[entry_count++] = (struct entry){#name, __VA_ARGS__}; }
#define CASE_OF(name, kind) \
    static void case_##name(void); REGISTER(name, kind, case_##name, NULL) static void case_##name(void)
#define CASE(name) CASE_OF(name, "linux")
#define ROOT_CASE(name) CASE_OF(name, "root")
#define CHIP_CASE(name) CASE_OF(name, "chip")
#define HELPER(name) \
    static int helper_##name(int, char **); REGISTER(name, "helper", NULL, helper_##name) \
    static int helper_##name(__attribute__((unused)) int argc, __attribute__((unused)) char **argv)

/* exec_helper("name", "arg", ...) replaces the process with a HELPER, whose argv[0] is its name. */
#define exec_helper(...) ({ execl(self, self, __VA_ARGS__, NULL); FAIL("exec of %s failed: %m", self); })

static int remove_entry(const char *path, const struct stat *st, int type, struct FTW *at) {
    (void)st, (void)type, (void)at;
    remove(path);
    return 0;
}

static void run_in_new_folder(const struct entry *e) {
    char folder[PATH_MAX];
    snprintf(folder, sizeof folder, "%s/%s.XXXXXX", getenv("TMPDIR") ?: "/tmp", e->name);
    CHECK(mkdtemp(folder));
    OK(chdir(folder));
    e->run_case();
    nftw(folder, remove_entry, 8, FTW_DEPTH | FTW_PHYS);
}

static int run_all(void) {
    int failed = 0;
    for (struct entry *e = entries; e < entries + entry_count; e++) {
        if (!e->run_case) continue;
        pid_t pid = OK(fork());
        if (pid == 0) {
            run_in_new_folder(e);
            _exit(0);
        }
        int status = wait_status(pid);
        dprintf(1, status ? "FAIL %s (wait status %#x)\n" : "ok   %s\n", e->name, status);
        failed |= status != 0;
    }
    return failed;
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IONBF, 0);
    find_cpus();
    if (readlink("/proc/self/exe", self, sizeof self - 1) < 0) CHECK(realpath(argv[0], self));
    if (argc < 2) return run_all();
    int list = !strcmp(argv[1], "--list");
    for (struct entry *e = entries; e < entries + entry_count; e++) {
        if (list && e->run_case) printf("%s %s\n", e->name, e->kind);
        if (strcmp(argv[1], e->name)) continue;
        if (e->run_helper) return e->run_helper(argc - 1, argv + 1);
        run_in_new_folder(e);
        return 0;
    }
    if (!list) FAIL("no case is named %s: try --list", argv[1]);
    return 0;
}

#endif
