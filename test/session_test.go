package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// transcript is what a command has written so far.
type transcript struct {
	mu   sync.Mutex
	text []byte
}

func (tr *transcript) Write(b []byte) (int, error) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.text = append(tr.text, b...)
	return len(b), nil
}

func (tr *transcript) String() string {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return string(tr.text)
}

// A session is a command that a test talks to while it runs.
type session struct {
	t              *testing.T
	cmd            *exec.Cmd
	stdin          io.WriteCloser
	stdout, stderr transcript
}

func begin(t *testing.T, cmd *exec.Cmd) *session {
	t.Helper()
	dawdle()
	s := &session{t: t, cmd: cmd}
	if cmd.Stdin == nil {
		s.stdin = must(cmd.StdinPipe())(t)
	}
	if cmd.Stdout == nil {
		cmd.Stdout, cmd.Stderr = &s.stdout, &s.stderr
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		if t.Failed() {
			t.Logf("%.200q said: %.2000s", cmd.Args[1:], &s.stderr)
		}
	})
	noting(t, func(d *dossier) { d.sessions = append(d.sessions, s) })
	return s
}

// await returns once the command has written text to stdout.
func (s *session) await(text string) {
	s.t.Helper()
	if !eventually(func() bool { return strings.Contains(s.stdout.String(), text) }) {
		s.t.Fatalf("waited for %q, and got %q and on stderr %q", text, &s.stdout, &s.stderr)
	}
}

// awaitSaid is await for stderr.
func (s *session) awaitSaid(text string) {
	s.t.Helper()
	if !eventually(func() bool { return strings.Contains(s.stderr.String(), text) }) {
		s.t.Fatalf("waited for %q, and got %q", text, &s.stderr)
	}
}

func (s *session) enter(text string) {
	s.t.Helper()
	dawdle()
	must(io.WriteString(s.stdin, text))(s.t)
}

// kill ends the command at once, and waits until it has gone.
func (s *session) kill() {
	dawdle()
	_ = s.cmd.Process.Kill()
	_ = s.cmd.Wait()
}

// ends waits for the command, and checks its status and that stderr has each of some words.
func (s *session) ends(status int, words ...string) (stdout string) {
	s.t.Helper()
	dawdle()
	if errors.Is(s.cmd.Wait(), context.DeadlineExceeded) { // a host takes that SIGTERM well. Of all else the status tells
		s.t.Errorf("%q ran on until it was stopped; stderr: %s", s.cmd.Args[1:], &s.stderr)
	}
	if got := s.cmd.ProcessState.ExitCode(); got != status {
		s.t.Errorf("%q ended with status %d, want %d; stderr: %s", s.cmd.Args[1:], got, status, &s.stderr)
	}
	for _, word := range words {
		if !strings.Contains(s.stderr.String(), word) {
			s.t.Errorf("%q does not say %q on stderr: %s", s.cmd.Args[1:], word, &s.stderr)
		}
	}
	return s.stdout.String()
}

func eventually(holds func() bool) bool {
	dawdle()
	for deadline := time.Now().Add(*patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// runInImage prepares `rookery run` on a small chip.
func runInImage(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	debian(t)
	return rookery(t).Command(within(t, 1), append([]string{"run", "--kernels", "4", "--image", imageName}, args...)...)
}

// on prepares one of rookery's commands for a chip that is up.
func on(t *testing.T, chip *rig.Chip, command string, args ...string) *exec.Cmd {
	noteChip(t, chip)
	return chip.Binary.Command(within(t, 1), append([]string{command, "--state", chip.State}, args...)...)
}

func expect(t *testing.T, what, got, want string) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %.300q, want %.300q", what, got, want)
	}
}

// onHost runs a script in a folder of the host, and returns its output.
func onHost(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	return run(t, cmd)
}

var processesNaming = rig.ProcessesNaming

// freeze stops a process, unless it has ended. Linux gives its pid to another within seconds of its end, so kill holds a descriptor of it.
func freeze(t *testing.T, pid int) (kill func()) {
	t.Helper()
	p := must(rig.Hold(pid))(t)
	if err := p.Signal(syscall.SIGSTOP); !errors.Is(err, os.ErrProcessDone) {
		must(0, err)(t)
	}
	return func() { _ = p.Kill() }
}

// counted is what `seq n` prints.
func counted(n int) string {
	var text []byte
	for i := range n {
		text = fmt.Appendln(text, i+1)
	}
	return string(text)
}
