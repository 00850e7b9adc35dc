package fs

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// The requests that change one name, at its shard.

func init() {
	codec.Register((*addName)(nil), added{}, (*removeName)(nil), removedName{}, (*setParent)(nil), (*exposeName)(nil))
}

// addName makes a name, unless it is there. Its answer is an added.
type addName struct {
	At    place
	Entry Entry
	// GivesWay says that the sender holds a name that sorts after this one.
	GivesWay bool
	// New says that the file has just been made, by Thread and with this Group.
	New    bool
	Thread int32
	Group  inheritedGroup
	// Temporary says that it was made as mkstemp does, in a top.
	Temporary bool
	// Returned is the sender's last loan from this shard, until the first step ends it.
	Returned *borrowed
	// In a live folder, a New file has Mode, Masked and Mtime and its home would Enrol, and a link is From a name that the sender holds.
	// OpenFlags are as in a NewFile.
	OpenFlags uint32
	Mode      uint32
	Masked    uint32
	Mtime     int64
	Enrol     *enrol
	From      *place
	Seeded    bool // the Caller's

	claim    claim
	host     hostPart
	enrolled bool
}

func (r *addName) returned() **borrowed { return &r.Returned }

func (r *addName) Serve(t *node.Task) (any, error) {
	if r.Returned != nil {
		r.Returned.Deliver(t.Node, t.From)
		r.Returned = nil
	}
	if r.Enrol != nil && !r.enrolled {
		_, _ = r.Enrol.Serve(t) // it cannot fail
		r.enrolled = true
	}
	answer, err := r.step(t)
	switch {
	case err != nil || answer.Group != nil || answer.Loan != nil:
	case r.Temporary && !answer.Old.exists():
		answer.Grant = r.grantTemporary(t)
	default:
		answer.Grant = r.grantOpened(t)
	}
	if r.claim.release(t, err) == errBusy && r.host != nil && r.From == nil {
		r.host = nil
		return r.Serve(t)
	}
	answer.Enrolled = r.Enrol
	return answer, err
}

// grantTemporary is for a name that is not lent, as where every stat of the directory would take it back. A compiler's
// parts look it up four times before it is removed.
func (r *addName) grantTemporary(t *node.Task) *grantNames {
	if t.From == t.Node.ID {
		return nil
	}
	r.claim.shard.grantSingly(t, r.claim.slot)
	return &grantNames{Dir: r.At.Dir.Inode, Entry: r.Entry, Name: r.claim.slot.name}
}

// added has what was there already, or the Group with which to ask again, or else perhaps a loan of the new name.
type added struct {
	Old      Entry
	Group    *inheritedGroup
	Home     node.ID
	Loan     *borrowed
	Enrolled *enrol
	Grant    *grantNames
	// Announced says that the directory's home knows of the change.
	Announced bool
}

func (a added) Install(n *node.Node) {
	if a.Enrolled != nil {
		a.Enrolled.Install(n)
	}
	if a.Grant != nil {
		a.Grant.Install(n)
	}
	if a.Loan != nil {
		part.Of(n).borrow(n, a.Home, a.Loan)
	}
}

func (r *addName) step(t *node.Task) (added, error) {
	c := &r.claim
	if r.host != nil {
		return added{}, r.set(t)
	}
	if r.From == nil {
		if err := c.awaitNames(t, &r.At); err != nil {
			return added{}, err
		}
	}
	if err := c.lockSecond(t, r.At, r.GivesWay); err != nil {
		return added{}, err
	}
	if c.slot.entry.exists() {
		return added{Old: c.slot.entry}, nil
	}
	if c.class == nil {
		if part.Of(t.Node).names >= capacity(t.Node) {
			return added{}, abi.ENOSPC
		}
		if !r.New { // a new file has asked for its name too
			if err := vm.Of(t.Node).AwaitMemory(t, nameOverhead); err != nil {
				return added{}, err
			}
		}
		if err := vm.Of(t.Node).AwaitKeep(t, uint64(r.Entry.weight())*weightOnDisk); err != nil {
			return added{}, err
		}
	}
	announces := r.New && r.Entry.Type == abi.S_IFREG && c.mayAnnounce(t.Node)
	if err := c.prepare(t, !announces); err != nil {
		return added{}, err
	}
	if err := c.announce(t, true, r.Group); err != nil {
		return added{}, err
	}
	if err := c.mayAdd(t); err != nil {
		return added{}, err
	}
	if r.New && r.Group != c.shard.group {
		return added{Group: new(c.shard.group)}, nil
	}
	if r.New && !c.announces && r.At.Dir.Volume.Kind == Shared && !r.At.Dir.Volume.isNamed() { // a tree that may be discarded has no loans
		return added{Home: t.Node.ID, Loan: c.setOrLend(t, r.Entry, r.Thread)}, nil
	}
	return added{Announced: c.announces}, r.set(t)
}

