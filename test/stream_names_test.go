package test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/need"
)

// inFolder is the start of a script for likeTheHost, in which `job` runs its stdin's worth of shell in the script's folder.
const inFolder = `job() { ${job:+$job --dir . --} sh -ec "$1"; }
`

func TestAnOutputAndItsNameAreOneFile(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, program := range []string{
		`for i in $(seq 20); do echo error $i; grep -c error log >&2; done`,
		`for i in 1 2 3; do echo $i; stat -c %s log >&2; done`,
		`for i in 1 2 3; do echo out $i; echo name $i >>log; done`,
		`exec 3>>log; for i in $(seq 9); do echo out $i; echo name $i >&3; done`,
		`exec 3<log; for i in 1 2 3; do echo $i; read x <&3; echo got $x >&2; done`,
		`echo old; : >log; echo new`,
		`echo a long line; perl -e 'truncate "log", 3 or die; print STDERR -s STDOUT, "\n"'; echo new`,
		`echo one; mv log moved; echo two; cat moved >&2; mv moved log`,
		`echo one; ln log link; echo two; cat link >&2; ln -s log soft; echo three; cat soft >&2`,
		`echo one; rm log; echo two; echo other >log`,
		`echo one; echo other >new; mv new log; echo two`,
		`echo one; sed -i s/one/two/ log; echo three`,
		`perl -e 'open F, ">>log"; for (1 .. 3) { syswrite F, "name"; print STDERR -s STDOUT, " ", sysseek(STDOUT, 0, 2), "\n" }'`,
		`perl -e 'open F, "log"; syswrite STDOUT, "long"; truncate STDOUT, 2; print STDERR -s F'`,
		`for cpu in $(seq 0 $([ -d /job ] && echo 2 || echo 0)) 0 0; do on() { taskset -c $([ -d /job ] && echo $cpu || echo 0-999) "$@"; }
			[ $((n += 1)) -le 3 ] || break; on echo $n; on cat log >&2; done`,
	} {
		likeTheHost(t, chip, inFolder+"cat >program <<'END'\n"+program+`
END
			show() { echo "status $?"; ls; cat log; rm -f log link soft; }
			job "$(cat program)" 2>&1 >>log; show; job "$(cat program)" 2>&1 >log; show`)
	}
	for _, script := range []string{
		// The file is stderr, or has its name in the folder only by a link, or an earlier job has made it.
		`job 'for i in 1 2 3; do echo $i >&2; cat log; done' 2>log`,
		`mkdir in; : >log; ln log in/link; exec 3>>log; cd in; job 'for i in 1 2 3; do echo $i; cat link >&2; done' 2>&1 >&3`,
		// The host moves the file into the folder while the job runs.
		`mkdir in; exec 3>log; cd in; job 'mkdir ready; until [ -e log ]; do sleep 0.02; done; for i in $(seq 30); do echo $i; wc -l <log >&2; done' 2>&1 >&3 &
			until [ -e ready ]; do sleep 0.02; done; mv ../log .; wait $!`,
		`mkfifo go; job 'echo made >log; echo; read x' <go | { exec 3>go; read x; job 'for i in 1 2 3; do echo $i; cat log >&2; done' 2>&1 >>log; echo >&3; }`,
	} {
		likeTheHost(t, chip, inFolder+script)
	}
}

func TestAStdinAndItsNameAreOneFile(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, program := range []string{
		`while read x; do echo $x; [ $x -gt 9 ] || echo $((x + 3)) >>list; done`,
		`exec 3>>list; while read x; do echo $x; [ $x -gt 9 ] || echo $((x + 3)) >&3; done`,
		`read a; printf '1\nnew\n' 1<>list; read b; echo $b`,
		`read a; perl -e 'truncate "list", 4'; cat`,
		`cat; : >list; seq 5 >>list; cat`,
		`seq 4 5 >>list; stat -c %s -; tail -n1`,
		`rm list; cat >list`,
	} {
		likeTheHost(t, chip, inFolder+"cat >program <<'END'\n"+program+`
END
			seq 3 >list; { job "$(cat program)"; echo rest; cat; } <list; cat list`)
	}
	// The output waits at the gate of the folder, and the question for the size must not overtake it.
	likeTheHost(t, chip, inFolder+`echo 1 >list; job 'while read x; do touch $x; [ $x -gt 9 ] || echo $((x + 1)); done' <list >>list; cat list`)
}

