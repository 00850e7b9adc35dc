/* Calls that must reach another kernel, and then the same with everything on one: turns through two pipes and
 * through a unix socket, questions about other processes, and a server that answers its clients through epoll. */
#include "workload.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>

enum { CLIENTS = 64 };

static int spread; /* whether the others are away from kernel 0, where the first process stays */

static int place(int n) { return spread && width > 1 ? 1 + n % (width - 1) : 0; }

static void begin(const char *what) {
    char name[64];
    snprintf(name, sizeof name, "%s%s", what, spread ? "" : " on one kernel");
    begin_phase(name);
}

static void put(int fd, uint64_t word) { CHECK_EQ(write(fd, &word, sizeof word), sizeof word); }

/* It has room for more than it expects, as real readers do. */
static uint64_t get(int fd) {
    uint64_t words[8];
    CHECK_EQ(read(fd, words, sizeof words), sizeof *words);
    return *words;
}

static void ask(int out, int in, uint64_t question) {
    put(out, question);
    CHECK_EQ(get(in), hash(question, 0));
}

static void answer(int in, int out) { put(out, hash(get(in), 0)); }

/* Each pair of descriptors is to read from and to write to. */
static void take_turns(const char *name, int mine[2], int theirs[2]) {
    long turns = scaled(20000);
    pid_t other = CHILD(place(0), for (long n = 0; n <= turns; n++) answer(theirs[0], theirs[1]));
    ask(mine[1], mine[0], draw());
    begin(name);
    for (long n = 0; n < turns; n++) ask(mine[1], mine[0], draw());
    end_phase(turns);
    EXITS(other, 0);
}

static void through_pipes(void) {
    int there[2], back[2];
    OK(pipe(there));
    OK(pipe(back));
    take_turns("pipe", (int[]){back[0], there[1]}, (int[]){there[0], back[1]});
    for (int n = 0; n < 2; n++) OK(close(there[n])), OK(close(back[n]));
}

static void through_socket(void) {
    int ends[2];
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    take_turns("socket", (int[]){ends[0], ends[0]}, (int[]){ends[1], ends[1]});
    for (int n = 0; n < 2; n++) OK(close(ends[n]));
}

/* Leads a group of so many sleeping processes, and tells their pids. */
static void lead_sleepers(int out, long count) {
    OK(setpgid(0, 0));
    for (long n = 0; n < count; n++) {
        pid_t pid = OK(fork());
        if (pid == 0) for (;;) pause();
        put(out, (uint64_t)getpid() << 32 | pid);
    }
    for (;;) pause();
}

static void about_pids(void) {
    long count = scaled(10000);
    uint64_t *known = private_memory(count * sizeof *known); /* a group, and a pid in it */
    pid_t leaders[WIDTH];
    int ends[2];
    OK(pipe(ends));
    for (int n = 0; n < WIDTH; n++) leaders[n] = CHILD(place(n), lead_sleepers(ends[1], (count + n) / WIDTH));
    for (long n = 0; n < count; n++) {
        long other = draw() % (n + 1); /* they are shuffled as they come */
        known[n] = known[other];
        CHECK_EQ(read(ends[0], &known[other], sizeof *known), sizeof *known);
    }
    begin("pids");
    for (long n = 0; n < count; n++) CHECK_EQ(getpgid((pid_t)known[n]), known[n] >> 32);
    end_phase(count);
    for (int n = 0; n < WIDTH; n++) {
        OK(setpgid(leaders[n], 0)); /* one with no sleepers may not have got that far */
        OK(kill(-leaders[n], SIGKILL));
        DIES(leaders[n], SIGKILL);
    }
    for (int n = 0; n < 2; n++) OK(close(ends[n]));
}

static void be_client(struct sockaddr_un *address, int me, long questions) {
    int fd = OK(socket(AF_UNIX, SOCK_STREAM, 0));
    OK(connect(fd, (struct sockaddr *)address, sizeof *address));
    stream = 1 + me;
    get(fd);
    for (long n = 0; n < questions; n++) ask(fd, fd, draw());
    get(fd);
}

static void serve(void) {
    long questions = scaled(200);
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    snprintf(address.sun_path + 1, sizeof address.sun_path - 1, "calls %d %d", getpid(), spread);
    int listener = OK(socket(AF_UNIX, SOCK_STREAM, 0)), epoll = OK(epoll_create1(0)), fds[CLIENTS];
    OK(bind(listener, (struct sockaddr *)&address, sizeof address));
    OK(listen(listener, CLIENTS));
    pid_t clients[CLIENTS];
    for (int n = 0; n < CLIENTS; n++) clients[n] = CHILD(place(n), be_client(&address, n, questions));
    for (int n = 0; n < CLIENTS; n++) {
        fds[n] = OK(accept(listener, NULL, NULL));
        OK(epoll_ctl(epoll, EPOLL_CTL_ADD, fds[n], &(struct epoll_event){EPOLLIN, {.fd = fds[n]}}));
    }
    begin("epoll");
    for (int n = 0; n < CLIENTS; n++) put(fds[n], 0);
    for (long left = CLIENTS * questions; left > 0;) {
        struct epoll_event ready[CLIENTS];
        int count = OK(epoll_wait(epoll, ready, CLIENTS, -1));
        for (int n = 0; n < count; n++, left--) answer(ready[n].data.fd, ready[n].data.fd);
    }
    end_phase(CLIENTS * questions);
    for (int n = 0; n < CLIENTS; n++) put(fds[n], 0), OK(close(fds[n]));
    for (int n = 0; n < CLIENTS; n++) EXITS(clients[n], 0);
    OK(close(epoll));
    OK(close(listener));
}

int main(int argc, char **argv) {
    set_up(argc, argv);
    on_cpu(0);
    for (spread = 1; spread >= 0; spread--) {
        through_pipes();
        through_socket();
        about_pids();
        serve();
    }
}
