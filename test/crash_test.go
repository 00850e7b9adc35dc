package test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// TestCrashesAreExplained crashes a program that exists only in the job, on another kernel than its file's.
func TestCrashesAreExplained(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run(t, exec.Command("cp", "testdata/crash.c", dir))
	job := []string{"--dir", dir, "sh", "-c", "gcc -O2 -o /tmp/crash crash.c; for how in s v l a; do taskset -c 3 /tmp/crash $how; done; exec /tmp/crash s"}
	s, _ := beginOnTerminal(t, runInImage(t, job...))
	s.ends(128 + 11)
	const program, stumble = `rookery: /tmp/crash \(pid \d+\) died of `, ` at 0x\w+, in stumble\+0x\w+: `
	want := regexp.MustCompile(`(?s)` + program + `SIGSEGV` + stumble + `it cannot access 0x40.*` +
		program + `SIGILL` + stumble + `the instruction 0x0c007057 needs v, which no core.*` +
		program + `SIGSEGV at 0x\w+, in strlen\+0x\w+ of libc.so.6: it cannot access 0x6.*` +
		program + `SIGABRT.*` + program + `SIGSEGV`)
	if !eventually(func() bool { return strings.Count(s.stdout.String(), "died of") == 5 }) || !want.MatchString(s.stdout.String()) {
		t.Errorf("the terminal shows:\n%s", &s.stdout)
	}
	if said, _ := runInImage(t, job...).CombinedOutput(); strings.Contains(string(said), "died of") {
		t.Errorf("with no terminal it said:\n%s", said)
	}
}
