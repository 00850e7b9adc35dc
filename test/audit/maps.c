// maps SEED STEPS: threads and processes on many kernels take turns with slots of memory, change them in every way, and hold each access against a model.
// Neighbouring slots change meanwhile, and others load from them with no lock. It passes on Linux, where nothing is revoked.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, SLOTS = 4, MOST = 700, RW = PROT_READ | PROT_WRITE, ANONYMOUS = MAP_PRIVATE | MAP_ANONYMOUS };
enum { CAP_DERIVE = 4096, CAP_REVOKE, ALL_RIGHTS = 15 }; // docs/capabilities.md
enum { HOLE, ANON, PRIVATE, SHARED };
struct page { int kind, prot, at, copied, cuts, unforked, wiped, map, lent; long value; };
static struct slot { char *volatile base; int fd, mine, maps; struct page p[MOST]; } slots[SLOTS];
static struct file { pthread_mutex_t lock; int size, revokes, cuts[MOST]; long value[MOST]; unsigned told; char story[64][80]; } *files;
static int pages, steps, cpus, fixed, anonymous, hops, depth, heat;
static atomic_int over, tids[8];
static __thread unsigned dice;
static __thread sigjmp_buf *volatile back;
static __thread int now;

static int roll(int n) { return rand_r(&dice) % n; }
#define TELL(format, ...) snprintf(files[now].story[files[now].told++ % 64], 80, "%d/%d@%d " format, getpid(), gettid(), sched_getcpu(), __VA_ARGS__)
static void fail(const char *what, long page, long a, long b) {
	struct file *f = &files[now];
	for (unsigned i = f->told > 64 ? f->told - 64 : 0; i < f->told; i++) dprintf(2, "%s\n", f->story[i % 64]);
	struct page *p = &slots[now].p[page];
	dprintf(1, "%s: %lx, %lx; page %ld of %d at %p, kind %d prot %d at %d copied %d, size %d, cpu %d\n", what, a, b, page, pages, slots[now].base, p->kind, p->prot, p->at, p->copied, f->size, sched_getcpu()), _exit(1);
}
#define OK(call) ({ long r_ = (long)(call); if (r_ == -1) fail(#call, 0, errno, 0); r_; })
static void caught(int sig) { if (back) siglongjmp(*back, sig); fail("a stray signal", 0, sig, 0); }
static void move(int tid) {
	cpu_set_t set = {0};
	CPU_SET(roll(cpus), &set);
	if (!roll(6)) memset(&set, 255, sizeof set);
	sched_setaffinity(tid, sizeof set, &set);
}

// Returns the signal that the access raised, if any.
static int touch(long *at, long *value, int how) {
	sigjmp_buf here;
	int sig = sigsetjmp(here, 0);
	if (!sig && how == 3) { back = &here, __builtin___clear_cache((char *)at, (char *)(at + 1)); for (int n = 0; n <= heat; n++) *value = ((int (*)(void))at)(); }
	else if (!sig) back = &here, *value = how == 0 ? *(volatile long *)at : how == 1 ? *(volatile long *)at = *value : __atomic_fetch_add(at, *value, __ATOMIC_SEQ_CST);
	return back = 0, sig;
}

// Each value is a function, which returns a number.
#ifdef __riscv
static long code(long n) { return 0x8067L << 32 | n << 12 | 0x537; }
#else
static long code(long n) { return 0xc3L << 40 | n << 20 | 0xb8; }
#endif
static int revoked(struct page *p) { return p->lent && p->lent <= files[now].revokes; }
static long *word(struct slot *s, int i) { return (long *)(s->base + (long)i * PAGE + 2048); }
static void use(int i, int store) {
	struct slot *s = &slots[now];
	struct file *f = &files[now];
	struct page *p = &s->p[i];
	if (p->kind == PRIVATE && p->cuts != f->cuts[p->at]) p->copied = 0;
	int want = !p->kind || revoked(p) || !(p->prot & (store ? PROT_WRITE : PROT_READ)) ? SIGSEGV : p->kind != ANON && p->at >= f->size ? SIGBUS : 0, how = roll(12), got;
	long old = p->kind == ANON || p->copied ? p->value : f->value[p->at], new = code(roll(1 << 19)), value = new;
	if (how > 8 && !store && old) {
		want = p->prot & PROT_EXEC ? want : SIGSEGV, got = touch(word(s, i), &value, 3), value = code(value >> 12);
	} else if (how == 0) {
		int fd = OK(memfd_create("", 0));
		if (store) OK(pwrite(fd, &value, 8, 0)), got = pread(fd, word(s, i), 8, 0) == 8 ? 0 : want ?: -errno;
		else got = pwrite(fd, word(s, i), 8, 0) == 8 ? 0 : want ?: -errno, OK(pread(fd, &value, 8, 0));
		close(fd);
	} else if (store && how < 6) {
		value = new - old, got = touch(word(s, i), &value, 2);
		if (!got && !want && value != old) fail("an atomic found, and not", i, value, old);
	} else got = touch(word(s, i), &value, store);
	if (got != want) fail(store ? "a store's signal was, and not" : "a load's signal was, and not", i, got + (how << 8), want);
	if (got) return;
	if (!store && value != old) fail(how == 0 ? "a call found, and not" : "a load found, and not", i, value, old);
	if (store && p->kind == SHARED) f->value[p->at] = new;
	else if (store) p->value = new, p->copied = p->kind == PRIVATE, p->cuts = f->cuts[p->at];
}

