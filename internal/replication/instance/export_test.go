package instance

import (
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/rawio"
)

// Abandon closes an attachment's sockets, as the death of its process would.
func Abandon(a *Attachment) { a.cancel() }

// MonotonicAhead is how far a host's monotonic time is ahead of this machine's clock.
func MonotonicAhead(c hostnet.Chip) time.Duration {
	ahead, _ := c.Steady()
	return time.Until(time.Unix(0, ahead+rawio.Uptime()))
}
