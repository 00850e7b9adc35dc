package chip

import (
	"time"

	"rookery/internal/replication/hostnet"
)

// Clocks tells which clocks are more than a second from the chip's date.
type Clocks struct {
	// Hosts has, by name, how far each such host's clock is ahead. It is negative for one that is behind.
	Hosts map[string]time.Duration `json:"hosts,omitempty"`
	// Lead is how far the guests' clock is ahead, because the date was once later than it is now.
	Lead time.Duration `json:"lead,omitempty"`
}

// clocksOf shows no lead on one host, where an idle kernel takes the new date as soon as it wakes.
func clocksOf(instances []InstanceStatus, manyHosts bool) (c Clocks) {
	for _, inst := range instances {
		if inst.clockAhead.Abs() > hostnet.ClockTolerance {
			if c.Hosts == nil {
				c.Hosts = map[string]time.Duration{}
			}
			c.Hosts[inst.Host] = inst.clockAhead
		}
		for _, k := range inst.leads {
			if manyHosts && k.Lead > hostnet.ClockTolerance {
				c.Lead = max(c.Lead, k.Lead)
			}
		}
	}
	return c
}

// Skew makes a host's clock seem so far ahead to the chip and its clients, in place of any earlier skew.
func (c *Chip) Skew(host int, d time.Duration) error {
	return c.changeNetwork(nil, func(f *hostnet.Faults) {
		if f.Skew == nil {
			f.Skew = map[int]time.Duration{}
		}
		if f.Skew[host] = d; d == 0 {
			delete(f.Skew, host)
		}
	})
}
