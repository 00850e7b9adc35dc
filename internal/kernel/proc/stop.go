package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(stop{}, (*announceStop)(nil), heardMood{}) }

func (p *Process) setStopped(stopped bool, status abi.WaitStatus) {
	if m := p.mood; m.Stopped != stopped && !p.Dying() {
		m.Stopped = stopped
		p.setMood(m)
		if n := p.table.node; stopped && len(p.members) > 0 {
			n.Post(n.ID, &announceStop{PID: p.PID, Status: status, Continues: m.Continues, Members: slices.Clone(p.members)})
		} else {
			n.Post(n.ID, p.report(status))
		}
	}
}

// stop is sent home by a thread that has taken a signal whose default is to stop.
type stop struct {
	PID       PID
	Signal    abi.Signal
	Continues uint32 // the mood's, when the signal was taken
}

func (s stop) Serve(t *node.Task) (any, error) {
	if p := Of(t.Node).processes[s.PID]; p.mood.Continues == s.Continues {
		p.setStopped(true, abi.StatusStopped(s.Signal))
	}
	return nil, nil
}

// announceStop tells the parent of a stop once every member has heard of it, so that no thread runs an
// instruction after that. A stop that is over by then is not told.
type announceStop struct {
	PID       PID
	Status    abi.WaitStatus
	Continues uint32 // the mood's, at the stop
	Members   node.Set
	round     node.Round
}

func (r *announceStop) Serve(t *node.Task) (any, error) {
	if err := r.round.AskAll(t, r.Members, heardMood{}); err != nil {
		return nil, err
	}
	if p := Of(t.Node).processes[r.PID]; p != nil && p.atHome() && p.mood.Stopped && p.mood.Continues == r.Continues {
		t.Node.Post(t.Node.ID, p.report(r.Status))
	}
	return nil, nil
}

// heardMood travels behind the news of a mood, so its answer says that the news has arrived.
type heardMood struct{}

func (heardMood) Serve(*node.Task) (any, error) { return nil, nil }
