package proc

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(findTaker{}) }

// An inquest comes before a fork, at the home. It finds out whether a signal that has come already is about to end the
// process through another thread. The child would escape that. The forking thread may well block it, as posix_spawn does.
type inquest struct {
	// fatal and dumps are what the round has asked about.
	fatal abi.SigSet
	dumps uint32
	round node.Round
}

// step returns ErrWait, nil, or ERESTARTNOINTR if the fork must let the other threads act first.
func (q *inquest) step(t *Thread) error {
	p := t.Process
	if p.Solitary() || p.groupState.Debugger != 0 || p.groupState.Traced > 0 {
		return nil
	}
	fatal := p.attributes.unhandled(p.signals.set &^ (harmless | stoppers))
	if q.round.Len() == 0 && (fatal != 0 || p.dumpsTaken != p.dumpsSurvived) {
		q.fatal, q.dumps = fatal, p.dumpsTaken
		for _, id := range append([]node.ID{p.Home}, p.members...) {
			q.round.Ask(t.Task, id, findTaker{p.PID, fatal})
		}
	}
	if err := q.round.Wait(); err != nil || q.round.Len() == 0 {
		return err
	}
	if anyTrue(&q.round) || fatal&^q.fatal != 0 || q.dumps != p.dumpsTaken {
		return abi.ERESTARTNOINTR
	}
	p.dumpsSurvived = q.dumps
	return nil
}

// findTaker answers whether a thread on this kernel would take one of some signals, or has one in hand. If one has ended
// the process already, the home hears of that before it has the answer.
type findTaker struct {
	PID     PID
	Signals abi.SigSet
}

func (r findTaker) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	return p != nil && slices.ContainsFunc(p.threads, func(taker *Thread) bool {
		return taker.exit == nil && (r.Signals&^taker.Mask != 0 || taker.taking.Begun() || taker.taken != nil || taker.crashReport != nil)
	}), nil
}
