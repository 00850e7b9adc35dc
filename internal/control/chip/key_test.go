package chip

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/storage/hostfile"
)

func TestAKeyThatOthersCanReadIsRefused(t *testing.T) {
	dir, err := os.MkdirTemp("/tmp", "key") // others must be able to get there
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	key := filepath.Join(dir, "key")
	if _, err := LoadKey(key); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		dir, key os.FileMode
		refused  bool
	}{{0o755, 0o600, false}, {0o700, 0o644, false}, {0o755, 0o644, true}, {0o711, 0o404, true}} {
		if err := errors.Join(os.Chmod(dir, c.dir), os.Chmod(key, c.key)); err != nil {
			t.Fatal(err)
		}
		_, err := LoadKey(key)
		if refused := errors.Is(err, hostfile.ErrNotPrivate) && strings.Contains(err.Error(), "chmod 600"); refused != c.refused || !refused && err != nil {
			t.Errorf("a key of mode %v in a folder of mode %v: %v", c.key, c.dir, err)
		}
	}
}
