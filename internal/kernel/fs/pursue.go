package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() { codec.Register((*follow)(nil)) }

// Package proc sets these.
var (
	// Runs reports whether a process on this kernel was started from a file, or is loading it.
	Runs func(n *node.Node, program Ref) bool
	// Pursue adds a request to a round for each process that has left this kernel running a program, which is answered
	// once that has arrived or ended. The zero Ref stands for those that left with a shared mapping.
	Pursue func(t *node.Task, round *node.Round, program Ref)
)

// A search looks for a process that runs or maps a file. Such a one can fork, move and end meanwhile, and so leave a
// child on a kernel that has been asked already. So every kernel first begins to watch. The search then follows the
// processes that were on their way, which makes sure that they have arrived, and at last each kernel tells what it saw.
//
// Invariant: if such a process is left at the end, some kernel has seen it or an ancestor of it.
type search struct{ begin, follow, end node.Round }

// step returns ErrWait, and then the first error that end is answered with. The program is as for Pursue.
func (s *search) step(t *node.Task, program Ref, begin, end node.Request) error {
	everyone := t.Node.Everyone()
	if err := s.begin.AskAll(t, everyone, begin); err != nil {
		return err
	}
	for id := s.follow.Len(); id < t.Node.Kernels(); id++ {
		s.follow.Ask(t, node.ID(id), &follow{Program: program})
	}
	if err := s.follow.Wait(); err != nil {
		return err
	}
	if err := s.end.AskAll(t, everyone, end); err != nil {
		return err
	}
	return firstError(&s.end)
}

// follow is answered once the processes that have left a kernel have arrived.
type follow struct {
	Program Ref // as for Pursue

	round node.Round
}

func (r *follow) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 && Pursue != nil {
		Pursue(t, &r.round, r.Program)
		if r.Program == (Ref{}) {
			vm.Of(t.Node).FollowMappings(t, &r.round)
		}
	}
	return nil, r.round.Wait()
}

func firstError(round *node.Round) error {
	err := round.Wait()
	for i := 0; err == nil && i < round.Len(); i++ {
		_, err = round.Answer(i)
	}
	return err
}
