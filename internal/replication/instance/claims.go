package instance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/rawio"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// claims is replica.Room. A claim is the length of a file with nothing in it, in a folder that the host's instances share.
// It counts while its instance lives: one that stays down would keep its kernels' stand-ins from ever being saved.
// No safety rests on them: one that is lost makes a write fail later, and that is logged.
type claims struct {
	disk     *disk
	dir      string
	instance int
	made     map[int]replica.Claim // by kernel
	// roll is a file of which each living instance has locked the byte with its number, or -1.
	roll int
	// logSpace is replica.Config's.
	logSpace int64
	tally    tally
	tenancy
}

// parts names the file of each part of a claim.
func parts(c *replica.Claim) map[string]*int64 {
	return map[string]*int64{
		".files": &c.Files, ".provisional": &c.Provisional, ".writing": &c.Writing, ".owed": &c.Owed, ".spare": &c.Spare,
		".logs": &c.Logs, ".wanted": &c.Wanted,
	}
}

func claimsDir(chip hostnet.Chip) string { return filepath.Join(chip.State, "claims") }

// newClaims withdraws those of the instance's last process.
func newClaims(cfg Config, disk *disk) *claims {
	c := &claims{disk: disk, dir: claimsDir(cfg.Chip), instance: cfg.ID, made: map[int]replica.Claim{}, tenancy: tenancy{chip: cfg.Chip}}
	entries, _ := os.ReadDir(c.dir)
	for _, e := range entries {
		if mine, _ := filepath.Match(fmt.Sprintf("%d.k*", c.instance), e.Name()); mine {
			os.Remove(filepath.Join(c.dir, e.Name()))
		}
	}
	_ = os.Mkdir(c.dir, 0o700)
	c.begin()
	c.roll, _ = unix.Open(filepath.Join(c.dir, "roll"), unix.O_RDONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	_ = unix.FcntlFlock(uintptr(c.roll), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(c.instance), Len: 1})
	return c
}

// stands reports whether the maker of the claim with this name lives, or may.
func (c *claims) stands(name string) bool {
	number, _, _ := strings.Cut(name, ".")
	maker, _ := strconv.Atoi(number)
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: int64(maker), Len: 1}
	return maker == c.instance || unix.FcntlFlock(uintptr(c.roll), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
}

func (c *claims) Free() int64 {
	var st unix.Statfs_t
	return freeIn(&st, rawio.Statfs(int(c.disk.dir.Fd()), &st) == 0)
}

// freeIn takes a disk that does not say for a vast one.
func freeIn(st *unix.Statfs_t, read bool) int64 {
	const unknown = math.MaxInt64 / 4
	if !read || st.Blocks == 0 {
		return unknown
	}
	return int64(min(hostfile.Free(st), unknown))
}

func (c *claims) Lacked(err error) bool { return hostfile.IsFull(err) }

func (c *claims) Claim(kernel int, claim replica.Claim) (others replica.Claim) {
	name, before := fmt.Sprintf("%d.k%d", c.instance, kernel), c.made[kernel]
	was := parts(&before)
	for suffix, bytes := range parts(&claim) {
		if *bytes != *was[suffix] {
			c.set(name+suffix, *bytes)
		}
	}
	if c.made[kernel] = claim; isNews(claim, before) {
		c.set(newsName, 1+rand.Int64N(mostNews))
	}
	if all, isAmple := c.addToSum(claim, before); isAmple {
		return all
	}
	files := c.review()
	others = c.tally.others
	for k, own := range c.made {
		if k != kernel {
			others = others.Join(own)
		}
	}
	if files > fewClaims {
		c.noteSum(others.Join(claim))
	}
	return others
}

// A seat that is short of room asks at every step. So where claims are many, the sum of the other instances' serves until one of them has news, which
// it tells by giving one more file a random length, or until it is so old that adding up takes only a small part of the time.
const (
	newsName = "news"
	mostNews = 1 << 24
)

type tally struct {
	others            replica.Claim
	news, servesUntil int64
}

// isNews reports a change that others must see at once: room that is refused, that is about to be written to, that files have given back, or much more of it.
func isNews(claim, before replica.Claim) bool {
	const much = 1 << 20
	return claim.Writing != before.Writing || claim.Owed != before.Owed || claim.Files < before.Files ||
		claim.Total() > before.Total()+much || claim.Wanted > 0 && before.Wanted == 0
}

