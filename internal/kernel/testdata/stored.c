/* stored SEED STEPS: changes and reads some files in every way, from any CPU, and compares them with copies in its own memory. */
#include "../../../guest/base.h"

#define FILES 3
#define MOST (40 * PAGE)

static struct { int fd; long size; char *mapped, bytes[MOST]; } files[FILES];
static char got[MOST];

static long below(long end) { return end ? random() % end : 0; }

static void reopen(int i, int flags) {
    char name[] = {'/', 't', 'm', 'p', '/', '0' + i, 0};
    if (files[i].mapped) OK(munmap(files[i].mapped, MOST));
    if (files[i].fd) close(files[i].fd);
    if (flags & O_EXCL) unlink(name), files[i].size = 0, memset(files[i].bytes, 0, MOST);
    files[i].mapped = NULL, files[i].fd = OK(open(name, O_RDWR | flags, 0600));
}

static void step(int i) {
    __auto_type f = &files[i];
    long at = below(MOST), size = below((MOST - at) >> below(4)) + 1, within = at >= f->size ? 0 : size < f->size - at ? size : f->size - at;
    int what = below(i ? 10 : 14), byte = 1 + below(255); /* a file that has been mapped is never read by stretches */
    if (what >= 10 && !f->mapped) f->mapped = OK(mmap(NULL, MOST, PROT_READ | PROT_WRITE, MAP_SHARED, f->fd, 0));
    switch (what) {
    case 0 ... 2:
        CHECK_EQ(pwrite(f->fd, memset(f->bytes + at, byte, size), size, at), size);
        if (at + size > f->size) f->size = at + size;
        break;
    case 3:
        OK(ftruncate(f->fd, f->size = at)), memset(f->bytes + at, 0, MOST - at);
        break;
    case 4:
        OK(fallocate(f->fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, size)), memset(f->bytes + at, 0, size);
        break;
    case 5 ... 6:
        CHECK_EQ(pread(f->fd, got, size, at), within);
        CHECK(!memcmp(got, f->bytes + at, within));
        break;
    case 7:
        if (within) {
            long hole = OK(lseek(f->fd, at, SEEK_HOLE)), data = lseek(f->fd, hole, SEEK_DATA);
            while (hole < (data < 0 ? f->size : data)) CHECK(!f->bytes[hole++]);
        }
        break;
    case 8:
        on_cpu(below(cpus));
        break;
    case 9:
        reopen(i, below(8) ? 0 : O_CREAT | O_EXCL);
        break;
    case 10 ... 11:
        CHECK(!memcmp(f->mapped + at, f->bytes + at, within));
        break;
    default:
        memset(f->mapped + at, byte, within), memset(f->bytes + at, byte, within);
    }
}

int main(int argc, char **argv) {
    find_cpus(), srandom(atoi(argv[1]));
    for (int i = 0; i < FILES; i++) reopen(i, O_CREAT | O_EXCL);
    for (int left = atoi(argv[2]); left; left--) step(below(FILES));
    for (int i = 0; i < FILES; i++) {
        CHECK_EQ(pread(files[i].fd, got, MOST, 0), files[i].size);
        CHECK(!memcmp(got, files[i].bytes, files[i].size));
        if (i == 0) sleep(6); /* for sparse chunks to be compacted */
    }
    OK(unlink("/tmp/0")), OK(unlink("/tmp/1")), OK(unlink("/tmp/2"));
    puts("ok");
}
