package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// outwaitGuesses is longer than a job once waited for a stopped client before it went on without.
const outwaitGuesses = 7 * time.Second

func TestAChangeOfANameWaitsForTheOutputOfAStoppedClient(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-c", `echo ready >&2; `+awaitGo+`
		echo line; touch /tmp/printed; timeout -s KILL 1 mkdir killed; touch /tmp/killed; for i in $(seq 100); do echo $i; : >$i; done`))
	s.awaitSaid("ready")
	s.stop()
	run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until [ -e /tmp/killed ]; do sleep 0.05; done"))
	time.Sleep(outwaitGuesses)
	if names := onHost(t, dir, "ls"); names != "" && jobsOf(t, chip)[0].Attached {
		t.Errorf("the host has %q before the output", names)
	}
	s.resume()
	if out := s.ends(0); !strings.HasPrefix(out, "line\n") || !strings.HasSuffix(out, counted(100)) {
		t.Errorf("the output is %q", out)
	}
	expect(t, "the names", onHost(t, dir, "ls | grep -v killed | sort -n"), counted(100))
}

func TestTheSizeOfAnOutputWaitsForAStoppedClient(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := writing(t, dir+"/log", os.O_APPEND, on(t, chip, "exec", "perl", "-e", `print STDERR "ready ";
		select undef, undef, undef, 0.02 until unlink "/tmp/go"; print STDERR -s STDOUT, " bytes"`))
	s.awaitSaid("ready")
	s.stop()
	onHost(t, dir, "echo host >>log")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	time.Sleep(outwaitGuesses)
	s.resume()
	s.ends(0, "5 bytes")
}

func TestALookAtTheEndOfStdinWaitsForAClient(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for look, want := range map[string]string{`-s STDIN`: "11", `sysread(STDIN, $b, 99) && $b`: " and new"} {
		file := sharedInputs(t, "old")["a file"]
		first := begin(t, reading(file, on(t, chip, "exec", "--name", "j", "perl", "-e", `sysread STDIN, $b, 99; print STDERR "ready";
			select undef, undef, undef, 0.02 until unlink "/tmp/go"; print `+look)))
		first.awaitSaid("ready")
		first.kill()
		waitUntil(t, "the client's loss", func() bool { return !jobsOf(t, chip)[0].Attached })
		must(0, os.WriteFile(file.Name(), []byte("old and new"), 0))(t)
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		waitUntil(t, "the job to wait", func() bool { return jobsOf(t, chip)[0].State != "running" })
		expect(t, look, run(t, reading(file, on(t, chip, "attach", "j"))), want)
	}
}

func TestAStreamHasTheAttributesOfItsName(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `seq 5 >in; ln in in2; : >out; chmod 644 in out; touch -d @5 in
		${job:+$job --dir . --} perl -e 'sub show { printf STDERR "%o %d %d %d\n", (stat $_)[2, 3], (stat _)[9] < 9, (stat _)[10] > 9 for *STDIN, *STDOUT }
			show; chmod 0600, "in", "out"; show; link "out", "out2"; unlink "in2"; show; utime 7, 7, "out"; show; unlink "in", "out", "out2"; show' <in 2>&1 >out`)
}

func TestStatusFlagsReachTheHost(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const flags = `flags() { perl -MFcntl -e 'printf "%o\n", fcntl(STDIN, F_GETFL, 0) & (O_APPEND | O_NONBLOCK)'; }
		set='sub set { fcntl $_[0], F_SETFL, $_[1] or die }'; `
	for _, script := range []string{
		`exec 3>f; $job perl -MFcntl -e "$set"'; set *STDOUT, O_APPEND' >&3; flags <&3`,
		`exec 3>>f; $job perl -MFcntl -e "$set"'; set *STDERR, 0' 2>&3; flags <&3`,
		`seq 3 | { $job perl -MFcntl -e "$set"'; set *STDIN, O_NONBLOCK'; flags; }`,
		`seq 3 >f; { $job perl -MFcntl -e "$set"'; set *STDIN, O_NONBLOCK; set *STDIN, 0'; flags; } <f`,
		`{ $job perl -MFcntl -e "$set"'; set *STDOUT, O_NONBLOCK'; flags <&1 >f; } | cat; cat f`,
		`exec 3>f; $job perl -MFcntl -e "$set"'; open F, ">/dev/stdout"; set *F, O_APPEND' >&3; flags <&3`,
		// Each write is made as the flag was at its time.
		`seq 99 >f; exec 3<>f; $job perl -MFcntl -e "$set"'; for (1..50) { syswrite STDOUT, "a"; set *STDOUT, O_APPEND; syswrite STDOUT, "b";
			set *STDOUT, 0; sysseek STDOUT, $_ * 3, 0 if $_ % 2 }' >&3; echo end >&3; cat f`,
		`seq 99 >f; exec 3>>f; $job perl -MFcntl -e "$set"'; for (1..50) { syswrite STDOUT, "a"; set *STDOUT, 0; sysseek STDOUT, $_, 0; syswrite STDOUT, "b";
			set *STDOUT, O_APPEND }' >&3; echo end >&3; cat f`,
	} {
		likeTheHost(t, chip, flags+script)
	}
	program := compile(t, crossCompiler, "testdata/setflags.c")
	asUnderQemu(t, chip, flags+`: >f; mkfifo p; exec 3<>f 4<>p 5>gone 6<f; rm gone; $Q `+program+` 0 3 4 5 <&6; for fd in 3 4 5 6; do flags <&$fd; done`)
}

func TestTheNoteOfAPipeEndsWithItsJob(t *testing.T) {
	t.Parallel()
	chip, tmp := up(t, 3), t.TempDir()
	notes := func() int { return len(must(filepath.Glob(chip.State + "/pipes/*"))(t)) }
	abandon := func() {
		cmd := on(t, chip, "exec", "--name", "j", "sh", "-c", "head -c 2; "+awaitGo)
		cmd.Env = append(cmd.Env, "TMPDIR="+tmp)
		s := begin(t, reading(pipeOf(t, counted(4)), cmd))
		s.await("1\n")
		s.kill()
		if jobsOf(t, chip); notes() != 1 {
			t.Fatalf("the job has %d notes", notes())
		}
	}
	for how, end := range map[string]func(){
		"a discard":        func() { run(t, on(t, chip, "kill", "--discard", "j")) },
		"a discard of all": func() { run(t, on(t, chip, "kill", "--discard", "--all")) },
		"a client with no pipe": func() {
			run(t, on(t, chip, "exec", "touch", "/tmp/go"))
			run(t, on(t, chip, "attach", "j"))
		},
		"a discard from elsewhere": func() {
			onHost(t, chip.State, "mv pipes hidden")
			run(t, on(t, chip, "kill", "--discard", "j"))
			onHost(t, chip.State, "mv hidden pipes")
			jobsOf(t, chip)
		},
	} {
		abandon()
		if end(); notes() != 0 || onHost(t, tmp, "ls") != "" {
			t.Fatalf("a note is left after %s", how)
		}
		awaitNoJobs(t, chip)
	}
}
