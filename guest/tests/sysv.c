/* System V message queues, semaphores and shared memory, with their users on different CPUs.
 * Other programs may have objects on the reference, so a case looks only at its own, and removes them. */
#include "check.h"

#include <sys/msg.h>
#include <sys/sem.h>
#include <sys/shm.h>

struct message { long type; char text[8192]; };
static struct message in;
static int id;

static key_t own_key(int n) { return 0x52000000 + (getpid() << 4) + n; }
static void ignore(int signal) { (void)signal; }

static int post(int queue, long type, const char *text, int flags) {
    static __thread struct message m;
    m.type = type;
    return msgsnd(queue, &m, strlen(strcpy(m.text, text)) + 1, flags);
}

static const char *take(int queue, long type, int flags) {
    OK(msgrcv(queue, &in, sizeof in.text, type, flags));
    return in.text;
}

static int change(int set, int number, int amount, int flags) { return semop(set, &(struct sembuf){number, amount, flags}, 1); }
static int value(int set, int number) { return OK(semctl(set, number, GETVAL)); }

static struct shmid_ds segment_status(int segment) {
    struct shmid_ds ds;
    OK(shmctl(segment, IPC_STAT, &ds));
    return ds;
}

static long attachments(int segment) { return segment_status(segment).shm_nattch; }

/* listed gives a column, counted from 0, of an object's line in /proc/sysvipc, or -1. */
static long listed(const char *path, int object, int column) {
    FILE *file = fopen(path, "r");
    char line[512];
    long found = -1;
    CHECK(file && fgets(line, sizeof line, file) && strstr(line, "perms"));
    while (fgets(line, sizeof line, file)) {
        long fields[16];
        char *at = line;
        for (int i = 0; i < COUNT(fields); i++) fields[i] = strtol(at, &at, 10);
        if (fields[1] == object) found = fields[column];
    }
    fclose(file);
    return found;
}

/* ---- Keys and identifiers ---- */

CASE(a_key_names_one_object_everywhere) {
    key_t key = own_key(0);
    CHECK_ERR(semget(key, 1, 0), ENOENT);
    CHECK_ERR(semget(key, 0, IPC_CREAT), EINVAL);
    int set = OK(semget(key, 3, IPC_CREAT | 0600));
    CHECK_ERR(msgget(key, 0), ENOENT);
    EXITS(CHILD(1, {
        CHECK_EQ(semget(key, 0, 0), set);
        CHECK_EQ(semget(key, 3, IPC_CREAT), set);
        CHECK_ERR(semget(key, 4, 0), EINVAL);
        CHECK_ERR(semget(key, 3, IPC_CREAT | IPC_EXCL), EEXIST);
        OK(semctl(set, 0, IPC_RMID));
    }), 0);
    CHECK_ERR(semget(key, 1, 0), ENOENT);
    int next = OK(semget(key, 1, IPC_CREAT | IPC_EXCL | 0600));
    CHECK(next != set);
    CHECK_ERR(semctl(set, 0, GETVAL), EINVAL);
    OK(semctl(next, 0, IPC_RMID));
}

CASE(exclusive_creation_is_a_lock) {
    key_t key = own_key(0);
    atomic_int *holders = shared_memory(PAGE);
    pid_t children[4];
    for (int i = 0; i < COUNT(children); i++)
        children[i] = CHILD(i, for (int won = 0; won < 10;) {
            int queue = msgget(key, IPC_CREAT | IPC_EXCL | 0600);
            if (queue < 0) {
                CHECK_EQ(errno, EEXIST);
                sleep_ms(1);
                continue;
            }
            CHECK_EQ(++*holders, 1);
            CHECK_EQ(msgget(key, 0), queue);
            atomic_fetch_sub(holders, 1);
            won++;
            OK(msgctl(queue, IPC_RMID, NULL));
        });
    for (int i = 0; i < COUNT(children); i++) EXITS(children[i], 0);
}

