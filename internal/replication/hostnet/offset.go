package hostnet

import (
	"time"
)

// dateJitter is the least change of a host's clock that counts. Two clocks cannot be read at one moment,
// so the distance between them seems to waver.
const dateJitter = int64(100 * time.Microsecond)

// A Offset is what is known of how far a clock is ahead of another.
type Offset struct {
	Ahead int64
	Known bool
}

func (d *Offset) Set(ahead int64) {
	if !d.Known || max(ahead-d.Ahead, d.Ahead-ahead) > dateJitter {
		*d = Offset{ahead, true}
	}
}

// Clock reads this machine's clock, with any skew that is among the faults in force.
func (c Chip) Clock() time.Time {
	faults, _ := CurrentFaults(c) // instances cannot apply what cannot be read
	return time.Now().Round(0).Add(faults.Skew[c.Here])
}
