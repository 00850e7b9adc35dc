package filling

import "rookery/spec/search"

// Two commands, on one host or on two, give up the same chip (internal/control/chip/succession.go). Each opens the chip, takes the lock of
// its own folder, asks the other hosts about their locks, looks whether it has the same chip still, has the next chip founded,
// and fills that. Either can be held up anywhere.
//
// Checked: no command fills a chip that another has filled, and that may have had jobs since.

type stage uint8

const (
	opened stage = iota
	halfway
	alone
	founded
	over
)

type rivals struct {
	Stages   [2]stage
	Holds    [2]bool
	SameHost bool
	Replaced bool
	Imports  uint8
}

// CheckRivals explores a variant.
func CheckRivals(v Variant) search.Result {
	m := search.Model[rivals]{Next: model{v}.rival, Settle: func(s *rivals) string {
		if s.Imports > 1 {
			return "a chip is filled a second time"
		}
		return ""
	}}
	return m.Check()
}

func (m model) rival(x *search.Stepper[rivals]) {
	if x.From == (rivals{}) {
		x.Try(search.Step{Format: "both commands are on one host"}, func(s *rivals) { s.SameHost = true })
	}
	for id := range uint8(2) {
		step := func(format string, succeeds func(*rivals) bool) {
			x.Try(search.Step{Format: format, A: id}, func(s *rivals) {
				if s.Stages[id]++; !succeeds(s) || s.Stages[id] == over {
					s.Stages[id], s.Holds[id] = over, false
				}
			})
		}
		switch at := x.From.Stages[id]; {
		case at == alone:
			step("command %d has the next chip founded", func(s *rivals) bool { s.Replaced = true; return true })
		case at == founded:
			step("command %d fills the chip", func(s *rivals) bool { s.Imports++; return true })
		case at == over:
		case (at == opened) != (m.variant == AskFirst):
			step("command %d takes its lock", func(s *rivals) bool {
				s.Holds[id] = true
				return !s.SameHost || !s.Holds[1-id]
			})
		default:
			step("command %d asks the other hosts, and looks at its chip", func(s *rivals) bool {
				return (s.SameHost || !s.Holds[1-id] || m.variant == OwnLockOnly) && (!s.Replaced || m.variant == LookOnce)
			})
		}
	}
}
