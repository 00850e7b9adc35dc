package folder

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// It was starved, and comes to a Lock only when the next has begun.
func TestAServerThatHasBeenReplacedTakesNoLock(t *testing.T) {
	g := serving(t, ": >lock")
	old, reports := g.pipe, g.reports
	g.serve()
	old.toServer <- foldermsg.Lock{File: g.target("lock"), Flock: abi.F_WRLCK}
	select {
	case answer := <-old.toGateway:
		t.Errorf("it has answered %+v", answer)
	case <-reports:
	}
	g.host("flock -n lock true")
}

// A killed server looks like a zombie while one of its threads waits for a disk, and still has its locks. The clock is a fake.
func TestOnlyADyingServerIsAwaitedWithoutLimit(t *testing.T) {
	g := &gateway{T: t, dir: t.TempDir()} // not in parallel, since another test's fork would keep the banner up
	g.host(": >term")
	killed := exec.Command("sleep", "infinity")
	g.check(killed.Start())
	defer killed.Wait()
	g.check(killed.Process.Kill())
	g.check(retry(func() error {
		return unix.Waitid(unix.P_PID, killed.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil)
	}))
	next := &server{ledger: &ledger{termFile: g.keepOpen("term")}}
	const heldFor = 2 * claimWithin
	for pid, want := range map[int]time.Duration{os.Getpid(): claimWithin, killed.Process.Pid: heldFor} {
		b, err := newBanner(g.dir+"/term", pid)
		g.check(err)
		synctest.Test(t, func(t *testing.T) {
			defer time.AfterFunc(heldFor, b.close).Stop()
			began := time.Now()
			next.awaitOthersLocks(t.Context())
			expect(t, "the wait", time.Since(began).Round(time.Second), want)
		})
		b.close()
	}
}

// Linux closes a killed process's files one by one, and may take long between two. Which go first depends on its version.
func TestAKilledServersBannerOutlastsItsLocks(t *testing.T) {
	const variable = "ROOKERY_TEST_BANNER"
	if dir := os.Getenv(variable); dir != "" {
		lockAroundBanner(&gateway{T: t, dir: dir})
		return
	}
	g := newGateway(t, ": >term; : >before; : >after")
	term := g.keepOpen("term")
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), variable+"="+g.dir)
	_, err := cmd.StdinPipe()
	g.check(err)
	output, err := cmd.StdoutPipe()
	g.check(err)
	g.check(cmd.Start())
	defer cmd.Wait()
	line, _ := bufio.NewReader(output).ReadString('\n')
	g.check(cmd.Process.Kill())
	expect(t, "the server's output", line, "locked\n")

	g.check(retry(func() error { return unix.FcntlFlock(term.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}) }))
	for _, name := range []string{"before", "after"} {
		expect(t, "locking "+name, g.flock(name), nil)
	}
}

// lockAroundBanner has a lock on either side of a banner, with files between that are slow to close. It returns when its input ends.
func lockAroundBanner(g *gateway) {
	openSlowFiles := func() {
		for range 4 {
			fd, _ := unix.InotifyInit() // the user may have none left
			_, _ = unix.InotifyAddWatch(fd, g.dir, unix.IN_CREATE)
		}
	}
	s := &server{session: &session{}, ledger: &ledger{termFile: g.keepOpen("term")}}
	g.check(g.flock("before"))
	openSlowFiles()
	g.check(s.raiseBanner(g.Context()))
	defer s.showBanner()
	openSlowFiles()
	g.check(g.flock("after"))
	fmt.Println("locked")
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func (g *gateway) keepOpen(name string) *os.File {
	f, err := os.OpenFile(g.dir+"/"+name, os.O_RDWR, 0)
	g.check(err)
	g.Cleanup(func() { f.Close() })
	return f
}

func (g *gateway) flock(name string) error {
	return unix.Flock(int(g.keepOpen(name).Fd()), unix.LOCK_EX|unix.LOCK_NB)
}