/* Linux's limit is the whole machine's, so one CPU can make them all. */
CHIP_CASE(one_cpu_can_reach_the_limit) {
    static int segments[4096];
    for (int i = 0; i < COUNT(segments); i++) segments[i] = OK(shmget(IPC_PRIVATE, 1, 0600));
    CHECK_ERR(shmget(IPC_PRIVATE, 1, 0600), ENOSPC);
    CHECK_ERR(shmget(own_key(0), 1, IPC_CREAT | 0600), ENOSPC);
    for (int i = 0; i < COUNT(segments); i++) OK(shmctl(segments[i], IPC_RMID, NULL));
}

CASE(objects_can_be_listed) {
    int queue = OK(msgget(own_key(0), IPC_CREAT | 0640));
    OK(post(queue, 1, "four", 0));
    on_cpu(1);
    int set = OK(semget(IPC_PRIVATE, 7, 0600)), segment = OK(shmget(IPC_PRIVATE, 5000, 0600));
    *(char *)OK(shmat(segment, NULL, 0)) = 1;
    on_cpu(2);
    struct msginfo queues;
    struct msqid_ds ds;
    int seen = 0, highest = OK(msgctl(0, MSG_INFO, (void *)&queues));
    for (int index = 0; index <= highest; index++)
        seen += msgctl(index, MSG_STAT, &ds) == queue && ds.msg_perm.__key == own_key(0) && ds.msg_cbytes == 5;
    CHECK(seen == 1 && queues.msgpool >= 1 && queues.msgmap >= 1 && queues.msgtql >= 5);
    struct seminfo sets;
    struct shm_info segments;
    OK(semctl(0, 0, SEM_INFO, &sets));
    OK(shmctl(0, SHM_INFO, (void *)&segments));
    CHECK(sets.semaem >= 7 && sets.semvmx == 32767 && segments.shm_tot >= 2 && segments.shm_rss >= 1);
    CHECK_EQ(listed("/proc/sysvipc/msg", queue, 2), 640);
    CHECK_EQ(listed("/proc/sysvipc/sem", set, 3), 7);
    CHECK_EQ(listed("/proc/sysvipc/shm", segment, 6), 1);
    CHECK_EQ(listed("/proc/sysvipc/shm", segment, 14), PAGE);
    int most;
    FILE *limit = fopen("/proc/sys/kernel/msgmax", "r");
    CHECK(limit && fscanf(limit, "%d", &most) == 1 && most == queues.msgmax);
    OK(msgctl(queue, IPC_RMID, NULL) | semctl(set, 0, IPC_RMID) | shmctl(segment, IPC_RMID, NULL));
    CHECK_EQ(listed("/proc/sysvipc/msg", queue, 1), -1);
}

/* ---- Message queues ---- */

CASE(messages_are_chosen_by_type) {
    int queue = OK(msgget(IPC_PRIVATE, 0600));
    pid_t sender = CHILD(1, OK(post(queue, 5, "a", 0) | post(queue, 3, "b", 0) | post(queue, 2, "c", 0) | post(queue, 2, "d", 0) | post(queue, 9, "long", 0)));
    EXITS(sender, 0);
    on_cpu(2);
    struct msqid_ds ds;
    OK(msgctl(queue, IPC_STAT, &ds));
    CHECK(ds.msg_qnum == 5 && ds.msg_cbytes == 13 && ds.msg_lspid == sender && ds.msg_stime && !ds.msg_rtime);
    CHECK_ERR(post(queue, 0, "", 0), EINVAL);
    CHECK_ERR(msgrcv(queue, &in, 9, -1, IPC_NOWAIT), ENOMSG);
    CHECK_STR(take(queue, -4, 0), "c");
    CHECK_STR(take(queue, 5, MSG_EXCEPT), "b");
    CHECK_ERR(msgrcv(queue, &in, 2, 9, 0), E2BIG);
    CHECK_EQ(msgrcv(queue, &in, 2, 9, MSG_NOERROR), 2);
    CHECK_STR(take(queue, 0, 0), "a");
    CHECK_STR(take(queue, LONG_MIN, 0), "d");
    OK(msgctl(queue, IPC_RMID, NULL));
}

