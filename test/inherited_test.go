package test

import "testing"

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
		"records": `(d ofd; d ofd posix 3>f; d ofd posix) 3>f; d posix 3>f`,
	} {
		t.Run(name, func(t *testing.T) { asUnderQemu(t, chip, "D="+program+"; d() { $Q $D \"$@\"; }\n"+script) })
	}
}

func TestAStdinFileUnderExecIsAFile(t *testing.T) {
	t.Parallel()
	chip, program := upWith(t, rookery(t), "--kernels", "3"), compile(t, crossCompiler, "testdata/descriptors.c")
	job := chip.Binary.Path + " exec --timeout 2m --dir . --state " + chip.State + " " + program
	expect(t, "reads under signals", onHost(t, t.TempDir(), "truncate -s 20000000 f; "+job+" stdin harried <f"), "20000000 ")
	expect(t, "mappings around a write by name", onHost(t, t.TempDir(), "echo abc >f; "+job+" stdin map overwrite f map <f"), "abc 1 Obc ")
	expect(t, "the same with its time kept", onHost(t, t.TempDir(), "echo abc >f; "+job+" stdin overwrite f date f map patch f date f map <f"), "1 0 Obc 1 0 OPc ")
	expect(t, "such a mapping under signals", onHost(t, t.TempDir(), "seq 2000000 | tr -d '\\n' >f; "+job+" stdin overwrite f timer map <f"), "1 O23 ")
}
