package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// What each kernel does in the search (pursue.go) for the runners of a program of a job's base, which no exec can start meanwhile.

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
