package fs

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A script opens what it has just written, and its log for each line. So the server is told of a close only after a while, and an open
// meanwhile need not wait for the host.
//
// Invariant: the last holder of a file that lingers has told the server that it is open, or is about to.

func init() { codec.Register((*lingerTimer)(nil)) }

const (
	mostLingering = 32
	// A file lingers for at least half of lingerSpan, and at most all of it.
	lingerSpan = node.Second
)

// A closedFile is one that lingers.
type closedFile struct {
	name  node.Name
	since int64
}

func (f *folder) isLingering(file node.Name) bool {
	return slices.ContainsFunc(f.closed, func(c closedFile) bool { return c.name == file })
}

func (g *gateway) mayLinger(f *folder, file *hostFile) bool {
	return !f.name.Sparse && f.mounts > 0 && f.isPresent() && file.isRegular() && g.isIn(f, file) && !file.mapped
}

// linger follows the last close of a file, and reports whether the server need not be told yet.
func (g *gateway) linger(n *node.Node, f *folder, name node.Name) bool {
	file, h := g.files.Look(name), f.holds[name]
	if file == nil || !g.mayLinger(f, file) || h == nil || h.done && (!h.mayLinger || h.refusal(name) != nil) || !n.Switches.Use(tuning.LateCloses) {
		return false
	}
	if f.closed = append(f.closed, closedFile{name, n.Now()}); len(f.closed) > mostLingering {
		oldest := f.closed[0].name
		f.endLingering(n, func(c closedFile) bool { return c.name == oldest })
	}
	if !f.hasLingerTimer {
		f.hasLingerTimer = true
		n.Spawn(&lingerTimer{f})
	}
	return true
}

// stopLingering takes a file off the list, and reports whether it was there.
func (f *folder) stopLingering(name node.Name) bool {
	before := len(f.closed)
	f.closed = slices.DeleteFunc(f.closed, func(c closedFile) bool { return c.name == name })
	return len(f.closed) < before
}

// reopen follows the first open of a file, and reports whether the server need not be told.
func (g *gateway) reopen(f *folder, name node.Name) bool {
	if !f.stopLingering(name) || g.files.Look(name).mapped {
		return false
	}
	if f.holds[name].done {
		g.files.Get(name).held = true
	}
	return true
}

// endLingering has the server told of the closes that are due, or with nil of all.
func (f *folder) endLingering(n *node.Node, isDue func(closedFile) bool) {
	var files []node.Name
	f.closed = slices.DeleteFunc(f.closed, func(c closedFile) bool {
		if isDue != nil && !isDue(c) {
			return false
		}
		files = append(files, c.name)
		return true
	})
	f.hold(n, files)
}

// endLingeringOf is for a file that has lost its last name.
func (g *gateway) endLingeringOf(n *node.Node, name node.Name) {
	for _, f := range g.folders {
		f.endLingering(n, func(c closedFile) bool { return c.name == name })
	}
}

// closeDoomed goes just before a change that takes a name from a file, so that the server does not look for its users.
func (g *gateway) closeDoomed(n *node.Node, f *folder, name node.Name) {
	if !f.stopLingering(name) {
		return
	}
	if h := f.holds[name]; h.done || h.question != nil { // or else that tells of the close
		delete(f.holds, name)
		g.files.Get(name).held = g.isHeldApartFrom(f, name)
		g.ask(n, f, f.top, func(number uint64) any {
			return foldermsg.Hold{Question: number, Closed: []foldermsg.Handle{handleFor(name)}}
		})
	}
}

type lingerTimer struct{ folder *folder }

func (r *lingerTimer) Serve(t *node.Task) (any, error) {
	n, f := t.Node, r.folder
	if len(f.closed) > 0 && n.Now() >= f.closed[0].since+lingerSpan {
		oldest := f.closed[0].name
		f.endLingering(n, func(c closedFile) bool { return n.Now() >= c.since+lingerSpan/2 })
		f.holds[oldest].hurry(n) // they have waited for company already
	}
	if f.hasLingerTimer = len(f.closed) > 0; !f.hasLingerTimer {
		return nil, nil
	}
	return nil, t.WakeAt(f.closed[0].since + lingerSpan)
}
