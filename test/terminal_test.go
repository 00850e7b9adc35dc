package test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/term"
)

// beginOnTerminal gives a command a terminal, which must be as it was when the test ends.
func beginOnTerminal(t *testing.T, cmd *exec.Cmd) (s *session, fd int) {
	master := must(os.OpenFile("/dev/ptmx", os.O_RDWR, 0))(t)
	fd = int(master.Fd())
	must(0, unix.IoctlSetPointerInt(fd, unix.TIOCSPTLCK, 0))(t)
	slave := must(os.OpenFile(fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(fd, unix.TIOCGPTN))(t)), os.O_RDWR|syscall.O_NOCTTY, 0))(t)
	before := *must(unix.IoctlGetTermios(fd, unix.TCGETS))(t)
	t.Cleanup(func() {
		if after := *must(unix.IoctlGetTermios(fd, unix.TCGETS))(t); after != before {
			t.Errorf("the terminal was left as %+v, from %+v", after, before)
		}
		slave.Close()
		master.Close()
	})
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = slave, slave, slave, &syscall.SysProcAttr{Setsid: true, Setctty: true}
	s = begin(t, cmd)
	s.stdin = master
	go io.Copy(&s.stdout, master)
	return s, fd
}

func TestTerminal(t *testing.T) {
	t.Parallel()
	s, fd := beginOnTerminal(t, runInImage(t, "-e", "PS1=rook> ", "bash", "--norc"))
	s.await("rook> ")
	must(0, unix.IoctlSetWinsize(fd, unix.TIOCSWINSZ, &unix.Winsize{Row: 33, Col: 99}))(t)
	s.enter("until stty size | grep -x '33 ..'; do :; done\r")
	s.await("33 99")
	s.enter("sh -c 'echo $((6*7)); exec sleep 1000'\r")
	s.await("42\r\n")
	s.enter("\x1a")
	s.await("Stopped")
	s.enter("kill -9 %1; wait; sh -c 'echo $((7*7)); exec sleep 1000'\r")
	s.await("49\r\n")
	s.enter("\x03")
	s.await("^C")
	s.enter("echo status $?\r")
	s.await("status 130")
	s.enter("seq 30000; exit 3\r")
	s.ends(3)
	s.await(strings.ReplaceAll(counted(30000), "\n", "\r\n"))
}

func TestATerminalComesWithItsKind(t *testing.T) {
	t.Parallel()
	for want, flags := range map[string][]string{"is vt100.": nil, "is dumb.": {"-e", "TERM=dumb"}} {
		cmd := runInImage(t, append(flags, "sh", "-c", "echo is $TERM.")...)
		cmd.Env = append(cmd.Environ(), "TERM=vt100")
		s, _ := beginOnTerminal(t, cmd)
		s.await(want)
		s.ends(0)
	}
}

func TestTerminalIsNeverATrap(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	s, _ := beginOnTerminal(t, on(t, chip, "exec", "sh", "-c", "echo ready; read x; exit $x"))
	s.await("ready")
	s.enter("\x1a") // with no shell to type fg in
	s.await("^Z")
	s.enter("4\r")
	s.ends(4)

	s, _ = beginOnTerminal(t, on(t, chip, "exec", "sh", "-c", "echo ready; read x"))
	s.await("ready")
	run(t, on(t, chip, "fault", "pause", "0-2"))
	s.enter("\x03")
	s.ends(130)
}

// Clients that start together each find the terminal as it should be, and then made raw by another.
func TestATerminalIsPutBackAsItWasFound(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	run(t, on(t, chip, "fault", "pause", "0-2"))
	s, fd := beginOnTerminal(t, on(t, chip, "exec", "true"))
	s.await("waiting")
	must(term.MakeRaw(fd))(t)
	run(t, on(t, chip, "fault", "resume", "0-2"))
	s.ends(0)
}

// Nobody has typed the end of the job's input, whatever a client that has no terminal finds on its own stdin.
func TestATerminalOutlastsAClientThatHasNone(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	lose := func(s *session, after string) {
		s.await(after)
		_ = s.cmd.Process.Kill()
		_ = s.cmd.Wait()
	}
	withNoInput := func(id string) *session {
		s := begin(t, on(t, chip, "attach", id))
		s.stdin.Close()
		return s
	}
	first, fd := beginOnTerminal(t, on(t, chip, "exec", "sh", "-c", "echo ready; read x; echo got $x; read x; echo got $x; until test -e /tmp/go; do sleep 0.1; done"))
	first.await("ready")
	first.enter("one\r")
	lose(first, "got one")
	must(0, unix.IoctlSetTermios(fd, unix.TCSETS, cookedModes(t)))(t)
	id := jobsOf(t, chip)[0].ID.String()

	second := withNoInput(id)
	second.await("got one")
	time.Sleep(time.Second) // for it to find that it has no input
	lose(second, "")
	third := begin(t, on(t, chip, "attach", id))
	third.enter("two\r")
	lose(third, "got two")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	withNoInput(id).ends(0)
}

