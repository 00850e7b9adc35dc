/* Vectors and the promises. It runs on vector_test.go's chip, and is compiled for rv64gcv by a gcc that never uses
 * vector registers itself: so they keep their values from one asm to the next. */
#include "../../guest/tests/check.h"

#include <sys/auxv.h>
#include <sys/prctl.h>
#include <ucontext.h>

enum { SHORT_CORES = 4, LONG = 4, OTHER_LONG = 5, PLAIN = 6, SHORT_BYTES = 16, LONG_BYTES = 128 };

#define CSR(name) ({ long value_; asm volatile("csrr %0, " #name : "=r"(value_)); value_; })
#define WHOLE(op, bytes) for (long size_ = 8 * CSR(vlenb); size_; size_ = 0) \
    asm volatile(op " v0, (%0); " op " v8, (%1); " op " v16, (%2); " op " v24, (%3)" \
                 :: "r"(bytes), "r"(bytes + size_), "r"(bytes + 2 * size_), "r"(bytes + 3 * size_) : "memory")

static void fill(int key) {
    unsigned char bytes[32 * LONG_BYTES];
    for (int i = 0; i < COUNT(bytes); i++) bytes[i] = key + i + i / 251;
    WHOLE("vl8r.v", bytes);
    asm volatile("vsetvli x0, %0, e16, m2, tu, ma; csrw vcsr, %0" :: "r"(key & 7));
}

static void expect(int key) {
    unsigned char bytes[32 * LONG_BYTES];
    CHECK(CSR(vl) == (key & 7) && CSR(vcsr) == (key & 7) && CSR(vtype) == 0x89);
    WHOLE("vs8r.v", bytes);
    for (int i = 0; i < 32 * CSR(vlenb); i++) CHECK_EQ(bytes[i], (unsigned char)(key + i + i / 251));
}

static int confine(pid_t tid, int mask) { return syscall(SYS_sched_setaffinity, tid, sizeof mask, &mask); }

static void handle(int signal, void (*handler)(int, siginfo_t *, void *)) {
    OK(sigaction(signal, &(struct sigaction){.sa_sigaction = handler, .sa_flags = SA_SIGINFO}, NULL));
}

/* Linux's record of vector state, at the end of a ucontext. */
struct saved { uint32_t magic, size; long start, length, type, status, bytes; unsigned char *data; };

static struct saved *saved_in(void *context) { return (void *)((char *)context + sizeof(ucontext_t) - 8); }

CHIP_CASE(registers_travel_only_to_cores_of_their_length) {
    on_cpu(0);
    for (int hop = 0; hop < 200; hop++) {
        fill(hop);
        on_cpu(hop % SHORT_CORES);
        expect(hop);
    }
    CHECK_ERR(confine(0, 1 << LONG), EINVAL);
    CHECK_ERR(confine(0, 1 << PLAIN), EINVAL);
    OK(confine(0, 1 << 1 | 1 << LONG | 1 << PLAIN));
    CHECK_EQ(sched_getcpu(), 1);
    expect(199);
}

CHIP_CASE(first_instruction_moves_the_thread_or_kills_it) {
    DIES(CHILD(PLAIN, CSR(vlenb)), SIGILL);
    on_cpu(PLAIN);
    OK(confine(0, 1 << PLAIN | 1 << LONG));
    CHECK(CSR(vtype) < 0);
    CHECK_EQ(CSR(vlenb), LONG_BYTES);
    CHECK_EQ(sched_getcpu(), LONG);
}

static void *inherit(void *unused) {
    expect(5);
    fill(6);
    return unused;
}

HELPER(leave) { return confine(0, 1 << PLAIN); }

CHIP_CASE(children_get_copies_and_exec_forgets) {
    on_cpu(LONG);
    fill(5);
    join_thread(start_thread(inherit, 0));
    EXITS(CHILD(OTHER_LONG, expect(5); exec_helper("leave")), 0);
    expect(5);
}

static void spoil(int signal, siginfo_t *info, void *context) {
    struct saved *s = saved_in(context);
    CHECK(s->magic == 0x53465457 && s->bytes == CSR(vlenb) && s->size == sizeof *s + 32 * s->bytes);
    CHECK(s->length == 3 && s->status == 3 && s->data[1] == 4 && *(long *)((char *)s + s->size) == 0);
    CHECK((char *)s + s->size + 8 - (char *)info <= getauxval(AT_MINSIGSTKSZ));
    fill(77);
    if (signal == SIGUSR2) s->data[0] = 99, s->length = -1;
    if (signal == SIGTERM) s->size++;
}

