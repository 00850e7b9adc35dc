package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/replication/instance"
)

// Each stretch of each log is replayed from its checkpoint, and a kernel that diverges halts. The tree is larger than every window and
// budget of a folder's gateway: 128 neighbours, 512 names a page, 1,024 names ahead, 8,192 retained files, and 32,768 cached ones.
func TestRealWorkInALargeFolderReplaysExactly(t *testing.T) {
	t.Parallel()
	const directories, files = 30, 1200
	debian(t)
	dir := t.TempDir()
	for d := range directories {
		sub := filepath.Join(dir, fmt.Sprint("d", d))
		must(0, os.Mkdir(sub, 0o755))(t)
		for f := range files {
			must(0, os.WriteFile(filepath.Join(sub, fmt.Sprintf("f%d.c", f)), fmt.Appendf(nil, "int x%d;\n", f), 0o644))(t)
		}
	}
	chip := upWith(t, rookery(t).With(instance.RehearseVariable, "1s"), "--image", imageName, "--kernels", "4")
	got := run(t, chip.Command(within(t, 4), rig.Shell(dir, `
		for round in 1 2; do
			find . -name "f${round}0?.c" -delete
			sed -i s/int/long/ d$round/f11??.c
			taskset 2 grep -r long d? | wc -l
			make -s -j4 -C d$round f1.o f2.o f3.o f4.o
			cp -r d$round /tmp; rm /tmp/d$round/f7*; cat /tmp/d$round/*.c | wc -l
			find . -name '*.c' | wc -l
		done`)))
	if want := "100\n1079\n35700\n200\n1069\n35400\n"; got != want {
		t.Errorf("the job counted %q, want %q", got, want)
	}
	for id := range 4 {
		if log := must(os.ReadFile(filepath.Join(chip.State, "processes", fmt.Sprint(id, ".log"))))(t); !strings.Contains(string(log), "rehearsed") {
			t.Errorf("instance %d has replayed nothing:\n%s", id, log)
		}
	}
}
