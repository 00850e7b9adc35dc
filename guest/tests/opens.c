/* An open file is one thing, from however many CPUs it is used, replaced and let go. */
#include "check.h"

#include <poll.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/sendfile.h>
#include <sys/resource.h>
#include <sys/socket.h>

enum { RECORD = 1024 * 1024 + 8, READERS = 4 };

CASE(reads_at_a_shared_offset_do_not_interleave) {
    int fd = OK(open("f", O_RDWR | O_CREAT, 0644));
    atomic_int *ready = shared_memory(PAGE), *taken = ready + 1;
    char *record = private_memory(RECORD);
    pid_t readers[READERS];
    for (int n = 0; n < 2 * READERS; n++) CHECK_EQ(write(fd, memset(record, 'a' + n, RECORD), RECORD), RECORD);
    OK(lseek(fd, 0, SEEK_SET));
    for (int i = 0; i < READERS; i++)
        readers[i] = CHILD(i, {
            ++*ready;
            AWAIT(*ready == READERS);
            for (long count; (count = OK(read(fd, record, RECORD))); *taken += 1 << (record[0] - 'a')) {
                CHECK_EQ(count, RECORD);
                CHECK(!memcmp(record, record + 1, RECORD - 1));
            }
        });
    for (int i = 0; i < READERS; i++) EXITS(readers[i], 0);
    CHECK_EQ(*taken, (1 << 2 * READERS) - 1);
}

CASE(read_that_ends_early_leaves_the_offset_there_and_free) {
    int fd = OK(open("f", O_RDWR | O_CREAT, 0644));
    OK(ftruncate(fd, 3 * 512 * 1024 + PAGE));
    on_cpu(1);
    for (long good = 512 * 1024; good <= 512 * 1024 + PAGE; good += PAGE) {
        char *buffer = private_memory(RECORD);
        OK(mprotect(buffer + good, PAGE, PROT_NONE));
        long before = lseek(fd, 0, SEEK_CUR);
        CHECK_EQ(read(fd, buffer, RECORD), good);
        EXITS(CHILD(2, CHECK_EQ(lseek(fd, 0, SEEK_CUR), before + good)), 0);
    }
    CHECK_EQ(read(fd, private_memory(RECORD), RECORD), 512 * 1024);
    CHECK_EQ(lseek(fd, 0, SEEK_CUR), 3 * 512 * 1024 + PAGE);
}

static int replaced, source;
static atomic_int over, rounds;

static void *use_the_log(void *cpu) {
    char path[40], line[] = "0\n";
    sprintf(path, "/proc/self/fd/%d", replaced);
    for (on_cpu((long)cpu); !over; rounds++) {
        CHECK_EQ(write(replaced, line, 2), 2);
        OK(fstat(replaced, &(struct stat){0}));
        CHECK_EQ(sendfile(replaced, source, &(off_t){0}, 1), 1);
        OK(stat(path, &(struct stat){0}));
    }
    return NULL;
}

