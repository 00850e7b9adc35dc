/* Starting programs and scripts. This very program is the one that comes up in the end, and prints what it was given. */
#include <elf.h>
#include <sys/auxv.h>

static int show_program(int argc, char **argv) {
    say(" runs as %s with", (char *)getauxval(AT_EXECFN));
    for (int i = 0; i < argc; i++) say_bytes(argv[i], strlen(argv[i]));
    for (char **variable = environ; *variable; variable++) say_bytes(*variable, strlen(*variable));
    flush_lines();
    return 0;
}

static void put_file(const char *name, const void *bytes, long count, int mode) {
    unlink(name);
    int fd = OK(open(name, O_WRONLY | O_CREAT, mode));
    CHECK_EQ(write(fd, bytes, count), count);
    OK(close(fd));
}

static void begin_exec(void) {
    OK(symlink(self, "self"));
    OK(symlink("loop", "loop"));
    put_file("inner", "#!self inner\n", 13, 0755);
    put_file("text", "echo\n", 5, 0755);
    for (int depth = 1; depth <= 6; depth++) {
        char name[8], line[16];
        sprintf(name, "deep%d", depth);
        put_file(name, line, depth == 1 ? sprintf(line, "#!self\n") : sprintf(line, "#!deep%d\n", depth - 1), 0755);
    }
}

static void write_script(void) {
    char text[1024], *end = text;
    say("script");
    end = stpcpy(end, odd() ? TEXT("", "#", " #!", "\177ELF", "\xef\xbb\xbf#!") : TEXT("#!", "#!", "#! ", "#!\t "));
    if (odd()) for (long count = ONE(120, 124, 125, 126, 130); count > 0; count--) end = stpcpy(end, "./");
    end = stpcpy(end, odd() ? TEXT("", "none", "dir", "file", "fifo", "text", "loop", "script", "self/", "self\r", "deep3", "deep4") : TEXT("self", "self", "./self", "inner"));
    end = stpcpy(end, TEXT("", "", " ", " one", "\tone  two \t", " one\r", " #"));
    if (odd()) end = memset(end, ONE('x', ' ', 0), 300) + 300;
    end = stpcpy(end, TEXT("\n", "\n", "\nmore\n", ""));
    put_file("script", text, end - text, OR(0755, 0644, 0100));
}

static char **strings(char **list, char *first) {
    static char huge[(128 << 10) + 1];
    list[0] = first, list[1] = ONE(0, 1) ? "second" : NULL, list[2] = NULL;
    if (!odd()) return list;
    switch (below(3)) {
    case 0: return (char **)ONE(UNMAPPED, KERNEL);
    case 1: return list[1] = (char *)ONE(UNMAPPED, KERNEL), list;
    default: return list[1] = memset(memset(huge, 0, sizeof huge), 'h', ONE(0, sizeof huge - 2, sizeof huge - 1)), list;
    }
}

static void try_exec(void) {
    char *argv[3], *env[3];
    const char *name = odd() ? TEXT("", "none", "dir", "file", "fifo", "text", "loop", "self/", "/dev/null", "deep4", "deep5", "deep6") : TEXT("script", "script", "script", "self");
    switch (below(5)) {
    case 0: {
        int fd = open(name, O_NONBLOCK | BOTH(OR(ONE(O_RDONLY, O_PATH), O_PATH | O_NOFOLLOW), SOME(O_CLOEXEC)));
        CALL(execveat, OR(fd, -1), "", strings(argv, "zero"), strings(env, "ODD_PROGRAM=1"), OR(AT_EMPTY_PATH, 0));
        break;
    }
    case 1: {
        int fd = OK(open(".", BOTH(ONE(O_RDONLY, O_PATH), SOME(O_CLOEXEC))));
        CALL(execveat, odd() ? fd_of(ANY) : fd, name, strings(argv, "zero"), strings(env, "ODD_PROGRAM=1"), OR(0, AT_SYMLINK_NOFOLLOW, 1));
        break;
    }
    default:
        if (odd() && strcmp(name, "self")) say(" being written"), open(name, O_WRONLY | O_NONBLOCK);
        CALL(execve, SOURCE(name), strings(argv, "zero"), strings(env, "ODD_PROGRAM=1"));
    }
}

/* The front of this program, with a field of its header spoilt. Each is refused before the old program has gone. */
static void write_bad_program(void) {
    Elf64_Ehdr *header = (void *)got;
    int fd = OK(open(self, O_RDONLY));
    long size = OK(read(fd, got, ROOM));
    OK(close(fd));
    switch (say("program"), ONE(0, 1, 2, 3, 4)) {
    case 0: header->e_type = ONE(ET_NONE, ET_REL, ET_CORE); break;
    case 1: header->e_machine = EM_NONE; break;
    case 2: header->e_phentsize = ONE(0, 55, 64); break;
    case 3: header->e_phnum = ONE(0, 0xffff); break;
    default: size = ONE(0, 3, 4, 20, 63, 64, 100);
    }
    put_file("script", got, size, 0755);
}

static void exec_step(void) {
    below(6) ? write_script() : write_bad_program();
    flush_lines();
    long cpu = below(8), seed = below(LONG_MAX);
    odd_in = odd_in < 0 ? -1 : below(8);
    say(" status %x", wait_status(CHILD(cpu, generator = seed; before_call = flush_lines; try_exec(); flush_lines())));
}
