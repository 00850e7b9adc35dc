package fs

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Whatever leaves the chip waits until all its logs are synced. So what no call waits for is sent to a folder's server a little later,
// together with all that has come by then, or else ahead of the next message that a call does wait for. See journal/round-trips-to-folders.md.

func init() { codec.Register((*sendTimer)(nil)) }

const (
	sendDelay = usualDelay / 2
	// mostDelayed bounds the bytes of the changes that wait so.
	mostDelayed = 256 << 10
)

// sendSoon is send for a change of some size, or a question, that no call waits for. One that comes to wait must call send.
func (g *gateway) sendSoon(n *node.Node, f *folder, size int) {
	if f.delayed += size; f.delayed >= mostDelayed || !f.reachable() || g.overlapsAnother(f) {
		g.send(n, f)
	} else if f.sendTimer == nil {
		f.sendTimer = &sendTimer{f, n.Now() + sendDelay}
		n.Spawn(f.sendTimer)
	}
}

func (g *gateway) overlapsAnother(f *folder) bool {
	return slices.ContainsFunc(g.folders, func(other *folder) bool {
		return other != f && other.mounts > 0 && (g.isBeneath(f.top, other.top) || g.isBeneath(other.top, f.top))
	})
}

type sendTimer struct {
	folder *folder
	at     int64
}

func (r *sendTimer) Serve(t *node.Task) (any, error) {
	if r.folder.sendTimer != r { // all has been sent since
		return nil, nil
	} else if t.Node.Now() < r.at {
		return nil, t.WakeAt(r.at)
	}
	gatewayPart.Of(t.Node).send(t.Node, r.folder)
	return nil, nil
}
