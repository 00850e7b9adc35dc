package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*search)(nil)) }

// Package proc sets these.
var (
	// Runs reports whether a process on this kernel was started from a file, or is loading it.
	Runs func(n *node.Node, program Ref) bool
	// Pursue adds a question to a round for each process that has left this kernel running a program, to be served
	// wherever it is now. The zero Ref stands for those that left with a shared mapping.
	Pursue func(t *node.Task, round *node.Round, program Ref, question node.Request)
)

// A search puts a question to a kernel and to the processes that have left it, and fails as the first of them does.
type search struct {
	Program Ref // as for Pursue
	// Question never waits, and has no state.
	Question node.Request

	round node.Round
}

func (r *search) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		if _, err := r.Question.Serve(t); err != nil || Pursue == nil {
			return nil, err
		}
		Pursue(t, &r.round, r.Program, r.Question)
	}
	return nil, firstError(&r.round)
}

// searchAll is a search of every kernel.
func searchAll(t *node.Task, round *node.Round, program Ref, question node.Request) error {
	for id := round.Len(); id < t.Node.Kernels(); id++ {
		round.Ask(t, node.ID(id), &search{Program: program, Question: question})
	}
	return firstError(round)
}

func firstError(round *node.Round) error {
	err := round.Wait()
	for i := 0; err == nil && i < round.Len(); i++ {
		_, err = round.Answer(i)
	}
	return err
}