/* This is what fakeroot counts on: its programs tell a daemon of each chmod, and wait for no answer. */
CASE(messages_of_successive_processes_stay_in_order) {
    int queue = OK(msgget(IPC_PRIVATE, 0600));
    pid_t daemon = CHILD(1, for (int i = 1; i <= 24; i++) {
        if (i % 6 == 1) sleep_ms(20);
        take(queue, 0, 0);
        CHECK_EQ(in.type, i);
    });
    for (int i = 1; i <= 24; i++) EXITS(CHILD(i, OK(post(queue, i, "chmod", 0))), 0);
    EXITS(daemon, 0);
    OK(msgctl(queue, IPC_RMID, NULL));
}

CASE(a_full_queue_holds_its_sender_up) {
    int queue = OK(msgget(IPC_PRIVATE, 0600));
    struct msqid_ds ds;
    OK(msgctl(queue, IPC_STAT, &ds));
    ds.msg_qbytes = 4;
    OK(msgctl(queue, IPC_SET, &ds));
    OK(post(queue, 1, "one", 0));
    CHECK_ERR(post(queue, 1, "two", IPC_NOWAIT), EAGAIN);
    pid_t sender = CHILD(1, OK(post(queue, 1, "two", 0)); OK(post(queue, 1, "too long", 0)));
    sleep_ms(10);
    CHECK_STR(take(queue, 0, 0), "one");
    CHECK_STR(take(queue, 0, 0), "two");
    sleep_ms(10);
    ds.msg_qbytes = 100;
    OK(msgctl(queue, IPC_SET, &ds));
    EXITS(sender, 0);
    OK(msgctl(queue, IPC_RMID, NULL));
}

CASE(waits_end_at_a_signal_or_a_removal) {
    int queue = OK(msgget(IPC_PRIVATE, 0600)), set = OK(semget(IPC_PRIVATE, 1, 0600)), status;
    OK(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL));
    pid_t child = CHILD(1, CHECK_ERR(msgrcv(queue, &in, 9, 0, 0), EINTR); CHECK_ERR(change(set, 0, -1, 0), EINTR));
    AWAIT(OK(waitpid(child, &status, WNOHANG)) || kill(child, SIGUSR1));
    CHECK(status == 0 && semctl(set, 0, GETNCNT) == 0);
    pid_t receiver = CHILD(1, CHECK(msgrcv(queue, &in, 9, 0, 0) == -1 && (errno == EIDRM || errno == EINVAL)));
    child = CHILD(2, CHECK_ERR(change(set, 0, -1, 0), EIDRM));
    AWAIT(semctl(set, 0, GETNCNT) == 1);
    OK(semctl(set, 0, IPC_RMID) | msgctl(queue, IPC_RMID, NULL));
    EXITS(child, 0);
    EXITS(receiver, 0);
}

/* ---- Semaphores ---- */

CASE(operations_take_effect_together_or_not_at_all) {
    int set = OK(semget(IPC_PRIVATE, 2, 0600));
    on_cpu(1);
    unsigned short values[] = {1, 32767};
    OK(semctl(set, 0, SETALL, values));
    CHECK_ERR(semop(set, (struct sembuf[]){{0, -1, 0}, {0, -1, IPC_NOWAIT}}, 2), EAGAIN);
    CHECK_ERR(semop(set, (struct sembuf[]){{0, -1, 0}, {1, 1, 0}}, 2), ERANGE);
    CHECK_ERR(semop(set, (struct sembuf[]){{0, -1, 0}, {2, 1, 0}}, 2), EFBIG);
    CHECK_ERR(semtimedop(set, (struct sembuf[]){{1, -1, 0}, {0, 0, 0}}, 2, &(struct timespec){0, 2000000}), EAGAIN);
    OK(semop(set, (struct sembuf[]){{0, -1, 0}, {0, 0, 0}, {1, -7, 0}}, 3));
    OK(semctl(set, 0, GETALL, values));
    CHECK(values[0] == 0 && values[1] == 32760 && semctl(set, 1, GETPID) == getpid());
    CHECK_ERR(semctl(set, 0, SETVAL, 32768), ERANGE);
    OK(semctl(set, 0, IPC_RMID));
}

