package upgrade_test

import (
	"os"
	"path/filepath"
	"testing"
)

// thirdVersion is 0.3.0.
var thirdVersion = builtAt("6d5399bb", ".")

func TestEverythingOfTheThirdReleaseOpens(t *testing.T) { testEverythingOpens(t, thirdVersion) }

func testEverythingOpens(t *testing.T, version func(*testing.T) string) {
	t.Parallel()
	for name, carry := range map[string]func(*testing.T, furnished) furnished{
		"chip": func(t *testing.T, old furnished) furnished {
			now := old.in(old.with(thisVersion(t)))
			now.do("upgrade")
			check(t, os.RemoveAll(now.state+"/previous"))
			return now
		},
		"archive": func(t *testing.T, old furnished) furnished {
			file := filepath.Join(t.TempDir(), "backup")
			old.do("export", file)
			old.do("down")
			now := old.in(newSite(t, thisVersion(t)))
			now.do("up", "--from", file, "--host-memory", "1GiB")
			check(t, os.RemoveAll(old.state))
			return now
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := furnish(t, version(t))
			want := old.everything()
			now := carry(t, old)
			now.prune()
			now.do("up")
			same(t, "the new chip", now.everything(), want)
			now.useUp()
		})
	}
}
