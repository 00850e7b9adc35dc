package fs

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A named volume's files are counted where they are homed, against credit that the registrar gives out. When it has too little left,
// it takes back all that is unused, and only then refuses.
//
// Invariant: a kernel's files grow only within its credit, and credit is given only within the quota.
//
// A file counts with its length, holes and all, so that no store through a mapping need be refused. If fallocate has reserved
// pages beyond its end, it counts as if it were that long. Its further names and its extended attributes count too, but as on Linux
// not against the size of a tmpfs.

func init() {
	codec.Register(askCredit{}, (*lendCredit)(nil), creditGrant{}, recallCredit{}, creditInUse{}, closeAccount{})
}

const (
	// A kernel is given one part in creditPart of what is left, beyond what it asks for.
	creditPart = 16
	// boundlessCredit is given where there is no quota.
	boundlessCredit = 1 << 50
)

// A quotaAccount is what one kernel's files take of a named volume.
type quotaAccount struct{ used, credit int64 }

// quotaWeight is what a file of some length counts for.
func quotaWeight(size int64) int64 {
	return max(1, (size+abi.BlockSize-1)/abi.BlockSize) * abi.BlockSize
}

// weight is what the file counts for. An edit may lessen that before it is applied, so the inode keeps what it has been charged.
func (in *inode) weight() int64 {
	size := in.Size
	if in.object != nil {
		size = max(size, in.object.Reach())
	}
	return quotaWeight(size) + in.recordsWeight(in.Links, in.xattrs.size())
}

// recordsWeight is what the file would count for beside its length, with so many names and bytes of extended attributes.
func (in *inode) recordsWeight(links uint32, xattrBytes int) (weight int64) {
	if !in.recordsCount {
		return 0
	}
	if links > 1 && in.directory == nil {
		weight = int64(links-1) * abi.BlockSize
	}
	if xattrBytes > 0 {
		weight += quotaWeight(int64(xattrBytes))
	}
	return weight
}

// awaitRecords is awaitCredit for an edit that leaves the file with so many.
func (in *inode) awaitRecords(t *node.Task, links uint32, xattrBytes int) error {
	if !in.recordsCount {
		return nil
	}
	return awaitCredit(t, in.volume, in.recordsWeight(links, xattrBytes)-in.recordsWeight(in.Links, in.xattrs.size()))
}

// awaitCredit returns nil if a named volume's files may take so many more bytes here, or ErrWait, or ENOSPC.
func awaitCredit(t *node.Task, volume uint32, bytes int64) error {
	if a := volumePart.Of(t.Node).accounts[volume]; bytes <= 0 || a != nil && a.used+bytes <= a.credit {
		return nil
	}
	return t.Fetch(Registrar(t.Node), askCredit{volume, bytes})
}

// charge counts more bytes, or fewer, if the file is in a named volume that has not been removed.
func (in *inode) charge(n *node.Node, bytes int64) {
	if in.volume == 0 {
		return
	}
	in.charged += bytes
	if a := volumePart.Of(n).accounts[in.volume]; a != nil {
		a.used += bytes
	}
}

// applyWithinQuota is Edit.apply for a file of a named volume.
func (in *inode) applyWithinQuota(t *node.Task, e Edit) (any, error) {
	if end := in.endOf(e); end <= MaxSize { // or else the edit refuses
		if err := awaitCredit(t, in.volume, quotaWeight(end)+in.recordsWeight(in.Links, in.xattrs.size())-in.charged); err != nil {
			return nil, err
		}
	}
	answer, err := e.apply(t, in)
	in.charge(t.Node, in.weight()-in.charged)
	return answer, err
}

// endOf is how far into the file an edit reaches.
func (in *inode) endOf(e Edit) int64 {
	switch e := e.(type) {
	case *write:
		if e.Append {
			return in.Size + int64(len(e.Data))
		}
		return e.Offset + int64(len(e.Data))
	case Resize:
		return e.Size
	case *Allocate:
		return e.End
	}
	return 0
}

