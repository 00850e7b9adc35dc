/* One migration, revoke or unmap between two stamps, and a check of all that it promises. The host
 * kills an instance between the stamps. Usage: steps SCENE [live], where main has the scenes.
 *
 * On real instances ("live") the holders use their pages all the while, the stamps take in what trails the
 * operation, and `steps load` is run beside it. */
#include "../../../guest/base.h"
#include "../../../guest/registers.h"
#include "../../../guest/rookery.h"
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>

/* The job's client is attached to CPU 0. The two steps_test.go know these parts. */
enum { SOURCE = 1, DESTINATION = 2 };
enum { CALLER = 0, HOME = 1, WRITER = 2, READER = 3 };

enum { SYS_stamp = 4099, BEGIN = 1, END = 2, PAGES = 3, WORDS = PAGES * PAGE / sizeof(long), RW = PROT_READ | PROT_WRITE };

static int live;

/* The nap puts the stamp in an earlier window than the operation's first step. */
static void begin(void) {
    if (live) sleep_ms(20);
    syscall(SYS_stamp, BEGIN);
    sleep_ms(1);
}

static void end(void) {
    if (live) sleep_ms(20);
    syscall(SYS_stamp, END);
}

/* ---- Promise 3 ---- */

static int trail[2]; /* a byte for each time that the traveller has left, and has arrived */

static void *travel(void *unused) {
    on_cpu(SOURCE);
    volatile long *memory = private_memory(PAGES * PAGE);
    for (long i = 0; i < WORDS; i++) memory[i] = i * 31;
    CHECK_EQ(write(trail[1], "L", 1), 1);
    begin();
    CHECK(hop_keeps_registers(DESTINATION, 7));
    for (long i = 0; i < WORDS; i++) CHECK_EQ(memory[i]++, i * 31);
    end();
    CHECK_EQ(sched_getcpu(), DESTINATION);
    CHECK_EQ(write(trail[1], "A", 1), 1);
    on_cpu(SOURCE); /* where a stale copy of a page would be */
    for (long i = 0; i < WORDS; i++) CHECK_EQ(memory[i], i * 31 + 1);
    return NULL;
}

static void migrate(int whole) {
    char steps[8] = "";
    OK(pipe(trail));
    if (whole) {
        EXITS(CHILD(SOURCE, travel(NULL)), 0);
    } else {
        on_cpu(0);
        join_thread(start_thread(travel, 0));
    }
    sleep_ms(100); /* for a double to show itself */
    OK(read(trail[0], steps, sizeof steps - 1));
    CHECK_STR(steps, "LA");
}

/* The sum is in a floating-point register, and the rounds in memory, whenever the move comes. */
static void compute_until_pushed(void) {
    volatile long *memory = private_memory(PAGES * PAGE);
    double sum = 0;
    for (long round = 0, after = 0; after < 2; round++, after += sched_getcpu() == DESTINATION) {
        for (long i = 0; i < WORDS; i++, sum++) CHECK_EQ(memory[i]++, round);
        CHECK(sum == (round + 1.0) * WORDS);
        if (round == 1) CHECK_EQ(write(trail[1], "L", 1), 1);
    }
    CHECK_EQ(write(trail[1], "A", 1), 1);
}

static void push(void) {
    char steps[8] = "";
    cpu_set_t there = {0};
    CPU_SET(DESTINATION, &there);
    on_cpu(CALLER);
    OK(pipe(trail));
    pid_t child = CHILD(SOURCE, compute_until_pushed());
    CHECK_EQ(read(trail[0], steps, 1), 1);
    begin();
    OK(sched_setaffinity(child, sizeof there, &there));
    EXITS(child, 0);
    end();
    sleep_ms(100); /* for a double to show itself */
    OK(read(trail[0], steps + 1, sizeof steps - 2));
    CHECK_STR(steps, "LA");
}

/* Small processes that are much alike compute until each has been forced away, and so they go in a series. */
enum { ROVERS = 6 };

static void rove(long me, int go) {
    volatile long *memory = private_memory(PAGE);
    double sum = 0;
    char byte;
    for (long i = 0; i < 64; i++) memory[i] = me * i;
    CHECK_EQ(read(go, &byte, 1), 1);
    on_any_cpu();
    for (long round = 0, after = 0; after < 2; round++, after += after || sched_getcpu() != SOURCE) {
        for (long i = 0; i < 64; i++, sum++) CHECK_EQ(memory[i]++, me * i + round);
        CHECK(sum == (round + 1.0) * 64);
        sleep_ms(2); /* or the balancer would move it */
    }
    CHECK_EQ(write(trail[1], &(char){'0' + me}, 1), 1);
}

