package hostnet

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"rookery/internal/storage/hostfile"
)

// The chip's monotonic time is the date as it would be if no clock had been set. A host keeps it as a distance from
// its uptime, in the state folder, so that an instance which starts later has the same. A host that has none since it
// booted takes another's. If none has one, it is the date, less how far the host last knew that to have been set. A host
// then keeps up with the furthest of the others', and with its kernels' clocks, so it never goes back.

var BootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, a reboot sets the time back, which kernels bear
	return cmp.Or(strings.TrimSpace(string(id)), "unknown")
})

// SteadyLink holds the distance as its target, since a link is made and read in one step. It need not outlive a boot.
func (c Chip) SteadyLink() string { return filepath.Join(c.State, "monotonic-"+BootID()) }

// Steady returns how far the monotonic time is ahead of uptime, if this host knows.
func (c Chip) Steady() (ahead int64, known bool) {
	text, _ := os.Readlink(c.SteadyLink())
	ahead, err := strconv.ParseInt(text, 10, 64)
	return ahead, err == nil
}

// RaiseSteady takes another host's word, or a kernel's, that the monotonic time is at least so far ahead of uptime.
func (c Chip) RaiseSteady(least int64) {
	if ahead, known := c.Steady(); known && least <= ahead+dateJitter {
		return
	}
	draft := fmt.Sprint(c.SteadyLink(), ".", least)
	if os.Symlink(fmt.Sprint(least), draft) == nil && os.Rename(draft, c.SteadyLink()) != nil {
		os.Remove(draft) // the next reading tries again
	}
}

// SettingFile has how far the date has been set, in nanoseconds. Unlike the link, it outlives a boot.
func (c Chip) SettingFile() string { return filepath.Join(c.State, "date-set") }

func (c Chip) Setting() int64 {
	const longest = 32
	set, _ := strconv.ParseInt(string(hostfile.ReadUpTo(c.SettingFile(), longest)), 10, 64)
	return set
}

// mayTellDate reports whether this host has a monotonic time, or may let its instances begin one. For that it must have
// tried every other host, and heard from those of most kernels: any that has stayed up knows better.
func (x *exchange) mayTellDate() bool {
	if _, known := x.chip().Steady(); known {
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
