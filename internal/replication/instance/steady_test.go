package instance_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

// The date is set forward while the rebooted hosts are up, or while they are down. They hear each other before the third.
func TestTheMonotonicClockDoesNotJumpWhenTwoHostsReboot(t *testing.T) {
	const by = time.Hour
	for _, wereUp := range []bool{true, false} {
		t.Run(fmt.Sprint("up=", wereUp), func(t *testing.T) {
			t.Parallel()
			c, stops := startHosts(t, 3, 3)
			c.awaitWhole()
			setDate := func() {
				c.must(hostnet.SetFaults(c.Chip, hostnet.Faults{Skew: map[int]time.Duration{0: by, 1: by, 2: by}}))
			}
			awaitDate := func(host int) {
				for ; c.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					if s, _ := instance.Query(c.ctx, c.Chip, host); time.Until(time.Unix(0, s.Date)) > by/2 {
						return
					}
				}
				t.Fatalf("host %d does not learn the date", host)
			}
			if wereUp {
				setDate()
				awaitDate(0)
				awaitDate(1)
			}
			for host := range stops {
				c.kill(host)
			}
			setDate()
			for _, stop := range stops {
				stop()
			}
			for host := range 2 {
				links, _ := filepath.Glob(filepath.Join(c.onHost(host).State, "monotonic-*"))
				c.must(os.Remove(links[0]))
			}
			listen := func(host int) net.Listener {
				for {
					if listener, err := net.Listen("tcp", c.Hosts[host]); err == nil {
						return listener
					}
					c.must(c.ctx.Err())
					time.Sleep(10 * time.Millisecond) // the old one is closing
				}
			}
			if !wereUp {
				slow := listen(2)
				time.AfterFunc(500*time.Millisecond, func() { c.serveHost(2, slow) })
			}
			for host := range 2 {
				c.serveHost(host, listen(host))
				c.spawn(host, false)
			}
			for host := range 2 {
				awaitDate(host)
				if ahead := instance.MonotonicAhead(c.onHost(host)); ahead.Abs() > time.Second {
					t.Errorf("the monotonic time of host %d has jumped by %v", host, ahead)
				}
			}
		})
	}
}