static void force_moves(void) {
    char steps[2 * ROVERS] = "";
    int go[2];
    pid_t rovers[ROVERS];
    on_cpu(SOURCE);
    OK(pipe(trail));
    OK(pipe(go));
    for (int me = 0; me < ROVERS; me++) rovers[me] = CHILD(SOURCE, rove(me, go[0]));
    sleep_ms(150); /* past their infancy */
    begin();
    CHECK_EQ(write(go[1], steps, ROVERS), ROVERS);
    for (int me = 0; me < ROVERS; me++) EXITS(rovers[me], 0);
    end();
    sleep_ms(100); /* for a double to show itself */
    CHECK_EQ(read(trail[0], steps, sizeof steps - 1), ROVERS);
    for (int me = 0; me < ROVERS; me++) CHECK(strchr(steps, '0' + me));
}

/* ---- Promise 2 ---- */

static volatile long *pages; /* the writer has the first, and the reader the second */
static int root, derived = -1, anonymous;
static pthread_barrier_t barrier;

static int can_use(long cpu) {
    if (sigsetjmp(fault_exit, 0)) return 0;
    if (cpu == WRITER) pages[0]++;
    else CHECK_EQ(pages[PAGE / sizeof(long)], 0);
    return 1;
}

/* Each has a page to itself, so that the holders' loops send nothing. */
static struct { _Alignas(PAGE) volatile int64_t value; } returned_at, last_use_at[READER + 1];

/* A kernel's clock is never behind that of a message which it has applied. So a call that has waited for
 * a holder returns later, by the guest's clock, than that holder's last use began. */
static long use_until_refused(long cpu) {
    for (long uses = 0;; uses++, sleep_ms(3)) {
        int64_t returned = returned_at.value, began = now_ns();
        if (!can_use(cpu)) return uses;
        CHECK(!returned);
        last_use_at[cpu].value = began;
        if (uses == 1) pthread_barrier_wait(&barrier);
    }
}

/* A holder's use changes no state elsewhere, so only the recall can stop the second. */
static void *hold(void *argument) {
    long cpu = (long)argument;
    on_cpu(cpu);
    CHECK(can_use(cpu));
    if (derived >= 0) CHECK_EQ(cap_rights(derived), CAP_READ | CAP_WRITE | CAP_MAP);
    long uses = 1;
    if (live) {
        uses += use_until_refused(cpu);
        end();
        AWAIT(returned_at.value);
    } else {
        pthread_barrier_wait(&barrier);
    }
    pthread_barrier_wait(&barrier);
    CHECK(!can_use(cpu));
    if (derived >= 0) CHECK_ERR(pwrite(derived, "x", 1, 0), EKEYREVOKED);
    return (void *)uses;
}

static void *provide(void *revocable) {
    on_cpu(HOME);
    root = OK(memfd_create("object", 0));
    OK(ftruncate(root, 2 * PAGE));
    if (revocable) derived = OK(cap_derive(root, CAP_READ | CAP_WRITE | CAP_MAP));
    pages = anonymous ? private_memory(2 * PAGE) : OK(mmap(NULL, 2 * PAGE, RW, MAP_SHARED, revocable ? derived : root, 0));
    return NULL;
}

static void withdraw(int by_revoke) {
    long written = 0;
    on_cpu(CALLER);
    escape_from_faults();
    pthread_barrier_init(&barrier, NULL, 3);
    join_thread(start_thread(provide, by_revoke));
    pthread_t writer = start_thread(hold, WRITER), reader = start_thread(hold, READER);
    pthread_barrier_wait(&barrier);
    sleep_ms(50); /* until the holders are asleep */
    begin();
    OK(by_revoke ? cap_revoke(root) : munmap((void *)pages, 2 * PAGE));
    int64_t returned = now_ns();
    end();
    if (live) sleep_ms(100); /* so that the messages for this store come after the holders' stamps */
    returned_at.value = returned;
    pthread_barrier_wait(&barrier);
    long writes = join_thread(writer);
    join_thread(reader);
    CHECK(last_use_at[WRITER].value <= returned && last_use_at[READER].value <= returned);
    CHECK_EQ(pread(root, &written, sizeof written, 0), sizeof written);
    CHECK_EQ(written, anonymous ? 0 : writes); /* the dirty page outlives the right to it */
}

/* ---- Grants that let their holder change things alone ---- */

enum { HOLDER = 1 };

/* The holder sleeps once it has told the home, so that only the recall brings what it has done there. */
static int told[2];

static void *derive_and_close(void *unused) {
    on_cpu(HOLDER);
    int parent = OK(memfd_create("object", 0)), telling = told[1];
    OK(close(OK(cap_derive(parent, CAP_READ))));
    begin();
    int fds[2] = {OK(cap_derive(parent, CAP_READ)), OK(cap_derive(parent, CAP_READ))}; /* the first brings a block */
    OK(close(fds[1]));
    CHECK_EQ(write(telling, fds, sizeof fds), sizeof fds);
    for (;;) pause();
}

