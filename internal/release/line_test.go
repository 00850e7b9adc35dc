package release

import (
	"io/fs"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"rookery"
)

// listed returns a field of each package under internal, by the package's path from the module's root.
func listed(t *testing.T, field string) map[string][]string {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, "rookery/internal/...").Output()
	if err != nil {
		t.Fatal(err)
	}
	lists := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(out), "rookery/", "")) {
		words := strings.Fields(line)
		lists[words[0]] = words[1:]
	}
	return lists
}

func TestTheLineHolds(t *testing.T) {
	t.Parallel()
	imports, all := listed(t, "Imports"), listed(t, "Deps")
	replays := []string{"internal/kernel", "internal/riscv", "internal/machine", "internal/codec"}
	encoders := []string{
		"internal/codec", "internal/replication/wire", "internal/replication/channel", "internal/replication/commit", "internal/replication/wal",
		"internal/replication/snapshot", "internal/replication/members", "internal/control/chip/statedir", "internal/control/controller",
	}
	computing := []string{"cmp", "encoding/binary", "iter", "maps", "math", "math/bits", "slices", "sort", "time", "internal/machine", "internal/tuning"}
	for _, folder := range slices.Concat(above, beneath) {
		if _, exists := imports[folder]; !exists {
			t.Errorf("there is no package %s", folder)
		}
	}
	for pkg := range imports {
		for _, used := range all[pkg] {
			if isAmong(replays, pkg) && isOutside(used) {
				t.Errorf("%s is part of a replay, and depends on %s: take that out of line.go", pkg, used)
			}
		}
		for _, used := range imports[pkg] {
			switch {
			case !isOutside(pkg) && isAmong(above, used):
				t.Errorf("%s is inside the line, and imports %s: take that out of line.go", pkg, used)
			case isAmong(above, pkg) && isAmong(encoders, used):
				t.Errorf("%s imports %s, so it can make frames or state files: take it out of line.go", pkg, used)
			case isAmong(beneath, pkg) && !slices.Contains(computing, used):
				t.Errorf("%s imports %s, so it may do more than compute: take it out of line.go", pkg, used)
			}
		}
	}
	text, err := fs.ReadFile(rookery.Source, nameFile)
	if !regexp.MustCompile(`^package release\n\n(//.*\n)*const Name = "[0-9.]+"\n$`).Match(text) {
		t.Errorf("%s must declare Name and nothing else (%v)", nameFile, err)
	}
}

func TestOnlyWhatIsInsideKeepsBuildsApart(t *testing.T) {
	t.Parallel()
	baseInside, baseOutside, _ := hashSource(fstest.MapFS{})
	for path, isInside := range map[string]bool{
		"go.sum": true, "internal/release/line.go": true, "internal/riscv/jit/a.go": true, "internal/new/a.go": true, "internal/observe/webs/a.go": true,
		nameFile: false, "internal/observe/web/a.go": false, "internal/harness/check/wire/a.go": false,
	} {
		inside, outside, err := hashSource(fstest.MapFS{path: {}})
		if err != nil || (inside != baseInside) != isInside || (outside != baseOutside) == isInside {
			t.Errorf("%s changes the wrong hash (%v)", path, err)
		}
	}
	for pair, want := range map[[2]string]bool{
		{"0.4.0+aa.01", "0.4.1+aa.02"}: true, {"0.3.0+aa", "0.3.0+aa"}: true,
		{"0.4.0+aa.01", "0.4.0+ab.01"}: false, {"0.3.0+aa", "0.4.0+aa.01"}: false, {"0.2.0+aa", "0.3.0+aa"}: false, {"id.of/one", "id.of/two"}: false,
	} {
		if Compatible(pair[0], pair[1]) != want || Compatible(pair[1], pair[0]) != want {
			t.Errorf("Compatible%q is not %v", pair, want)
		}
	}
}
