package limits

import (
	"os"
	"path/filepath"
	"testing"
)

func TestLimitsOfControlGroups(t *testing.T) {
	root := t.TempDir()
	for name, limit := range map[string]string{
		"a/memory.max": "300", "a/b/memory.max": "max",
		"memory/a/memory.limit_in_bytes": "200", "memory/a/b/memory.limit_in_bytes": "9223372036854771712",
	} {
		name = filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(name, []byte(limit+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for memberships, want := range map[string]uint64{
		"0::/a/b\n":                       300,
		"5:pids:/\n4:memory:/a/b\n0::/\n": 200,
		"5:pids:/a/b\n4:memory:/\n0::/\n": unlimited,
	} {
		if got := leastOverGroups(memberships, root, "memory", "memory.limit_in_bytes", "memory.max"); got != want {
			t.Errorf("%q: got %d, want %d", memberships, got, want)
		}
	}
}
