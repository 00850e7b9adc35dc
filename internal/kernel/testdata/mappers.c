/* mappers SEED STEPS: four threads and their forks make memory calls at random on a few shared slots, from any CPU. Calls may fail and
 * accesses fault. With an odd seed the process ends in the midst of that. */
#include "../../../guest/base.h"
#include "../../../guest/rookery.h"

enum { THREADS = 4, SLOTS = 4, PAGES = 6, SIZE = PAGES * PAGE, FILES = 3 };

static int files[FILES], steps;
static atomic_int rights[FILES];
static __thread unsigned seed;

static long below(long end) { return rand_r(&seed) % end; }

/* The slots lie in two arenas, far from all else. */
static char *any_slot(void) {
    long slot = below(SLOTS);
    return (char *)(0x2000000000L + slot % 2 * 0x4000000000L + slot / 2 * SIZE);
}

static void play(int count, int may_fork);

static void step(int may_fork) {
    char *slot = any_slot();
    long first = below(PAGES) * PAGE, size = (1 + below(PAGES - first / PAGE)) * PAGE, file = below(FILES);
    int both = PROT_READ | PROT_WRITE, sharing = below(3) ? MAP_SHARED : MAP_PRIVATE;
    switch (below(20)) {
    case 0: mmap(slot, SIZE, both, MAP_FIXED | MAP_ANONYMOUS | sharing, -1, 0); break;
    case 1 ... 2: mmap(slot, SIZE, both, MAP_FIXED | sharing, files[file], 0); break;
    case 3: mmap(slot + first, size, both, MAP_FIXED | sharing, rights[file], 0); break;
    case 4: munmap(slot + first, size); break;
    case 5: mprotect(slot + first, size, (int[]){PROT_NONE, PROT_READ, both, both}[below(4)]); break;
    case 6: mremap(slot + first, size, below(2) ? size : SIZE, MREMAP_MAYMOVE | MREMAP_FIXED, any_slot()); break;
    case 7: madvise(slot + first, size, below(2) ? MADV_DONTNEED : MADV_REMOVE); break;
    case 8: msync(slot + first, size, MS_SYNC); break;
    case 9: OK(ftruncate(files[file], below(2) ? SIZE : first)); break;
    case 10: (void)!pwrite(files[file], slot, size, first); break;
    case 11: below(2) ? (void)cap_revoke(files[file]) : (void)close(atomic_exchange(&rights[file], cap_derive(files[file], CAP_READ | CAP_WRITE | CAP_MAP))); break;
    case 12 ... 13: below(3) ? on_cpu(below(cpus)) : on_any_cpu(); break;
    case 14:
        if (may_fork && below(2)) {
            pid_t child = OK(fork());
            if (child == 0) play(8, 0), _exit(0);
            if (below(2)) EXITS(child, 0);
        }
        break;
    default:
        if (sigsetjmp(fault_exit, 0)) break;
        for (long at = first; at < first + size; at += PAGE) below(2) ? atomic_fetch_add((atomic_long *)(slot + at), 1) : ((volatile long *)slot)[at / 8];
    }
}

static void play(int count, int may_fork) {
    while (count-- > 0) step(may_fork);
}

static void *player(void *first) { return seed = (long)first, play(steps, 1), NULL; }

int main(int argc, char **argv) {
    long run = atol(argv[1]);
    steps = atoi(argv[2]);
    find_cpus();
    for (int signal = 0; signal < 2; signal++) OK(sigaction(signal ? SIGBUS : SIGSEGV, &(struct sigaction){.sa_handler = leave_fault, .sa_flags = SA_NODEFER}, NULL));
    files[0] = OK(memfd_create("file", 0));
    files[1] = OK(open("/tmp/file", O_RDWR | O_CREAT, 0600)), OK(unlink("/tmp/file"));
    files[2] = OK(open("/dev/shm/file", O_RDWR | O_CREAT, 0600)), OK(unlink("/dev/shm/file"));
    for (int i = 0; i < FILES; i++) OK(ftruncate(files[i], SIZE)), rights[i] = -1;
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) threads[i] = start_thread(player, run * THREADS + i);
    for (int i = 0; i < (run % 2 ? 1 : THREADS); i++) join_thread(threads[i]);
    puts("ok");
}
