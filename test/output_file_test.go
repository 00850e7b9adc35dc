package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAnOutputThatIsAFileIsOneToTheJob(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, program := range []string{
		`echo abc; s=$(stat -L -c '%F %s %a' /proc/$$/fd/1); echo $s; test -f /dev/stdout`,
		`perl -e 'syswrite STDOUT, "....body"; $at = sysseek STDOUT, 0, 1; sysseek STDOUT, -8, 1; syswrite STDOUT, $at'`,
		`perl -e 'syswrite STDOUT, sysseek(STDOUT, 0, 2); sysseek STDOUT, 100, 0; syswrite STDOUT, "far"; sysseek STDOUT, 2, 0'`,
		`echo long line; perl -e 'truncate STDOUT, 9 or die; print -s STDOUT'`,
		`echo one; echo two >/dev/stdout; echo three; echo four >>/dev/stdout; echo 5`,
		`perl -MFcntl -e '$f = fcntl STDOUT, F_GETFL, 0; fcntl STDOUT, F_SETFL, $f ^ O_APPEND; sysseek STDOUT, 1, 0; syswrite STDOUT, $f & (O_APPEND | 3); fcntl STDOUT, F_SETFL, 0 + $f'`,
		`seq 400000; printf XX | dd bs=1 seek=5 conv=notrunc,fsync status=none`,
		`f=$(mktemp); seq 99999 >$f; cat $f $f; rm $f`,
		`trap "" XFSZ; ulimit -f 1; seq 1000 2>/dev/null || :`,
		`echo back; perl -e 'open F, "<&=1"; sysseek F, 2, 0; sysread F, $b, 7; syswrite STDOUT, "[$b]"'`,
	} {
		likeTheHost(t, chip, "cat >program <<'END'\n"+program+`
END
			around() { echo before; $job sh -ec "$(cat program)"; echo after; }
			for f in 1 2 3; do seq 9 >$f; done
			around >1; around >>2; around 1<>3; around >4 2>&1; $job sh -ec "exec >&2; $(cat program)" 2>5
			cksum 1 2 3 4 5; head -c 50 1 2 3 4 5`)
	}
	for _, script := range []string{
		// Commands that share a file's offset lose nothing to each other.
		`{ for n in 1 2 3; do $job sh -c 'for i in $(seq 30); do seq 300; done' & done; wait; } >log; sort log | cksum`,
		// So it is if some set O_APPEND, as make does.
		`{ for n in 1 2 3; do $job perl -MFcntl -e 'fcntl STDOUT, F_SETFL, O_APPEND; syswrite STDOUT, "$_\n" for 1 .. 300' & done
			seq 99; wait; echo end; } >log; sort log | cksum`,
		`mkfifo go; { $job perl -MFcntl -e 'fcntl STDOUT, F_SETFL, O_APPEND; syswrite STDOUT, "a"; <STDIN>; syswrite STDOUT, "b"' <go &
			{ until [ -s log ]; do sleep 0.01; done; echo host; echo >&3; } 3>go; wait; echo end; } >log; cat log`,
		// What the host writes meanwhile shows in the size and the offset.
		`mkfifo go; { $job perl -e 'syswrite STDOUT, "a"; <STDIN>; print -s STDOUT, " ", sysseek STDOUT, 0, 1' <go &
			{ until [ -s log ]; do sleep 0.01; done; echo host; echo >&3; } 3>go; wait; } >log; cat log`,
		`echo x >f; $job cat <f >>f 2>/dev/null || echo refused; cat f`,
		// A stdin grows after its end was met, by the job's own write and by the host's.
		`: >f; $job perl -e 'for (1 .. 3) { sysread STDIN, $b, 9 and die; syswrite STDOUT, $_; sysread STDIN, $b, 9; print STDERR $b }' <f 2>&1 >>f`,
		`seq 2 >f; { $job sh -c 'cat; echo end; until read x; do :; done; echo $x'; cat; } <f | { sed /end/q; seq 3 4 >>f; cat; }`,
	} {
		likeTheHost(t, chip, script)
	}
}

