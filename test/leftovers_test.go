package test

import (
	"os"
	"strings"
	"testing"
)

// The time is the subject.
func TestAChildKeepsItsOutputHoweverLongItTakes(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for name, script := range map[string]string{
		"work":  `perl -e 'for ($end = time + 70; time < $end;) {} print "late\n"'`,
		"sleep": "{ sleep 12; echo late; }",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, "the output", begin(t, on(t, chip, "exec", "sh", "-c", script+" & echo first")).ends(0), "first\nlate\n")
		})
	}
}

func TestTheEmulatorAwaitsASleeperWhereAPipesReaderWould(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const start = `$Q $P/static system '(sleep %s; echo late) & echo first'`
	expect(t, "through a pipe", emulate(t, chip, "rookery-riscv64", strings.Replace(start, "%s", "12", 1)+" 2>said | cat"), "first\n0\nlate\n")
	expect(t, "in a file", emulate(t, chip, "rookery-riscv64", strings.Replace(start, "%s", "100000", 1)+" >out 2>said; echo $?; cat out; grep -c killed said"), "0\nfirst\n0\n1\n")
}

func TestAServerWithItsLogInTheFolderDoesNotHoldItsJob(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for name, server := range map[string]string{"asleep": "sleep 100000", "waking": "sh -c 'while sleep 0.2; do :; done'", "busy": "sh -c 'while :; do :; done'"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := "{ echo up; exec nohup " + server + "; } >log 2>&1 </dev/null &"
			dir := t.TempDir()
			begin(t, on(t, chip, "exec", "--rm", "--dir", dir, "sh", "-c", script)).ends(125, "open for writing")
			expect(t, "its log", onHost(t, dir, "cat log"), "up\n")
		})
	}
}

func TestAJobSaysWhichProcessHoldsItsOutput(t *testing.T) {
	t.Parallel()
	s := begin(t, on(t, up(t, 3), "exec", "sh", "-c", "sleep 100000 >/dev/null 2>&1 & exec 3<&0; cat <&3 &"))
	s.awaitSaid(`holds its output: "cat" (pid `)
	s.enter("late\n")
	s.stdin.Close()
	expect(t, "the output", s.ends(0), "late\n")
	if said := s.stderr.String(); strings.Count(said, "\n") != 1 || strings.Contains(said, "sleep") {
		t.Errorf("it said %q", said)
	}
}

func TestAShellOnATerminalLeavesItsBackgroundJobs(t *testing.T) {
	t.Parallel()
	for name, job := range map[string]string{
		"asleep":     "sleep 100000",
		"busy":       "while :; do :; done",
		"with a log": "nohup sleep 100000 >log 2>&1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := beginOnTerminal(t, runInImage(t, "--dir", t.TempDir(), "-e", "PS1=rook> ", "bash", "--norc"))
			s.await("rook> ")
			s.enter(job + " & exit 0\r")
			s.ends(0)
		})
	}
}

func TestAScriptOnATerminalKeepsItsChildsOutput(t *testing.T) {
	t.Parallel()
	s, _ := beginOnTerminal(t, runInImage(t, "sh", "-c", "{ sleep 3; echo late; } &"))
	s.await("late")
	s.ends(0)
}

func TestLogsSaysThatAJobWaitsForItsStdin(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	cmd := on(t, chip, "exec", "--name", "j", "sh", "-c", "echo go; until test -e /tmp/sign; do sleep 0.1; done; stat -")
	stdin := must(os.Open(folderWith(t, "echo x >in") + "/in"))(t)
	defer stdin.Close()
	cmd.Stdin = stdin
	s := begin(t, cmd)
	s.await("go")
	s.kill()
	awaitJob(t, chip, "running")
	run(t, on(t, chip, "exec", "--in", "j", "touch", "/tmp/sign"))
	begin(t, on(t, chip, "logs", "-f", "j")).awaitSaid("must look at the file that is its stdin")
}
