package supervisor

import (
	"errors"
	"fmt"
	"os"
	"time"

	"rookery/internal/control/chip/limits"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/storage/hostfile"
)

// troubleLasts is how long a report stands. The supervisor repeats one that is still true.
const troubleLasts = 2 * lastBackoff

// cannotStayUp begins a report about one instance. That stands only while the instance has no process, since this one may last.
const cannotStayUp = "instance %d cannot stay up"

// reportTrouble is how the supervisor tells of an instance that never lives to answer for itself.
func (ps Processes) reportTrouble(what string) {
	hostfile.Leave(ps.Path("processes/trouble"), []byte(what)) // with no sync, since that may be what fails
}

func (ps Processes) clearTrouble() error { return hostfile.Remove(ps.Path("processes/trouble")) }

// Trouble is why instances cannot run on this host, or nil.
func (ps Processes) Trouble() error {
	if ps.IsOutside() {
		return nil
	}
	if info, err := os.Stat(ps.Path("processes/trouble")); err == nil && time.Since(info.ModTime()) < troubleLasts {
		what, _ := os.ReadFile(ps.Path("processes/trouble"))
		var id int
		if _, err := fmt.Sscanf(string(what), cannotStayUp, &id); err != nil || ps.Process(id).PID() == 0 {
			return errors.New(string(what))
		}
	}
	switch {
	case ps.IsDescribed():
		return limits.CheckDisk(ps.State)
	case len(ps.Hosts) > 1:
		return fmt.Errorf("this host's state in %s has been removed; the chip goes on if the other hosts can carry it", ps.State)
	}
	return fmt.Errorf("%w in %s any more: its state has been removed", statedir.ErrNoChip, ps.State)
}
