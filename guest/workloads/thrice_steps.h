/* The steps of thrice's stories. Each gives a number that tells what it saw, or minus an errno. */

enum { REGIONS = 2, PAGES = 12, FILE_PAGES = 6, FIRST_FD = 100, FDS = 8, RESULTS = 99 };

static char *regions[REGIONS]; /* each is reserved by another thread, and so on another kernel */
static int like_linux;

static long below(long n) { return draw() % n; }
static long outcome(long result) { return result == -1 ? -errno : result; }
static int some_fd(void) { return FIRST_FD + below(FDS); }
static int some_protection(void) { return below(4) ? PROT_READ | PROT_WRITE : below(3) ? PROT_READ : PROT_NONE; }

static char *some_page(void) {
    char *region = regions[below(REGIONS)];
    return region + below(PAGES) * PAGE;
}

static const char *some_name(void) {
    static const char *names[] = {"a", "a", "b", "b", "c", "d", "d/a", "d/d"};
    return names[below(COUNT(names))];
}

static long place(int fd) {
    if (fd < 0) return -errno;
    OK(dup2(fd, some_fd()));
    return OK(close(fd));
}

/* The loops are long enough to be translated, and leave the page in whatever caches the core has. */
static long sum_of(const volatile void *memory, long size) {
    uint64_t sum = size;
    for (long n = 0; n < size / 8; n++) sum = sum * 31 + ((const volatile uint64_t *)memory)[n];
    return sum >> 2;
}

static void *fill(volatile void *memory, long size) {
    uint64_t value = draw();
    for (long n = 0; n < size / 8; n++) ((volatile uint64_t *)memory)[n] = value + n;
    return (void *)memory;
}

static __thread uint64_t scratch[2 * PAGE / 8];

/* C leaves the order of arguments open, so each draw is a statement. */

static long map(void) {
    char *at = some_page();
    long size = (1 + below(4)) * PAGE, offset = below(FILE_PAGES) * PAGE;
    int protection = some_protection(), flags = below(2) ? MAP_SHARED : MAP_PRIVATE, fd = some_fd();
    if (below(2)) flags = (below(4) ? MAP_PRIVATE : MAP_SHARED) | MAP_ANONYMOUS, fd = -1, offset = 0;
    return mmap(at, size, protection, flags | MAP_FIXED, fd, offset) == at ? 0 : -1;
}

static long unmap(void) {
    char *at = some_page();
    return outcome(munmap(at, (1 + below(2)) * PAGE));
}

static long protect(void) {
    char *at = some_page();
    return outcome(mprotect(at, PAGE, some_protection()));
}

