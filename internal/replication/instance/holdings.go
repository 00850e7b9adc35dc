package instance

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/replica"
)

// holdings is replica.Memory. Instances have no file open that another can write, so this is kept in Linux's table of locks: each instance has a
// span of one empty file, and what it holds is the length of its read lock there. That counts for just as long as the process has its memory.
// A socket would not do, since an instance that is stopped answers nothing, and it is then that its memory is asked about.
type holdings struct {
	cfg      Config
	file     *os.File
	byKernel map[int]int64
	sum      int64
	// homes is a file like that for the kernels that are at home, of which an instance has at most one. That holds atHome.
	homes  *os.File
	atHome int64
}

const (
	// holdingSpan is more than any host's memory, and there are more spans than any chip has instances.
	holdingSpan  = 1 << 48
	holdingSpans = 1 << 14
)

// newHoldings returns nil if the host's memory is not known, or the file cannot be made. Nothing then waits for room.
func newHoldings(cfg Config) replica.Memory {
	file, homes := openRoll(cfg, holdingsFile(cfg)), openRoll(cfg, homesFile(cfg))
	if file == nil {
		return nil
	}
	return &holdings{cfg: cfg, file: file, homes: homes, byKernel: map[int]int64{}}
}

// openRoll opens one of the empty files whose locks are counted, or returns nil.
func openRoll(cfg Config, path string) *os.File {
	if cfg.Memory == 0 {
		return nil
	}
	_ = os.Mkdir(holdingsDir(cfg), 0o700)
	file, _ := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	return file
}

func holdingsDir(cfg Config) string  { return filepath.Join(cfg.Chip.State, "holdings") }
func holdingsFile(cfg Config) string { return filepath.Join(holdingsDir(cfg), "roll") }
func homesFile(cfg Config) string    { return filepath.Join(holdingsDir(cfg), "homes") }

// mostHeld leaves an eighth for the instances themselves, their logs and their garbage.
func mostHeld(cfg Config) int64 { return cfg.Memory / 8 * 7 }

func (h *holdings) Hold(kernel int, bytes int64) {
	h.sum, h.byKernel[kernel] = h.sum-h.byKernel[kernel]+bytes, bytes
	setHeld(h.file, h.cfg.ID, h.sum)
}

func (h *holdings) HoldAtHome(_ int, bytes int64) {
	h.atHome = bytes
	setHeld(h.homes, h.cfg.ID, bytes)
}

func (h *holdings) AtHome() (held, most int64) {
	return h.atHome + heldBeside(h.cfg, homesFile(h.cfg)), mostHeld(h.cfg)
}

// setHeld makes an instance's lock so long.
func setHeld(roll *os.File, id int, bytes int64) {
	start := int64(id) * holdingSpan
	if bytes > 0 { // a length of 0 would mean all the rest
		_ = unix.FcntlFlock(roll.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: start, Len: bytes})
	}
	_ = unix.FcntlFlock(roll.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: start + bytes, Len: holdingSpan - bytes})
}

func (h *holdings) ofHost() int64 { return h.sum + heldBeside(h.cfg, holdingsFile(h.cfg)) }

func (h *holdings) Fits() bool { return h.ofHost() <= mostHeld(h.cfg) }

// Overbooked allows for the five eighths that guests are offered, and for what they can take beyond that before one is killed.
func (h *holdings) Overbooked() bool { return h.ofHost() > h.cfg.Memory/4*3 }

func (h *holdings) Bursts() bool {
	g := h.cfg.Gauge
	return g != nil && g.all()+max(0, h.sum-g.frames.Load()) > mostHeld(h.cfg) && h.cfg.Overflow.disk() == ""
}

func (h *holdings) Spills() bool {
	g := h.cfg.Gauge
	return g != nil && g.frames.Load() > 0 && h.cfg.Overflow.Wanted()
}

func (h *holdings) Interval(bytes int64) int64 { return readingInterval(h.cfg, bytes) }

// heldBeside is what the host's other instances hold, by the locks on a file.
func heldBeside(cfg Config, roll string) int64 {
	return heldBy(roll, 0, cfg.ID) + heldBy(roll, cfg.ID+1, holdingSpans)
}

// heldBy adds up what the instances hold whose numbers are at least from, and less than to.
func heldBy(roll string, from, to int) int64 {
	file, err := os.Open(roll)
	if err != nil {
		return 0
	}
	defer file.Close()
	return lockedIn(file, int64(from), int64(to))
}

// lockedIn adds up the locks in a range of spans. Linux tells of one at a time, which need not be the first.
func lockedIn(file *os.File, from, to int64) int64 {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: from * holdingSpan, Len: (to - from) * holdingSpan}
	if from >= to || unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	if lock.Len == 0 || lock.Start%holdingSpan+lock.Len > holdingSpan {
		return 0 // another program's, which hides the rest
	}
	found := lock.Start / holdingSpan
	return lockedIn(file, from, found) + lock.Len + lockedIn(file, found+1, to)
}
