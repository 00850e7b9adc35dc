package instance

import (
	"log"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Overflow is riscv.Overflow. It is wanted while the machines of the host hold more than fits: see holdings. A stand-in is not loaded then, but a
// kernel's own instance is, and one that runs already may grow.
type Overflow struct {
	cfg Config

	mu sync.Mutex
	// others is what the other instances' machines held at readAt, and heaps what all the instances' heaps did.
	others, heaps, readAt int64
	// dir is where the files go, once one has been wanted.
	dir string
}

// NewOverflow is for the machines of an instance.
func NewOverflow(cfg Config) *Overflow { return &Overflow{cfg: cfg} }

// Wanted keeps to the first disk that has had room.
func (o *Overflow) Wanted(has, onDisk int64) bool {
	const readEvery = int64(100 * time.Millisecond)
	if o.cfg.Memory == 0 {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if now()-o.readAt > readEvery {
		o.others, o.heaps, o.readAt = heldBeside(o.cfg, holdingsFile(o.cfg)), 0, now()
		if o.others+has > o.cfg.Memory/4 { // to ask about hundreds of instances takes a millisecond
			o.heaps = heapsOnHost(o.cfg)
		}
	}
	all := o.others + max(heldBy(holdingsFile(o.cfg), o.cfg.ID, o.cfg.ID+1), has) // what is held is told only between windows
	if all-onDisk <= o.most() {
		return false
	} else if o.dir != "" {
		return o.hasRoom(o.dir, all)
	}
	for _, dir := range []string{holdingsDir(o.cfg), "/var/tmp", os.TempDir()} {
		if o.hasRoom(dir, all) {
			o.dir = dir
			log.Printf("instance %d: the kernels on this host hold %d MiB, which is too much for its memory, so some of that goes on the disk of %s", o.cfg.ID, all>>20, dir)
			return true
		}
	}
	return false
}

// hasRoom leaves a disk as much as all the machines hold, for their checkpoints, and one that is not the chip's own a fair amount for its
// other users. A disk that is itself memory is of no use.
func (o *Overflow) hasRoom(dir string, all int64) bool {
	const forOthers = 1 << 30
	if dir != holdingsDir(o.cfg) {
		all = max(all, forOthers)
	}
	var st unix.Statfs_t
	return unix.Statfs(dir, &st) == nil && st.Type != unix.TMPFS_MAGIC && st.Type != unix.RAMFS_MAGIC && freeIn(&st, true) >= all && unix.Access(dir, unix.W_OK) == nil
}

// most leaves more than mostHeld does of a small host, where an eighth is less than two busy instances need beside their machines,
// with the host's other processes, which grow with its cores. That is more than guests have where there is no fault, unless the
// instances' heaps are large. Those count in full, and the last eighth is left for their growth.
func (o *Overflow) most() int64 {
	const beside = 96 << 20
	besideHeaps := (mostHeld(o.cfg) - o.heaps) / 16 * 15 // a core has spare frames, which its machine does not count
	return min(max(mostHeld(o.cfg)-beside, o.cfg.Memory/16*11), besideHeaps)
}

// Damaged ends the process. It is started again, and its kernels are replayed from their logs.
func (o *Overflow) Damaged() {
	o.mu.Lock()
	defer o.mu.Unlock()
	log.Fatalf("instance %d: guests' memory has been damaged on the disk of %s, and cannot be trusted any more", o.cfg.ID, o.dir)
}

// Open follows a Wanted that said yes. It makes a file that has no name, and so goes with the process.
func (o *Overflow) Open() (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f, err := os.CreateTemp(o.dir, ".overflow")
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return 0, err
	}
	return unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
}
