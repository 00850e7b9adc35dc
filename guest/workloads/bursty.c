/* A second day, with other calls than day.c's, hot processes that change, and bursts.
 *
 *     bursty SEED SCALE CALLS_A_SECOND SECONDS [ACT...]
 *
 * Requests of 1 to 8 acts come to each thread as bursty_plan.h says, and all of a request's calls are due when it comes.
 * Given acts, it runs each by itself and flat out in place of the day. "none" shows what a phase costs with no acts. */
#include "workload.h"
#include <ftw.h>
#include <sys/prctl.h>
#include "bursty_plan.h"
#include "bursty_team.h"
#include "bursty_acts.h"

enum { MOST_ACTS = 8 };
static const double SHARED_ACTS = 0.07;
static const int64_t SECOND = 1000000000, NOTICE = SECOND / 2, GRACE = SECOND;

static double odds[COUNT(acts)], request_rate;
static int orders[2][2], results[2]; /* Phases use the pipes of orders in turn, so that no server takes another's. */

/* The seed multiplies each weight by a half to two. */
static void choose_mix(double call_rate) {
    double totals[2] = {0, 0}, calls = 0;
    for (int n = 0; n < COUNT(acts); n++) totals[acts[n].shared] += odds[n] = acts[n].weight * exp2(2 * unit(hash(-4, n)) - 1);
    for (int n = 0; n < COUNT(acts); n++) {
        odds[n] *= (acts[n].shared ? SHARED_ACTS : 1 - SHARED_ACTS) / totals[acts[n].shared];
        calls += odds[n] * acts[n].calls;
    }
    request_rate = call_rate / calls / ((1 + MOST_ACTS) / 2.0);
}

static const struct act *pick_act(double left) {
    int n = 0;
    while (n < COUNT(acts) - 1 && (left -= odds[n]) > 0) n++;
    return &acts[n];
}

static int64_t date(void) {
    struct timespec t;
    OK(clock_gettime(CLOCK_REALTIME, &t));
    return t.tv_sec * SECOND + t.tv_nsec;
}

/* Returns the date, once that is no earlier than due. */
static int64_t sleep_until(int64_t due) {
    int64_t now = date();
    if (now >= due) return now;
    CHECK_EQ(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){due / SECOND, due % SECOND}, NULL), 0);
    return due;
}

static void perform(struct actor *a, const struct act *act) {
    long before = a->tally.calls;
    a->act = act->name;
    act->run(a);
    CHECK_EQ(a->tally.calls - before, act->calls);
    a->tally.acts++, a->tally.shared_acts += act->shared;
}

/* Calls that are given up are sampled like the others, so they count as late. */
static void give_up(struct actor *a, const struct act *act) {
    for (int n = 0; n < act->calls; n++) TIMED("not made", TIME_ONE_IN, a->due, a->tally.missed_calls++);
}

static void obey(struct actor *a, struct order o) {
    struct plan p = {.wide = a->wide, .key = hash(stream, -o.phase), .rate = request_rate, .seconds = o.seconds};
    p.process = a->wide ? team.number - plain_count / TEAM : team.number * TEAM + a->member;
    while (next_request(&p)) {
        a->due = o.how == PACED ? o.start + (int64_t)(p.now * SECOND) : 0;
        int too_late = a->due && sleep_until(a->due) > o.start + (int64_t)(o.seconds * SECOND) + GRACE;
        for (int left = 1 + plan_draw(&p) % MOST_ACTS; left > 0; left--)
            (too_late ? give_up : perform)(a, o.only < 0 ? pick_act(unit(plan_draw(&p))) : &acts[o.only]);
    }
}

/* Every other wide process pins its threads, each to a core of its own at first. */
static void *live(void *member) {
    struct actor a = {.member = (long)member, .wide = team.size == THREADS};
    stream = 1 + team.number * TEAM + a.member;
    if ((a.pinned = a.wide && team.number % 2)) on_cpu(team.number * THREADS + a.member);
    a.secret = draw() | 1;
    a.file = OK(memfd_create("records", MFD_CLOEXEC));
    SEND(a.file, a.secret);
    a.events = OK(eventfd(0, EFD_CLOEXEC));
    a.arena = private_memory(ARENA);
    a.table = OK(mmap(NULL, PAGE, PROT_READ, ANONYMOUS, -1, 0));
    team.board->members[a.member].pid = getpid(), team.board->members[a.member].tid = gettid();
    for (struct order o;; obey(&a, o)) {
        struct message done = {DONE, a.member, .tally = a.tally};
        SEND(team.requests[1], done);
        RECEIVE(team.replies[a.member][0], o);
        if (o.how == QUIT) return NULL;
        a.tally = (struct tally){0};
    }
}

/* A failure goes up to the first process, and its end comes down to all. */
static void reap(int options) {
    int status, kept = errno;
    for (pid_t pid; (pid = waitpid(-1, &status, options)) > 0;)
        if (status) FAIL("process %d ended with wait status %#x", pid, status);
    errno = kept;
}

static void on_child(int signal) { reap(WNOHANG); }

static int in_new_child(void (*on_its_children)(int)) {
    if (OK(fork())) return 0;
    OK(prctl(PR_SET_PDEATHSIG, SIGKILL));
    signal(SIGCHLD, on_its_children);
    return 1;
}

