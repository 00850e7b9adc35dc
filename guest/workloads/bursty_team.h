/* A team of the bursty day: a server, and its children or their threads, which ask it for things. */
#include <poll.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

/* What the first process has every thread do, and what they did. */
struct order {
    enum { PACED, FLAT_OUT, QUIT } how;
    int only;      /* a kind of act, or -1 for the mix */
    long phase;
    int64_t start; /* as a date */
    double seconds;
};

struct tally { long acts, shared_acts, calls, missed_calls, deposits, log_lines; };

struct message {
    enum { QUESTION, DONE } kind;
    long member;
    uint64_t value;
    struct tally tally;
};

struct board {
    pthread_mutex_t lock;
    uint64_t deposits, seal;
    struct { pid_t pid, tid; } members[TEAM];
};

static struct {
    long number, size;
    pid_t server;
    int requests[2], loans[2], replies[TEAM][2], log;
    struct board *board;
} team;

#define SEND(fd, value) CHECK_EQ(write(fd, &(value), sizeof(value)), sizeof(value))
#define RECEIVE(fd, value) CHECK_EQ(read(fd, &(value), sizeof(value)), sizeof(value))

static void add_tally(struct tally *sum, struct tally t) {
    sum->acts += t.acts, sum->shared_acts += t.shared_acts, sum->calls += t.calls;
    sum->missed_calls += t.missed_calls, sum->deposits += t.deposits, sum->log_lines += t.log_lines;
}

static uint64_t answer_to(uint64_t question) { return hash(question, team.number); }

static void set_up_team(long number, long size) {
    char path[32];
    pthread_mutexattr_t shared;
    team.number = number, team.size = size, team.server = getpid();
    OK(pipe2(team.requests, O_CLOEXEC));
    OK(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, team.loans));
    sprintf(path, "log.%ld", number);
    team.log = OK(open(path, O_RDWR | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0600));
    team.board = shared_memory(sizeof *team.board);
    team.board->seal = answer_to(0);
    pthread_mutexattr_init(&shared);
    pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    CHECK_EQ(pthread_mutex_init(&team.board->lock, &shared), 0);
}

/* A loan is a member's number, with a descriptor. */
struct loan {
    long member;
    struct iovec data;
    struct msghdr header;
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))];
};

static struct cmsghdr *prepare_loan(struct loan *l) {
    l->data = (struct iovec){&l->member, sizeof l->member};
    l->header = (struct msghdr){.msg_iov = &l->data, .msg_iovlen = 1, .msg_control = l->control, .msg_controllen = sizeof l->control};
    return CMSG_FIRSTHDR(&l->header);
}

/* The server keeps each loan until that member's next, by when it must have been revoked. */
static void serve_loan(void) {
    static int kept[TEAM];
    struct loan l;
    struct cmsghdr *rights = prepare_loan(&l);
    uint64_t value;
    CHECK_EQ(recvmsg(team.loans[0], &l.header, 0), sizeof l.member);
    CHECK(l.header.msg_controllen >= CMSG_LEN(sizeof(int)) && rights->cmsg_type == SCM_RIGHTS);
    if (kept[l.member]) {
        CHECK_ERR(pread(kept[l.member], &value, sizeof value, 0), EKEYREVOKED);
        OK(close(kept[l.member]));
    }
    memcpy(&kept[l.member], CMSG_DATA(rights), sizeof(int));
    CHECK_EQ(pread(kept[l.member], &value, sizeof value, 0), sizeof value);
    SEND(team.replies[l.member][1], value);
}

static void serve_signal(int signals) {
    struct signalfd_siginfo info;
    RECEIVE(signals, info);
    CHECK(info.ssi_int >= 0 && info.ssi_int < team.size);
    CHECK_EQ(info.ssi_pid, team.board->members[info.ssi_int].pid);
    OK(tgkill(info.ssi_pid, team.board->members[info.ssi_int].tid, SIGUSR1));
}

/* Serves until every member is done. */
static struct tally serve(int signals) {
    struct tally sum = {0};
    for (long done = 0; done < team.size;) {
        struct pollfd ready[] = {{team.requests[0], POLLIN}, {team.loans[0], POLLIN}, {signals, POLLIN}};
        struct message m;
        OK(TEMP_FAILURE_RETRY(poll(ready, COUNT(ready), -1)));
        if (ready[1].revents) serve_loan();
        if (ready[2].revents) serve_signal(signals);
        if (!ready[0].revents) continue;
        RECEIVE(team.requests[0], m);
        if (m.kind == DONE) {
            add_tally(&sum, m.tally), done++;
        } else {
            uint64_t answer = answer_to(m.value);
            SEND(team.replies[m.member][1], answer);
        }
    }
    return sum;
}

/* No deposit may be lost, and no line of the log lost or torn. Both then start again. */
static void audit_team(struct tally t) {
    uint64_t lines[256][2];
    long count = 0;
    for (long got; (got = OK(pread(team.log, lines, sizeof lines, count * sizeof *lines)) / sizeof *lines); count += got)
        for (long n = 0; n < got; n++) CHECK_EQ(lines[n][1], answer_to(lines[n][0]));
    CHECK_EQ(count, t.log_lines);
    CHECK_EQ(team.board->deposits, t.deposits);
    OK(ftruncate(team.log, 0));
    team.board->deposits = 0, team.board->seal = answer_to(0);
}
