package job

import (
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

// state is this package's part of a kernel.
type state struct {
	jobs  map[machine.Peer]*job
	named map[node.Name]*job // those that have started
}

var part = node.NewPart(func(*node.Node) *state {
	return &state{map[machine.Peer]*job{}, map[node.Name]*job{}}
})

func init() { codec.Register(report{}) }

// Report tells the user of a job, from any kernel, of something that was done to it.
func Report(n *node.Node, job node.Name, text string) { n.Tell(job.Home, report{job, text}) }

type report struct {
	Job  node.Name
	Text string
}

func (r report) Deliver(n *node.Node, _ node.ID) {
	if j := part.Of(n).named[r.Job]; j != nil {
		j.note("%s", r.Text)
	}
}

// Receive applies what comes from a client, and steps every task that it wakes.
func Receive(n *node.Node, in machine.Input) {
	n.Ticks++
	defer n.Drain()
	jobs := part.Of(n).jobs
	j := jobs[in.From]
	if in.Detached {
		if j != nil {
			j.detach(n)
		}
		return
	}
	n.Charge(len(in.Payload))
	m, err := codec.Decode(in.Payload)
	switch start, starts := m.(message.Start); {
	case err != nil:
		n.TellClient(in.From, message.Refused{
			Status: message.Failure, Reason: fmt.Sprintf("kernel %d cannot read what the client sent: %v", n.ID, err),
		})
	case j != nil:
		j.receive(n, m)
	case starts:
		jobs[in.From] = newJob(n, in.From, start)
		n.Spawn(jobs[in.From])
	default: // anything but a List is for a job that has just ended
		if list, lists := m.(message.List); lists {
			n.Spawn(&listing{client: in.From, wantsSample: list.Sample})
		}
	}
}

func (j *job) receive(n *node.Node, m any) {
	switch m := m.(type) {
	case message.Data:
		j.streams.stdin.arrive(n, m.Bytes)
	case message.End:
		j.streams.end(m.Stream)
	case message.Credit:
		if m.Stream == message.Files {
			j.sending.credit += m.Bytes
			j.changed.WakeAll()
		} else if out := j.streams.output(m.Stream); out != nil {
			out.grant(m.Bytes)
		}
	case message.Size:
		j.streams.resize(n, m)
	case message.Signal:
		if m.Number >= 0 && m.Number <= int(abi.MaxSignal) {
			n.Spawn(&signalling{job: j, Signal: m})
		}
	case debug.Request:
		if j.root != nil {
			n.Spawn(&debugging{client: j.client, request: &proc.Debug{PID: j.root.PID, Request: m}})
		}
	case message.Stop:
		j.stop(n, stopGrace)
	}
}

// detach kills a job whose client has left, and lets nothing wait for that client.
func (j *job) detach(n *node.Node) {
	j.detached = true
	j.stop(n, 0)
	j.streams.orphan(n)
	j.changed.WakeAll()
}
