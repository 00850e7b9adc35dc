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
