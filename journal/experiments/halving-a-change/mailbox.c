/* mailbox MODE: Linux's part in passing mail from 8 keepers to 64 leaders that read it every 13 ms.
 * 0: a socket for each pair, in a nested epoll. 1: one stream socket for each leader, in no epoll. 2: one for datagrams.
 * 3: as 0, with an epoll that is not nested. 4: as 3, and the keepers' ends are in none. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

enum { LEADERS = 64, KEEPERS = 8, COLD = 1 << 20 };
static int ends[LEADERS][KEEPERS][2];
static char buffer[1 << 16];
static struct { _Atomic long cycles, calls; } *sum;

static void note(int role, long began, long calls) {
    long took = __rdtsc() - began;
    if (took < 400000) sum[role].cycles += took, sum[role].calls += calls; /* or else it has lost its core */
}

int main(int argc, char **argv) {
    int variant = argc > 1 ? atoi(argv[1]) : 0, mode = variant < 3 ? variant : 0;
    sum = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (int l = 0; l < LEADERS; l++)
        for (int k = 0; k < (mode ? 1 : KEEPERS); k++) socketpair(AF_UNIX, (mode == 2 ? SOCK_DGRAM : SOCK_STREAM) | SOCK_NONBLOCK, 0, ends[l][k]);
    for (int id = 0; id < LEADERS + KEEPERS; id++) {
        if (fork()) continue;
        int keeper = id >= LEADERS, outer = epoll_create1(0), mail = epoll_create1(0);
        struct epoll_event events[64];
        volatile char *cold = malloc(COLD);
        srand(id + 1);
        if (variant < 3) epoll_ctl(outer, EPOLL_CTL_ADD, mail, &(struct epoll_event){EPOLLONESHOT});
        for (int other = 0; mode == 0 && !(keeper && variant == 4) && other < (keeper ? LEADERS : KEEPERS); other++) {
            int fd = keeper ? ends[other][id - LEADERS][0] : ends[id][other][1];
            epoll_ctl(mail, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = fd}});
        }
        usleep(rand() % 13000);
        for (time_t end = time(0) + 4; time(0) < end;) {
            usleep(keeper ? 2000 : 13000);
            for (int n = 0; n < 1000; n++) cold[rand() % COLD]++;
            long began = __rdtsc();
            if (keeper) {
                for (int n = 0; n < 5; n++) send(ends[rand() % LEADERS][mode ? 0 : id - LEADERS][0], buffer, 150, MSG_NOSIGNAL);
            } else {
                for (int n = epoll_wait(mail, events, 64, 0); n-- > 0;) recv(events[n].data.fd, buffer, sizeof buffer, 0);
                if (mode == 1) recv(ends[id][0][1], buffer, sizeof buffer, 0);
                struct iovec parts[16];
                struct mmsghdr messages[16] = {0};
                for (int n = 0; mode == 2 && n < 16; n++) parts[n] = (struct iovec){buffer + n * 512, 512}, messages[n].msg_hdr.msg_iov = &parts[n], messages[n].msg_hdr.msg_iovlen = 1;
                if (mode == 2) recvmmsg(ends[id][0][1], messages, 16, 0, 0);
            }
            note(keeper, began, keeper ? 5 : 1);
        }
        return 0;
    }
    while (wait(0) > 0) {}
    printf("mode %d: cycles a window's reads %ld, a send %ld\n", variant, sum[0].cycles / sum[0].calls, sum[1].cycles / sum[1].calls);
}