static void recall_a_block(void) {
    int fds[2];
    start_thread(derive_and_close, 0);
    CHECK_EQ(read(told[0], fds, sizeof fds), sizeof fds);
    CHECK_ERR(cap_rights(fds[1]), EBADF);
    end();
    CHECK_EQ(cap_rights(fds[0]), CAP_READ);
    CHECK(fds[0] > told[1] + 2 && dup(told[1]) == told[1] + 2);
}

/* The holder fills the descriptor that its create has set aside, and the home does not hear of that until it looks. */
static void *create_and_keep(void *unused) {
    on_cpu(HOLDER);
    int telling = told[1];
    begin();
    OK(close(OK(creat("/tmp/closed", 0600))));
    int fd = OK(creat("/tmp/kept", 0600));
    CHECK_EQ(write(telling, &fd, sizeof fd), sizeof fd);
    for (;;) pause();
}

static void recall_what_was_set_aside(void) {
    int fd;
    start_thread(create_and_keep, 0);
    CHECK_EQ(read(told[0], &fd, sizeof fd), sizeof fd);
    CHECK_EQ(dup(told[1]), fd + 1);
    CHECK_EQ(fcntl(fd, F_GETFD), 0);
    end();
    CHECK_EQ(fd, told[1] + 1);
}

/* The directory is a third kernel's, so the create goes there by way of the table's home, and the answer comes straight back. */
static void *create_by_way_of_the_home(void *unused) {
    on_cpu(HOLDER);
    int telling = told[1];
    begin();
    int fd = OK(open("/tmp/far/kept", O_WRONLY | O_CREAT | O_EXCL, 0600));
    CHECK_EQ(write(telling, &fd, sizeof fd), sizeof fd);
    for (;;) pause();
}

/* The home's looks recall the descriptor wherever it has got to. */
static void recall_from_an_escort(void) {
    int fd;
    EXITS(CHILD(HOLDER + 1, OK(mkdir("/tmp/far", 0700))), 0);
    start_thread(create_by_way_of_the_home, 0);
    while (OK(poll(&(struct pollfd){.fd = told[0], .events = POLLIN}, 1, 1)) == 0) fcntl(told[1] + 1, F_GETFD);
    CHECK_EQ(read(told[0], &fd, sizeof fd), sizeof fd);
    CHECK(fd == told[1] + 1 && dup(told[1]) == fd + 1);
    CHECK_EQ(write(fd, "x", 1), 1);
    end();
    CHECK_ERR(open("/tmp/far/kept", O_WRONLY | O_CREAT | O_EXCL, 0600), EEXIST);
    OK(unlink("/tmp/far/kept"));
}

/* Two kernels take turns to make a pipe and close it, until each is left to close its own. */
static void *pipe_and_close(void *unused) {
    int telling = told[1], ends[2];
    for (int turn = 0; turn < 6; turn++) {
        on_cpu(HOLDER + 1 - turn % 2);
        if (turn == 5) begin();
        OK(pipe(ends));
        OK(close(ends[0]));
        OK(close(ends[1]));
    }
    OK(pipe(ends));
    OK(close(ends[0]));
    CHECK_EQ(write(telling, ends, sizeof ends), sizeof ends);
    for (;;) pause();
}

static void await_a_brief_block(void) {
    int ends[2];
    start_thread(pipe_and_close, 0);
    CHECK_EQ(read(told[0], ends, sizeof ends), sizeof ends);
    CHECK_EQ(dup(told[1]), ends[0]);
    end();
    CHECK(ends[0] == told[1] + 1 && dup(told[1]) == ends[1] + 1);
}

static void *protect_and_unmap(void *region) {
    on_cpu(HOLDER);
    int telling = told[1];
    begin();
    OK(mprotect(region, 2 * PAGE, PROT_READ));
    long found = *(volatile long *)region;
    OK(munmap(region, 2 * PAGE));
    CHECK_EQ(write(telling, &found, sizeof found), sizeof found);
    for (;;) pause();
}

static void recall_a_loan(void) {
    long found;
    pages = private_memory(2 * PAGE);
    pages[0] = 7;
    start_thread(protect_and_unmap, (long)pages);
    CHECK_EQ(read(told[0], &found, sizeof found), sizeof found);
    CHECK(found == 7 && !can_use(READER));
    end();
    CHECK(!can_use(WRITER));
}

/* The first step brings a reserve, and the second is made with no message. */
static void *grow_heap(void *heap) {
    on_cpu(HOLDER);
    int telling = told[1];
    long *second = (long *)((char *)heap + 2 * PAGE);
    begin();
    OK(mprotect((char *)heap + PAGE, PAGE, RW));
    OK(mprotect(second, PAGE, RW));
    *second = 7;
    CHECK_EQ(write(telling, &second, sizeof second), sizeof second);
    for (;;) pause();
}

