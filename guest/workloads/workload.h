/* What the benchmarks share. A workload never times itself. It talks to `rookery bench` in lines:
 *
 *     begin NAME      a phase is ready. The host reads its clock and the chip's counters, and answers
 *     end COUNT       the phase has done COUNT operations. The host reads them again, and answers
 *     note VALUE NAME a figure for the phase that has just ended
 *
 * By hand: yes | ./workload SEED SCALE. A wrong answer ends it with a message and status 1.
 */
#ifndef WORKLOAD_H
#define WORKLOAD_H

#include "../base.h"

enum { WIDTH = 64 }; /* the most kernels that one process spreads over */

static uint64_t seed;
static double scale;
static int width;

static inline void set_up(int argc, char **argv) {
    CHECK(argc >= 3);
    seed = strtoull(argv[1], NULL, 10);
    scale = atof(argv[2]);
    find_cpus();
    width = cpus < WIDTH ? cpus : WIDTH;
}

static inline long scaled(long amount) { return (long)(amount * scale) ?: 1; }

static inline void await_host(void) {
    for (char c = 0; c != '\n';) CHECK_EQ(read(0, &c, 1), 1);
}

static inline void begin_phase(const char *name) {
    dprintf(1, "begin %s\n", name);
    await_host();
}

static inline void end_phase(long count) {
    dprintf(1, "end %ld\n", count);
    await_host();
}

static inline void note(double value, const char *name) { dprintf(1, "note %g %s\n", value, name); }

/* ---- Random numbers: a sequence for each thread, and a hash that all can compute ---- */

static inline uint64_t hash(uint64_t a, uint64_t b) {
    uint64_t z = (a * 0x9e3779b97f4a7c15 ^ seed) + b * 0xd1342543de82ef95;
    z = (z ^ z >> 32) * 0xd6e8feb86659fd93;
    z = (z ^ z >> 32) * 0xd6e8feb86659fd93;
    return z ^ z >> 32;
}

static __thread uint64_t stream, drawn;

static inline uint64_t draw(void) { return hash(stream, ++drawn); }

/* ---- Waits ---- */

/* Has the instance note its host's time, with a name of at most 16 bytes. The kernel's state never
 * sees that time. The wait ran from due, or if that is 0, from the nameless stamp with this ticket. */
static inline void stamp(const char *name, uint64_t ticket, int64_t due) {
    uint64_t words[2] = {0, 0};
    for (size_t n = 0; n < sizeof words && name[n]; n++) words[n / 8] |= (uint64_t)name[n] << n % 8 * 8;
    syscall(4099, words[0], words[1], ticket, due);
}

/* TIMED evaluates a call, and has the host time one in so many of them. */
#define TIMED(name, one_in, due, call) ({ \
    uint64_t ticket_ = draw(); \
    int sampled_ = ticket_ % (one_in) == 0; \
    if (sampled_ && !(due)) stamp("", ticket_, 0); \
    __auto_type timed_ = (call); \
    if (sampled_) stamp(name, ticket_, due); \
    timed_; })

/* ---- A team: threads that wait on their CPUs for work ---- */

static pthread_barrier_t team_gate;
static void (*team_work)(int me);

static void *team_member(void *me) {
    stream = 1 + (long)me;
    on_cpu((long)me);
    for (;;) {
        pthread_barrier_wait(&team_gate);
        pthread_barrier_wait(&team_gate);
        team_work((long)me);
    }
    return NULL;
}

/* Starts a team, with member n on CPU n. */
static inline void start_team(int size) {
    pthread_barrier_init(&team_gate, NULL, size + 1);
    for (long n = 0; n < size; n++) start_thread(team_member, n);
    pthread_barrier_wait(&team_gate);
}

/* Has every member do some work, and returns when all have. */
static inline void run_team(void (*work)(int me)) {
    team_work = work;
    pthread_barrier_wait(&team_gate);
    pthread_barrier_wait(&team_gate);
}

#endif
