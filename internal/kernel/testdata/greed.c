/* greed WHAT N: takes memory, processes or processors, for the tests of the limits on them. Sizes are in MiB. */
#include "../../../guest/base.h"
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/statfs.h>
#include <sys/sysinfo.h>
#include <sys/time.h>

#define MIB (1L << 20)

static long *fill(long mib) {
    long *memory = private_memory(mib * MIB);
    for (long i = 0; i < mib * MIB / 8; i += PAGE / 8) memory[i] = i + 1;
    return memory;
}

static void verify(long *memory, long mib) {
    for (long i = 0; i < mib * MIB / 8; i += PAGE / 8) CHECK_EQ(memory[i], i + 1);
}

static void tell_and_wait(void) {
    dprintf(1, "ready\n");
    getchar();
}

/* Fills some, waits for a line, and then needs as much again. */
static void hold(long mib) {
    long *first = fill(mib);
    tell_and_wait();
    verify(fill(mib), mib), verify(first, mib);
}

/* Holds 250 MiB on a CPU until it gets a line. */
static void keep_on(long cpu) {
    on_cpu(cpu);
    long *memory = fill(250);
    tell_and_wait();
    verify(memory, 250);
}

static void total(long) {
    struct sysinfo info;
    OK(sysinfo(&info));
    printf("%lu MiB\n", info.totalram / MIB);
}

static void use(long mib) { verify(fill(mib), mib); }

static void endless(long) {
    for (;;) fill(1);
}

static void endless_shared(long) {
    for (;;) memset(shared_memory(1024 * MIB), 1, 1024 * MIB);
}

