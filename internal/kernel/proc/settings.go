package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/seccomp"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

func init() { codec.Register(Tune{}, Tuned{}, (*tuneWithinLimit)(nil)) }

// Settings are what a thread has chosen for itself, keeps across exec, and passes on to its children.
type Settings struct {
	// Nice and Policy set the length of its slices. Policy is never a real-time one, and may have SCHED_RESET_ON_FORK.
	Nice   int8
	Policy uint32
	// Runtime is the slice that sched_setattr has asked for, or 0. It is only remembered.
	Runtime uint32
	// IOPriority is only remembered too, since nothing waits for a disk.
	IOPriority uint16
	// Personality is as the call of that name has it.
	Personality uint32
	// TimerSlack is how late the thread allows its timers to be, and FirstSlack what that was at its birth.
	// No timer makes use of it.
	TimerSlack, FirstSlack uint64
	// MemoryErrors is the policy of PR_MCE_KILL. No memory has any.
	MemoryErrors    uint8
	NoNewPrivileges bool
	VectorControl   VectorControl
	// MemoryPolicy is that of set_mempolicy, which is only remembered.
	MemoryPolicy *vm.Policy
	Filters      *seccomp.Filters
	// CPU, unless it is 0, has the extensions that every core shows the thread, in the place of its own.
	CPU riscv.Extensions
	// Jostled has it take short turns with the threads that share its memory and its core: see jostle.go.
	Jostled bool
	// HostPID, unless it is 0, is that of the command which runs the job in the place of qemu-user: see Table.newPID.
	HostPID PID
	// Credentials are changed by Become.
	Credentials *cred.Credentials
}

// Capable reports whether a capability is in the effective set.
func (s *Settings) Capable(capability int) bool { return s.Credentials.Capable(capability) }

// slice is how long the thread's turn is. As in Linux, each step of the nice value is worth a quarter more of a contested core.
// Threads of one job take turns, so a turn that is too long would keep the others waiting.
func (s *Settings) slice() int64 {
	const shortest, longest = Slice / 64, 16 * Slice
	if s.Policy&^abi.SCHED_RESET_ON_FORK == abi.SCHED_IDLE {
		return shortest
	}
	slice := int64(Slice)
	for range s.Nice {
		slice = slice * 4 / 5
	}
	for range -s.Nice {
		slice = slice * 5 / 4
	}
	return max(shortest, min(slice, longest))
}

// usualSlack is Linux's.
const usualSlack = uint64(50 * node.Microsecond)

var firstSettings = Settings{Personality: abi.ADDR_NO_RANDOMIZE, TimerSlack: usualSlack, FirstSlack: usualSlack, MemoryErrors: abi.PR_MCE_KILL_DEFAULT}

func (s Settings) forChild() Settings {
	if s.Policy&abi.SCHED_RESET_ON_FORK != 0 {
		s.Policy, s.Nice, s.Runtime = s.Policy&^abi.SCHED_RESET_ON_FORK, max(s.Nice, 0), 0
	}
	s.FirstSlack = s.TimerSlack
	return s
}

// Tune changes those of a thread's settings that are not nil, and answers with Tuned. Serve it on any kernel.
type Tune struct {
	TID        PID
	Nice       *int8
	Policy     *uint32
	Runtime    *uint32
	IOPriority *uint16
	// Checked says that the caller needs the right to change the thread, even if it changes nothing.
	Checked bool
	By      *cred.Credentials

	niceLimit uint64
}

func (r *Tune) changes() bool {
	return r.Checked || r.Nice != nil || r.Policy != nil || r.IOPriority != nil
}

// Request is r for a caller who may lack CAP_SYS_NICE, and is then bound by the RLIMIT_NICE of the thread.
func (r Tune) Request() node.Request {
	if r.By.Capable(abi.CAP_SYS_NICE) || !r.changes() {
		return r
	}
	return &tuneWithinLimit{Tune: r}
}

type tuneWithinLimit struct {
	Tune
	limit, tune node.Ask
}

func (r *tuneWithinLimit) Serve(t *node.Task) (any, error) {
	limit, err := node.Do[abi.Rlimit](t, &r.limit, t.Node.ID, &SetLimit{PID: r.TID, Resource: abi.RLIMIT_NICE})
	if err == node.ErrWait {
		return nil, err
	}
	r.niceLimit = limit.Cur
	return node.Do[Tuned](t, &r.tune, t.Node.ID, r.Tune)
}

// permit refuses a change to another user's thread, and one that would give a thread more of the core than it may have.
func (r *Tune) permit(s *Settings) error {
	const niceBase = 20
	if !r.changes() {
		return nil
	}
	beyondLimit := func(nice int8) bool { return uint64(niceBase-int(nice)) > r.niceLimit }
	switch idle := s.Policy&^abi.SCHED_RESET_ON_FORK == abi.SCHED_IDLE; {
	case !r.By.MayTune(s.Credentials):
		return abi.EPERM
	case r.By.Capable(abi.CAP_SYS_NICE):
	case r.Nice != nil && *r.Nice < s.Nice && beyondLimit(*r.Nice):
		return abi.EACCES
	case r.Policy == nil:
	case idle && *r.Policy&^abi.SCHED_RESET_ON_FORK != abi.SCHED_IDLE && beyondLimit(s.Nice), s.Policy&^*r.Policy&abi.SCHED_RESET_ON_FORK != 0:
		return abi.EPERM
	}
	return nil
}

// Tuned is what another thread may ask of a thread.
type Tuned struct {
	Settings
	RobustList uint64
	PID        PID
}

// Serve finds a zombie too, which has the first settings and keeps them.
func (r Tune) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if r.TID == Init && r.changes() {
		return nil, abi.EPERM
	}
	if r.TID == Init {
		return Tuned{Settings: firstSettings}, nil
	}
	thread, err := k.FindThreadOrZombie(t, r.TID)
	if err != nil {
		return nil, err
	} else if thread == nil {
		return Tuned{Settings: firstSettings}, nil
	}
	if err := r.permit(&thread.Settings); err != nil {
		return nil, err
	}
	if r.Nice != nil {
		thread.count() // what it has run so far was at the old value
		thread.Nice = *r.Nice
	}
	if r.Policy != nil {
		thread.Policy = *r.Policy
	}
	if r.Runtime != nil {
		thread.Runtime = *r.Runtime
	}
	if r.IOPriority != nil {
		thread.IOPriority = *r.IOPriority
	}
	return Tuned{thread.Settings, thread.RobustList, thread.Process.PID}, nil
}

// CPUOf returns the CPU of a thread that is on this kernel, or 0.
func (k *Table) CPUOf(tid PID) riscv.Extensions {
	if t := k.threads[tid]; t != nil {
		return t.CPU
	}
	return 0
}
