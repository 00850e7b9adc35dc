package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// fanOut is "flat", or for an experiment "everyone" or "tree": set it with the linker's -X.
// The tree is good only for timing, since its recalls can overtake a grant.
var fanOut = "flat"

const branches = 8

func init() { codec.Register((*relay)(nil)) }

func spread(t *node.Task, round *node.Round, holders node.Set, victims []*Description) {
	var caps []Cap
	for _, d := range victims {
		caps = append(caps, d.Cap)
	}
	if fanOut == "tree" {
		branch(t, round, holders, caps)
		return
	}
	for id := range node.ID(t.Node.Kernels()) {
		round.Ask(t, id, recall{caps})
	}
}

func branch(t *node.Task, round *node.Round, holders node.Set, caps []Cap) {
	for group := range slices.Chunk(holders, max(1, (len(holders)+branches-1)/branches)) {
		round.Ask(t, group[0], &relay{recall: recall{caps}, below: group[1:]})
	}
}

type relay struct {
	recall recall
	below  node.Set
	round  node.Round
}

func (r *relay) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		branch(t, &r.round, r.below, r.recall.caps)
	}
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	return r.recall.Serve(t)
}
