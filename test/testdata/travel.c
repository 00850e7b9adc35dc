// Pages that go from core to core, by the road that the argument names. It prints how many moves a chip with no prefetching would make.
#include "../../guest/base.h"
#include <sys/mman.h>
#include <sys/wait.h>

enum { PAGES = 2000, SMALL = 256, HOPS = 20, CHUNK = 16 };

static volatile char *memory;

static void load(int pages) { for (long i = 0; i < pages; i++) memory[i * PAGE]; }
static void store(int pages) { for (long i = 0; i < pages; i++) memory[i * PAGE] = 1; }

static void *reader(void *unused) { return on_cpu(1), load(PAGES), NULL; }
static void *writer(void *unused) { return on_cpu(1), store(PAGES), NULL; }
static void *free_reader(void *unused) { return load(PAGES), NULL; }
static void *sleeper(void *unused) { return on_cpu(2), pause(), NULL; }

static void *free_caller(void *unused) {
    int fd = memfd_create("sink", 0);
    for (long i = 0; i < PAGES; i += CHUNK) pwrite(fd, (char *)memory + i * PAGE, CHUNK * PAGE, 0);
    return NULL;
}

static void *caller(void *unused) { return on_cpu(1), free_caller(NULL); }
static void *idler(void *unused) { return NULL; }

static void in_thread(void *(*work)(void *)) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, NULL), pthread_join(thread, NULL);
}

int main(int argc, char **argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
    int moves = PAGES;
    pthread_t other;
    find_cpus();
    if (strncmp(argv[1], "free-", 5)) on_cpu(0);
    memory = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | (IS("shared") ? MAP_SHARED : MAP_PRIVATE), -1, 0);
    if (IS("free-filled")) {
        in_thread(idler);
        for (int fd = open("/dev/zero", O_RDONLY), i = 0; i < PAGES; i += CHUNK) read(fd, (char *)memory + i * PAGE, CHUNK * PAGE);
    } else {
        store(PAGES);
    }
    if (IS("read")) {
        in_thread(reader);
    } else if (IS("free-read") || IS("free-filled")) {
        in_thread(free_reader);
    } else if (IS("free-call")) {
        in_thread(free_caller);
    } else if (IS("write")) {
        in_thread(writer);
    } else if (IS("call")) {
        in_thread(caller);
    } else if (IS("back")) {
        in_thread(writer), load(PAGES), moves *= 2;
    } else if (IS("upgrade")) {
        in_thread(reader), store(PAGES), moves *= 2;
    } else if (IS("again")) {
        on_cpu(1), load(PAGES), load(PAGES), load(PAGES);
    } else if (IS("fork") || IS("shared")) {
        if (fork() == 0) reader(NULL), _exit(0);
        wait(NULL);
    } else { // hop, or hop-beside, in which its process cannot go whole
        if (IS("hop-beside")) pthread_create(&other, NULL, sleeper, NULL);
        for (int hop = 0; hop < HOPS; hop++) on_cpu(hop % 2 == 0), store(SMALL);
        moves = HOPS * SMALL;
    }
    printf("%d\n", moves);
}