/* Each CPU holds so much, and all at once. */
static void spread(long mib) {
    for (int cpu = 0; cpu < cpus; cpu++) CHILD(cpu, fill(mib); pause());
    int status;
    OK(wait(&status));
    signal(SIGTERM, SIG_IGN), kill(0, SIGTERM);
    while (wait(NULL) > 0) {}
    CHECK(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
}

/* Children that only read their parent's memory take none. */
static void share(long mib) {
    long *memory = fill(mib);
    for (int i = 0; i < 8; i++)
        if (OK(fork()) == 0) verify(memory, mib), sleep_ms(200), _exit(0);
    for (int status; wait(&status) > 0;) CHECK_EQ(status, 0);
}

/* Writes files of 1 MiB, and returns how many there was room for. They are read back and removed, with a fork between. */
static long write_files(long most) {
    static long block[MIB / 8];
    char name[48];
    long count = 0;
    for (; count < most; count++) {
        for (int i = 0; i < COUNT(block); i += PAGE / 8) block[i] = count + i;
        sprintf(name, "/dev/shm/%ld", count);
        int fd = open(name, O_WRONLY | O_CREAT, 0600);
        long done = 0;
        for (long n; fd >= 0 && done < MIB && (n = write(fd, (char *)block + done, MIB - done)) > 0;) done += n;
        if (done < MIB) CHECK_EQ(errno, ENOSPC);
        close(fd);
        if (done < MIB) break;
    }
    EXITS(CHILD(sched_getcpu(), memset(block, 1, 16 * PAGE)), 0);
    for (long n = 0; n < count; n++) {
        sprintf(name, "/dev/shm/%ld", n);
        int fd = OK(open(name, O_RDONLY));
        CHECK_EQ(read(fd, block, MIB), MIB);
        for (int i = 0; i < COUNT(block); i += PAGE / 8) CHECK_EQ(block[i], n + i);
        close(fd), OK(unlink(name));
    }
    sprintf(name, "/dev/shm/%ld", count), unlink(name);
    return count;
}

static void files(long mib) { on_cpu(0), CHECK_EQ(write_files(mib), mib); }

/* Fills the chip from each of two CPUs in turn, with at least so much. */
static void too_many_files(long mib) {
    for (int cpu = 0; cpu < 2; cpu++) on_cpu(cpu), CHECK(write_files(LONG_MAX) >= mib);
}

/* What fallocate has reserved can be written on a full chip, and one that fails keeps nothing. */
static void reserved(long mib) {
    static char block[16 * PAGE];
    struct stat st;
    on_cpu(1);
    int kept = OK(open("/dev/shm/kept", O_WRONLY | O_CREAT, 0600)), rest = OK(open("/dev/shm/rest", O_WRONLY | O_CREAT, 0600));
    OK(fallocate(kept, 0, 0, mib / 2 * MIB)), OK(fallocate(kept, FALLOC_FL_KEEP_SIZE, 0, mib * MIB));
    struct statfs volume;
    OK(fstatfs(rest, &volume));
    CHECK_ERR(fallocate(rest, 0, 0, volume.f_blocks * PAGE - mib / 2 * MIB), ENOSPC);
    OK(fstat(rest, &st));
    CHECK(st.st_size == 0 && st.st_blocks == 0);
    while (write(rest, block, sizeof block) > 0) {}
    CHECK(errno == ENOSPC && lseek(rest, 0, SEEK_CUR) >= mib * MIB);
    on_cpu(2);
    for (long at = 0; at < mib * MIB; at += sizeof block) CHECK_EQ(write(kept, memset(block, 1, sizeof block), sizeof block), sizeof block);
    OK(unlink("/dev/shm/kept")), OK(unlink("/dev/shm/rest"));
}

/* Each CPU has a folder of its own, which saves messages. */
static char *inode_name(long n) {
    static char name[48];
    sprintf(name, n < 0 ? "/dev/shm/cpu%d" : "/dev/shm/cpu%d/%ld", sched_getcpu(), n);
    return name;
}

static long make_inodes(void) {
    long count = 0;
    while (mknod(inode_name(count), S_IFREG | 0600, 0) == 0) count++;
    CHECK_EQ(errno, ENOSPC);
    return count;
}

static void remove_inodes(int cpu, long count) {
    for (on_cpu(cpu); count-- > 0;) OK(unlink(inode_name(count)));
    OK(rmdir(inode_name(-1)));
}

/* What one CPU frees of a full chip, another can have at once. */
static void freed(long) {
    on_cpu(1), OK(mkdir(inode_name(-1), 0700)), on_cpu(0);
    int fd = OK(open("/dev/shm/large", O_WRONLY | O_CREAT, 0600));
    static char block[16 * PAGE];
    while (write(fd, memset(block, 1, sizeof block), sizeof block) > 0) {}
    on_cpu(1);
    long count = make_inodes();
    OK(ftruncate(fd, 0));
    OK(mkdir("/dev/shm/next", 0700));
    remove_inodes(1, count), OK(rmdir("/dev/shm/next")), OK(unlink("/dev/shm/large"));
}

/* Empty files on every CPU leave room for a process to grow. */
static void inodes(long mib) {
    long counts[cpus];
    for (int cpu = 0; cpu < cpus; cpu++) on_cpu(cpu), OK(mkdir(inode_name(-1), 0700));
    for (int cpu = 0; cpu < cpus; cpu++) on_cpu(cpu), counts[cpu] = make_inodes();
    use(mib);
    for (int cpu = 0; cpu < cpus; cpu++) remove_inodes(cpu, counts[cpu]);
}

/* A file that fits the chip once can be read on every CPU, again and again. */
static void copies(long mib) {
    static long block[16 * PAGE / 8];
    int fd = OK(open("/dev/shm/large", O_RDWR | O_CREAT, 0600));
    long blocks = mib * MIB / sizeof block;
    for (long n = 0; n < blocks; n++) {
        for (int i = 0; i < COUNT(block); i += PAGE / 8) block[i] = n + i + 1;
        CHECK_EQ(write(fd, block, sizeof block), sizeof block);
    }
    for (int turn = 0; turn < 2 * cpus; turn++) {
        on_cpu(turn % cpus);
        long *file = OK(mmap(NULL, mib * MIB, PROT_READ, MAP_SHARED, fd, 0));
        for (long i = 0; i < mib * MIB / 8; i += PAGE / 8) CHECK_EQ(file[i], i / COUNT(block) + i % COUNT(block) + 1);
    }
    close(fd), OK(unlink("/dev/shm/large"));
}

/* As a linker does, every CPU stores to its part of a file that another has made. Together the files are larger than the chip. */
static void linker(long mib) {
    char name[32];
    for (long n = 0; n < 4; n++) {
        on_cpu(0), sprintf(name, "/tmp/out%ld", n);
        int fd = OK(open(name, O_RDWR | O_CREAT, 0600));
        OK(ftruncate(fd, mib * MIB));
        long *file = OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)), words = mib * MIB / 8;
        for (long i = 0; i < words; i += PAGE / 8) {
            if (i % (MIB / 8) == 0) on_cpu(1 + i * (cpus - 1) / words);
            file[i] = n + i + 1;
        }
        OK(munmap(file, mib * MIB)), close(fd);
    }
    for (long n = 0, word; n < 4; n++) {
        on_cpu(0), sprintf(name, "/tmp/out%ld", n);
        int fd = OK(open(name, O_RDONLY));
        for (long i = 0; i < mib * MIB / 8; i += PAGE / 8) CHECK_EQ(pread(fd, &word, 8, 8 * i), 8), CHECK_EQ(word, n + i + 1);
        close(fd), OK(unlink(name));
    }
}

