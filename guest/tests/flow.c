/* A reader on another CPU that has been taking small pieces of a pipe or a socket, and then something else happens.
 * On a chip, the next bytes are at the reader's kernel by then. Byte n of the stream is n % 251. */
#include "check.h"

#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

enum { PIECE = 4096, MOST = 16 * PIECE };

static int ends[2], orders[2], reports[2];
static long written, taken;
static unsigned char buffer[MOST];

static long try_to_put(long size) {
    for (long n = 0; n < size; n++) buffer[n] = (written + n) % 251;
    long count = write(ends[1], buffer, size);
    return written += count > 0 ? count : 0, count;
}

static void put(long size) { CHECK_EQ(try_to_put(size), size); }

static long take(long size) {
    long count = OK(read(ends[0], buffer, size));
    for (long n = 0; n < count; n++) CHECK_EQ(buffer[n], (taken + n) % 251);
    return taken += count, count;
}

/* Orders and reports go by datagram, which is a way that the stream's own news does not take. */
static void obey(void) {
    for (long order[2]; CHECK_EQ(read(orders[0], order, sizeof order), sizeof order), order[0];) {
        taken = order[1];
        long count = take(order[0]);
        CHECK_EQ(write(reports[1], &count, sizeof count), sizeof count);
    }
}

static void order(long size) { CHECK_EQ(write(orders[1], (long[]){size, taken}, 2 * sizeof size), 2 * sizeof size); }

static long report(void) {
    long count;
    CHECK_EQ(read(reports[0], &count, sizeof count), sizeof count);
    return taken += count, count;
}

static long take_afar(long size) { return order(size), report(); }

static int has(int fd, int events) { return OK(poll(&(struct pollfd){fd, events, 0}, 1, 0)); }

static int unread(void) {
    int count;
    OK(ioctl(ends[0], FIONREAD, &count));
    return count;
}

static void make_ends(int is_socket) {
    on_cpu(0);
    written = taken = 0;
    OK(is_socket ? socketpair(AF_UNIX, SOCK_STREAM, 0, ends) : pipe(ends));
}

static void *rest(void *unused) { return pause(), unused; }

/* A reader that has another thread could lose its buffer during a read. */
static void read_as(int threaded) {
    if (threaded) start_thread(rest, 0);
}

static int threaded;

/* Leaves 13 pieces unread. */
static pid_t begin(int is_socket) {
    on_cpu(2);
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, orders));
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, reports));
    make_ends(is_socket);
    pid_t reader = CHILD(1, close(ends[1]); read_as(threaded); obey());
    put(MOST);
    for (int n = 0; n < 3; n++) CHECK_EQ(take_afar(PIECE), PIECE), put(0);
    return reader;
}

#define MIDWAY_IN(kinds, ...) for (int kind = 0; kind < 2 * kinds; kind++) { \
    threaded = kind % 2; \
    pid_t reader = begin(kind / 2); \
    __VA_ARGS__; \
    order(0); \
    EXITS(reader, 0); \
    close(ends[0]), close(ends[1]); }
#define MIDWAY(...) MIDWAY_IN(2, __VA_ARGS__)

CASE(read_gets_what_was_written_since) { MIDWAY(put(5); CHECK_EQ(take_afar(MOST), 13 * PIECE + 5)) }
CASE(another_reader_goes_on_from_there) { MIDWAY(CHECK_EQ(take(7), 7); CHECK_EQ(take_afar(9), 9); CHECK_EQ(take(MOST), 13 * PIECE - 16)) }
CASE(count_leaves_out_what_was_read) { MIDWAY(CHECK_EQ(unread(), 13 * PIECE)) }
CASE(poll_does_not_see_what_was_read) { MIDWAY(CHECK_EQ(take_afar(13 * PIECE), 13 * PIECE); CHECK(!has(ends[0], POLLIN))) }
CASE(data_comes_before_the_end) { MIDWAY(close(ends[1]); CHECK_EQ(take_afar(MOST), 13 * PIECE); CHECK_EQ(take_afar(1), 0)) }
CASE(nobody_reads_the_rest) { MIDWAY() }