func TestStreamsThatAreOneFileKeepTheirOwnOffsets(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, program := range []string{
		`echo a long first line; echo err >&2; echo out; echo more errors than that, by far >&2; echo last`,
		`for i in $(seq 300); do echo out $i; echo error $i >&2; done`,
		`seq 400000; seq 5 300000 >&2; perl -e 'syswrite STDERR, -s STDERR; sysseek STDOUT, -3, 2; syswrite STDOUT, sysseek STDERR, 0, 1'`,
		`read x; echo "<$x>"; read y; echo "[$y]" >&2; read z; echo $z`,
		`perl -e 'sysread STDIN, $b, 2; sysseek STDOUT, 2, 0; syswrite STDOUT, "new"; sysread STDIN, $b, 5; truncate STDOUT, 9; sysread STDIN, $b, 9, 5; syswrite STDERR, $b'`,
	} {
		script := "cat >program <<'END'\n" + program + `
END
			around() { echo before >&2; $job sh -c "$(cat program)" || :; echo after >&2; echo end; }`
		for _, streams := range []string{"</dev/null >f 2>f", "</dev/null >f 2>>f", "</dev/null >>f 2<>f", "<>f >&0 2>g", "<>f 2>&0 >g", "<>f >&0 2>&0", "<f 1<>f 2>g", "<f 1<>f 2<>f"} {
			script += "\nseq 99 >f; : >g; around " + streams + "; cksum f g; head -c 40 f g"
		}
		likeTheHost(t, chip, script)
	}
}

func TestTheModeAndTimesOfAnOutputReachTheHost(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `$job sh -c 'echo x; chmod 751 /dev/stdout; touch -a -d @1000 -; touch -m -d @2000.5 -; stat -Lc "%a %Y" /dev/fd/3 3>&1 >&2' 2>&1 >f; stat -c '%a %X %y' f`)
}

func TestAStdinThatIsAFileHasItsModeAndIdentity(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `seq 3 >f; chmod 754 f; ${job:+$job --dir . --} sh -c 'stat -Lc %a /dev/stdin; [ /dev/stdin -ef f ] && echo same; cp /dev/stdin f 2>/dev/null; cat f' <f`)
}

func TestAnOutputCanBeOpenedAgainForReading(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	likeTheHost(t, chip, `$job sh -c 'seq 3; cat /dev/fd/3 3>&1 >&2; head -c1 <&1 >&2 2>/dev/null || echo refused >&2' 2>&1 >f`)
	job := chip.Binary.Path + " exec --state " + chip.State
	linked := onHost(t, dir, `echo 'int main() { return 7; }' | `+job+` gcc -xc -o /dev/stdout - >f; test -x f; `+job+` ./f || echo $?`)
	expect(t, "the status of what was linked", linked, "7\n")
}

func TestProcNamesTheFilesThatAreStreams(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), must(filepath.EvalSymlinks(t.TempDir()))(t)
	names := onHost(t, dir, "mkdir in; : >in/a; "+chip.Binary.Path+" exec --state "+chip.State+
		" --mount in:/m readlink /proc/self/fd/0 /proc/self/fd/1 /proc/self/fd/2 <in/a >in/b 2>c; cat in/b")
	expect(t, "the names", names, "/m/a\n/m/b\n"+dir+"/c (deleted)\n")
}

