package folder

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAKeyIsFarIfItsWayCanStall(t *testing.T) {
	const table = `1 0 8:1 / / rw - ext4 a rw
2 1 0:7 / /a\040b/net rw shared:1 - fuse.sshfs b rw
3 2 0:8 / /a\040b/net/x/tmp rw - tmpfs c rw
4 1 0:9 / /tmp rw - tmpfs d rw
`
	for path, want := range map[string]FarKey{"/a b/net/key": {7, "/a b"}, "/a b/net/x/tmp/key": {8, "/a b"}, "/a b/network": {}, "/tmp/key": {9, ""}} {
		if device, near := farMount(table, path); (FarKey{device, near}) != want {
			t.Errorf("%s: %d and %q, want %v", path, device, near, want)
		}
	}
}

func TestAFarKeyIsLookedAtOnlyOnceItsDiskIsMet(t *testing.T) {
	path := t.TempDir()
	if err := os.WriteFile(path+"/key", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	dir, err := systems{}.open(unix.AT_FDCWD, path)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.close()
	key, err := systems{}.stat(dir.fd, "key")
	if err != nil {
		t.Fatal(err)
	}
	for _, device := range []uint64{key.device, key.device + 1} {
		g := newGuard(markedFolders{})
		if g.add(Limits{FarKeys: []FarKey{{device, path + "/key"}}}); g.hides(dir, "key", key) != (device == key.device) {
			t.Errorf("a key on device %d, and a file on %d: the guard has %v", device, key.device, g.hidden)
		}
	}
}
