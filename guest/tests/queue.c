/* POSIX message queues. */
#include "check.h"

#include <mqueue.h>
#include <poll.h>

static char name[64], text[16];

/* make returns a queue that has lost its name already, unless keep is set. */
static mqd_t make(long most, int keep) {
    snprintf(name, sizeof name, "/rookery-%d", getpid());
    mqd_t q = OK(mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, &(struct mq_attr){.mq_maxmsg = most, .mq_msgsize = sizeof text}));
    if (!keep) OK(mq_unlink(name));
    return q;
}

CASE(messages_come_by_priority_and_then_by_age) {
    unsigned priority;
    mqd_t q = make(3, 1);
    for (int i = 0; i < 3; i++) EXITS(CHILD(i, OK(mq_send(OK(mq_open(name, O_WRONLY)), &"abc"[i], 1, i > 0))), 0);
    CHECK_ERR(mq_open(name, O_RDWR | O_CREAT | O_EXCL, 0600, NULL), EEXIST);
    CHECK_ERR(mq_receive(OK(mq_open(name, O_WRONLY)), text, sizeof text, NULL), EBADF);
    OK(mq_unlink(name));
    CHECK_ERR(mq_open(name, O_RDWR), ENOENT);
    CHECK_ERR(mq_timedsend(q, "d", 1, 0, &(struct timespec){1}), ETIMEDOUT);
    CHECK_ERR(mq_receive(q, text, 1, NULL), EMSGSIZE);
    for (int i = 0; i < 3; i++) CHECK(mq_receive(q, text, sizeof text, &priority) == 1 && text[0] == "bca"[i] && priority == (i < 2));
    OK(mq_setattr(q, &(struct mq_attr){.mq_flags = O_NONBLOCK}, NULL));
    CHECK_ERR(mq_receive(q, text, sizeof text, NULL), EAGAIN);
    OK(mq_send(q, "left", 4, 0));
}

CASE(every_message_is_received_once) {
    enum { each = 20, senders = 3 };
    mqd_t q = make(2, 0);
    int next[senders] = {0};
    pid_t pids[senders];
    for (int i = 0; i < senders; i++) pids[i] = CHILD(i + 1, for (int n = 0; n < each; n++) OK(mq_send(q, (char[]){i, n}, 2, 0)));
    for (int n = 0; n < each * senders; n++) {
        if (n % 2) CHECK_EQ(poll(&(struct pollfd){q, POLLIN}, 1, -1), 1);
        CHECK_EQ(mq_receive(q, text, sizeof text, NULL), 2);
        CHECK_EQ(text[1], next[(int)text[0]]++);
    }
    for (int i = 0; i < senders; i++) EXITS(pids[i], 0);
}

CASE(one_process_is_signalled_once_for_an_empty_queue) {
    mqd_t q = make(4, 0);
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1, .sigev_value = {7}};
    sigset_t set = {0};
    siginfo_t info;
    sigaddset(&set, SIGUSR1);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    EXITS(CHILD(1, OK(mq_notify(q, &event))), 0);
    OK(mq_notify(q, &event));
    pid_t pid = CHILD(2, CHECK_ERR(mq_notify(q, &event), EBUSY); OK(mq_send(q, "a", 1, 0)));
    EXITS(pid, 0);
    CHECK_EQ(sigtimedwait(&set, &info, &(struct timespec){0}), SIGUSR1);
    CHECK(info.si_code == SI_MESGQ && info.si_pid == pid && info.si_value.sival_int == 7);
    OK(mq_receive(q, text, sizeof text, NULL));
    OK(mq_send(q, "b", 1, 0));
    CHECK_ERR(sigtimedwait(&set, NULL, &(struct timespec){0}), EAGAIN);
}

static atomic_int started;
static void note_start(union sigval value) { started = value.sival_int; }

CASE(message_starts_a_thread) {
    mqd_t q = make(1, 0);
    OK(mq_notify(q, &(struct sigevent){.sigev_notify = SIGEV_THREAD, .sigev_notify_function = note_start, .sigev_value = {7}}));
    EXITS(CHILD(1, OK(mq_send(q, "a", 1, 0))), 0);
    AWAIT(started == 7);
}
