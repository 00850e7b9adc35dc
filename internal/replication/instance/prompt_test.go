package instance

import (
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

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
