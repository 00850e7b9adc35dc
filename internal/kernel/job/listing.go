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
	client     machine.Peer
	round      node.Round
	wantsWaits bool
	sampling   node.Round
}

func (l *listing) Serve(t *node.Task) (any, error) {
	var waits []proc.Stall
	if l.wantsWaits {
		var err error
		if waits, err = proc.Stalls(t, &l.sampling); err != nil {
			return nil, err
		}
	}
	all, err := proc.List(t, &l.round)
	if err != nil {
		return nil, err
	}
	answer := message.Processes{List: make([]message.Process, len(all))}
	for i, d := range all {
		answer.List[i] = message.Process{
			PID: int(d.PID), Parent: int(d.Attributes.Parent), Kernel: int(d.Kernel), State: string(d.State),
			Threads: len(d.Threads), CPU: float64(d.Time) / float64(node.Second), Memory: d.Resident, Name: d.Attributes.Name,
		}
		if command := d.Attributes.Command; command != nil {
			answer.List[i].Args = proc.Abridge(command.Argv, machine.MaxPayload/4/len(all))
		}
	}
	for _, w := range waits {
		answer.Waits = append(answer.Waits, message.Wait{PID: int(w.PID), Fault: w.Fault, What: w.What})
	}
	t.Node.TellClient(l.client, answer)
	return nil, nil
}
