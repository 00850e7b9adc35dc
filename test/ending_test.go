package test

import (
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheLastStageOfALogIsWhole(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := begin(t, runInImage(t, "--dir", dir, "bash", "-c", "exec > >(sleep 2; tee log); seq 10000"))
	expect(t, "stdout", s.ends(0), counted(10000))
	expect(t, "stderr", s.stderr.String(), "")
	expect(t, "the log", onHost(t, dir, "cat log"), counted(10000))
}

// No other client can come for the files of `run`, so it must bring them whatever becomes of its output.
func TestRunOutlivesItsFullOutput(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	full := must(os.OpenFile("/dev/full", os.O_WRONLY, 0))(t)
	defer full.Close()
	var said strings.Builder
	cmd := runInImage(t, "--dir", dir, "sh", "-ec", "echo made >early; head -c 5000000 /dev/zero; echo made >late")
	cmd.Stdout, cmd.Stderr = full, &said
	begin(t, cmd).ends(125)
	if !strings.Contains(said.String(), "no space left") {
		t.Errorf("run does not say what was lost: %s", &said)
	}
	expect(t, "the folder", onHost(t, dir, "ls"), "early\nlate\n")
}

func TestAnEndlessWriterHearsOfAFullOutput(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	full := must(os.OpenFile("/dev/full", os.O_WRONLY, 0))(t)
	defer full.Close()
	cmd := runInImage(t, "--dir", dir, "sh", "-c", "yes 2>said; echo $? >status")
	cmd.Stdout = full
	begin(t, cmd).ends(125)
	expect(t, "yes", onHost(t, dir, "cat status said"), "1\nyes: standard output: Input/output error\n")
}

func TestAnOutputThatTurnsNonBlocking(t *testing.T) {
	t.Parallel()
	r, w, err := os.Pipe()
	must(0, err)(t)
	defer r.Close()
	cmd := runInImage(t, "sh", "-c", "echo; read go; seq 200000")
	fd := int(w.Fd()) // which makes it blocking
	cmd.Stdout = w
	s := begin(t, cmd)
	must(r.Read(make([]byte, 1)))(t)
	must(0, syscall.SetNonblock(fd, true))(t)
	s.enter("go\n")
	waitUntil(t, "the pipe is full", func() bool {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
		return err == nil && ready == 0
	})
	w.Close()
	expect(t, "the output", string(must(io.ReadAll(r))(t)), counted(200000))
	s.ends(0)
}

func TestInputThatWasLostWithItsClient(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	input := t.TempDir() + "/input"
	must(0, os.WriteFile(input, []byte(counted(1000000)), 0o644))(t)
	with := func(stdin, command string, args ...string) *session {
		cmd := on(t, chip, command, args...)
		file := must(os.Open(stdin))(t)
		defer file.Close()
		cmd.Stdin = file
		return begin(t, cmd)
	}
	abandon := func(first string) (id string) {
		s := with(input, "exec", "--dir", dir, "sh", "-c", first+"; echo begun; until rm /tmp/go 2>/dev/null; do sleep 0.1; done; wc -l >count")
		s.await("begun")
		_ = s.cmd.Process.Kill()
		_ = s.cmd.Wait()
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		return jobsOf(t, chip)[0].ID.String()
	}
	with(os.DevNull, "attach", abandon("read x")).ends(125, "its client was lost after", "do not trust")
	with(os.DevNull, "attach", abandon("true")).ends(125, "its client was lost after 0 bytes")
	with(input, "attach", abandon("read x")).ends(0)
	expect(t, "the lines that were left", onHost(t, dir, "cat count"), "999999\n")
}

// The client that ends the input for want of any may itself be lost before it has said so.
func TestInputThatWasCutShortIsToldToEveryClient(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	lose := func(s *session, after string) {
		s.await(after)
		_ = s.cmd.Process.Kill()
		_ = s.cmd.Wait()
	}
	first := begin(t, on(t, chip, "exec", "sh", "-c", "read x; echo begun; cat; echo ended; until rm /tmp/go 2>/dev/null; do sleep 0.1; done"))
	first.enter("one\n")
	lose(first, "begun")
	id := jobsOf(t, chip)[0].ID.String()
	second := begin(t, on(t, chip, "attach", id))
	second.stdin.Close()
	lose(second, "ended")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	begin(t, on(t, chip, "attach", id)).ends(125, "its client was lost after 4 bytes", "do not trust")
}

// press types Ctrl-C on a session's terminal, once a second until the test ends.
func press(s *session) {
	go func() {
		for s.t.Context().Err() == nil {
			_, _ = s.stdin.Write([]byte{3})
			time.Sleep(time.Second)
		}
	}()
}

func TestControlCOnATerminal(t *testing.T) {
	t.Parallel()
	t.Run("with no majority", func(t *testing.T) {
		t.Parallel()
		chip := up(t, 3)
		run(t, on(t, chip, "fault", "pause", "1,2"))
		s, _ := beginOnTerminal(t, on(t, chip, "exec", "true"))
		s.await("no majority")
		press(s)
		s.ends(130)
		run(t, on(t, chip, "fault", "resume", "1,2"))
	})
	t.Run("behind a blocked kernel", func(t *testing.T) {
		t.Parallel()
		chip := up(t, 8)
		run(t, on(t, chip, "exec", "--via", "5", "taskset", "-c", "5", "sh", "-c", "seq 100000 >/tmp/far"))
		s, _ := beginOnTerminal(t, on(t, chip, "exec", "--via", "0", "taskset", "-c", "0", "sh", "-c", "exec 3</tmp/far; echo ready; read go; read x </tmp/far"))
		s.await("ready")
		run(t, on(t, chip, "fault", "pause", "5,8"))
		s.enter("go\r")
		s.await("this may have to wait")
		press(s)
		s.ends(130)
		s.await("rookery attach")
		run(t, on(t, chip, "fault", "resume", "5,8"))
	})
	t.Run("before gdb has come", func(t *testing.T) {
		t.Parallel()
		s, fd := beginOnTerminal(t, runInImage(t, "--gdb", "0", "true"))
		waitUntil(t, "the terminal is raw", func() bool { return must(unix.IoctlGetTermios(fd, unix.TCGETS))(t).Lflag&unix.ICANON == 0 })
		press(s)
		s.ends(130)
	})
}

// Once another input has been joined on, the count of bytes is no place in the first client's file.
func TestInputIsNotSkippedAfterAnotherWasJoinedOn(t *testing.T) {
	t.Parallel()
	chip, input := up(t, 3), t.TempDir()+"/input"
	must(0, os.WriteFile(input, []byte(counted(1000000)), 0o644))(t)
	withFile := func(command string, args ...string) *session {
		cmd, file := on(t, chip, command, args...), must(os.Open(input))(t)
		t.Cleanup(func() { file.Close() }) // so this process could have read what the first client sent ahead
		cmd.Stdin = file
		return begin(t, cmd)
	}
	lose := func(s *session, after string) {
		s.await(after)
		_ = s.cmd.Process.Kill()
		_ = s.cmd.Wait()
	}
	lose(withFile("exec", "sh", "-c", "read x; echo begun; until test -e /tmp/go; do sleep 0.1; done; grep -q other; echo joined; wc -l"), "begun")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	id := jobsOf(t, chip)[0].ID.String()
	second := begin(t, on(t, chip, "attach", id))
	second.enter("other\n")
	lose(second, "joined")
	expect(t, "the output", withFile("attach", id).ends(125, "another program may have read", "from an earlier client"), "begun\njoined\n1000000\n")
}

func TestTheLastStageOfALogIsWholeOnATerminal(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s, _ := beginOnTerminal(t, runInImage(t, "--dir", dir, "bash", "-c", "exec > >(sleep 1; tee log); seq 100; true"))
	s.ends(0)
	expect(t, "the log", onHost(t, dir, "cat log"), counted(100))
	s.await("99\r\n100\r\n")
}

func TestAServerOutlivesItsJobsTerminal(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	s, _ := beginOnTerminal(t, on(t, chip, "exec", "sh", "-c", "mkfifo /tmp/go /tmp/said; (read x </tmp/go; echo log; echo $? >/tmp/said) &"))
	s.ends(0)
	s.await("still holds its output")
	expect(t, "the status of its write", run(t, on(t, chip, "exec", "sh", "-c", "echo >/tmp/go; cat /tmp/said")), "0\n")
}

// The timeout is the job's. What that wrote before is often why it hung.
func TestATimeoutLosesNoOutputToASlowReader(t *testing.T) {
	t.Parallel()
	r, w, err := os.Pipe()
	must(0, err)(t)
	defer r.Close()
	said := new(transcript)
	cmd := runInImage(t, "--timeout", "5s", "sh", "-c", "seq 30000 && echo >&2 written; sleep 1000")
	cmd.Stdout, cmd.Stderr = w, said
	s := begin(t, cmd)
	w.Close()
	time.Sleep(10 * time.Second)
	got := string(must(io.ReadAll(r))(t))
	s.ends(124)
	all := onHost(t, "/", "seq 30000")
	// On a crowded host the time can be up before it has all been written.
	if !strings.HasPrefix(all, got) || strings.Contains(said.String(), "written\n") && got != all {
		t.Errorf("the output has %d bytes of %d, and ends with %q", len(got), len(all), got[max(0, len(got)-20):])
	}
}

func TestDetachDropsNoInputInSilence(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	script := `seq 100 >input; on() { verb=$1; shift; ` + chip.Binary.Path + ` $verb --state ` + chip.State + ` "$@"; }
		on attach $(on exec --detach wc -l <input) <input
		on attach $(on exec --detach wc -l <input) </dev/null || echo $?
		on attach $(on exec --detach wc -l </dev/null) </dev/null
		on attach $(printf 'a\nb\n' | { read a; on exec --detach wc -l; }) </dev/null || echo $?
		on exec --detach true >/dev/full || echo $?`
	expect(t, "the results", onHost(t, dir, "exec 2>said; "+script), "100\n0\n125\n0\n0\n125\n125\n")
}

func TestInputThatAJobDoesNotReadIsLeft(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	exec := chip.Binary.Path + " exec --state " + chip.State
	expect(t, "the rest of a file", onHost(t, dir, "seq 4 >input; { read a; "+exec+" sh -c 'read b'; cat; "+exec+" cat; } <input"), "3\n4\n")
	const glance = `perl -MIO::Poll -e 'IO::Poll::_poll(0, my $fd = 0, my $events = 0); sleep 1'`
	expect(t, "a pipe that was only checked", onHost(t, dir, "seq 2 | { "+exec+" "+glance+"; cat; }"), "1\n2\n")
}

func TestUnreadInputIsLeftThoughTheFolderHasGone(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, "seq 4 >input; mkdir job")
	input := must(os.Open(dir + "/input"))(t)
	defer input.Close()
	cmd := on(t, chip, "exec", "--dir", dir+"/job", "sh", "-c", "read x; echo ready; until [ -e /tmp/go ]; do sleep 0.1; done; echo $x >made")
	cmd.Stdin = input
	s := begin(t, cmd)
	s.await("ready")
	onHost(t, dir, "rm -r job")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	s.failsOpenly("made", "nonexistent|no such file")
	expect(t, "the rest of the input", string(must(io.ReadAll(input))(t)), "2\n3\n4\n")
}