func TestTheLocksOfAStreamAreTheHosts(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const shell = `try='flock -n 1 && echo got >&2 || echo refused >&2'
		range='use Fcntl; sub range { $l = pack "s s x4 q q i x4", $_[1], 0, $_[2], 5, 0; print STDERR fcntl(STDOUT, $_[0], $l) ? "ok" : $!, " @{[unpack q(s s x4 q q), $l]}\n" }'
		`
	for _, script := range []string{
		// The host's lock bars the job, unless it is of the same description.
		`exec 3>>f; flock 3; $job sh -c "$try" 2>&1 >>f; $job sh -c "$try" 2>&1 >&3; $job flock -u 1 >&3; flock -n f echo free`,
		`: >f; exec 3<f; flock -s 3; $job sh -c 'flock -n 0 || echo refused; flock -ns 0 && flock -ns /dev/stdin echo shared' <f; $job flock 0 <&3; flock -ns f true || echo held`,
		`: >f; $job sh -c 'flock /dev/stdin true; flock /dev/stdin echo >&2; while flock -n 0; do flock -u 0; sleep 0.01; done' <f 2>&1 | { read x; flock f cat; }`,
		// The job's bars the host, for as long as its description lasts.
		`exec 3>>f; $job flock 1 >&3; flock -n f echo free || echo held; exec 3>&-; flock -n f echo free`,
		`mkfifo in; $job sh -c 'flock /dev/stdout sh -c "echo >&2; read x"; flock -n /dev/stdout echo >&2; read x' <in 2>&1 >>f |
			{ exec 3>in; read x; flock -n f echo free || echo held; echo >&3; read x; flock f echo free; echo >&3; }`,
		// Jobs that count under a lock lose no step.
		`echo 0 >f; for n in 1 2 3; do $job sh -c 'for i in $(seq 9); do flock 1; n=$(tail -n1 /dev/stdin </dev/fd/3); echo $((n + 1)); flock -u 1; done 3>&1' >>f & done; wait; cat f`,
		// Record locks, while a process of another job holds one.
		`mkfifo in; $job perl -e "$range"'; range F_SETLK, F_WRLCK, 10; <STDIN>; range F_SETLK, F_UNLCK, 10; <STDIN>' <in 2>&1 >>f | { exec 3>in; read x
			$job perl -e "$range"'; range F_GETLK, F_WRLCK, 8; range F_SETLK, F_WRLCK, 8; range F_SETLK, F_WRLCK, 2; range F_SETLK, F_RDLCK, 2' 2>&1 >>f </dev/null
			echo >&3; $job perl -e "$range"'; range F_SETLKW, F_WRLCK, 8' 2>&1 >>f </dev/null; echo >&3; cat; }`,
	} {
		likeTheHost(t, chip, shell+script)
	}
}

func TestJobsThatShareAnOutputDoNotSplitEachOthersWrites(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	const program = `perl -e 'syswrite STDOUT, $ARGV[0] x $ARGV[1] . "\n" for 1 .. 2e6 / $ARGV[1]'`
	const shell = `writers() { for n in a b c; do $job ` + program + ` $n $1 & done; wait; }
		lines() { sort | uniq -c | cut -c-12 | head; }
		`
	for _, script := range []string{
		`writers 298 | lines`,
		`writers 4094 | lines`,
		`writers 9998 >log; lines <log`,
		`writers 200000 >>log; lines <log`,
	} {
		likeTheHost(t, chip, shell+script)
	}
	// Output that the chip has kept comes in larger pieces, as it does after a take-over.
	replayed := onHost(t, t.TempDir(), shell+`rookery() { command=$1; shift; `+chip.Binary.Path+` $command --state `+chip.State+` "$@"; }
		job='rookery exec --detach'; ids=$(writers 298 </dev/null)
		while rookery jobs --json | grep -q '"status": null'; do sleep 0.02; done
		{ for id in $ids; do rookery attach $id & done; wait; } | lines`)
	expect(t, "the lines", replayed, "   6711 aaaa\n   6711 bbbb\n   6711 cccc\n")
}

// The client is stopped while the job writes, so the bytes cannot be in the file before it has been continued.
func TestFsyncOfAnOutputWaitsForTheHost(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := writing(t, dir+"/log", os.O_TRUNC, on(t, chip, "exec", "perl", "-e", `syswrite STDERR, "ready\n";
		select undef, undef, undef, 0.02 until -e "/tmp/go"; $fsync = 82;
		syswrite STDOUT, "saved"; mkdir "/tmp/written"; syscall $fsync, 1 and die; mkdir "/tmp/synced"`))
	s.awaitSaid("ready")
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(t)
	run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until [ -e /tmp/written ]; do sleep 0.02; done"))
	begin(t, on(t, chip, "exec", "test", "-e", "/tmp/synced")).ends(1)
	must(0, s.cmd.Process.Signal(syscall.SIGCONT))(t)
	s.ends(0)
	expect(t, "the file", onHost(t, dir, "cat log"), "saved")
}

// mendsItsHeader writes much, and then goes back, as zip does.
const mendsItsHeader = `echo ........; seq 200000; perl -e '$size = -s STDOUT; truncate STDOUT, $size - 7; sysseek STDOUT, 0, 0;
	syswrite STDOUT, sprintf "%8d", $size; sysseek STDOUT, 0, 2'; echo end`

