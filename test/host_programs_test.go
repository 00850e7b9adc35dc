package test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

// native returns testdata/emulated.c, built for the host.
func native(t *testing.T) string {
	need.Programs(t, "gcc")
	program := filepath.Join(t.TempDir(), "native")
	run(t, exec.Command("gcc", "-O", "-static", "-o", program, "testdata/emulated.c"))
	return program
}

// In each script a guest's shell starts $H, a program of the host's.
func TestAGuestStartsTheHostsProgramsAsUnderQemu(t *testing.T) {
	t.Parallel()
	chip, host := up(t, 3), native(t)
	for name, script := range map[string]string{
		"its surroundings":  `mkdir d; sh 'cd d; umask 027; A=b $H cwd env A write f x mode f ids; $H cwd exit 7'`,
		"no new privileges": `$Q $P/static no-new-privs exec $H new-privs?`,
		"its signal":        `sh 'exec $H raise 10'; sh 'exec $H raise 15'`,
		"a script":          `printf '#!%s argv0\n' $H >script; chmod +x script; sh ./script | sed "s,$H,H,"`,
		"files in turn":     `sh 'for i in 1 2 3 4 5; do echo $i >a; $H cat a write b x$i; cat b; $H remove b; ls; done'`,
		"outputs":           `sh 'echo one; $H print 1 two print 2 three; echo four; { echo a; $H print 1 b print 2 c; echo d; } >f 2>&1; $H print 1 e >>f; cat f'`,
		"a long pipeline":   `sh 'seq 200000 | $H read 0 | $H read 0 | cksum; seq 200000 >f; $H read 0 <f >g; cmp f g'`,
		"a reader leaves":   `sh '{ $H cat /dev/zero; echo $? >status; } | head -c 5 | wc -c; cat status'`,
		"unread input":      `seq 3 >f; sh 'loop() { while read n; do $H print 1 $n; done; }; loop <f; cat f | loop; seq 50000 | { $H exit 0; wc -l; }'`,
		"the job's stdin":   `seq 3 >f; seq 3 | { sh '$H exit 0'; sh '$H read 0'; }; { sh '$H exit 0'; sh '$H read 0'; cat; } <f`,
		"higher and closed": `sh '$H print 5 five print 0 no read 4 5>&1 <&- 4<<END
four
END'; sh '$H print 3 three; $H print 3 no 3>&-' 3> >(sed s/^/host:/ >f); wait $!; cat f`,
		"in the background": `sh '$H system "sleep 4; echo late" >&2 & $H system "(sleep 5; echo later) &"' 2>&1 | grep -v 'waits for what still holds' | sort`,
		"signals to it":     `sh 'for signal in TERM KILL; do $H spin >$signal & until [ -s $signal ]; do sleep 0.05; done; kill -$signal $!; wait $! 2>/dev/null; echo $?; done'`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			asUnderQemu(t, chip, `export H=`+host+`; sh() { $Q $P/static system "$1"; }; `+script)
		})
	}
}