CASE(poll_finds_the_room) { MIDWAY_IN(1, put(2 * PIECE); put(PIECE); take_afar(PIECE); CHECK(has(ends[1], POLLOUT))) }
CASE(blocked_write_finds_the_room) { MIDWAY_IN(1, for (int n = 0; n < 6; n++) put(PIECE), take_afar(PIECE); put(3 * PIECE)) }

CASE(write_finds_the_room_and_no_more) {
    MIDWAY_IN(1, OK(fcntl(ends[1], F_SETFL, O_NONBLOCK)); put(3 * PIECE); CHECK_ERR(try_to_put(1), EAGAIN))
}

CASE(reader_knows_that_it_is_at_the_mark) {
    for (threaded = 0; threaded < 2; threaded++) {
        make_ends(1);
        put(10 * PIECE);
        CHECK_EQ(send(ends[1], "!", 1, MSG_OOB), 1);
        EXITS(CHILD(1, read_as(threaded); while (taken < written) take(PIECE); CHECK_EQ(sockatmark(ends[0]), 1)), 0);
    }
}

static void flow(long write_size, long read_size) {
    enum { TOTAL = 300000 };
    for (int is_socket = 0; is_socket < 2; is_socket++) {
        make_ends(is_socket);
        pid_t writer = CHILD(1, close(ends[0]); while (written < TOTAL) put(write_size));
        pid_t reader = CHILD(2, close(ends[1]); read_as(threaded); while (take(read_size)); CHECK_EQ(taken, TOTAL));
        close(ends[0]), close(ends[1]);
        EXITS(writer, 0), EXITS(reader, 0);
    }
}

CASE(small_pieces_arrive_in_order) { flow(3000, 4096); }
CASE(small_pieces_reach_a_reader_with_threads) { threaded = 1, flow(3000, 4096); }
CASE(large_writes_are_read_in_small_pieces) { flow(60000, 5000); }

/* However much a pipe has carried, it holds no more than its size. */
enum { LONG = 1200000 };

/* These are put and take with no loop over the bytes. */
static unsigned char pattern[MOST + 251];

static void make_pattern(void) {
    for (int n = 0; n < sizeof pattern; n++) pattern[n] = n % 251;
}

static void pour(long size) {
    CHECK_EQ(write(ends[1], pattern + written % 251, size), size);
    written += size;
}

static long drain(long size) {
    long count = OK(read(ends[0], buffer, size));
    CHECK(!memcmp(buffer, pattern + taken % 251, count));
    return taken += count, count;
}

/* Has a reader on another CPU take LONG bytes, and then obey. Leaves the pipe empty. */
static pid_t begin_long(long write_size, long read_size) {
    make_pattern();
    on_cpu(2);
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, orders));
    OK(socketpair(AF_UNIX, SOCK_DGRAM, 0, reports));
    make_ends(0);
    pid_t reader = CHILD(1, close(ends[1]); read_as(threaded);
        while (taken < LONG) CHECK(drain(LONG - taken < read_size ? LONG - taken : read_size));
        CHECK_EQ(write(reports[1], &taken, sizeof taken), sizeof taken);
        obey());
    while (written < LONG) pour(LONG - written < write_size ? LONG - written : write_size);
    CHECK_EQ(report(), LONG);
    return reader;
}

#define AFTER_LONG(write_size, read_size, ...) { pid_t reader = begin_long(write_size, read_size); __VA_ARGS__; order(0); EXITS(reader, 0); }

CASE(long_stream_of_small_pieces_ends) { AFTER_LONG(4096, 4096, pour(5); close(ends[1]); CHECK_EQ(take_afar(MOST), 5); CHECK_EQ(take_afar(1), 0)) }
CASE(long_stream_of_large_pieces_reaches_threads) { threaded = 1; AFTER_LONG(60000, 5000) }
CASE(long_stream_is_read_in_large_pieces) { AFTER_LONG(3000, MOST, pour(PIECE); pour(5); CHECK_EQ(take_afar(MOST), PIECE + 5)) }

CASE(long_stream_does_not_wait_for_a_busy_writer) {
    AFTER_LONG(4096, 4096, for (int turn = 0; turn < 3; turn++) {
        order(PIECE), pour(7);
        while (!has(reports[0], POLLIN)) {}
        CHECK_EQ(report(), 7);
    })
}

