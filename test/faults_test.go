package test

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// buildRounds builds Lua and counts, once for each line of input. make stays on kernel 1.
const buildRounds = `while read round; do
	rm -f *.o liblua.a lua
	taskset -c 1 make -s -j6 CC='taskset -c 0-7 gcc -std=gnu99' MYCFLAGS=-O0 lua >&2
	sha256sum *.o lua
	seq 20000
	echo "end of $round"
done`

// TestBuildUnderFaults builds again and again while one instance after another is broken, first the one
// that runs make. Every build must give what an undisturbed one gave, and so must stdout.
func TestBuildUnderFaults(t *testing.T) {
	t.Parallel()
	const kernels, makesKernel, keeper = 8, 1, 8
	s, _ := debian(t)
	chip, dir, backup := up(t, kernels), t.TempDir(), t.TempDir()
	run(t, exec.Command("cp", "-aT", must(rig.Sources(t.Context(), s, "lua5.4"))(t)+"/src", dir))
	job := rig.Shell(dir, buildRounds)
	calm := chip.Command(within(t, 4), job)
	calm.Stdin = strings.NewReader("0\n")
	want := strings.TrimSuffix(run(t, calm), "end of 0\n")
	files := onHost(t, dir, "sha256sum *.o lua; rm *.o lua")

	cmd := chip.Command(within(t, 12), job)
	stdout := bufio.NewReader(must(cmd.StdoutPipe())(t))
	var stderr transcript
	cmd.Stderr = &stderr
	build := begin(t, cmd)
	faultsOver, rounds := make(chan struct{}), make(chan int)
	go func() {
		defer close(rounds)
		defer build.stdin.Close()
		for round := 1; t.Context().Err() == nil; round++ {
			fmt.Fprintln(build.stdin, round)
			for line := range strings.Lines(fmt.Sprint(want, "end of ", round, "\n")) {
				if got, err := stdout.ReadString('\n'); got != line {
					t.Errorf("in round %d stdout has %q where %q is due (%v); stderr: %s", round, got, line, err, &stderr)
					return
				}
			}
			select {
			case <-faultsOver:
				rounds <- round
				return
			default:
			}
		}
	}()
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it has ended, unless the test failed
		<-rounds
	})

	if !eventually(func() bool { return strings.Contains(run(t, on(t, chip, "ps")), "cc1") }) {
		t.Fatal("the build does not begin")
	}
	random := rand.New(rand.NewPCG(4, 1))
	fault := func(what string, id int) { run(t, on(t, chip, "fault", what, strconv.Itoa(id))) }
	// Instance n runs kernel n, so the chip is stuck until the kernel has been taken over.
	awaitTakeOver := func(id int) {
		if id != keeper && !eventually(func() bool { k := status(t, chip).Kernels[id]; return k.State == "running" && k.Instance != id }) {
			t.Fatalf("nobody took over from instance %d", id)
		}
	}
	for i, id := range []int{makesKernel, 0, 2, 3, 4, 5, 6, 7, keeper} {
		disk := status(t, chip).All()[id].Dir
		must(0, rig.CopyDisk(disk, backup))(t)
		kinds := []string{"kill", "pause", "wipe", "age", "corrupt"}
		if id != makesKernel && id != keeper {
			kinds = kinds[i%len(kinds):][:1]
		}
		for _, kind := range kinds {
			awaitWhole(t, chip)
			switch kind {
			case "kill", "pause", "wipe":
				fault(kind, id)
			case "age":
				fault("kill", id)
				must(0, rig.CopyDisk(backup, disk))(t)
			case "corrupt":
				fault("kill", id)
				must(0, rig.CorruptDisk(disk, random))(t)
			}
			if awaitTakeOver(id); kind == "pause" {
				fault("resume", id)
			} else {
				fault("restart", id)
			}
		}
	}
	awaitWhole(t, chip)
	close(faultsOver)
	t.Logf("%d builds", <-rounds)
	if rest, _ := stdout.ReadString(0); rest != "" {
		t.Errorf("stdout goes on with %.100q", rest)
	}
	build.ends(0)
	expect(t, "the files", onHost(t, dir, "sha256sum *.o lua"), files)
}
