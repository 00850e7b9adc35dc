package folder

import (
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/harness/need"
	"rookery/internal/kernel/fs/foldermsg"
)

// It is not parallel, since another test's fork would keep the files open.
func TestManyLocksOutlastTheirServer(t *testing.T) {
	count := min(1500, descriptorLimit()/8)
	g := &gateway{T: t, dir: t.TempDir()}
	g.host("seq " + strconv.Itoa(count) + " | xargs touch")
	s := &server{locker: newLocker(), locks: map[foldermsg.Handle]*lockedFile{}}
	for n := 1; n <= count; n++ {
		l := &lockedFile{flocked: g.keepOpen(strconv.Itoa(n)), flock: abi.F_WRLCK}
		g.check(l.setFlock(l.flock))
		if s.locks[foldermsg.Handle(n<<16)] = l; n%100 == 0 || n == count {
			s.saveLocks()
		}
	}
	for _, l := range s.locks { // as at its death
		l.flocked.Close()
	}
	s.locker.in.Close()
	for n := 1; n <= count; n++ {
		if err := g.flock(strconv.Itoa(n)); err != unix.EWOULDBLOCK {
			t.Fatalf("the host's lock of file %d of %d gives %v", n, count, err)
		}
	}
	next := readShelf(s.locker.shelf)
	expect(t, "how many the next server has", len(next), count)
	for _, l := range next {
		closeAll(l.fds)
	}
	s.locker.close()
	expect(t, "the host's lock once that has let go", g.flock("1"), nil)
}

// Linux counts all of a user's descriptors in flight against the sender's limit. A lock that has changed must not be passed on as it was.
func TestALockThatCannotBeSentIsHeldButNotKept(t *testing.T) {
	const variable, limit = "ROOKERY_TEST_IN_FLIGHT", 32
	if os.Getenv(variable) == "" {
		args := []string{"env", variable + "=1", os.Args[0], "-test.run=^" + t.Name() + "$"}
		if os.Geteuid() == 0 {
			need.Programs(t, "setpriv")
			args = append([]string{"setpriv", "--bounding-set=-sys_resource,-sys_admin"}, args...)
		}
		if said, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	g := &gateway{T: t, dir: t.TempDir()}
	g.host(": >lock; : >other")
	l, other := &lockedFile{flocked: g.keepOpen("lock"), flock: abi.F_WRLCK}, g.keepOpen("other")
	g.check(l.setFlock(l.flock))
	s := &server{locker: newLocker(), locks: map[foldermsg.Handle]*lockedFile{1: l}}
	s.saveLocks()
	expect(t, "how many messages there are at first", len(s.locker.queued), 1)
	in, out, err := socketPair()
	defer out.Close()
	g.check(err)
	g.check(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}))
	for sent := 0; err == nil && sent <= 2*limit; sent++ {
		err = sendFile(in, other)
	}
	expect(t, "the last send", err, error(unix.ETOOMANYREFS))
	s.saveLocks()
	expect(t, "the host's lock", g.flock("lock"), error(unix.EWOULDBLOCK))
	expect(t, "how many the next server has", len(readShelf(s.locker.shelf)), 0)
}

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

// The first server is only paused. It has the same open file as the second, and comes to an unlock when that has taken over.
func TestAKeeperPassesALockOnAndEndsWhenItIsUnwanted(t *testing.T) {
	g, ended := newGateway(t, ": >lock"), make(chan struct{})
	var unwanted atomic.Bool
	g.startKeeper = func(k Keeping, listener *os.File) error {
		fd, err := duplicate(int(listener.Fd()))
		go func() {
			defer close(ended)
			k.Keep(os.NewFile(uintptr(fd), "listener"), func() bool { return !unwanted.Load() })
		}()
		return err
	}
	g.serve()
	target := g.target("lock")
	g.toServer <- foldermsg.Lock{File: target, Flock: abi.F_WRLCK}
	expect(t, "the lock's error", awaitMessage[foldermsg.Locked](g).Errno, 0)
	old, reports := g.pipe, g.reports
	g.serve()
	kept := awaitMessage[foldermsg.Kept](g).Files
	if len(kept) != 1 || kept[0] != (foldermsg.KeptFile{File: target.Handle, Since: 1}) {
		t.Errorf("the next server has kept %+v", kept)
	}
	old.toServer <- foldermsg.Lock{File: target, Flock: abi.F_UNLCK}
	<-reports
	g.share.Close()
	g.host("! flock -n lock true")
	unwanted.Store(true)
	select {
	case <-ended:
	case <-time.After(patience):
		t.Fatal("the keeper goes on")
	}
	g.host("flock -w 60 lock true")
}

// awaitMessage passes over those of other types.
func awaitMessage[T any](g *gateway) T {
	for {
		select {
		case message := <-g.toGateway:
			if wanted, is := message.(T); is {
				return wanted
			}
		case <-time.After(patience):
			g.Fatalf("no %T has come", *new(T))
		}
	}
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
