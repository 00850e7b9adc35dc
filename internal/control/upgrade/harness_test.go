package upgrade_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/control/upgrade"
	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// dieAt, in the environment, makes the test binary an upgrade of the folder os.Args[1] that kills itself before a step.
// It has the step's number, or its name and which of those so named it is, as in "switching#1".
// Of several, with commas between, the first that comes counts.
const dieAt = "ROOKERY_TEST_DIE_AT"

// These are the commits of release.First and release.Second.
const firstRelease, secondRelease = "d59d5dab", "0b1bbdee"

var scratch string

func TestMain(m *testing.M) {
	chip.Main()
	if os.Getenv(dieAt) != "" {
		doomedUpgrade()
		return
	}
	syscall.Umask(0o022) // which jobs inherit
	var err error
	if scratch, err = os.MkdirTemp("", "rookery-test-"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
}

func doomedUpgrade() {
	if os.Args[1] == "down" { // as the guard of the staged chip asks
		if c, err := chip.Open(os.Args[3]); err == nil {
			_ = c.Down(context.Background())
		}
		return
	}
	steps, named := 0, map[string]int{}
	err := upgrade.Run(context.Background(), upgrade.Options{State: os.Args[1], Say: func(text string) { log.Print(text) }, Step: func(name string) {
		steps++
		named[name]++
		if at := strings.Split(os.Getenv(dieAt), ","); slices.Contains(at, strconv.Itoa(steps)) || slices.Contains(at, fmt.Sprintf("%s#%d", name, named[name])) {
			fmt.Print(name)
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			select {}
		}
	}})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Print(steps)
}

// built returns a function that gives the path of a program, which is made once.
func built(name string, build func(path string) error) func(*testing.T) string {
	once := sync.OnceValue(func() error { return rig.BuildOnce(name, filepath.Join(scratch, name), build) })
	return func(t *testing.T) string {
		t.Helper()
		if testing.Short() {
			t.Skip("runs real chips")
		}
		if err := once(); errors.Is(err, errNoHistory) {
			t.Skip(err)
		} else if err != nil {
			t.Fatal(err)
		}
		return filepath.Join(scratch, name)
	}
}

var errNoHistory = errors.New("this checkout has no git history to build an earlier release from")

func shell(script string, args ...string) error {
	_, err := rig.Output(exec.Command("sh", append([]string{"-ec", script}, args...)...))
	return err
}

var (
	thisVersion = built("rookery", rig.Build)
	guest       = built("guest", func(path string) error {
		_, err := rig.Output(rig.GoForGuests(context.Background(), "build", "-o", path, "./testdata/guest"))
		return err
	})
	firstVersion  = builtAt(firstRelease, "go.mod go.sum chips cmd guest internal")
	secondVersion = builtAt(secondRelease, ".")
	patched       = built("other", func(path string) error { return rig.WriteOtherVersion(filepath.Join(scratch, "rookery"), path) })
)

// builtAt builds some paths of a commit.
func builtAt(commit, paths string) func(*testing.T) string {
	return built(commit, func(path string) error {
		if shell(`git cat-file -e "$0^{commit}"`, commit) != nil {
			return errNoHistory
		}
		return shell(`mkdir "$0.src"; git -C ../../.. archive "$1" $2 | tar -xC "$0.src"
			cd "$0.src"; go build -trimpath -o "$0" ./cmd/rookery`, path, commit, paths)
	})
}

// otherVersion stands for any release after the second.
func otherVersion(t *testing.T) string {
	thisVersion(t)
	return patched(t)
}

// A site is a state folder and a store, and the binary with which they are used.
type site struct {
	t                   *testing.T
	binary, state, home string
}

func newSite(t *testing.T, binary string) site {
	dir := t.TempDir()
	s := site{t, binary, filepath.Join(dir, "chip"), filepath.Join(dir, "store")}
	t.Cleanup(func() {
		_ = exec.Command(thisVersion(t), "down", "--state", s.state).Run() // there may be no chip
	})
	return s
}

// newChip starts a small chip.
func newChip(t *testing.T, binary string, flags ...string) site {
	s := newSite(t, binary)
	s.do("up", append([]string{"--kernels", "3", "--host-memory", "1GiB", "--durability", "crash"}, flags...)...)
	return s
}

func (s site) with(binary string) site {
	s.binary = binary
	return s
}

// patience is when to call a command hung.
const patience = 4 * time.Minute

func (s site) bare(args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return rig.Binary{Path: s.binary}.With(store.HomeVariable, s.home).Command(ctx, args...)
}

func (s site) command(name string, args ...string) *exec.Cmd {
	return s.bare(slices.Concat(strings.Fields(name), []string{"--state", s.state}, args)...)
}

// do runs a command that must succeed, and returns its stdout.
func (s site) do(name string, args ...string) string {
	s.t.Helper()
	out, err := rig.Output(s.command(name, args...))
	if err != nil {
		s.t.Fatal(err)
	}
	return out
}

func (s site) guest(args ...string) string {
	s.t.Helper()
	return s.do("exec", append([]string{guest(s.t)}, args...)...)
}

// detach starts a job, and returns its id.
func (s site) detach(args ...string) string {
	s.t.Helper()
	return strings.TrimSpace(s.do("exec", append([]string{"--detach"}, args...)...))
}

// contents describes the chip's files and jobs, once those have finished.
func (s site) contents() string {
	s.t.Helper()
	var jobs string
	await(s.t, "the jobs' end", func() bool {
		jobs = s.do("jobs", "--json")
		return !strings.Contains(jobs, `"running"`) && !strings.Contains(jobs, `"attached": true`)
	})
	return s.files() + jobs
}

func (s site) files() string { return s.guest("describe", "/root", "/tmp", "/var/tmp", "/dev/shm") }

// doomed is an upgrade that dies before a step.
func (s site) doomed(step string) *exec.Cmd {
	cmd := s.with(os.Args[0]).bare(s.state)
	cmd.Env = append(cmd.Env, dieAt+"="+step)
	return cmd
}

// A process is a command that runs beside the test. Its stdout and stderr are gathered together.
type process struct {
	t   *testing.T
	cmd *exec.Cmd

	mu     sync.Mutex
	output bytes.Buffer
	wait   func() error
}

func start(t *testing.T, cmd *exec.Cmd) *process {
	t.Helper()
	p := &process{t: t, cmd: cmd, wait: sync.OnceValue(cmd.Wait)}
	cmd.Stdout, cmd.Stderr = p, p
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = p.wait() // its context has ended
		if t.Failed() {
			t.Logf("%q said: %.3000s", cmd.Args[1:], p)
		}
	})
	return p
}