CASE(descriptor_is_never_closed_while_dup2_replaces_it) {
    on_cpu(0);
    replaced = OK(creat("log", 0644)), source = OK(open("log", O_RDONLY));
    OK(write(replaced, "0", 1));
    pthread_t threads[] = {start_thread(use_the_log, 1), start_thread(use_the_log, 2)};
    AWAIT(rounds > 1);
    for (int round = 0; round < 60; round++) {
        int new = OK(open("log", O_WRONLY));
        OK(dup2(new, replaced));
        OK(close(new));
        sleep_ms(1);
    }
    over = 1;
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

static void *await_input(void *cpu) {
    struct pollfd wanted = {replaced, POLLIN};
    on_cpu((long)cpu), rounds++;
    CHECK_EQ(poll(&wanted, 1, -1), 1);
    CHECK_EQ(wanted.revents, POLLIN);
    return NULL;
}

CASE(poll_outlasts_a_dup2) {
    int old[2], new[2];
    on_cpu(0);
    OK(pipe(old)), OK(pipe(new)), replaced = old[0];
    pthread_t threads[] = {start_thread(await_input, 0), start_thread(await_input, 1)};
    AWAIT(rounds == 2);
    sleep_ms(100);
    OK(dup2(new[0], replaced));
    OK(write(new[1], "x", 1));
    signal(SIGPIPE, SIG_IGN);
    (void)!write(old[1], "x", 1); /* Linux still waits for the old pipe */
    for (int i = 0; i < COUNT(threads); i++) join_thread(threads[i]);
}

static int file_of_a_byte(const char *name) {
    int fd = OK(creat(name, 0644));
    CHECK_EQ(write(fd, "x", 1), 1);
    return fd;
}

static void *truncate_it(void *go) {
    char path[40];
    sprintf(path, "/proc/self/fd/%d", replaced);
    on_cpu(1);
    CHECK_EQ(write((long)go, "x", 1), 1);
    OK(close(OK(open(path, O_WRONLY | O_TRUNC))));
    return NULL;
}

CASE(open_that_races_a_dup2_truncates_one_file) {
    struct stat a, b;
    int go[2];
    on_cpu(0);
    OK(pipe(go));
    for (int round = 0; round < 60; round++) {
        int new = file_of_a_byte("b");
        replaced = file_of_a_byte("a");
        pthread_t thread = start_thread(truncate_it, go[1]);
        CHECK_EQ(read(go[0], &(char){0}, 1), 1);
        usleep(round * round * 3);
        OK(dup2(new, replaced));
        join_thread(thread);
        OK(stat("a", &a)), OK(stat("b", &b));
        CHECK_EQ(a.st_size + b.st_size, 1);
        OK(close(new)), OK(close(replaced));
    }
}

enum letting_go { UNMAP, MAP_OVER, REMAP_OVER, EXIT, EXEC, FAR_EXIT };

static void *map_and_lock(void *cpu) {
    on_cpu((long)cpu);
    int fd = OK(open("f", O_RDWR));
    OK(flock(fd, LOCK_EX));
    char *map = mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0);
    CHECK(map != MAP_FAILED);
    OK(close(fd));
    return map;
}

static void file_is_closed(int notify) {
    struct inotify_event event;
    CHECK_EQ(read(notify, &event, sizeof event), sizeof event);
    OK(flock(OK(open("f", O_RDONLY)), LOCK_EX | LOCK_NB));
}

HELPER(closed) {
    file_is_closed(atoi(getenv("NOTIFY")));
    return 0;
}

