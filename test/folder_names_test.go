package test

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"
)

// Both go for the same names, in a directory that the job has made and once it is in a long run of its own.
func TestAJobAndTheHostNeverBothWinAName(t *testing.T) {
	const tickets = 1500
	claims := map[string]struct {
		setUp, job string
		host       func(path string) error
	}{
		"by O_EXCL": {":", `sysopen F, "d/$_", O_CREAT|O_EXCL|O_WRONLY`, func(path string) error {
			f, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o644)
			f.Close()
			return err
		}},
		"by mkdir":  {":", `mkdir "d/$_"`, func(path string) error { return os.Mkdir(path, 0o755) }},
		"by unlink": {fmt.Sprint("(cd d; seq ", tickets, " | xargs touch); rm -r old"), `unlink "d/$_"`, os.Remove},
	}
	tests := map[string]func(*testing.T, *machine){}
	for name, c := range claims {
		tests[name] = func(t *testing.T, m *machine) {
			dir := t.TempDir()
			sh := m.shell(t, "--dir", dir)
			sh.do("mkdir -p d old/sub; (cd old/sub; seq 100 | xargs touch); " + c.setUp)
			sh.send(fmt.Sprintf(`perl -MFcntl -e 'print scalar grep { open G, ">go" if $_ == 100; %s } 1..%d'`, c.job, tickets))
			for _, err := os.Stat(dir + "/go"); err != nil && t.Context().Err() == nil; _, err = os.Stat(dir + "/go") {
			}
			won := 0
			for i := 1; i <= tickets; i++ {
				if c.host(fmt.Sprint(dir, "/d/", i)) == nil {
					won++
				}
			}
			expect(t, "the job's share", sh.done(), fmt.Sprint(tickets-won))
			sh.exits(0)
		}
	}
	onAllMachines(t, subtests(tests))
}

func TestATreeIsUnpackedAndRemovedAsOnLinux(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		const list = `export LC_ALL=C; find x -printf '%p %M %n %l %T@\n' | sort; find x -type f -exec cksum {} + | sort`
		const setUp = `for d in $(seq 20); do mkdir -p x/$d/sub; for f in $(seq 15); do seq $d$f >x/$d/sub/$f; done; ln -s sub/1 x/$d/link; ln x/$d/sub/2 x/$d/same; done
			chmod 444 x/*/sub/3; find x -exec touch -h -d @1000 {} +; tar cf tar x`
		dir := folderWith(t, setUp)
		want := onHost(t, dir, list+"; rm -rf x")
		sh := m.shell(t, "--dir", dir)
		expect(t, "the job's tree", sh.do("tar xf tar; "+list), want)
		expect(t, "the host's", onHost(t, dir, list), want)
		sh.do("mkdir y; (cd y; for f in $(seq 50); do : >$f; done); : >stamp")
		onHost(t, dir, "test ! y -nt stamp; cp -al x copy")
		sh.do("rm -rf x y")
		sh.exits(0)
		expect(t, "what is left", onHost(t, dir, "ls; mv copy x; find x | wc -l"), "copy\nstamp\ntar\n381\n")
	})
}

func TestLongRunsOutlastTheirServers(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		const list = `export LC_ALL=C; find x -printf '%p %M %T@\n' | sort; find x -type f -exec cksum {} + | sort`
		dir := folderWith(t, `for d in $(seq 30); do mkdir -p x/$d/sub; for f in $(seq 15); do seq $d$f >x/$d/sub/$f; done; done
			find x -exec touch -d @1000 {} +; tar cf tar x`)
		want := onHost(t, dir, list+"; rm -r x")
		sh := m.shell(t, "--dir", dir)
		sh.send("until [ -e stop ]; do tar xf tar; rm -r x; echo >>rounds; done; tar xf tar")
		for round := range 8 {
			before := onHost(t, dir, "cat rounds 2>/dev/null | wc -l")
			waitUntil(t, "the job goes on", func() bool { return onHost(t, dir, "cat rounds 2>/dev/null | wc -l") != before })
			time.Sleep(time.Duration(round) * 20 * time.Millisecond) // so that each kill falls elsewhere in the round
			m.killServer(sh)
		}
		onHost(t, dir, ": >stop")
		sh.done()
		sh.exits(0)
		expect(t, "the tree", onHost(t, dir, list), want)
		expect(t, "the folder", onHost(t, dir, "ls"), "rounds\nstop\ntar\nx\n")
	})
}

