package test

import (
	"os/exec"
	"testing"
)

func TestAnInheritedDescriptorIsTheHostsOwn(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/descriptors.c")
	for name, script := range map[string]string{
		"writers side by side":       `{ for i in 1 2 3 4; do d lines sync $i >/dev/null & done; seq 50 >&3; wait; echo end >&3; } 3>f; sort f | cksum; tail -n1 f`,
		"readers side by side":       `seq 100 399 >f; { for i in 1 2 3; do d records >$i & done; wait; } 3<f; sort 1 2 3 | cksum`,
		"the host between two calls": `mkfifo go; { d write a wait tell write b <go | { exec 4>go; read x; echo host >&3; echo >&4; cat; }; echo end >&3; } 3>f; cat f`,
		"stdin side by side":         `seq 100 399 >f; { for i in 1 2 3; do d records >$i <&3 & done; wait; } 3<f <&3; sort 1 2 3 | cksum`,
		"stdin in turns": `seq 9 >f; { d read 2 pause go pread 0 read 2 seek 10 send map size end seek 14 3<&0 |
			{ read -r x; read -r x; read -r x <&4; echo host $x; echo >go; cat; }; cat; } <f 4<&0`,
		"seeks to the end":       `{ for i in 1 2 3 4; do d ends & done; wait; } 3>f; { for i in 1 2 3 4; do d stdout ends & done; wait; } >g; wc -c f g`,
		"relative seeks":         `{ for i in 1 2 3 4; do d skips & done; wait; echo >&3; } 3>f; { for i in 1 2 3 4; do d stdout skips & done; wait; echo; } >g; wc -c f g`,
		"a growing file":         `echo >f; until [ -e done ]; do echo more >>f; sleep 0.002; done & d follow 3<f; : >done; wait`,
		"appends for a while":    `seq 3 >f; { d append write a noappend seek 0; echo x >&3; } 3<>f; cat f`,
		"no appends for a while": `seq 3 >f; { d noappend seek 0 write a append; echo x >&3; } 3>>f; cat f`,
		"a file of /proc":        `d read 9 3</proc/meminfo`,
		"offsets":                `seq 9 >f; { d read 2 tell send seek 8 read 2 end seek 12 write no; cat <&3; } 3<f`,
		"long reads and copies":  `seq 400000 >f; { read -u 3; d send longread send; head -c 9 <&3; } 3<f; { d longread 3<&0 2>&0 >&4; head -c 9 >&4; } 4>&1 <>f`,
		"one file":               `seq 3 >f; d write a pread 0 size pwrite 3 read 3 map truncate 3 write b name f byname f read 9 end long size tell flags 3<>f; cksum f`,
		"appends":                `seq 3 >f; d flags write a tell pwrite 0 byname f write b read 1 3>>f; { d append write c; echo d >&3; } 3<>f; cat f`,
		"with stdout":            `d write a write b 3>>f >>f; cat f; echo 1 >f; d write 2 3>>f <f; cat f`,
		"a limit":                `(trap '' XFSZ; ulimit -f 1; seq 200 >f; d end long tell 3<>f)`,
		"a program":              `d exec 3<$D >/dev/null; echo $?`,
		"flock": `(flock 3; d flock; d flock 3>f; d unlock; flock -n f echo free) 3>f
			(d flock; flock -n f echo free || echo held) 3>f; flock -n f echo free`,
		"a close": `mkfifo go; : >f; (exec $Q $D flock close wait 3<f) <go | { exec 4>go; read x; flock -w 60 f echo free; echo >&4; }`,
		"a close, and then a lock by name": `: >out; (exec $Q $D flock pause go handover f 3>f >out) & until read x <out; do sleep 0.02; done
			kill -STOP $!; : >go; sleep 1; kill -CONT $!; wait $!; cat out`,
		"no name": `seq 3 >f; exec 3<>f; rm f; d read 2 write a pread 0 size pwrite 3 tell send end long size truncate 9 sync flags seek 1
			cat <&3 | cksum; cksum </dev/fd/3`,
		"no name, opened again": `exec 3<>f; rm f; seq 9 >&3; d name /dev/fd/3 name /dev/fd/3 overwrite /dev/fd/3 byname /dev/fd/3 tell; cat /dev/fd/3
			$Q $P/static write /dev/fd/3 word; d tell; cat /dev/fd/3`,
		"no name, appending": `seq 3 >f; exec 3>>f; rm f; d write a overwrite /dev/fd/3 tell write b; cat /dev/fd/3`,
		"the first offset":   `seq 9 >f; { read -u 3; $Q $P/static cat /proc/self/fdinfo/3 | head -n1; } 3<f`,
		"records":            `(d ofd; d ofd posix 3>f; d ofd posix) 3>f; d posix 3>f`,
	} {
		t.Run(name, func(t *testing.T) { asUnderQemu(t, chip, "D="+program+"; d() { $Q $D \"$@\"; }\n"+script) })
	}
	expect(t, "its lines in /proc/locks", emulate(t, chip, "rookery-riscv64",
		`: >f; for fd in sync stdin; do $Q `+program+` $fd flock name /proc/locks <f 3<f; done | grep -c ":$(stat -c %i f) "`), "2\n")
}