// From `begin` until `end` a program of the host's has all that the guest's shell has, and reads none of it.
func TestAHostsProgramSharesItsDescriptorsAsUnderQemu(t *testing.T) {
	t.Parallel()
	chip, host := up(t, 3), native(t)
	const steps = `begin() { rm -f up; $H write up x cat go >/dev/null & until [ -e up ]; do sleep 0.01; done; }; end() { : >go; wait; }`
	for name, script := range map[string]string{
		"a file that it does not read":   `seq 30000 >f; sh '{ begin; read a; cksum <&3; end; } 3<f </dev/null'`,
		"a pipe that it does not read":   `sh 'seq 30000 | { exec 3<&0; begin; read a; echo $a; cksum; end; }'`,
		"a file with no name":            `seq 30000 >f; sh 'exec 3<f; rm f; begin; read a <&3; $H byte 3; echo $a; cksum <&3; end'`,
		"a pipe in turns":                `sh 'seq 9 | { while read n; do $H byte 0 byte 0 print 1 $n; done; }'`,
		"a pipe side by side":            `sh 'seq 50000 | { exec 3<&0; for i in 1 2 3; do $H read 3 >$i.part & done; cat >4.part; wait; }'; cat *.part | od -vAn -tu1 -w1 | sort | cksum`,
		"a conversation":                 `sh 'mkfifo /dev/shm/$$; { echo a; read b </dev/shm/$$; echo $b; } | $H byte 0 byte 0 print 3 b read 0 3>/dev/shm/$$; rm /dev/shm/$$'`,
		"the rest of the job's stdin":    `seq 30000 | { sh 'read a; $H exit 0; read b; $H byte 0 byte 0; read c; echo $a $b $c'; cksum; }`,
		"the job's stdin that is a file": `seq 9 >f; { sh 'read a; $H seek 0 2 byte 0; read b; read b; echo $a $b'; cat; } <f`,
		"a child that outlives it": `seq 30000 >f; late='exec 3<&0; (until [ -e ended ]; do sleep 0.01; done; cksum <&3) &'; export late
			sh '{ $H system "$late" <f; : >ended; } | cat; rm ended; cat f | { $H system "$late"; : >ended; } | cat'`,
		"an offset":            `sh '{ echo abc; $H seek 1 -2 print 1 d; echo e; } >f; od -c f; { $H byte 0; read a; echo $a; } <f'`,
		"writers side by side": `sh '{ for i in 1 2 3 4 5 6; do $H print 1 host$i & echo guest$i; done; wait; } >f'; sort f`,
		"the job's output":     `sh 'echo a; $H seek 1 0 lock 1; echo b' >f; cat f`,
		"a lock that is held":  `flock f $Q $P/static system '$H lock 9 9>f'`,
		"a lock that stays":    `sh 'exec 9>f; $H lock 9; flock -n f echo free; flock -n 9 && echo ours; exec 9>&-; flock -n f echo free' 2>/dev/null`,
		"a lock that a child keeps": `export late='(until [ -e ended ]; do sleep 0.01; done) >/dev/null &'
			for open in '9>f' '9<f' '9<>f'; do sh "exec $open; flock 9; "'$H lock 9 system "$late"; exec 9>&-; flock -n f echo free; : >ended; flock f rm ended'; done`,
		"a lock that ends with it": `: >f; sh 'flock f $H exit 0; flock -n f echo free'`,
		"a lock that was given up": `sh 'exec 9>f; flock 9; flock -u 9; $H lock 9; flock -n f echo early; flock -u 9; flock -n f echo free'`,
		"a file whose name is taken": `sh 'exec 3>log; echo a >&3; : >up; read x <go; $H print 3 b; echo c >&3' &
			until [ -e up ]; do sleep 0.01; done; mv log old; echo other >log; echo >go; wait; cat old log`,
		"variables for Go":              `sh 'ulimit -f 9; GOMEMLIMIT=1G GODEBUG=inittrace=1 $H env GOMEMLIMIT env 0 2>&1'`,
		"a program that it has written": `sh '$H cat $H >copy; chmod +x copy; ./copy print 1 ran'`,
		"a limit on files":              `sh 'ulimit -f 1; $H cat $H >f; wc -c <f' 2>/dev/null`,
		"a signal to its group":         `sh 'setsid $H system "echo >up; sleep 600; :" 3>&1 >/dev/null & until [ -e up ]; do sleep 0.01; done; kill -TERM -$!' | cat`,
		"a session of its own": `$Q $P/static exec perl -MPOSIX -e 'print setsid() > 0'; $Q $P/static exec setsid false; echo $?
			$Q $P/static setpgid exec perl -MPOSIX -e 'print setsid() > 0 ? "yes" : "no"'`,
		"a signal after its end":      `mkfifo held; export leave='$H system "sleep 600 &" 3>held; kill -TERM 0'; sh 'setsid sh -c "$leave" & timeout 20 cat held; echo $?'`,
		"timeout":                     `mkfifo held; sh 'timeout 600 $H system "exec >held; : >up; sleep 600; :" & { until [ -e up ]; do sleep 0.01; done; kill -ALRM $!; timeout 20 cat; } <held; echo $?'`,
		"a file that goes to and fro": `seq 3000 >f; sh '{ $H byte 0; while read a && [ $a != 2900 ]; do echo $a; done; $H byte 0; cat; $H print 1 end; } <f >g'; cksum g`,
		"a file that a child keeps": `export late='(until [ -e written ]; do sleep 0.01; done; echo child; : >ended) &'
			sh '{ setsid $H system "$late"; for i in $(seq 300); do echo $i; done; : >written; until [ -e ended ]; do sleep 0.01; done; echo end; } >f'; cksum f`,
		"a umask in a container": `$H contain exec $Q $P/static system 'umask 077; $H write f x mode f'`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			asUnderQemu(t, chip, `export H=`+host+`; mkfifo go; sh() { $Q $P/static system '`+steps+`;'"$1"; }; `+script)
		})
	}
}