CASE(a_wait_for_zero_sees_the_shortest_zero) {
    int set = OK(semget(IPC_PRIVATE, 1, 0600));
    OK(semctl(set, 0, SETVAL, 1));
    pid_t raiser = CHILD(1, OK(semop(set, (struct sembuf[]){{0, 0, 0}, {0, 1, 0}}, 2)));
    AWAIT(semctl(set, 0, GETZCNT) == 1);
    pid_t watcher = CHILD(2, OK(change(set, 0, 0, 0)));
    AWAIT(semctl(set, 0, GETZCNT) == 2);
    OK(change(set, 0, -1, 0));
    CHECK_EQ(value(set, 0), 1);
    EXITS(raiser, 0);
    EXITS(watcher, 0);
    OK(semctl(set, 0, IPC_RMID));
}

static void *borrow_elsewhere(void *cpu) {
    on_cpu((long)cpu);
    OK(change(id, 0, -2, SEM_UNDO));
    return NULL;
}

CASE(the_end_of_a_process_undoes_what_its_threads_did) {
    id = OK(semget(IPC_PRIVATE, 3, 0600));
    OK(semctl(id, 0, SETALL, (unsigned short[]){5, 5, 0}));
    pid_t child = CHILD(1, {
        join_thread(start_thread(borrow_elsewhere, 2));
        EXITS(CHILD(3, ), 0);
        CHECK_EQ(value(id, 0), 3);
        OK(change(id, 1, -1, SEM_UNDO));
        on_cpu(4);
        OK(change(id, 2, 3, SEM_UNDO));
        pause();
    });
    OK(change(id, 2, -2, 0));
    OK(semctl(id, 1, SETVAL, 9));
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
    CHECK(value(id, 0) == 5 && value(id, 1) == 9 && value(id, 2) == 0 && semctl(id, 0, GETPID) == child);
    OK(semctl(id, 0, IPC_RMID));
}

HELPER(expect_after_exec) {
    CHECK_EQ(value(atoi(argv[1]), 0), 1);
    CHECK_EQ(attachments(atoi(argv[2])), 0);
    return 0;
}

CASE(exec_keeps_adjustments_and_detaches_segments) {
    int set = OK(semget(IPC_PRIVATE, 1, 0600)), segment = OK(shmget(IPC_PRIVATE, 1, 0600));
    char names[2][16];
    sprintf(names[0], "%d", set), sprintf(names[1], "%d", segment);
    EXITS(CHILD(1, {
        OK(change(set, 0, 1, SEM_UNDO));
        OK(shmat(segment, NULL, 0));
        exec_helper("expect_after_exec", names[0], names[1]);
    }), 0);
    CHECK_EQ(value(set, 0), 0);
    OK(semctl(set, 0, IPC_RMID) | shmctl(segment, IPC_RMID, NULL));
}

/* ---- Shared memory ---- */

CASE(a_semaphore_guards_a_segment) {
    int set = OK(semget(IPC_PRIVATE, 1, 0600)), segment = OK(shmget(IPC_PRIVATE, 3 * PAGE, 0600));
    pid_t children[4];
    for (int i = 0; i < COUNT(children); i++)
        children[i] = CHILD(i, {
            volatile long *total = OK(shmat(segment, NULL, 0)) + 2 * PAGE;
            for (int round = 0; round < 25; round++) {
                OK(change(set, 0, -1, SEM_UNDO));
                ++*total;
                if (round < 24) OK(change(set, 0, 1, SEM_UNDO)); /* the exit makes the last */
            }
        });
    OK(change(set, 0, 1, 0));
    for (int i = 0; i < COUNT(children); i++) EXITS(children[i], 0);
    CHECK_EQ(*(long *)(OK(shmat(segment, NULL, SHM_RDONLY)) + 2 * PAGE), 100);
    OK(semctl(set, 0, IPC_RMID) | shmctl(segment, IPC_RMID, NULL));
}

