package test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// readOnGo is a command that says "ready", and copies so many bytes of stdin when it finds /tmp/go. It makes /tmp/read once that read waits, or is over.
func readOnGo(size int) string {
	return fmt.Sprintf(`exec 3<&0; perl -e 'syswrite STDERR, "ready"; select undef, undef, undef, 0.02 until unlink "/tmp/go";
			mkdir "/tmp/reading"; sysread STDIN, $b, %d; syswrite STDOUT, $b' <&3 &
		until rmdir /tmp/reading 2>/dev/null; do sleep 0.02; done
		while grep -qs ') R' /proc/$!/stat; do sleep 0.02; done; touch /tmp/read; wait`, size)
}

// sharedInputs are the two kinds of stdin, each with the text.
func sharedInputs(t *testing.T, text string) map[string]*os.File {
	path := t.TempDir() + "/input"
	must(0, os.WriteFile(path, []byte(text), 0o644))(t)
	file := must(os.Open(path))(t)
	t.Cleanup(func() { file.Close() })
	return map[string]*os.File{"a file": file, "a pipe": pipeOf(t, text)}
}

func nextBytes(t *testing.T, r io.Reader, size int64) string {
	return string(must(io.ReadAll(io.LimitReader(r, size)))(t))
}

func TestAJobAndTheHostTakeTurnsAtStdin(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, shell := range []string{"sh", "bash"} {
		for _, input := range []string{"seq 9 >f; turns <f", "seq 9 | turns"} {
			likeTheHost(t, chip, `await='until [ -e $0 ]; do sleep 0.01; done'
				turns() { exec 3<&0
					${job:+$job --dir . --} `+shell+` -c 'for i in 1 2 3; do read x; echo job $x; : >job$i; sh -c "$0" host$i; done' "$await" <&3 >said &
					for i in 1 2 3; do sh -c "$await" job$i; read x || :; echo host $x; : >host$i; done; wait $!; cat said -; }
				`+input)
		}
	}
}

// The client is stopped, so it can neither recall what it has sent ahead, nor move the offset.
func TestAReadOfStdinWaitsForAStoppedClient(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for kind, input := range sharedInputs(t, counted(4)) {
		s := begin(t, reading(input, on(t, chip, "exec", "sh", "-c", "head -c 2; "+readOnGo(2))))
		s.awaitSaid("ready")
		s.stop()
		expect(t, "what the host has of "+kind, nextBytes(t, input, 2), "2\n")
		run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until rm /tmp/read 2>/dev/null; do sleep 0.02; done"))
		s.resume()
		expect(t, "what the job has", s.ends(0), "1\n3\n")
		expect(t, "what is left", nextBytes(t, input, 9), "4\n")
	}
}

func TestEachRecordOfStdinGoesToOneReader(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	var records []string
	for i := range 8000 { // which a pipe holds
		records = append(records, fmt.Sprintf("%07d", i))
	}
	for kind, input := range sharedInputs(t, strings.Join(records, "\n")+"\n") {
		s := begin(t, reading(input, on(t, chip, "exec", "sh", "-c", "head -c 8; "+awaitGo+"; dd bs=8 status=none")))
		s.await("\n")
		first := nextBytes(t, input, 8)
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		got := strings.Fields(first + run(t, reading(input, hostsReader())) + s.ends(0))
		slices.Sort(got)
		expect(t, "the records of "+kind, strings.Join(got, " "), strings.Join(records, " "))
	}
}

func hostsReader() *exec.Cmd {
	return exec.Command("perl", "-e", "while (sysread STDIN, $b, 8) { print $b; select undef, undef, undef, rand 0.0004 }")
}

