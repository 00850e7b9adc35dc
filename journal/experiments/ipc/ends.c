/* Times a pipe and a TCP connection for each placement of its home and its two ends. See journal/ipc.md.
 *
 *     riscv64-linux-gnu-gcc -O2 -static -o ends ends.c && rookery run --kernels 8 ./ends
 */
#define _GNU_SOURCE
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static char buffer[1 << 16];

static void on_cpu(int n) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(n, &set);
    sched_setaffinity(0, sizeof set, &set);
}

/* The clock catches up with the host's when a sleep ends. */
static double now(void) {
    struct timespec t;
    usleep(1);
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static double megabytes_a_second(int writer, int reader, int size) {
    int ends[2], writes = 4000;
    on_cpu(0);
    if (pipe(ends)) _exit(1);
    if (!fork()) {
        on_cpu(writer);
        for (int i = 0; i < writes; i++)
            if (write(ends[1], buffer, size) != size) _exit(1);
        _exit(0);
    }
    close(ends[1]);
    on_cpu(reader);
    double start = now();
    while (read(ends[0], buffer, sizeof buffer) > 0) {}
    wait(NULL);
    close(ends[0]);
    return (double)writes * size / 1e6 / (now() - start);
}

static double microseconds_an_echo(int server, int client) {
    struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int echoes = 2000;
    on_cpu(server);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&at, sizeof at) || listen(listener, 1) || getsockname(listener, (void *)&at, &(socklen_t){sizeof at})) _exit(1);
    if (!fork()) {
        for (int fd = accept(listener, NULL, NULL); read(fd, buffer, 1) == 1 && write(fd, buffer, 1) == 1;) {}
        _exit(0);
    }
    on_cpu(client);
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(fd, (void *)&at, sizeof at)) _exit(1);
    double start = now();
    for (int i = 0; i < echoes; i++)
        if (write(fd, buffer, 1) != 1 || read(fd, buffer, 1) != 1) _exit(1);
    double taken = now() - start;
    close(fd);
    wait(NULL);
    return taken / echoes * 1e6;
}

/* Each CPU takes the one token and gives it back, for two seconds: by a blocking read, or by polling first as make does. */
static void share_a_token(int polls) {
    int ends[2];
    on_cpu(0);
    if (pipe2(ends, polls ? O_NONBLOCK : 0) || write(ends[1], buffer, 1) != 1) _exit(1);
    printf("turns at the token, %s:", polls ? "polling" : "blocking");
    double end = now() + 2;
    for (int cpu = 0; cpu < 8; cpu++) {
        if (fork()) continue;
        on_cpu(cpu);
        int turns = 0;
        while (now() < end) {
            if (polls) poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1);
            if (read(ends[0], buffer, 1) != 1) continue;
            usleep(1000);
            turns += write(ends[1], buffer, 1);
        }
        printf(" cpu%d=%d", cpu, turns);
        _exit(0);
    }
    while (wait(NULL) > 0) {}
    printf("\n");
}

int main(void) {
    setvbuf(stdout, NULL, _IONBF, 0);
    share_a_token(0);
    share_a_token(1);
    int places[][2] = {{0, 0}, {0, 1}, {1, 0}, {1, 2}};
    for (int i = 0; i < 4; i++)
        printf("pipe at 0, writer at %d, reader at %d: %.0f MB/s in writes of 4 KiB, %.0f MB/s in writes of 64 KiB\n", places[i][0], places[i][1],
               megabytes_a_second(places[i][0], places[i][1], 4096), megabytes_a_second(places[i][0], places[i][1], 65536));
    for (int client = 0; client < 2; client++)
        printf("TCP, server at 0, client at %d: %.0f us an echo\n", client, microseconds_an_echo(0, client));
}
