package test

import (
	"os/exec"
	"strings"
	"testing"
)

// TestStoriesComeOutAsOnLinux compares random steps on memory, files and names with the host's Linux. The program itself
// compares one kernel with several.
func TestStoriesComeOutAsOnLinux(t *testing.T) {
	t.Parallel()
	const source = "../guest/workloads/thrice.c"
	args := []string{"1", "0.005", "linux"}
	var told [2][]string
	for i, cmd := range []*exec.Cmd{
		rookery(t).Command(within(t, 1), append([]string{"run", "--kernels", "4", compile(t, crossCompiler, source)}, args...)...),
		exec.CommandContext(within(t, 1), compile(t, "gcc", source), args...),
	} {
		cmd.Stdin = strings.NewReader("\n\n")
		told[i] = strings.Split(run(t, cmd), "\n")
	}
	for i, want := range told[1] {
		if told[0][i] != want {
			t.Fatalf("the chip says %q, and Linux %q", told[0][i], want)
		}
	}
}
