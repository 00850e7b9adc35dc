/* Shapes that tell memory models apart. Each is run many times, and the program prints those whose weak outcome has appeared.
 * In the assembler %[x] and %[y] are two words, %[one] and %[two] numbers, and %[a] and %[b] the thread's results. usage: litmus ROUNDS */
#include "../../../guest/base.h"

static struct { volatile long x, y, results[4][2]; } *shared;

#define THREAD(name, code) \
    static void name(volatile long *results) { \
        long a = 0, b = 0; \
        asm volatile(code : [a] "+&r"(a), [b] "+&r"(b) : [x] "r"(&shared->x), [y] "r"(&shared->y), [one] "r"(1), [two] "r"(2) : "t0", "ft0", "memory"); \
        results[0] = a, results[1] = b; \
    }
#define STORE(value, to) "sd %[" #value "], (%[" #to "]);"
#define LOAD(into, from) "ld %[" #into "], (%[" #from "]);"
#define LOAD_X_AFTER_A "xor t0, %[a], %[a]; add t0, t0, %[x]; ld %[b], (t0);"

#define CROSSED(name, between) THREAD(name##_xy, STORE(one, x) between LOAD(a, y)) THREAD(name##_yx, STORE(one, y) between LOAD(a, x))
CROSSED(plain, "")
CROSSED(fenced, "fence w,r;")
CROSSED(tso, "fence.tso;")
CROSSED(half_fenced, "fence r,rw; fence rw,w;")

THREAD(send, STORE(one, x) STORE(one, y))
THREAD(send_fenced, STORE(one, x) "fence w,w;" STORE(one, y))
THREAD(send_tso, STORE(one, x) "fence.tso;" STORE(one, y))
THREAD(send_release, STORE(one, x) "amoswap.d.rl x0, %[one], (%[y]);")
THREAD(send_relaxed, STORE(one, x) "amoswap.d x0, %[one], (%[y]);")
THREAD(send_by_call, STORE(one, x) "mv t0, a7; mv %[a], a0; li a7, 178; ecall; mv a7, t0; mv a0, %[a];" STORE(one, y))
THREAD(take, LOAD(a, y) LOAD(b, x))
THREAD(take_fenced, LOAD(a, y) "fence r,r;" LOAD(b, x))
THREAD(take_tso, LOAD(a, y) "fence.tso;" LOAD(b, x))
THREAD(take_acquire, "lr.d.aq %[a], (%[y]);" LOAD(b, x))
THREAD(take_relaxed, "lr.d %[a], (%[y]);" LOAD(b, x))
THREAD(take_by_address, LOAD(a, y) LOAD_X_AFTER_A)
THREAD(take_by_float, "fld ft0, (%[y]); fmv.x.d %[a], ft0;" LOAD_X_AFTER_A)
THREAD(take_by_spill, LOAD(a, y) "sd %[a], -8(sp); ld %[a], -8(sp);" LOAD_X_AFTER_A)
THREAD(take_by_branch, LOAD(a, y) "beqz %[a], 1f; 1: fence.i;" LOAD(b, x))

THREAD(write_x, STORE(one, x))
THREAD(write_y, STORE(one, y))
THREAD(read_x_twice, LOAD(a, x) LOAD(b, x))
THREAD(read_xy, LOAD(a, x) "fence r,r;" LOAD(b, y))
THREAD(pass_on, LOAD(a, x) STORE(a, y))
THREAD(write_xy, STORE(two, x) STORE(one, y))
THREAD(write_yx, STORE(two, y) STORE(one, x))
THREAD(write_xy_fenced, STORE(two, x) "fence w,w;" STORE(one, y))
THREAD(write_yx_fenced, STORE(two, y) "fence w,w;" STORE(one, x))
THREAD(load_then_store_xy, LOAD(a, x) STORE(one, y))
THREAD(load_then_store_yx, LOAD(a, y) STORE(one, x))
THREAD(low_half, "sw %[one], (%[x]); lw %[a], (%[x]);")
THREAD(high_half, "sw %[one], 4(%[x]); lw %[a], 4(%[x]);")
THREAD(try_once, "lr.d t0, (%[x]); sc.d %[a], %[one], (%[x]);")
THREAD(add_x, "amoadd.d %[a], %[one], (%[x]);")

