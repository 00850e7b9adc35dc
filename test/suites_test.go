package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
	"rookery/internal/parallel"
	"rookery/internal/storage/store"
)

// TestGoWithoutImage is `go test -exec`, as a user would type it. An example of package sync reads its
// own source, and a guest sees no host file but those of --dir.
func TestGoWithoutImage(t *testing.T) {
	for _, name := range []string{"sync", "sync/atomic", "math", "math/big"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, rig.GoForGuests(within(t, 3), "test", "-short", "-count=1", "-timeout=0", "-exec", rookery(t).Path+" run --kernels 8 --dir .", name))
		})
	}
}

// TestGoWithItsTreeMounted has what else the standard library's tests want of a chip with no image: files beside their own
// folder, an address for localhost, a few utilities, a refusal of raw sockets that they know, and a profile
// that finds a loop which reads the clock.
func TestGoWithItsTreeMounted(t *testing.T) {
	t.Parallel()
	root := strings.TrimSpace(run(t, exec.Command("go", "env", "GOROOT")))
	run(t, rig.GoForGuests(within(t, 3), "test", "-short", "-count=1", "-timeout=0", "-exec", rookery(t).Path+" run --mount "+root+":ro",
		"-run", "^(TestWriter|ExampleAfterFunc_connection|TestIPConn.*|TestStartProcess|TestPgid|TestPrlimitOtherProcess|TestTimeVDSO)$",
		"compress/lzw", "context", "net", "os", "syscall", "runtime/pprof"))
}

// TestGoInImage runs Go's short tests in a copy of GOROOT. It has the machine to itself, since some of
// them look at the clock. qemu-user is not run beside it, because package os hangs there now and then:
// ./compatibility does that.
func TestGoInImage(t *testing.T) {
	debian(t)
	for _, name := range []string{"time", "os", "os/exec", "os/signal", "io/fs", "path/filepath"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			must(0, rig.CopyGoRoot(t.Context(), dir))(t)
			run(t, rig.GoForGuests(t.Context(), "test", "-c", "-o", dir+"/go.test", name))
			run(t, up(t, 8).Command(within(t, 3), rig.Job{
				Dir: dir, Cwd: "src/" + name, Env: []string{"GOROOT=/job"}, Args: []string{"/job/go.test", "-test.short"},
			}))
		})
	}
}

// TestGCCTorture runs GCC's self-checking C programs. A small machine takes an even sample.
func TestGCCTorture(t *testing.T) {
	t.Parallel()
	need.Programs(t, "qemu-riscv64-static", "xz")
	chip := upWith(t, rookery(t).With(store.HomeVariable, t.TempDir()), "--kernels", "8")
	dir := t.TempDir()
	tarballs := must(filepath.Glob("/usr/src/gcc-12/gcc-12*.tar.xz"))(t)
	if len(tarballs) == 0 {
		need.Missing(t, "gcc-12-source")
	}
	run(t, exec.Command("tar", "-xf", tarballs[0], "-C", dir, "--strip-components=3", "--wildcards", "*/testsuite/gcc.c-torture/execute", "*/testsuite/gcc.dg/*.[ch]"))
	sources := must(filepath.Glob(dir + "/gcc.c-torture/execute/*.c"))(t)
	stride := max(1, 16/runtime.NumCPU())

	var onQemu, here atomic.Int32
	parallel.Each(len(sources)/stride, runtime.NumCPU()/2+1, func(i int) error {
		source := sources[i*stride]
		program, ctx := strings.TrimSuffix(source, ".c"), within(t, 1)
		defer os.Remove(program)
		qemu := exec.CommandContext(ctx, "prlimit", "--cpu=10", "--core=0", "qemu-riscv64-static", program) // a few never end
		if exec.Command(crossCompiler, "-O2", "-w", "-static", "-o", program, source, "-lm").Run() != nil || qemu.Run() != nil {
			return nil
		}
		onQemu.Add(1)
		if _, err := rig.Output(chip.Command(ctx, rig.Job{Args: []string{program}})); err == nil {
			here.Add(1)
		} else {
			t.Error(err)
		}
		return nil
	})
	t.Logf("of %d programs, qemu-user passes %d, and of those %d pass here", len(sources)/stride, onQemu.Load(), here.Load())
	if int(here.Load()) < (1570/stride)*98/100 || stride == 1 && here.Load() < 1570 {
		t.Error("too few passed")
	}
}
