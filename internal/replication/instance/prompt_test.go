package instance

import (
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestReplaysRushOnlyWhileTheyAreFew(t *testing.T) {
	t.Parallel()
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	var keepers [2]claimant
	for i, fd := range pair {
		file := os.NewFile(uintptr(fd), "keeper")
		defer file.Close()
		if keepers[i].conn, err = net.FileConn(file); err != nil {
			t.Fatal(err)
		}
		defer keepers[i].conn.Close()
	}
	a := &arbiter{cores: 2 * rushPart, timer: time.NewTimer(time.Hour)}
	for _, step := range []struct {
		replays [2]int
		want    [2]byte
	}{
		{[2]int{1, 1}, [2]byte{mayRush, mayRush}},
		{[2]int{1, 2}, [2]byte{mayGo, mayGo}},
		{[2]int{0, 2}, [2]byte{mayGo, mayRush}},
		{[2]int{0, 0}, [2]byte{mayGo, mayGo}},
	} {
		for i, replays := range step.replays {
			a.update(&keepers[i], claim{replays: replays})
		}
		if got := [2]byte{keepers[0].told, keepers[1].told}; got != step.want {
			t.Errorf("with %v replays, the keepers are told %q, and not %q", step.replays, got, step.want)
		}
	}
}

func TestOnlyAReplayWithLeaveRushes(t *testing.T) {
	t.Parallel()
	defer becomeGuestThread(false)()
	p := promptThread{tid: unix.Gettid(), mayRush: new(atomic.Bool)}
	if unix.Setpriority(unix.PRIO_PROCESS, p.tid, firstNice-rushNice) != nil {
		t.Skip("this process may not raise a priority")
	}
	rushing := niceOf(p.tid)
	p.rushes = true
	for _, step := range []struct {
		replaying, leave bool
		want             int
	}{{true, false, firstNice}, {true, true, rushing}, {false, true, firstNice}} {
		p.mayRush.Store(step.leave)
		if p.keepPace(step.replaying); niceOf(p.tid) != step.want {
			t.Errorf("%+v: the thread has niceness %d", step, niceOf(p.tid))
		}
	}
}
