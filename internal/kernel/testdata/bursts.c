/* bursts - PROCESSES: so many processes wake in turn, for ever, and each makes a burst of the day's calls that send no message. */
#include "../../../guest/workloads/workload.h"

#include "../../../guest/workloads/episodes.h"

enum { BURST = 32 /* changes */, GAP = 1000000 /* nanoseconds between two bursts */ };

static void run_lane(int64_t due, int64_t period) {
    struct lane lane = {.root = OK(memfd_create("root", 0)), .due = 1, .one_in = -1};
    stream = gettid();
    CHECK_EQ(write(lane.root, &seed, sizeof seed), sizeof seed);
    for (;; due += period) {
        CHECK_EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){due / 1000000000, due % 1000000000}, NULL), 0);
        for (int changes = 0; changes < BURST;) {
            int pick = draw() % 170;
            changes += pick < 107 ? memory_episode(&lane) : pick < 169 ? capability_episode(&lane) : process_episode(&lane);
        }
    }
}

int main(int argc, char **argv) {
    if (argc == 2) return atoi(argv[1]); /* the child of a process episode */
    (void)file_episode, (void)team_member;
    struct timespec now;
    long processes = atol(argv[2]);
    program = argv[0];
    OK(clock_gettime(CLOCK_REALTIME, &now));
    for (long n = 1; n <= processes; n++)
        if (OK(fork()) == 0) run_lane(now.tv_sec * 1000000000 + now.tv_nsec + n * GAP, processes * GAP);
    wait(NULL);
    return 1;
}