// The host waits for the job after each round, so that the two come to the next names together.
func TestFilesThatBothMakeAtOnceDoNotConflict(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		const both = `perl -e 'for (1..150) {
			open L, ">>log$_" or die; print L "%s\n"; close L;
			sysopen F, "count$_", 66 or die; flock F, 2 or die; sysread F, $n, 9; sysseek F, 0, 0; syswrite F, $n + 1; close F;
			%s }'`
		dir := t.TempDir()
		sh := m.shell(t, "--dir", dir)
		sh.send(fmt.Sprintf(both, "job", ""))
		onHost(t, dir, fmt.Sprintf(both, "host", `select undef, undef, undef, 0.0002 until -e "count$_" && -s "log$_" > 5`))
		sh.done()
		sh.exits(0)
		expect(t, "the lines", onHost(t, dir, "cat log* | sort | uniq -c | xargs"), "150 host 150 job\n")
		expect(t, "the counts", onHost(t, dir, "grep -lx 2 count* | wc -l"), "150\n")
	})
}

func TestBothWinningANameWithNoServerIsAConflict(t *testing.T) {
	t.Parallel()
	for call, said := range map[string]string{`mkdir "lock"`: "lock was made both", `unlink "ticket"`: "ticket was removed both"} {
		t.Run("the server dies in "+call, func(t *testing.T) {
			t.Parallel()
			m, dir := localMachine(t), folderWith(t, ": >ticket")
			sh := m.shell(t, "--dir", dir)
			pipe := "/tmp/" + sh.tag
			sh.send(fmt.Sprintf(`mkfifo %s; ls -l; perl -e '$| = 1; print "ready\n"; open P, "%[1]s"; <P>; exit !%s'`, pipe, call))
			sh.await("ready")
			m.pauseServer(sh)
			onHost(t, dir, "mkdir lock; rm ticket")
			m.job(t, "echo >"+pipe).ends(0)
			time.Sleep(time.Second) // for the call to be on its way
			m.killServer(sh)
			if _, status := sh.answer(); status == 0 {
				sh.exits(125, said)
			} else {
				t.Log("the call has come after the next server, and has lost as on Linux")
				sh.exits(0)
			}
		})
	}
}

// The second client is another user in a namespace of its own, so its job shares no cache with the first.
func TestJobsOfTwoUsersNeverBothWinAName(t *testing.T) {
	t.Parallel()
	needMounts(t)
	const tickets = 400
	m, dir := remoteMachine(t), t.TempDir()
	first := m.shell(t, "--dir", dir)
	second := newShell(t, fails+"\n", func(args ...string) *exec.Cmd {
		cmd := m.client(t, true, m.verb, append([]string{"--dir", dir}, args...)...)
		cmd.Path, cmd.Args = must(exec.LookPath("unshare"))(t), append([]string{"unshare", "--map-user=4321", "--map-group=4321", cmd.Path}, cmd.Args[1:]...)
		return cmd
	})
	claim := fmt.Sprintf(`perl -MFcntl -e 'print scalar grep { $_ %% 2 ? mkdir "d/$_" : sysopen F, "d/$_", O_CREAT|O_EXCL|O_WRONLY } 1..%d'`, tickets)
	second.send("until [ -e d/50 ]; do :; done; " + claim)
	first.send("mkdir d; " + claim)
	expect(t, "the names that were won", fmt.Sprint(must(strconv.Atoi(first.done()))(t)+must(strconv.Atoi(second.done()))(t)), fmt.Sprint(tickets))
	first.exits(0)
	second.exits(0)
}

func TestNoNameIsMadeInARemovedDirectory(t *testing.T) {
	t.Parallel()
	const script = `top=$PWD; : >old; mkdir gone; cd gone; rmdir ../gone; perl -e '$old = shift;
		for (sub { link $old, "n" }, sub { rename $old, "n" }, sub { symlink $old, "n" }, sub { mkdir "n" }, sub { open F, ">n" }) {
			print $_->() ? "made" : $!, "\n" }' "$top/old"`
	got := run(t, runInImage(t, "--dir", t.TempDir(), "sh", "-ec", script))
	expect(t, "the errors", got, strings.Repeat("No such file or directory\n", 5))
}
