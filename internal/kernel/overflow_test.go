package kernel_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel"
	"rookery/internal/machine"
	"rookery/internal/replication/sim"
	"rookery/internal/riscv"
	"rookery/internal/riscv/jit"
)

// allOnDisk is a riscv.Overflow that takes every frame.
type allOnDisk struct {
	dir     string
	damaged func()
	// paths are those of its files.
	paths []string
}

func (o *allOnDisk) Backs(int64) {}

func (o *allOnDisk) Wanted() bool { return true }
func (o *allOnDisk) Damaged()     { o.damaged() }

func (o *allOnDisk) Open() (int, error) {
	o.paths = append(o.paths, fmt.Sprint(o.dir, "/", len(o.paths)))
	return unix.Open(o.paths[len(o.paths)-1], unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
}

// replaceInFile changes the first place that has a text, and reports whether there was one.
func replaceInFile(t *testing.T, path string, old, new []byte) bool {
	content, err := os.ReadFile(path)
	at := bytes.Index(content, old)
	if at >= 0 {
		f, openErr := os.OpenFile(path, os.O_WRONLY, 0)
		_, writeErr := f.WriteAt(new, int64(at))
		err = errors.Join(openErr, writeErr, f.Close())
	}
	if err != nil {
		t.Error(err)
	}
	return at >= 0
}

// The report mends the page, where an instance would end. So the guest is content only if that comes before its read.
func TestRotInOverflowedMemoryIsReportedBeforeAGuestReadsIt(t *testing.T) {
	t.Parallel()
	guest, disk := compile(t, "testdata/napper.c"), &allOnDisk{dir: t.TempDir()}
	right, wrong := bytes.Repeat([]byte("z"), riscv.PageSize), bytes.Repeat([]byte("y"), riscv.PageSize)
	rotted := false
	disk.damaged = func() { replaceInFile(t, disk.paths[0], wrong, right) }
	var chip *sim.Chip
	chip = sim.New(sim.Options{Kernels: 1, Seed: 1,
		Factory: func(id int, send machine.Send) machine.Machine {
			return kernel.New(guest.config(1, 0), id, kernel.Host{Disk: &guest.disk, Overflow: disk}, send)
		},
		AfterStep: func() error {
			if m := chip.Machine(0); !rotted && m != nil && m.Idle() && len(disk.paths) > 0 {
				rotted = replaceInFile(t, disk.paths[0], right, wrong)
			}
			return nil
		},
	})
	defer chip.Close()
	finish, err := start(chip)
	if err == nil {
		err = finish()
	}
	if err != nil || !rotted {
		t.Errorf("the page has rotted: %v; the job: %v", rotted, err)
	}
}

// Some copies of each kernel have all their memory on a disk, and the simulator compares them with the others.
func TestSealsAreInvisible(t *testing.T) {
	t.Parallel()
	const kernels, seed = 4, 1
	guest, translator := compile(t, "testdata/churn.c"), jit.New("")
	disk := &allOnDisk{dir: t.TempDir(), damaged: func() { t.Error("a sound frame is reported") }}
	config, random := guest.config(kernels, 0), rand.New(rand.NewPCG(seed, 0))
	chip := sim.New(sim.Options{Kernels: kernels, Seed: seed, Factory: func(id int, send machine.Send) machine.Machine {
		host := kernel.Host{Disk: &guest.disk, Overflow: []riscv.Overflow{nil, disk}[random.IntN(2)]}
		if translator != nil && random.IntN(2) == 0 {
			host.Engine = translator
		}
		return kernel.New(config, id, host, send)
	}})
	defer chip.Close()
	finish, err := start(chip, fmt.Sprint(seed), "200")
	if err == nil {
		chip.Chaos(time.Second)
		err = finish()
	}
	if err != nil || len(disk.paths) == 0 {
		t.Errorf("%d copies have overflowed; the job: %v", len(disk.paths), err)
	}
}

// fillingHost is full at one look in some, once a core has most of its frames.
type fillingHost struct {
	allOnDisk
	backed, peak, looks int64
}

func (o *fillingHost) Backs(more int64) { o.backed, o.peak = o.backed+more, max(o.peak, o.backed+more) }

func (o *fillingHost) Wanted() bool {
	const calm, full = 400, 8
	if o.peak >= 6<<20 {
		o.looks++
	}
	return o.looks%(calm+full) >= calm
}

// runAlone runs a guest that is to print "ok" on a chip of one kernel.
func runAlone(t *testing.T, factory machine.Factory) {
	chip := sim.New(sim.Options{Kernels: 1, Seed: 1, Factory: factory})
	defer chip.Close()
	finish, err := start(chip)
	if err == nil {
		err = finish()
	}
	if err != nil {
		t.Error(err)
	}
}

func TestPagesGoToTheDiskBeneathARunningGuest(t *testing.T) {
	t.Parallel()
	guest := compile(t, "testdata/stirrer.c")
	disk := &fillingHost{allOnDisk: allOnDisk{dir: t.TempDir(), damaged: func() { t.Error("a sound frame is reported") }}}
	host := kernel.Host{Disk: &guest.disk, Overflow: disk}
	if translator := jit.New(""); translator != nil {
		host.Engine = translator
	}
	runAlone(t, func(id int, send machine.Send) machine.Machine { return kernel.New(guest.config(1, 0), id, host, send) })
	if len(disk.paths) == 0 {
		t.Errorf("nothing has gone there in %d looks", disk.looks)
	}
}
