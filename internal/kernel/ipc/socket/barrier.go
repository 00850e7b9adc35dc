package socket

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*barrier)(nil)) }

// A barrier keeps one direction of a job's packets in order with its live folders, as the gates of package job do for its streams.
// Bytes leave when the host has the job's earlier changes, and arrive when the chip has the host's.
type barrier struct {
	router *router
	// The first checking of held go on once the present round, about folders, is over.
	held     []transit
	checking int
	folders  []fs.Volume
	round    node.Round
}

// admit passes a packet on, at once or behind a barrier. It takes and returns that of the packet's direction, or nil.
func (r *router) admit(n *node.Node, b *barrier, tr transit) *barrier {
	kind := tr.packet.Kind
	if kind == netmsg.Credit || b == nil && (len(r.folders) == 0 || kind == netmsg.Opened) {
		r.pass(n, tr)
		return b
	}
	if b == nil {
		b = &barrier{router: r}
		n.Spawn(b)
	}
	b.held = append(b.held, tr)
	return b
}

func (b *barrier) Serve(t *node.Task) (any, error) {
	r := b.router
	for ; len(b.held) > 0; b.checking, b.round = 0, (node.Round{}) {
		if b.checking == 0 {
			b.checking, b.folders = len(b.held), slices.Clone(r.folders)
		}
		if err := b.await(t); err != nil {
			return nil, err
		}
		for _, tr := range b.held[:b.checking] {
			r.pass(t.Node, tr)
		}
		b.held = slices.Delete(b.held, 0, b.checking)
	}
	if r.in == b {
		r.in = nil
	} else {
		r.out = nil
	}
	return nil, nil
}

func (b *barrier) await(t *node.Task) error {
	if b.router.in == b {
		return fs.CheckFolders(t, &b.round, b.folders)
	}
	_, err := fs.SyncFolders(t, &b.round, b.folders, fs.Visible)
	return err
}
