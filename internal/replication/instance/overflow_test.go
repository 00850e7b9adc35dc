package instance

import (
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
)

// overflowWith is that of an instance which has so many bytes of frames.
func overflowWith(t *testing.T, cfg Config, frames int64) *Overflow {
	cfg.Gauge = NewGauge(cfg, false)
	t.Cleanup(cfg.Gauge.close)
	o := NewOverflow(cfg)
	o.Backs(frames)
	return o
}

// overflowBeside is on a host that has just so much else, whatever other tests have left in this process's heap.
func overflowBeside(t *testing.T, cfg Config, beside, frames int64) *Overflow {
	o := overflowWith(t, cfg, frames)
	o.cfg.Gauge = &Gauge{cfg: cfg}
	o.cfg.Gauge.frames.Store(frames)
	o.cfg.Gauge.last.Store(&reading{all: beside + frames, at: now() + int64(time.Hour), frames: frames})
	return o
}

// Guests have five eighths. Beside them, a host of 512 MiB has been seen to need 143 after a fault with 128 cores, and two
// checkpoints to take 52 more before that was told.
func TestOverflowLeavesASmallHostRoomForItsGuestsAndItsProcesses(t *testing.T) {
	const memory, guests, usual, most, untold = 512 << 20, 512 << 20 / 8 * 5, 112 << 20, 150 << 20, 64 << 20
	cfg := Config{Chip: hostnet.Chip{State: t.TempDir()}, Memory: memory}
	if overflowBeside(t, cfg, 0, memory).disk() == "" {
		t.Skip("there is no disk with room")
	}
	if overflowBeside(t, cfg, usual, guests).Wanted() {
		t.Error("guests that keep to their share go to the disk")
	}
	if !overflowBeside(t, cfg, most, memory-most-untold).Wanted() {
		t.Error("frames stay though the host's processes have no room to grow")
	}
}

func TestGuestsOverflowToAnotherDiskIfTheStateIsInMemory(t *testing.T) {
	const memory = 256 << 20
	var st unix.Statfs_t
	if unix.Statfs(os.TempDir(), &st) != nil || st.Type == unix.TMPFS_MAGIC || freeIn(&st, true) < 2<<30 {
		t.Skip("there is no disk with room")
	}
	cfg := Config{Memory: memory}
	cfg.Chip.State = t.TempDir()
	runtime.LockOSThread() // for good, since the mounts are this thread's
	if unix.Unshare(unix.CLONE_NEWNS) != nil || unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") != nil || unix.Mount("none", cfg.Chip.State, "tmpfs", 0, "") != nil {
		t.Skip("no tmpfs can be mounted")
	}
	defer unix.Unmount(cfg.Chip.State, unix.MNT_DETACH)
	if err := os.Mkdir(holdingsDir(cfg), 0o700); err != nil {
		t.Fatal(err)
	}
	o := overflowWith(t, cfg, memory)
	if overflowBeside(t, cfg, memory/4, memory/2).Wanted() || !o.Wanted() {
		t.Fatal("it is not wanted just when the host is full")
	}
	file, err := o.Open()
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(file)
	var info unix.Stat_t
	if unix.Fstatfs(file, &st) != nil || st.Type == unix.TMPFS_MAGIC || unix.Fstat(file, &info) != nil || info.Nlink != 0 || info.Mode&0o077 != 0 {
		t.Errorf("the file is on a disk of type %#x, with %d names and mode %o", st.Type, info.Nlink, info.Mode)
	}
	t.Setenv("TMPDIR", cfg.Chip.State)
	if o = overflowWith(t, cfg, memory); unix.Mount("none", "/var/tmp", "tmpfs", 0, "") == nil && o.Wanted() {
		t.Error("frames are sent away though the host has no disk")
	}
}

func TestFramesMakeWayForAllLivingProcesses(t *testing.T) {
	const memory, kernels = 2 << 30, 15
	for name, others := range map[string]map[int]int64{
		"an instance":           {5: memory * 2 / 3},
		"the host's own":        {int(HostHelper): memory * 2 / 3},
		"small ones beside one": {1: memory / 2, 2: memory / 64, 3: memory / 64, 4: memory / 64},
	} {
		cfg := Config{Chip: hostnet.Chip{State: t.TempDir(), Kernels: kernels}, Memory: memory}
		if !overflowWith(t, cfg, memory).Wanted() {
			t.Skip("there is no disk with room")
		}
		other := NewGauge(cfg, false)
		for id, bytes := range others {
			if bytes <= memory/4/(kernels+1) {
				setHeld(other.small, id, bytes)
			} else {
				setHeld(other.large, id, bytes)
			}
		}
		if !overflowWith(t, cfg, memory/3).Wanted() {
			t.Errorf("%s: frames stay in a memory that is full", name)
		}
		if other.close(); overflowWith(t, cfg, memory/3).Wanted() {
			t.Errorf("%s: a process that has ended still counts", name)
		}
	}
}

func TestFramesMakeWayForWhatIsSetAside(t *testing.T) {
	const memory = 8 << 30
	cfg := Config{Chip: hostnet.Chip{State: t.TempDir(), Kernels: 3}, Memory: memory}
	for aside, want := range map[int64]bool{0: false, memory / 4: true} {
		cfg.SetAside = aside
		g := NewGauge(cfg, false)
		if g.frames.Store(memory / 3 * 2); g.isFull() != want {
			t.Errorf("with %d MiB set aside, the host is full: %v", aside>>20, !want)
		}
		g.close()
	}
}