func TestInputFromAFileComesAfterTheHostsEarlierChanges(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `echo 100 >data; : >list
		(until [ -e ready ]; do sleep 0.02; done; for i in $(seq 101 150); do echo $i 1<>data; echo $i; sleep 0.01; done) >>list &
		${job:+$job --dir . --} perl -e 'open L, ">>list"; open D, "data"; open R, ">ready"; $old = 0;
			until ($in == 150) { sysread STDIN, $in, 4 or next; sysseek D, 0, 0; sysread D, $data, 4; $old += $data < $in } print $old' <list; wait`)
}

func TestAVisitorFindsTheOutputOfItsJobByName(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	outer := writing(t, dir+"/log", os.O_APPEND, on(t, chip, "exec", "--name", "outer", "--dir", dir, "sh", "-c",
		`mkfifo /tmp/ask /tmp/done; echo ready >&2; while read x </tmp/ask && [ $x != end ]; do echo $x; echo >/tmp/done; done`))
	outer.awaitSaid("ready")
	seen := run(t, on(t, chip, "exec", "--in", "outer", "sh", "-c", `for i in 1 2 3 4 5; do echo $i >/tmp/ask; read x </tmp/done; tail -n1 log; done; echo end >/tmp/ask`))
	expect(t, "the last lines", seen, counted(5))
	outer.ends(0)
}

func TestAVisitorWaitsForTheOutputOfAStoppedClient(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := writing(t, dir+"/log", os.O_TRUNC, on(t, chip, "exec", "--name", "outer", "--dir", dir, "sh", "-c",
		"echo ready >&2; "+awaitGo+"; echo one; touch /tmp/past; "+awaitGo))
	s.awaitSaid("ready")
	s.stop()
	visitor := begin(t, on(t, chip, "exec", "--in", "outer", "sh", "-c",
		"touch /tmp/go; until [ -e /tmp/past ]; do sleep 0.02; done; echo looking >&2; cat log; touch /tmp/go"))
	visitor.awaitSaid("looking")
	time.Sleep(outwaitGuesses)
	s.resume()
	expect(t, "what the visitor read", visitor.ends(0), "one\n")
	s.ends(0)
}

// A job that has only looked at the name, or has closed the file again, goes on while its client is stopped.
func TestAnOutputWaitsForItsClientOnlyWhileItIsOpenByName(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := writing(t, dir+"/log", os.O_TRUNC, on(t, chip, "exec", "--dir", dir, "sh", "-c",
		"echo one; cat log >/dev/null; echo ready >&2; "+awaitGo+"; echo two; touch /tmp/past; cat log >&2"))
	s.awaitSaid("ready")
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(t)
	run(t, on(t, chip, "exec", "--timeout", "1m", "sh", "-c", "touch /tmp/go; until [ -e /tmp/past ]; do sleep 0.02; done"))
	must(0, s.cmd.Process.Signal(syscall.SIGCONT))(t)
	s.ends(0, "one\ntwo\n")
}

func TestStreamsAndTheirNamesStayInOrderWhileHarried(t *testing.T) {
	t.Parallel()
	const kernels = 3
	const script = `echo 1 >list; $job sh -ec 'exec 3>>log; while read x; do echo out $x; echo name $x >&3; wc -l <log; [ $x = 40 ] || echo $((x + 1)) >>list; done' <list >>log
		seq 100 399 >f; { for i in 1 2; do $Q $D records >$i <&3 & done; wait; $Q $D records 3<&0 >3 <list; } 3<f; sort 1 2 3 | cksum; cksum log`
	chip, program := up(t, kernels), compile(t, crossCompiler, "testdata/descriptors.c")
	need.Programs(t, "qemu-riscv64")
	want := emulate(t, nil, "qemu-riscv64", "D="+program+"\n"+script)
	for faults := harry(t, chip, kernels); faults.Load() < 4 && !t.Failed(); {
		expect(t, "the files", emulate(t, chip, "rookery-riscv64", "job='rookery exec --dir . --' D="+program+"\n"+script), want)
	}
}
