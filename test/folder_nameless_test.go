package test

import (
	"io"
	"os"
	"os/exec"
	"testing"

	"rookery/internal/harness/need"
)

// holdOnHost has a process of the host's keep a file open, by a redirection.
func holdOnHost(t *testing.T, dir, redirection string) (end func()) {
	host := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-ec", "exec "+redirection+"; echo open; read x")))
	host.await("open")
	return func() {
		host.enter("\n")
		host.ends(0)
	}
}

const lockRange = `perl -e 'open F, "+<&=4" or die; fcntl F, 37, $range = pack "s x30", 1 or die'` // F_OFD_SETLK, F_WRLCK

// Each story is played with a reader on the host, which must be reported if the keeper is lost too, and with none, which must cost nothing.
func TestTheUsersOfARemovedFileAreKnownAtOnce(t *testing.T) {
	t.Parallel()
	for name, keeperLives := range map[string]bool{"the keeper lives": true, "the keeper is lost": false} {
		t.Run(name, func(t *testing.T) { testUsersOfRemovedFiles(t, keeperLives) })
	}
}

func testUsersOfRemovedFiles(t *testing.T, keeperLives bool) {
	t.Parallel()
	const hidesUsers = "flock 4; " + lockRange + "; rm a" // which leaves the server no lease to ask for
	type story struct {
		*shell
		dir, removal string
		shared       bool
	}
	var stories []story
	m := localMachine(t)
	for _, removal := range []string{"rm a", ": >b; mv b a", "flock 4; rm a", lockRange + "; rm a", hidesUsers} {
		for _, shared := range []bool{true, false} {
			dir := t.TempDir()
			s := story{m.shell(t, "--dir", dir), dir, removal, shared}
			s.enter("exec 4<>a 5<a\n")
			s.do("echo 1 >&4")
			if stories = append(stories, s); shared {
				defer holdOnHost(t, dir, "3<a")()
			}
		}
	}
	for _, s := range stories {
		s.send(s.removal)
	}
	for _, s := range stories {
		s.done()
	}
	if keeperLives {
		m.killServer(stories[0].shell)
	} else {
		m.killServerAndKeeper(stories[0].shell, stories[0].dir)
	}
	for _, s := range stories {
		t.Log(s.removal, s.shared)
		expect(t, "the file", s.do("echo 2 >&4; cat <&5"), "1\n2\n")
		if !keeperLives && (s.shared || s.removal == hidesUsers) {
			s.exits(125, "both had a file open", s.dir+"/a")
		} else {
			s.exits(0)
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
			onHostToo := must(os.Open(dir + "/a"))(t)
			defer onHostToo.Close()
			job.run()
			job.resume()
			expect(t, "what the host reads", string(must(io.ReadAll(onHostToo))(t)), "2\n3\n")
			job.exits(0)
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
			killFileKeeper(t, dir)
			onHost(t, dir, "echo 2 >>d/a; "+removal)
			m.attach(sh)
			sh.do("cat <&5")
			sh.exits(125, "both had a file open", `/a"`)
		}
	}
	subtests(tests)(t, m)
}