static long remap(void) {
    char *from = some_page(), *to = some_page();
    if (msync(from, PAGE, MS_ASYNC) < 0) return -errno; /* Linux's versions differ in whether they unmap the target first */
    return mremap(from, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to ? 0 : -errno;
}

static long discard(void) { return outcome(madvise(some_page(), PAGE, MADV_DONTNEED)); }
static long load(void) { return sum_of(some_page(), PAGE); }
static long store(void) { return fill(some_page(), PAGE), 0; }
static long add(void) { return atomic_fetch_add((atomic_long *)some_page(), 1) & LONG_MAX; }

/* The child sees a snapshot, and of its stores only the shared ones last. */
static long fork_and_store(void) {
    pid_t child = OK(fork());
    if (child == 0) {
        volatile long seen = 0;
        if (gettid() % 2) on_cpu(gettid());
        for (volatile int n = 0; n < 6; n++)
            if (!sigsetjmp(fault_exit, 0)) seen += load(), store();
        _exit(seen % 251);
    }
    return wait_status(child);
}

static long open_file(void) {
    const char *name = some_name();
    return place(open(name, (below(6) ? O_RDWR : O_RDONLY) | O_CREAT | (below(8) ? 0 : below(2) ? O_APPEND : O_EXCL), 0600));
}

static long make_memory_file(void) {
    int fd = OK(memfd_create("m", 0));
    OK(ftruncate(fd, FILE_PAGES * PAGE));
    return place(fd);
}

static long make_pipe(void) {
    int ends[2];
    OK(pipe2(ends, O_NONBLOCK));
    return place(ends[0]), place(ends[1]);
}

static long duplicate(void) { return place(dup(some_fd())); }
static long close_file(void) { return outcome(close(some_fd())); }

/* Linux may keep what was stored past a file's end when the file grows. So to compare with it, files end with a page. */
static long changed(int fd, long result) {
    struct stat st;
    if (result < 0) return -errno;
    if (like_linux && OK(fstat(fd, &st)) == 0 && S_ISREG(st.st_mode)) OK(ftruncate(fd, (st.st_size + PAGE - 1) / PAGE * PAGE));
    return result;
}

static long resize(void) {
    int fd = some_fd();
    return changed(fd, ftruncate(fd, below(FILE_PAGES * 4) * PAGE / 4));
}

static long seek(void) {
    int fd = some_fd();
    return outcome(lseek(fd, 8 * below(PAGE / 2), SEEK_SET));
}

static long write_on(void) {
    int fd = some_fd(), size = 8 * (1 + below(40));
    return changed(fd, write(fd, fill(scratch, size), size));
}

static long read_on(void) {
    long got = read(some_fd(), scratch, 256);
    return got < 0 ? -errno : sum_of(scratch, got);
}

static long write_at(void) {
    long fd = some_fd(), offset = 8 * below(FILE_PAGES * PAGE / 8), size = 8 * (1 + below(PAGE / 4));
    return changed(fd, pwrite(fd, fill(scratch, size), size, offset));
}

static long read_at(void) {
    long fd = some_fd(), got = pread(fd, scratch, sizeof scratch, below(FILE_PAGES) * PAGE);
    return got < 0 ? -errno : sum_of(scratch, got);
}

static long read_into_page(void) {
    char *to = some_page();
    int fd = some_fd();
    long got = pread(fd, to, PAGE, below(FILE_PAGES) * PAGE);
    return got < 0 ? 0 : got; /* with nothing to read, Linux does not look at the buffer, and Rookery does */
}

static long describe(int result, struct stat *st) { return result < 0 ? -errno : S_ISREG(st->st_mode) ? st->st_size * 16 + (long)st->st_nlink : st->st_mode & S_IFMT; }
static long stat_open(void) { struct stat st; return describe(fstat(some_fd(), &st), &st); }
static long stat_name(void) { struct stat st; return describe(stat(some_name(), &st), &st); }
static long make_folder(void) { return outcome(mkdir(below(2) ? "d" : "d/d", 0700)); }
static long remove_name(void) { return outcome(remove(some_name())); }

static long rename_or_link(void) {
    const char *from = some_name(), *to = some_name();
    return below(2) ? outcome(rename(from, to)) : link(from, to); /* where two errors apply, it may give either */
}

static long derive(void) {
    int fd = some_fd();
    return place(cap_derive(fd, CAP_READ | CAP_MAP | CAP_DERIVE | (below(4) ? CAP_WRITE : 0)));
}

static long revoke_all(void) { return outcome(cap_revoke(some_fd())); }

static const struct step { const char *name; long (*take)(void); int chip_only; } steps[] = {
#define S(name, ...) {#name, name, __VA_ARGS__}
    S(map), S(map), S(map), S(map), S(unmap), S(protect), S(protect), S(remap), S(discard), S(load), S(load), S(load), S(load), S(load), S(load),
    S(store), S(store), S(store), S(store), S(add), S(fork_and_store), S(open_file), S(open_file), S(make_memory_file), S(make_pipe), S(duplicate),
    S(close_file), S(resize), S(seek), S(write_on), S(read_on), S(write_at), S(write_at), S(read_at), S(read_into_page), S(stat_open), S(stat_name),
    S(make_folder), S(remove_name), S(rename_or_link), S(derive, 1), S(derive, 1), S(derive, 1), S(revoke_all, 1),
#undef S
};
