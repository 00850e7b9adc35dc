package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// vectorChip has two lengths of vectors, and cores with none.
const vectorChip = `
cores = [
	{type = "short", count = 4, isa = "rva23u64_zbc_zbkb_zfh_zvfh"},
	{type = "long", count = 2, isa = "rva23u64", vlen = 1024},
	{type = "plain", count = 2},
]`

func TestVectors(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	program, file := dir+"/vectors", dir+"/chip.toml"
	must(0, os.WriteFile(file, []byte(vectorChip), 0o644))(t)
	run(t, exec.Command(crossCompiler, "-O2", "-Wall", "-Werror", "-march=rv64gcv", "-static", "-pthread", "-o", program, "testdata/vectors.c"))
	chip := upWith(t, rookery(t), "--chip", file)
	start := func(args ...string) *exec.Cmd {
		return chip.Command(within(t, 1), rig.Job{Args: append([]string{program}, args...)})
	}
	for line := range strings.Lines(run(t, start("--list"))) {
		name, _, _ := strings.Cut(line, " ")
		t.Run(name, func(t *testing.T) { run(t, start(name)) })
	}
	t.Run("gdb reads and writes them", func(t *testing.T) {
		cmd := rookery(t).Command(within(t, 1), "run", "--chip", file, "--gdb", "0", program, "show")
		debugCommand(t, cmd, 42, `\$1 = 16\n\$2 = 3\n\$3 = 20\n`,
			"break filled", "continue", "print $vlenb", "print $vl", "print/d $v1.b[1]", "set var $v1.b[0] = 42", "continue")
	})
	t.Run("they survive take-overs", func(t *testing.T) {
		for _, kernel := range []int{1, 4} {
			cmd := start("count", fmt.Sprint(kernel))
			answers := bufio.NewReader(must(cmd.StdoutPipe())(t))
			input := must(cmd.StdinPipe())(t)
			must(0, cmd.Start())(t)
			check := func() {
				fmt.Fprintln(input)
				expect(t, "the count", must(answers.ReadString('\n'))(t), "right\n")
			}
			check()
			before := status(t, chip).Counters["takeovers"]
			run(t, on(t, chip, "fault", "kill", fmt.Sprint(kernel)))
			check()
			run(t, on(t, chip, "fault", "restart", fmt.Sprint(kernel)))
			awaitWhole(t, chip)
			check()
			input.Close()
			must(0, cmd.Wait())(t)
			if status(t, chip).Counters["takeovers"] == before {
				t.Error("nothing was taken over")
			}
		}
	})
}

// TestCompiledVectorCode has the image's gcc vectorize the workload, and wants the answers of its scalar build at both lengths.
func TestCompiledVectorCode(t *testing.T) {
	t.Parallel()
	debian(t)
	dir := t.TempDir()
	must(0, os.WriteFile(dir+"/chip.toml", []byte(vectorChip), 0o644))(t)
	run(t, exec.Command("cp", "../guest/workloads/vector.c", dir))
	run(t, rookery(t).Command(within(t, 2), "run", "--chip", dir+"/chip.toml", "--image", imageName, "--dir", dir, "sh", "-ec", `
		gcc -O3 -march=rv64gcv_zba_zbb_zbs_zicond_zfa_zcb_zvbb -o vector vector.c
		gcc -O3 -o scalar vector.c
		objdump -d vector | grep -q vsetvli
		for kernel in matrix checksum search pixels; do
			want=$(./scalar $kernel 1 2)
			for cpu in 0 4; do test "$(taskset -c $cpu ./vector $kernel 1 2)" = "$want"; done
		done`))
}