static void map(int i, int n, int kind, int prot) {
	struct slot *s = &slots[now];
	int at = roll(2) ? i : roll(pages - n + 1), flags = kind == ANON ? ANONYMOUS : kind == SHARED ? MAP_SHARED : MAP_PRIVATE;
	int loan = kind == ANON || roll(2) ? -1 : syscall(CAP_DERIVE, s->fd, ALL_RIGHTS);
	TELL("map %d+%d kind %d prot %d at %d by %d", i, n, kind, prot, at, loan), s->maps++;
	OK(mmap(s->base + (long)i * PAGE, (long)n * PAGE, prot, flags | MAP_FIXED | (roll(6) || kind == PRIVATE ? 0 : MAP_POPULATE), kind == ANON ? -1 : loan < 0 ? s->fd : loan, kind == ANON ? 0 : (long)at * PAGE));
	while (n--) s->p[i++] = (struct page){kind, prot, at++, .map = s->maps, .lent = loan < 0 ? 0 : files[now].revokes + 1};
	if (loan >= 0) close(loan);
}

static void vacate(int i, int n) {
	if (!fixed) return map(i, n, ANON, PROT_NONE);
	TELL("unmap %d+%d", i, n), OK(munmap(slots[now].base + (long)i * PAGE, (long)n * PAGE));
	memset(&slots[now].p[i], 0, n * sizeof(struct page));
}

