package chip

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"rookery/internal/control/chip/supervisor"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

// Losses is what a chip cannot get over by itself.
type Losses struct {
	// Kernels have no majority of good disks within reach, or have halted.
	Kernels []int
	// Unheard are instances that have not told of their disks, and may be all that some other kernel's majority rests on.
	Unheard []int
	// Survivors are the hosts that answer, and Missing the names of the members that do not.
	Survivors []int
	Missing   []string
	// Instances are those of the Survivors.
	Instances []int
	// Refusal is why the chip did not start, if that was tried.
	Refusal error
}

// FindLosses fails if too few hosts answer to speak for the chip. An instance that does not answer is no loss if its host runs,
// unless it has been stopped by an earlier attempt to give the chip up.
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
		var unheard []int
		for _, id := range seats {
			inst := find(all, id)
			comesBack := len(c.Hosts) > 0 && slices.Contains([]string{Down, Paused, Silent}, inst.State) // since its host runs
			if comesBack && !(stopped && inst.State == Down) {
				unheard = append(unheard, id)
			} else if slices.Contains(inst.seating.Sound, kernel) {
				sound++
			}
		}
		if 2*(sound+len(unheard)) <= len(seats) || k.State == instance.Halted {
			l.Kernels = append(l.Kernels, kernel)
		} else if 2*sound <= len(seats) {
			l.Unheard = append(l.Unheard, unheard...)
		}
	}
	slices.Sort(l.Unheard)
	l.Unheard = slices.Compact(l.Unheard)
	return l, nil
}

// AwaitLosses is FindLosses, but reports no loss only if there is none: it waits for Unheard instances, and says so.
func (c *Chip) AwaitLosses(ctx context.Context, stopped bool, say func(string)) (l Losses, err error) {
	deadline, said := time.Now().Add(supervisor.ProcessTimeout), false
	interrupted := wait.Until(ctx, func() bool {
		if l, err = c.FindLosses(ctx, stopped); err != nil || len(l.Kernels) > 0 || len(l.Unheard) == 0 {
			return true
		}
		if time.Now().After(deadline) {
			err = fmt.Errorf("instances %s do not answer, so it is not known whether a kernel is lost: see `rookery status %s`", spans(l.Unheard), c.Flags())
		} else if !said {
			say(fmt.Sprintf("waiting for instances %s to tell of their disks", spans(l.Unheard)))
			said = true
		}
		return err != nil
	})
	return l, cmp.Or(err, interrupted)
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
