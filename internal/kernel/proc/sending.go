package proc

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// The signals that the kernel sends of itself, for timers and for I/O, are listed until they have had their effect.
// So are the closes that a call causes by the way: see caps.Follow.
//
// Invariant: a call that causes one, or that would keep it from being sent, returns only after that: see node/aftermath.go.

func init() {
	codec.Register((*sending)(nil), (*awaitSendings)(nil))
	caps.Follow = func(n *node.Node, closing node.Request) {
		Of(n).send(0, n.ID, closing)
		n.NoteAftermath()
	}
}

// A sending carries a request that waits for no guest.
type sending struct {
	process PID // for which it is made, or 0
	to      node.ID
	request node.Request
	ask     node.Ask
	done    bool
	waiters node.Queue
}

func (k *Table) send(process PID, to node.ID, request node.Request) {
	s := &sending{process: process, to: to, request: request}
	k.sendings = append(k.sendings, s)
	k.node.Spawn(s)
}

func (s *sending) Serve(t *node.Task) (any, error) {
	request := s.request
	s.request = nil
	if s.ask.Do(t, s.to, request) == node.ErrWait {
		return nil, node.ErrWait
	}
	k := Of(t.Node)
	s.done, k.sendings = true, remove(k.sendings, s)
	s.waiters.WakeAll()
	return nil, nil
}

// settleSignals keeps the call that is being served from returning before what has been sent for the process is in force.
func (p *Process) settleSignals() {
	k := p.table
	if p.groupState.Pending != 0 && p.groupStateUnderWay() {
		k.send(p.PID, p.Home, &effect{process: p})
	}
	if slices.ContainsFunc(k.sendings, func(s *sending) bool { return s.process == p.PID }) {
		k.node.NoteAftermath()
	}
}

// AwaitAftermath ends a call. It returns ErrWait or nil.
func AwaitAftermath(t *node.Task, round *node.Round) error {
	if round.Len() == 0 {
		for _, id := range t.Aftermath {
			round.Ask(t, id, new(awaitSendings))
		}
	}
	return round.Wait()
}

// awaitSendings waits for those that it finds, and not for later ones, which may never cease. It has a task of its own, and so
// is served after the watchers that the call has woken.
type awaitSendings struct {
	begun bool
	left  []*sending
}

func (r *awaitSendings) Serve(t *node.Task) (any, error) {
	if !r.begun {
		r.begun, r.left = true, slices.Clone(Of(t.Node).sendings)
	}
	for ; len(r.left) > 0; r.left = r.left[1:] {
		if s := r.left[0]; !s.done {
			return nil, s.waiters.Wait(t)
		}
	}
	return nil, nil
}
