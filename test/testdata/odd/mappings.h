/* Calls on a few pages at a fixed address. After each, every page is tried. */

#define ARENA 0x20000000L
#define ARENA_PAGES 10

static void begin_mappings(void) {
    /* With a page on either side, a mapping cannot grow out of the arena. */
    OK(mmap((void *)ARENA - PAGE, PAGE, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    OK(mmap((void *)ARENA + (ARENA_PAGES + 4) * PAGE, PAGE, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    OK(mmap((void *)ARENA, 8 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    escape_from_faults();
    OK(sigaction(SIGBUS, &(struct sigaction){.sa_handler = leave_fault, .sa_flags = SA_NODEFER}, NULL));
}

/* Prints a page's first byte or its fault, after a store if the letter is not 0. */
static void touch(long page, char letter) {
    volatile char *at = (char *)ARENA + page * PAGE;
    int fault = sigsetjmp(fault_exit, 0);
    if (fault) return say(fault == SIGBUS ? "!" : msync((void *)at, PAGE, MS_ASYNC) ? "_" : "#");
    if (letter) *at = letter;
    say("%c", *at ?: '0');
}

static void show_pages(void) {
    say(" ");
    for (int page = 0; page < ARENA_PAGES + 4; page++) touch(page, 0);
}

static long page_address(void) {
    long page = below(ARENA_PAGES);
    say(" @%ld", page);
    return ARENA + page * PAGE;
}

#define ADDRESS BOTH(page_address(), OR(0, 1, 2048))
#define LENGTH OR(ONE(1, PAGE, PAGE, PAGE + 1, 2 * PAGE, 3 * PAGE), 0, -PAGE)
#define PROTECTION ONE(PROT_NONE, PROT_READ, PROT_READ, PROT_READ | PROT_WRITE, PROT_READ | PROT_WRITE, PROT_READ | PROT_WRITE)
#define SHARING OR(ONE(MAP_SHARED, MAP_PRIVATE), 0, MAP_SHARED_VALIDATE, MAP_TYPE)

static long say_address(long result) {
    if (result == -1) return say_result(result);
    if (result >= ARENA && result < ARENA + ARENA_PAGES * PAGE) say(" = @%ld", (result - ARENA) / PAGE);
    else say(" = elsewhere");
    return result;
}

/* Whether a range is one mapping or two depends on what Linux has merged, so a larger one is made afresh. */
static void remap_something(void) {
    long from = page_address(), size = ONE(PAGE, PAGE, 2 * PAGE, 3 * PAGE), new_size;
    if (size > PAGE) memset(OK(mmap((void *)from, size, PROT_READ | PROT_WRITE, ONE(MAP_SHARED, MAP_PRIVATE) | MAP_ANONYMOUS | MAP_FIXED, -1, 0)), 'R', size);
    int fixed = below(2);
    long to = say_address(QUIET(mremap, from | OR(0, 1), size, new_size = OR(ONE(1, PAGE, 2 * PAGE, 4 * PAGE), 0),
                                fixed ? OR(MREMAP_MAYMOVE | MREMAP_FIXED, MREMAP_FIXED) : OR(ONE(0, MREMAP_MAYMOVE), 0x100), fixed ? ADDRESS : 0));
    if (to != -1 && !fixed && to != from) OK(munmap((void *)to, new_size));
}

static void mapping_step(void) {
    switch (below(25)) {
    case 0 ... 1: say_address(QUIET(mmap, ADDRESS, LENGTH, PROTECTION, MAP_ANONYMOUS | (below(4) ? BOTH(SHARING, SOME(MAP_POPULATE) | MAP_FIXED) : MAP_PRIVATE | MAP_FIXED_NOREPLACE), -1, OR(0, 1, PAGE))); break;
    case 2 ... 5: say_address(QUIET(mmap, ADDRESS, LENGTH, PROTECTION, MAP_FIXED | BOTH(SHARING, SOME(MAP_POPULATE)), fd_but(REGULAR, DEVICE | SOCKET), OR(ONE(0, 0, PAGE, 2 * PAGE), 1, -PAGE))); break;
    case 6: CALL(munmap, ADDRESS, LENGTH); break;
    case 7 ... 8: CALL(mprotect, ADDRESS, LENGTH, OR(PROTECTION, 0x100)); break;
    case 9 ... 10: remap_something(); break;
    case 11 ... 12: CALL(madvise, ADDRESS, LENGTH, OR(ONE(MADV_NORMAL, MADV_WILLNEED, MADV_DONTNEED, MADV_DONTNEED, MADV_REMOVE, MADV_DONTFORK, MADV_DOFORK, MADV_POPULATE_READ, MADV_POPULATE_WRITE), 999, -1)); break;
    case 13: CALL(msync, ADDRESS, LENGTH, OR(ONE(0, MS_SYNC, MS_ASYNC, MS_INVALIDATE), MS_SYNC | MS_ASYNC, 8)); break;
    case 14: below(2) ? CALL(mincore, ADDRESS, LENGTH, got) : CALL(mincore, ADDRESS, PAGE, OR(got, UNMAPPED, READ_ONLY)); break;
    case 20: CALL(madvise, ADDRESS, PAGE, ONE(MADV_WIPEONFORK, MADV_KEEPONFORK)); break;
    case 21: CALL(mprotect, ARENA - PAGE, PAGE, PROT_NONE | ONE(PROT_GROWSDOWN, PROT_GROWSUP)); break;
    case 22: CALL(munlock, ADDRESS, OR(ONE(1, PAGE, 2 * PAGE), 0)); break;
    case 23: CALL(pread64, fd_of(MEMFD), page_address(), ONE(1, 100), 0); break;
    case 24: CALL(pwrite64, fd_of(FILE_), page_address(), 1, 0); break;
    case 15: below(2) ? CALL(ftruncate, fd_of(REGULAR), ONE(0, 1, PAGE, 3 * PAGE)) : CALL(pwrite64, fd_of(REGULAR), "W", 1, ONE(0, PAGE, 2 * PAGE)); break;
    case 16: CALL(fcntl, fd_of(MEMFD), F_ADD_SEALS, ONE(F_SEAL_SHRINK, F_SEAL_GROW, F_SEAL_WRITE)); break;
    case 17:
        say("fork"), flush_lines();
        EXITS(CHILD(below(8), show_pages(); touch(below(ARENA_PAGES), 'C'); flush_lines()), 0);
        break;
    default:
        say("store ");
        for (int page = 0; page < ARENA_PAGES; page++) touch(page, below(2) * ('D' + page));
    }
    show_pages();
}
