/* What an exec leaves of the old program's timers. */
#include "check.h"

#include <sys/time.h>

static void start_timer(int signal, pid_t thread, long period_ns) {
    struct sigevent event = {.sigev_notify = thread ? SIGEV_THREAD_ID : SIGEV_SIGNAL, .sigev_signo = signal, ._sigev_un._tid = thread};
    struct itimerspec times = {.it_value.tv_nsec = 1000, .it_interval.tv_nsec = period_ns};
    timer_t timer;
    OK(timer_create(CLOCK_MONOTONIC, &event, &timer));
    OK(timer_settime(timer, 0, &times, NULL));
}

static int is_pending(int signal) {
    sigset_t set;
    OK(sigpending(&set));
    return sigismember(&set, signal);
}

HELPER(looks) {
    CHECK(!is_pending(SIGUSR1) && !is_pending(SIGUSR2));
    CHECK(is_pending(SIGALRM) && is_pending(SIGRTMIN));
    start_timer(SIGUSR2, gettid(), 0);
    AWAIT(is_pending(SIGUSR2));
    return 0;
}

CASE(exec_drops_the_signals_of_posix_timers_only) {
    EXITS(CHILD(1, {
        block(SIGUSR1), block(SIGUSR2), block(SIGALRM), block(SIGRTMIN);
        start_timer(SIGUSR1, 0, 0), start_timer(SIGUSR2, gettid(), 0), start_timer(SIGRTMIN, 0, 0);
        OK(setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1}, NULL));
        AWAIT(is_pending(SIGUSR1) && is_pending(SIGUSR2) && is_pending(SIGALRM) && is_pending(SIGRTMIN));
        OK(kill(getpid(), SIGRTMIN));
        exec_helper("looks");
    }), 0);
}

HELPER(lingers) {
    sleep_ms(10);
    return 0;
}

static void do_nothing(int signal) { (void)signal; }

static void *sleep_afar(void *cpu) {
    on_cpu((long)cpu);
    for (;;) pause();
    return NULL;
}

CASE(periodic_timer_does_not_kill_the_next_program) {
    for (int round = 0; round < 4; round++)
        EXITS(CHILD(0, {
            signal(SIGALRM, do_nothing);
            start_thread(sleep_afar, 1), start_thread(sleep_afar, 2);
            if (round & 1) on_cpu(1);
            start_timer(SIGALRM, round & 2 ? gettid() : 0, 20 * 1000 * 1000);
            exec_helper("lingers");
        }), 0);
}
