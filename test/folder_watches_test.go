package test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

// closeLater keeps descriptor 3 open until closeNow.
const (
	closeLater = "(read x <go; exec 3>&-; echo >gone) >/dev/null 2>&1 &"
	closeNow   = "echo >go; read x <gone"
)

// Each story is played on the host alone too, and each of its steps must give the same events. Their order is left out, and so are
// repeats: both depend on whether the folder's server looks in the middle of a step.
func TestAWatchIsToldWhatTheHostDoesToNames(t *testing.T) {
	t.Parallel()
	const setUp = "mkdir -p src/sub other far; echo 1 >src/f; echo 2 >new"
	const write = "mkfifo go gone; exec 3>>src/f; echo 1 >&3; " + closeLater
	native, guest := compile(t, "gcc", "testdata/watcher.c"), compile(t, crossCompiler, "testdata/watcher.c")
	for name, c := range map[string]struct {
		watched string
		steps   []string
	}{
		"a file is replaced":                 {"src/f", []string{"mv new src/f"}},
		"a file is removed":                  {"src/f", []string{"rm src/f"}},
		"a file is made anew":                {"src", []string{"ln src/f keep; rm src/f; echo 2 >src/f"}},
		"a file is saved by vim":             {"src/f", []string{"mv src/f src/f~; echo 2 >src/f; rm src/f~"}},
		"a directory is moved and removed":   {"src/sub", []string{"mv src/sub src/t; rmdir src/t"}},
		"a new file is linked":               {"src", []string{"echo 2 >src/n; ln src/n far"}},
		"a link is made":                     {"src", []string{"ln src/f src/g"}},
		"a log is rotated":                   {"src/f", []string{"mv src/f src/g; echo 2 >src/f", "echo 3 >>src/g"}},
		"a file changes places":              {"src other", []string{"mv src/f other/g"}},
		"a directory is renamed":             {"src src/sub", []string{"mv src/sub src/sub2", "mkdir src/sub2/new"}},
		"a directory above is moved away":    {"src/sub", []string{"mv src far", "mkdir far/src/sub/new"}},
		"a file's directory is moved away":   {"src/f", []string{"mv src far", "echo 3 >>far/src/f"}},
		"a directory above is renamed":       {"src/sub src/f", []string{"mv src s", "mkdir s/sub/new; echo 3 >>s/f"}},
		"a file moves by a link":             {"src/f", []string{"ln src/f src/g", "rm src/f", "echo 3 >>src/g"}},
		"a file is touched":                  {"src src/f", []string{"touch src/f"}},
		"a file is written and given a mode": {"src", []string{"echo 3 >>src/f; chmod 600 src/f"}},
		"a file is cut by its name":          {"src", []string{"perl -e 'truncate q(src/f), 1'"}},
		"a file is closed late":              {"src", []string{"mkfifo go gone; exec 3>src/n 4>>src/f; echo 1 >&3; echo 1 >&4; (read x <go; exec 3>&- 4>&-; echo >gone) >/dev/null 2>&1 &", "echo >go; read x <gone"}},
		"a file is renamed and then closed":  {"src src/f", []string{write, "mv src/f src/g", closeNow}},
		"a file is closed and then renamed": {"src src/f", []string{
			`mkfifo wrote go gone; perl -e 'open F, q(>>src/f); syswrite F, 1; syswrite STDOUT, $/; open G, q(go); <G>; close F; rename q(src/f), q(src/g); open G, q(>gone); print G $/' >wrote 2>&1 & read x <wrote`, closeNow}},
		"a file with two names is closed late": {"src/f", []string{"ln src/f src/g", write, closeNow}},
		"a file loses both its names":          {"src src/f", []string{"ln src/f src/g", "rm src/f src/g"}},
		"a file moves to where nobody looks":   {"src/f", []string{"mv src/f far", "echo 3 >>far/f"}},
		"a file moves up":                      {"src/f", []string{"mv src/f .", "echo 3 >>f"}},
		"a directory is moved away":            {"src/sub", []string{"mv src/sub src/moved", "mkdir src/moved/new"}},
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

// The command is the folder's server, and is paused so that it cannot look until all has gone.
func TestWatchesAreToldOfAllThatGoesWithADirectory(t *testing.T) {
	t.Parallel()
	guest := compile(t, crossCompiler, "testdata/watcher.c")
	want := strings.Fields(`d/f:attrib d/f:deleted d/f:ignored d/f:delete d/out:from d/sub/g:attrib d/sub/g:deleted d/sub/g:ignored
		d/sub/g:delete d/sub:deleted d/sub:ignored d/sub:delete d:deleted d:ignored`)
	for _, way := range [][]string{{"run", "--kernels", "3", "--dir", ".", guest}, {"riscv64", guest}} {
		t.Run(way[0], func(t *testing.T) {
			t.Parallel()
			dir := folderWith(t, "mkdir -p d/sub; touch d/f d/out d/sub/g")
			s := begin(t, in(dir, rookery(t).With("ROOKERY_STATE", "").Command(within(t, 1), append(way, "d", "d/f", "d/sub", "d/sub/g")...)))
			s.await("watching\n")
			s.stop()
			onHost(t, dir, "mv d/out .; rm -r d")
			s.resume()
			s.enter(fmt.Sprintln(len(want)))
			s.await(".\n")
			events := slices.Compact(slices.Sorted(strings.FieldsSeq(s.stdout.String())))
			expect(t, "the events", fmt.Sprint(events), fmt.Sprint(slices.Sorted(slices.Values(append([]string{".", "watching"}, want...)))))
		})
	}
}

// The command is paused likewise. No job has seen the file's other name.
func TestAWatchEndsWithALastNameThatIsOutsideTheFolder(t *testing.T) {
	t.Parallel()
	root := folderWith(t, "mkdir -p p/d; : >p/d/f; ln p/d/f g")
	guest := compile(t, crossCompiler, "testdata/watcher.c")
	s := begin(t, rookery(t).With("ROOKERY_STATE", "").Command(within(t, 1), "run", "--kernels", "3", "--dir", root+"/p", guest, "d/f"))
	s.await("watching\n")
	s.stop()
	onHost(t, root, "rm g p/d/f")
	s.resume()
	s.enter("3\n")
	s.await("d/f:deleted")
}

func TestAWatchIsToldOfACloseAfterALostServer(t *testing.T) {
	t.Parallel()
	guest := compile(t, crossCompiler, "testdata/watcher.c")
	for name, meanwhile := range map[string]bool{"under the next": false, "with none": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chip, dir := upWith(t, rookery(t), "--kernels", "3"), folderWith(t, "mkdir d; : >d/f; mkfifo go gone")
			s := begin(t, on(t, chip, "exec", "--dir", dir, guest, "d"))
			s.await("watching\n")
			onHost(t, dir, "exec 3>>d/f; echo 1 >&3; "+closeLater)
			s.enter("1\n")
			s.await("d/f:modify .\n")
			server := status(t, chip).FolderServer
			if server <= 0 {
				t.Fatal("no process serves the folder")
			}
			if meanwhile {
				must(0, rig.Signal(server, syscall.SIGSTOP))(t)
				onHost(t, dir, closeNow)
			}
			must(0, rig.Signal(server, syscall.SIGKILL))(t)
			if !meanwhile {
				onHost(t, dir, "mkdir d/new")
				s.enter("1\n")
				s.await("\nd/new:create .\n")
				onHost(t, dir, closeNow)
			}
			s.enter("1\n")
			s.await("\nd/f:close .\n")
		})
	}
}

