/* A reader on another CPU that has been taking turns with the writer of a pipe or a socket, and then something else
 * happens. On a chip, the last data is at the reader's kernel by then, whether or not it has been read. */
#include "check.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

enum { TURNS = 5 };

static int ends[2], orders[2], reports[2];
static char got[16];

/* Reads as many bytes as it is told to, and reports them. It is told only after the write, so it is always late. */
static void obey(void) {
    for (char size; CHECK_EQ(read(orders[0], &size, 1), 1), size;) {
        memset(got, 0, sizeof got);
        OK(read(ends[0], got, size));
        CHECK_EQ(write(reports[1], got, sizeof got), sizeof got);
    }
}

static void (*reader_does)(void) = obey;

static void put(const char *text) { CHECK_EQ(write(ends[1], text, strlen(text)), strlen(text)); }

static const char *read_afar(signed char size) {
    CHECK_EQ(write(orders[1], &size, 1), 1);
    CHECK_EQ(read(reports[0], got, sizeof got), sizeof got);
    return got;
}

static const char *read_here(void) {
    memset(got, 0, sizeof got);
    OK(read(ends[0], got, sizeof got - 1));
    return got;
}

static void end_it(void) { OK(close(ends[1])), ends[1] = -1; }

static int readable(void) { return OK(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, 0)); }

static int unread(void) {
    int count;
    OK(ioctl(ends[0], FIONREAD, &count));
    return count;
}

/* Leaves "abc" unread. Orders and reports go by way of CPU 2, so that they can overtake what the stream's home is told. */
static pid_t take_turns(int is_socket) {
    on_cpu(2);
    OK(pipe(orders));
    OK(pipe(reports));
    on_cpu(0);
    OK(is_socket ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends));
    pid_t reader = CHILD(1, close(ends[1]); reader_does());
    for (int n = 0; n < TURNS; n++) {
        put("turn");
        CHECK_STR(read_afar(9), "turn");
    }
    put("abc");
    return reader;
}

/* Runs statements after turns through a pipe, and again after turns through a socket. */
#define AFTER_TURNS(...) for (int is_socket = 0; is_socket < 2; is_socket++) { \
    pid_t reader = take_turns(is_socket); \
    __VA_ARGS__; \
    CHECK_EQ(write(orders[1], "", 1), 1); \
    EXITS(reader, 0); \
    close(ends[0]), close(ends[1]); }

CASE(two_writes_are_read_as_one) { AFTER_TURNS(put("de"); CHECK_STR(read_afar(9), "abcde")) }
CASE(short_read_leaves_the_rest) { AFTER_TURNS(CHECK_STR(read_afar(1), "a"); CHECK_STR(read_here(), "bc")) }
CASE(another_reader_takes_it) { AFTER_TURNS(CHECK_STR(read_here(), "abc"); end_it(); CHECK_STR(read_afar(9), "")) }
CASE(poll_sees_what_is_unread) { AFTER_TURNS(CHECK(readable()); CHECK_STR(read_afar(9), "abc")) }
CASE(count_is_of_what_is_unread) { AFTER_TURNS(CHECK_EQ(unread(), 3); CHECK_STR(read_afar(9), "abc")) }
CASE(data_comes_before_the_end) { AFTER_TURNS(end_it(); CHECK_STR(read_afar(9), "abc"); CHECK_STR(read_afar(9), "")) }
CASE(nobody_reads_it) { AFTER_TURNS() }

static void read_and_then(int (*left)(void)) {
    CHECK_STR(read_afar(9), "abc");
    CHECK_EQ(left(), 0);
}

CASE(poll_does_not_see_what_was_read) { AFTER_TURNS(read_and_then(readable)) }
CASE(count_leaves_out_what_was_read) { AFTER_TURNS(read_and_then(unread)) }

/* The reader polls before it reads. Once it only polls, and the data is then there for whoever comes. */
static void poll_and_obey(void) {
    for (signed char size; CHECK_EQ(read(orders[0], &size, 1), 1), size;) {
        memset(got, 0, sizeof got);
        if (readable() && size > 0) OK(read(ends[0], got, size));
        CHECK_EQ(write(reports[1], got, sizeof got), sizeof got);
    }
}

