package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// What a directory's inode and its shards say to each other.

func init() {
	codec.Register((*reportChange)(nil), (*pollShard)(nil), polled{},
		(*removeDirectory)(nil), (*sealShard)(nil), unsealShard{}, (*removeShard)(nil))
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
	return nil, nil
}

// directoryState is what the inode of a directory has that others lack.
type directoryState struct {
	// changing are the shards that have changes of which the attributes know nothing.
	changing node.Set
	// stamped is when Mtime was last set. What a shard did before then does not count.
	stamped int64
	// subdirs is the sum of what the shards have told. It may be below zero until all have, for a directory that was
	// counted at one shard may be removed at another. Links must not follow it there: none means removed.
	subdirs int32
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
		sh.subdirs, sh.reported = 0, sh.reported && answer.Busy
	}
	return answer
}

// polled takes effect on arrival, so that it cannot undo a report that was sent after it.
type polled struct {
	Dir     node.Name
	Shard   node.ID
	Changed int64
	Subdirs int32
	Busy    bool // a change may be under way, and will not be reported again
}

func (p polled) Install(n *node.Node) {
	in := part.Of(n).inodes.Get(p.Dir)
	if in == nil || in.Links == 0 {
		return
	}
	if p.Changed > in.directory.stamped {
		in.Mtime, in.directory.stamped = p.Changed, p.Changed
	}
	in.Ctime = max(in.Ctime, p.Changed)
	in.directory.subdirs += p.Subdirs
	in.Links = 2 + uint32(max(in.directory.subdirs, 0))
	if !p.Busy {
		in.directory.changing.Remove(p.Shard)
	}
}

// removeDirectory does away with a directory if it is empty. It is served at the directory's home, for
// a task that holds the directory's name, and so it never waits for a name.
type removeDirectory struct {
	Dir Ref

	loans         reclaim
	homes         node.Set
	seal, verdict node.Round
	unlink        node.Ask
}

func (r *removeDirectory) Serve(t *node.Task) (any, error) {
	n := t.Node
	if r.homes == nil {
		sh, err := part.Of(n).shard(n, r.Dir)
		if err != nil {
			return nil, err
		}
		if sh.phase == moving {
			return nil, sh.waits.Wait(t)
		}
		if err := r.loans.step(t, sh); err != nil {
			return nil, err
		}
		if err := sh.seal(); err != nil {
			return nil, err
		}
		r.homes = shardHomes(n, r.Dir, sh.spread)
	}
	if err := r.seal.AskAll(t, r.homes, &sealShard{Dir: r.Dir}); err != nil {
		return nil, err
	}
	if refusal := r.refusal(); refusal != nil {
		if err := r.verdict.AskAll(t, r.homes, unsealShard{r.Dir}); err != nil {
			return nil, err
		}
		return nil, refusal
	}
	for i := r.verdict.Len(); i < len(r.homes); i++ {
		r.verdict.Ask(t, r.homes[i], &removeShard{Dir: r.Dir})
	}
	if r.unlink.Do(t, n.ID, &update{File: r.Dir, Edit: dropAllLinks{}}) == node.ErrWait {
		return nil, node.ErrWait
	}
	return nil, r.verdict.Wait()
}

func (r *removeDirectory) refusal() (refusal error) {
	for i := range r.seal.Len() {
		if _, err := r.seal.Answer(i); err != nil && refusal != abi.ENOTEMPTY {
			refusal = err
		}
	}
	return refusal
}

// seal keeps an empty shard so. If all its names are in doubt, it is too early to say.
func (sh *shard) seal() error {
	switch {
	case sh.present > len(sh.inDoubt()):
		return abi.ENOTEMPTY
	case sh.present > 0:
		return errBusy
	}
	sh.enter(sealed)
	return nil
}

type sealShard struct {
	Dir Ref

	loans reclaim
}

func (r *sealShard) Serve(t *node.Task) (any, error) {
	sh, err := part.Of(t.Node).shard(t.Node, r.Dir)
	if err == nil {
		err = r.loans.step(t, sh)
	}
	if err != nil {
		return nil, err
	}
	return nil, sh.seal()
}

type unsealShard struct{ Dir Ref }

func (r unsealShard) Serve(t *node.Task) (any, error) {
	if sh, err := part.Of(t.Node).shard(t.Node, r.Dir); err == nil {
		sh.enter(inUse)
	}
	return nil, nil
}

// removeShard ends a shard, and recalls what it granted. Only at the end of a job are there names left
// in it, and those go too.
type removeShard struct {
	Dir Ref

	holders node.Set
	recall  node.Round
}

func (r *removeShard) Serve(t *node.Task) (any, error) {
	r.end(t.Node)
	return nil, r.recall.AskAll(t, r.holders, recallDirectory{r.Dir.Inode})
}

func (r *removeShard) end(n *node.Node) {
	s := part.Of(n)
	if sh := s.shards.Get(r.Dir.Inode); sh != nil && sh.phase != removed {
		sh.end(n)
		r.holders = slices.Clone(sh.readers)
		for sl := range sh.differences {
			if sl.entry.exists() && sl.name != ".." {
				discard(n, r.Dir.Volume.node(sl.entry))
			}
		}
	}
	if s.job(n, r.Dir.Volume) == nil || !r.Dir.inBase() {
		s.shards.Delete(r.Dir.Inode) // else it stays, lest it appear again as it is in the base
	}
}
