package hostfile

import (
	"strings"
	"testing"
)

func TestBuildsWithNoIDAreToldApart(t *testing.T) {
	const note = "\x04\x00\x00\x00Go\x00\x00"
	of := func(head, code string) string {
		return buildOf(strings.NewReader(head + strings.Repeat("\x00", 64<<10) + code))
	}
	for _, head := range []string{"", note + "redacted"} {
		if old, next, again := of(head, "old"), of(head, "new"), of(head, "old"); old == next || old != again {
			t.Errorf("builds that begin with %q are called %q, %q and %q", head, old, next, again)
		}
	}
	if id := of(note+"a/b/c/d", ""); id != "a/b/c/d" {
		t.Errorf("a build with an id is called %q", id)
	}
}