// askCredit answers with a creditGrant of at least so many Bytes.
type askCredit struct {
	Volume uint32
	Bytes  int64
}

func (r askCredit) Serve(t *node.Task) (any, error) { return t.Become(&lendCredit{askCredit: r}) }

type lendCredit struct {
	askCredit
	recall creditRecall
}

func (r *lendCredit) Serve(t *node.Task) (any, error) {
	if r.recall.find(t.Node, r.Volume) != nil {
		return nil, abi.ENOSPC
	}
	named := r.recall.of
	if err := named.line.Lock(t); err != nil {
		return nil, err
	}
	if r.recall.round.Len() == 0 && named.left() >= r.Bytes {
		named.line.Unlock(t)
	} else if err := r.recall.step(t); err != nil {
		return nil, err
	}
	left := named.left()
	if removed := volumePart.Of(t.Node).volumes[r.Volume] == nil; removed || left < r.Bytes {
		return nil, abi.ENOSPC
	}
	grant := creditGrant{r.Volume, r.Bytes + (left-r.Bytes)/creditPart}
	named.credits[t.From] += grant.Bytes
	return grant, nil
}

// debtors are the kernels that have an account.
func (v *namedVolume) debtors() node.Set { return slices.Sorted(maps.Keys(v.credits)) }

func (v *namedVolume) lent() (bytes int64) {
	for _, id := range v.debtors() {
		bytes += v.credits[id]
	}
	return bytes
}

func (v *namedVolume) left() int64 {
	if v.quota == 0 {
		return boundlessCredit
	}
	return v.quota - v.lent()
}

type creditGrant struct {
	Volume uint32
	Bytes  int64
}

func (g creditGrant) Install(n *node.Node) {
	accounts := volumePart.Of(n).accounts
	if accounts[g.Volume] == nil {
		accounts[g.Volume] = new(quotaAccount)
	}
	accounts[g.Volume].credit += g.Bytes
}

// A creditRecall takes back the unused credit of a volume. In the step in which it ends, the credits are what is in use.
type creditRecall struct {
	of    *namedVolume
	round node.Round
}

func (c *creditRecall) find(n *node.Node, number uint32) error {
	if c.of == nil {
		c.of = volumePart.Of(n).volumes[number]
	}
	if c.of == nil {
		return abi.ENOENT
	}
	return nil
}

func (c *creditRecall) step(t *node.Task) error {
	if err := c.of.line.Lock(t); err != nil {
		return err
	}
	if err := c.round.AskAll(t, c.of.debtors(), recallCredit{c.of.volume.Number}); err != nil {
		return err
	}
	c.of.line.Unlock(t)
	return nil
}

type recallCredit struct{ Volume uint32 }

func (r recallCredit) Serve(t *node.Task) (any, error) {
	a := volumePart.Of(t.Node).accounts[r.Volume]
	if a == nil {
		return nil, nil
	}
	a.credit = a.used
	return creditInUse{r.Volume, t.Node.ID, a.used}, nil
}

type creditInUse struct {
	Volume uint32
	Kernel node.ID
	Bytes  int64
}

func (c creditInUse) Install(n *node.Node) {
	if named := volumePart.Of(n).volumes[c.Volume]; named != nil {
		named.credits[c.Kernel] = c.Bytes
	}
}

type closeAccount struct{ Volume uint32 }

func (c closeAccount) Deliver(n *node.Node, _ node.ID) { delete(volumePart.Of(n).accounts, c.Volume) }

// applyQuota has statfs show a named volume's quota, if it has one.
func applyQuota(t *node.Task, ask *node.Ask, v Volume, st *abi.Statfs) error {
	usage, err := node.Do[VolumeUsage](t, ask, v.Anchor, &measureVolume{Number: v.Number})
	if usage.Quota > 0 {
		st.Blocks, st.Free = uint64(usage.Quota)/abi.BlockSize, uint64(max(0, usage.Quota-usage.Used))/abi.BlockSize
		st.Available = min(st.Available, st.Free)
	}
	if v.ReadOnly {
		st.Flags |= abi.ST_RDONLY
	}
	return err
}
