// Package test checks the whole system from outside: the rookery binary, real instances, and real
// programs. A test is skipped if it needs root or a program that is missing, and -short skips all that start a chip.
package test

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// imageName is the Debian image that the tests make in the store, once.
const imageName = "rookery-test-git"

// patience is how long one small program may take before it counts as hung. It is no measure of speed.
var patience = flag.Duration("patience", 5*time.Minute, "when to call a small program hung")

var scratch string

func TestMain(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "rookery-test-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
}

var buildBinary = sync.OnceValues(func() (rig.Binary, error) {
	b := rig.Binary{Path: filepath.Join(scratch, "rookery")}
	return b, rig.BuildOnce("rookery", b.Path, rig.Build)
})

// rookery returns the binary, built from this tree.
func rookery(t *testing.T) rig.Binary {
	t.Helper()
	if testing.Short() {
		t.Skip("runs real chips")
	}
	return must(buildBinary())(t)
}

var makeImage = sync.OnceValues(func() (image.Hash, error) {
	s, err := store.Default()
	if err != nil {
		return image.Hash{}, err
	}
	if h, err := s.Named(imageName); err == nil {
		return h, nil
	}
	b, _ := buildBinary()
	if _, err := rig.Output(b.Command(context.Background(), "image", "debian", imageName, "--with", "git,ninja-build")); err != nil {
		return image.Hash{}, err
	}
	return s.Named(imageName)
})

// debian makes sure of the image, and returns the store that holds it.
func debian(t *testing.T) (store.Store, image.Hash) {
	t.Helper()
	rookery(t)
	need.Programs(t, "mmdebstrap")
	return must(store.Default())(t), must(makeImage())(t)
}

// peer returns qemu-user in the image. It skips the test on a host that cannot run that.
func peer(t *testing.T) *rig.Peer {
	t.Helper()
	need.Programs(t, "qemu-riscv64-static")
	s, h := debian(t)
	p, err := rig.NewPeer(t.Context(), s, h)
	if errors.Is(err, rig.ErrNoPeer) {
		t.Skip(err)
	}
	return must(p, err)(t)
}

func needMounts(t *testing.T) {
	if err := exec.Command("unshare", "-Urm", "mount", "-t", "tmpfs", "none", t.TempDir()).Run(); err != nil {
		t.Skipf("this host has no user namespaces to mount in: %v", err)
	}
}

const crossCompiler = "riscv64-linux-gnu-gcc"

// compile builds a static program from one C file, and returns its path.
func compile(t *testing.T, compiler, source string) string {
	t.Helper()
	need.Programs(t, compiler)
	program := filepath.Join(t.TempDir(), strings.TrimSuffix(filepath.Base(source), ".c"))
	run(t, exec.Command(compiler, "-O2", "-Wall", "-Werror", "-static", "-pthread", "-o", program, source, "-lm"))
	return program
}

// up starts a chip with the image, for the rest of the test.
func up(t *testing.T, kernels int) *rig.Chip {
	t.Helper()
	debian(t)
	return upWith(t, rookery(t), "--image", imageName, "--kernels", strconv.Itoa(kernels))
}

func upWith(t *testing.T, b rig.Binary, flags ...string) *rig.Chip {
	t.Helper()
	chip := must(b.Up(within(t, 1), append(flags, "--durability", "crash")...))(t)
	t.Cleanup(func() {
		if err := chip.Down(); err != nil {
			t.Error(err)
		}
	})
	noting(t, func(d *dossier) { d.chips, d.folders = append(d.chips, chip), append(d.folders, chip.State) })
	return chip
}

func status(t *testing.T, chip *rig.Chip) rig.Status {
	t.Helper()
	return must(chip.Status(within(t, 1)))(t)
}

// waitUntil ends the test if a condition does not come to hold. what completes "waited in vain until ...".
func waitUntil(t *testing.T, what string, holds func() bool) {
	t.Helper()
	if !eventually(holds) {
		t.Fatal("waited in vain until " + what)
	}
}

func awaitWhole(t *testing.T, chip *rig.Chip) {
	t.Helper()
	if !eventually(func() bool { return status(t, chip).Whole() }) {
		t.Fatalf("the chip did not become whole:\n%s", run(t, on(t, chip, "status")))
	}
}

// unharmed fails unless the same processes still run the chip, and all of it runs. One that crashed would have been replaced.
func unharmed(t *testing.T, chip *rig.Chip, before rig.Status) {
	t.Helper()
	awaitWhole(t, chip)
	after := status(t, chip)
	for i, in := range after.Instances {
		if in.PID != before.Instances[i].PID || after.Kernels[i].State == "halted" {
			t.Errorf("instance %d was process %d, and is %d; its kernel is %s", i, before.Instances[i].PID, in.PID, after.Kernels[i].State)
		}
	}
}

// within gives a context for so many small programs' worth of work. It ends with the test, once any evidence has been kept.
func within(t *testing.T, programs int) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(programs)**patience)
	t.Cleanup(cancel)
	d := noting(t, func(*dossier) {})
	if t.Context().Err() != nil { // the clean-ups have begun
		cancel()
		return ctx
	}
	context.AfterFunc(t.Context(), func() {
		d.keepIfFailed()
		cancel()
	})
	return ctx
}

// run returns a command's stdout, and fails the test if the command fails.
func run(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	dawdle()
	return must(rig.Output(cmd))(t)
}

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}