CHIP_CASE(signal_frames_hold_the_registers) {
    on_cpu(LONG);
    handle(SIGUSR1, spoil), handle(SIGUSR2, spoil), handle(SIGTERM, spoil);
    fill(3);
    raise(SIGUSR1);
    expect(3);
    DIES(CHILD(LONG, raise(SIGTERM)), SIGSEGV);
    raise(SIGUSR2);
    long first;
    asm volatile("vmv.x.s %0, v0" : "=r"(first));
    CHECK(first == (4 << 8 | 99) && CSR(vl) == LONG_BYTES);
}

static char *pages;
static long faults;

static void mend(int signal, siginfo_t *info, void *context) {
    CHECK(saved_in(context)->start == 2 * faults + 1 && info->si_addr == pages + (2 * faults + 1) * PAGE);
    OK(mprotect(info->si_addr, PAGE, PROT_READ | PROT_WRITE));
    pages[2 * faults * PAGE]++; /* an element that was done again would show this, or undo it */
    fill(faults++);
    on_cpu(faults % 2 ? OTHER_LONG : LONG);
}

static void forbid_odd_pages(int count) {
    for (int i = 1; i < count; i += 2) OK(mprotect(pages + i * PAGE, PAGE, PROT_NONE));
    faults = 0;
}

CHIP_CASE(access_goes_on_from_each_fault_on_another_kernel) {
    enum { ELEMENTS = 200 };
    char got[ELEMENTS];
    on_cpu(LONG);
    pages = private_memory(ELEMENTS * PAGE);
    handle(SIGSEGV, mend);
    forbid_odd_pages(ELEMENTS);
    asm volatile("vsetvli x0, %0, e8, m2, ta, ma; vid.v v2; vsse8.v v2, (%1), %2" :: "r"(ELEMENTS), "r"(pages), "r"(PAGE) : "memory");
    forbid_odd_pages(ELEMENTS);
    asm volatile("vlse8.v v4, (%0), %1; vse8.v v4, (%2)" :: "r"(pages), "r"(PAGE), "r"(got) : "memory");
    CHECK_EQ(faults, ELEMENTS / 2);
    for (int i = 0; i < ELEMENTS; i++) CHECK_EQ(got[i], i + (i % 2 == 0));
}

CHIP_CASE(only_active_elements_and_the_first_can_fault) {
    on_cpu(0);
    pages = private_memory(2 * PAGE);
    char *last = memset(pages + PAGE - 5, 1, 5);
    forbid_odd_pages(2);
    asm volatile("vsetivli x0, 16, e8, m1, ta, mu; vmv.v.i v0, 0; vmv.s.x v0, %1; vse8.v v1, (%0), v0.t; vle8ff.v v1, (%0)" :: "r"(last), "r"(31) : "memory");
    CHECK_EQ(CSR(vl), 5);
    DIES(CHILD(0, asm volatile("vle8ff.v v1, (%0)" :: "r"(pages + PAGE))), SIGSEGV);
}

enum { SPAN = 32, TURNS = 40 };

/* Each adds 1 to its own word of every page, and half of them go downwards. */
static void *add_to_every_page(void *me) {
    on_cpu((long)me);
    long down = (long)me % 2;
    for (int turn = 0; turn < TURNS; turn++)
        asm volatile("vsetvli x0, %0, e32, m8, ta, ma; vlse32.v v8, (%1), %2; vadd.vi v8, v8, 1; vsse32.v v8, (%1), %2"
                     :: "r"(SPAN), "r"(pages + down * (SPAN - 1) * PAGE + 4 * (long)me), "r"(down ? -PAGE : PAGE) : "memory");
    return me;
}

CHIP_CASE(accesses_to_many_contested_pages_finish) {
    pthread_t threads[SHORT_CORES];
    pages = private_memory(SPAN * PAGE);
    for (int i = 0; i < SHORT_CORES; i++) threads[i] = start_thread(add_to_every_page, i);
    for (int i = 0; i < SHORT_CORES; i++) join_thread(threads[i]);
    for (int i = 0; i < SPAN * SHORT_CORES; i++) CHECK_EQ(((int *)(pages + i / SHORT_CORES * PAGE))[i % SHORT_CORES], TURNS);
}