static void team(void);
static pid_t step(void) {
	static const int prots[] = {RW, RW, RW | PROT_EXEC, RW | PROT_EXEC, PROT_READ | PROT_EXEC, PROT_READ, PROT_NONE, RW | PROT_EXEC};
	struct slot *s = &slots[now];
	struct file *f = &files[now];
	int i = roll(3) ? roll(pages) : 0, n = roll(4) ? 1 + roll(pages - i) : pages - i, prot = prots[roll(8)], op = roll(36), mapped = 0, same = 0;
	if (!roll(3) && n > 3) n = 1 + roll(3);
	struct page *p = &s->p[i];
	char *at = s->base + (long)i * PAGE;
	while (mapped < n && p[mapped].kind && !revoked(&p[mapped])) mapped++;
	while (same < mapped && p[same].map == p->map && p[same].prot == p->prot && p[same].unforked == p->unforked && p[same].wiped == p->wiped && p[same].at == p->at + same) same++;
	switch (op) {
	case 0: case 1: case 2: map(i, n, anonymous || roll(2) ? ANON : PRIVATE + roll(2), prot); break;
	case 3: vacate(i, n); break;
	case 4: case 5: case 6:
		TELL("protect %d+%d %d", i, mapped, prot), OK(mprotect(at, (long)mapped * PAGE, prot));
		while (mapped--) p[mapped].prot = prot;
		break;
	case 7:
		TELL("dontneed %d+%d", i, mapped), OK(madvise(at, (long)mapped * PAGE, MADV_DONTNEED));
		while (mapped--) p[mapped].value = p[mapped].copied = 0;
		break;
	case 8: case 9: { // moves within the slot, by way of another place, and may grow there
		int to = roll(pages - same + 1), more = p->kind == ANON && to + same < pages && roll(2) ? 1 + roll(pages - to - same) : 0;
		struct page moved[MOST];
		if (!same || !fixed) break;
		TELL("remap %d+%d to %d, %d more", i, same, to, more), memcpy(moved, p, same * sizeof *p);
		long size = (long)same * PAGE, grown = size + (long)more * PAGE;
		char *aside = (char *)OK(mmap(0, size, PROT_NONE, ANONYMOUS, -1, 0));
		if (mremap(at, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, aside) == MAP_FAILED) { if (errno != EFAULT) fail("mremap", i, errno, 0); munmap(aside, size); break; }
		for (int j = 0; j < same; j++) p[j] = (struct page){0};
		if (!roll(4) && hops) move(0);
		char *larger = roll(2) ? mremap(aside, size, grown, MREMAP_MAYMOVE) : MAP_FAILED, *place = s->base + (long)to * PAGE;
		if (larger != MAP_FAILED) aside = larger, size = grown;
		if (mremap(aside, size, grown, MREMAP_MAYMOVE | MREMAP_FIXED, place) == MAP_FAILED) more = 0, OK(mremap(aside, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, place)); // Linux may have kept it in pieces
		s->maps++;
		for (int j = 0; j < same + more; j++) {
			s->p[to + j] = moved[j < same ? j : 0], s->p[to + j].map = s->maps;
			if (j >= same) s->p[to + j].value = 0;
			if (moved->kind == ANON) s->p[to + j].at = to + j;
		}
		break;
	}
	case 10:
		n = roll(2) ? pages : roll(pages + 1);
		TELL("truncate %d", n), OK(ftruncate(s->fd, (long)n * PAGE));
		for (int j = n; j < f->size; j++) f->value[j] = 0, f->cuts[j]++;
		f->size = n;
		break;
	case 11:
		TELL("punch %d+%d", i, n), OK(fallocate(s->fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, (long)i * PAGE, (long)n * PAGE));
		memset(&f->value[i], 0, n * 8);
		break;
	case 12: case 13: {
		long *data = (long *)OK(mmap(0, (long)n * PAGE, RW, ANONYMOUS, -1, 0)), size = roll(2) ? (long)n * PAGE : (n - 1L) * PAGE + 2056;
		TELL("%s %d+%d", op == 12 ? "write" : "read", i, n);
		if (op == 12) {
			for (int j = 0; j < n; j++) data[j * 512 + 256] = f->value[i + j] = code(roll(1 << 19));
			OK(pwrite(s->fd, data, size, (long)i * PAGE));
			if (f->size < i + n) f->size = i + n;
		} else {
			OK(pread(s->fd, data, size, (long)i * PAGE));
			for (int j = 0; j < n; j++) if (data[j * 512 + 256] != f->value[i + j]) fail("a read found, and not", i + j, data[j * 512 + 256], f->value[i + j]);
		}
		munmap(data, (long)n * PAGE);
		break;
	}
	case 14: {
		int how = roll(4), advice[] = {MADV_DONTFORK, MADV_DOFORK, MADV_WIPEONFORK, MADV_KEEPONFORK};
		if (how == 0 && !fixed || how == 2 && p->kind != ANON) break;
		TELL("advise %d+%d %d", i, same, advice[how]), OK(madvise(at, (long)same * PAGE, advice[how]));
		while (same--) *(how < 2 ? &p[same].unforked : &p[same].wiped) = !(how % 2);
		break;
	}
	case 15: { // none of these changes anything
		int how = roll(6), advice[] = {MADV_WILLNEED, MADV_COLD, MADV_PAGEOUT, MADV_POPULATE_READ};
		TELL("hint %d+%d %d", i, mapped, how);
		if (how < 4) madvise(at, (long)mapped * PAGE, advice[how]); else msync(at, (long)mapped * PAGE, MS_SYNC);
		break;
	}
	case 16:
		if (!same || p->kind != SHARED || !(p->prot & PROT_WRITE)) break;
		TELL("remove %d+%d", i, same), OK(madvise(at, (long)same * PAGE, MADV_REMOVE)), memset(&f->value[p->at], 0, same * 8);
		break;
	case 17:
		if (fixed) break;
		OK(munmap(s->base, (long)pages * PAGE)), s->base = (char *)OK(mmap(0, (long)pages * PAGE, RW, ANONYMOUS, -1, 0)), TELL("anew %p", s->base), s->maps++;
		for (int j = 0; j < pages; j++) s->p[j] = (struct page){ANON, RW, j, .map = s->maps};
		break;
	case 18: {
		if (depth > 1 || roll(3)) break;
		TELL("fork %d", depth);
		pid_t child = OK(fork());
		if (child) return child;
		for (int j = 0; j < SLOTS; j++) slots[j].mine = j == now;
		for (int j = 0; j < pages; j++) if (s->p[j].unforked) s->p[j] = (struct page){0}; else if (s->p[j].wiped) s->p[j].value = 0;
		depth++, steps = 1 + roll(12), team(), _exit(0);
	}
	case 34: TELL("revoke %d", f->revokes), syscall(CAP_REVOKE, s->fd), f->revokes++; break;
	case 35: // long enough to be translated, and to use the host's page tables
		for (int j = 0; j < n; j++) if (!p[j].kind || revoked(&p[j]) || !p[j].prot || p[j].kind != ANON && p[j].at >= f->size) n = j;
		TELL("heat %d+%d", i, n);
		for (long turn = 0, j = 0; n && turn < heat * 2000L; turn++, j = j + 1 < n ? j + 1 : 0) *(volatile char *)(at + j * PAGE);
		break;
	default:
		TELL("%s %d+%d", op < 25 ? "store" : "load", i, n);
		for (int j = 0, down = !roll(4); j < n; j++) use(down ? i + n - 1 - j : i + j, op < 25);
	}
	return 0;
}