func TestAnInheritedPipeIsTheHostsOwn(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/descriptors.c")
	prelude := "D=" + program + "; d() { $Q $D \"$@\"; }; mkfifo p go\n"
	const closes = `(exec $Q $D write a close wait 3>p <go >said) & exec 4<p 5>go; cat <&4; echo >&5; wait; cat said`
	for name, script := range map[string]string{
		"process substitution":   `$Q $P/static cat <(seq 99999) | cksum; $Q $P/static write >(cat >p) word & cat p`,
		"only what is read":      `seq 3 | { d fault read 2 write no tell; cat; } 3<&0`,
		"a jobserver":            `exec 3<>p; printf + >&3; for i in 1 2 3; do d tokens & done; wait; echo >&3; head -n1 <&3`,
		"its own write":          `d poll 0 four poll 0 3<>p 4>p`,
		"the host's read":        `exec 3<>p; echo >&3; d drained poll 0 | { read; read <&3; cat; }`,
		"a long write":           `d long long 3>&1 >said | cksum; cat said`,
		"no reader":              `exec 4<>p 3>p 4<&-; d write a; echo $?`,
		"calls that do not wait": `exec 3<>p; d poll 0 nonblock read 1 write a poll 0 read 9 poll 0 long long`,
		"a wait":                 `{ d write a poll -1 read 9 poll -1 read 9 3<p | { exec 4>p; head -c 6; echo b >&4; head -c 9; exec 4>&-; cat; }; }`,
		"an interrupted read":    `exec 3<>p; d alarm read 1; echo kept >&3; head -n1 <&3`,
		"a close":                closes,
		"a file with no name":    `seq 3 >f; exec 3<f; rm f; d read 2; cat <&3`,
		"a socket": `perl -MSocket -e '$^F = 9; socketpair A, B, AF_UNIX, SOCK_STREAM, 0; syswrite B, "ab";
			system @ARGV; sysread A, $a, 9; sysread B, $b, 9; print $a, $b' $Q $D poll 0 read 1 write c`,
	} {
		t.Run(name, func(t *testing.T) { asUnderQemu(t, chip, prelude+script) })
	}
	t.Run("a close with no chip", func(t *testing.T) { asUnderQemu(t, nil, prelude+"export ROOKERY_HOME=$PWD/store; "+closes) })
}