// Linux gives the job's user no lease on root's file, and does not show it root's processes.
// If the server dies before it has answered the removal, the next shares the file with the job as that one would have.
func TestAnotherUsersRemovedFileDoesNotOutlastItsServerInSilence(t *testing.T) {
	t.Parallel()
	need.Root(t, "to be two users")
	for name, c := range map[string]struct {
		killsIf   string
		mayBeKept bool
	}{"once the name has gone": {"[ ! -e p/a ]", true}, "once the call has returned": {"[ -s said ]", false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := folderWith(t, "cp "+compile(t, crossCompiler, "testdata/remover.c")+" "+rookery(t).Path+" .; chmod 755 ..; mkdir p; chown -R 4321 .; : >p/a; chmod 666 p/a")
			onHostToo := must(os.Open(dir + "/p/a"))(t)
			defer onHostToo.Close()
			script := `export ROOKERY_HOME=$PWD/store TMPDIR=$PWD HOME=$PWD
				./rookery up --state chip --kernels 3 --durability crash
				trap './rookery down --state chip' EXIT
				{
					until ` + c.killsIf + `; do sleep 0.01; done
					server=$(./rookery status --state chip --json | grep -o '"folder_server": *[0-9]*' | grep -om1 '[0-9]*$')
					kill -STOP $server; kill -9 $(cat /proc/$server/task/*/children) $server # with its keeper
				} | ./rookery exec --state chip --dir p ./remover >said || status=$?
				echo ended; exit ${status-0}`
			job := begin(t, in(dir, exec.CommandContext(within(t, 1), "setpriv", "--reuid", "4321", "--regid", "4321", "--clear-groups", "sh", "-ec", script)))
			job.await("ended")
			if c.mayBeKept && string(must(io.ReadAll(onHostToo))(t)) == "late" {
				job.ends(0)
			} else {
				job.ends(125, "both had a file open", dir+"/p/a")
			}
		})
	}
}

// The job has closed the file by the time that the chip misses the server, unless the host is slow.
func TestALastWriteToARemovedFileIsNotLostInSilence(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"the host has it open": true, "only the job has it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, dir := localMachine(t), folderWith(t, ": >a")
			if shared {
				defer holdOnHost(t, dir, "3<a")()
			}
			sh := m.shell(t, "--dir", dir)
			sh.send("mkfifo /tmp/go; exec 4>>a; rm a; echo ready; read x </tmp/go; echo late >&4; exec 4>&-; : >/tmp/done")
			sh.await("ready")
			m.pauseServer(sh)
			killFileKeeper(t, dir, m.server(sh))
			m.job(t, "echo >/tmp/go").ends(0)
			waitUntil(t, "the job has written, or was too late and waits", func() bool {
				return m.job(t, "echo /tmp/d[o]ne").ends(0) == "/tmp/done\n" || m.listing(sh).State == "blocked"
			})
			m.killServer(sh)
			if shared {
				sh.exits(125, "both had a file open", dir+"/a")
			} else {
				sh.exits(0)
			}
		})
	}
}

// No output tells the host of the job's open, so the server hears of that only after the removal.
func TestTheHostRemovesAFileThatAJobHasJustOpened(t *testing.T) {
	t.Parallel()
	dir := folderWith(t, "echo 1 | tee a b")
	host := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-ec", `exec 3<a; echo open
		until [ -e opened ]; do :; done; rm a; echo new >c; mv c b
		read x; echo 2 >>/dev/fd/3`)))
	host.await("open")
	sh := localMachine(t).shell(t, "--dir", dir)
	sh.enter("exec 4<a 5<b; : >opened; while [ -e a ]; do :; done\n")
	expect(t, "the file", sh.do("cat <&4"), "1\n")
	host.enter("\n")
	host.ends(0)
	expect(t, "the removed file, and the replaced one", sh.do("cat <&4; cat <&5"), "2\n1\n")
	sh.exits(0)
}

// The host's change leaves the chip without the bytes. Each kernel makes one file, since the gateway sees only its own inodes.
func TestARemovedFileKeepsTheBytesThatOnlyTheHostHas(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := localMachine(t).shell(t, "--dir", dir)
	for _, cpu := range []string{"0", "1", "2"} {
		for _, c := range []struct{ edit, want string }{{"chmod 600 a", "1\n"}, {"echo 2 >>a", "1\n2\n"}} {
			s.do("taskset -c " + cpu + " sh -c 'echo 1 >a'")
			s.enter("exec 4<a\n")
			s.do("true")
			run(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-ec", c.edit)))
			expect(t, "after "+c.edit+", the file of kernel "+cpu, s.do("rm a; cat <&4"), c.want)
		}
	}
	s.exits(0)
}