func TestAWatchedFileWithANameOutsideIsNotDeleted(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "mkdir p; echo 1 >p/f; echo 2 >p/g; ln p/f .")
	s := begin(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--dir", dir+"/p", compile(t, crossCompiler, "testdata/watcher.c"), "f", "g"))
	s.await("watching\n")
	onHost(t, dir, "rm p/f")
	s.enter("1\n")
	s.await(".\n")
	onHost(t, dir, "echo 3 >>p/g")
	s.enter("2\n")
	waitUntil(t, "the events", func() bool { return strings.Count(s.stdout.String(), ".\n") == 2 })
	events := slices.Compact(slices.Sorted(strings.FieldsSeq(s.stdout.String())))
	expect(t, "the events", fmt.Sprint(events), "[. f:attrib g:close g:modify watching]")
}

func TestAWatchFollowsAFileThatHasAnotherName(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "mkdir d far; echo 1 >d/f; ln d/f far")
	s := begin(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--dir", dir, compile(t, crossCompiler, "testdata/watcher.c"), "d/f"))
	s.await("watching\n")
	onHost(t, dir, "rm d/f")
	s.enter("1\n")
	s.await(".\n")
	onHost(t, dir, "echo 2 >>far/f")
	s.enter("2\n")
	waitUntil(t, "the events", func() bool { return strings.Count(s.stdout.String(), ".\n") == 2 })
	events := slices.Compact(slices.Sorted(strings.FieldsSeq(s.stdout.String())))
	expect(t, "the events", fmt.Sprint(events), "[. d/f:attrib d/f:close d/f:modify watching]")
}