// The client is stopped, so it can neither recall what it has sent ahead, nor move the offset. The job's call must not return meanwhile.
func TestACopyFromStdinWaitsForAStoppedClient(t *testing.T) {
	t.Parallel()
	const splice, sendfile = "76, 0, 0, 1, 0, 2, 0", "71, 1, 0, 0, 2" // on riscv64
	chip := up(t, 3)
	for _, to := range []string{"", " >/tmp/f; cat /tmp/f"} {
		for kind, input := range sharedInputs(t, counted(4)) {
			call := map[string]string{"a pipe": splice, "a file": sendfile}[kind]
			s := begin(t, reading(input, on(t, chip, "exec", "sh", "-c", `head -c 2; perl -e 'syswrite STDERR, "ready"; select undef, undef, undef, 0.02 until unlink "/tmp/go";
				mkdir "/tmp/calling"; syscall `+call+`; mkdir "/tmp/returned"'`+to)))
			s.awaitSaid("ready")
			s.stop()
			expect(t, "what the host has of "+kind, nextBytes(t, input, 2), "2\n")
			run(t, on(t, chip, "exec", "sh", "-ec", "touch /tmp/go; until rmdir /tmp/calling 2>/dev/null; do sleep 0.02; done; sleep 0.5; [ ! -e /tmp/returned ]"))
			s.resume()
			expect(t, "what the job has", s.ends(0), "1\n3\n")
			expect(t, "what is left", nextBytes(t, input, 9), "4\n")
			run(t, on(t, chip, "exec", "rmdir", "/tmp/returned"))
		}
	}
}

// The job never reads again, so only its end could move the offset.
func TestAReadOfTheHostsAfterTheJobsLastLosesNoByte(t *testing.T) {
	t.Parallel()
	chip, text := up(t, 3), counted(400000)
	for kind, input := range sharedInputs(t, text) {
		s := begin(t, reading(input, on(t, chip, "exec", "sh", "-c", "head -c 2; "+awaitGo)))
		s.await("1\n")
		taken := nextBytes(t, input, 2)
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		expect(t, "all of "+kind, s.ends(0)+taken+nextBytes(t, input, 1<<30), text)
	}
}

// The job reads flat out, and has done so for two seconds when the host reads.
func TestNoByteOfStdinGoesToTwoReaders(t *testing.T) {
	t.Parallel()
	chip, text := up(t, 3), counted(3000000)
	for kind, input := range sharedInputs(t, text) {
		s := begin(t, reading(input, on(t, chip, "exec", "perl", "-e", `sub some { $n += sysread STDIN, $b, 1 for 1..600 }
			$began = time; some; some until time > $began + 2; syswrite STDERR, "ready"; some until unlink "/tmp/go"; $n += $got while $got = sysread STDIN, $b, 1e6; print $n`)))
		s.awaitSaid("ready")
		taken := nextBytes(t, input, 2)
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		expect(t, "what the job has of "+kind, s.ends(0), fmt.Sprint(len(text)-len(taken)))
	}
}

// The other reader is the shell that has started the command, or a sibling, or opens a FIFO only later.
func TestAScriptReadsStdinBesideAJobThatReadsFlatOut(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, script := range []string{
		`{ reader <&3 >n 2>said & until [ -s said ]; do sleep 0.05 3<&-; done; read x <&3; echo $x >took; : >go; wait $!; } 3<f`,
		`cat f | { exec 3<&0; reader 2>&1 >n | { read x; head -c 2 <&3 >took; : >go; cat; }; }`,
		`mkfifo p; cat f >p & reader <p 2>&1 >n | { read x; head -c 2 <p >took; : >go; cat; }`,
	} {
		likeTheHost(t, chip, `yes x | head -c 40000000 >f
			reader() { exec ${job:+$job --dir . --} perl -e 'sub some { $n += sysread STDIN, $b, 2 for 1..300 }
				$began = time; some until time > $began + 2 || $n > 1e7; syswrite STDERR, "ready\n"; some until -e "go" || $n > 2e7; select undef, undef, undef, 0.02 until -e "go";
				$n += $got while $got = sysread STDIN, $b, 1e6; print $n'; }
			`+script+"; cat n took")
	}
}

// A round trip for each byte would take longer than a test may. timeout has the input open too.
func TestAJobThatAloneReadsStdinNeedNotWait(t *testing.T) {
	t.Parallel()
	const job = `timeout 600 $job perl -e '$n++ while sysread STDIN, $b, 1; print "$n\n"'`
	likeTheHost(t, up(t, 3), "seq 100000 >f; "+job+" <f; cat f | "+job)
}

