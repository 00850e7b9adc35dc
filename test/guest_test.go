package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

// TestGuests runs every case of guest/tests on its reference, on 1 kernel and on 8. To run one:
//
//	go test ./test -run Guests/futex/requeue/8
func TestGuests(t *testing.T) {
	rookery(t)
	need.Programs(t, "qemu-riscv64-static")
	for _, source := range must(filepath.Glob("../guest/tests/*.c"))(t) {
		subject := strings.TrimSuffix(filepath.Base(source), ".c")
		t.Run(subject, func(t *testing.T) {
			t.Parallel()
			native, cross := compile(t, "gcc", source), compile(t, crossCompiler, source)
			onHost := strings.Fields(run(t, exec.Command(native, "--list")))
			for line := range strings.Lines(run(t, exec.Command("qemu-riscv64-static", cross, "--list"))) {
				name, kind, _ := strings.Cut(strings.TrimSpace(line), " ")
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					if kind == "root" && os.Geteuid() == 0 {
						kind = "linux"
					}
					if kind == "mounts" && os.Geteuid() == 0 {
						t.Run("linux", func(t *testing.T) { needRootMounts(t); runOnHost(t, native, name) })
					} else if kind == "linux" && slices.Contains(onHost, name) {
						t.Run("linux", func(t *testing.T) { runOnHost(t, native, name) })
					} else if kind == "linux" {
						t.Run("qemu", func(t *testing.T) { runOnHost(t, "qemu-riscv64-static", cross, name) })
					}
					for _, kernels := range []int{1, 8} {
						t.Run(fmt.Sprint(kernels), func(t *testing.T) { runOnChip(t, kernels, cross, name) })
					}
				})
			}
		})
	}
}

// TestThreadsOn64Kernels is one process with a thread on each of 64 kernels.
func TestThreadsOn64Kernels(t *testing.T) {
	rookery(t)
	program := compile(t, crossCompiler, "../guest/tests/thread.c")
	for _, name := range []string{"mutex_total", "atomic_total", "condition_variable_total", "neighbouring_bytes_are_not_lost"} {
		t.Run(name, func(t *testing.T) { runOnChip(t, 64, program, name) })
	}
}

func runOnHost(t *testing.T, args ...string) {
	cmd := exec.CommandContext(within(t, 1), args[0], args[1:]...)
	// Not t.TempDir, whose name is too long for a socket's.
	cmd.Env = []string{"TMPDIR=" + must(os.MkdirTemp(scratch, ""))(t)}
	// A case that fails may leave children, which would hold its output open.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	log := must(os.CreateTemp(scratch, ""))(t)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	must(0, cmd.Start())(t)
	for unix.Waitid(unix.P_PID, cmd.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
	_ = rig.SignalGroup(cmd.Process, syscall.SIGKILL) // what it has left behind, if anything
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, must(os.ReadFile(log.Name()))(t))
	}
}

// smallChip has little memory, so that a hog soon meets the limit.
const smallChip = `
[[cores]]
type = "big"
count = %d
clock = "3GHz"
isa = "rv64gc_zba_zbb_zbs_zicond"
memory = "256MiB"
`

func runOnChip(t *testing.T, kernels int, program, name string) {
	chip := []string{"--kernels", fmt.Sprint(kernels)}
	if filepath.Base(program) == "hostile" {
		chip = []string{"--chip", filepath.Join(t.TempDir(), "small.toml")}
		must(0, os.WriteFile(chip[1], fmt.Appendf(nil, smallChip, kernels), 0o644))(t)
	}
	run(t, rookery(t).Command(within(t, 1), slices.Concat([]string{"run"}, chip, []string{"--", program, name})...))
}

func TestCapabilityCallsFromGo(t *testing.T) {
	t.Parallel()
	got := run(t, rig.GoForGuests(within(t, 1), "run", "-exec", rookery(t).Path+" run", "testdata/lend.go"))
	expect(t, "the rights", got, "15 <nil>\n5 <nil>\n<nil>\n0 key has been revoked\n")
}
