package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A story is a list of commands that do not race, so Linux gives it one result, and Rookery must give the same.
// It begins in a directory that has the folder p, with a source a.c and a Makefile that copies it to one and two.
// Each step is one line:
//
//	host: SCRIPT          runs on the host, in the directory above p
//	job FLAGS: SCRIPT     runs as a job
//	detach FLAGS: SCRIPT  runs as a detached job, which is then attached to
//	start NAME FLAGS      starts a shell as a job, and has it read all of its folder, so that a stale cache would show
//	in NAME: SCRIPT       sends that shell a command, and waits for its answer
//	look NAME             wants that shell to see in p what the host does, to the nanosecond
//	end NAME              ends that shell
//	fault KIND WHOM       causes and mends a kill, wipe, pause or cut of an instance, or a kill-client, kill-server or pause-server of a shell
//	during KIND WHOM      causes one while the next `in` runs
//
// FLAGS are --dir, --mount and --cwd, by default `--dir p`, and --other-client for a client with a store of its own.
// A script finds a mount at /name in $NAME, and a directory of the machine's own in $TMPDIR.
type story []string

const firstStep = `host: mkdir p; echo old >p/a.c; printf 'all: one two\none two: a.c\n\tcat $< >$@\n' >p/Makefile`

// readStories returns the paragraphs of a file, by the numbers of their first lines.
func readStories(t *testing.T, file string) map[int]story {
	stories, first := map[int]story{}, 1
	for i, line := range strings.Split(string(must(os.ReadFile(file))(t)), "\n") {
		if line == "" || line[0] == '#' {
			first = i + 2
			continue
		}
		stories[first] = append(stories[first], line)
	}
	return stories
}

// compare plays the story on Linux and on Rookery. After each step both must have the same status, output and files.
func (s story) compare(t *testing.T, m *machine) {
	s = slices.Concat(story{firstStep}, s)
	linux, rookery := newStage(t, nil), newStage(t, m)
	var played []string
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("that was in step %d, the last of these:\n%s", len(played)-1, strings.Join(played[1:], "\n"))
		}
	})
	for _, step := range s {
		played = append(played, step)
		want, got := linux.play(step), rookery.play(step)
		if got != want {
			t.Fatalf("Rookery (+) differs from Linux (-):\n%s\nIts stderr: %s", difference(want, got), rookery.stderr)
		}
	}
}

// difference lists the lines that only one of two texts has, or both texts if they differ only in order.
func difference(want, got string) string {
	only := func(sign, here, there string) (lines []string) {
		for line := range strings.Lines(here) {
			if !strings.Contains("\n"+there, "\n"+line) && len(lines) < 20 {
				lines = append(lines, sign+line)
			}
		}
		return lines
	}
	lines := slices.Concat(only("- ", want, got), only("+ ", got, want))
	if len(lines) == 0 {
		return fmt.Sprintf("- %.2000q\n+ %.2000q", want, got)
	}
	return strings.Join(lines, "")
}

func TestBuildsComeOutAsOnLinux(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *machine{"exec": localMachine, "connect": remoteMachine} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := start(t)
			for _, file := range must(filepath.Glob("testdata/stories/*.txt"))(t) {
				for line, s := range readStories(t, file) {
					t.Run(fmt.Sprint(filepath.Base(file), ":", line), func(t *testing.T) {
						t.Parallel()
						s.compare(t, m)
					})
				}
			}
		})
	}
}