static void let_go(enum letting_go how) {
    on_cpu(0);
    int fd = OK(creat("f", 0644)), notify = OK(inotify_init1(IN_NONBLOCK));
    OK(write(fd, "x", 1)), OK(close(fd));
    OK(inotify_add_watch(notify, "f", IN_CLOSE_WRITE));
    EXITS(CHILD(1, {
        char number[12], *map = how == FAR_EXIT ? (char *)join_thread(start_thread(map_and_lock, 2)) : map_and_lock((void *)1);
        sprintf(number, "%d", notify), setenv("NOTIFY", number, 1);
        if (how == UNMAP) OK(munmap(map, PAGE));
        if (how == MAP_OVER) CHECK(mmap(map, PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == map);
        if (how == REMAP_OVER) CHECK(mremap(private_memory(PAGE), PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map) == map);
        if (how == EXEC) exec_helper("closed");
        if (how < EXIT) file_is_closed(notify);
    }), 0);
    if (how == EXIT || how == FAR_EXIT) file_is_closed(notify);
}

CASE(mapped_file_is_closed_when_munmap_returns) { let_go(UNMAP); }
CASE(mapped_file_is_closed_when_mmap_has_replaced_it) { let_go(MAP_OVER); }
CASE(mapped_file_is_closed_when_mremap_has_replaced_it) { let_go(REMAP_OVER); }
CASE(mapped_file_is_closed_when_wait_returns) { let_go(EXIT); }
CASE(mapped_file_is_closed_when_exec_returns) { let_go(EXEC); }
CASE(mapped_file_of_a_far_thread_is_closed_when_wait_returns) { let_go(FAR_EXIT); }

static int watch_for_close(void) {
    on_cpu(0);
    int notify = OK(inotify_init1(IN_NONBLOCK));
    OK(close(OK(creat("f", 0644))));
    OK(inotify_add_watch(notify, "f", IN_CLOSE_WRITE));
    return notify;
}

static void *await_lock(void *notify) {
    on_cpu(1);
    replaced = OK(open("f", O_RDWR));
    on_cpu(0), rounds++;
    if (flock(replaced, LOCK_EX) == 0) file_is_closed((long)notify); /* or else the close came first */
    return NULL;
}

CASE(file_of_a_blocked_call_is_closed_when_that_returns) {
    int notify = watch_for_close(), holder = OK(open("f", O_RDONLY));
    OK(flock(holder, LOCK_EX));
    pthread_t thread = start_thread(await_lock, notify);
    AWAIT(rounds == 1);
    sleep_ms(200);
    OK(close(replaced));
    OK(flock(holder, LOCK_UN));
    join_thread(thread);
}

enum discarding { BY_READ, FOR_NO_ROOM, FOR_NO_DESCRIPTOR };

static void discard_unread(enum discarding how) {
    int notify = watch_for_close(), ends[2];
    union { struct cmsghdr head; char room[CMSG_SPACE(sizeof(int))]; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    char byte = 0;
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    struct rlimit limit;
    OK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)), OK(getrlimit(RLIMIT_NOFILE, &limit));
    EXITS(CHILD(1, {
        int fd = OK(open("f", O_RDWR));
        OK(flock(fd, LOCK_EX));
        memcpy(CMSG_DATA(&control.head), &fd, sizeof fd);
        OK(sendmsg(ends[1], &message, 0));
    }), 0);
    if (how == FOR_NO_ROOM) message.msg_controllen = 0;
    if (how == FOR_NO_DESCRIPTOR) OK(setrlimit(RLIMIT_NOFILE, &(struct rlimit){1, limit.rlim_max}));
    CHECK_EQ(how == BY_READ ? read(ends[0], &byte, 1) : recvmsg(ends[0], &message, 0), 1);
    OK(setrlimit(RLIMIT_NOFILE, &limit));
    file_is_closed(notify);
}

CASE(passed_file_is_closed_when_read_has_discarded_it) { discard_unread(BY_READ); }
CASE(passed_file_is_closed_when_recvmsg_had_no_room_for_it) { discard_unread(FOR_NO_ROOM); }
CASE(passed_file_is_closed_when_recvmsg_had_no_descriptor_for_it) { discard_unread(FOR_NO_DESCRIPTOR); }

/* Linux tells of no write to a memory file. */
CHIP_CASE(watch_on_a_memory_file_outlasts_a_move) {
    char path[40];
    struct inotify_event event;
    on_cpu(0);
    int fd = OK(memfd_create("", 0)), notify = OK(inotify_init1(IN_NONBLOCK));
    sprintf(path, "/proc/self/fd/%d", fd);
    OK(inotify_add_watch(notify, path, IN_MODIFY));
    for (int cpu = 0; cpu < 3; cpu++) {
        on_cpu(cpu);
        OK(write(fd, "x", 1));
        CHECK_EQ(read(notify, &event, sizeof event), sizeof event);
        CHECK_EQ(event.mask, IN_MODIFY);
    }
}

static void link_says(const char *link, const char *name) {
    char got[PATH_MAX] = "", want[PATH_MAX + 40];
    CHECK(getcwd(want, PATH_MAX));
    strcat(strcat(want, "/"), name);
    OK(readlink(link, got, sizeof got - 1));
    CHECK_STR(got, want);
}

/* The file is called "a" at first. */
static void link_follows(const char *link) {
    link_says(link, "a");
    EXITS(CHILD(1, OK(rename("a", "b")); OK(creat("a", 0644))), 0);
    link_says(link, "b");
    EXITS(CHILD(2, OK(mkdir("d", 0755)); OK(rename("b", "d/c"))), 0);
    link_says(link, "d/c");
    OK(renameat2(AT_FDCWD, "a", AT_FDCWD, "d/c", RENAME_EXCHANGE));
    link_says(link, "a");
    OK(rename("a", "e"));
    EXITS(CHILD(1, OK(rename("d/c", "e"))), 0);
    link_says(link, "e (deleted)");
}