// review brings the tally up to date, and returns how many files that has read.
func (c *claims) review() (files int) {
	const rest = 200 // times what it takes
	var news int64
	if info, err := os.Lstat(filepath.Join(c.dir, newsName)); err == nil {
		news = info.Size()
	}
	began := now()
	if news == c.tally.news && began < c.tally.servesUntil {
		return 0
	}
	c.tally = tally{news: news}
	if c.tally.others, files = c.addUp(); files > fewClaims {
		c.tally.servesUntil = now() + min(rest*(now()-began), int64(time.Second))
	}
	return files
}

// To add up the claims of hundreds of seats takes milliseconds. So whoever has done so notes the sum, in the length of one more file. While that
// is fresh and far below what is free, a small claim is only added to it. Two that do so at once may lose one of them, which that room allows for.
const (
	fewClaims = 64 // files
	sumFresh  = 500 * time.Millisecond
	// sumName has the sum, and the time of summedName says when all were last added up.
	sumName, summedName = "sum", "summed"
)

func (c *claims) noteSum(all replica.Claim) {
	sum := all.Total()
	if all.Wanted > 0 { // everybody must look
		sum = c.Free()
	}
	c.set(sumName, sum)
	c.set(summedName, 1)
	_ = os.Chtimes(filepath.Join(c.dir, summedName), time.Time{}, time.Now()) // or else others add up again
}

// addToSum returns a claim that is no smaller than all, if the sum shows that there is ample room for it.
func (c *claims) addToSum(claim, before replica.Claim) (all replica.Claim, isAmple bool) {
	const smallPart, slightPart = 64, 8
	summed, err := os.Lstat(filepath.Join(c.dir, summedName))
	if err != nil || time.Since(summed.ModTime()).Abs() > sumFresh {
		return all, false
	}
	sum, err := os.Lstat(filepath.Join(c.dir, sumName))
	if err != nil {
		return all, false
	}
	free, growth := c.Free(), max(0, claim.Total()-before.Total())
	all = replica.Claim{Files: sum.Size() + growth, Wanted: claim.Wanted}
	if claim.Total() > free/smallPart || !all.LeavesAmple(free, c.logSpace) {
		return all, false
	}
	if growth > free/slightPart/int64(c.chip.Kernels) {
		c.set(sumName, all.Files)
	}
	return all, true
}

// addUp joins the claims of the other instances, and counts the files of all.
func (c *claims) addUp() (others replica.Claim, files int) {
	own := fmt.Sprintf("%d.k", c.instance)
	var one replica.Claim
	partsOfOne := parts(&one)
	entries, _ := os.ReadDir(c.dir)
	for _, e := range entries {
		suffix := filepath.Ext(e.Name())
		if partsOfOne[suffix] == nil || strings.HasPrefix(e.Name(), own) {
			continue
		}
		if info, err := e.Info(); err == nil && info.Size() > 0 && c.stands(e.Name()) {
			one = replica.Claim{}
			*partsOfOne[suffix] = info.Size()
			others = others.Join(one)
		}
	}
	return others, len(entries)
}

// logsEach is how many times its MaxLog is kept free for a kernel's log, on all its seats and with the garbage of journals.
const logsEach = 8

// leastLog is the least MaxLog.
const leastLog = 256 << 10

// sizeLogs returns replica.Config's MaxLog and LogSpace. Logs get at most a quarter of what the disk has for the chip.
func sizeLogs(chip hostnet.Chip, free int64) (most, space int64) {
	const part = 4
	hosts := max(1, len(chip.Hosts))
	logs, has := logsEach*int64((chip.Kernels+hosts-1)/hosts), free
	if most = maxLog(chip.Kernels); has/part < logs*most {
		for id := range chip.Size() {
			has += sizeOf(chip.Dir(id), "*")
		}
	}
	space = min(logs*most, has/part)
	return max(space/logs, leastLog), space
}

// sizeOf adds up the files of a folder whose names match.
func sizeOf(dir, pattern string) (bytes int64) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if matches, _ := filepath.Match(pattern, e.Name()); matches {
			if info, err := e.Info(); err == nil {
				bytes += info.Size()
			}
		}
	}
	return bytes
}

// set removes no file. That would lock the folder, and on a full host all who wait for a lock then wait for a core too.
func (c *claims) set(name string, bytes int64) {
	if path := filepath.Join(c.dir, name); os.Truncate(path, bytes) != nil {
		_ = os.Mkdir(c.dir, 0o700)
		_ = os.WriteFile(path, nil, 0o600)
		_ = os.Truncate(path, bytes)
	}
}
