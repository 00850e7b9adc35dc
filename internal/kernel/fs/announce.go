package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// Each compiler looks at /tmp, makes a file there, and removes it. Every such change would take a report, a publication and a poll.
// So a shard of a top that seldom changes announces the one change instead, and the home dates it.
//
// Invariant: a change is announced only when it can no longer fail, and nobody can see the name until it is made. So it takes place
// when the home dates it. spec/tops is the model.

func init() { codec.Register((*announceChange)(nil)) }

// mostAnnounced is how many changes a shard announces in a hotPeriod. Beyond that it reports, and may lend its names.
const mostAnnounced = 4

type announceChange struct {
	Dir Ref
	// A New file is not named unless it has the Group that the directory gives.
	New   bool
	Group inheritedGroup
}

func (r *announceChange) Serve(t *node.Task) (any, error) {
	n, s := t.Node, part.Of(t.Node)
	in, err := s.inode(n, r.Dir)
	if err != nil {
		return nil, err
	}
	if err := in.line.Change(t, recallAttributes{r.Dir.Inode}); err != nil {
		return nil, err
	}
	if !r.New || r.Group == in.groupForChildren() {
		polled{Dir: r.Dir.Inode, Changed: n.StampChange(), Busy: true}.Install(n)
	}
	s.endTurn(t, r.Dir.Inode, in)
	return tellGroup{r.Dir.Inode, in.groupForChildren()}, nil
}

// mayAnnounce is for a change of a regular file's name. Once it has been true, it stays so.
func (c *claim) mayAnnounce(n *node.Node) bool {
	sh := c.shard
	if c.class == nil {
		c.announces = sh.dir.isTop() && !sh.reported && (sh.heat.changes < mostAnnounced || n.Now()-sh.heat.since > hotPeriod) &&
			n.Switches.Use(tuning.Announcements)
	}
	return c.announces
}

// announce follows prepare, and does nothing unless mayAnnounce was true.
func (c *claim) announce(t *node.Task, isNew bool, group inheritedGroup) error {
	if !c.announces {
		return nil
	}
	return c.report.Do(t, c.shard.dir.Inode.Home, &announceChange{c.shard.dir, isNew, group})
}
