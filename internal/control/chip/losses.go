package chip

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
)

// Losses is what a chip cannot get over by itself.
type Losses struct {
	// Kernels have no majority of good disks within reach, or have halted.
	Kernels []int
	// Survivors are the hosts that answer, and Missing the names of the members that do not.
	Survivors []int
	Missing   []string
	// Instances are those of the Survivors.
	Instances []int
	// Refusal is why the chip did not start, if that was tried.
	Refusal error
}

// FindLosses fails if too few hosts answer to speak for the chip. Instances that are down count as sound if their hosts run,
// unless they have been stopped by an earlier attempt to give the chip up.
func (c *Chip) FindLosses(ctx context.Context, stopped bool) (l Losses, _ error) {
	s, layout := c.Inspect(ctx), c.Layout()
	for host, h := range s.Hosts {
		if h.State == Unreachable {
			l.Missing = append(l.Missing, h.Name)
		} else if h.State != Absent && h.State != Removed {
			l.Survivors = append(l.Survivors, host)
		}
	}
	members := len(layout.Members())
	switch missing := strings.Join(l.Missing, ", "); {
	case len(c.Hosts) == 0:
	case 2*len(l.Missing) >= members:
		return l, fmt.Errorf("a majority of the %d hosts must answer, since the others may still be the chip, and these do not: %s. "+
			"Run `rookery host` in the place of some, with empty folders if their own are lost", members, missing)
	case len(l.Survivors) < min(members, replica.LeastHosts):
		return l, fmt.Errorf("a chip keeps at least %d hosts: run `rookery host` in the place of %s, with an empty folder if its own is lost", replica.LeastHosts, missing)
	case !slices.Contains(l.Survivors, c.Here):
		return l, fmt.Errorf("the host in %s is down or has left the chip: use the state of another", c.State)
	}
	all := s.All()
	for _, inst := range all {
		if inst.State != Unreachable {
			l.Instances = append(l.Instances, inst.ID)
		}
	}
	for kernel, k := range s.Kernels {
		seats, sound := layout.Seats(kernel), 0
		for _, id := range seats {
			inst := find(all, id)
			comesBack := len(c.Hosts) > 0 && slices.Contains([]string{Down, Paused, Silent}, inst.State) // since its host runs
			if comesBack && !(stopped && inst.State == Down) || slices.Contains(inst.seating.Sound, kernel) {
				sound++
			}
		}
		if 2*sound <= len(seats) || k.State == instance.Halted {
			l.Kernels = append(l.Kernels, kernel)
		}
	}
	return l, nil
}

func (l Losses) String() string {
	text := fmt.Sprintf("kernels %s cannot run", spans(l.Kernels))
	if len(l.Missing) > 0 {
		text += fmt.Sprintf(", and hosts %s do not answer", strings.Join(l.Missing, ", "))
	}
	if l.Refusal != nil {
		text += fmt.Sprintf(" (%v)", l.Refusal)
	}
	return text
}
