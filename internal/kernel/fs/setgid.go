package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// A file that is made in a set-group-id directory has that directory's group, and a directory has the bit too.
//
// Its maker does not read the directory's attributes, which would poll every shard. It guesses that there is no such
// bit, and the shard that is asked for the name refuses a wrong guess. So only those who use the bit pay for it.
//
// Invariant: a shard that has reported a change knows the directory's group. The answer to its report tells it, and
// a chmod or chown tells all that have reported before it returns.

func init() { codec.Register(tellGroup{}, (*changeGroup)(nil), askGroup{}, inheritedGroup{}) }

// An inheritedGroup is zero for a directory that passes none on.
type inheritedGroup struct {
	Set bool
	GID uint32
}

func (in *inode) groupForChildren() inheritedGroup {
	if in.directory == nil || in.Mode&abi.S_ISGID == 0 {
		return inheritedGroup{}
	}
	return inheritedGroup{true, in.GID}
}

// inherit is for a file that has no name yet. asked is the mode that its maker gave, before the umask.
func (in *inode) inherit(group inheritedGroup, asked uint32, by *cred.Credentials) {
	if in.GID = by.Owner().GID; group.Set {
		in.GID = group.GID
	}
	if in.directory == nil {
		if asked&0o010 != 0 && !by.MaySetGroupBit(in.GID) {
			in.Mode &^= abi.S_ISGID
		}
		return
	}
	if in.Mode &^= abi.S_ISGID; group.Set {
		in.Mode |= abi.S_ISGID
	}
}

// tellGroup goes from a directory's inode to a shard.
type tellGroup struct {
	Dir   node.Name
	Group inheritedGroup
}

func (r tellGroup) Install(n *node.Node) {
	if sh := part.Of(n).shards.Get(r.Dir); sh != nil {
		sh.group = r.Group
	}
}

// changeGroup brings a tellGroup after a chmod or a chown. Those who have borrowed a prefix go by the old group, and must give it back.
type changeGroup struct {
	Tell tellGroup

	loans reclaim
}

func (r *changeGroup) Serve(t *node.Task) (any, error) {
	if !failpoint.On(failpoint.KeepPrefixThroughChmod) {
		if err := r.loans.step(t, part.Of(t.Node).shards.Get(r.Tell.Dir)); err != nil {
			return nil, err
		}
	}
	r.Tell.Install(t.Node)
	return nil, nil
}

// askGroup is for a file that gets no name, and so meets no shard. It answers with an inheritedGroup.
type askGroup struct{ Dir Ref }

func (r askGroup) Serve(t *node.Task) (any, error) {
	if in, err := part.Of(t.Node).inode(t.Node, r.Dir); err == nil {
		return in.groupForChildren(), nil
	}
	return inheritedGroup{}, nil
}

// nameNewFile asks for the name of the file that has just been made, or returns what is there.
func (p *Path) nameNewFile(t *node.Task, e Entry, file *NewFile) (Entry, error) {
	s := part.Of(t.Node)
	if b := s.prefixFor(t.Node, p.dir, p.name, e); b != nil && !p.ask.Begun() {
		if b.Prefix.Group != p.group {
			s.inodes.Get(e.Inode).inherit(b.Prefix.Group, file.Mode, p.caller.Credentials)
		}
		return b.add(t.Node, p.name, e), nil
	}
	wantsGrant := p.dir.isTop() && file.OpenFlags&abi.O_EXCL != 0
	for ; ; p.ask = (node.Ask{}) {
		if wantsGrant && !p.ask.Begun() {
			s.asking++
		}
		answer, err := changePlaceWith[added](t, &p.ask, p.caller.escort, p.dir, p.name, func(at place) node.Request {
			add := &addName{At: at, Entry: e, New: true, Thread: p.caller.TID, Group: p.group, Temporary: wantsGrant, Seeded: p.caller.Seeded}
			if v := at.Dir.Volume; v.Kind == Live {
				in := s.inodes.Look(e.Inode)
				add.OpenFlags, add.Mode, add.Mtime, add.Enrol = file.OpenFlags, in.Mode, in.Mtime, new(newEnrol(t.Node, v.folder()))
				add.Masked = file.Mode &^ in.Mode & 0o777
				writerPart.Of(t.Node).naming++
			}
			return add
		})
		if err != node.ErrWait && p.dir.Volume.Kind == Live {
			writerPart.Of(t.Node).naming--
		}
		if err != node.ErrWait && wantsGrant {
			s.asking--
		}
		if answer.Announced {
			p.progress().homeKnows = true
		}
		if err != nil || answer.Group == nil {
			return answer.Old, err
		}
		p.group = *answer.Group
		s.inodes.Get(e.Inode).inherit(p.group, file.Mode, p.caller.Credentials)
	}
}