func TestAFileComesBackFromAHostsProgram(t *testing.T) {
	t.Parallel()
	const script = `seq 3000 >f; mkfifo go; pause=': >up; until [ -e on ]; do sleep 0.01; done'
		$Q $P/static system "{ $H exit 0; $pause; while read a; do :; done; : >read; cat go; } <f" & has() { ls -l /proc/$!/fd | grep -c "$PWD/f$"; }
		until [ -e up ]; do sleep 0.01; done; has; : >on; until [ -e read ]; do sleep 0.01; done; has; : >go; wait`
	expect(t, "the command's descriptors for it", emulate(t, up(t, 3), "rookery-riscv64", "H="+native(t)+"; "+script), "1\n0\n0\n")
}

func TestAHostsProgramCannotBeStoppedByTheTerminal(t *testing.T) {
	t.Parallel()
	chip, programs := upWith(t, rookery(t), "--kernels", "3"), must(buildEmulated())(t)
	script := "export ROOKERY_STATE=" + chip.State + "; exec " + chip.Binary.Path + " riscv64 " + programs + "/static exec " + native(t) + " cat /dev/tty"
	s, _ := beginOnTerminal(t, exec.CommandContext(within(t, 1), "sh", "-c", script))
	s.await("ENXIO")
	s.ends(0)
}

func TestAHostsProgramRunsOnceAndEndsWithItsJob(t *testing.T) {
	t.Parallel()
	chip, host := up(t, 3), native(t)
	script := `$Q $P/static system 'i=0; until [ -e stop ]; do i=$((i + 1)); echo $i >>wanted; ` + host + ` system "echo $i >>ran" >/dev/null; done' &
		lines() { cat ran 2>/dev/null | wc -l; }
		more() { local n=$(($(lines) + 5)); until [ $(lines) -ge $n ]; do sleep 0.02; done; }
		more; rookery fault kill 0 >/dev/null; more; : >stop; wait; cmp wanted ran`
	expect(t, "through a kill, what it printed", emulate(t, chip, "rookery-riscv64", script), "0\n")

	// The FIFO ends when its last writer has.
	script = `mkfifo life; $Q $P/static system '` + host + ` system "exec ` + host + ` spin >life"' & { read; kill -TERM $!; cat; } <life; wait $!; echo $?`
	if got := emulate(t, chip, "rookery-riscv64", script); !strings.HasSuffix(got, "143\n") {
		t.Errorf("after SIGTERM it printed %q", got)
	}
}

func TestOnlyAnUnconfinedGuestOfTheEmulatorStartsTheHostsPrograms(t *testing.T) {
	t.Parallel()
	chip, host := up(t, 3), native(t)
	for script, want := range map[string]string{
		`cp $H .; rookery exec --dir . sh -c './native write made x'`: "Exec format error",
		`cp $H .; mkfifo up; $Q $P/static spin >up & read <up; job=$(rookery jobs --json | grep -om1 '"id": *[0-9]*' | tr -dc 0-9)
			rookery exec --in $job -- sh -c "$PWD/native write $PWD/made x"; kill $!; wait`: "has only its host's files",
		`echo 'int unshare(), execv(); int main(int n, char **v) { unshare(0x10000000); return execv(v[1], v + 1); }' | ` + crossCompiler + ` -w -static -x c - -o apart
			$Q apart $H write made x`: "is not run for a process that has a tracer, a filter, a namespace",
	} {
		if got := emulate(t, chip, "rookery-riscv64", "H="+host+"; "+script+"; ls made; :"); !strings.Contains(got, want) || !strings.Contains(got, "No such file") {
			t.Errorf("%s\nprinted %q, and not %q", script, got, want)
		}
	}
}

func TestAHostsProgramRegainsNoCapability(t *testing.T) {
	t.Parallel()
	need.Root(t, "only root has a capability to drop")
	got := emulate(t, upWith(t, rookery(t), "--kernels", "3"), "rookery-riscv64", `$Q $P/static drop 1 exec `+native(t)+` exit 0; echo $?`)
	if !strings.Contains(got, "other ids, groups or capabilities") || !strings.HasSuffix(got, "\n98\n") {
		t.Errorf("it printed %q", got)
	}
}

func TestAHostsProgramWhoseOutputIsLostFails(t *testing.T) {
	t.Parallel()
	got := emulate(t, up(t, 3), "rookery-riscv64", `$Q $P/static system '`+native(t)+` print 1 word >/dev/full'`)
	if !strings.HasPrefix(got, "256\nrookery: what the host's ") || !strings.Contains(got, "wrote to its descriptor 1 is lost") {
		t.Errorf("it printed %q", got)
	}
}
