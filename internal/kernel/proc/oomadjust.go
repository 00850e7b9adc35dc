package proc

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(AdjustOOM{}) }

// MostOOMAdjust bounds /proc/PID/oom_score_adj, both ways. It stands for all of the chip's memory.
const MostOOMAdjust = 1000

// AdjustOOM sets a process's oom_score_adj. Serve it on any kernel.
type AdjustOOM struct {
	PID   PID
	Value int16
	By    *cred.Credentials
}

// Serve lets nobody without privilege go below the value that was last set with it.
func (r AdjustOOM) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err != nil {
		return nil, err
	}
	next := p.groupState
	next.OOMAdjust = r.Value
	switch {
	case p.Dying():
		return nil, abi.ESRCH
	case !r.By.Reaches(p.attributes.Credentials):
		return nil, abi.EACCES
	case r.By.Capable(abi.CAP_SYS_RESOURCE):
		next.LeastOOMAdjust = r.Value
	case r.Value < next.LeastOOMAdjust:
		return nil, abi.EACCES
	}
	p.setGroupState(next)
	return nil, nil
}

// Badness is how large a process of so many bytes counts when one must be killed for want of memory.
func Badness(n *node.Node, bytes uint64, adjust int16) int64 {
	if adjust == 0 {
		return int64(bytes)
	}
	return int64(bytes) + int64(adjust)*int64(n.TotalMemory()/MostOOMAdjust)
}
