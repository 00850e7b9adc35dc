package test

import (
	"os/exec"
	"testing"
)

// holdOnHost has a process of the host's open a file by a redirection. When that is told to, it runs a script and ends.
func holdOnHost(t *testing.T, dir, redirection, last string) (end func() string) {
	host := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-ec", "exec "+redirection+"; echo open; read x; "+last)))
	host.await("open")
	return func() string {
		host.enter("\n")
		return host.ends(0)
	}
}

// Each story is played with a reader on the host, which must be reported, and with none, which must cost nothing.
func TestTheUsersOfARemovedFileAreKnownAtOnce(t *testing.T) {
	t.Parallel()
	const lockRange = `perl -e 'open F, "+<&=4" or die; fcntl F, 37, $range = pack "s x30", 1 or die'` // F_OFD_SETLK, F_WRLCK
	m := localMachine(t)
	for _, removal := range []string{"rm a", ": >b; mv b a", "flock 4; rm a", lockRange + "; rm a", "flock 4; " + lockRange + "; rm a"} {
		for _, shared := range []bool{true, false} {
			t.Log(removal, shared)
			dir := t.TempDir()
			sh := m.shell(t, "--dir", dir)
			sh.enter("exec 4<>a 5<a\n")
			sh.do("echo 1 >&4")
			if shared {
				defer holdOnHost(t, dir, "3<a", ":")()
			}
			sh.do(removal)
			m.killServer(sh)
			expect(t, "the file", sh.do("echo 2 >&4; cat <&5"), "1\n2\n")
			if shared {
				sh.exits(125, "both had a file open", dir+"/a")
			} else {
				sh.exits(0)
			}
		}
	}
}

func TestAnOpenFileIsRemovedWhileThereIsNoServer(t *testing.T) {
	t.Parallel()
	m := remoteMachine(t)
	leave := func(t *testing.T, dir, second string) absence {
		return m.leave(t, dir, "exec 4>>a 5<a; echo 2 >&4", second)
	}
	tests := map[string]func(*testing.T, *machine){
		"by the job, and the host reads it": func(t *testing.T, _ *machine) {
			dir := t.TempDir()
			job := leave(t, dir, "rm a; echo 3 >&4")
			defer holdOnHost(t, dir, "3<a", ":")()
			job.run()
			job.collect(125, "both had a file open", dir+"/a")
		},
		"by the job, which alone has it": func(t *testing.T, _ *machine) {
			for _, setUp := range []string{":", ": >a"} {
				dir := folderWith(t, setUp)
				job := leave(t, dir, `rm a; echo 3 >&4; test "$(xargs <&5)" = "2 3"; exec 6>b; sleep 0.1; rm b; echo 4 >&6`)
				job.run()
				job.collect(0)
				expect(t, "the folder", onHost(t, dir, "ls -A"), "")
			}
		},
	}
	for name, removal := range map[string]string{"by the host": "rm d/a", "by the host, with its directory": "rm -r d"} {
		tests[name] = func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir d; echo 1 >d/a")
			sh := m.shell(t, "--dir", dir)
			sh.enter("exec 5<d/a\n")
			sh.do("cat <&5")
			sh.kill()
			onHost(t, dir, "echo 2 >>d/a; "+removal)
			m.attach(sh)
			sh.do("cat <&5")
			sh.exits(125, "both had a file open", `/a"`)
		}
	}
	subtests(tests)(t, m)
}