func TestAFileThatOthersReadTooIsReadOnce(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, "seq 4 >input")
	input := must(os.Open(dir + "/input"))(t)
	defer input.Close()
	with := func(cmd *exec.Cmd) *exec.Cmd {
		cmd.Stdin = input
		return cmd
	}
	hostsLine := func() string { return run(t, with(exec.Command("sh", "-c", "read x; echo $x"))) }

	// As in `while read x; do rookery exec ... & done <input`.
	s := begin(t, with(on(t, chip, "exec", "sh", "-c", "echo ready; exec sleep 1000")))
	s.await("ready")
	expect(t, "the line beside a job", hostsLine(), "1\n")
	must(0, s.cmd.Process.Signal(syscall.SIGTERM))(t)
	s.ends(128 + int(syscall.SIGTERM))
	expect(t, "the line after it", hostsLine(), "2\n")

	id := strings.TrimSpace(run(t, on(t, chip, "exec", "--detach", "sh", "-c", "read x; echo $x")))
	expect(t, "the line of attach", run(t, with(on(t, chip, "attach", id))), "3\n")
	s = begin(t, with(on(t, chip, "exec", "sh", "-c", "cat; echo ready; exec sleep 1000")))
	s.await("ready")
	expect(t, "the rest", s.stdout.String(), "4\nready\n")
	expect(t, "a second job's share", run(t, with(on(t, chip, "exec", "cat"))), "")
}

