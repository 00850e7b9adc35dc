package instance

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"rookery/internal/storage/hostfile"
)

// The chip's monotonic time is the date as it would be if no clock had been set. A host keeps it as a distance from
// its uptime, in the state folder, so that an instance which starts later has the same. A host that has none since it
// booted takes another's. If none has one, it is the date, less how far the host last knew that to have been set. A host
// then keeps up with the furthest of the others', and with its kernels' clocks, so it never goes back.

// leastSetting is the least distance between the date and the monotonic time that is not put down to reading them.
const leastSetting = int64(5 * time.Millisecond)

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, a reboot sets the time back, which kernels bear
	return cmp.Or(strings.TrimSpace(string(id)), "unknown")
})

// steadyLink holds the distance as its target, since a link is made and read in one step. It need not outlive a boot.
func (c Chip) steadyLink() string { return filepath.Join(c.State, "monotonic-"+bootID()) }

// steady returns how far the monotonic time is ahead of uptime, if this host knows.
func (c Chip) steady() (ahead int64, known bool) {
	text, _ := os.Readlink(c.steadyLink())
	ahead, err := strconv.ParseInt(text, 10, 64)
	return ahead, err == nil
}

// raiseSteady takes another host's word, or a kernel's, that the monotonic time is at least so far ahead of uptime.
func (c Chip) raiseSteady(least int64) {
	if ahead, known := c.steady(); known && least <= ahead+dateJitter {
		return
	}
	draft := fmt.Sprint(c.steadyLink(), ".", least)
	if os.Symlink(fmt.Sprint(least), draft) == nil && os.Rename(draft, c.steadyLink()) != nil {
		os.Remove(draft) // the next reading tries again
	}
}

// outrun is replica.Config's Outrun. The monotonic time has been begun from a slow clock, or another instance has raised it.
func (n *network) outrun(by int64) {
	if time.Duration(by) > ClockTolerance {
		n.cfg.Chip.raiseSteady(n.steady.ahead + by + now() - uptime())
	}
	n.readSteady(n.date.ahead + now() - uptime())
}

// settingFile has how far the date has been set, in nanoseconds. Unlike the link, it outlives a boot.
func (c Chip) settingFile() string { return filepath.Join(c.State, "date-set") }

func (c Chip) setting() int64 {
	const longest = 32
	set, _ := strconv.ParseInt(string(hostfile.ReadUpTo(c.settingFile(), longest)), 10, 64)
	return set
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
	if chip := n.cfg.Chip; time.Duration(set-chip.setting()).Abs() >= worthKeeping {
		_ = hostfile.Write(chip.settingFile(), fmt.Append(nil, set)) // other hosts have it too, and a full disk is reported elsewhere
	}
}

// mayTellDate reports whether this host has a monotonic time, or may let its instances begin one. For that it must have
// tried every other host, and heard from those of most kernels: any that has stayed up knows better.
func (x *exchange) mayTellDate() bool {
	if _, known := x.chip().steady(); known {
		return true
	}
	layout, answering := x.layout(), 0
	tried, heard := x.clocks.census()
	for kernel := range layout.Kernels {
		host := layout.HostOf(kernel)
		if !tried[host] {
			return false
		}
		if heard[host] {
			answering++
		}
	}
	return x.clocks.selfSufficient || 2*answering > layout.Kernels
}

// readSteady learns the monotonic time. If the host has none, it begins from the date, which is so far ahead of uptime.
func (n *network) readSteady(date int64) {
	chip := n.cfg.Chip
	ahead, known := chip.steady()
	if !known {
		date -= chip.setting()
		_ = os.Symlink(fmt.Sprint(date), chip.steadyLink()) // another instance may be first
		ahead, known = chip.steady()
	}
	if !known && n.steady.known {
		return
	} else if !known {
		ahead = date
	}
	if !n.steady.known {
		n.keptSetting = chip.setting()
	}
	n.steady.set(ahead + uptime() - now())
}
