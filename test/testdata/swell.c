/* swell KIND: puts up to 80 MiB of noise where the kernel has to keep it, until it is refused. It ends with 0 only if it was refused in time. */
#include "../../guest/base.h"
#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/socket.h>

static struct {
    long type;
    unsigned long words[1 << 17];
} block = {1};

static void *noise(size_t bytes) {
    static unsigned long seed = 1;
    for (size_t i = 0; i < bytes / 8; i++) seed ^= seed << 13, seed ^= seed >> 7, block.words[i] = seed ^= seed << 17;
    return block.words;
}

static void refused(int signal) { _exit(0); }

int main(int argc, char **argv) {
    const long most = 80 << 20, piece = sizeof block.words;
    long done = 0;
    if (!strcmp(argv[1], "file")) { /* as fast as can be */
        int file = creat("/tmp/file", 0600);
        noise(piece);
        while (done < most && write(file, block.words, piece) > 0) done += piece;
        return errno != ENOSPC;
    }
    if (!strcmp(argv[1], "rewrite")) { /* over a file that compresses, and so fits */
        int file = creat("/tmp/file", 0600);
        memset(block.words, 1, piece);
        for (int pass = 0; pass < 2; pass++)
            for (long at = 0; at < most; at += piece) OK(pwrite(file, block.words, piece, at));
        while (done < most && pwrite(file, noise(piece), piece, done) > 0) done += piece;
        return errno != ENOSPC;
    }
    if (!strcmp(argv[1], "stores") || !strcmp(argv[1], "segment")) { /* likewise, to pages that have been stored to before */
        char *pages;
        if (!strcmp(argv[1], "stores")) {
            int file = open("/tmp/file", O_RDWR | O_CREAT, 0600);
            OK(ftruncate(file, most));
            pages = mmap(0, most, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        } else
            pages = shmat(shmget(IPC_PRIVATE, most, 0600), 0, 0);
        for (int pass = 1; pass <= 2; pass++) memset(pages, pass, most);
        signal(SIGBUS, refused);
        for (noise(piece); done < most; done += piece) memcpy(pages + done, block.words, piece);
        return 1;
    }
    if (!strcmp(argv[1], "messages")) {
        for (int queue = -1; done < most; done += 8192) {
            if (done % 16384 == 0) OK(queue = msgget(IPC_PRIVATE, 0600));
            if (noise(8192), msgsnd(queue, &block, 8192, IPC_NOWAIT) < 0) break;
        }
        return errno != ENOMEM;
    }
    if (!strcmp(argv[1], "semaphores")) {
        while (done < most && semget(IPC_PRIVATE, 32000, 0600) >= 0) done += 8 * 32000;
        return errno != ENOMEM;
    }
    if (!strcmp(argv[1], "anonymous")) { /* shared, so that it counts as a file */
        char *pages = mmap(0, most, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        for (noise(piece); done < most; done += piece) memcpy(pages + done, block.words, piece);
    }
    int leaves = !strcmp(argv[1], "far-pipes");
    if (leaves) { /* a child that is born on kernel 1, so that kernel 0 keeps no record of it */
        int status;
        find_cpus(), on_cpu(1);
        if (OK(fork()) > 0) return OK(wait(&status)), 128 + WTERMSIG(status);
        on_cpu(0);
    }
    if (!strcmp(argv[1], "watched-pipes")) { /* by a child on kernel 1, which has more of kernel 0's files open, and must live */
        int life[2];
        char byte;
        find_cpus(), on_cpu(0);
        OK(socketpair(AF_UNIX, SOCK_STREAM, 0, life));
        if (OK(fork()) == 0) {
            close(life[0]);
            for (int i = 0; i < 1000; i++) OK(open("/dev/null", O_RDONLY));
            on_cpu(1);
            OK(write(life[1], "", 1));
            return read(life[1], &byte, 1);
        }
        OK(read(life[0], &byte, 1));
    }
    for (int ends[2]; done < most; done += 1 << 18) { /* pipes, of a process that is next to nothing itself */
        OK(pipe(ends));
        OK(fcntl(ends[1], F_SETPIPE_SZ, 1 << 18));
        for (int i = 0; i < 64; i++) OK(write(ends[1], noise(4096), 4096));
    }
    if (leaves) on_cpu(1);
    puts("ready");
    fflush(stdout);
    pause();
}
