package test

import (
	"os/exec"
	"testing"
)

func TestTheAuditTellsAMovedKernelFromOneBehindACut(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("needs python3")
	}
	if out, err := exec.Command("python3", "-B", "testdata/stranded.py").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestTheAuditReadsNoFIFO(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("needs python3")
	}
	dir := t.TempDir()
	onHost(t, dir, "mkfifo fifo; printf text >plain; ln -s 100644 link")
	cmd := exec.CommandContext(within(t, 1), "python3", "-B", "-c", "import errands, sys; print(errands.texts(sys.argv[1]))", dir)
	cmd.Dir, cmd.Env = "audit", append(cmd.Environ(), "ROOKERY=", "AGENT=")
	expect(t, "the texts", run(t, cmd), "{'plain': 'text'}\n")
}
