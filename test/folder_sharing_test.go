package test

import (
	"fmt"
	"os/exec"
	"testing"
)

// withLock has, for each kind of lock, a shell function that runs a command under the lock on the file "lock".
// `locked try` fails if another has the lock, and `locked wait` waits.
var withLock = map[string]string{
	"flock": `locked() { how=$1; shift; flock $([ $how = wait ] || echo --nonblock) lock "$@"; }; `,
	"fcntl": `locked() { perl -MFcntl -e 'open F, "+<lock" or die; $how = shift eq "wait" ? F_SETLKW : F_SETLK; $range = pack "s x30", F_WRLCK;
		fcntl F, $how, $range or exit 1; exit !!system @ARGV' "$@"; }; `,
}

// together runs a script at once in two jobs and on the host, all in the directory d of a folder. Each has its own $N.
// The second job is given only d.
func together(t *testing.T, m *machine, dir, script string) {
	t.Helper()
	shells := []*shell{
		m.shell(t, "--dir", dir, "--cwd", "d"),
		m.shell(t, "--mount", dir+"/d:/part", "--cwd", "/part"),
		newShell(t, "", func(args ...string) *exec.Cmd {
			return in(dir+"/d", exec.CommandContext(within(t, 1), args[0], args[1:]...))
		}),
	}
	for n, sh := range shells {
		sh.send(fmt.Sprintf("N=%d; %s", n, script))
	}
	for _, sh := range shells {
		sh.done()
		sh.exits(0)
	}
}

// These test line 2 of the contract in docs/folders.md.
func TestJobsShareAFolder(t *testing.T) {
	tests := map[string]func(*testing.T, *machine){
		"appends lose nothing": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir d")
			together(t, m, dir, "for i in $(seq 40); do echo $N $i >>log; sleep 0.01; done")
			for n := range 3 {
				expect(t, "one writer's lines", onHost(t, dir, fmt.Sprintf("sed -n 's/^%d //p' d/log", n)), counted(40))
			}
			expect(t, "the folder", onHost(t, dir, "ls -A d; wc -l <d/log"), "log\n120\n")
		},
		"one creator wins": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir d")
			together(t, m, dir, `: >won$N; until [ -e won0 -a -e won1 -a -e won2 ]; do sleep 0.01; done
				for i in $(seq 30); do (set -C; echo $N >f$i) && echo f$i $N >>won$N; mkdir d$i && echo $N >d$i/f && echo d$i/f $N >>won$N; sleep 0.01; done 2>/dev/null`)
			expect(t, "the winners", onHost(t, dir+"/d", "sort won?; cat won? | wc -l"), onHost(t, dir+"/d", "grep . f* d*/f | tr : ' ' | sort")+"60\n")
		},
		"two mounts of one job are one tree": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir d; echo old >d/f")
			const script = "cat /out/f d/f; echo new >/out/f; taskset -c 1 cat d/f; mv d/f d/g; taskset -c 2 ls /out; fails mv /out/g d/g"
			expect(t, "the job", m.job(t, script, "--dir", dir, "--mount", dir+"/d:/out").ends(0, "same file"), "old\nold\nnew\ng\n")
			expect(t, "the folder", onHost(t, dir, "grep -r ."), "d/g:new\n")
		},
		"read-only holds for what another job has cached": func(t *testing.T, m *machine) {
			dir := t.TempDir()
			writer, reader := m.shell(t, "--mount", dir+":/src", "--cwd", "/src"), m.shell(t, "--mount", dir+":/src:ro", "--cwd", "/src")
			writer.do("mkdir d; echo one >d/a")
			before := onHost(t, dir, listFolder)
			reader.do(`for change in 'echo x >>d/a' ': >d/a' 'echo x >d/b' 'rm d/a' 'mv d e' 'chmod 600 d/a' 'touch d/a' 'mkdir e' 'ln d/a b' 'ln -s a b' \
				'exec 3<d/a; echo x >/proc/self/fd/3'; do sh -c "$change" 2>&1 | grep -q Read-only || { echo "$change"; exit 1; }; done`)
			expect(t, "the folder", onHost(t, dir, listFolder), before)
			writer.do("echo two >>d/a")
			expect(t, "the file", reader.do("cat d/a"), "one\ntwo\n")
			reader.exits(0)
			writer.exits(0)
		},
		"a job reaches only what it was given": func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir d; echo secret >a; ln -s ../a d/link")
			owner := m.shell(t, "--dir", dir)
			pid := owner.do("cat a d/link >/dev/null; printf $$")
			m.job(t, "fails cat "+dir+"/a; fails cat /proc/"+pid+"/cwd/a; fails cat /proc/"+pid+"/root"+dir+"/a").ends(0)
			m.job(t, "fails cat ../a; fails cat link; fails cat "+dir+"/a; fails cat /proc/self/cwd/../a", "--dir", dir+"/d").ends(0)
			owner.exits(0)
		},
	}
	for kind, locked := range withLock {
		tests["updates under "+kind+" lose nothing"] = func(t *testing.T, m *machine) {
			dir := folderWith(t, "mkdir d; : >d/lock; echo 0 >d/count")
			together(t, m, dir, locked+`for i in $(seq 10); do locked wait sh -c 'read n <count; echo $((n + 1)) >count'; sleep 0.05; done`)
			expect(t, "the folder", onHost(t, dir, "ls -A d; cat d/count"), "count\nlock\n30\n")
		}
		tests[kind+" excludes the host, and the host a job"] = func(t *testing.T, m *machine) {
			dir := folderWith(t, ": >lock")
			const hold = "locked wait sh -c 'echo held; read x'"
			host := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-c", locked+hold)))
			host.await("held")
			m.job(t, locked+"fails locked try true", "--dir", dir).ends(0)
			job := m.job(t, locked+hold+"; echo released; read x", "--dir", dir)
			host.enter("\n")
			host.ends(0)
			job.await("held")
			onHost(t, dir, fails+locked+"fails locked try true")
			job.enter("\n")
			job.await("released")
			onHost(t, dir, locked+"locked try true")
			job.enter("\n")
			job.ends(0)
		}
	}
	onAllMachines(t, subtests(tests))
}