func mended() string { return " 1288904\n" + counted(199999) + "end\n" }

func writing(t *testing.T, name string, flags int, cmd *exec.Cmd) *session {
	file := must(os.OpenFile(name, os.O_WRONLY|os.O_CREATE|flags, 0o644))(t)
	defer file.Close()
	cmd.ExtraFiles, cmd.Path, cmd.Args = []*os.File{file}, "/bin/sh", append([]string{"sh", "-c", `exec "$@" >&3`, "sh"}, cmd.Args...)
	return begin(t, cmd)
}

func TestAttachGivesTheFileThatTheJobHasMade(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	for signal, flags := range map[syscall.Signal]int{syscall.SIGKILL: os.O_TRUNC, syscall.SIGSTOP: os.O_APPEND} {
		first := writing(t, dir+"/first", os.O_TRUNC, on(t, chip, "exec", "sh", "-c", "echo ready >&2; "+awaitGo+"; test -f /dev/stdout && touch /tmp/past; "+mendsItsHeader))
		first.awaitSaid("ready")
		must(0, first.cmd.Process.Signal(signal))(t)
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		past := on(t, chip, "exec", "--timeout", "1m", "sh", "-c", "until rm /tmp/past 2>/dev/null; do sleep 0.02; done")
		if signal == syscall.SIGKILL {
			run(t, past)
		}
		id := jobsOf(t, chip)[0].ID.String()
		begin(t, on(t, chip, "attach", id)).ends(125, "moved about in the file", "the chip keeps job")
		if signal == syscall.SIGSTOP { // the job's look at its output has waited until that client was displaced
			run(t, past)
		}
		_ = first.cmd.Process.Kill()
		_ = first.cmd.Wait()

		onHost(t, dir, "echo kept >second")
		writing(t, dir+"/second", flags, on(t, chip, "attach", id)).ends(0)
		want := map[int]string{os.O_APPEND: "kept\n"}[flags] + mended()
		expect(t, "the file", onHost(t, dir, "cat second"), want)
	}
}

func TestAFileIsEditedOnceWhileHarried(t *testing.T) {
	t.Parallel()
	const kernels = 3
	chip, dir := up(t, kernels), t.TempDir()
	for faults := harry(t, chip, kernels); faults.Load() < 4 && !t.Failed(); {
		writing(t, dir+"/out", os.O_TRUNC, on(t, chip, "exec", "sh", "-c", mendsItsHeader)).ends(0)
		expect(t, "the file", onHost(t, dir, "cat out"), mended())
	}
}

// The signal's handler runs while the client is stopped, and the fstat then begins again.
func TestASignalDoesNotMakeTheSizeOfStdinStale(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, "seq 5 >input")
	file := must(os.Open(dir + "/input"))(t)
	defer file.Close()
	s := begin(t, reading(file, on(t, chip, "exec", "-e", "PERL_SIGNALS=unsafe", "perl", "-e", `syswrite STDOUT, "ready ";
		select undef, undef, undef, 0.02 until -e "/tmp/go"; $SIG{ALRM} = sub { mkdir "/tmp/handled" }; alarm 1; print -s STDIN`)))
	s.await("ready")
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(t)
	onHost(t, dir, "seq 6 9 >>input")
	run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until [ -e /tmp/handled ]; do sleep 0.02; done"))
	must(0, s.cmd.Process.Signal(syscall.SIGCONT))(t)
	expect(t, "the size", s.ends(0), "ready 18")
}

func TestTwoDescriptionsOverwriteEachOtherInOrderWhileHarried(t *testing.T) {
	t.Parallel()
	const kernels = 3
	const program = `sh -ec 'for i in $(seq 20); do flock /dev/stdout seq $i 9000; seq $i 3 30000 >&2; done' >f 2>f; cksum f`
	chip, dir := up(t, kernels), t.TempDir()
	want := onHost(t, dir, program)
	for faults := harry(t, chip, kernels); faults.Load() < 4 && !t.Failed(); {
		expect(t, "the file", onHost(t, dir, chip.Binary.Path+" exec --timeout 5m --state "+chip.State+" "+program), want)
	}
}
