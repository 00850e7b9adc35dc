package instance

import (
	"log"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Overflow is riscv.Overflow. It is wanted while the machines of the host hold more than fits: see holdings. A stand-in is not loaded then, but a
// kernel's own instance is, and one that runs already may grow.
type Overflow struct {
	cfg Config

	mu sync.Mutex
	// others is what the other instances held at readAt.
	others, readAt int64
	told           bool
}

// NewOverflow is for the machines of an instance.
func NewOverflow(cfg Config) *Overflow { return &Overflow{cfg: cfg} }

// Wanted leaves the disk as much room as all the machines hold, for their checkpoints. A disk that is itself memory is of no use.
func (o *Overflow) Wanted(has int64) bool {
	const readEvery = int64(100 * time.Millisecond)
	if o.cfg.Memory == 0 {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	own := filepath.Join(holdingsDir(o.cfg), strconv.Itoa(o.cfg.ID))
	if now()-o.readAt > readEvery {
		o.others, o.readAt = heldBeside(own), now()
	}
	all := o.others + max(heldIn(own), has) // what is held is told only between windows
	var st unix.Statfs_t
	if all <= o.most() || unix.Statfs(o.cfg.Chip.Dir(o.cfg.ID), &st) != nil || st.Type == unix.TMPFS_MAGIC || freeIn(&st, true) < all {
		return false
	}
	if !o.told {
		o.told = true
		log.Printf("instance %d: the kernels on this host hold %d MiB, which is too much for its memory, so some of that goes on its disk", o.cfg.ID, all>>20)
	}
	return true
}

// most leaves more than mostHeld does of a small host, where an eighth is less than two busy instances need beside their machines.
// It is more than guests have where there is no fault.
func (o *Overflow) most() int64 {
	const beside = 64 << 20
	return max(mostHeld(o.cfg)-beside, o.cfg.Memory/4*3)
}

// Open makes a file that has no name, and so goes with the process.
func (o *Overflow) Open() (int, error) {
	f, err := os.CreateTemp(holdingsDir(o.cfg), ".overflow")
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return 0, err
	}
	return unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
}