CASE(attachments_are_counted) {
    int segment = OK(shmget(IPC_PRIVATE, 3 * PAGE, 0600));
    on_cpu(1);
    char *at = OK(shmat(segment, NULL, 0));
    on_cpu(2);
    struct shmid_ds ds = segment_status(segment);
    CHECK(ds.shm_nattch == 1 && ds.shm_atime && !ds.shm_dtime && ds.shm_lpid == getpid() && ds.shm_segsz == 3 * PAGE);
    pid_t child = CHILD(3, CHECK_EQ(attachments(segment), 2));
    EXITS(child, 0);
    ds = segment_status(segment);
    CHECK(ds.shm_nattch == 1 && ds.shm_dtime && ds.shm_lpid == child);
    OK(munmap(at + PAGE, PAGE));
    CHECK_EQ(attachments(segment), 2);
    CHECK_ERR(shmdt(at + 2 * PAGE), EINVAL);
    OK(shmdt(at));
    CHECK_EQ(attachments(segment), 0);
    CHECK_ERR(shmdt(at), EINVAL);
    OK(shmctl(segment, IPC_RMID, NULL));
}

/* The news of each exit races to the segment's home with the parent's question. */
CASE(a_child_that_has_been_reaped_is_not_attached) {
    int segment = OK(shmget(IPC_PRIVATE, 1, 0600));
    OK(shmat(segment, NULL, 0));
    OK(shmctl(segment, IPC_RMID, NULL));
    on_cpu(1);
    for (int i = 0; i < 100; i++) {
        EXITS(CHILD(2, ), 0);
        CHECK_EQ(attachments(segment), 1);
    }
}

static void *attach_in_own_memory(void *cpu) {
    on_cpu((long)cpu);
    return OK(shmat(id, private_memory(PAGE), SHM_REMAP));
}

/* On a chip, what a thread maps away from its process is homed where the thread is. */
CASE(a_reaped_child_is_not_attached_through_a_far_thread) {
    id = OK(shmget(IPC_PRIVATE, 1, 0600));
    OK(shmat(id, NULL, 0));
    OK(shmctl(id, IPC_RMID, NULL));
    on_cpu(0);
    for (int i = 0; i < 40; i++) {
        EXITS(CHILD(1, join_thread(start_thread(attach_in_own_memory, 2))), 0);
        CHECK_EQ(attachments(id), 1);
    }
}

CASE(an_attachment_counts_while_others_come_and_go) {
    int segment = OK(shmget(IPC_PRIVATE, 1, 0600)), set = OK(semget(IPC_PRIVATE, 1, 0600));
    pid_t mover = CHILD(1, {
        OK(shmat(segment, NULL, 0));
        OK(change(set, 0, 1, 0));
        for (int i = 0;; i++) {
            on_cpu(i);
            EXITS(CHILD(i + 1, ), 0);
        }
    });
    OK(change(set, 0, -1, 0));
    OK(shmctl(segment, IPC_RMID, NULL));
    for (int i = 0; i < 60; i++) CHECK(attachments(segment) >= 1);
    OK(kill(mover, SIGKILL) | semctl(set, 0, IPC_RMID));
    DIES(mover, SIGKILL);
}

CASE(a_removed_segment_lasts_until_its_last_detach) {
    int segment = OK(shmget(own_key(0), PAGE, IPC_CREAT | 0600));
    on_cpu(1);
    char *at = OK(shmat(segment, NULL, 0));
    OK(shmctl(segment, IPC_RMID, NULL));
    CHECK_ERR(shmget(own_key(0), PAGE, 0), ENOENT);
    struct shmid_ds ds = segment_status(segment);
    CHECK(ds.shm_perm.mode == (SHM_DEST | 0600) && ds.shm_perm.__key == IPC_PRIVATE);
    EXITS(CHILD(2, *(char *)OK(shmat(segment, NULL, 0)) = 7), 0);
    CHECK_EQ(*at, 7);
    OK(shmdt(at));
    CHECK_ERR(shmat(segment, NULL, 0), EINVAL);
    CHECK_ERR(shmctl(segment, IPC_STAT, &ds), EINVAL);
}

