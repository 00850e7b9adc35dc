package test

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// Both go for the same names, in a directory that the job has made and at the end of a long run of its own.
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
			sh.send(fmt.Sprintf(`perl -MFcntl -e 'open G, ">go"; print scalar grep { %s } 1..%d'`, c.job, tickets))
			for _, err := os.Stat(dir + "/go"); err != nil && t.Context().Err() == nil; _, err = os.Stat(dir + "/go") {
			}
			won := 0
			for i := 1; i <= tickets; i++ {
				if c.host(fmt.Sprint(dir, "/d/", i)) == nil {
					won++
				}
			}
			if got := sh.done(); got == fmt.Sprint(tickets-won) {
				sh.exits(0)
			} else { // the host has come late, into a long run
				sh.exits(125, "at the same moment")
			}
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
