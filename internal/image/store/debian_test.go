package store

import (
	"testing"

	"rookery/internal/image"
)

// The TCP kind can take two processes' changes of mode in the wrong order.
func TestFakerootIsTheSystemVKind(t *testing.T) {
	var b image.Builder
	for _, name := range []string{"usr/bin/fakeroot-sysv", "usr/bin/fakeroot-tcp"} {
		check(t, b.Add(name, image.Entry{Mode: image.Regular | 0o755}))
	}
	check(t, must(Open(t.TempDir()+"/store")).configureDebian(&b))
	if link, _ := b.Get("usr/bin/fakeroot"); link.Target != "fakeroot-sysv" {
		t.Errorf("fakeroot leads to %q", link.Target)
	}
}
