package test

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// rescued returns what is in the file that a command has named as the job's version, and removes that.
func rescued(t *testing.T, said *transcript) string {
	t.Helper()
	found := regexp.MustCompile(`the job's version is ((\S*/rookery-results-[^/]*)\S*)`).FindStringSubmatch(said.String())
	if found == nil {
		t.Fatalf("no version of the job's is named: %s", said)
	}
	return onHost(t, "/", "cat "+found[1]+"; rm -r "+found[2])
}

// Its keeper is lost too. No server sees the move, and none searches. The new place is in a directory that no job has listed.
func TestAnOpenFileThatMovesAsItsServerDiesIsNamed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ open, use, kept string }{
		"an append":  {"exec 4>>log", "echo two >&4", "two\n"},
		"a write":    {"exec 4>log; echo one >&4", "echo two >&4", "one\ntwo\n"},
		"a truncate": {"exec 4<>log; read x <log", `perl -e 'open F, ">&=4"; truncate F, 2 or die'`, "ol"},
		"a chmod":    {"exec 4<>log", `perl -e 'open F, ">&=4"; chmod 0666, *F or die'`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, dir := localMachine(t), folderWith(t, "echo old >log; chmod 644 log")
			sh := m.shell(t, "--dir", dir)
			sh.enter(c.open + "\n")
			sh.do(":")
			m.pauseServer(sh)
			killFileKeeper(t, dir)
			before := onHost(t, dir, "mkdir d; mv log d; : >log; chmod 600 log; cat d/log")
			m.killServer(sh)
			sh.do(c.use)
			sh.exits(125, dir+"/log")
			if c.kept != "" {
				if got := rescued(t, &sh.stderr); !strings.HasSuffix(got, c.kept) {
					t.Errorf("the job's version has %q, want %q at its end", got, c.kept)
				}
			}
			expect(t, "the moved file", onHost(t, dir, "cat d/log; stat -c %a d/log"), before+"644\n")
			expect(t, "the host's", onHost(t, dir, "stat -c '%a %s' log; ls"), "600 0\nd\nlog\n")
		})
	}
}

// The write needs the file's old bytes, for which it asks the next server.
func TestAWriteThatNeedsAFileWhichMovedAsItsServerDiedFails(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "echo 123 >f")
	sh := m.shell(t, "--dir", dir)
	sh.send(`mkfifo /tmp/go; perl -e '$| = 1; sysopen F, "f", 1; print "ready\n"; open G, "/tmp/go"; print syswrite(F, "J") || $!, "\n"'`)
	sh.await("ready")
	m.pauseServer(sh)
	killFileKeeper(t, dir)
	onHost(t, dir, "mkdir -p a/b; mv f a/b")
	m.job(t, ": >/tmp/go; until grep -qs '(perl) [SD]' /proc/*/stat; do :; done").ends(0)
	m.killServer(sh)
	expect(t, "the write", sh.done(), "ready\nStale file handle\n")
	expect(t, "the file", onHost(t, dir, "cat a/b/f"), "123\n")
}

func TestAWatchFollowsItsFileUnderTheNextServer(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir -p d far/away; : >d/f")
	s := begin(t, on(t, m.chip, "exec", "--dir", dir, compile(t, crossCompiler, "testdata/watcher.c"), "d/f"))
	s.await("watching\n")
	m.killServer(&shell{session: s})
	waitUntil(t, "the next server has the file", func() bool {
		return onHost(t, dir, "readlink /proc/"+strconv.Itoa(status(t, m.chip).FolderServer)+"/fd/* | grep -x \"$(pwd -P)/d/f\" || :") != ""
	})
	onHost(t, dir, "mv d/f far/away")
	s.enter("1\n")
	s.await(".\n")
	onHost(t, dir, "rm far/away/f")
	s.enter("3\n")
	s.await("ignored")
	if steps := strings.Split(s.stdout.String(), "\n"); strings.Contains(steps[1], "deleted") || !strings.Contains(steps[2], "deleted") {
		t.Errorf("the events are %q", steps)
	}
}
