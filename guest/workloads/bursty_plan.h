/* When each thread of the bursty day has work. It follows from the seed alone, never from how the chip keeps up. */
#include <math.h>

enum { TEAM = 50, THREADS = 32 }; /* the processes that one server has, and the threads of a wide process */

static const double WIDE_SHARE = 0.2, BURST_TIME = 0.1, BURST_LOAD = 2.5, EPOCH_SECONDS = 5;

static long plain_count, wide_count; /* of processes */
static double plain_total, wide_total; /* of their weights */

/* Zipf's law with s = 1. The head is cut off for processes of one thread, since no thread could make a tenth of all calls. */
static double plain_weight(long rank) { return 1 / (rank + 1 + plain_count / 1000.0); }
static double wide_weight(long rank) { return 1.0 / (rank + 1); }

static void plan_processes(void) {
    plain_count = scaled(600) * TEAM;
    wide_count = scaled(24);
    for (long rank = 0; rank < plain_count; rank++) plain_total += plain_weight(rank);
    for (long rank = 0; rank < wide_count; rank++) wide_total += wide_weight(rank);
}

static double unit(uint64_t random) { return ((random >> 11) + 0.5) / (1L << 53); }

struct plan {
    long process;      /* among the plain ones, or the wide */
    int wide;
    uint64_t key, drawn;
    double rate;       /* of requests a second, on the whole chip and on average */
    double seconds, now;
};

static uint64_t plan_draw(struct plan *p) { return hash(p->key, ++p->drawn); }

/* Each epoch deals the ranks anew. Multiplying by a large prime permutes them. */
static double share_in(const struct plan *p, long epoch) {
    long count = p->wide ? wide_count : plain_count, rank = (p->process * 1000000007 + hash(-1, epoch) % count) % count;
    return p->wide ? WIDE_SHARE * wide_weight(rank) / wide_total / THREADS : (1 - WIDE_SHARE) * plain_weight(rank) / plain_total;
}

/* Advances p->now to the next request of a Poisson process, or returns 0 at the end. Each epoch has one burst, the same for all. */
static int next_request(struct plan *p) {
    const double calm_load = (1 - BURST_TIME * BURST_LOAD) / (1 - BURST_TIME);
    double epochs = fmax(1, round(p->seconds / EPOCH_SECONDS)), length = p->seconds / epochs, wanted = -log(unit(plan_draw(p)));
    if (p->now >= p->seconds) return 0;
    for (long epoch = p->now / length; epoch < epochs; epoch++) {
        double burst = (epoch + unit(hash(-2, epoch)) * (1 - BURST_TIME)) * length;
        double ends[] = {burst, burst + BURST_TIME * length, (epoch + 1) * length}, mean = p->rate * share_in(p, epoch);
        for (int part = 0; part < COUNT(ends); part++) {
            double rate = mean * (part == 1 ? BURST_LOAD : calm_load), held = (ends[part] - p->now) * rate;
            if (held > wanted) return p->now += wanted / rate, 1;
            if (held > 0) wanted -= held, p->now = ends[part];
        }
    }
    return 0;
}
