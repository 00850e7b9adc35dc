package test

import (
	"os"
	"strings"
	"testing"
)

// Each script must print the same, and leave the same to the next command, as it does on the host.
func TestAJobMovesAboutInTheFileThatIsItsStdin(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, "seq 5 >small; seq -f %063g 42000 >large") // larger than all that a kernel keeps of it
	for _, script := range []string{
		`head -n1`,
		`sed 2q; head -n1`,
		`bash -c 'read a; read b; echo $b'`,
		`tac | cksum`,
		`head -n1; cksum /proc/self/fd/0`,
		`perl -e 'for $pass (1, 2) { $n = 0; $n++ while <STDIN>; print "$n\n"; seek STDIN, 0, 0 or die }'`,
		`perl -e 'print $end = sysseek(STDIN, 0, 2), "\n"; sysseek STDIN, 0, 0; print sysread(STDIN, $b, $end + 1), "\n", $b' | cksum`,
		`perl -e 'for $at (1999998, 3, 1 << 40, 2687999, 599997, 6) { sysseek STDIN, $at, 0; print sysread(STDIN, $b, 2), " $b\n" }'`,
		`perl -e 'sysseek STDIN, -4, 2'`,
		`od -j 3000000 2>/dev/null; echo $?`,
		`stat -c '%F %s %Y' -; test -f /dev/stdin && wc -c; cat >/dev/null`,
		`tail -n2`,
		`f=$(mktemp); cat >$f; cksum <$f; rm $f`,
	} {
		must(0, os.WriteFile(dir+"/script", []byte(script), 0o644))(t)
		through := func(runner string) string {
			return onHost(t, dir, `for f in small large; do { read x; `+runner+` sh -c "$(cat script)"; cksum; } <$f; done`)
		}
		expect(t, script, through(chip.Binary.Path+" exec --state "+chip.State), through(""))
	}
	expect(t, "the end of an empty file", onHost(t, dir, ": >empty; "+chip.Binary.Path+" exec --state "+chip.State+" perl -e 'print sysseek STDIN, 0, 2' <empty"), "0 but true")
}

func TestAJobSeesItsStdinGrowAndShrink(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	for _, c := range []struct{ change, look, want string }{
		{"seq 6 9 >>input", "wc -c", "18"},
		{"seq 6 9 >>input", "tail -n1", "9"},
		// setitimer, for a signal that comes while the client is asked
		{"seq 6 9 >>input", `perl -e '$SIG{ALRM} = sub {}; $t = pack "q4", 0, 0, 0, 50; syscall 103, 0, $t, 0; print +(-s STDIN), "\n"'`, "18"},
		{"seq 3 >input", "wc -c", "6"},
		{"echo x 1<>input", "head -n1 /dev/stdin", "x"},
		{"echo x 1<>input", `perl -e '$b = "  "; syscall 67, 0, $b, 2, 0; print $b'`, "x"}, // pread
		{"touch -r input t; echo x 1<>input; touch -r t input", "head -n1 /dev/stdin", "x"},
		{"seq 3 >input", `perl -e 'print sysseek(STDIN, 0, 2), "\n"'`, "6"},
	} {
		onHost(t, dir, "seq 5 >input")
		cmd, file := on(t, chip, "exec", "sh", "-c", "stat -c %s -; until rm /tmp/go 2>/dev/null; do sleep 0.1; done; "+c.look), must(os.Open(dir+"/input"))(t)
		defer file.Close()
		cmd.Stdin = file
		s := begin(t, cmd)
		s.await("10")
		onHost(t, dir, c.change)
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		expect(t, c.change+"; "+c.look, s.ends(0), "10\n"+c.want+"\n")
	}
}

func TestAJobRewindsItsStdinUnderAnotherClient(t *testing.T) {
	t.Parallel()
	chip, input := up(t, 3), t.TempDir()+"/input"
	must(0, os.WriteFile(input, []byte(counted(400000)), 0o644))(t)
	with := func(stdin, command string, args ...string) *session {
		cmd, file := on(t, chip, command, args...), must(os.Open(stdin))(t)
		defer file.Close()
		cmd.Stdin = file
		return begin(t, cmd)
	}
	abandon := func() (id string) {
		s := with(input, "exec", "sh", "-c", `wc -l; until rm /tmp/go 2>/dev/null; do sleep 0.1; done; perl -e 'sysseek STDIN, 0, 0'; wc -l`)
		s.await("400000")
		_ = s.cmd.Process.Kill()
		_ = s.cmd.Wait()
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		return jobsOf(t, chip)[0].ID.String()
	}
	expect(t, "both passes", with(input, "attach", abandon()).ends(0), strings.Repeat("400000\n", 2))
	with(os.DevNull, "attach", abandon()).ends(125, "moved about in its file", "do not trust")
}

