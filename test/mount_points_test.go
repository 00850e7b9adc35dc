package test

import (
	"fmt"
	"testing"
)

func TestAJobsUmaskDoesNotShutTheWayToItsMounts(t *testing.T) {
	t.Parallel()
	chip := up(t, 2)
	job := fmt.Sprintf("umask 077; %s exec --state %s --mount %s:/tmp/a/b/c -- stat -c %%a /tmp/a /tmp/a/b", chip.Binary.Path, chip.State, t.TempDir())
	expect(t, "the modes", onHost(t, ".", job), "755\n755\n")
}
