package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A job's mount may be in a directory that all jobs share, such as /tmp. To the others it is a chain of empty directories, and
// if one of them removed or renamed that, the job would go on to write beside its mount. So those names are staked while it runs.
//
// Invariant: a name is staked at both kernels that can be its home, before it is looked up. A change asks for stakes last,
// when the name is claimed and its grants are back. So either the change is refused, or the lookup sees what came of it.

func init() { codec.Register(countStake{}) }

// A stake is a name that no other job may remove or rename.
type stake struct {
	Dir  Ref
	Name string
}

func (p stake) homes(n *node.Node) (homes node.Set) {
	homes.Add(p.Dir.Inode.Home)
	homes.Add(shardHome(n, p.Dir, shardIndex(n, p.Name)))
	return homes
}

// stake returns nil once the last name of a path is staked for the table's job, if it is in the shared volume.
func (m *Mounts) stake(t *node.Task, round *node.Round, at *Path) error {
	if err := at.parent(t); err != nil || at.dir.Volume.Kind != Shared || at.namesNoEntry() {
		return err
	}
	if p := (stake{at.dir, at.name}); !slices.Contains(m.stakes, p) {
		if err := round.AskAll(t, p.homes(t.Node), countStake{p, 1}); err != nil {
			return err
		}
		m.stakes, *round = append(m.stakes, p), node.Round{}
	}
	return nil
}

// A way goes along the path to a mount point, to stake also the names that its symbolic links lead through.
type way struct {
	done, rest string
	links      int
	path       *Path
	round      node.Round
	top        node.Name // the last of the tops that it has gone through
}

// stake returns ErrWait or nil. Whatever is wrong with the path is left to the lookup that follows.
func (w *way) stake(t *node.Task, ctx Context) error {
	for w.rest != "" && w.links <= maxSymlinks {
		name, rest, _ := strings.Cut(trimSlashes(w.rest), "/")
		if w.path == nil {
			w.path = new(NewPath(Caller{Context: ctx}, abi.AT_FDCWD, w.done+"/"+name, abi.AT_SYMLINK_NOFOLLOW))
		}
		target, err := "", ctx.Mounts.stake(t, &w.round, w.path)
		if err == nil {
			target, err = w.path.Readlink(t)
		}
		if err == node.ErrWait {
			return err
		}
		if w.path.dir.isTop() {
			w.top = w.path.dir.Inode
		}
		if w.path = nil; err != nil {
			w.done, w.rest = w.done+"/"+name, rest
			continue
		}
		if w.rest, w.links = target+"/"+rest, w.links+1; strings.HasPrefix(target, "/") {
			w.done = ""
		}
	}
	return nil
}

func (m *Mounts) hasStaked(dir Ref, name string) bool {
	return m != nil && slices.Contains(m.stakes, stake{dir, name})
}

// Unstake lets other jobs have the directories above a job's mounts. It is called once, when the job has ended.
func Unstake(n *node.Node, ctx Context) {
	if ctx.Mounts == nil {
		return
	}
	for _, p := range ctx.Mounts.stakes {
		for _, home := range p.homes(n) {
			n.Post(home, countStake{p, -1})
		}
	}
}

type countStake struct {
	Stake stake
	More  int
}

func (r countStake) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	if s.stakes[r.Stake] += r.More; s.stakes[r.Stake] == 0 {
		delete(s.stakes, r.Stake)
	}
	return nil, nil
}

// mayUnhook refuses to take a name away that is staked, unless only the caller's own job has staked it.
func mayUnhook(n *node.Node, at place, own bool) error {
	if stakes := part.Of(n).stakes[stake{at.Dir, at.Name}]; stakes > 1 || stakes == 1 && !own {
		return abi.EBUSY
	}
	return nil
}
