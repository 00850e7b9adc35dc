package instance

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/rawio"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
)

// claims is replica.Room. A claim is the name of an empty file, in a folder that the host's instances share. So one system call reads them all.
// It counts while its instance lives: one that stays down would keep its kernels' stand-ins from ever being saved.
// No safety rests on them: one that is lost makes a write fail later, and that is logged.
type claims struct {
	disk     *disk
	dir      string
	instance int
	made     map[int]string // the names, by kernel
	listing  []byte         // scratch
	// roll is a file of which each living instance has locked the byte with its number, or -1.
	roll int
	tenancy
}

// A filedClaim is all that a name says: its numbers, with dots between them.
type filedClaim struct {
	maker, kernel int64
	replica.Claim
}

func (f *filedClaim) numbers() [9]*int64 {
	return [...]*int64{&f.maker, &f.kernel, &f.Files, &f.Provisional, &f.Writing, &f.Owed, &f.Spare, &f.Logs, &f.Wanted}
}

func (f filedClaim) name() string {
	var name []byte
	for _, number := range f.numbers() {
		name = append(strconv.AppendInt(name, *number, 10), '.')
	}
	return string(name[:len(name)-1])
}

// claimNamed reports false for the folder's other files.
func claimNamed(name string) (f filedClaim, _ bool) {
	for _, number := range f.numbers() {
		var text string
		var err error
		text, name, _ = strings.Cut(name, ".")
		if *number, err = strconv.ParseInt(text, 10, 64); err != nil {
			return f, false
		}
	}
	return f, true
}

func claimsDir(chip hostnet.Chip) string { return filepath.Join(chip.State, "claims") }

// newClaims withdraws those of the instance's last process.
func newClaims(cfg Config, disk *disk) *claims {
	c := &claims{disk: disk, dir: claimsDir(cfg.Chip), instance: cfg.ID, made: map[int]string{}, roll: -1, tenancy: tenancy{chip: cfg.Chip}}
	for _, name := range c.names() {
		if strings.HasPrefix(name, strconv.Itoa(c.instance)+".") {
			os.Remove(filepath.Join(c.dir, name))
		}
	}
	_ = os.Mkdir(c.dir, 0o700)
	c.begin()
	c.roll, _ = unix.Open(filepath.Join(c.dir, "roll"), unix.O_RDONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	_ = unix.FcntlFlock(uintptr(c.roll), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: int64(c.instance), Len: 1})
	return c
}

// names lists the folder in a single call, during which Linux lets nothing be renamed. So no claim is missed or counted twice.
func (c *claims) names() []string {
	const leastListing, longestEntry = 4 << 10, 512
	for c.listing = slices.Grow(c.listing, leastListing); ; c.listing = make([]byte, 0, 2*cap(c.listing)) {
		dir, err := unix.Open(c.dir, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil
		}
		listing := c.listing[:cap(c.listing)]
		size, _ := unix.Getdents(dir, listing) // what cannot be read is not claimed
		if rawio.Close(dir); size+longestEntry <= len(listing) {
			_, _, names := unix.ParseDirent(listing[:max(size, 0)], -1, nil)
			return names
		}
	}
}

// lives reports whether an instance does, or may.
func (c *claims) lives(instance int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: instance, Len: 1}
	return instance == int64(c.instance) || unix.FcntlFlock(uintptr(c.roll), unix.F_OFD_GETLK, &lock) != nil || lock.Type != unix.F_UNLCK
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
	return int64(min(st.Bavail*uint64(st.Bsize), unknown))
}

func (c *claims) Lacked(err error) bool { return hostfile.IsFull(err) }

func (c *claims) Claim(kernel int, claim replica.Claim) (others replica.Claim) {
	c.file(filedClaim{int64(c.instance), int64(kernel), claim})
	var filed []filedClaim
	for _, name := range c.names() {
		if f, ok := claimNamed(name); ok && name != c.made[kernel] {
			filed, others = append(filed, f), others.Join(f.Claim)
		}
	}
	// Linux searches all locks for each that is asked about. While there is ample room, it does no harm to count the dead too.
	const few = 16
	if len(filed) > few && others.Join(claim).LeavesAmple(c.Free()) {
		return others
	}
	others = replica.Claim{}
	for _, f := range filed {
		if c.lives(f.maker) {
			others = others.Join(f.Claim)
		}
	}
	return others
}

// file puts a claim in the place of the last for its kernel. If that fails, the last stays.
func (c *claims) file(f filedClaim) {
	old, name := c.made[int(f.kernel)], f.name()
	from, to := filepath.Join(c.dir, old), filepath.Join(c.dir, name)
	switch {
	case f.Claim == replica.Claim{}:
		if name = ""; old != "" {
			os.Remove(from)
		}
	case name == old, old != "" && unix.Rename(from, to) == nil:
	default:
		_ = os.Mkdir(c.dir, 0o700)
		if os.WriteFile(to, nil, 0o600) != nil {
			return
		} else if old != "" {
			os.Remove(from)
		}
	}
	c.made[int(f.kernel)] = name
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
