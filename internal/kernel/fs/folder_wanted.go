package fs

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

func init() { codec.Register((*tellIfWanted)(nil)) }

// tellIfWanted answers an AskIfWanted. An anchor's answer comes behind the unmount of each job that it has forgotten.
type tellIfWanted struct {
	peer machine.Peer

	begun bool
	round node.Round
}

func (r *tellIfWanted) Serve(t *node.Task) (any, error) {
	name, serves := serversPart.Of(t.Node).folders[r.peer]
	f := gatewayPart.Of(t.Node).find(name)
	if !r.begun && f != nil {
		for _, anchor := range slices.Compact(slices.Sorted(maps.Values(f.anchors))) {
			r.round.Ask(t, anchor, ping{})
		}
	}
	r.begun = true
	if err := r.round.Wait(); err != nil {
		return nil, err
	}
	if serves && f != nil && (f.mounts > 0 || f.hasStragglers()) {
		t.Node.TellClient(r.peer, foldermsg.Wanted{})
	}
	return nil, nil
}
