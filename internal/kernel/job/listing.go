package job

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

func init() { codec.Register((*listing)(nil)) }

// listing answers a client's List.
type listing struct {
	client      machine.Peer
	round       node.Round
	wantsSample bool
	sampler     sampler
}

func (l *listing) Serve(t *node.Task) (any, error) {
	var answer message.Processes
	if l.wantsSample {
		if err := l.sampler.step(t); err != nil {
			return nil, err
		}
		answer.Sample = l.sampler.sample
	}
	all, err := proc.List(t, &l.round)
	if err != nil {
		return nil, err
	}
	answer.List = make([]message.Process, len(all))
	for i, d := range all {
		answer.List[i] = message.Process{
			PID: int(d.PID), Parent: int(d.Attributes.Parent), Kernel: int(d.Kernel), State: string(d.State),
			Threads: len(d.Threads), CPU: float64(d.Time) / float64(node.Second), Memory: d.Resident, Name: d.Attributes.Name,
		}
		if command := d.Attributes.Command; command != nil {
			answer.List[i].Args = proc.Abridge(command.Argv, machine.MaxPayload/4/len(all))
		}
	}
	t.Node.TellClient(l.client, answer)
	return nil, nil
}
