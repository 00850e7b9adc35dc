// Does to descriptor 3 what its arguments say, one word after another, and prints each result.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static long tell(long result) {
    result < 0 ? printf("%s ", strerrorname_np(errno)) : printf("%ld ", result);
    return result;
}

static char buffer[1 << 20];

static void show(long count) { printf("[%.*s] ", tell(count) < 0 ? 0 : (int)count, buffer); }

static void lock(int command) { tell(fcntl(3, command, &(struct flock){.l_type = F_WRLCK})); }

// Counts how often a growing file denies what has been read of it.
static int follow(void) {
    int denials = 0;
    for (int i = 0; i < 50 && read(3, buffer, sizeof buffer) >= 0; i++) {
        struct stat st;
        off_t had = lseek(3, 0, SEEK_CUR);
        denials += fstat(3, &st) || st.st_size < had || pread(3, buffer, 1, had - 1) != 1 || lseek(3, 0, SEEK_END) < had;
    }
    return denials;
}

static void tick(int signal) { (void)signal; }

// Reads to the end under signals that restart no call.
static long harried(void) {
    long count, total = 0;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL);
    ualarm(1000, 1000);
    while ((count = read(3, buffer, 1 << 16)) > 0) total += count;
    ualarm(0, 0);
    return count ?: total;
}

int main(int argc, char **argv) {
    int number = -1;
    setvbuf(stdout, NULL, _IONBF, 0);
    for (char **next = argv + 1, *word; (word = *next++);) {
#define IS(name) (strcmp(word, name) == 0)
        struct stat st;
        if (IS("write")) tell(dprintf(3, "%s\n", *next++));
        else if (IS("lines"))
            for (int i = 0; i < 50; i++) dprintf(3, "%d %d\n", atoi(argv[argc - 1]), i);
        else if (IS("records"))
            while (read(3, buffer, 4) == 4) printf("%.4s", buffer);
        else if (IS("ends"))
            for (int i = 0; i < 100; i++) lseek(3, 0, SEEK_END), dprintf(3, "line\n");
        else if (IS("skips"))
            for (int i = 0; i < 100; i++) lseek(3, 10, SEEK_CUR);
        else if (IS("poll")) {
            struct pollfd asked = {3, POLLIN};
            tell(poll(&asked, 1, atoi(*next++)) < 0 ? -1 : asked.revents);
        } else if (IS("tokens"))
            for (int i = 0; i < 30; i++) {
                if (read(3, buffer, 1) != 1 || mkdir("held", 0777) || rmdir("held") || write(3, buffer, 1) != 1) tell(-1);
            }
        else if (IS("fault")) tell(read(3, mmap(NULL, 9, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4));
        else if (IS("four")) tell(write(4, "4", 1));
        else if (IS("drained"))
            for (puts(""); poll(&(struct pollfd){3, POLLIN}, 1, 0);) usleep(1000);
        else if (IS("nonblock")) tell(fcntl(3, F_SETFL, O_NONBLOCK));
        else if (IS("alarm")) sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, NULL), ualarm(50000, 50000);
        else if (IS("follow")) tell(follow());
        else if (IS("timer")) sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick, .sa_flags = SA_RESTART}, NULL), ualarm(5000, 5000);
        else if (IS("harried")) tell(harried());
        else if (IS("noappend")) tell(fcntl(3, F_SETFL, 0));
        else if (IS("handover")) {
            int named = open(*next++, O_RDWR);
            tell(close(3) ?: flock(named, LOCK_EX | LOCK_NB));
        } else if (IS("overwrite")) tell(write(open(*next++, O_WRONLY), "O", 1));
        else if (IS("date")) tell(utimensat(AT_FDCWD, *next++, (struct timespec[2]){{1}, {1}}, 0));
        else if (IS("patch")) tell(pwrite(open(*next++, O_WRONLY), "P", 1, 1));
        else if (IS("cut")) tell(truncate(*next++, 1));
        else if (IS("stdout")) dup2(1, 3);
        else if (IS("stdin")) dup2(0, 3);
        else if (IS("long")) tell(write(3, memset(buffer, 'x', sizeof buffer), sizeof buffer));
        else if (IS("longread")) tell(read(3, buffer, sizeof buffer));
        else if (IS("read")) show(read(3, buffer, atoi(*next++)));
        else if (IS("pread")) show(pread(3, buffer, 99, atoi(*next++)));
        else if (IS("pwrite")) tell(pwrite(3, "P", 1, atoi(*next++)));
        else if (IS("seek")) tell(lseek(3, atoi(*next++), SEEK_SET));
        else if (IS("tell")) tell(lseek(3, 0, SEEK_CUR));
        else if (IS("end")) tell(lseek(3, 0, SEEK_END));
        else if (IS("size")) tell(fstat(3, &st) ?: st.st_size);
        else if (IS("truncate")) tell(ftruncate(3, atoi(*next++)));
        else if (IS("append")) tell(fcntl(3, F_SETFL, O_APPEND));
        else if (IS("flags")) tell(fcntl(3, F_GETFL) & (O_ACCMODE | O_APPEND));
        else if (IS("sync")) tell(fsync(3));
        else if (IS("send")) tell(sendfile(1, 3, NULL, 2));
        else if (IS("map")) printf("%.3s ", (char *)mmap(NULL, 3, PROT_READ, MAP_SHARED, 3, 0));
        else if (IS("name")) show(read(open(*next++, O_RDONLY), buffer, 99));
        else if (IS("byname")) tell(write(open(*next++, O_WRONLY | O_APPEND), "N", 1));
        else if (IS("flock")) tell(flock(3, LOCK_EX | LOCK_NB));
        else if (IS("unlock")) tell(flock(3, LOCK_UN));
        else if (IS("ofd")) lock(F_OFD_SETLK);
        else if (IS("posix")) lock(F_SETLK);
        else if (IS("unread")) tell(ioctl(3, FIONREAD, &number) ?: number);
        else if (IS("room")) tell(fcntl(3, F_SETPIPE_SZ, atoi(*next++))), tell(fcntl(3, F_GETPIPE_SZ));
        else if (IS("splice")) tell(splice(3, NULL, 1, NULL, 2, 0));
        else if (IS("tee")) tell(tee(3, 1, 2, 0));
        else if (IS("reader")) tell(dup2(fcntl(open(*next++, O_RDONLY | O_NONBLOCK), F_DUPFD, 9), 3));
        else if (IS("open")) number = open(*next++, O_RDWR);
        else if (IS("take")) show(read(number, buffer, 9));
        else if (IS("give")) tell(write(number, "g", 1));
        else if (IS("drop")) tell(close(number));
        else if (IS("rival")) tell(flock(number, LOCK_EX | LOCK_NB)), tell(fcntl(number, F_OFD_SETLK, &(struct flock){.l_type = F_WRLCK}));
        else if (IS("close")) tell(close(3));
        else if (IS("wait")) puts(""), getchar();
        else if (IS("pause"))
            for (puts(""), next++; access(next[-1], F_OK);) usleep(10000);
        else if (IS("exec")) tell(fexecve(3, (char *[]){"again", "flags", NULL}, environ));
        else break;
    }
}
