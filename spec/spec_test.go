// Package spec holds models of the protocols. README.md lists them.
package spec

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The designs, at bounds that take seconds. README.md has larger ones.
var designs = []string{
	"windows -log 2 -terms 3 -window 2",
	"windows -log 3 -terms 2 -window 1 -checkpoints",
	"recovery -images=false",
	"recovery -terms 1",
	"recovery -seats 4 -images=false -terms 1 -rounds 1",
	"recovery -seats 5 -images=false -terms 1 -rounds 1",
}

// Each of these must be found to lose data or to fork history.
var wrongVariants = []string{
	"windows -variant two-hold",
	"windows -variant heir-runs-early -window 1",
	"windows -variant heir-cuts",
	"windows -variant past-cut",
	"windows -variant newest-cut-only",
	"windows -variant any-term -window 1",
	"windows -variant forwarded",
	"windows -variant checkpoint-final",
	"recovery -images=false -variant one-pass",
	"recovery -images=false -variant old-reports",
	"recovery -images=false -variant two-reports",
	"recovery -images=false -variant no-fence",
	"recovery -images=false -variant fence-in-memory -terms 1 -rounds 3",
	"recovery -images=false -variant longest-log",
	"recovery -images=false -variant no-epoch",
	"recovery -images=false -variant learner-drops",
	"recovery -images=false -variant id-from-disk",
	"recovery -images=false -variant tail-committed",
	"recovery -images=false -variant votes-early",
	"recovery -images=false -variant two-bad",
	"recovery -images=false -variant two-bad -seats 5 -terms 1 -rounds 1",
}

func TestSurvivalModels(t *testing.T) {
	if testing.Short() {
		t.Skip("the models take a minute of CPU")
	}
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir, "./windows", "./recovery").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	check := func(commands []string, verdict string) {
		for _, command := range commands {
			t.Run(command, func(t *testing.T) {
				t.Parallel()
				words := strings.Fields(command)
				out, err := exec.Command(filepath.Join(dir, words[0]), words[1:]...).CombinedOutput()
				if err != nil || !strings.Contains(string(out), verdict) {
					t.Errorf("wanted %q: %v\n%s", verdict, err, out)
				}
			})
		}
	}
	check(designs, ": holds")
	check(wrongVariants, ": VIOLATED")
}
