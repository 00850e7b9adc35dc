package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A build's driver looks at each object, reads its list of headers and removes that, one after another. Those files are homed where
// their compilers ran. So a gateway learns what its own processes do with each class of names, and asks for that much of a new file when
// it hears of its close, while the compiler has yet to exit. What it gets is an ordinary grant.

func init() { codec.Register((*pickup)(nil), askPickup{}) }

// pickupsAhead is for how many new files a use counts.
const pickupsAhead = 32

// A demand says how many more files of a class are expected to be looked at, read and removed at the gateway.
type demand struct{ looks, reads, removals uint8 }

// demandFor returns nil unless a regular file is homed elsewhere, and has a name in a folder of this gateway's.
func demandFor(n *node.Node, r *Ref) *demand {
	if r.Volume.Kind != Live || r.Volume.Anchor != n.ID || r.Inode.Home == n.ID {
		return nil
	}
	g := gatewayPart.Of(n)
	f, file := g.folder(r.Volume.Number), g.files.Look(r.Inode)
	if f == nil || file == nil || len(file.names) == 0 || !n.Switches.On(tuning.Pickups) {
		return nil
	}
	return &f.demands[classOf(file.names[0].Name)]
}

// noteDemand precedes a call's use of a file's attributes, in any volume.
func noteDemand(n *node.Node, r *Ref, w want) {
	if d := demandFor(n, r); d != nil && w == wantContent {
		d.reads = pickupsAhead
	} else if d != nil && w == wantTimes {
		d.looks = pickupsAhead
	}
}

// isRemovedAtGateway reports whether a grant of a new file's name would most likely have to be recalled for that.
func isRemovedAtGateway(n *node.Node, at *place) bool {
	f := gatewayPart.Of(n).folder(at.Dir.Volume.Number)
	return at.Dir.Volume.Kind == Live && f != nil && f.demands[classOf(at.Name)].removals > 0
}

// pickUp follows the last close of a file. Only the first counts, since a log that is written again and again would be recalled each time.
func (g *gateway) pickUp(n *node.Node, f *folder, name node.Name) {
	r := Ref{f.volume(), name}
	d := demandFor(n, &r)
	if d == nil || g.files.Look(name).wasClosed {
		return
	}
	if g.files.Get(name).wasClosed = true; *d == (demand{}) {
		return
	}
	request := askPickup{r, wantAttributes}
	if d.reads > 0 {
		request.Want = wantContent
	}
	d.looks, d.reads, d.removals = max(d.looks, 1)-1, max(d.reads, 1)-1, max(d.removals, 1)-1
	n.Switches.Count(tuning.Pickups)
	part.Of(n).startPickup(n, request)
}

func (s *state) startPickup(n *node.Node, request askPickup) {
	s.pickups++
	s.asking++
	n.Spawn(&pickup{request: request})
}

// A pickup counts as asking, so that no edit from here says meanwhile that the grant has been dropped.
type pickup struct {
	request askPickup
	ask     node.Ask
}

func (r *pickup) Serve(t *node.Task) (any, error) {
	if err := r.ask.Do(t, r.request.File.Inode.Home, r.request); err == node.ErrWait {
		return nil, err
	}
	s := part.Of(t.Node)
	s.pickups--
	s.asking--
	return nil, nil
}

// askPickup is answered at once, with a grant or with nothing.
type askPickup struct {
	File Ref
	Want want
}

func (r askPickup) Serve(t *node.Task) (any, error) {
	if in := part.Of(t.Node).grantable(t.Node, r.File); in != nil {
		return in.grant(t, r.File, r.Want), nil
	}
	return nil, nil
}