static void start_processes(void) {
    for (long n = 0; n < TEAM; n++) {
        OK(pipe2(team.replies[n], O_CLOEXEC));
        if (in_new_child(SIG_DFL)) {
            for (long other = 0; other <= n; other++) OK(close(team.replies[other][1]));
            live((void *)n);
            _exit(0);
        }
        OK(close(team.replies[n][0]));
    }
}

static void start_wide_process(void) {
    pthread_t threads[THREADS];
    for (long n = 0; n < THREADS; n++) OK(pipe2(team.replies[n], O_CLOEXEC));
    if (!in_new_child(SIG_DFL)) return;
    for (long n = 0; n < THREADS; n++) threads[n] = start_thread(live, n);
    for (long n = 0; n < THREADS; n++) join_thread(threads[n]);
    _exit(0);
}

static void run_server(long number) {
    int wide = number >= plain_count / TEAM;
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN), sigaddset(&set, SIGUSR1);
    OK(sigprocmask(SIG_BLOCK, &set, NULL));
    set_up_team(number, wide ? THREADS : TEAM);
    wide ? start_wide_process() : start_processes();
    int signals = OK(signalfd(-1, &set, SFD_CLOEXEC));
    for (struct order o = {0}; o.how != QUIT;) {
        struct tally t = serve(signals);
        audit_team(t);
        SEND(results[1], t);
        RECEIVE(orders[(o.phase + 1) % 2][0], o);
        for (long n = 0; n < team.size; n++) SEND(team.replies[n][1], o);
    }
    reap(0);
    _exit(0);
}

static long servers(void) { return plain_count / TEAM + wide_count; }

static void give_order(struct order o) {
    static long phase;
    o.phase = ++phase, o.start = date() + NOTICE;
    for (long n = 0; n < servers(); n++) SEND(orders[phase % 2][1], o);
}

static struct tally collect(void) {
    struct tally sum = {0}, t;
    for (long n = 0; n < servers(); n++) {
        RECEIVE(results[0], t);
        add_tally(&sum, t);
    }
    return sum;
}

static void run_phase(const char *name, struct order o) {
    begin_phase(name);
    give_order(o);
    struct tally t = collect();
    end_phase(t.calls);
    note(t.acts, "acts");
    if (o.only < 0) note((double)t.shared_acts / t.acts, "part of the acts that involved others");
    if (o.how == PACED) note((double)t.calls / (t.calls + t.missed_calls), "part of the offered calls that it made");
}

static struct order order_for(const char *name, double seconds) {
    if (!strcmp(name, "none")) return (struct order){FLAT_OUT};
    for (int n = 0; n < COUNT(acts); n++)
        if (!strcmp(name, acts[n].name)) return (struct order){FLAT_OUT, n, .seconds = seconds / (acts[n].shared ? 40 : 4)};
    dprintf(2, "there is no act \"%s\"; choose from", name);
    for (int n = 0; n < COUNT(acts); n++) dprintf(2, " %s,", acts[n].name);
    dprintf(2, " none\n");
    exit(1);
}

static void make_files(char *folder) {
    char path[32];
    CHECK(mkdtemp(folder));
    OK(chdir(folder));
    OK(mkdir("etc", 0700));
    for (int n = 0; n < 2 * SPOOLS; n++) {
        sprintf(path, "%s.%d", n % 2 ? "tmp" : "new", n / 2);
        OK(mkdir(path, 0700));
    }
    for (int n = 0; n < SETTINGS; n++) {
        uint64_t value = hash(-3, n);
        sprintf(path, "etc/%d", n);
        int fd = OK(creat(path, 0600));
        SEND(fd, value);
        OK(close(fd));
    }
}

static int remove_file(const char *path, const struct stat *st, int kind, struct FTW *where) {
    if (strstr(path, "/tmp.") || strstr(path, "/new.")) CHECK(S_ISDIR(st->st_mode)); /* every spool is empty */
    return remove(path);
}

int main(int argc, char **argv) {
    if (argc == 2) return atoi(argv[1]); /* as the helper */
    char folder[] = "/tmp/bursty-XXXXXX";
    set_up(argc, argv);
    CHECK(argc >= 5 && realpath(argv[0], program));
    double seconds = atof(argv[4]);
    for (int n = 5; n < argc; n++) order_for(argv[n], seconds);
    plan_processes();
    choose_mix(atof(argv[3]));
    make_files(folder);
    OK(pipe2(orders[0], O_CLOEXEC)), OK(pipe2(orders[1], O_CLOEXEC)), OK(pipe2(results, O_CLOEXEC));
    signal(SIGCHLD, on_child);
    for (long n = 0; n < servers(); n++)
        if (in_new_child(on_child)) run_server(n);
    collect();
    for (int n = 5; n < argc; n++) run_phase(argv[n], order_for(argv[n], seconds));
    if (argc == 5) {
        run_phase("offered", (struct order){PACED, -1, .seconds = seconds});
        run_phase("flat out", (struct order){FLAT_OUT, -1, .seconds = seconds / 4});
    }
    give_order((struct order){QUIT});
    reap(0);
    OK(nftw(folder, remove_file, 8, FTW_DEPTH));
}
