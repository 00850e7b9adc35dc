/* Random calls with odd arguments. The transcript must be the same on Linux and on a chip.
 *
 *     odd SUBJECT FIRST COUNT      plays the stories of so many seeds, in $TMPDIR
 *
 * A story is one process, which begins with a descriptor of every kind and makes some calls, each of which prints a line.
 * No call waits. At most one argument of a call is odd, since releases of Linux differ in which of two faults they name.
 * On Linux it makes a network and a tmpfs of its own. So it meets no other program, and none of the host's settings.
 */
#include "draw.h"

#include "exec.h"
#include "files.h"
#include "mappings.h"
#include "sockets.h"
#include "terminals.h"
#include "wait.h"

#include <ftw.h>
#include <linux/capability.h>
#include <net/if.h>
#include <sys/mount.h>

static const struct subject {
    const char *name;
    void (*begin)(void), (*step)(void), (*end)(void);
    int steps;
} subjects[] = {
    {"names", NULL, name_step, NULL, 60},
    {"files", NULL, file_step, NULL, 60},
    {"mappings", begin_mappings, mapping_step, NULL, 40},
    {"exec", begin_exec, exec_step, NULL, 12},
    {"terminals", NULL, terminal_step, NULL, 60},
    {"sockets", begin_sockets, socket_step, NULL, 60},
    {"wait", NULL, wait_step, end_children, 40},
};

static void write_file(const char *path, const char *text) {
    int fd = OK(open(path, O_WRONLY));
    OK(write(fd, text, strlen(text)));
    OK(close(fd));
}

/* Exits with 77 if the host does not allow it. */
__attribute__((unused)) static void leave_the_host(const char *folder) {
    char users[32], groups[32];
    sprintf(users, "0 %d 1", geteuid());
    sprintf(groups, "0 %d 1", getegid());
    if (unshare(CLONE_NEWUSER | CLONE_NEWNS | CLONE_NEWNET) || access("/proc/self/uid_map", W_OK)) _exit(77);
    write_file("/proc/self/setgroups", "deny");
    write_file("/proc/self/uid_map", users);
    write_file("/proc/self/gid_map", groups);
    if (mount("none", folder, "tmpfs", 0, "size=64m,huge=never") && mount("none", folder, "tmpfs", 0, "size=64m")) _exit(77);
    int s = OK(socket(AF_INET, SOCK_DGRAM, 0));
    OK(ioctl(s, SIOCSIFFLAGS, &(struct ifreq){.ifr_name = "lo", .ifr_flags = IFF_UP}));
    OK(close(s));
}

static void play(const struct subject *subject, long seed) {
    /* With no capabilities, root of a namespace is like any other, and modes count. */
    OK(syscall(SYS_capset, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 0}, (struct __user_cap_data_struct[2]){0}));
    OK(setsid());
    OK(syscall(SYS_close_range, 3, ~0U, 0));
    limit_descriptors(MOST_FDS);
    OK(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
    begin_story(seed);
    if (subject->begin) subject->begin();
    for (int i = 0; i < subject->steps; i++) {
        sometimes_move();
        odd_in = below(10);
        subject->step();
        end_line();
    }
    if (subject->end) subject->end();
    flush_lines();
}

static int remove_entry(const char *path, const struct stat *, int, struct FTW *) { return remove(path); }

int main(int argc, char **argv) {
    if (getenv("ODD_PROGRAM") || argc != 4) return show_program(argc, argv);
    find_cpus();
    OK(readlink("/proc/self/exe", self, sizeof self - 1));
    const char *folder = getenv("TMPDIR") ?: "/tmp";
#ifndef __riscv
    leave_the_host(folder);
#endif
    umask(022);
    const struct subject *subject = subjects;
    while (strcmp(subject->name, argv[1])) CHECK(++subject < subjects + COUNT(subjects));
    for (long seed = atol(argv[2]); seed < atol(argv[2]) + atol(argv[3]); seed++) {
        OK(chdir(folder));
        OK(mkdir("above", 0700));
        OK(mkdir("above/story", 0700));
        dprintf(1, "seed %ld\n", seed);
        pid_t pid = OK(fork());
        if (pid == 0) {
            OK(chdir("above/story"));
            play(subject, seed);
            _exit(0);
        }
        dprintf(1, "status %#x\n", wait_status(pid));
        OK(nftw("above", remove_entry, 8, FTW_DEPTH | FTW_PHYS));
    }
}