// These are the signals of `timeout`.
func TestAJobThatHasStoppedItselfIsContinued(t *testing.T) {
	t.Parallel()
	s := begin(t, runInImage(t, "sh", "-c", `(until grep -q stopped /proc/$$/status; do :; done; echo ready) & kill -STOP $$; exec sleep 1000`))
	s.await("ready")
	must(0, s.cmd.Process.Signal(syscall.SIGTERM))(t)
	must(0, s.cmd.Process.Signal(syscall.SIGCONT))(t)
	s.ends(128 + int(syscall.SIGTERM))
}

func TestDetachDropsNoInputThatIsYetToCome(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	script := `exec 2>said; on() { verb=$1; shift; ` + chip.Binary.Path + ` $verb --state ` + chip.State + ` "$@"; }
		mkfifo open; exec 3<>open
		for input in open /dev/zero /proc/version; do on attach $(on exec --detach wc -l <$input) </dev/null || echo $?; done
		on attach $(on exec --detach echo unread <open) </dev/null
		on attach $(true | { cat; on exec --detach wc -l; }) </dev/null`
	expect(t, "the results", onHost(t, t.TempDir(), script), "0\n125\n0\n125\n0\n125\nunread\n0\n")
}

func TestTheLastStageOfAJobCanOpenItsTerminal(t *testing.T) {
	t.Parallel()
	// The reader has its end of file only when the first process has ended.
	s, _ := beginOnTerminal(t, runInImage(t, "bash", "-c", "exec 3> >(cat; exec 4>/dev/tty && echo opened >&4); true"))
	s.ends(0)
	s.await("opened")
}

// The second script writes more than a terminal holds.
func TestAJobThatHasClosedItsTerminalCanOpenItAgain(t *testing.T) {
	t.Parallel()
	for script, want := range map[string]string{
		"for i in 1 2 3; do echo word$i >/dev/tty; sleep 0.1; done; echo last >/dev/tty": "word1\nword2\nword3\nlast\n",
		"seq 30000 >/dev/tty": counted(30000),
	} {
		s, _ := beginOnTerminal(t, runInImage(t, "sh", "-c", "exec </dev/null >/dev/null 2>&1; sleep 0.1; "+script))
		s.ends(0)
		s.await(strings.ReplaceAll(want, "\n", "\r\n"))
	}
}
