package test

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/need"
)

// A stage plays one story, on a machine of Rookery's or, if that is nil, on the host's Linux.
type stage struct {
	t       *testing.T
	machine *machine
	root    string // holds the folders
	tmp     string // is $TMPDIR
	clock   string // is a file that is written to read the file system's clock
	began   []time.Time
	shells  map[string]*shell
	during  []string    // the fault for the next `in`
	stderr  *transcript // of the last step
}

func newStage(t *testing.T, m *machine) *stage {
	need.Programs(t, "make", "ninja", "git", "perl")
	s := &stage{t: t, machine: m, root: t.TempDir(), tmp: t.TempDir(), clock: t.TempDir() + "/clock", shells: map[string]*shell{}}
	if m != nil {
		s.tmp = "/tmp/" + rand.Text()
	}
	return s
}

// storyEnvironment makes git's commits the same wherever and whenever they are made.
var storyEnvironment = []string{
	"LC_ALL=C", "TZ=UTC", "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1",
	"GIT_AUTHOR_NAME=a", "GIT_AUTHOR_EMAIL=a@example.org", "GIT_AUTHOR_DATE=@1000000000 +0000",
	"GIT_COMMITTER_NAME=a", "GIT_COMMITTER_EMAIL=a@example.org", "GIT_COMMITTER_DATE=@1000000000 +0000",
}

// listFolder prints all that passes unchanged between a job and the host.
const listFolder = `find . -type d -printf '%p %m %T@\n' -o -printf '%p %M %n %s %T@ %l\n' | sort; find . -type f -exec cksum {} + | sort`

// play runs a step, and returns its status and output, and then the files of the host.
func (s *stage) play(step string) string {
	s.tick()
	head, script, _ := strings.Cut(step, ": ")
	words, outcome := strings.Fields(head), ""
	switch words[0] {
	case "host":
		outcome = s.finish(s.native(s.root, "sh", "-ec", script))
	case "job":
		outcome = s.finish(s.job(words[1:], "sh", "-ec", s.prelude()+script))
	case "detach":
		outcome = s.detached(words[1:], script)
	case "start":
		sh := newShell(s.t, s.prelude(), func(args ...string) *exec.Cmd { return s.job(words[2:], args...) })
		sh.otherClient = slices.Contains(words, otherClient)
		s.shells[words[1]] = sh
		outcome = s.ask(sh, `find . $SRC -type f -exec cat {} + >/dev/null`)
	case "in":
		outcome = s.ask(s.shells[words[1]], script)
	case "look":
		want, got := s.finish(s.native(s.root+"/p", "sh", "-ec", listFolder)), s.ask(s.shells[words[1]], listFolder)
		if got != want {
			outcome = "the job (+) does not see what the host does (-)\n" + difference(want, got)
		}
	case "end":
		sh := s.shells[words[1]]
		s.stderr = &sh.stderr
		sh.enter("exit 0\n")
		_ = sh.cmd.Wait() // the status tells
		outcome = fmt.Sprintln("status", sh.cmd.ProcessState.ExitCode())
	case "fault":
		s.strike(words[1:])()
	case "during":
		s.during = words[1:]
	default:
		s.t.Fatalf("no such step: %s", step)
	}
	return outcome + s.files()
}

// tick begins a step. It waits for the file system's coarse clock, so that all which the step writes is newer than all before.
func (s *stage) tick() {
	now := time.Now()
	s.began = append(s.began, now)
	eventually(func() bool {
		must(0, os.WriteFile(s.clock, []byte{0}, 0o600))(s.t)
		return must(os.Stat(s.clock))(s.t).ModTime().After(now)
	})
}

func (s *stage) prelude() string {
	if s.machine == nil {
		return `taskset() { shift 2; "$@"; }` + "\n"
	}
	return "mkdir -p $TMPDIR\n"
}

func (s *stage) native(dir string, args ...string) *exec.Cmd {
	cmd := in(dir, exec.CommandContext(within(s.t, 1), args[0], args[1:]...))
	cmd.Env = append(cmd.Env, storyEnvironment...)
	return cmd
}

const otherClient = "--other-client"