static void recall_a_reserve(void) {
    long *second;
    char *heap = OK(mmap(NULL, 20 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    OK(mprotect(heap, PAGE, RW));
    start_thread(grow_heap, (long)heap);
    CHECK_EQ(read(told[0], &second, sizeof second), sizeof second);
    CHECK_EQ(*second, 7);
    end();
    pages = (long *)(heap + 3 * PAGE);
    CHECK(!can_use(READER));
}

/* Two kernels take turns with a page, and are a pair by the time of the stamp. Then the home wants it. */
enum { TURNS = 10, TURNS_BEFORE = 8 };

static int batons[2][2];

static void *take_turns(void *which) {
    long me = (long)which, turn;
    on_cpu(HOLDER + me);
    volatile long *count = pages;
    int mine = batons[me][0], theirs = batons[!me][1], telling = told[1];
    for (;;) {
        CHECK_EQ(read(mine, &turn, sizeof turn), sizeof turn);
        if (turn == TURNS_BEFORE) begin();
        CHECK_EQ(__atomic_fetch_add(count, 1, __ATOMIC_SEQ_CST), turn++);
        CHECK_EQ(write(turn < TURNS ? theirs : telling, &turn, sizeof turn), sizeof turn);
    }
}

static void recall_from_a_pair(void) {
    long turn = 0;
    pages = private_memory(PAGE);
    for (int me = 0; me < 2; me++) OK(pipe(batons[me]));
    for (long me = 0; me < 2; me++) start_thread(take_turns, me);
    CHECK_EQ(write(batons[0][1], &turn, sizeof turn), sizeof turn);
    CHECK_EQ(read(told[0], &turn, sizeof turn), sizeof turn);
    CHECK_EQ(pages[0], TURNS);
    end();
}

/* The same, but each turn swaps a region for the partner's, and unmaps that. The home then finds the last that was unmapped gone. */
static void *trade_regions(void *which) {
    long me = (long)which, turn;
    on_cpu(HOLDER + me);
    long **mailbox = (long **)pages;
    int mine = batons[me][0], theirs = batons[!me][1], telling = told[1];
    for (;;) {
        CHECK_EQ(read(mine, &turn, sizeof turn), sizeof turn);
        long *region = private_memory(2 * PAGE);
        *region = turn;
        if (turn == TURNS_BEFORE) begin();
        if ((region = __atomic_exchange_n(mailbox, region, __ATOMIC_SEQ_CST))) {
            OK(mprotect(region, 2 * PAGE, PROT_READ));
            CHECK_EQ(*region, turn - 1);
            OK(munmap(region, 2 * PAGE));
        }
        if (++turn < TURNS) CHECK_EQ(write(theirs, &turn, sizeof turn), sizeof turn);
        else CHECK_EQ(write(telling, &region, sizeof region), sizeof region);
    }
}

static void recall_an_enclosure(void) {
    long turn = 0, *unmapped;
    pages = private_memory(PAGE);
    for (int me = 0; me < 2; me++) OK(pipe(batons[me]));
    for (long me = 0; me < 2; me++) start_thread(trade_regions, me);
    CHECK_EQ(write(batons[0][1], &turn, sizeof turn), sizeof turn);
    CHECK_EQ(read(told[0], &unmapped, sizeof unmapped), sizeof unmapped);
    CHECK_EQ(*(long *)pages[0], TURNS - 1);
    pages = unmapped;
    CHECK(!can_use(WRITER));
    end();
}

/* A counter goes to one writer, and by way of its home to the next. Then the home closes it. */
static void lodge_a_counter(void) {
    enum { WRITES = 13 };
    int counter = OK(eventfd(0, 0));
    eventfd_t sum;
    begin();
    for (int cpu = HOLDER; cpu <= HOLDER + 1; cpu++) EXITS(CHILD(cpu, for (int n = 0; n < WRITES; n++) OK(eventfd_write(counter, cpu))), 0);
    OK(eventfd_read(counter, &sum));
    CHECK_EQ(sum, WRITES * (2 * HOLDER + 1));
    OK(close(counter));
    end();
}

/* A reader is sent a pipe's bytes in advance, and takes some of them. The home recalls the rest for a read of its own. */
static void recall_an_advance(void) {
    char text[8] = "";
    int *data = batons[0];
    OK(pipe(data));
    CHECK_EQ(write(data[1], "abcdefg", 7), 7);
    pid_t reader = CHILD(HOLDER, for (int n = 0; n < 4; n++) {
        if (n == 1) begin();
        CHECK(read(data[0], text, 1) == 1 && *text == 'a' + n);
    }; CHECK_EQ(write(told[1], "", 1), 1); pause());
    CHECK_EQ(read(told[0], text, 1), 1);
    CHECK_EQ(read(data[0], text, 7), 3);
    CHECK_STR(text, "efg");
    end();
    OK(kill(reader, SIGKILL));
    OK(waitpid(reader, NULL, 0));
}

/* A reader takes turns with a pipe's home, and is always late. One loan is read, and the next is recalled by a write. */
static void recall_from_a_reader(void) {
    long words[2];
    int *data = batons[0], *go = batons[1];
    OK(pipe(data));
    OK(pipe(go));
    pid_t reader = CHILD(HOLDER, for (int turn = 0; turn <= TURNS; turn++) {
        CHECK_EQ(read(go[0], words, 1), 1);
        long size = OK(read(data[0], words, sizeof words));
        CHECK_EQ(write(told[1], words, size), size);
    });
    for (long turn = 0; turn <= TURNS; turn++) {
        long writes = turn == TURNS ? 2 : 1;
        if (turn == TURNS - 1) begin();
        for (int n = 0; n < writes; n++) CHECK_EQ(write(data[1], &turn, sizeof turn), sizeof turn);
        CHECK_EQ(write(go[1], "", 1), 1);
        CHECK_EQ(read(told[0], words, sizeof words), writes * sizeof turn);
        CHECK(words[0] == turn && words[writes - 1] == turn);
    }
    end();
    EXITS(reader, 0);
}

/* A user's kernel is granted the mode of a directory, which chmod then recalls. */
static void recall_a_mode(void) {
    char byte;
    OK(pipe(batons[0]));
    OK(mkdir("/tmp/folder", 0755));
    pid_t walker = CHILD(HOLDER, {
        begin();
        OK(setuid(1));
        CHECK_ERR(access("/tmp/folder/none", F_OK), ENOENT);
        CHECK_EQ(write(told[1], "", 1), 1);
        CHECK_EQ(read(batons[0][0], &byte, 1), 1);
        CHECK_ERR(access("/tmp/folder/none", F_OK), EACCES);
        CHECK_EQ(getuid(), 1);
    });
    CHECK_EQ(read(told[0], &byte, 1), 1);
    OK(chmod("/tmp/folder", 0700));
    CHECK_EQ(write(batons[0][1], "", 1), 1);
    EXITS(walker, 0);
    end();
}

/* The first file wins the holder a loan, under which the second is made and renamed. */
static void *make_and_rename(void *unused) {
    on_cpu(HOLDER);
    int telling = told[1];
    OK(close(OK(creat("first", 0600))));
    OK(unlink("first"));
    begin();
    OK(close(OK(creat("x.new", 0600))));
    OK(rename("x.new", "x"));
    CHECK_EQ(write(telling, "", 1), 1);
    for (;;) pause();
}

static void recall_a_name(void) {
    char byte;
    OK(mkdir("/tmp/lent", 0700));
    OK(chdir("/tmp/lent"));
    start_thread(make_and_rename, 0);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    CHECK_ERR(access("x.new", F_OK), ENOENT);
    end();
    OK(unlink("x"));
    OK(rmdir("/tmp/lent"));
}

/* The holder earns a prefix, and makes two files under it. It delivers one to a directory of a third kernel's. */
static void *make_under_a_prefix(void *unused) {
    on_cpu(HOLDER);
    int telling = told[1];
    OK(close(OK(creat("../delivered/first", 0600))));
    for (char name[] = "job-0"; name[4] < '6'; name[4]++) OK(close(OK(creat(name, 0600))));
    begin();
    OK(close(OK(creat("job-kept", 0600))));
    OK(unlink("job-0"));
    OK(close(OK(creat("job-sent", 0600))));
    OK(rename("job-sent", "../delivered/mail"));
    OK(close(OK(creat("job-again", 0600))));
    OK(close(OK(creat("job-last", 0600))));
    CHECK_EQ(write(telling, "", 1), 1);
    for (;;) pause();
}

static void recall_a_prefix(void) {
    char byte;
    EXITS(CHILD(2, OK(mkdir("/tmp/delivered", 0700))), 0);
    OK(mkdir("/tmp/lent", 0700));
    OK(chdir("/tmp/lent"));
    start_thread(make_under_a_prefix, 0);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    OK(access("job-last", F_OK));
    end();
    CHECK(!access("job-kept", F_OK) && !access("../delivered/mail", F_OK) && access("job-0", F_OK) && access("job-sent", F_OK));
}

/* In these the holder looks, tells the home, and looks again when the home has changed what it saw. */
static void await_change(void) {
    char byte;
    CHECK_EQ(write(told[1], "", 1), 1);
    CHECK_EQ(read(batons[0][0], &byte, 1), 1);
}

static void change_under(void *(*holder)(void *), void (*change)(void)) {
    char byte;
    OK(pipe(batons[0]));
    pthread_t thread = start_thread(holder, 0);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    change();
    end();
    CHECK_EQ(write(batons[0][1], "", 1), 1);
    join_thread(thread);
}

static long peek(volatile long *word) {
    if (sigsetjmp(fault_exit, 0)) return -1;
    return *word;
}

/* The holder reads one small mapping after another, and is offered the rest. It takes one of those, and leaves the last. */
enum { SMALL = 6, TAKEN = SMALL - 2, LEFT = SMALL - 1 };

static volatile long *small(long n) { return pages + 2 * n * PAGE / sizeof(long); }

static void *tour(void *unused) {
    on_cpu(HOLDER);
    for (long n = 0; n <= TAKEN; n++) {
        if (n == 1) begin();
        CHECK_EQ(*small(n), n + 1);
    }
    await_change();
    CHECK(peek(small(TAKEN)) == -1 && peek(small(LEFT)) == 77);
    return NULL;
}

static void change_what_is_offered(void) {
    OK(munmap((void *)small(TAKEN), PAGE));
    *small(LEFT) = 77;
}

static void withdraw_an_offer(void) {
    pages = private_memory(2 * SMALL * PAGE);
    for (long n = 0; n < SMALL; n++) *small(n) = n + 1, OK(munmap((char *)small(n) + PAGE, PAGE));
    change_under(tour, change_what_is_offered);
}

static void *probe(void *unused) {
    on_cpu(HOLDER);
    begin();
    CHECK(peek(small(1)) == -1 && peek(small(1)) == -1);
    await_change();
    CHECK_EQ(peek(small(1)), 77);
    return NULL;
}

static void fill_the_hole(void) { *(long *)OK(mmap((void *)small(1), PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0)) = 77; }

static void recall_a_vacancy(void) {
    pages = private_memory(4 * PAGE);
    OK(munmap((void *)small(1), PAGE));
    change_under(probe, fill_the_hole);
}

/* The holder reads a stream of pages, and is granted the next ones in a run. */
enum { RUN = 5 };

static volatile long *page(long n) { return pages + n * PAGE / sizeof(long); }

static void *read_in_order(void *unused) {
    on_cpu(HOLDER);
    CHECK_EQ(*page(0), 1);
    begin();
    CHECK_EQ(*page(1), 2);
    await_change();
    CHECK_EQ(*page(2), 77);
    return NULL;
}

static void store_ahead(void) { *page(2) = 77; }

static void recall_from_a_run(void) {
    pages = (long *)((char *)private_memory((RUN + 2) * PAGE) + PAGE);
    for (long n = 0; n < RUN; n++) *page(n) = n + 1;
    change_under(read_in_order, store_ahead);
}

/* A rename goes by way of another kernel, so the chmod that forbids it finds it under way, and must wait. */
static void rename_in_time(void) {
    OK(setuid(1));
    for (int warm = 0; warm < 2; warm++) OK(close(OK(creat(warm ? "/tmp/from/x" : "/tmp/to/other", 0600))));
    CHECK_ERR(access("/tmp/to/x", F_OK), ENOENT);
    OK(access("/tmp/from/x", F_OK));
    begin();
    CHECK_EQ(write(told[1], "", 1), 1);
    if (rename("/tmp/from/x", "/tmp/to/x") == 0) _exit(0);
    CHECK_EQ(errno, EACCES);
    _exit(77);
}

static void recall_what_is_relied_on(void) {
    char byte;
    umask(0);
    OK(mkdir("/tmp/to", 0777));
    EXITS(CHILD(WRITER, OK(mkdir("/tmp/from", 0777))), 0);
    pid_t renamer = CHILD(HOLDER, rename_in_time());
    on_cpu(READER);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    OK(chmod("/tmp/to", 0755));
    int too_late = access("/tmp/to/x", F_OK) != 0;
    EXITS(renamer, too_late ? 77 : 0);
    end();
    OK(unlink(too_late ? "/tmp/from/x" : "/tmp/to/x"));
}

/* To set a file's times takes back the right to store to it. The holder's next store asks for it again, and a stat collects the time. */
static void *store_twice(void *unused) {
    on_cpu(HOLDER);
    volatile long *word = pages;
    int telling = told[1], hearing = batons[0][0];
    char byte;
    for (long value = 1; value <= 2; value++) {
        *word = value;
        if (value == 1) begin();
        CHECK_EQ(write(telling, "", 1), 1);
        CHECK_EQ(read(hearing, &byte, 1), 1);
    }
    return NULL;
}

static void recall_the_right_to_store(void) {
    const struct timespec long_ago[2] = {{1, 0}, {1, 0}};
    struct stat st;
    char byte;
    int fd = OK(memfd_create("object", 0));
    OK(ftruncate(fd, PAGE));
    OK(pipe(batons[0]));
    pages = OK(mmap(NULL, PAGE, RW, MAP_SHARED, fd, 0));
    pthread_t storer = start_thread(store_twice, 0);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    OK(futimens(fd, long_ago));
    CHECK_EQ(write(batons[0][1], "", 1), 1);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    OK(fstat(fd, &st));
    CHECK(st.st_mtime > 1 && st.st_blocks == PAGE / 512);
    end();
    CHECK_EQ(write(batons[0][1], "", 1), 1);
    join_thread(storer);
    CHECK_EQ(pages[0], 2);
}

/* The holder has asked for the attributes of so many files that its next lookup brings a whole directory. */
enum { SCANNED = 270 };

static const char *numbered(int n) {
    static __thread char name[32];
    snprintf(name, sizeof name, "/tmp/many/%d.c", n);
    return name;
}

static void *scan(void *unused) {
    struct stat st;
    on_cpu(HOLDER);
    for (int n = 0; n < SCANNED; n++) OK(stat(numbered(n), &st));
    begin();
    OK(stat("/tmp/scanned/a.c", &st));
    await_change();
    CHECK_ERR(stat("/tmp/scanned/b.h", &st), ENOENT);
    return NULL;
}

static void remove_what_was_scanned(void) { OK(unlink("/tmp/scanned/b.h")); }

static void recall_from_a_scan(void) {
    OK(mkdir("/tmp/scanned", 0700));
    OK(mkdir("/tmp/many", 0700));
    for (int n = 0; n < 2; n++) OK(close(OK(creat(n ? "/tmp/scanned/b.h" : "/tmp/scanned/a.c", 0600))));
    for (int n = 0; n < SCANNED; n++) OK(mknod(numbered(n), S_IFREG | 0600, 0));
    sleep_ms(200); /* until the names are calm enough to be granted */
    change_under(scan, remove_what_was_scanned);
}

/* Every kernel is told of a watch, and the one that makes a name tells the watcher once. */
static void watch_from_afar(void) {
    char events[256], byte;
    OK(mkdir("/tmp/watched", 0700));
    OK(pipe(batons[0]));
    pid_t maker = CHILD(HOLDER, {
        CHECK_EQ(write(told[1], "", 1), 1);
        CHECK_EQ(read(batons[0][0], &byte, 1), 1);
        OK(symlink("nowhere", "/tmp/watched/x"));
        CHECK_EQ(write(told[1], "", 1), 1);
        pause();
    });
    int watcher = OK(inotify_init1(IN_NONBLOCK));
    CHECK_EQ(read(told[0], &byte, 1), 1);
    begin();
    OK(inotify_add_watch(watcher, "/tmp/watched", IN_CREATE));
    CHECK_EQ(write(batons[0][1], "", 1), 1);
    CHECK_EQ(read(told[0], &byte, 1), 1);
    CHECK_EQ(read(watcher, events, sizeof events), 2 * sizeof(struct inotify_event));
    end();
    sleep_ms(100); /* for a double to show itself */
    CHECK_ERR(read(watcher, events, sizeof events), EAGAIN);
    OK(kill(maker, SIGKILL));
}

/* A file outgrows its kernel's share of the memory, which the two steps_test.go make small. */
static void borrow_memory(void) {
    long share = live ? 16 << 20 : 2 << 20;
    on_cpu(HOLDER);
    int fd = OK(memfd_create("object", 0));
    begin();
    OK(fallocate(fd, 0, 0, share));
    end();
}

/* Kernels rush at one counter until its page is central. In the last round their additions are remote atomics. */
enum { CROWD = 14, RUSHES = 6 };

static struct { _Alignas(PAGE) int64_t value; } first_rush;

static long rush_gap_ms(void) { return live ? 300 : 100; }

static void *rush(void *cpu) {
    on_cpu((long)cpu);
    volatile long *count = pages;
    long tickets = 0;
    pthread_barrier_wait(&barrier);
    for (int64_t round = 0, at = first_rush.value; round < RUSHES; round++, at += rush_gap_ms() * 1000000) {
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){at / 1000000000, at % 1000000000}, NULL);
        tickets += __atomic_fetch_add(count, 1, __ATOMIC_SEQ_CST);
    }
    sleep_ms(100); /* so that the exits come after the stamp */
    return (void *)tickets;
}