CASE(link_to_an_open_file_follows_its_name) {
    char link[40];
    on_cpu(0);
    sprintf(link, "/proc/self/fd/%d", OK(creat("a", 0644)));
    link_follows(link);
}

CASE(file_that_is_being_renamed_is_not_deleted) {
    char link[40];
    on_cpu(0);
    sprintf(link, "/proc/self/fd/%d", OK(creat("a", 0644)));
    pid_t renamer = CHILD(1, for (int i = 0; i < 30; i++) OK(rename("a", "b")), OK(rename("b", "a")));
    siginfo_t ended = {0};
    for (on_cpu(2); !ended.si_pid; OK(waitid(P_PID, renamer, &ended, WEXITED | WNOHANG | WNOWAIT))) {
        char got[PATH_MAX] = "";
        OK(readlink(link, got, sizeof got - 1));
        CHECK(!strstr(got, "(deleted)"));
    }
    EXITS(renamer, 0);
}

HELPER(renamed) {
    find_cpus();
    link_follows("/proc/self/exe");
    return 0;
}

/* An emulator answers for /proc/self/exe itself. */
CHIP_CASE(link_to_a_program_follows_its_name) {
    int from = OK(open(self, O_RDONLY)), to = OK(creat("a", 0755));
    while (OK(sendfile(to, from, NULL, 1 << 20))) continue;
    OK(close(to));
    EXITS(CHILD(0, OK(execl("a", "a", "renamed", NULL))), 0);
}

CASE(link_to_a_fifo_follows_its_name) {
    char link[40];
    on_cpu(0);
    OK(mkfifo("a", 0600));
    sprintf(link, "/proc/self/fd/%d", OK(open("a", O_RDWR)));
    link_follows(link);
}

HELPER(again) { return execl("/proc/self/exe", "a", "renamed", NULL); }

CHIP_CASE(link_to_a_program_that_was_started_through_it_follows_its_name) {
    int from = OK(open(self, O_RDONLY)), to = OK(creat("a", 0755));
    while (OK(sendfile(to, from, NULL, 1 << 20))) continue;
    OK(close(to));
    EXITS(CHILD(0, OK(execl("a", "a", "again", NULL))), 0);
}

CASE(links_to_a_file_with_several_names_follow_each_its_own) {
    char first[40], second[40], third[40], name[2] = "h";
    on_cpu(0);
    sprintf(first, "/proc/self/fd/%d", OK(creat("a", 0644)));
    OK(rename("a", "b")), OK(link("b", "c")), OK(link("b", "d"));
    on_cpu(1);
    sprintf(second, "/proc/self/fd/%d", OK(open("c", O_RDONLY)));
    sprintf(third, "/proc/self/fd/%d", OK(open("d", O_RDONLY)));
    EXITS(CHILD(2, OK(rename("c", "e")); OK(unlink("d"))), 0);
    link_says(first, "b"), link_says(second, "e"), link_says(third, "d (deleted)");
    EXITS(CHILD(2, OK(rename("b", "f")); OK(rename("e", "g")); OK(rename("f", "h"))), 0);
    link_says(first, "h"), link_says(second, "g");
    OK(creat("other", 0644)), OK(rename("other", "g"));
    link_says(first, "h"), link_says(second, "g (deleted)");
    for (; *name < 'z'; ++*name) OK(rename(name, (char[]){*name + 1, 0}));
    link_says(first, "z");
}

static void descriptor_says(int fd, const char *name) {
    char link[40];
    sprintf(link, "/proc/self/fd/%d", fd);
    link_says(link, name);
}

CASE(link_is_not_misled_by_an_old_name_that_is_given_again) {
    on_cpu(0);
    int first = OK(creat("a", 0644));
    EXITS(CHILD(1, OK(rename("a", "b")); OK(link("b", "a"))), 0);
    on_cpu(2);
    int second = OK(open("a", O_RDONLY));
    descriptor_says(first, "b"), descriptor_says(second, "a");
    OK(unlink("a")), OK(link("b", "a"));
    descriptor_says(second, "a (deleted)"), descriptor_says(OK(open("a", O_RDONLY)), "a");
}

