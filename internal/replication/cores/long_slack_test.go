package cores

import (
	"testing"

	"rookery/internal/tuning"
)

// slackAfter is that of a paced kernel, of each ten of whose windows so many have been hurried.
func slackAfter(load Load, off tuning.Set, hurried int) int64 {
	s, now := Slack{Load: &load, Switches: tuning.Without(off), Paced: true}, int64(0)
	for window := range 1000 {
		if now += second; window%10 < hurried {
			s.Hurry(now)
		}
		s.Proposed(now, true)
	}
	return s.Length(now)
}

func TestSlackIsLongOnlyOnAFullHostWhileThreadsKeepUp(t *testing.T) {
	full := Load{Busy: fullyBusy}
	for name, c := range map[string]struct{ got, want int64 }{
		"never hurried":  {slackAfter(full, tuning.Set{}, 0), longSlack},
		"seldom hurried": {slackAfter(full, tuning.Set{}, 2), longSlack},
		"mostly hurried": {slackAfter(full, tuning.Set{}, 8), mostSlack},
		"switched off":   {slackAfter(full, tuning.SetOf(tuning.LongSlack), 0), mostSlack},
		"an easy host":   {slackAfter(Load{Busy: easyBusy}, tuning.Set{}, 0), leastSlack},
		"many hosts":     {slackAfter(Load{Busy: fullyBusy, ManyHosts: true, KernelsPerCore: 100}, tuning.Set{}, 0), mostSlack},
	} {
		if c.got != c.want {
			t.Errorf("%s: the slack is %d, want %d", name, c.got, c.want)
		}
	}
}