CASE(poll_takes_nothing) {
    reader_does = poll_and_obey;
    AFTER_TURNS(read_afar(-1); put("de"); CHECK_STR(read_afar(9), "abcde"); CHECK_STR(read_afar(9), ""))
    AFTER_TURNS(read_afar(-1); CHECK_STR(read_here(), "abc"); CHECK_STR(read_afar(9), ""))
    AFTER_TURNS(read_afar(-1); CHECK_STR(read_afar(2), "ab"); CHECK_STR(read_afar(9), "c"))
}

/* The reads cross the data. Two readers share the descriptor, and then each word must be read by exactly one.
 * Processes are lent the bytes, and threads have the pipe hold them. */
static void *echo(void *unused) {
    on_cpu(1);
    for (long word; OK(read(ends[0], &word, sizeof word));) CHECK_EQ(write(reports[1], &word, sizeof word), sizeof word);
    return unused;
}

static void quick_turns(int threads, int hesitant) {
    on_cpu(0);
    OK(pipe(ends));
    OK(pipe(reports));
    pthread_t echoes[2];
    pid_t children[2];
    for (long n = 0, word; n < 60; n++) {
        if (n % 30 == 0 && threads) echoes[n / 30] = start_thread(echo, 0);
        else if (n % 30 == 0) children[n / 30] = CHILD(1, end_it(), echo(NULL));
        if (hesitant) usleep(n % 30 * (n % 30) * 5);
        CHECK_EQ(write(ends[1], &n, sizeof n), sizeof n);
        CHECK_EQ(read(reports[0], &word, sizeof word), sizeof word);
        CHECK_EQ(word, n);
    }
    OK(close(ends[1]));
    for (int n = 0; n < 2; n++)
        if (threads) join_thread(echoes[n]);
        else EXITS(children[n], 0);
}

CASE(quick_turns_lose_and_repeat_nothing) { quick_turns(0, 0), quick_turns(1, 0); }

/* Some of the pauses end while a read is on its way. */
CASE(quick_turns_with_pauses_lose_and_repeat_nothing) { quick_turns(0, 1), quick_turns(1, 1); }

/* A server on CPU 0 replies to each question at once, so on a chip the reply is lent to the CPU from which it was asked. */
static void reply(void) {
    for (long word; OK(read(orders[0], &word, sizeof word));) CHECK_EQ(write(ends[1], &word, sizeof word), sizeof word);
}

static void *sleep_for_ever(void *unused) { return pause(), unused; }

static void ask_and_read_oddly(void) {
    char *forbidden = OK(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int oddity = 0; oddity < 5; oddity++) {
        on_cpu(0);
        OK(pipe(orders));
        OK(pipe(ends));
        pid_t server = CHILD(0, close(orders[1]); reply());
        for (long n = 1, word; n < 6; n++) {
            on_cpu(1 + n % 2);
            CHECK_EQ(write(orders[1], &n, sizeof n), sizeof n);
            size_t done = 0;
            if (n == 4 && oddity == 0) on_cpu(2);
            if (n == 4 && oddity == 1) on_cpu(0);
            if (n == 4 && oddity == 2) done = OK(read(ends[0], &word, 1));
            if (n == 4 && oddity == 3) CHECK_EQ(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1), 1);
            if (n == 4 && oddity == 4) CHECK_ERR(read(ends[0], forbidden, sizeof word), EFAULT);
            CHECK_EQ(read(ends[0], (char *)&word + done, sizeof word - done), sizeof word - done);
            CHECK_EQ(word, n);
            CHECK_EQ(unread(), 0);
        }
        OK(close(orders[1]));
        EXITS(server, 0);
    }
}

CASE(reply_is_read_once_wherever_its_asker_goes) {
    ask_and_read_oddly();
    start_thread(sleep_for_ever, 0);
    ask_and_read_oddly();
}