/* A sleeper holds most of the chip. Whoever wants the rest for files is refused, and the sleeper lives. */
static void sleeper(long mib) {
    int ready[2];
    char byte;
    OK(pipe(ready));
    pid_t holder = CHILD(1, fill(mib); OK(write(ready[1], "", 1)); pause());
    OK(read(ready[0], &byte, 1));
    on_cpu(0), CHECK(write_files(LONG_MAX) > 0);
    kill(holder, SIGTERM), DIES(holder, SIGTERM);
}

/* One CPU can have so much for empty files, and names count too. */
static void many_files(long mib) {
    on_cpu(0), OK(mkdir(inode_name(-1), 0700));
    long count = make_inodes();
    CHECK(count * 2048 >= mib * MIB);
    for (long kept = count - 1024; count > kept;) OK(unlink(inode_name(--count)));
    char first[48];
    strcpy(first, inode_name(0));
    long room = count + 8 * 1024;
    while (count < room && link(first, inode_name(count)) == 0) count++;
    CHECK(count < room && errno == ENOSPC);
    remove_inodes(0, count);
}

/* Writes a file and leaves it alone. For each line of input it checks the file, and changes it, by a mapping or by calls. */
static void leave_alone(long mib) {
    on_cpu(0);
    int fd = OK(open("/dev/shm/alone", O_RDWR | O_CREAT, 0600));
    for (long round = 0;; round++) {
        long *file = round % 2 ? OK(mmap(NULL, mib * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)) : NULL;
        for (long at = 0, word; at < mib * MIB; at += PAGE) {
            if (file) CHECK_EQ(file[at / 8]++, at + round);
            if (!file && round > 0) CHECK_EQ(pread(fd, &word, 8, at), 8), CHECK_EQ(word, at + round);
            if (!file) word = at + round + 1, CHECK_EQ(pwrite(fd, &word, 8, at), 8);
        }
        if (file) OK(munmap(file, mib * MIB));
        dprintf(1, "round %ld\n", round);
        if (getchar() != '\n') return;
    }
}

/* Holds memory that does not compress, and computes until it has been saved. */
static void churn(long mib) {
    long *memory = private_memory(mib * MIB);
    unsigned long next = 1;
    for (long i = 0; i < mib * MIB / 8; i++) memory[i] = next = next * 6364136223846793005 + 1;
    for (volatile long n = 0;; n++) {}
}

/* A child has next to no pages, and more in pipes than its parent ever has in pages. It is the one to be killed. */
static void pipes(long mib) {
    static char block[16 * PAGE];
    int ready[2], ends[2];
    OK(pipe(ready));
    pid_t hog = OK(fork());
    for (long n = 0; hog == 0 && n < 2 * mib * MIB / sizeof block; n++)
        on_cpu(n / 16 % cpus), OK(pipe(ends)), CHECK_EQ(write(ends[1], block, sizeof block), sizeof block);
    if (hog == 0) OK(write(ready[1], "", 1)), pause();
    OK(read(ready[0], block, 1));
    use(mib);
    DIES(hog, SIGKILL);
}