func TestAFIFOIsTheHostsOwn(t *testing.T) {
	t.Parallel()
	chip, program := up(t, 3), compile(t, crossCompiler, "testdata/descriptors.c")
	for name, script := range map[string]string{
		"locks":                     `d open p flock posix rival 3<>p; exec 4<>p; flock 4; d open p rival`,
		"polls after its own calls": `d reader p poll 0 open p poll 0 give poll 0 take poll 0 drop poll 0 open p poll 0`,
		"a writer that waits": `$Q $P/static write p word & until grep -qs 'wait_for_partner\|fifo_open' /proc/$!/task/*/wchan || ((++n > 500)); do sleep 0.02; done
			mv p q; timeout 20 cat q; wait`,
		"sizes and splices":        `d reader p open p give give give unread room 9000 tee splice unread read 9 | cat`,
		"from the host":            `$Q $P/static cat p | cksum & seq 30000 >p; wait`,
		"to the host":              `$Q $P/static write p word & cat p; wait`,
		"a writer with no bytes":   `$Q $P/static cat p print 1 end & : >p; wait`,
		"a jobserver":              `exec 3<>p; echo host >&3; sh 'exec 4<>p; echo guest >&4; read a <&4; echo $a' 3>&-; head -n1 <&3`,
		"between commands":         `$Q $P/static write p word & $Q $P/static cat p; wait`,
		"one that a job made":      `sh 'mkfifo q; for i in 1 2 3; do echo $i >q & cat q; wait; done'`,
		"an open that is given up": `sh 'timeout 0.1 cat p; echo $?; timeout 0.1 tee p </dev/null; echo $?'; dd oflag=nonblock of=p </dev/null; echo $?`,
	} {
		t.Run(name, func(t *testing.T) {
			asUnderQemu(t, chip, `mkfifo p; d() { $Q `+program+` "$@"; }; sh() { $Q $P/static system "$1"; }; `+script)
		})
	}
}

func TestAnInheritedTerminalGetsTheKeys(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/descriptors.c")
	script := "export ROOKERY_STATE=" + chip.State + "; exec " + chip.Binary.Path + " riscv64 " + program + " write ready read 3 write done 3<>/dev/tty"
	s, _ := beginOnTerminal(t, exec.CommandContext(within(t, 1), "sh", "-c", script))
	s.await("ready")
	s.enter("hi\r")
	s.await("done")
	s.ends(0)
}

func TestAStdinFileUnderExecIsAFile(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/descriptors.c")
	job := chip.Binary.Path + " exec --timeout 2m --dir . --state " + chip.State + " " + program
	expect(t, "reads under signals", onHost(t, t.TempDir(), "truncate -s 20000000 f; "+job+" stdin harried <f"), "20000000 ")
	expect(t, "mappings around a write by name", onHost(t, t.TempDir(), "echo abc >f; "+job+" stdin map overwrite f map <f"), "abc 1 Obc ")
	expect(t, "the same with its time kept", onHost(t, t.TempDir(), "echo abc >f; "+job+" stdin overwrite f date f map patch f date f map <f"), "1 0 Obc 1 0 OPc ")
	expect(t, "mappings around a truncation", onHost(t, t.TempDir(), "echo abc >f; "+job+" stdin map cut f map <f"), "abc 0 a ")
	expect(t, "such a mapping under signals", onHost(t, t.TempDir(), "seq 2000000 | tr -d '\\n' >f; "+job+" stdin overwrite f timer map <f"), "1 O23 ")
}

func TestTheEmulatorWaitsForAChildThatHoldsWhatItHasInherited(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/reporter.c")
	const killed = "rookery: the program has ended, and the processes that it left running are killed\n"
	for name, c := range map[string]struct{ script, want string }{
		"a pipe":               {`{ r 300 6 3>&1 >/dev/null; echo $? >&2; } | wc -c`, "0\n6\n"},
		"a slow reader":        {`{ r 0 200000 3>&1 >/dev/null; echo $? >&2; } | { sleep 3; wc -c; }`, "0\n200000\n"},
		"a nameless file":      {`exec 3<>f; rm f; r 300 6 >/dev/null; echo $?; wc -c </dev/fd/3`, "0\n6\n"},
		"a poll of a full one": {`mkfifo f; exec 4<>f 3>f; head -c 65536 /dev/zero >&3; r 0 6 poll 4>&- >/dev/null 2>said; echo $?; cat said`, "0\n" + killed},
		"a long sleep":         {`{ r 1000000 6 3>&1 >/dev/null 2>said; echo $? >&2; } | wc -c; cat said`, "0\n0\n" + killed},
	} {
		t.Run(name, func(t *testing.T) {
			expect(t, "the script", emulate(t, chip, "rookery-riscv64", "r() { $Q "+program+" \"$@\"; }\n"+c.script), c.want)
		})
	}
}
