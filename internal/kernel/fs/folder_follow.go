package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// Nothing is ever searched for. So a watch follows its file through the host's renames only by way of a descriptor, which the servers
// of the folders that have the file keep. That does not count as open on the chip, since it must not keep a removed file alive.

func init() { codec.Register((*follower)(nil)) }

// A follower tells a folder's server whether some files are watched.
type follower struct {
	Folder uint32
	Files  []node.Name

	question *question
}

// followWatched adds to a round what must follow a change of the watches of some files, at any kernel.
func followWatched(t *node.Task, round *node.Round, files []Ref) {
	g := gatewayPart.Of(t.Node)
	for _, f := range g.folders {
		r := &follower{Folder: f.number}
		for _, ref := range files {
			if name := ref.Inode; ref.Volume.Kind == Live && g.isToFollow(t.Node, f, name) != f.followed[name] {
				r.Files = append(r.Files, name)
			}
		}
		if r.Files != nil {
			round.Ask(t, t.Node.ID, r)
		}
	}
}

// followAgain begins a term.
func (f *folder) followAgain(n *node.Node) {
	if len(f.followed) > 0 {
		n.Spawn(&follower{Folder: f.number, Files: slices.SortedFunc(maps.Keys(f.followed), compareInodes)})
	}
}

func (g *gateway) isToFollow(n *node.Node, f *folder, name node.Name) bool {
	file := g.files.Look(name)
	return isWatched(n, name) && file != nil && (f.followed[name] || f.isInUse() && g.isIn(f, file))
}

func (r *follower) Serve(t *node.Task) (any, error) {
	n, g := t.Node, gatewayPart.Of(t.Node)
	f := g.folder(r.Folder)
	if f == nil {
		return nil, nil
	}
	if r.question == nil {
		var m foldermsg.Hold
		for _, name := range r.Files {
			if !g.isToFollow(n, f, name) {
				m.Unwatched = append(m.Unwatched, handleFor(name))
			} else if target, err := g.target(f, name); err != nil {
				return nil, g.changed.Wait(t)
			} else {
				m.Watched = append(m.Watched, target)
			}
		}
		for _, target := range m.Watched {
			f.followed[fileOf(target.Handle)] = true
		}
		for _, handle := range m.Unwatched {
			delete(f.followed, fileOf(handle))
			g.endAdrift(n, f, fileOf(handle))
		}
		r.question = g.ask(n, f, f.top, func(number uint64) any {
			m.Question = number
			return m
		})
		g.send(n, f)
	}
	if err := r.question.wait(t); err == node.ErrWait {
		return nil, err
	}
	return nil, nil
}

// traceWatchedBeneath finds a directory that has moved by way of what is watched in it, unless the server has a descriptor of that itself.
func (g *gateway) traceWatchedBeneath(n *node.Node, f *folder, dir node.Name) {
	if !g.isDirectory(dir) || f.followed[dir] {
		return
	}
	for _, name := range slices.SortedFunc(maps.Keys(f.followed), compareInodes) {
		if file := g.files.Look(name); file != nil && g.isBeneath(file.parent(), dir) {
			g.trace(n, f, name)
		}
	}
}

// takeAdrift takes in a change of a file that is watched, and has no name on the chip.
func (g *gateway) takeAdrift(t *node.Task, round *node.Round, f *folder, name node.Name, stat *foldermsg.Stat) error {
	switch file := g.files.Look(name); {
	case round.Len() > 0 || file == nil || file.released || !file.adrift || len(file.names) > 0:
	case stat.Links > 0:
		return g.takeNameless(t, round, f, name, stat)
	default:
		var tale narration
		tale.lose(file.entry(name), true)
		tellWatchers(t.Node, tale.events)
		g.files.Get(name).links = 0
		g.endAdrift(t.Node, f, name)
	}
	return round.Wait()
}

// endAdrift lets such a file go.
func (g *gateway) endAdrift(n *node.Node, f *folder, name node.Name) {
	if file := g.files.Look(name); file != nil && file.adrift {
		if g.files.Get(name).adrift = false; len(file.names) == 0 && !file.released {
			g.tellNameless(n, f, name, file.links)
		}
	}
}

// holdOnHost is for a chdir, which waits for the server as an open does. endHoldOnHost must follow each step.
func (p *Path) holdOnHost(t *node.Task, dir Ref) error {
	if dir.Volume.Kind != Live || !p.byName() || p.dir.Volume != dir.Volume || p.progress().holding.begun || dir == dir.Volume.root() {
		return nil
	}
	o := allocate(&p.progress().heldOpen)
	if !o.ask.Begun() {
		countOpen(t.Node, &dir, 1)
		tellOpen(t.Node, dir)
	}
	if err := o.ask.Do(t, dir.Volume.Anchor, &awaitHeld{File: dir}); err != abi.ENFILE { // which no chdir gives
		return err
	}
	return nil
}

func (p *Path) endHoldOnHost(n *node.Node, dir Ref, outcome error) {
	if outcome != node.ErrWait && p.more != nil && p.more.heldOpen != nil {
		countOpen(n, &dir, -1)
		p.more.heldOpen = nil
	}
}
