package fs

import (
	"cmp"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// How a directory's inode learns its time and its link count from its shards.

func init() {
	codec.Register((*reportChange)(nil), (*pollShard)(nil), polled{})
}

// reportChange tells a directory's inode that a shard is about to change. The shard then changes as it
// likes, until somebody wants the attributes and the inode polls it. So the home of a spread directory
// hears nothing of its traffic, and yet its time and link count are exact.
type reportChange struct{ Dir Ref }

func (r *reportChange) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	in, err := s.inode(t.Node, r.Dir)
	if err != nil {
		return nil, err
	}
	if err := in.line.Change(t, recallAttributes{r.Dir.Inode}); err != nil {
		return nil, err
	}
	in.directory.changing.Add(t.From)
	s.noteTouched(t.Node, r.Dir)
	s.endTurn(t, r.Dir.Inode, in)
	return tellGroup{r.Dir.Inode, in.groupForChildren()}, nil
}

// directoryState is what the inode of a directory has that others lack.
type directoryState struct {
	// changing are the shards that have changes of which the attributes know nothing.
	changing node.Set
	// stamped is when Mtime was last set, by Now. What a shard did before then does not count.
	stamped int64
	// subdirs is the sum of what the shards have told. It may be below zero until all have, for a directory that was
	// counted at one shard may be removed at another. Links must not follow it there: none means removed.
	subdirs int32
	// lastParent is its "..", once it has been removed (removed.go).
	lastParent Entry
	parentHold caps.Ticket
}

// collect brings the attributes up to date with every change that has returned.
func (in *inode) collect(t *node.Task, dir Ref, round *node.Round) error {
	changing := in.directory.changing
	poll := &pollShard{Dir: dir.Inode}
	if round.Len() == 0 && len(changing) == 1 && changing[0] == t.Node.ID && !part.Of(t.Node).hasLent(dir.Inode) {
		poll.poll(t.Node).Install(t.Node)
		return nil
	}
	return round.AskAll(t, changing, poll)
}

// hasLostShard reports whether collect waits for a kernel that is blocked. It has t woken when the result may differ.
func (in *inode) hasLostShard(t *node.Task, lull *node.Lull) bool {
	waited := lull.Length(t)
	return waited >= node.LongPatience ||
		waited > 0 && slices.ContainsFunc(in.directory.changing, func(id node.ID) bool { return t.Silence(id) >= node.LongPatience })
}

type pollShard struct {
	Dir node.Name

	loans reclaim
}

func (r *pollShard) Serve(t *node.Task) (any, error) {
	if err := r.loans.step(t, part.Of(t.Node).shards.Get(r.Dir)); err != nil {
		return nil, err
	}
	return r.poll(t.Node), nil
}

func (r *pollShard) poll(n *node.Node) polled {
	answer := polled{Dir: r.Dir, Shard: n.ID}
	if sh := part.Of(n).shards.Get(r.Dir); sh != nil {
		answer.Changed, answer.Subdirs, answer.Busy = sh.changed, sh.subdirs, len(sh.claimed) > 0
		answer.OnHost = sh.changedOnHost
		sh.subdirs, sh.reported = 0, sh.reported && answer.Busy
	}
	return answer
}

// polled takes effect on arrival, so that it cannot undo a report that was sent after it.
type polled struct {
	Dir     node.Name
	Shard   node.ID
	Changed node.Stamp
	OnHost  int64
	Subdirs int32
	Busy    bool // a change may be under way, and will not be reported again
}

func (p polled) Install(n *node.Node) {
	in := part.Of(n).inodes.Get(p.Dir)
	if in == nil || in.Links == 0 {
		return
	}
	date := cmp.Or(p.OnHost, p.Changed.Date)
	if p.Changed.At > in.directory.stamped {
		if in.Mtime, in.directory.stamped = date, p.Changed.At; n.IsAhead(in.Ctime) {
			in.Ctime = date
		}
	}
	if !n.IsAhead(date) || p.Changed.At == in.directory.stamped {
		in.Ctime = max(in.Ctime, date)
	}
	if in.directory.subdirs += p.Subdirs; in.Links > 1 { // some of the hosts' file systems do not count
		in.Links = 2 + uint32(max(in.directory.subdirs, 0))
	}
	if !p.Busy {
		in.directory.changing.Remove(p.Shard)
	}
}
