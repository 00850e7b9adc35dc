package folder

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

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
	ends, err := LockerSockets()
	g.check(err)
	defer ends[0].Close()
	defer ends[1].Close()
	locker := OpenLocker(int(ends[0].Fd()), int(ends[1].Fd()))
	s := &server{config: Config{Locker: locker}, locks: map[foldermsg.Handle]*lockedFile{}}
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
	for _, l := range locker.locks[s.folder] {
		closeAll(l.fds)
	}
	for n := 1; n <= count; n++ {
		if err := g.flock(strconv.Itoa(n)); err != unix.EWOULDBLOCK {
			t.Fatalf("the host's lock of file %d of %d gives %v", n, count, err)
		}
	}
	next := OpenLocker(int(ends[0].Fd()), int(ends[1].Fd()))
	expect(t, "how many the next server has", len(next.locks[s.folder]), count)
	next.dropUnclaimed()
	expect(t, "the host's lock once that has let go", g.flock("1"), nil)
}

// Linux refuses to send a file if the user has more in sockets than the sender may open, unless that is privileged.
func TestABannerIsUpThoughItCannotBeSent(t *testing.T) {
	const variable = "ROOKERY_TEST_FULL_SOCKETS"
	if os.Getenv(variable) == "" {
		args := []string{"env", os.Args[0], "-test.run=^" + t.Name() + "$"}
		if os.Geteuid() == 0 {
			need.Programs(t, "setpriv")
			args = append([]string{"setpriv", "--bounding-set=-sys_resource,-sys_admin"}, args...)
		}
		cmd := exec.Command(args[0], args[1:]...)
		cmd.Env = append(os.Environ(), variable+"=1")
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	const limit = 32
	g := &gateway{T: t, dir: t.TempDir()}
	g.host(": >term")
	term := g.keepOpen("term")
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET, 0)
	g.check(err)
	g.check(unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}))
	for sent := 0; err == nil && sent <= 2*limit; sent++ {
		err = unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(int(term.Fd())), nil, unix.MSG_DONTWAIT)
	}
	expect(t, "the last send", err, error(unix.ETOOMANYREFS))
	b, err := newBanner(g.dir+"/term", os.Getpid())
	g.check(err)
	defer b.close()
	expect(t, "the next server's look", unix.FcntlFlock(term.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}), error(unix.EAGAIN))
}
