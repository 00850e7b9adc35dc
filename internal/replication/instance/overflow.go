package instance

import (
	"log"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Overflow is riscv.Overflow. It is wanted while the processes of the host hold more than fits: see Gauge. A stand-in is not loaded if the
// machines alone would, but a kernel's own instance is, and one that runs already may grow.
type Overflow struct {
	cfg Config
	// dir is where the files go, once one has been wanted.
	dir atomic.Pointer[string]
}

// NewOverflow is for the machines of an instance.
func NewOverflow(cfg Config) *Overflow { return &Overflow{cfg: cfg} }

// Backs tells the host at once of a change that is large.
func (o *Overflow) Backs(more int64) {
	if g := o.cfg.Gauge; g != nil {
		g.frames.Add(more)
		g.all()
	}
}

// Wanted keeps to the first disk that has had room.
func (o *Overflow) Wanted() bool {
	all := o.cfg.Gauge.all()
	if all <= mostResident(o.cfg) {
		return false
	}
	dir := o.disk()
	if dir != "" && o.dir.CompareAndSwap(nil, &dir) {
		log.Printf("instance %d: the processes of this host hold %d MiB, which is too much for its memory, so some of that goes on the disk of %s", o.cfg.ID, all>>20, dir)
	}
	return dir != ""
}

// disk returns a folder to which frames could go now, or "".
func (o *Overflow) disk() string {
	dirs := []string{holdingsDir(o.cfg), "/var/tmp", os.TempDir()}
	if dir := o.dir.Load(); dir != nil {
		dirs = []string{*dir}
	}
	machines := max(heldBy(holdingsFile(o.cfg), 0, holdingSpans), o.cfg.Gauge.frames.Load())
	for _, dir := range dirs {
		if o.hasRoom(dir, machines) {
			return dir
		}
	}
	return ""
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

// Damaged ends the process. It is started again, and its kernels are replayed from their logs.
func (o *Overflow) Damaged() {
	log.Fatalf("instance %d: guests' memory has been damaged on the disk of %s, and cannot be trusted any more", o.cfg.ID, *o.dir.Load())
}

// Open follows a Wanted that said yes. It makes a file that has no name, and so goes with the process.
func (o *Overflow) Open() (int, error) {
	f, err := os.CreateTemp(*o.dir.Load(), ".overflow")
	if err != nil {
		return 0, err
	}
	defer f.Close()
	if err := os.Remove(f.Name()); err != nil {
		return 0, err
	}
	return unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
}