func (s site) start(name string, args ...string) *process {
	return start(s.t, s.command(name, args...))
}

func (p *process) Write(data []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.Write(data)
}

func (p *process) String() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.output.String()
}

func (p *process) says(words string) *process {
	p.t.Helper()
	await(p.t, words, func() bool { return strings.Contains(p.String(), words) })
	return p
}

// killed is the status of a process that a signal has ended.
const killed = -1

// ends waits for a status and some words, and returns all the output.
func (p *process) ends(status int, words ...string) string {
	p.t.Helper()
	if err := p.wait(); p.cmd.ProcessState.ExitCode() != status || errors.Is(err, context.DeadlineExceeded) {
		p.t.Fatalf("%q ended with %v, want status %d", p.cmd.Args[1:], err, status)
	}
	for _, word := range words {
		if !strings.Contains(p.String(), word) {
			p.t.Errorf("%q does not say %q", p.cmd.Args[1:], word)
		}
	}
	return p.String()
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

// same reports the first line in which two texts differ.
func same(t *testing.T, what, got, want string) {
	t.Helper()
	gotLines, wantLines := strings.Split(got+"\n(end)", "\n"), strings.Split(want+"\n(end)", "\n")
	for i := range min(len(gotLines), len(wantLines)) {
		if gotLines[i] != wantLines[i] {
			t.Errorf("%s, line %d:\n got %.300q\nwant %.300q", what, i+1, gotLines[i], wantLines[i])
			return
		}
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// talk is what the guest's command of that name writes, with status 7.
const talk = "out 0 \xff\nerr 0\nout 1 \xff\nerr 1\nout 2 \xff\nerr 2\n"