static void reap(pid_t child) {
	int status;
	if (child && (OK(waitpid(child, &status, 0)), status)) dprintf(1, "a child ended with %#x\n", status), _exit(1);
}

static void *work(void *number) {
	pid_t child = 0, next;
	dice = (long)number >> 3, tids[(long)number & 7] = gettid();
	if (hops) move(0);
	for (int n = 0; n < steps; n++) {
		do now = roll(SLOTS); while (!slots[now].mine);
		pthread_mutex_lock(&files[now].lock);
		for (int run = 1 + roll(6); run--;) {
			if (hops && !roll(hops)) move(0);
			if ((next = step())) { pthread_mutex_unlock(&files[now].lock), reap(child), child = next, pthread_mutex_lock(&files[now].lock); }
		}
		pthread_mutex_unlock(&files[now].lock);
	}
	tids[(long)number & 7] = 0, reap(child);
	return 0;
}

// Loads with no lock, moves the others, and where that changes nothing asks for the right to store.
static void *pester(void *number) {
	for (dice = (long)number, move(0); !over; usleep(roll(2000))) {
		struct slot *s = &slots[roll(SLOTS)];
		int tid = tids[roll(8)];
		if (tid && hops && !roll(8)) move(tid);
		for (long i = roll(pages), n = roll(20), zero; n-- && i < pages; i++) zero = 0, touch(word(s, i), &zero, anonymous && fixed && roll(2) ? 2 : 0);
	}
	return 0;
}

static void team(void) {
	pthread_t threads[8];
	int workers = depth ? 1 + roll(2) : 1 + roll(5), pests = roll(3);
	memset(tids, 0, sizeof tids), over = 0;
	for (int i = 1; i < workers + pests; i++) if (pthread_create(&threads[i], 0, i < workers ? work : pester, (void *)((long)rand_r(&dice) << 3 | i))) fail("pthread_create", 0, 0, 0);
	work((void *)((long)rand_r(&dice) << 3));
	for (int i = 1; i < workers + pests; i++) over = i >= workers, pthread_join(threads[i], 0);
}

int main(int argc, char **argv) {
	pthread_mutexattr_t shared;
	dice = atoi(argv[1]), steps = atoi(argv[2]), cpus = sysconf(_SC_NPROCESSORS_ONLN);
	dprintf(1, "started\n");
	pages = (int[]){2, 6, 16, 40, 130, MOST}[roll(6)], heat = (int[]){0, 300, 5000}[roll(3)], fixed = roll(2), anonymous = !roll(3), hops = (int[]){0, 3, 10, 40, 1000}[roll(5)], cpus = roll(2) || cpus < 3 ? cpus : 3;
	files = mmap(0, SLOTS * sizeof *files, RW, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	sigaction(SIGSEGV, &(struct sigaction){.sa_handler = caught, .sa_flags = SA_NODEFER}, 0), sigaction(SIGBUS, &(struct sigaction){.sa_handler = caught, .sa_flags = SA_NODEFER}, 0);
	signal(SIGILL, caught), pthread_mutexattr_init(&shared), pthread_mutexattr_setpshared(&shared, 1);
	char *area = (char *)(0x1000000000 - (long)roll(SLOTS * pages) * PAGE);
	for (now = 0; now < SLOTS; now++) {
		char name[] = "/tmp/mapsXXXXXX";
		struct slot *s = &slots[now];
		if (hops) move(0);
		pthread_mutex_init(&files[now].lock, &shared), s->mine = 1, s->fd = OK(roll(2) ? memfd_create("", 0) : mkstemp(name)), unlink(name);
		s->base = fixed ? area + (long)now * pages * PAGE : (char *)OK(mmap(0, (long)pages * PAGE, RW, ANONYMOUS, -1, 0));
		OK(ftruncate(s->fd, (long)(files[now].size = pages) * PAGE)), map(0, pages, ANON, RW);
	}
	now = 0, team();
	return dprintf(1, "kept\n") < 0;
}
