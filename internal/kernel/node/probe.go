package node

import "rookery/internal/codec"

func init() { codec.Register((*probe)(nil)) }

// A Probe finds out whether a task is asleep: whether it waits for an event, and not merely for a message
// that is on its way. It travels behind each of the task's requests to where that is served. So a thread that
// is shown as sleeping on a futex is in the futex's queue, and a wake will find it.
type Probe struct {
	target *Task
	turn   uint32
	round  Round
}

// Asleep may return ErrWait. Only its first call looks at target.
func (p *Probe) Asleep(t, target *Task) (bool, error) {
	if p.target == nil {
		// A task that probes is at work. That also ends the search of one that has been led back to itself.
		if target == nil || target == t || target.probing || !target.Busy() || target.woken || target.fetching != nil {
			return false, nil
		}
		p.target, p.turn, t.probing = target, target.turn, true
		for _, q := range target.open {
			p.round.Ask(t, q.to, &probe{Question: Name{t.Node.ID, q.serial}})
		}
	}
	if err := p.round.Wait(); err != nil {
		return false, err
	}
	t.probing = false
	asleep := p.target.turn == p.turn && !p.target.woken
	for i := range p.round.Len() {
		answer, _ := p.round.Answer(i)
		asleep = asleep && answer.(bool)
	}
	return asleep, nil
}

// probe answers whether the task that serves a question is asleep.
type probe struct {
	Question Name
	further  Probe
}

func (r *probe) Serve(t *Task) (any, error) { return r.further.Asleep(t, t.Node.serving[r.Question]) }
