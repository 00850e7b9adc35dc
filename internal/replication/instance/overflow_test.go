package instance

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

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
	o := NewOverflow(cfg)
	if o.Wanted(memory/2, 0) || !o.Wanted(memory, 0) {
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
	if unix.Mount("none", "/var/tmp", "tmpfs", 0, "") == nil && NewOverflow(cfg).Wanted(memory, 0) {
		t.Error("frames are sent away though the host has no disk")
	}
}

// Beside its kernels, a host of 512 MiB has been seen to need 143 with 128 cores.
func TestOverflowLeavesASmallHostRoomForItsProcesses(t *testing.T) {
	const memory, beside, guests = 512 << 20, 150 << 20, 512 << 20 / 8 * 5
	if most := NewOverflow(Config{Memory: memory}).most(); most+beside > memory || most <= guests {
		t.Errorf("frames go to the disk beyond %d MiB", most>>20)
	}
}

func TestFramesMakeWayForTheHeapsOfLivingInstances(t *testing.T) {
	const memory = 1 << 30
	cfg := Config{Chip: Chip{State: t.TempDir()}, Memory: memory}
	other := openRoll(cfg, heapsFile(cfg))
	if !NewOverflow(cfg).Wanted(memory, 0) {
		t.Skip("there is no disk with room")
	}
	setHeld(other, 5, memory*2/3)
	if !NewOverflow(cfg).Wanted(memory/3, 0) {
		t.Error("frames stay in a memory that another instance's heap has filled")
	}
	other.Close()
	if NewOverflow(cfg).Wanted(memory/3, 0) {
		t.Error("the heap of an instance that has ended still counts")
	}
}
