/* thrice SEED SCALE [linux]: shows that the chip is one machine. It is no benchmark.
 *
 * A story is some hundreds of random steps on memory, files, names and descriptors. It is told three times: by a process
 * that stays on one kernel, by one that keeps moving, and by threads on several kernels that take turns. Each step must
 * come out the same each time. With "linux" it makes no capability call, and prints every outcome, to compare with Linux's. */
#include "workload.h"

#include <ftw.h>
#include <semaphore.h>

#include "../rookery.h"
#include "thrice_steps.h"

enum { STORIES = 1000, STEPS = 600, TELLERS = 4 };
enum { STAYING, MOVING, IN_TURNS, WAYS };

static long outcomes[STEPS], story, told;
static int way;
static sem_t turns[TELLERS];

/* The steps must not depend on who takes them, so each has a sequence of its own. */
static const struct step *choose_step(long number) {
    stream = hash(story, number), drawn = 0;
    for (;;) {
        const struct step *step = &steps[below(COUNT(steps))];
        if (!like_linux || !step->chip_only) return step;
    }
}

static long take_step(long number) {
    int signal = sigsetjmp(fault_exit, 0);
    return signal ? -1000 - signal : choose_step(number)->take();
}

static void *tell(void *argument) {
    long me = (long)argument, next = me;
    if (way == IN_TURNS) on_cpu(story + me);
    if (me < REGIONS) regions[me] = OK(mmap(NULL, (PAGES + 8) * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    if (me > 0) sem_post(&turns[0]);
    for (int n = 1; me == 0 && way == IN_TURNS && n < TELLERS; n++) start_thread(tell, n), sem_wait(&turns[0]);
    for (int n = 1; me == 0 && way != IN_TURNS && n < REGIONS; n++) regions[n] = OK(mmap(NULL, (PAGES + 8) * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    if (me > 0) sem_wait(&turns[me]);
    while (told < STEPS) {
        outcomes[told] = take_step(told);
        uint64_t dice = hash(~story, told++);
        if (way != STAYING && dice % (way == MOVING ? 6 : 16) == 0) on_cpu(dice >> 40);
        if (way == IN_TURNS && (next = (dice >> 8) % 2 ? me : (long)(dice >> 16) % TELLERS) != me) sem_post(&turns[next]), sem_wait(&turns[me]);
    }
    CHECK_EQ(pwrite(RESULTS, outcomes, sizeof outcomes, way * sizeof outcomes), sizeof outcomes);
    _exit(0);
}

static int remove_entry(const char *path, const struct stat *st, int type, struct FTW *at) {
    (void)st, (void)type, (void)at;
    return remove(path);
}

static void tell_thrice(void) {
    static long all[WAYS][STEPS];
    OK(dup2(OK(memfd_create("results", 0)), RESULTS));
    for (way = 0; way < WAYS; way++) {
        char folder[] = "/tmp/thrice.XXXXXX";
        OK(chdir(mkdtemp(folder)));
        EXITS(CHILD(story, tell(0)), 0);
        OK(nftw(folder, remove_entry, 8, FTW_DEPTH | FTW_PHYS));
    }
    CHECK_EQ(pread(RESULTS, all, sizeof all, 0), sizeof all);
    for (long n = 0; n < STEPS; n++) {
        if (like_linux) dprintf(1, "note %ld story %ld step %ld: %s\n", all[STAYING][n], story, n, choose_step(n)->name);
        if (all[MOVING][n] != all[STAYING][n] || all[IN_TURNS][n] != all[STAYING][n])
            FAIL("story %ld, step %ld: %s gave %ld on one kernel, %ld while moving and %ld in turns", story, n, choose_step(n)->name, all[0][n], all[1][n], all[2][n]);
    }
}

int main(int argc, char **argv) {
    set_up(argc, argv);
    like_linux = argc > 3;
    escape_from_faults();
    OK(sigaction(SIGBUS, &(struct sigaction){.sa_handler = leave_fault, .sa_flags = SA_NODEFER}, NULL));
    signal(SIGPIPE, SIG_IGN);
    for (int n = 0; n < TELLERS; n++) sem_init(&turns[n], 0, 0);
    begin_phase("stories");
    for (story = 0; story < scaled(STORIES); story++) EXITS(CHILD(story, tell_thrice()), 0);
    end_phase(story * STEPS * WAYS);
}