/* Exactly so many tasks can be had, on whatever CPUs, and again once they have ended. */
static void tasks(long limit) {
    for (int round = 0; round < 3; round++) {
        pid_t children[limit];
        for (int i = 1; i < limit; i++) on_cpu(i % cpus), children[i] = CHILD((i + 1) % cpus, pause());
        CHECK_ERR(fork(), EAGAIN);
        CHECK_EQ(pthread_create(&(pthread_t){0}, NULL, (void *(*)(void *))(void *)pause, NULL), EAGAIN);
        for (int i = 1; i < limit; i++) kill(children[i], SIGKILL), DIES(children[i], SIGKILL);
    }
}

/* So many processes on each CPU compute for ever. */
static void spin(long each) {
    int go[2];
    OK(pipe(go));
    for (int i = 0; i < each * cpus; i++) CHILD(i % cpus, close(go[1]); CHECK_EQ(read(go[0], &i, 1), 0); for (volatile long n = 0;; n++) {});
    close(go[1]);
    tell_and_wait();
    kill(0, SIGKILL);
}

static void compute(long millions) {
    on_cpu(0);
    for (volatile long n = 0; n < millions * 1000000; n++) {}
}

/* A process with a large heap is killed as it writes a file: first alone, and then behind a small one that writes the same file. */
static void killed_writer(long mib) {
    static char block[4 * PAGE];
    for (int small = 0; small < 2; small++) {
        int fd = OK(open("/dev/shm", O_TMPFILE | O_WRONLY | O_APPEND, 0600)), go[2];
        OK(pipe(go));
        pid_t large = CHILD(0, fill(mib); OK(write(go[1], "", 1)); for (;;) OK(write(fd, block, small ? 1 : sizeof block)));
        pid_t other = CHILD(0, OK(read(go[0], block, 1)); while (small) OK(write(fd, block, sizeof block)));
        DIES(large, SIGKILL);
        kill(other, SIGKILL), wait_status(other), close(fd);
    }
}

static void ignore(int) {}

/* A process that has taken a signal while it waited for memory can still be killed. */
static void signalled(long) {
    struct itimerval often = {{0, 1000}, {0, 1000}};
    DIES(CHILD(1, signal(SIGALRM, ignore); OK(setitimer(ITIMER_REAL, &often, NULL)); endless(0)), SIGKILL);
}

/* Stores on each CPU fill the chip through a file or a segment, which outlives them. They leave room for a process on every CPU. */
static void mapped(long) {
    for (int segment = 0; segment < 2; segment++) {
        long part = 16 * MIB;
        int id = OK(segment ? shmget(IPC_PRIVATE, cpus * part, 0600) : open("/dev/shm", O_TMPFILE | O_RDWR, 0600));
        if (!segment) OK(ftruncate(id, cpus * part));
        for (int cpu = 0; cpu < cpus; cpu++)
            DIES(CHILD(cpu, char *all = OK(segment ? shmat(id, NULL, 0) : mmap(NULL, cpus * part, PROT_WRITE, MAP_SHARED, id, 0));
                       for (long at = 0; at < part; at += PAGE) all[cpu * part + at] = 1), SIGBUS);
        for (int cpu = 0; cpu < cpus; cpu++) EXITS(CHILD(cpu, memset(private_memory(MIB / 2), 1, MIB / 2)), 0);
        OK(segment ? shmctl(id, IPC_RMID, NULL) : close(id));
    }
}

static long *table, table_mib;

static void *scan(void *cpu) { return on_cpu((long)cpu), verify(table, table_mib), NULL; }

/* Threads on every CPU read what fits the chip only once or twice. */
static void readers(long mib) {
    pthread_t threads[cpus];
    on_cpu(0), table = fill(table_mib = mib);
    for (long cpu = 0; cpu < cpus; cpu++) threads[cpu] = start_thread(scan, cpu);
    for (long cpu = 0; cpu < cpus; cpu++) join_thread(threads[cpu]);
}

static void *fill_afar(void *) { return on_cpu(1), table = fill(table_mib), NULL; }

/* A fork needs no room for a second copy of a heap that is on another CPU. */
static void fork_afar(long mib) {
    on_cpu(0), table_mib = mib;
    join_thread(start_thread(fill_afar, 0));
    EXITS(CHILD(0, verify(table, mib); sleep_ms(200)), 0);
}