func TestAJobReadsWhatItsStdinHoldsNow(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `for change in "printf 7 | dd of=f bs=1 seek=4 conv=notrunc status=none" "truncate -s 4 f"; do seq 4 >f; rm -f go
		${job:+$job --dir . --} sh -c 'head -c 2; until [ -e go ]; do sleep 0.01; done; dd status=none' <f | { read x; eval "$change"; : >go; cat; }; done`)
}

func TestAJobTakesOneMessageOfStdinForEachRead(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `perl -MSocket -e 'socketpair A, B, AF_UNIX, SOCK_SEQPACKET, 0; open STDIN, "<&A"; syswrite B, "$_\n" for 1..4; close B;
		system @ARGV; print "left ", <STDIN>' $job dd bs=99 count=2 status=none`)
}

func TestAReadThatDoesNotBlockLosesNoMessageOfStdin(t *testing.T) {
	t.Parallel()
	const reader = `perl -MFcntl -e '$| = 1; fcntl STDIN, F_SETFL, O_NONBLOCK; print sysread(STDIN, $b, 9) ? $b : "none\n" for 1, 2; sleep 1'`
	likeTheHost(t, up(t, 3), `perl -MSocket -e 'socketpair A, B, AF_UNIX, SOCK_SEQPACKET, 0; open STDIN, "<&A"; syswrite B, "1\n";
		open J, "-|", @ARGV; print scalar <J> for 1, 2; syswrite B, "2\n"; close J; close B; print "left ", <STDIN>' $job `+reader)
}

func TestTheModeAndTimesOfStdinReachTheHost(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `echo >f; $job perl -e 'chmod 0604, *STDIN or die; utime 5, 7, *STDIN or die; printf "%o %d\n", (stat STDIN)[2, 9]' <f; stat -c '%a %X %Y' f`)
}

func TestANewMappingOfStdinShowsTheHostsChanges(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/descriptors.c")
	job := chip.Binary.Path + " exec --dir . --state " + chip.State + " " + program
	expect(t, "the second", onHost(t, t.TempDir(), "echo abc >f; "+job+" stdin map pause go map <f | { read x; echo other >f; : >go; cat; }"), "oth ")
}

// The client's attachment expires with reads on their way.
func TestTheOffsetOfStdinIsRightAfterALostLink(t *testing.T) {
	t.Parallel()
	chip, text := up(t, 5), counted(1000000)
	tap, file := newTap(t, chip.State+"/sockets/4"), sharedInputs(t, text)["a file"]
	tap.mendFor(2 << 20)
	s := begin(t, reading(file, on(t, chip, "exec", "--via", "4", "dd", "bs=100000", "count=50", "status=none")))
	awaitLostLink(t, chip)
	tap.mendFor(1 << 30)
	expect(t, "what the job read", s.ends(0), text[:5000000])
	expect(t, "what it left", nextBytes(t, file, 1<<30), text[5000000:])
}

func TestTwoJobsShareAStdinFileWhileHarried(t *testing.T) {
	t.Parallel()
	const kernels = 3
	chip := up(t, kernels)
	for faults := harry(t, chip, kernels); faults.Load() < 3 && !t.Failed(); {
		likeTheHost(t, chip, `seq -f %07g 900 >f; { for n in 1 2; do $job dd bs=80 status=none <&3 >$n & done; wait; } 3<f; sort 1 2 | cksum`)
	}
}

func TestASeekToTheEndOfStdinWaitsForAClient(t *testing.T) {
	t.Parallel()
	chip, file := up(t, 3), sharedInputs(t, "old")["a file"]
	run(t, reading(file, on(t, chip, "exec", "--detach", "--name", "j", "sh", "-c", awaitGo+"; perl -e 'print sysseek STDIN, 0, 2'")))
	must(0, os.WriteFile(file.Name(), []byte("old and new"), 0))(t)
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	waitUntil(t, "the job to wait", func() bool { return jobsOf(t, chip)[0].State != "running" })
	expect(t, "the size", run(t, reading(file, on(t, chip, "attach", "j"))), "11")
}