// The first reader waits for a client, and keeps the offset meanwhile.
func TestSignalsReachThoseWhoWaitBehindAReaderOfStdin(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	must(0, os.WriteFile(dir+"/script", []byte(`exec 3<&0; cat <&3 & sleep 0.5
		perl -e 'alarm 1; sysread STDIN, $b, 1'; echo $?
		perl -e 'alarm 1; sysseek STDIN, 0, 0'
		touch /tmp/past; wait`), 0o644))(t)
	rookery, state := chip.Binary.Path, " --state "+chip.State
	id := strings.TrimSpace(onHost(t, dir, "seq 3 >input; "+rookery+" exec"+state+` --detach sh -c "$(cat script)" <input`))
	run(t, on(t, chip, "exec", "--timeout", "40s", "sh", "-c", "until [ -e /tmp/past ]; do sleep 0.1; done"))
	expect(t, "the output", onHost(t, dir, rookery+" attach"+state+" "+id+" <input"), "142\n1\n2\n3\n")
}

func TestAJobMapsTheFileThatIsItsStdin(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	program := compile(t, crossCompiler, "testdata/mapstdin.c")
	onHost(t, dir, ": >empty; seq 5 >small; seq -f %063g 42000 >large")
	for _, file := range []string{"empty", "small", "large"} {
		expect(t, file, onHost(t, dir, "{ read x || :; "+chip.Binary.Path+" exec --state "+chip.State+" "+program+" || echo failed; cat; } <"+file+" | cksum"),
			onHost(t, dir, "{ cat "+file+"; tail -n+2 "+file+"; } | cksum"))
	}
}

// The sendfile has its bytes and waits for room. A reader then takes the offset, and keeps it while it waits for a client.
func TestACopyFromStdinEndsThoughAReaderWaits(t *testing.T) {
	t.Parallel()
	chip, input := up(t, 3), t.TempDir()+"/input"
	must(0, os.WriteFile(input, []byte(counted(400000)), 0o644))(t)
	const sendfile = "71"
	cmd, file := on(t, chip, "exec", "sh", "-c", `exec 3<&0
		perl -e 'syswrite STDOUT, "x" x 65536; syscall `+sendfile+`, 1, 0, 0, 1; open F, ">/tmp/past"' | {
			sleep 2; echo ready; until [ -e /tmp/go ]; do sleep 0.1; done
			perl -e 'sysseek STDIN, 2000000, 0; sysread STDIN, $b, 1' <&3 & sleep 2; cat >/dev/null; }`), must(os.Open(input))(t)
	defer file.Close()
	cmd.Stdin = file
	s := begin(t, cmd)
	s.await("ready")
	_ = s.cmd.Process.Kill()
	_ = s.cmd.Wait()
	run(t, on(t, chip, "exec", "--timeout", "40s", "sh", "-c", "touch /tmp/go; until [ -e /tmp/past ]; do sleep 0.1; done"))
}

// Go's runtime leaves /dev/null in the place of a closed stream, open as `<>` opens it.
func TestAStreamThatIsClosedIsClosedToTheJob(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	users := []string{""}
	if os.Getuid() == 0 {
		users = append(users, "setpriv --inh-caps -dac_read_search --bounding-set -dac_read_search ")
	}
	for _, user := range users {
		for _, streams := range []string{"<&-", ">&-", "2>&-", "<&- >&- 2>&-", "<>/dev/null >&0 2>&-", "<>/dev/null 1<>/dev/null 2<>/dev/null"} {
			through := func(runner string) string {
				return onHost(t, ".", runner+` sh -c 'for fd in 0 1 2; do [ -e /proc/$$/fd/$fd ] || closed=$((closed + (1 << fd))); done; exit $closed' `+streams+" || echo $?")
			}
			expect(t, user+streams, through(user+chip.Binary.Path+" exec --state "+chip.State), through(""))
		}
	}
}
