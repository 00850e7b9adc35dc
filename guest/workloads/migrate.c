/* Threads with live registers and 64 KiB of dirty memory hop between kernels, and check all of it at
 * each stop: first one thread alone, and then 64 at once. */
#include "workload.h"

#include "../registers.h"

enum { WORDS = 64 * 1024 / 8 };

static int travellers;
static long hops;

static void work(int me) {
    if (me >= travellers) return;
    uint64_t *memory = private_memory(WORDS * 8);
    for (long hop = 0, cpu = me; hop < hops; hop++) {
        uint64_t key = draw();
        cpu = (cpu + 1 + key % (cpus - 1)) % cpus;
        for (int n = 0; n < WORDS; n++) memory[n] = key + n;
        CHECK(TIMED("migrate", travellers > 1 ? 4 : 1, 0, hop_keeps_registers(cpu_ids[cpu], key)));
        CHECK_EQ(sched_getcpu(), cpu_ids[cpu]);
        for (int n = 0; n < WORDS; n++) CHECK_EQ(memory[n], key + n);
    }
    OK(munmap(memory, WORDS * 8));
    on_cpu(me);
}

static void phase(const char *name, int count, long each) {
    travellers = count;
    hops = scaled(each);
    begin_phase(name);
    run_team(work);
    end_phase(count * hops);
}

int main(int argc, char **argv) {
    set_up(argc, argv);
    if (cpus < 2) FAIL("migration needs two kernels");
    start_team(width);
    phase("alone", 1, 2000);
    phase("together", width, 500);
}
