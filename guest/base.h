/* What the tests and the workloads share: assertions, and ways to put work on a chosen CPU. */
#ifndef BASE_H
#define BASE_H

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define PAGE 4096L
#define COUNT(array) ((int)(sizeof(array) / sizeof *(array)))

/* ---- Assertions. Each ends the calling process with status 1, and names its line. ---- */

__attribute__((noreturn, format(printf, 3, 4))) static inline void
fail_at(const char *file, int line, const char *format, ...) {
    char text[1024];
    va_list args;
    va_start(args, format);
    vsnprintf(text, sizeof text, format, args);
    va_end(args);
    dprintf(2, "%s:%d: %s\n", file, line, text);
    _exit(1);
}

#define FAIL(...) fail_at(__FILE__, __LINE__, __VA_ARGS__)

#define CHECK(condition) ((condition) ? (void)0 : FAIL("%s is false (errno: %m)", #condition))

#define CHECK_EQ(got, want) ({ \
    long got_ = (long)(got), want_ = (long)(want); \
    if (got_ != want_) FAIL("%s is %ld (%#lx), want %ld (errno: %m)", #got, got_, got_, want_); })

#define CHECK_STR(got, want) ({ \
    const char *got_ = (got), *want_ = (want); \
    if (!got_ || strcmp(got_, want_)) FAIL("%s is \"%s\", want \"%s\"", #got, got_ ? got_ : "(null)", want_); })

/* OK requires that a call does not return -1 (or MAP_FAILED), and gives its result. */
#define OK(call) ({ \
    __auto_type result_ = (call); \
    if ((long)result_ == -1) FAIL("%s failed: %m", #call); \
    result_; })

/* CHECK_ERR requires that a call returns -1 (or MAP_FAILED) with this errno. */
#define CHECK_ERR(call, error) ({ \
    errno = 0; \
    long result_ = (long)(call); \
    if (result_ != -1 || errno != (error)) FAIL("%s gave %ld (errno: %m), want %s", #call, result_, #error); })

/* ---- CPUs ---- */

static int cpus;            /* how many CPUs the test was given */
static int cpu_ids[1024];   /* their numbers: 0 to cpus-1 on a chip */

static inline void find_cpus(void) {
    cpu_set_t set;
    OK(sched_getaffinity(0, sizeof set, &set));
    for (int id = 0; id < COUNT(cpu_ids); id++)
        if (CPU_ISSET(id, &set)) cpu_ids[cpus++] = id;
}

static inline int64_t now_ns(void) {
    struct timespec t;
    OK(clock_gettime(CLOCK_MONOTONIC, &t));
    return t.tv_sec * 1000000000L + t.tv_nsec;
}

/* on_cpu moves the calling thread to the n-th CPU, modulo cpus, and pins it there. */
static inline void on_cpu(int n) {
    cpu_set_t set;
    CPU_ZERO(&set);
    CPU_SET(cpu_ids[n % cpus], &set);
    if (sched_setaffinity(0, sizeof set, &set)) FAIL("the move to CPU %d failed: %m", cpu_ids[n % cpus]);
}

/* on_any_cpu undoes on_cpu. */
static inline void on_any_cpu(void) {
    cpu_set_t set;
    CPU_ZERO(&set);
    for (int n = 0; n < cpus; n++) CPU_SET(cpu_ids[n], &set);
    OK(sched_setaffinity(0, sizeof set, &set));
}

/* ---- Children, threads and time ---- */

/* CHILD runs statements in a forked process on a CPU, which then exits with 0. It gives the pid. */
#define CHILD(cpu, ...) ({ \
    pid_t child_ = OK(fork()); \
    if (child_ == 0) { on_cpu(cpu); __VA_ARGS__; _exit(0); } \
    child_; })

static inline int wait_status(pid_t pid) {
    int status;
    OK(TEMP_FAILURE_RETRY(waitpid(pid, &status, 0)));
    return status;
}

/* EXITS and DIES wait for a child, and require its exit code or its fatal signal. */
#define EXITS(pid, code) ({ \
    int status_ = wait_status(pid); \
    if (!WIFEXITED(status_) || WEXITSTATUS(status_) != (code)) FAIL("wait status is %#x, want exit %d", status_, code); })

#define DIES(pid, signal) ({ \
    int status_ = wait_status(pid); \
    if (!WIFSIGNALED(status_) || WTERMSIG(status_) != (signal)) FAIL("wait status is %#x, want %s", status_, #signal); })

static inline pthread_t start_thread(void *(*body)(void *), long argument) {
    pthread_t thread;
    CHECK_EQ(pthread_create(&thread, NULL, body, (void *)argument), 0);
    return thread;
}

static inline long join_thread(pthread_t thread) {
    void *result;
    CHECK_EQ(pthread_join(thread, &result), 0);
    return (long)result;
}

/* private_memory and shared_memory give zeroed pages. The second stays shared across fork. */
static inline void *private_memory(size_t size) {
    return OK(mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

static inline void *shared_memory(size_t size) {
    return OK(mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
}

/* After escape_from_faults, a SIGSEGV goes to the thread's last sigsetjmp(fault_exit, 0). */
static __thread sigjmp_buf fault_exit;

static inline void leave_fault(int signal) { siglongjmp(fault_exit, signal); }

static inline void escape_from_faults(void) {
    OK(sigaction(SIGSEGV, &(struct sigaction){.sa_handler = leave_fault, .sa_flags = SA_NODEFER}, NULL));
}

/* sleep_ms makes it likely that the other end has blocked. No case may depend on that. */
static inline void sleep_ms(long ms) {
    struct timespec t = {ms / 1000, ms % 1000 * 1000000};
    while (nanosleep(&t, &t) == -1 && errno == EINTR) {}
}

/* AWAIT polls until a condition holds. */
#define AWAIT(condition) ({ while (!(condition)) sleep_ms(1); })

#endif
