package test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// Each story is played on the host alone too, and each of its steps must give the same events. Their order is left out, and so are
// repeats: both depend on whether the folder's server looks in the middle of a step.
func TestAWatchIsToldWhatTheHostDoesToNames(t *testing.T) {
	t.Parallel()
	const setUp = "mkdir -p src/sub other far; echo 1 >src/f; echo 2 >new"
	native, guest := compile(t, "gcc", "testdata/watcher.c"), compile(t, crossCompiler, "testdata/watcher.c")
	for name, c := range map[string]struct {
		watched string
		steps   []string
	}{
		"a file is replaced":               {"src/f", []string{"mv new src/f"}},
		"a file is removed":                {"src/f", []string{"rm src/f"}},
		"a file is made anew":              {"src", []string{"ln src/f keep; rm src/f; echo 2 >src/f"}},
		"a file is saved by vim":           {"src/f", []string{"mv src/f src/f~; echo 2 >src/f; rm src/f~"}},
		"a directory is moved and removed": {"src/sub", []string{"mv src/sub src/t; rmdir src/t"}},
		"a new file is linked":             {"src", []string{"echo 2 >src/n; ln src/n far"}},
		"a link is made":                   {"src", []string{"ln src/f src/g"}},
		"a log is rotated":                 {"src/f", []string{"mv src/f src/g; echo 2 >src/f", "echo 3 >>src/g"}},
		"a file changes places":            {"src other", []string{"mv src/f other/g"}},
		"a directory is renamed":           {"src src/sub", []string{"mv src/sub src/sub2", "mkdir src/sub2/new"}},
		"a directory is moved away":        {"src/sub", []string{"mv src/sub src/moved", "mkdir src/moved/new"}},
	} {
		play := func(t *testing.T, dir string, watcher *exec.Cmd, due [][]string) (told [][]string) {
			watcher.Args, watcher.Dir = append(watcher.Args, strings.Fields(c.watched)...), dir
			s := begin(t, watcher)
			s.await("watching\n")
			for i, step := range c.steps {
				onHost(t, dir, step)
				s.enter(fmt.Sprintln(len(due[i])))
				waitUntil(t, "the events", func() bool { return strings.Count(s.stdout.String(), ".\n") > i })
				events := strings.Fields(strings.TrimSuffix(strings.Split(s.stdout.String(), "\n")[i+1], "."))
				told = append(told, slices.Compact(slices.Sorted(slices.Values(events))))
			}
			return told
		}
		for _, way := range [][]string{{"run", "--kernels", "3", "--dir", ".", guest}, {"riscv64", guest}} {
			t.Run(name+" under "+way[0], func(t *testing.T) {
				t.Parallel()
				want := play(t, folderWith(t, setUp), exec.CommandContext(within(t, 1), native), make([][]string, len(c.steps)))
				got := play(t, folderWith(t, setUp), rookery(t).With("ROOKERY_STATE", "").Command(within(t, 1), way...), want)
				expect(t, "the events", fmt.Sprint(got), fmt.Sprint(want))
			})
		}
	}
}