// job prepares a job. On Linux each mount is where the host has it.
func (s *stage) job(flags []string, args ...string) *exec.Cmd {
	other := slices.Contains(flags, otherClient)
	flags = slices.DeleteFunc(slices.Clone(flags), func(flag string) bool { return flag == otherClient })
	if !slices.Contains(flags, "--dir") && !slices.Contains(flags, "--mount") {
		flags = append(flags, "--dir", "p")
	}
	variables, dir, places := []string{"TMPDIR=" + s.tmp}, s.tmp, []string{}
	for i, value := range flags[1:] {
		switch flags[i] {
		case "--dir":
			dir = filepath.Join(s.root, value)
		case "--mount":
			parts := strings.Split(value, ":")
			guest, place := parts[1], parts[1]
			if s.machine == nil {
				place = filepath.Join(s.root, parts[0])
			}
			variables, places = append(variables, strings.ToUpper(guest[1:])+"="+place), append(places, guest, place)
		case "--cwd":
			if filepath.IsAbs(value) {
				dir = strings.NewReplacer(places...).Replace(value)
			} else {
				dir = filepath.Join(dir, value)
			}
		}
	}
	if s.machine == nil {
		cmd := s.native(dir, args...)
		cmd.Env = append(cmd.Env, variables...)
		return cmd
	}
	for _, variable := range slices.Concat(variables, storyEnvironment) {
		flags = append(flags, "-e", variable)
	}
	return in(s.root, s.machine.client(s.t, other, s.machine.verb, slices.Concat(flags, args)...))
}

// finish runs a command with no input.
func (s *stage) finish(cmd *exec.Cmd) string {
	s.stderr = new(transcript)
	cmd.Stderr = s.stderr
	output, _ := cmd.Output() // the status tells
	return fmt.Sprintf("%sstatus %d\n", output, cmd.ProcessState.ExitCode())
}

func (s *stage) detached(flags []string, script string) string {
	if s.machine == nil {
		return s.finish(s.job(flags, "sh", "-ec", s.prelude()+script))
	}
	id := run(s.t, s.job(append(flags, "--detach"), "sh", "-ec", s.prelude()+script))
	return s.finish(s.machine.client(s.t, false, "attach", strings.TrimSpace(id)))
}

// ask has a shell run a script, with the fault that `during` has asked for.
func (s *stage) ask(sh *shell, script string) string {
	sh.send(script)
	if s.during != nil {
		mend := s.strike(s.during)
		defer mend()
		s.during = nil
	}
	s.stderr = &sh.stderr
	output, status := sh.answer()
	return fmt.Sprintf("%sstatus %d\n", output, status)
}

// strike causes a fault, and returns what mends it. Linux has none.
func (s *stage) strike(fault []string) (mend func()) {
	switch {
	case s.machine == nil:
	case fault[0] == "kill-client":
		sh := s.shells[fault[1]]
		sh.kill()
		s.machine.attach(sh)
	case fault[0] == "kill-server":
		s.machine.killServer(s.shells[fault[1]])
	case fault[0] == "pause-server": // it wakes to find that a kernel has changed hands twice
		resume := s.machine.pauseServer(s.shells[fault[1]])
		s.machine.strike(s.t, "kill", "1")()
		resume()
	default:
		return s.machine.strike(s.t, fault[0], fault[1])
	}
	return func() {}
}

// unstable matches the files that hold times or inode numbers, and so differ from one run to the next.
var unstable = regexp.MustCompile(`^\.(git|ninja|ninja_log)$`)

// files describes the folders. A time that a clock gave is told as the step in which it fell.
func (s *stage) files() string {
	var text strings.Builder
	firstNames := map[uint64]string{}
	must(0, filepath.Walk(s.root, func(path string, info fs.FileInfo, err error) error {
		switch {
		case err != nil || path == s.root:
			return err
		case unstable.MatchString(info.Name()) && info.IsDir():
			return fs.SkipDir
		case unstable.MatchString(info.Name()):
			return nil
		}
		name, inode := path[len(s.root)+1:], info.Sys().(*syscall.Stat_t).Ino
		firstNames[inode] = cmp.Or(firstNames[inode], name)
		fmt.Fprintf(&text, "%s %v, dated %s, is %s", name, info.Mode(), s.date(info.ModTime()), firstNames[inode])
		switch info.Mode().Type() {
		case fs.ModeSymlink:
			fmt.Fprintf(&text, " -> %s", must(os.Readlink(path))(s.t))
		case 0:
			content := must(os.ReadFile(path))(s.t)
			fmt.Fprintf(&text, ": %d bytes, %.40q, %.4x", len(content), content, sha256.Sum256(content))
		}
		text.WriteByte('\n')
		return nil
	}))(s.t)
	return text.String()
}

func (s *stage) date(when time.Time) string {
	next, _ := slices.BinarySearchFunc(s.began, when, time.Time.Compare)
	if next == 0 || when.After(time.Now()) {
		return when.UTC().Format(time.RFC3339Nano)
	}
	return fmt.Sprint("in step ", next-1)
}
