package instance

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The date is what an instance logs as the time of a window. On one host it is that host's clock. On several
// it is what the host's exchange has worked out from all of their clocks (median.go).

// dateJitter is the least change of a host's clock that counts. Two clocks cannot be read at one moment,
// so the distance between them seems to waver.
const dateJitter = int64(100 * time.Microsecond)

// date is an instance's knowledge of the date.
type date struct {
	ahead int64 // of now
	known bool
}

func (d *date) set(ahead int64) {
	if !d.known || max(ahead-d.ahead, d.ahead-ahead) > dateJitter {
		*d = date{ahead, true}
		lastAhead.Store(ahead)
	}
}

// lastAhead is that of the one instance in this process, for other goroutines than its loop.
var lastAhead atomic.Int64

// Date is the date as this process's instance has it, in Unix nanoseconds.
func Date() int64 { return now() + lastAhead.Load() }

// readDate is replica.Config's Date.
func (n *network) readDate() (ahead, set int64, known bool) {
	if len(n.cfg.Chip.Hosts) < 2 {
		n.date.set(wallAhead() + int64(n.filter.skew))
		if !n.steady.known || n.isNews(n.date.ahead-n.steady.ahead) { // a setting is saved by the latest
			n.readSteady(time.Now().UnixNano() - uptime())
		}
	}
	set = n.date.ahead - n.steady.ahead
	if max(set, -set) < leastSetting {
		set = 0
	}
	if n.date.known && !n.dateDoubted { // or the monotonic time would leap by one host's error after a reboot
		n.keepSetting(set)
	}
	return n.date.ahead, set, n.date.known
}

// wallAhead is how far the host's clock has been set forward since this process started.
func wallAhead() int64 {
	t := time.Now()
	return t.UnixNano() - started.UnixNano() - int64(t.Sub(started))
}

// uptime is a clock that all processes of a host share, and that nobody can set.
func uptime() int64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // every Linux has it
	return t.Nano()
}

// hearDate takes the exchange's word for how far the date is ahead of uptime. A delay between the two readings
// errs on the early side.
func (n *network) hearDate(notice []byte) {
	var told toldDate
	if _, err := binary.Decode(notice, binary.LittleEndian, &told); err != nil {
		return
	}
	n.date.set(told.AheadOfUptime + uptime() - now())
	n.dateDoubted = told.Doubted
	n.readSteady(told.AheadOfUptime)
}

// describeDate fills in what a status says of clocks.
func (n *network) describeDate(s *Status) {
	if ahead, _, known := n.readDate(); known {
		s.Date, s.ClockAhead = now()+ahead, time.Duration(wallAhead()-ahead)+n.filter.skew
	}
}

// Clock reads this machine's clock, with any skew that is among the faults in force.
func (c Chip) Clock() time.Time {
	faults, _ := CurrentFaults(c) // instances cannot apply what cannot be read
	return time.Now().Round(0).Add(faults.Skew[c.Here])
}

// Date returns a time that the clocks of the kernels will have reached in their next windows. It asks instances,
// first those of this host, until one knows the date or ctx is done.
func (c Chip) Date(ctx context.Context) (time.Time, error) {
	const patience, askAgain = time.Second, 10 * time.Millisecond
	if len(c.Hosts) < 2 {
		return c.Clock(), nil
	}
	for id := max(0, c.Here); ctx.Err() == nil; id++ {
		asking, cancel := context.WithTimeout(ctx, patience)
		status, _ := Query(asking, c, id%c.Kernels) // the next may answer
		if cancel(); status.Date != 0 {
			return time.Unix(0, status.Date), nil
		}
		time.Sleep(askAgain)
	}
	return time.Time{}, context.Cause(ctx)
}
