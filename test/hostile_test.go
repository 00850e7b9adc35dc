package test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

var (
	grindSeed  = flag.Int("grind-seed", 1, "the seed of TestGrind")
	grindScale = flag.Float64("grind-scale", 0.02, "how many thousand gangs TestGrind runs")
)

// upSmall starts a chip whose kernels have so much memory each.
func upSmall(t *testing.T, kernels int, memory string) *rig.Chip {
	t.Helper()
	file := filepath.Join(t.TempDir(), "small.toml")
	must(0, os.WriteFile(file, fmt.Appendf(nil, "[[cores]]\ntype = \"big\"\ncount = %d\nmemory = %q\n", kernels, memory), 0o644))(t)
	return upWith(t, rookery(t), "--chip", file)
}

// TestGrind lets wild gangs make random calls. Then every instance is killed, so all that they left is saved, loaded or replayed.
func TestGrind(t *testing.T) {
	t.Parallel()
	chip, program := upSmall(t, 4, "256MiB"), compile(t, crossCompiler, "../guest/workloads/grind.c")
	before := status(t, chip)
	grind := func(scale float64) {
		cmd := chip.Command(within(t, 1+int(scale*10)), rig.Job{Args: []string{program, fmt.Sprint(*grindSeed), fmt.Sprint(scale), "wild"}})
		cmd.Stdin = strings.NewReader("\n\n")
		t.Log(run(t, cmd))
	}
	grind(*grindScale)
	unharmed(t, chip, before)
	run(t, on(t, chip, "fault", "restart", "0-3"))
	grind(0)
}

// TestHogs holds a kernel to its limit on memory, whatever a guest asks it to keep.
func TestHogs(t *testing.T) {
	rookery(t)
	// An instance has room for its kernel's 32 MiB, Go's garbage, a checkpoint, and a copy of each of the two other kernels.
	const memory, mostOfAnInstance = "32MiB", 192 << 20
	program := compile(t, crossCompiler, "testdata/hogs.c")
	need.Programs(t, "qemu-riscv64-static")
	for name := range strings.FieldsSeq(run(t, exec.Command("qemu-riscv64-static", program))) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chip := upSmall(t, 3, memory)
			before := status(t, chip)
			ctx, stop := context.WithCancel(within(t, 1))
			peak := make(chan int64, 1)
			go func() {
				defer stop()
				most := int64(0)
				for ; ctx.Err() == nil && most <= mostOfAnInstance; time.Sleep(20 * time.Millisecond) {
					for _, in := range before.Instances {
						most = max(most, residentPeak(in.PID))
					}
				}
				peak <- most
			}()
			said, err := rig.Output(chip.Command(ctx, rig.Job{Args: []string{program, name}}))
			stop()
			most := <-peak
			if t.Logf("%d MiB; %s", most>>20, said); most > mostOfAnInstance {
				run(t, on(t, chip, "fault", "kill", "0-2"))
				t.Fatalf("an instance grew past %d MiB, for a kernel of %s", mostOfAnInstance>>20, memory)
			}
			must(0, err)(t)
			unharmed(t, chip, before)
		})
	}
}

func residentPeak(pid int) (bytes int64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // unharmed misses a process that is gone
	_, rest, _ := strings.Cut(string(text), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}
