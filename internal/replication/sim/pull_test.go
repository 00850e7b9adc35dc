package sim_test

import (
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/sim"
)

// Each change of leader begins a chain, which the backups pull beside their old ones while the logs grow fast.
func TestBackupsThatPullLeaveRoomForTheLogs(t *testing.T) {
	t.Parallel()
	for _, size := range []int{19 * mib / 4, 22 * mib / 4} {
		c := beginCramped(t, sim.Options{Capacity: 32 * mib})
		c.grow(size, 0)
		job := toy.Job{Pages: 1, Cargo: make([]byte, 256<<10)}.Encode()
		c.clients[0].OnMessage = func([]byte) { c.clients[0].Send(job) }
		c.clients[0].Send(job)
		for range 2 {
			c.Kill(0)
			c.Restart(0)
			end := c.Now().Add(700 * time.Millisecond)
			c.must(c.RunUntil(func() bool {
				c.each(func(id int) {
					if s := c.Status(id); s.State == replica.Failed {
						t.Fatal(s.Reason)
					}
				})
				return c.Now().After(end)
			}))
		}
	}
}