/* Nor does the parent, to read that heap on its CPU while the child lives on. */
static void read_after_fork(long mib) {
    int alive[2];
    on_cpu(0), table_mib = mib, OK(pipe(alive));
    join_thread(start_thread(fill_afar, 0));
    pid_t child = CHILD(0, close(alive[1]); OK(read(alive[0], &(char){0}, 1)); verify(table, mib));
    for (int round = 0; round < 2; round++) join_thread(start_thread(scan, 1));
    close(alive[1]);
    EXITS(child, 0);
}

/* A limit's turn is given back after shmat, whether that succeeds or not. */
static void attach(long mib) {
    OK(setrlimit(RLIMIT_AS, &(struct rlimit){1024 * MIB, 1024 * MIB}));
    int id = OK(shmget(IPC_PRIVATE, PAGE, 0600));
    void *attached = OK(shmat(id, NULL, 0));
    CHECK_ERR(shmat(id, attached, 0), EINVAL);
    use(mib), OK(shmctl(id, IPC_RMID, NULL));
}

/* Pages that are never touched get nothing killed, with MADV_NOHUGEPAGE or without. Each pattern would take more than the chip has. */
static void sparse(long mib) {
    static const struct { long stride, run, advised; } patterns[] = {{64, 1}, {16, 1}, {4, 1}, {32, 7, 1}, {32, 7}, {1024, 400}};
    for (int i = 0; i < COUNT(patterns); i++) {
        long stride = patterns[i].stride, run = patterns[i].run, pages = mib * MIB / PAGE / run * stride;
        char *memory = OK(mmap(NULL, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
        if (patterns[i].advised) OK(madvise(memory, pages * PAGE, MADV_NOHUGEPAGE));
        for (long page = 0; page < pages; page++)
            if (page % stride < run) memory[page * PAGE] = 1;
        for (long page = 0; page < pages; page += stride) CHECK_EQ(memory[(page + run - 1) * PAGE], 1);
        OK(munmap(memory, pages * PAGE));
    }
}

/* Holds so much on a CPU, and then does what is said, in a child that ends when its pipe is closed. It returns once the memory is held. */
#define HOLDER(cpu, mib, ends, ...) ({ \
    int ready[2]; \
    OK(pipe(ready)); \
    pid_t holder = CHILD(cpu, close(ends[1]); long *held = fill(mib); OK(write(ready[1], "", 1)); __VA_ARGS__; verify(held, mib)); \
    OK(read(ready[0], &(char){0}, 1)), close(ready[0]), close(ready[1]); \
    holder; })

static void await_end(int fd) { CHECK_EQ(read(fd, &(char){0}, 1), 0); }

static void rewrite(long *memory, long mib) {
    for (long i = 0; i < mib * MIB / 8; i += PAGE / 8) ((volatile long *)memory)[i] = i + 1;
}

/* CPUs 0 and 1 are one pool, and the others a second, which a sleeper nearly fills. What moves there kills nothing, and fits once it has gone. */
static void move_in(long mib) {
    int ends[2];
    OK(pipe(ends));
    pid_t sleeper = HOLDER(2, 6, ends, await_end(ends[0]));
    on_cpu(0);
    long *memory = fill(mib);
    cpu_set_t set = {0};
    CPU_SET(3, &set);
    CHECK_ERR(sched_setaffinity(0, sizeof set, &set), EAGAIN);
    CHECK_EQ(sched_getcpu(), 0), rewrite(memory, mib);
    close(ends[1]), EXITS(sleeper, 0);
    on_cpu(3), rewrite(memory, mib), verify(memory, mib);
}

/* The same, but another sends it there, so that it cannot be refused. Its pages do not stay. */
static void sent_in(long mib) {
    int ends[2];
    OK(pipe(ends));
    pid_t sleeper = HOLDER(2, 6, ends, await_end(ends[0]));
    pid_t sent = HOLDER(0, mib, ends, AWAIT(sched_getcpu() == 3); rewrite(held, mib); rewrite(held, mib));
    cpu_set_t set = {0};
    CPU_SET(3, &set);
    OK(sched_setaffinity(sent, sizeof set, &set));
    EXITS(sent, 0), close(ends[1]), EXITS(sleeper, 0);
}

