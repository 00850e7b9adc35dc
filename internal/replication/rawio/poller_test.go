package rawio

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/machine"
	"rookery/internal/replication/replica"
)

func TestGosPollerHearsOfEventsOnlyWhileTheLoopParks(t *testing.T) {
	p, err := NewPoller()
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	for _, parks := range []bool{false, true, false, true} {
		if p.pause, p.parkUntil = 0, 0; parks {
			p.parkUntil = machine.Never
		}
		time.AfterFunc(time.Millisecond, p.Wake)
		for woken := false; !woken; {
			for _, e := range p.Wait(machine.Never, replica.Appetite{From: machine.Never}) {
				woken = woken || int(e.Fd) == p.event
			}
		}
		if !parks { // the runtime may have had it park since
			p.pause, p.parkUntil = 0, 0
			p.Wake()
			p.Wait(machine.Never, replica.Appetite{From: machine.Never})
		}
		p.Wake()
		ready, err := 0, error(unix.EINTR)
		for err == unix.EINTR {
			ready, err = unix.Poll([]unix.PollFd{{Fd: int32(p.porch), Events: unix.POLLIN}}, 0)
		}
		if err != nil || ready == 1 != parks {
			t.Errorf("parks is %v, and the porch reports %d events: %v", parks, ready, err)
		}
		p.Wait(0, replica.Appetite{From: machine.Never})
	}
}