// cookedModes are those of a new terminal, which a client that is killed cannot put back.
func cookedModes(t *testing.T) *unix.Termios {
	master := must(os.OpenFile("/dev/ptmx", os.O_RDWR, 0))(t)
	defer master.Close()
	return must(unix.IoctlGetTermios(int(master.Fd()), unix.TCGETS))(t)
}

func TestAHangUpReachesTheCommandOfAShell(t *testing.T) {
	t.Parallel()
	if signal.Ignored(syscall.SIGHUP) { // under nohup. The client would inherit that, and does not inherit a handler
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	dir := t.TempDir()
	s, _ := beginOnTerminal(t, runInImage(t, "--dir", dir, "sh", "-mc", `sh -c 'trap "echo yes >told; exit" HUP; echo ready; sleep 1000 & wait'; true`))
	s.await("ready")
	must(0, s.cmd.Process.Signal(syscall.SIGHUP))(t)
	s.ends(129)
	expect(t, "the hang-up", onHost(t, dir, "cat told"), "yes\n")
}

func TestAnEndThatIsTypedAheadEndsTheInput(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	run(t, on(t, chip, "fault", "pause", "0-2")) // so that the job starts only after the keys
	s, _ := beginOnTerminal(t, on(t, chip, "exec", "sh", "-c", "echo $(timeout --foreground 30 wc -c) bytes."))
	s.enter("one\rtwo\x04\x04")
	s.await("two")
	run(t, on(t, chip, "fault", "resume", "0-2"))
	s.await("bytes.")
	s.await("7 bytes.")
	s.ends(0)
}

func TestKeysThatAreQuotedAheadAreInput(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	run(t, on(t, chip, "fault", "pause", "0-2")) // so that the job starts only after the keys
	s, _ := beginOnTerminal(t, on(t, chip, "exec", "sh", "-c", "echo $(od -An -tx1) came."))
	s.enter("a\x16\x04\x16\x7f\x16\x03\x16\x16\rb\x16\x04\x04\x04typed")
	s.await("typed")
	run(t, on(t, chip, "fault", "resume", "0-2"))
	s.await("61 04 7f 03 16 0a 62 04 came.")
	s.ends(0)
}

// The terminal is raw, so the user has no other key to get out by.
func TestControlCEndsAJobThatHasStoppedItself(t *testing.T) {
	t.Parallel()
	s, _ := beginOnTerminal(t, runInImage(t, "--timeout", "40s", "sh", "-c",
		`(until grep -q stopped /proc/$$/status; do :; done; echo ready) & kill -STOP $$; exit 0`))
	s.await("ready")
	press(s)
	s.ends(130)
}

// A shell puts its own modes on the terminal when its command is stopped, and `fg` leaves them there.
func TestATerminalIsTakenAgainAfterAStop(t *testing.T) {
	t.Parallel()
	s, fd := beginOnTerminal(t, runInImage(t, "sh", "-c", "echo ready; cat"))
	isRaw := func() bool { return must(unix.IoctlGetTermios(fd, unix.TCGETS))(t).Lflag&unix.ICANON == 0 }
	s.await("ready")
	waitUntil(t, "the terminal is raw", isRaw)
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(t)
	must(0, unix.IoctlSetTermios(fd, unix.TCSETS, cookedModes(t)))(t)
	must(0, s.cmd.Process.Signal(syscall.SIGCONT))(t)
	if !eventually(isRaw) {
		t.Fatal("the terminal keeps the shell's modes")
	}
	s.enter("\x04")
	s.ends(0)
}

func TestOutputGoesToASecondTerminal(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for redirect, want := range map[string][2]string{"2>": {"out", "err"}, ">": {"err", "out"}} {
		other, fd := beginOnTerminal(t, exec.Command("cat"))
		name := fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(fd, unix.TIOCGPTN))(t))
		job := on(t, chip, "exec", "sh", "-c", "echo on out; echo on err >&2")
		s, _ := beginOnTerminal(t, exec.CommandContext(within(t, 1), "sh", append([]string{"-c", `exec "$@" ` + redirect + name, "sh"}, job.Args...)...))
		s.ends(0)
		s.await("on " + want[0] + "\r\n")
		other.await("on " + want[1] + "\r\n")
	}
}

func TestDevTTYIsNoSecondTerminal(t *testing.T) {
	t.Parallel()
	job := runInImage(t, "sh", "-c", "test -t 0 && test -t 1 && test -t 2")
	s, _ := beginOnTerminal(t, exec.CommandContext(within(t, 1), "sh", append([]string{"-c", `exec "$@" >/dev/tty`, "sh"}, job.Args...)...))
	s.ends(0)
}

func TestKeysThatAreQuotedInAnUnfinishedLineAreInput(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	run(t, on(t, chip, "fault", "pause", "0-2")) // so that the job starts only after the keys
	s, _ := beginOnTerminal(t, on(t, chip, "exec", "sh", "-c", "echo ready; echo $(od -An -tx1) came."))
	s.enter("1\ra\x16\x04\x16\x03z\x16\x04")
	s.await("z^\b^D")
	run(t, on(t, chip, "fault", "resume", "0-2"))
	s.await("ready")
	s.enter("\r\x04")
	s.await("31 0a 61 04 03 7a 04 0a came.")
	s.ends(0)
}
