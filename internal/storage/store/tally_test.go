package store

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"rookery/internal/harness/need"
	"rookery/internal/storage/image"
)

func TestAMergeWhoseFstatFailsKeepsTheHolds(t *testing.T) {
	const traced = "ROOKERY_TEST_TRACED_STORE"
	if dir := os.Getenv(traced); dir != "" {
		if err := new(Tally).Merge(Claim{Store(dir), "chip-a"}); !errors.Is(err, syscall.EIO) {
			t.Errorf("it gave %v", err)
		}
		return
	}
	need.Programs(t, "strace")
	c := Claim{must(Open(t.TempDir())), "chip-a"}
	hold := c.path(holdPrefix + "ended")
	must(0, errors.Join(c.make(), os.WriteFile(c.path(keptName), nil, 0o600), os.WriteFile(hold, Needs{image.Sum([]byte("a")): plainFile}.records(), 0o600)))
	cmd := exec.Command("strace", "-fo", os.DevNull, "-P", c.path(keptName), "-e", "inject=fstat:error=EIO", os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), traced+"="+string(c.store))
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	must(os.Stat(hold))
}
