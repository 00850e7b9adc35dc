/* Where a build's driver and its compilers run. The job begins on kernel 0, and its folder's gateway is kernel 1. */
#include "../../../guest/base.h"

enum { GATEWAY = 1, CROWD = 8, AT_ONCE = 12, OBJECTS = 32, FILES = 100 };

static char *name(int n) {
    static char text[20];
    sprintf(text, "%d.o", n);
    return text;
}

static void make_file(const char *path) { OK(close(OK(open(path, O_WRONLY | O_CREAT, 0600)))); }

static void compute(void) {
    for (int i = 0; i < 1500000; i++) asm volatile("nop"); /* too long to seem brief */
}

/* A compiler's status says whether it has run on the gateway. */
static int compile(const char *object) {
    compute();
    make_file(object);
    sleep_ms(300);
    return sched_getcpu() == GATEWAY;
}

static void begin_on(int kernel) {
    on_cpu(kernel);
    on_any_cpu();
}

/* These count children: those that the driver has started from afar, and those after the first crowd that have run on the gateway. */
static int from_afar, on_gateway;

static void drive(void) {
    pid_t children[OBJECTS];
    from_afar = on_gateway = 0;
    for (int n = 0; n < OBJECTS + AT_ONCE; n++) {
        if (n >= AT_ONCE) {
            on_gateway += WEXITSTATUS(wait_status(children[n - AT_ONCE])) && n - AT_ONCE >= CROWD;
            OK(unlink(name(n - AT_ONCE)));
        }
        if (n < OBJECTS) {
            make_file("lock");
            OK(stat(".", &(struct stat){0}));
            from_afar += sched_getcpu() != GATEWAY;
            if (!(children[n] = OK(fork()))) execl("/guest", "compiler", name(n), NULL);
            sleep_ms(10);
        }
    }
}

enum use { OPENS, REMOVES_AND_WRITES, REMOVES };

/* Returns where a new process is, after it has used many files. */
static int after_many(enum use use) {
    for (int n = 0; n < FILES; n++) make_file(name(n));
    pid_t child = CHILD(0, {
        on_any_cpu();
        int ends[2];
        OK(pipe(ends));
        for (int n = 0; n < FILES; n++) {
            OK(use == OPENS ? close(OK(open(name(n), O_WRONLY))) : unlink(name(n)));
            if (use == REMOVES_AND_WRITES) OK(write(ends[1], "x", 1));
        }
        _exit(sched_getcpu());
    });
    return WEXITSTATUS(wait_status(child));
}

int main(int argc, char **argv) {
    if (!strcmp(argv[0], "compiler")) return compile(argv[1]);
    find_cpus();
    const char *which = argv[1];
    if (!strcmp(which, "stays")) {
        begin_on(GATEWAY);
        drive();
        CHECK_EQ(on_gateway, 0);
        CHECK_EQ(from_afar, 0);
    } else if (!strcmp(which, "drawn")) {
        drive();
        CHECK(from_afar <= CROWD + 1);
        CHECK_EQ(on_gateway, 0);
    } else if (!strcmp(which, "logging")) {
        OK(open("log", O_WRONLY | O_CREAT, 0600));
        drive();
        CHECK_EQ(from_afar, OBJECTS);
    } else {
        CHECK_EQ(after_many(OPENS), 0);
        CHECK_EQ(after_many(REMOVES_AND_WRITES), 0);
        CHECK_EQ(after_many(REMOVES), GATEWAY);
    }
    puts("ok");
}
