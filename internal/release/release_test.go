package release

import (
	"io/fs"
	"os/exec"
	"strings"
	"testing"
	"testing/fstest"

	"rookery"
)

func TestSourceIsComplete(t *testing.T) {
	t.Parallel()
	const eachFile = `{{range .GoFiles}}{{$.ImportPath}}/{{.}} {{end}}{{range .SFiles}}{{$.ImportPath}}/{{.}} {{end}}`
	out, err := exec.Command("go", "list", "-deps", "-f", eachFile, "rookery/cmd/rookery").Output()
	if err != nil {
		t.Fatal(err)
	}
	checked := 0
	for file := range strings.FieldsSeq(string(out)) {
		if !strings.HasPrefix(file, "rookery/internal/") {
			continue
		}
		checked++
		if _, err := fs.Stat(rookery.Source, strings.TrimPrefix(file, "rookery/")); err != nil {
			t.Errorf("the version does not cover %s: add a pattern to source.go", file)
		}
	}
	if checked == 0 {
		t.Error("go list named no file of this module")
	}
}

func TestOnlySourceCounts(t *testing.T) {
	t.Parallel()
	hash := func(namesAndTexts ...string) uint64 {
		source := fstest.MapFS{}
		for i := 0; i < len(namesAndTexts); i += 2 {
			source[namesAndTexts[i]] = &fstest.MapFile{Data: []byte(namesAndTexts[i+1])}
		}
		sum, _, err := hashSource(source)
		if err != nil {
			t.Fatal(err)
		}
		return sum
	}
	base := hash("p/a.go", "one", "p/b.go", "two")
	if hash("p/a.go", "one", "p/b.go", "two", "p/a_test.go", "test") != base {
		t.Error("a test changes the version")
	}
	for change, sum := range map[string]uint64{
		"an edit":      hash("p/a.go", "one", "p/b.go", "twO"),
		"a rename":     hash("p/a.go", "one", "p/c.go", "two"),
		"a moved line": hash("p/a.go", "on", "p/b.go", "etwo"),
	} {
		if sum == base {
			t.Errorf("%s leaves the version as it is", change)
		}
	}
}

func BenchmarkVersion(b *testing.B) {
	for b.Loop() {
		if _, _, err := hashSource(rookery.Source); err != nil {
			b.Fatal(err)
		}
	}
}
