package replica

import (
	"time"

	"rookery/internal/machine"
	"rookery/internal/replication/wire"
)

// The states of an instance.
const (
	Up         = "up"
	CatchingUp = "catching up"
	Refused    = "refused"
	Failed     = "failed"
)

// The states of a kernel.
const (
	Running   = "running"
	Replaying = "replaying"
	Waiting   = "waiting"
	Halted    = "halted"
)

// Status is what a Node knows of itself.
type Status struct {
	State, Reason string
	// Kernels lists those that it leads.
	Kernels []KernelStatus
	Detours []Detour
	Seating Seating
}

// KernelStatus describes one kernel. Its counts are totals over the kernel's life, wherever it ran.
type KernelStatus struct {
	ID        int              `json:"id"`
	State     string           `json:"state"`
	Reason    string           `json:"reason,omitempty"`
	Epoch     uint64           `json:"epoch"`
	Term      uint64           `json:"term"`
	Counters  machine.Counters `json:"counters"`
	Commits   uint64           `json:"commits"`
	Takeovers uint64           `json:"takeovers"`
	// LastTakeover says who suspected whom, and on what evidence.
	LastTakeover string `json:"last_takeover,omitempty"`
	// Lead is how far its clock is ahead of the date.
	Lead  time.Duration `json:"lead,omitempty"`
	Wait  Wait          `json:"wait,omitzero"`
	Usage machine.Usage `json:"usage,omitzero"`
}

// Status describes the Node as of its last Step.
func (n *Node) Status() Status {
	if n.failure != nil {
		return Status{State: Failed, Reason: n.failure.Error()}
	}
	s := Status{State: Up, Detours: n.detours.list(), Seating: n.seating()}
	if len(n.touched) > 0 || n.gate.HasCopies() {
		s.State = CatchingUp
	}
	for _, g := range n.groups {
		if g.round.refusal != "" {
			s.State, s.Reason = Refused, g.round.refusal
		} else if g.isBehind() && s.State == Up {
			s.State = CatchingUp
		}
		if u := g.store.Unread; u != nil && s.Reason == "" {
			s.Reason = u.Err.Error()
		}
		if trouble := g.chunkTrouble(); trouble != "" && s.State != Refused {
			s.State, s.Reason = CatchingUp, trouble
		}
		if g.lead != nil {
			s.Kernels = append(s.Kernels, g.lead.status())
		}
	}
	return s
}

func (l *leader) status() KernelStatus {
	s := KernelStatus{
		ID: l.g.kernel, State: Running, Epoch: wire.EpochOf(l.term), Term: uint64(uint32(l.term)),
		Counters: l.progress.counters, Commits: l.commits, Takeovers: l.takeovers, LastTakeover: l.lastReason, Lead: l.n.leadOf(l.progress.clock),
	}
	s.Usage = l.progress.hints.Usage
	switch s.Wait = l.wait(); {
	case l.halted != "":
		s.State, s.Reason = Halted, l.halted
	case l.waiting || l.cramped || l.commitOverdue() || len(l.inbox.quarantine) > 0:
		s.State = Waiting
	case l.windows.inherited || l.windows.unproven:
		s.State = Replaying
	}
	return s
}
