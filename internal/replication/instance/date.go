package instance

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/rawio"
	"rookery/internal/storage/hostfile"
)

// The date is what an instance logs as the time of a window. On one host it is that host's clock. On several
// it is what the host's exchange has worked out from all of their clocks (hostnet/median.go).

// lastAhead is that of the one instance in this process, for other goroutines than its loop.
var lastAhead atomic.Int64

// Date is the date as this process's instance has it, in Unix nanoseconds.
func Date() int64 { return now() + lastAhead.Load() }

func (n *network) setDate(ahead int64) {
	n.date.Set(ahead)
	lastAhead.Store(n.date.Ahead)
}

// readDate is replica.Config's Date.
func (n *network) readDate() (ahead, set int64, known bool) {
	if len(n.cfg.Chip.Hosts) < 2 {
		n.setDate(rawio.WallAhead() + int64(n.filter.skew))
		if !n.steady.Known || n.isNews(n.date.Ahead-n.steady.Ahead) { // a setting is saved by the latest
			n.readSteady(time.Now().UnixNano() - rawio.Uptime())
		}
	}
	set = n.date.Ahead - n.steady.Ahead
	if max(set, -set) < leastSetting {
		set = 0
	}
	if n.date.Known && !n.dateDoubted { // or the monotonic time would leap by one host's error after a reboot
		n.keepSetting(set)
	}
	return n.date.Ahead, set, n.date.Known
}

// hearDate takes the exchange's word for how far the date is ahead of uptime. A delay between the two readings
// errs on the early side.
func (n *network) hearDate(notice []byte) {
	var told hostnet.ToldDate
	if _, err := binary.Decode(notice, binary.LittleEndian, &told); err != nil {
		return
	}
	n.setDate(told.AheadOfUptime + rawio.Uptime() - now())
	n.dateDoubted = told.Doubted
	n.readSteady(told.AheadOfUptime)
}

// describeDate fills in what a status says of clocks.
func (n *network) describeDate(s *Status) {
	if ahead, _, known := n.readDate(); known {
		s.Date, s.ClockAhead = now()+ahead, time.Duration(rawio.WallAhead()-ahead)+n.filter.skew
	}
}

// AskDate returns a time that the clocks of the kernels will have reached in their next windows. It asks instances,
// first those of this host, until one knows the date or ctx is done.
func AskDate(ctx context.Context, c hostnet.Chip) (time.Time, error) {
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

// leastSetting is the least distance between the date and the monotonic time that is not put down to reading them.
const leastSetting = int64(5 * time.Millisecond)

// outrun is replica.Config's Outrun. The monotonic time has been begun from a slow clock, or another instance has raised it.
func (n *network) outrun(by int64) {
	if time.Duration(by) > hostnet.ClockTolerance {
		n.cfg.Chip.RaiseSteady(n.steady.Ahead + by + now() - rawio.Uptime())
	}
	n.readSteady(n.date.Ahead + now() - rawio.Uptime())
}

const worthKeeping = 100 * time.Millisecond

func (n *network) isNews(set int64) bool {
	return time.Duration(set-n.keptSetting).Abs() >= worthKeeping
}

// keepSetting saves how far the date has been set, if that is news to this instance and to the host.
func (n *network) keepSetting(set int64) {
	if !n.isNews(set) {
		return
	}
	n.keptSetting = set
	if chip := n.cfg.Chip; time.Duration(set-chip.Setting()).Abs() >= worthKeeping {
		_ = hostfile.Write(chip.SettingFile(), fmt.Append(nil, set)) // other hosts have it too, and a full disk is reported elsewhere
	}
}

// readSteady learns the monotonic time. If the host has none, it begins from the date, which is so far ahead of uptime.
func (n *network) readSteady(date int64) {
	chip := n.cfg.Chip
	ahead, known := chip.Steady()
	if !known {
		date -= chip.Setting()
		_ = os.Symlink(fmt.Sprint(date), chip.SteadyLink()) // another instance may be first
		ahead, known = chip.Steady()
	}
	if !known && n.steady.Known {
		return
	} else if !known {
		ahead = date
	}
	if !n.steady.Known {
		n.keptSetting = chip.Setting()
	}
	n.steady.Set(ahead + rawio.Uptime() - now())
}