CASE(link_outlasts_the_directories_of_its_file) {
    int fd = OK(creat("a", 0644));
    EXITS(CHILD(1, OK(mkdir("d", 0755)); OK(mkdir("d/e", 0755)); OK(rename("a", "d/e/b")); OK(unlink("d/e/b"))), 0);
    OK(rmdir("d/e")), OK(rename("d", "f")), OK(rmdir("f"));
    descriptor_says(fd, "f/e/b (deleted)");
}

CASE(links_follow_hundreds_of_changes_to_the_names_of_one_file) {
    enum { NAMES = 40, OPENS = 200 };
    int exists[NAMES] = {0}, count = 0;
    struct { int fd, name, removed; } opens[OPENS];
    char from[32], to[32];
    OK(close(OK(creat("file", 0644))));
    srand(1);
    for (int step = 0; step < 600; step++) {
        if (step % 50 == 0) on_cpu(step / 50);
        int a = rand() % NAMES, b = rand() % NAMES, removing = exists[b];
        sprintf(from, "%d", a), sprintf(to, "%d", b);
        if (!exists[a]) {
            OK(link("file", from)), exists[a] = 1;
            if (count < OPENS) opens[count].fd = OK(open(from, O_RDONLY)), opens[count].name = a, opens[count++].removed = 0;
            continue;
        }
        OK(removing ? unlink(from) : rename(from, to));
        exists[b] = 1, exists[a] = 0;
        for (int i = 0; i < count; i++)
            if (opens[i].name == a && !opens[i].removed) opens[i].removed = removing, opens[i].name = removing ? a : b;
    }
    for (int i = 0; i < count; i++) {
        sprintf(to, "%d%s", opens[i].name, opens[i].removed ? " (deleted)" : "");
        descriptor_says(opens[i].fd, to);
    }
}

CASE(link_to_a_renamed_file_outlasts_many_other_names) {
    char renamed[40], removed[40];
    sprintf(renamed, "/proc/self/fd/%d", OK(creat("first", 0644)));
    OK(link("first", "gone")), OK(rename("first", "second"));
    sprintf(removed, "/proc/self/fd/%d", OK(open("gone", O_RDONLY)));
    OK(unlink("gone"));
    for (char name[2] = "a"; *name <= 'z'; ++*name) OK(link("second", name)), OK(unlink(name));
    link_says(renamed, "second"), link_says(removed, "gone (deleted)");
}

CASE(link_to_a_file_that_was_renamed_and_removed_outlasts_many_other_names) {
    char path[40];
    sprintf(path, "/proc/self/fd/%d", OK(creat("first", 0644)));
    OK(link("first", "other")), OK(rename("first", "second")), OK(unlink("second"));
    for (char name[2] = "a"; *name <= 'z'; ++*name) OK(link("other", name)), OK(unlink(name));
    link_says(path, "second (deleted)");
}

static void maps_say(const char *name) {
    static char text[1 << 16], line[PATH_MAX + 40];
    int fd = OK(open("/proc/self/maps", O_RDONLY));
    char *end = text;
    for (long got; (got = OK(read(fd, end, text + sizeof text - 1 - end)));) end += got;
    *end = 0;
    sprintf(line, " %s/%s\n", getcwd(NULL, 0), name);
    if (!strstr(text, line)) FAIL("no mapping is called %s", name);
}

CASE(maps_follow_the_name_of_a_file) {
    on_cpu(0);
    int fd = OK(open("a", O_RDWR | O_CREAT, 0644));
    OK(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, fd, 0)), OK(close(fd));
    maps_say("a");
    EXITS(CHILD(1, OK(mkdir("d", 0755)); OK(rename("a", "d/b"))), 0);
    maps_say("d/b");
    on_cpu(2);
    OK(rename("d", "e"));
    maps_say("e/b");
    OK(unlink("e/b"));
    maps_say("e/b (deleted)");
}