static void *store_until_fault(void *cpu) {
    on_cpu((long)cpu);
    escape_from_faults();
    if (sigsetjmp(fault_exit, 1)) return cpu;
    for (long n = 1;; n++)
        asm volatile("vsetvli x0, %0, e32, m8, ta, ma; vmv.v.x v8, %3; vsse32.v v8, (%1), %2; vse32.v v8, (%4)"
                     :: "r"(SPAN), "r"(pages), "r"(PAGE), "r"(n), "r"(pages + PAGE + 64) : "memory");
}

/* A process has one length of vectors, so each length has its rounds in a process of its own. */
static void unmap_under_storers(int on_long_cores) {
    for (int round = 0; round < 20; round++) {
        if ((round % PLAIN >= LONG) != on_long_cores) continue;
        int file = OK(memfd_create("span", 0));
        OK(ftruncate(file, SPAN * PAGE));
        char *view = mmap(NULL, SPAN * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        pages = mmap(NULL, SPAN * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
        OK(confine(0, 0xff));
        pthread_t storer = start_thread(store_until_fault, round % PLAIN);
        on_cpu(PLAIN);
        AWAIT(*(volatile int *)(view + round * PAGE) > round % 3 * 1000);
        OK(munmap(pages, SPAN * PAGE));
        for (int i = SPAN - 1; i >= 0; i--) memset(view + i * PAGE, 0, 256);
        join_thread(storer);
        for (int i = 0; i < SPAN * 256; i++) CHECK_EQ(view[i / 256 * PAGE + i % 256], 0);
    }
}

CHIP_CASE(no_element_is_stored_after_an_unmap) {
    for (int on_long_cores = 0; on_long_cores < 2; on_long_cores++) EXITS(CHILD(PLAIN, unmap_under_storers(on_long_cores)), 0);
}

static long probe(long key, int cores) {
    long pair[2] = {key, 0}, mask = cores;
    OK(syscall(258, pair, 1, sizeof mask, &mask, 0));
    return pair[1];
}

HELPER(has_vectors) { return getauxval(AT_HWCAP) >> ('V' - 'A') & 1; }

CHIP_CASE(cores_say_what_they_have) {
    const long v = 1 << 2, rva23 = v | 7 << 3 | 1 << 6 | 1 << 17 | 1L << 32 | 1L << 44 | 1L << 48 | 1L << 49, beyond = 3 << 7 | 1 << 27 | 1 << 30;
    CHECK_EQ(probe(4, 1 << LONG) & (rva23 | beyond), rva23);
    CHECK_EQ(probe(4, 1) & (rva23 | beyond), rva23 | beyond);
    CHECK_EQ(probe(4, 1 | 1 << PLAIN) & (rva23 | beyond), 0);
    CHECK_EQ(probe(6, 1), 64);
    long wanted[2] = {4, v}, mask = 0;
    OK(syscall(258, wanted, 1, sizeof mask, &mask, 1));
    CHECK_EQ(mask, (1 << PLAIN) - 1);
    EXITS(CHILD(LONG, exec_helper("has_vectors")), 0);
    EXITS(CHILD(PLAIN, exec_helper("has_vectors")), 0);
}

static char *contents(const char *path) {
    static char text[1 << 16];
    text[OK(read(OK(open(path, O_RDONLY)), text, sizeof text - 1))] = 0;
    return text;
}

#define PLAIN_ISA "rv64imafdc_zicntr_zicsr_zifencei_zihintpause_zaamo_zalrsc_zca_zcd\n"

CHIP_CASE(cpuinfo_promises_only_what_every_core_has) {
    char *text = contents("/proc/cpuinfo");
    int common = 0, plain = 0;
    for (char *at = text; (at = strstr(at, "\nisa\t\t: " PLAIN_ISA)); at++) common++;
    for (char *at = text; (at = strstr(at, "\nhart isa\t: " PLAIN_ISA)); at++) plain++;
    CHECK_EQ(common, cpus);
    CHECK_EQ(plain, cpus - PLAIN);
    CHECK(strstr(text, "hart isa\t: rv64imafdcv_zic64b_zicbom_") && strstr(text, "_zfa_zfhmin_zca_zcb_zcd_zcmop_zba_zbb_zbs_zkt_zvbb_"));
    CHECK(strstr(text, "_zvl1024b_supm\n"));
}

CHIP_CASE(equal_cores_are_a_cluster) {
    CHECK_STR(contents("/sys/devices/system/cpu/cpu7/topology/cluster_cpus_list"), "6-7\n");
    CHECK_STR(contents("/sys/devices/system/cpu/cpu7/topology/cluster_cpus"), "c0\n");
    CHECK_STR(contents("/sys/devices/system/cpu/cpu7/topology/cluster_id"), "2\n");
}

CHIP_CASE(any_number_of_keys_is_probed) {
    static long pairs[5000][2];
    long mask = 0;
    for (int i = 0; i < COUNT(pairs); i++) pairs[i][0] = 3;
    OK(syscall(258, pairs, COUNT(pairs), 0, NULL, 0));
    for (int i = 0; i < COUNT(pairs); i++) CHECK(pairs[i][0] == 3 && pairs[i][1] == 1);
    pairs[2000][0] = 4, pairs[2000][1] = 1 << 2;
    OK(syscall(258, pairs, COUNT(pairs), sizeof mask, &mask, 1));
    CHECK_EQ(mask, (1 << PLAIN) - 1);
    CHECK_ERR(syscall(258, NULL, -1L, 0, NULL, 0), EFAULT);
}

enum { SET_CONTROL = 69, GET_CONTROL, OFF = 1, ON, NEXT_OFF = OFF << 2, INHERIT = 1 << 4 };

/* Expects the control in argv[1], and that vectors work once they are turned on. */
HELPER(is_without_vectors) {
    CHECK_EQ(prctl(GET_CONTROL), atoi(argv[1]));
    DIES(CHILD(0, fill(0)), SIGILL);
    OK(prctl(SET_CONTROL, ON));
    fill(0);
    return 0;
}

CHIP_CASE(vectors_are_turned_off_for_the_next_program) {
    CHECK_EQ(prctl(GET_CONTROL), ON);
    CHECK_ERR(prctl(SET_CONTROL, OFF), EPERM);
    CHECK_ERR(prctl(SET_CONTROL, 3 << 2), EINVAL);
    CHECK_ERR(prctl(SET_CONTROL, 1 << 5), EINVAL);
    OK(prctl(SET_CONTROL, NEXT_OFF));
    CHECK_EQ(prctl(GET_CONTROL), ON | NEXT_OFF);
    EXITS(CHILD(0, exec_helper("is_without_vectors", "1")), 0);
    OK(prctl(SET_CONTROL, NEXT_OFF | INHERIT));
    EXITS(CHILD(0, exec_helper("is_without_vectors", "21")), 0);
}

CHIP_CASE(tags_are_ignored_once_asked_for) {
    enum { SET = 55, GET = 56 };
    static long word = 7;
    volatile long *tagged = (long *)((long)&word | 0x55L << 57);
    DIES(CHILD(0, *tagged), SIGSEGV);
    EXITS(CHILD(PLAIN, CHECK_ERR(prctl(SET, 7L << 24, 0L, 0L, 0L), EINVAL)), 0);
    OK(prctl(SET, 5L << 24, 0L, 0L, 0L));
    CHECK_EQ(prctl(GET, 0L, 0L, 0L, 0L), 7 << 24);
    for (int i = 0; i < 1000000; i++) ++*tagged;
    CHECK_EQ(__atomic_add_fetch(tagged, 1, __ATOMIC_SEQ_CST), 1000008);
    CHECK_ERR(confine(0, 1 << PLAIN), EINVAL);
}

/* Counts in every element of every register, on one kernel, and checks the count at each line of input. */
HELPER(count) {
    on_cpu(atoi(argv[1]));
    OK(fcntl(0, F_SETFL, O_NONBLOCK));
    fill(0);
    for (int total = 0, got = -1; got != 0; total += 100001) {
        char c;
        if ((got = read(0, &c, 1)) == 1) {
            asm volatile("vsetvli x0, %0, e16, m2, tu, ma; csrw vcsr, %0" :: "r"(total & 7));
            expect(total);
            puts("right");
        }
        for (int i = 0; i < 100001; i++)
            asm volatile("vsetvli t0, x0, e8, m8, ta, ma; vadd.vi v0, v0, 1; vadd.vi v8, v8, 1; vadd.vi v16, v16, 1; vadd.vi v24, v24, 1" ::: "t0");
    }
    return 0;
}

__attribute__((noipa)) void filled(void) {}

/* Exits with the first byte of v1, for gdb to change. */
HELPER(show) {
    on_cpu(0);
    fill(3);
    filled();
    long first;
    asm volatile("vmv.x.s %0, v1" : "=r"(first));
    return first & 0xff;
}