static void cycle(long mib) { OK(munmap(fill(mib), mib * MIB)); }

static int file_on(int cpu, long mib) {
    static char block[4 * PAGE] = {1};
    on_cpu(cpu);
    int fd = OK(open("/dev/shm", O_TMPFILE | O_RDWR, 0600));
    for (long at = 0; at < mib * MIB; at += sizeof block) CHECK_EQ(write(fd, block, sizeof block), sizeof block);
    return fd;
}

/* Stores draw a file of one pool into another, which has no room for it. Its pages go back. */
static void draw_back(long mib) {
    int far = file_on(0, mib), near = file_on(2, mib);
    EXITS(CHILD(2, rewrite(OK(mmap(NULL, mib * MIB, PROT_WRITE, MAP_SHARED, far, 0)), mib)), 0);
    verify(OK(mmap(NULL, mib * MIB, PROT_READ, MAP_SHARED, far, 0)), mib);
    close(far), close(near);
}

/* A pool that is full of copies has room for a process. */
static void move_to_copies(long mib) {
    int far = file_on(0, mib);
    volatile long *pages = OK(mmap(NULL, mib * MIB, PROT_READ, MAP_SHARED, far, 0));
    int near = file_on(2, 3);
    for (long i = 0; i < mib * MIB / 8; i += PAGE / 8) (void)pages[i];
    EXITS(CHILD(0, long *memory = fill(2); on_cpu(3); verify(memory, 2)), 0);
    close(far), close(near);
}

static long total_mib(void) {
    struct sysinfo info;
    return OK(sysinfo(&info)), info.totalram / MIB;
}

/* Stores draw a file into a pool that has no room for it, and its own has shrunk. Small processes still run there, and can remove
 * the file, but cannot draw in more of it. */
static void draw_in(long mib) {
    long before = total_mib();
    int far = file_on(0, mib), near = file_on(2, mib);
    AWAIT(total_mib() < before);
    DIES(CHILD(2, rewrite(OK(mmap(NULL, mib * MIB, PROT_WRITE, MAP_SHARED, far, 0)), mib)), SIGBUS);
    for (int round = 0; round < 3; round++) EXITS(CHILD(2, memset(private_memory(MIB / 4), 1, MIB / 4); sleep_ms(100)), 0);
    DIES(CHILD(2, rewrite(OK(mmap(NULL, mib * MIB, PROT_WRITE, MAP_SHARED, far, 0)), mib)), SIGBUS);
    close(far), close(near);
}

/* Guests on CPUs 0 and 2 each hold so much, when their two pools become one. They go on taking what they took before, in a heap and in a file. */
static void steady(long mib) {
    int ends[2];
    pid_t guests[2];
    OK(pipe(ends));
    long before = total_mib();
    for (int i = 0; i < 2; i++)
        guests[i] = HOLDER(2 * i, mib, ends, cycle(2); AWAIT(total_mib() < before);
                           for (int round = 0; round < 3; round++) sleep_ms(600), cycle(2), close(file_on(2 * i, 1)));
    for (int i = 0; i < 2; i++) EXITS(guests[i], 0);
}

/* The same, and then others come. Small ones run on every CPU, and one that takes too much is the one to be killed. */
static void newcomers(long mib) {
    int ends[2];
    pid_t guests[2];
    OK(pipe(ends));
    long before = total_mib();
    for (int i = 0; i < 2; i++) guests[i] = HOLDER(2 * i, mib, ends, await_end(ends[0]));
    AWAIT(total_mib() < before);
    sleep_ms(1000);
    for (int cpu = 0; cpu < cpus; cpu++) EXITS(CHILD(cpu, use(1)), 0);
    DIES(CHILD(1, endless(0)), SIGKILL);
    close(ends[1]);
    for (int i = 0; i < 2; i++) EXITS(guests[i], 0);
}

