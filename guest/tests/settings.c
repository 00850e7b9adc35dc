/* What a thread chooses for itself and what it is told of the system: policy, nice value, personality and the like. */
#include "check.h"

#include <linux/capability.h>
#include <linux/random.h>
#include <sys/ioctl.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#define NOBODY 0x3ffffff0 /* a pid that is not in use */

static const char *text_of(const char *path) {
    static char text[1024];
    int fd = OK(open(path, O_RDONLY));
    text[OK(read(fd, text, sizeof text - 1))] = 0;
    text[strcspn(text, "\n")] = 0;
    OK(close(fd));
    return text;
}

static atomic_int other_tid;

static void *wait_elsewhere(void *cpu) {
    on_cpu((long)cpu);
    other_tid = gettid();
    for (;;) pause();
    return NULL;
}

static pid_t start_other_thread(void) {
    start_thread(wait_elsewhere, 1);
    AWAIT(other_tid);
    return other_tid;
}

CASE(policy_belongs_to_a_thread_and_passes_to_children) {
    struct sched_param none = {0};
    pid_t other = start_other_thread();
    OK(sched_setscheduler(other, SCHED_IDLE, &none));
    CHECK_EQ(sched_getscheduler(0), SCHED_OTHER);
    OK(sched_setscheduler(0, SCHED_BATCH | SCHED_RESET_ON_FORK, &none));
    CHECK_EQ(sched_getscheduler(other), SCHED_IDLE);
    CHECK_EQ(sched_getscheduler(0), SCHED_BATCH | SCHED_RESET_ON_FORK);
    EXITS(CHILD(2, CHECK_EQ(sched_getscheduler(0), SCHED_BATCH)), 0);
}

CASE(bad_policies_are_invalid) {
    CHECK_ERR(sched_setscheduler(0, 77, &(struct sched_param){0}), EINVAL);
    CHECK_ERR(sched_setscheduler(0, -1, &(struct sched_param){0}), EINVAL);
    CHECK_ERR(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){100}), EINVAL);
    CHECK_ERR(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){1}), EINVAL);
    CHECK_ERR(sched_setscheduler(NOBODY, 77, &(struct sched_param){0}), ESRCH);
    CHECK_ERR(syscall(SYS_sched_getparam, 0, NULL), EINVAL);
    CHECK_EQ(sched_get_priority_max(SCHED_DEADLINE), 0);
    CHECK_EQ(sched_getscheduler(0), SCHED_OTHER);
}

CASE(nice_value_belongs_to_a_thread) {
    int first = getpriority(PRIO_PROCESS, 0), shown;
    pid_t other = start_other_thread();
    OK(setpriority(PRIO_PROCESS, other, 50));
    CHECK_EQ(getpriority(PRIO_PROCESS, other), 19);
    CHECK_EQ(getpriority(PRIO_PROCESS, 0), first);
    OK(setpriority(PRIO_PROCESS, 0, 19));
    CHECK_EQ(sscanf(text_of("/proc/self/stat"), "%*d %*s %*c %*d %*d %*d %*d %*d %*u %*u %*u %*u %*u %*u %*u %*d %*d %*d %d", &shown), 1);
    CHECK_EQ(shown, 19);
    EXITS(CHILD(2, CHECK_EQ(getpriority(PRIO_PROCESS, 0), 19)), 0);
}

CASE(nice_value_of_a_group_is_its_least) {
    int first = getpriority(PRIO_PROCESS, 0);
    EXITS(CHILD(0, {
        OK(setpgid(0, 0));
        pid_t member = CHILD(1, pause());
        OK(setpriority(PRIO_PROCESS, 0, 19));
        CHECK_EQ(getpriority(PRIO_PGRP, 0), first);
        OK(setpriority(PRIO_PGRP, getpid(), 19));
        CHECK_EQ(getpriority(PRIO_PROCESS, member), 19);
        CHECK(syscall(SYS_getpriority, PRIO_USER, 0) >= 20 - first);
        OK(kill(member, SIGKILL));
        DIES(member, SIGKILL);
    }), 0);
    CHECK_EQ(getpriority(PRIO_PROCESS, 0), first);
    CHECK_ERR(getpriority(PRIO_PGRP, NOBODY), ESRCH);
    CHECK_ERR(getpriority(PRIO_USER, NOBODY), ESRCH);
    CHECK_ERR(getpriority(3, 0), EINVAL);
}

HELPER(show_personality) { return personality(0xffffffff) != (UNAME26 | STICKY_TIMEOUTS); }

CASE(personality_is_kept_and_heeded) {
    struct utsname name;
    struct timespec timeout = {0, 1000};
    OK(personality(UNAME26 | STICKY_TIMEOUTS));
    OK(uname(&name));
    CHECK(!strncmp(name.release, "2.6.", 4));
    OK(syscall(SYS_ppoll, NULL, 0, &timeout, NULL, 8));
    CHECK_EQ(timeout.tv_nsec, 1000);
    EXITS(CHILD(1, exec_helper("show_personality")), 0);
    CHECK_EQ(personality(0), UNAME26 | STICKY_TIMEOUTS);
    CHECK_EQ(personality(0xffffffff), 0);
}

CASE(timer_slack_goes_back_to_what_was_inherited) {
    OK(prctl(PR_SET_TIMERSLACK, 12345));
    EXITS(CHILD(1, {
        OK(prctl(PR_SET_TIMERSLACK, 7));
        CHECK_EQ(prctl(PR_GET_TIMERSLACK), 7);
        OK(prctl(PR_SET_TIMERSLACK, 0));
        CHECK_EQ(prctl(PR_GET_TIMERSLACK), 12345);
    }), 0);
}

