/* streamed SEED: reads a large file in order from afar, while it is changed just ahead of the reader, from its own CPU and from others. */
#include "../../../guest/base.h"

#define PAGES 2100
#define MOST 80 /* pages in one call */
#define WORDS (PAGE / 8)

static unsigned char versions[PAGES];
static long buffer[MOST * WORDS];
static int fd;

/* Each page has a few words that tell it and its version. */
static long word(long at) { return at % 64 || !versions[at / WORDS] ? 0 : at << 8 | versions[at / WORDS]; }

static void put(long page, long pages) {
    for (long i = 0; i < pages; i++) versions[page + i]++;
    memset(buffer, 0, pages * PAGE);
    for (long i = 0; i < pages * WORDS; i += 64) buffer[i] = word(page * WORDS + i);
    CHECK_EQ(pwrite(fd, buffer, pages * PAGE, page * PAGE), pages * PAGE);
}

static long get(long at, long words) {
    long within = words < PAGES * WORDS - at ? words : PAGES * WORDS - at;
    CHECK_EQ(pread(fd, buffer, 8 * words, 8 * at), 8 * within);
    for (long i = -at & 63; i < within; i += 64) CHECK_EQ(buffer[i], word(at + i));
    return within;
}

int main(int argc, char **argv) {
    find_cpus(), srandom(atoi(argv[1]));
    on_cpu(0);
    fd = OK(open("/tmp/large", O_RDWR | O_CREAT, 0600));
    for (long page = 0; page < PAGES; page += 60) put(page, 60);
    for (int cpu = 1; cpu < cpus; cpu++) {
        close(fd), on_cpu(cpu), fd = OK(open("/tmp/large", O_RDWR));
        for (long at = 0, calls = 1; at < PAGES * WORDS; calls++) {
            at += get(at, 1 + random() % (MOST * WORDS >> random() % 3));
            long ahead = (at / WORDS + random() % 200) % PAGES;
            if (calls % 16) continue;
            switch (random() % 5) {
            case 0 ... 1:
                put(ahead, 1);
                break;
            case 2:
                on_cpu(random() % cpus), put(ahead, 1), on_cpu(cpu);
                break;
            case 3:
                OK(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, ahead * PAGE, PAGE)), versions[ahead] = 0;
                break;
            default:
                get(random() % at, WORDS);
            }
        }
    }
    for (long at = 0; at < 400 * WORDS;) at += get(at, MOST * WORDS); /* it goes while stretches are under way */
    OK(unlink("/tmp/large")), close(fd);
    puts("ok");
}
