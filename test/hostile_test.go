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

	"rookery/internal/rig"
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

// TestCopyBackStaysInItsFolder has a job turn folders into links and links into folders, which a careless
// copy would follow.
func TestCopyBackStaysInItsFolder(t *testing.T) {
	t.Parallel()
	outside, dir := t.TempDir(), t.TempDir()
	onHost(t, outside, "echo secret >file; mkdir sub; echo secret >sub/file")
	onHost(t, dir, fmt.Sprintf("ln -s %s out; ln -s %[1]s/file link; ln -s %[1]s/file other; mkdir -p was/sub; echo a >was/file; echo a >was/sub/file", outside))
	const describe = "find . -printf '%p %m %T@ %s\n' | sort; cat file sub/file"
	before := onHost(t, outside, describe)
	script := fmt.Sprintf(`! cat link out/file
		rm out link; mkdir -p out/sub; echo mine | tee out/file out/sub/file link >/dev/null; chmod 777 out link
		rm -r was; ln -s %s was; ln -s %[1]s/sub new; touch -h -d 2001-01-01 other new
		mkdir -p %[1]s/sub; echo mine | tee was/file new/file new/more other >/dev/null`, outside)
	expect(t, "what the job read", run(t, runInImage(t, "--dir", dir, "sh", "-ec", script)), "")
	expect(t, "the files outside", onHost(t, outside, describe), before)
	expect(t, "the files inside", onHost(t, dir, "cat link out/sub/file; readlink was"), "mine\nmine\n"+outside+"\n")
}
