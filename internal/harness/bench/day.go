package bench

import (
	"cmp"
	"strconv"
)

// DayRate is how many state changes a second day offers.
const DayRate = 2e6

// DayMoves is how many running threads a second the balancer moves during day.
const DayMoves = 5000

// DayWide is how many of day's processes have threads on 64 kernels. It made a tenth of the changes cross-kernel
// before descriptors were delegated, and stays so that figures can be compared.
const DayWide = 28

// day runs the customer's typical day: guest/workloads/day.c.
func day(s *session) error { return s.runProgram(s.dayChip(), "day", s.dayLoad()...) }

// dayChip forces the balancer's rate, unless the user's own flags, which come later, say otherwise.
func (s *session) dayChip() []string {
	return append([]string{"--least-moves", strconv.Itoa(s.scaled(DayMoves))}, s.Chip...)
}

func (s *session) dayLoad() []string {
	return []string{decimal(s.Rate * s.Scale), decimal(s.Duration.Seconds()), strconv.Itoa(cmp.Or(s.Wide, DayWide))}
}
