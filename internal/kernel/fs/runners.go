package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// The search for the runners of a program of a job's base, which no exec can start meanwhile. A runner can still fork, move and
// end, and so leave a child on a kernel that has been asked already. So every kernel first begins to watch for runners. The search
// then follows those that were on their way, which makes sure that they have arrived, and at last each kernel tells what it saw.
//
// Invariant: if a runner is left at the end, some kernel has seen it or an ancestor of it.

func init() { codec.Register(watchRunners{}) }

// sightings has the programs that are being searched for, and whether a runner has been here since.
type sightings struct{ seen map[Ref]bool }

var sightingsPart = node.NewPart(func(*node.Node) *sightings { return &sightings{map[Ref]bool{}} })

// NoteRunner is told of each process that arrives with a program of a job.
func NoteRunner(n *node.Node, program Ref) {
	seen := sightingsPart.Of(n).seen
	if _, watched := seen[program]; watched {
		seen[program] = true
	}
}

type runnerSearch struct{ begin, follow, end node.Round }

// step returns ETXTBSY, ErrWait or nil. It is for the task that has the program's turn.
func (s *runnerSearch) step(t *node.Task, program Ref) error {
	everyone := t.Node.Everyone()
	if err := s.begin.AskAll(t, everyone, watchRunners{Program: program}); err != nil {
		return err
	}
	if err := searchAll(t, &s.follow, program, ping{}); err == node.ErrWait {
		return err
	}
	if err := s.end.AskAll(t, everyone, watchRunners{Program: program, End: true}); err != nil {
		return err
	}
	return firstError(&s.end)
}

type watchRunners struct {
	Program Ref
	End     bool
}

func (r watchRunners) Serve(t *node.Task) (any, error) {
	seen := sightingsPart.Of(t.Node).seen
	if !r.End {
		seen[r.Program] = Runs != nil && Runs(t.Node, r.Program)
		return nil, nil
	}
	defer delete(seen, r.Program)
	if seen[r.Program] {
		return nil, abi.ETXTBSY
	}
	return nil, nil
}
