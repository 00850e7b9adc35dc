package fs

import (
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Every compiler and df look at /tmp, so a stat of a top cannot wait for a blocked shard. The top's home must therefore know its
// attributes beforehand: a call that has changed a name there has the shard publish them before it returns, unless it was announced (announce.go).
//
// Invariant: the home has counted the subdirectories of every call that has returned. It has the time of each such call too, or
// of one that returned at most clockTick earlier, which is how Linux's coarse clock dates changes.

func init() { codec.Register((*publish)(nil), (*publisher)(nil)) }

// clockTick is Linux's longest.
const clockTick = 10 * node.Millisecond

// publish goes to a shard, and from there to the directory's home, on the channel of the shard's polls.
type publish struct {
	Dir Ref
	// Lent is the time of the change, if it was made under a loan that has not gone back.
	Lent node.Stamp
	News *polled
}

func (r *publish) Serve(t *node.Task) (any, error) {
	n := t.Node
	if r.News == nil {
		sh, _ := part.Of(n).shard(n, r.Dir) // a top is never removed
		r.News = &polled{Dir: r.Dir.Inode, Shard: n.ID, Changed: sh.changed.Later(r.Lent), Subdirs: sh.subdirs, Busy: true}
		sh.subdirs = 0
	}
	if home := r.Dir.Inode.Home; home != n.ID {
		return nil, t.Forward(home)
	}
	r.News.Install(n) // if any of it is new the shard is changing, so there is no grant to recall
	return nil, nil
}

func askToPublish(t *node.Task, ask *node.Ask, at Location) error {
	n, s := t.Node, part.Of(t.Node)
	r := &publish{Dir: at.Dir}
	if b := s.loanOf(n, at.Dir, at.Name); b != nil {
		r.Lent = b.Changed
	}
	return ask.Do(t, s.route(n, at.Dir, at.Name), r)
}

// A publisher spares a kernel's calls the wait until restEnds, and then publishes the last of their changes to one top.
type publisher struct {
	restEnds int64
	owed     Location
	running  bool
	ask      node.Ask
}

type publishers [len(tops)]*publisher

var publishersPart = node.NewPart(func(*node.Node) *publishers { return new(publishers) })

func (p *publisher) Serve(t *node.Task) (any, error) {
	for {
		if p.ask.Begun() && p.ask.Do(t, t.Node.ID, nil) == node.ErrWait {
			return nil, node.ErrWait
		}
		if p.ask, p.running = (node.Ask{}), p.owed.Name != ""; !p.running {
			return nil, nil
		}
		if t.Node.Now() < p.restEnds {
			return nil, t.WakeAt(p.restEnds)
		}
		_ = askToPublish(t, &p.ask, p.owed)
		p.owed = Location{}
	}
}

// notePublishable is for a call that has changed the path's last name.
func (p *Path) notePublishable(n *node.Node, ofDirectory bool) {
	if !p.dir.isTop() || p.more != nil && p.more.homeKnows {
		return
	}
	later := allocate(&publishersPart.Of(n)[p.dir.node()])
	if ofDirectory || n.Now() >= later.restEnds {
		p.progress().publication = new(node.Ask)
	} else if later.owed = (Location{p.dir, strings.Clone(p.name)}); !later.running {
		later.running = true
		n.Spawn(later)
	}
}

// isPublishing reports that the call has nothing left to do but publish.
func (p *Path) isPublishing() bool { return p.more != nil && p.more.publication != nil }

// publish returns nil when the call may return, or else ErrWait.
func (p *Path) publish(t *node.Task) error {
	if !p.isPublishing() {
		return nil
	}
	err := askToPublish(t, p.more.publication, Location{p.dir, p.name})
	if err == nil {
		publishersPart.Of(t.Node)[p.dir.node()].restEnds = t.Node.Now() + clockTick
	}
	return err
}