#define A(thread) shared->results[thread][0]
#define B(thread) shared->results[thread][1]
#define OUTCOME(name, test) static int name(void) { return test; }
OUTCOME(neither_saw, !A(0) && !A(1))
OUTCOME(both_saw, A(0) && A(1))
OUTCOME(stale, A(1) && !B(1))
OUTCOME(both_stale, A(1) && !B(1) && A(2) && !B(2))
OUTCOME(passed_on_stale, A(1) && !B(1) && A(2))
OUTCOME(both_first, shared->x == 2 && shared->y == 2)
OUTCOME(half_lost, !A(0) || !A(1) || shared->x != 0x100000001)
OUTCOME(sc_lied, A(0) == shared->x)
OUTCOME(sum_lost, shared->x != 2)

static const struct shape {
    const char *name;
    int (*weak)(void);
    void (*threads[4])(volatile long *);
} shapes[] = {
    {"SB", neither_saw, {plain_xy, plain_yx}},
    {"SB+fence.w.rs", neither_saw, {fenced_xy, fenced_yx}},
    {"SB+fence.tsos", neither_saw, {tso_xy, tso_yx}},
    {"SB+acquire+release", neither_saw, {half_fenced_xy, half_fenced_yx}},
    {"MP", stale, {send, take}},
    {"MP+po+fence", stale, {send, take_fenced}},
    {"MP+po+addr", stale, {send, take_by_address}},
    {"MP+fence+po", stale, {send_fenced, take}},
    {"MP+fence+ctrl", stale, {send_fenced, take_by_branch}},
    {"MP+fences", stale, {send_fenced, take_fenced}},
    {"MP+fence.tsos", stale, {send_tso, take_tso}},
    {"MP+fence+addr", stale, {send_fenced, take_by_address}},
    {"MP+fence+float", stale, {send_fenced, take_by_float}},
    {"MP+fence+spill", stale, {send_fenced, take_by_spill}},
    {"MP+call+fence", stale, {send_by_call, take_fenced}},
    {"MP+rl+aq", stale, {send_release, take_acquire}},
    {"MP+amo+aq", stale, {send_relaxed, take_acquire}},
    {"MP+rl+lr", stale, {send_release, take_relaxed}},
    {"CoRR", stale, {write_x, read_x_twice}},
    {"WRC+data+fence", passed_on_stale, {write_x, take_fenced, pass_on}},
    {"IRIW+fences", both_stale, {write_x, take_fenced, read_xy, write_y}},
    {"2+2W", both_first, {write_xy, write_yx}},
    {"2+2W+fences", both_first, {write_xy_fenced, write_yx_fenced}},
    {"LB", both_saw, {load_then_store_xy, load_then_store_yx}},
    {"halves", half_lost, {low_half, high_half}},
    {"sc", sc_lied, {try_once, write_y}},
    {"sum", sum_lost, {add_x, add_x}},
}, *shape;

static long rounds, count, *arrivals;

static void meet(long times) {
    asm volatile("amoadd.d.rl x0, %1, (%0)" : : "r"(arrivals), "r"(1) : "memory");
    while (*(volatile long *)arrivals < times * count) asm volatile(".word 0x0100000f"); /* pause */
    asm volatile("fence r,rw" ::: "memory");
}

static void *play(void *self) {
    long weak = 0;
    for (long i = 0; i < rounds; i++) {
        meet(2 * i + 1), shape->threads[(long)self](shared->results[(long)self]), meet(2 * i + 2);
        if (!self) weak += shape->weak(), shared->x = shared->y = 0;
    }
    return (void *)weak;
}

/* With a second argument the other threads are processes, which map the words at another address. */
int main(int argc, char **argv) {
    int file = OK(memfd_create("words", 0));
    OK(ftruncate(file, 4096));
    shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, argc > 2 ? MAP_SHARED : MAP_PRIVATE, file, 0), arrivals = (long *)(shared + 1);
    rounds = atol(argv[1]);
    for (shape = shapes; shape < shapes + sizeof shapes / sizeof *shapes; shape++) {
        pthread_t others[4];
        for (count = *arrivals = 0; count < 4 && shape->threads[count];) count++;
        for (long i = 1; i < count; i++)
            if (argc <= 2) CHECK(!pthread_create(others + i, NULL, play, (void *)i));
            else if (!OK(fork())) shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0), play((void *)i), _exit(0);
        if (play(0)) printf("%s ", shape->name);
        for (long i = 1; i < count; i++) argc <= 2 ? pthread_join(others[i], NULL) : wait(NULL);
    }
}
