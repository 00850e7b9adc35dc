/* Children of one parent, which may run anywhere, keep checking the pages that they inherited. Now and then each
 * writes to one of them, and no other must see that. */
#include "../../../guest/base.h"

enum { CHILDREN = 12, PAGES = 8, WORDS = PAGE / sizeof(long), USED = 40, ROUNDS = 160 };

static volatile long pages[PAGES][WORDS] __attribute__((aligned(PAGE)));

static void live(long me) {
    long added[PAGES] = {0};
    on_any_cpu();
    for (int round = 1; round <= ROUNDS; round++) {
        sleep_ms(10);
        if (round % 25 == me) {
            int page = (round + me) % PAGES;
            pages[page][0] += me + 1, added[page] += me + 1;
        }
        for (int page = 0; page < PAGES; page++)
            for (int n = 0; n < USED; n++) CHECK_EQ(pages[page][n], page % 2 * 1000 + n + (n == 0 ? added[page] : 0));
    }
}

int main(void) {
    pid_t children[CHILDREN];
    find_cpus();
    for (int page = 0; page < PAGES; page++)
        for (int n = 0; n < USED; n++) pages[page][n] = page % 2 * 1000 + n;
    for (int n = 0; n < CHILDREN; n++) children[n] = CHILD(n % cpus, live(n));
    for (int n = 0; n < CHILDREN; n++) CHECK_EQ(wait_status(children[n]), 0);
    puts("ok");
}