CASE(no_new_privileges_cannot_be_undone) {
    OK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    CHECK_ERR(prctl(PR_SET_NO_NEW_PRIVS, 0, 0, 0, 0), EINVAL);
    EXITS(CHILD(1, CHECK_EQ(prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0), 1)), 0);
}

CASE(capabilities_are_read_of_any_thread_and_set_for_oneself) {
    struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, NOBODY};
    struct __user_cap_data_struct sets[2];
    CHECK_ERR(syscall(SYS_capget, &header, sets), ESRCH);
    header.pid = start_other_thread();
    OK(syscall(SYS_capget, &header, sets));
    CHECK_ERR(syscall(SYS_capset, &header, sets), EPERM);
    header.pid = gettid();
    OK(syscall(SYS_capset, &header, sets));
    int last = atoi(text_of("/proc/sys/kernel/cap_last_cap"));
    OK(prctl(PR_CAPBSET_READ, last));
    CHECK_ERR(prctl(PR_CAPBSET_READ, last + 1), EINVAL);
}

CASE(robust_list_of_another_thread_is_its_own) {
    void *mine, *theirs;
    size_t size;
    OK(syscall(SYS_get_robust_list, 0, &mine, &size));
    OK(syscall(SYS_get_robust_list, start_other_thread(), &theirs, &size));
    CHECK(theirs && theirs != mine);
    CHECK_ERR(syscall(SYS_get_robust_list, NOBODY, &theirs, &size), ESRCH);
}

CASE(proc_agrees_with_the_calls) {
    struct utsname name;
    int entropy;
    OK(uname(&name));
    CHECK_STR(text_of("/proc/sys/kernel/version"), name.version);
    CHECK_STR(text_of("/proc/sys/kernel/domainname"), name.domainname);
    OK(ioctl(OK(open("/dev/urandom", O_RDONLY)), RNDGETENTCNT, &entropy));
    CHECK_EQ(atoi(text_of("/proc/sys/kernel/random/entropy_avail")), entropy);
    CHECK_ERR(ioctl(OK(open("/dev/null", O_RDONLY)), RNDGETENTCNT, &entropy), ENOTTY);
}

CASE(timer_that_is_to_start_a_thread_sends_its_signal) {
    int timer;
    struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_signo = SIGUSR1};
    DIES(CHILD(1, {
        OK(syscall(SYS_timer_create, CLOCK_MONOTONIC, &event, &timer));
        OK(syscall(SYS_timer_settime, timer, 0, &(struct itimerspec){.it_value = {0, 1}}, NULL));
        pause();
    }), SIGUSR1);
}

CASE(timer_of_a_threads_time_survives_being_read) {
    DIES(CHILD(1, {
        timer_t timer;
        struct itimerspec left;
        struct timespec used = {0};
        OK(timer_create(CLOCK_THREAD_CPUTIME_ID, NULL, &timer));
        OK(timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 2000000}}, NULL));
        OK(timer_gettime(timer, &left));
        while (used.tv_nsec < 200000000) OK(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used));
    }), SIGALRM);
}

CASE(nonsense_is_refused_with_linuxs_reason) {
    CHECK_ERR(waitpid(INT_MIN, NULL, 0), ESRCH);
    CHECK_ERR(syscall(SYS_getgroups, -1, NULL), EINVAL);
    CHECK_EQ(syscall(SYS_setfsuid, -1), geteuid());
    CHECK_ERR(chroot("missing"), ENOENT);
    CHECK_ERR(chroot(self), ENOTDIR);
}

/* Linux has had this since 6.12. */
CHIP_CASE(a_slice_reads_back) {
    struct { uint32_t size, policy; uint64_t flags; int nice, priority; uint64_t runtime, unused[2]; } attr = {sizeof attr, .nice = 19};
    const long given[] = {5000000, 1, 1L << 40}, kept[] = {5000000, 100000, 100000000};
    for (int i = 0; i < COUNT(given); i++) {
        attr.runtime = given[i];
        OK(syscall(SYS_sched_setattr, 0, &attr, 0));
        EXITS(CHILD(1, OK(syscall(SYS_sched_getattr, 0, &attr, sizeof attr, 0)); CHECK_EQ(attr.runtime, kept[i])), 0);
    }
    attr.policy = SCHED_IDLE, attr.nice = 18;
    OK(syscall(SYS_sched_setattr, 0, &attr, 0));
    CHECK_EQ(nice(0), 19);
}

CASE(bad_deadlines_are_invalid_for_anybody) {
    const uint64_t ms = 1000000, bad[][3] = {{3 * ms, ms, 3 * ms}, {ms, 3 * ms, 2 * ms}, {ms, 0, ms}, {1023, ms, ms}, {2000, 3000, 0}, {ms, ms, 5000 * ms}};
    for (int i = 0; i < COUNT(bad); i++) {
        struct { uint32_t size, policy; uint64_t flags; int nice, priority; uint64_t times[3]; } attr = {sizeof attr, SCHED_DEADLINE};
        memcpy(attr.times, bad[i], sizeof attr.times);
        CHECK_ERR(syscall(SYS_sched_setattr, 0, &attr, 0), EINVAL);
    }
}

CASE(nobody_may_write_a_fixed_setting) {
    OK(access("/proc/sys/kernel/ostype", R_OK));
    CHECK_ERR(access("/proc/sys/kernel/ostype", W_OK), EACCES);
}