static void run_atomics(void) {
    pthread_t threads[CROWD];
    long tickets = 0, all = CROWD * RUSHES;
    pages = private_memory(PAGE);
    pages[0] = 0;
    pthread_barrier_init(&barrier, NULL, CROWD + 1);
    for (long n = 0; n < CROWD; n++) threads[n] = start_thread(rush, n + 1);
    first_rush.value = now_ns() + 300000000;
    pthread_barrier_wait(&barrier);
    sleep_ms((first_rush.value - now_ns()) / 1000000 + (RUSHES - 1) * rush_gap_ms() - rush_gap_ms() / 2);
    begin();
    sleep_ms(rush_gap_ms() * 3 / 4);
    while (pages[0] < all) sleep_ms(10);
    end();
    for (long n = 0; n < CROWD; n++) tickets += join_thread(threads[n]);
    CHECK(tickets == all * (all - 1) / 2 && pages[0] == all);
}

static void delegate(void (*scene)(void)) {
    on_cpu(CALLER);
    escape_from_faults();
    OK(pipe(told));
    scene();
}

/* ---- Load ---- */

/* A worker maps and unmaps, and has a count sent back through pipes, until it gets 0 in its place. */
static void work(int requests, int replies) {
    for (long count = 1, reply = 1; reply; count++, sleep_ms(10)) {
        volatile long *memory = private_memory(PAGES * PAGE);
        for (long i = 0; i < WORDS; i++) memory[i] = count + i;
        CHECK_EQ(write(requests, &count, sizeof count), sizeof count);
        CHECK_EQ(read(replies, &reply, sizeof reply), sizeof reply);
        CHECK(reply == count || reply == 0);
        for (long i = 0; i < WORDS; i++) CHECK_EQ(memory[i], count + i);
        OK(munmap((void *)memory, PAGES * PAGE));
    }
}