func (r *addName) set(t *node.Task) error {
	err := r.writeThrough(t)
	if err == nil {
		r.claim.set(t, r.Entry)
	}
	return err
}

// removeName takes a name away, and answers with what it stood for. A directory goes with its name.
// For any other file, the asker must then drop the link.
type removeName struct {
	At    place
	IsDir bool
	// Only, if it is set, is the file that the asker may remove. Any other gives ESTALE.
	Only node.Name

	claim  claim
	remove node.Ask
	host   *nameChange
}

func (r *removeName) Serve(t *node.Task) (any, error) {
	if r.At.Dropped && r.At.Dir.Volume.Kind == Live { // now, since a later lookup may be granted the name while this waits for the host
		part.Of(t.Node).noteDropped(t, r.At)
		r.At.Dropped = false
	}
	old, err := r.step(t)
	answer := removedName{old, r.claim.announces, r.host != nil && r.host.posted}
	return answer, r.claim.release(t, err)
}

type removedName struct {
	Old       Entry
	Announced bool // as in added
	Posted    bool // the link need not be dropped
}

func (r *removeName) step(t *node.Task) (Entry, error) {
	c := &r.claim
	if err := c.awaitNames(t, &r.At); err != nil {
		return Entry{}, err
	}
	if err := c.lock(t, r.At); err != nil {
		return Entry{}, err
	}
	old := c.slot.entry
	if !old.exists() {
		return old, abi.ENOENT
	} else if !old.is(r.Only) && !failpoint.On(failpoint.RemoveUnchecked) {
		return old, abi.ESTALE
	}
	if err := mayReplace(old, r.IsDir); err != nil {
		return old, err
	}
	announces := old.Type == abi.S_IFREG && c.mayAnnounce(t.Node)
	if err := c.prepare(t, !announces); err != nil {
		return old, err
	}
	decided := r.remove.Begun() || announces && c.report.Begun()
	if err := mayUnhook(t.Node, r.At, false); err != nil && !decided {
		return old, err
	}
	if err := c.announce(t, false, inheritedGroup{}); err != nil {
		return old, err
	}
	r.host = cmp.Or(r.host, removal(r.At, old))
	if old.isDir() {
		dir := Ref{r.At.Dir.Volume, old.Inode}
		if err := r.remove.Do(t, dir.Inode.Home, &removeDirectory{Dir: dir, At: r.At, Host: r.host}); err != nil {
			return old, err
		}
	} else if err := r.host.step(t); err != nil {
		return old, err
	}
	c.shard.noteOwn(t, old)
	c.set(t, Entry{})
	return old, nil
}

// mayReplace refuses to take a directory for a file, or a file for a directory.
func mayReplace(old Entry, isDir bool) error {
	switch {
	case old.isDir() == isDir:
		return nil
	case isDir:
		return abi.ENOTDIR
	}
	return abi.EISDIR
}

// setParent changes the ".." of a directory that is being renamed. Whoever holds that name waits for
// no other, so anyone may wait for it.
type setParent struct {
	At     place
	Parent Entry

	claim claim
}

func (r *setParent) Serve(t *node.Task) (any, error) {
	c := &r.claim
	err := c.lock(t, r.At)
	if err == nil {
		err = c.prepare(t, false)
	}
	if err == nil {
		c.shard.put(t.Node, c.slot, r.Parent)
	}
	return nil, c.release(t, err)
}

// exposeName makes a name of the base differ from it, though it stands for the same file. From then on
// nobody takes the file's attributes from the base, and its inode is free to change.
type exposeName struct {
	At place

	claim claim
}

func (r *exposeName) Serve(t *node.Task) (any, error) {
	c := &r.claim
	err := c.lock(t, r.At)
	if err == nil && !c.slot.shadow {
		if err = c.prepare(t, false); err == nil {
			c.shard.put(t.Node, c.slot, c.slot.entry)
		}
	}
	return nil, c.release(t, err)
}