/* The same, but one of them wants more than it ever had, which only its own pool has room for. */
static void grow_meanwhile(long mib) {
    int ends[2];
    OK(pipe(ends));
    long before = total_mib();
    pid_t sleeper = HOLDER(0, mib, ends, await_end(ends[0]));
    EXITS(HOLDER(2, mib, ends, AWAIT(total_mib() < before); use(mib)), 0);
    close(ends[1]), EXITS(sleeper, 0);
}

/* The pool of CPU 2 gets smaller, and then one there takes what only its own has room for. */
static void grow_on_less(long mib) {
    long before = total_mib();
    EXITS(CHILD(2, AWAIT(total_mib() < before); use(mib)), 0);
}

/* The pools change and change back. Then two guests want more than their pool has. */
static void grow_afterwards(long mib) {
    int ends[2], status;
    OK(pipe(ends));
    long before = total_mib();
    on_cpu(0), cycle(mib);
    AWAIT(total_mib() < before);
    AWAIT(total_mib() == before);
    pid_t sleeper = HOLDER(1, mib, ends, await_end(ends[0]));
    status = wait_status(CHILD(0, use(mib)));
    close(ends[1]);
    CHECK((wait_status(sleeper) | status) == SIGKILL);
}

/* Small processes fill shared memory on one CPU and end, and its keeper on another never touches it. No process weighs much, but one is killed
 * before there is so much. */
static void unowned(long mib) {
    char *tables[2 * mib];
    int status = wait_status(CHILD(0, ({
        int go[2];
        OK(pipe(go));
        for (int i = 0; i < 2 * mib; i++) {
            tables[i] = shared_memory(MIB / 2);
            CHILD(1, close(go[1]); if (read(go[0], &(char){0}, 1) == 1) memset(tables[i], 1, MIB / 2));
            OK(madvise(tables[i], MIB / 2, MADV_DONTFORK));
        }
        sleep_ms(1000);
        for (int i = 0, status; i < 2 * mib; i++)
            if (OK(write(go[1], "", 1)), OK(wait(&status)), status) _exit(7);
    })));
    CHECK(status == SIGKILL || status == 7 << 8);
}

static void *end_at_once(void *unused) { return unused; }

/* A tracer waits for no end of a thread. Each is kept for it, so it is killed before there are so many thousands. */
static void tracees(long thousands) {
    DIES(CHILD(1, ({
        pid_t maker = CHILD(1, OK(ptrace(PTRACE_TRACEME, 0, 0, 0)); raise(SIGSTOP); for (;;) join_thread(start_thread(end_at_once, 0)));
        wait_status(maker);
        OK(ptrace(PTRACE_SETOPTIONS, maker, 0, PTRACE_O_TRACECLONE | PTRACE_O_EXITKILL));
        for (long made = 0, thread; made < thousands * 1000; made++) {
            OK(ptrace(PTRACE_CONT, maker, 0, 0));
            wait_status(maker);
            OK(ptrace(PTRACE_GETEVENTMSG, maker, 0, &thread));
            wait_status(thread);
            OK(ptrace(PTRACE_CONT, thread, 0, 0));
        }
    })), SIGKILL);
}

int main(int argc, char **argv) {
    static const struct { const char *name; void (*take)(long); } ways[] = {
#define W(name) {#name, name}
        W(hold), W(use), W(endless), W(endless_shared), W(spread), W(share), W(files), W(too_many_files), W(tasks), W(spin), W(compute),
        W(keep_on), W(total), W(freed), W(inodes), W(pipes), W(copies), W(leave_alone), W(churn), W(reserved),
        W(linker), W(sleeper), W(many_files), W(killed_writer), W(signalled), W(mapped), W(readers), W(fork_afar), W(read_after_fork), W(attach), W(sparse), W(tracees), W(unowned),
        W(move_in), W(steady), W(newcomers), W(grow_meanwhile), W(draw_in), W(draw_back), W(sent_in), W(move_to_copies), W(grow_on_less), W(grow_afterwards),
    };
    find_cpus();
    for (int i = 0; i < COUNT(ways); i++)
        if (argc == 3 && !strcmp(argv[1], ways[i].name)) return ways[i].take(atol(argv[2])), puts("ok"), 0;
    FAIL("usage: greed WHAT N");
}