CASE(long_stream_refuses_what_exceeds_its_size) {
    AFTER_LONG(4096, 4096, OK(fcntl(ends[1], F_SETFL, O_NONBLOCK)); put(MOST); CHECK_ERR(try_to_put(1), EAGAIN); CHECK(!has(ends[1], POLLOUT)))
}

CASE(long_stream_shows_no_more_than_its_size) {
    AFTER_LONG(4096, 4096, pid_t writer = CHILD(0, pour(MOST); pour(MOST));
        while (unread() < MOST) usleep(1000);
        usleep(20000);
        CHECK_EQ(unread(), MOST);
        CHECK_EQ(fcntl(ends[1], F_SETPIPE_SZ, MOST), MOST);
        while (taken < LONG + 2 * MOST) take_afar(MOST);
        EXITS(writer, 0))
}

CASE(long_stream_keeps_to_a_size_that_has_been_asked_for) {
    AFTER_LONG(4096, 4096, CHECK_EQ(fcntl(ends[1], F_GETPIPE_SZ), MOST);
        pid_t writer = CHILD(0, for (int n = 0; n < 17; n++) pour(PIECE));
        while (unread() < MOST) usleep(1000);
        usleep(20000);
        CHECK_EQ(waitpid(writer, NULL, WNOHANG), 0);
        take_afar(PIECE);
        EXITS(writer, 0))
}

/* As in `writer | head -c`: the reader leaves a byte more than the pipe can hold, however late it goes. */
CASE(long_stream_kills_a_writer_that_is_too_far_ahead) {
    make_pattern();
    make_ends(0);
    pid_t writer = CHILD(0, close(ends[0]); while (written < 1500 * PIECE) pour(PIECE); pour(1));
    close(ends[1]);
    on_cpu(1);
    while (taken < 1500 * PIECE - MOST) CHECK(drain(PIECE));
    while (unread() < MOST) usleep(1000);
    usleep(20000);
    close(ends[0]);
    DIES(writer, SIGPIPE);
}

/* A full socket is not writable again until much of it has been read. */
CASE(socket_finds_the_room) {
    for (int polls = 0; polls < 2; polls++) {
        pid_t reader = begin(1);
        OK(fcntl(ends[1], F_SETFL, O_NONBLOCK));
        while (try_to_put(MOST) > 0) {}
        while (written - taken > 2 * PIECE) take_afar(PIECE);
        if (polls) CHECK(has(ends[1], POLLOUT));
        put(MOST), put(MOST);
        order(0);
        EXITS(reader, 0);
    }
}

CASE(full_socket_takes_a_short_write_whole_or_not_at_all) {
    for (long size = 1000; size < 32768; size *= 5) {
        make_ends(1);
        OK(fcntl(ends[1], F_SETFL, O_NONBLOCK));
        for (long count; (count = try_to_put(size)) > 0;) CHECK_EQ(count, size);
        CHECK_EQ(errno, EAGAIN);
        close(ends[0]), close(ends[1]);
    }
}

/* The buffer comes and goes under the reads, from another CPU. A read stores a piece or fails, and loses nothing. */
static volatile int flickering = 1;

static void *flicker(void *page) {
    on_cpu(2);
    while (flickering) OK(mprotect(page, PAGE, PROT_NONE)), OK(mprotect(page, PAGE, PROT_READ | PROT_WRITE)), usleep(300);
    return NULL;
}

CASE(failed_read_takes_nothing) {
    enum { READS = 40, SIZE = 1024 };
    make_ends(0);
    put(MOST);
    EXITS(CHILD(1, unsigned char *page = private_memory(PAGE);
                pthread_t thread = start_thread(flicker, (long)page);
                for (int n = 0; n < READS;) {
                    long count = read(ends[0], page, SIZE);
                    CHECK(count == SIZE || (count == -1 && errno == EFAULT));
                    if (count > 0) n++, taken += SIZE;
                    if (count > 0 && n % 8 == 0) take(256);
                }
                flickering = 0; join_thread(thread)), 0);
    CHECK_EQ(unread(), MOST - READS * SIZE - READS / 8 * 256);
}
