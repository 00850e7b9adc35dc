package node

import (
	"rookery/internal/codec"
	"rookery/internal/machine"
)

func init() { codec.Register((*probe)(nil), Sleep{}) }

// A Probe finds out whether a task is asleep: whether it waits for an event, and not merely for a message
// that is on its way. It travels behind each of the task's requests to where that is served. So a thread that
// is shown as sleeping on a futex is in the futex's queue, and a wake will find it.
type Probe struct {
	target *Task
	turn   uint32
	round  Round
}

// A Sleep is what a Probe finds.
type Sleep struct {
	Asleep bool
	// For is how long it is until a time for which the task waits, or one that serves it; or machine.Never.
	For int64
	// Awaits is AwaitsWork unless it is Asleep, and it and all that serve it have said what for.
	Awaits Awaited
}

// Step may return ErrWait. Only its first call looks at target.
func (p *Probe) Step(t, target *Task) (Sleep, error) {
	if p.target == nil {
		// A task that probes is at work. That also ends the search of one that has been led back to itself.
		if target == nil || target == t || target.probing || !target.Busy() || target.woken || target.fetching != nil {
			return Sleep{For: machine.Never}, nil
		}
		p.target, p.turn, t.probing = target, target.turn, true
		for _, q := range target.open {
			p.round.Ask(t, q.to, &probe{Question: Name{t.Node.ID, q.serial}})
		}
	}
	if err := p.round.Wait(); err != nil {
		return Sleep{}, err
	}
	t.probing = false
	found := Sleep{p.target.turn == p.turn && !p.target.woken, p.target.UntilAlarm(), p.target.awaited}
	if !found.Asleep {
		found.Awaits = AwaitsWork
	} else if p.round.Len() > 0 {
		found.Awaits = max(found.Awaits, AwaitsEvent)
	}
	for i := range p.round.Len() {
		answer, _ := p.round.Answer(i)
		further := answer.(Sleep)
		found = Sleep{found.Asleep && further.Asleep, min(found.For, further.For), found.Awaits.with(further.Awaits)}
	}
	return found, nil
}

// probe answers with the Sleep of the task that serves a question.
type probe struct {
	Question Name
	further  Probe
}

func (r *probe) Serve(t *Task) (any, error) { return r.further.Step(t, t.Node.serving[r.Question]) }
