package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A directory is removed in two rounds: every shard is sealed if it is empty, and then all are removed or unsealed.

func init() {
	codec.Register((*removeDirectory)(nil), (*sealShard)(nil), unsealShard{}, (*removeShard)(nil))
}

// removeDirectory does away with a directory if it is empty. It is served at the directory's home, for
// a task that holds the directory's name, and so it never waits for a name.
type removeDirectory struct {
	Dir Ref
	At  place
	// Host, in a live folder, is the change that removes it there.
	Host *nameChange

	names         listWait
	loans         reclaim
	homes         node.Set
	seal, verdict node.Round
	unlink        node.Ask
	parent        Holding
	opens         node.Round
}

func (r *removeDirectory) Serve(t *node.Task) (any, error) {
	n := t.Node
	if r.homes == nil {
		if err := r.names.step(t, r.Dir, true); err != nil && err != abi.EACCES { // the host can tell of one that cannot be read
			return nil, err
		}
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
	refusal := r.refusal()
	if refusal == nil {
		refusal = r.Host.step(t)
	}
	if refusal == node.ErrWait {
		return nil, refusal
	} else if refusal != nil {
		if err := r.verdict.AskAll(t, r.homes, unsealShard{r.Dir}); err != nil {
			return nil, err
		}
		return nil, refusal
	}
	s := part.Of(n)
	if r.verdict.Len() == 0 {
		parent := Entry{Inode: r.At.Dir.Inode, Type: abi.S_IFDIR, Target: r.At.Name}
		if in, err := s.inode(n, r.Dir); err == nil {
			in.directory.lastParent = parent
		}
		noteRemoved(n, r.Dir.Inode, parent)
	}
	for i := r.verdict.Len(); i < len(r.homes); i++ {
		r.verdict.Ask(t, r.homes[i], &removeShard{Dir: r.Dir})
	}
	if r.unlink.Do(t, n.ID, &update{File: r.Dir, Edit: dropAllLinks{}}) == node.ErrWait || r.verdict.Wait() != nil {
		return nil, node.ErrWait
	}
	return nil, r.holdParent(t)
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
	case sh.present > 0, sh.dir.Volume.Kind == Live && len(sh.claimed) > 0: // the host may be making a name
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
