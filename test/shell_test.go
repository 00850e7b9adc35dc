package test

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
)

// A shell is a job that runs each command that it is sent.
type shell struct {
	*session
	tag         string // is its last argument, by which `rookery jobs` finds it
	otherClient bool
	sent        int
}

// newShell returns once the shell has run its prelude.
func newShell(t *testing.T, prelude string, prepare func(args ...string) *exec.Cmd) *shell {
	t.Helper()
	sh := &shell{tag: rand.Text()[:8]}
	sh.session = begin(t, prepare("sh", "-s", sh.tag))
	sh.enter(prelude)
	sh.do("true")
	return sh
}

// send returns once a script has begun, in a subshell with no input.
func (sh *shell) send(script string) {
	sh.t.Helper()
	sh.sent++
	sh.enter(fmt.Sprintf("echo begin %d; (set -e; %s\n) </dev/null; echo status $? of %[1]d\n", sh.sent, script))
	sh.await(fmt.Sprintln("begin", sh.sent))
}

// answer waits for the end of that script.
func (sh *shell) answer() (output string, status int) {
	sh.t.Helper()
	sh.await(fmt.Sprintln(" of", sh.sent))
	found := regexp.MustCompile(fmt.Sprintf(`(?s)begin %d\n(.*)status (\d+) of %[1]d\n`, sh.sent)).FindStringSubmatch(sh.stdout.String())
	return found[1], must(strconv.Atoi(found[2]))(sh.t)
}

// done is answer for a script that must succeed.
func (sh *shell) done() (output string) {
	sh.t.Helper()
	output, status := sh.answer()
	if status != 0 {
		sh.t.Fatalf("command %d ended with status %d, after the output %q", sh.sent, status, output)
	}
	return output
}

// do runs a script that must succeed.
func (sh *shell) do(script string) (output string) {
	sh.t.Helper()
	sh.send(script)
	return sh.done()
}

// exits ends the shell, and checks its status and that stderr has each of some words.
func (sh *shell) exits(status int, words ...string) {
	sh.t.Helper()
	sh.enter("exit 0\n")
	sh.ends(status, words...)
}