CASE(where_and_how_a_segment_is_attached) {
    int segment = OK(shmget(IPC_PRIVATE, PAGE, 0600));
    char *taken = private_memory(PAGE);
    CHECK_ERR(shmat(segment, taken + 1, 0), EINVAL);
    CHECK_ERR(shmat(segment, taken, 0), EINVAL);
    CHECK_ERR(shmat(segment, NULL, SHM_REMAP), EINVAL);
    CHECK_ERR(shmdt(taken), EINVAL);
    CHECK_EQ(attachments(segment), 0);
    CHECK_EQ(shmat(segment, taken + 1, SHM_RND | SHM_REMAP | SHM_RDONLY), taken);
    CHECK_ERR(mprotect(taken, PAGE, PROT_WRITE), EACCES);
    DIES(CHILD(1, *taken = 1), SIGSEGV);
    OK(shmctl(segment, IPC_RMID, NULL));
}

static char clone_stack[1 << 16] __attribute__((aligned(16)));
static int borrow_and_end(void *unused) { return (void)unused, syscall(SYS_semop, id, &(struct sembuf){0, -1, SEM_UNDO}, 1); }

CASE(processes_that_share_an_undo_list_undo_it_after_the_last) {
    id = OK(semget(IPC_PRIVATE, 1, 0600));
    OK(semctl(id, 0, SETVAL, 5));
    EXITS(CHILD(1, {
        EXITS(OK(clone(borrow_and_end, clone_stack + sizeof clone_stack, CLONE_SYSVSEM | SIGCHLD, NULL)), 0);
        on_cpu(2);
        EXITS(OK(clone(borrow_and_end, clone_stack + sizeof clone_stack, CLONE_SYSVSEM | SIGCHLD, NULL)), 0);
        CHECK_EQ(value(id, 0), 3);
    }), 0);
    CHECK_EQ(value(id, 0), 5);
    OK(semctl(id, 0, IPC_RMID));
}

CASE(a_thread_with_an_undo_list_of_its_own_undoes_it) {
    id = OK(semget(IPC_PRIVATE, 1, 0600));
    OK(semctl(id, 0, SETVAL, 5));
    OK(change(id, 0, -2, SEM_UNDO));
    int thread = CLONE_THREAD | CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND;
    pid_t tid = OK(clone(borrow_and_end, clone_stack + sizeof clone_stack, thread, NULL));
    AWAIT(syscall(SYS_tgkill, getpid(), tid, 0) == -1);
    for (int tries = 0; tries < 5000 && value(id, 0) != 3; tries++) sleep_ms(1);
    CHECK_EQ(value(id, 0), 3);
    OK(semctl(id, 0, IPC_RMID));
}

/* Linux counts a shmat twice while it is under way. */
CASE(attachments_that_come_and_go_are_not_added_up) {
    atomic_int *begun = shared_memory(PAGE);
    on_cpu(1);
    id = OK(shmget(IPC_PRIVATE, PAGE, 0600));
    pid_t child = CHILD(1, for (;; *begun = 1) {
        for (int i = 0; i < 8; i++) OK(shmdt(OK(shmat(id, NULL, 0))));
        usleep(500); /* or a simulated chip would do little else */
    });
    on_cpu(0);
    AWAIT(*begun);
    long most = 0;
    for (int look = 0; look < 10; look++) {
        long count = attachments(id);
        most = count > most ? count : most;
    }
    OK(kill(child, SIGKILL));
    DIES(child, SIGKILL);
    OK(shmctl(id, IPC_RMID, NULL));
    if (most > 2) FAIL("one process had %ld attachments", most);
}
