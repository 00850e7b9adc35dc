package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(Tune{}, Tuned{}) }

// Settings are what a thread has chosen for itself, keeps across exec, and passes on to its children.
type Settings struct {
	// Nice and Policy are only remembered. Policy is never a real-time one, and may have SCHED_RESET_ON_FORK.
	Nice   int8
	Policy uint32
	// IOPriority is only remembered too, since nothing waits for a disk.
	IOPriority uint16
	// Personality is as the call of that name has it.
	Personality uint32
	// TimerSlack is how late the thread allows its timers to be, and FirstSlack what that was at its birth.
	// No timer makes use of it.
	TimerSlack, FirstSlack uint64
	// KeepCapabilities is only remembered: it concerns a change of uid, which cannot happen.
	KeepCapabilities, NoNewPrivileges bool

	privileges *Privileges // nil while they are root's, and never changed in place
}

// usualSlack is Linux's.
const usualSlack = uint64(50 * node.Microsecond)

var firstSettings = Settings{Personality: abi.ADDR_NO_RANDOMIZE, TimerSlack: usualSlack, FirstSlack: usualSlack}

func (s Settings) forChild() Settings {
	if s.Policy&abi.SCHED_RESET_ON_FORK != 0 {
		s.Policy, s.Nice = s.Policy&^abi.SCHED_RESET_ON_FORK, max(s.Nice, 0)
	}
	s.FirstSlack = s.TimerSlack
	return s
}

// Tune changes those of a thread's settings that are not nil, and answers with Tuned. Serve it on any kernel.
type Tune struct {
	TID        PID
	Nice       *int8
	Policy     *uint32
	IOPriority *uint16
	// OnlyNicer says that the caller lacks CAP_SYS_NICE.
	OnlyNicer bool
}

// Tuned is what another thread may ask of a thread.
type Tuned struct {
	Settings
	RobustList uint64
}

// Serve finds a zombie too, which has the first settings and keeps them.
func (r Tune) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if r.TID == Init && (r.Nice != nil || r.Policy != nil || r.IOPriority != nil) {
		return nil, abi.EPERM
	}
	if k.zombies[r.TID] != nil || r.TID == Init {
		return Tuned{Settings: firstSettings}, nil
	}
	thread, err := k.FindThread(t, r.TID)
	if err != nil {
		return nil, err
	}
	if r.Nice != nil && r.OnlyNicer && *r.Nice < thread.Nice {
		return nil, abi.EACCES
	}
	if r.Nice != nil {
		thread.Nice = *r.Nice
	}
	if r.Policy != nil {
		thread.Policy = *r.Policy
	}
	if r.IOPriority != nil {
		thread.IOPriority = *r.IOPriority
	}
	return Tuned{thread.Settings, thread.RobustList}, nil
}
