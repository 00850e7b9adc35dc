package poll

import (
	"slices"

	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// Nothing tells an epoll that a file has been closed. A wait finds that out, but not of a one-shot that has fired.
// So an epoll asks after all its files before it refuses another, and whenever their number has doubled.

const (
	leastPruned  = 4096
	prunedAtOnce = 64
)

// A pruning removes the items of closed files. It goes from the last, since a compaction meanwhile only moves items forward.
type pruning struct {
	begun bool
	left  int
	asked []*item
	round node.Round
}

// step returns nil or ErrWait.
func (p *pruning) step(t *node.Task, e *Epoll) error {
	if !p.begun {
		p.begun, p.left, e.pruned = true, len(e.order), len(e.items)
	}
	for {
		if err := p.round.Wait(); err != nil {
			return err
		}
		for i, it := range p.asked {
			if _, err := p.round.Answer(i); err == caps.ErrGone {
				e.remove(it)
			}
		}
		end := min(p.left, len(e.order))
		if end == 0 {
			e.pruned = len(e.items)
			return nil
		}
		p.left = max(0, end-prunedAtOnce)
		p.asked, p.round = slices.Clone(e.order[p.left:end]), node.Round{}
		for _, it := range p.asked {
			p.round.Ask(t, it.key.cap.Where(t.Node), it.key.cap.Request(new(Probe)))
		}
	}
}