/* Each party gets a worker, which talks only to this process's CPU. It goes on until stdin ends. */
static void load(void) {
    int requests[READER + 1][2], replies[READER + 1][2];
    pid_t workers[READER + 1];
    on_cpu(sched_getcpu());
    for (int cpu = 0; cpu <= READER; cpu++) {
        OK(pipe(requests[cpu]));
        OK(pipe(replies[cpu]));
        workers[cpu] = CHILD(cpu, work(requests[cpu][1], replies[cpu][0]));
    }
    for (long count = 1, reply = 1, got; reply; count++) {
        if (count == 3) dprintf(1, "loaded\n");
        reply = OK(poll(&(struct pollfd){.fd = 0, .events = POLLIN}, 1, 0)) ? 0 : count;
        for (int cpu = 0; cpu <= READER; cpu++) {
            CHECK_EQ(read(requests[cpu][0], &got, sizeof got), sizeof got);
            CHECK_EQ(got, count);
            CHECK_EQ(write(replies[cpu][1], &reply, sizeof reply), sizeof reply);
        }
    }
    for (int cpu = 0; cpu <= READER; cpu++) EXITS(workers[cpu], 0);
}

int main(int argc, char **argv) {
    find_cpus();
    live = argc > 2;
    anonymous = !strcmp(argv[1], "private");
    if (!strcmp(argv[1], "load")) load();
    else if (!strcmp(argv[1], "pushed")) push();
    else if (!strcmp(argv[1], "process") || !strcmp(argv[1], "thread")) migrate(!strcmp(argv[1], "process"));
    else if (!strcmp(argv[1], "block")) delegate(recall_a_block);
    else if (!strcmp(argv[1], "aside")) delegate(recall_what_was_set_aside);
    else if (!strcmp(argv[1], "brief")) delegate(await_a_brief_block);
    else if (!strcmp(argv[1], "loan")) delegate(recall_a_loan);
    else if (!strcmp(argv[1], "reserve")) delegate(recall_a_reserve);
    else if (!strcmp(argv[1], "pair")) delegate(recall_from_a_pair);
    else if (!strcmp(argv[1], "enclosure")) delegate(recall_an_enclosure);
    else if (!strcmp(argv[1], "escort")) delegate(recall_from_an_escort);
    else if (!strcmp(argv[1], "stream")) delegate(recall_from_a_reader);
    else if (!strcmp(argv[1], "lodging")) delegate(lodge_a_counter);
    else if (!strcmp(argv[1], "advance")) delegate(recall_an_advance);
    else if (!strcmp(argv[1], "mode")) delegate(recall_a_mode);
    else if (!strcmp(argv[1], "name")) delegate(recall_a_name);
    else if (!strcmp(argv[1], "prefix")) delegate(recall_a_prefix);
    else if (!strcmp(argv[1], "offer")) delegate(withdraw_an_offer);
    else if (!strcmp(argv[1], "vacancy")) delegate(recall_a_vacancy);
    else if (!strcmp(argv[1], "run")) delegate(recall_from_a_run);
    else if (!strcmp(argv[1], "reliance")) delegate(recall_what_is_relied_on);
    else if (!strcmp(argv[1], "stores")) delegate(recall_the_right_to_store);
    else if (!strcmp(argv[1], "scan")) delegate(recall_from_a_scan);
    else if (!strcmp(argv[1], "watch")) delegate(watch_from_afar);
    else if (!strcmp(argv[1], "allowance")) delegate(borrow_memory);
    else if (!strcmp(argv[1], "atomic")) delegate(run_atomics);
    else if (!strcmp(argv[1], "series")) force_moves();
    else withdraw(!strcmp(argv[1], "revoke"));
    puts("ok");
}
