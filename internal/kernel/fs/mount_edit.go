package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
)

// Linux's rules for changing a table of mounts. No mount is shared, so no change propagates.

func init() {
	codec.Register(addMount{}, bindMount{}, moveMount{}, remount{}, setUnbindable{}, unmount{}, pivotRoot{}, sweepMounts{}, endMounts{})
}

// A mountEdit changes a draft, which is thrown away if it fails. It returns the uses that would make it fail with EBUSY.
type mountEdit interface {
	apply(tb *mountTable) (forbidden mountsInUse, _ error)
}

// A target is a station of the namespace that is edited, as its home is told of it.
type target struct {
	Mount int32
	site
}

// attached returns a mount that has not been unmounted, or EINVAL.
func (tb *mountTable) attached(id int32) (*mount, error) {
	if m := tb.find(id); tb.isWithin(m, tb.Root) {
		return m, nil
	}
	return nil, abi.EINVAL
}

// attach sets a mount's parent and point.
func (tb *mountTable) attach(m *mount, on target) error {
	parent, err := tb.attached(on.Mount)
	if err != nil {
		return err
	} else if m.Root.IsDir != on.IsDir {
		return abi.ENOTDIR
	}
	m.Parent, m.Point = tb.onTop(parent, on.site)
	return nil
}

// addMount mounts a file system.
type addMount struct {
	New mount
	On  target
}

func (e addMount) apply(tb *mountTable) (none mountsInUse, _ error) {
	if err := tb.attach(&e.New, e.On); err != nil {
		return none, err
	}
	m := tb.add(e.New)
	m.System.First = m.ID
	return none, nil
}

type bindMount struct {
	From, On target
	Type     uint32 // of From
	Since    int64
	// Beneath are the children of From's mount whose points are under From.
	Beneath   []int32
	Recursive bool
	// Removed says that From has lost its name. Linux finds that out last.
	Removed bool
}

func (e bindMount) apply(tb *mountTable) (none mountsInUse, _ error) {
	from, err := tb.attached(e.From.Mount)
	if err != nil || from.Unbindable {
		return none, abi.EINVAL
	}
	tree, bound := subtree(tb.children(), from), *from
	bound.Root, bound.RootType, bound.Pinned, bound.Given = e.From.site, e.Type, false, false
	bound.Since = e.Since
	if err := tb.attach(&bound, e.On); err != nil {
		return none, err
	}
	copies := map[int32]int32{from.ID: tb.add(bound).ID}
	for _, m := range tree[1:] {
		switch {
		case copies[m.Parent] == 0 || m.Parent == from.ID && !slices.Contains(e.Beneath, m.ID):
		case e.Recursive && !m.Unbindable:
			child := *m
			child.Parent, child.Given = copies[m.Parent], false
			copies[m.ID] = tb.add(child).ID
		case m.Pinned && e.Recursive:
			return none, abi.EPERM
		case m.Pinned:
			return none, abi.EINVAL
		}
	}
	if e.Removed {
		return none, abi.ENOENT
	}
	return none, nil
}

type moveMount struct {
	Mount int32
	On    target
}

func (e moveMount) apply(tb *mountTable) (none mountsInUse, _ error) {
	m, err := tb.attached(e.Mount)
	if err != nil || m.Pinned || m.ID == tb.Root {
		return none, abi.EINVAL
	}
	moved := *m
	if err := tb.attach(&moved, e.On); err != nil {
		return none, err
	} else if tb.isWithin(tb.find(moved.Parent), m.ID) {
		return none, abi.ELOOP
	}
	*m = moved
	return none, nil
}

// remount sets a mount's restrictions. With OfSystem it also makes its file system ReadOnly or not, for all the mounts that share that.
type remount struct {
	Mount              int32
	Flags              uint32
	OfSystem, ReadOnly bool
	Options            string // or "", to keep them
	By                 *cred.Credentials
}

func (e remount) apply(tb *mountTable) (forbidden mountsInUse, _ error) {
	m, err := tb.attached(e.Mount)
	if err != nil {
		return forbidden, err
	} else if err := e.permit(m); err != nil {
		return forbidden, err
	}
	for _, other := range tb.Mounts {
		shares := e.OfSystem && other.sharesSystem(m)
		if e.ReadOnly && (shares || other == m) && other.inForce()&abi.MS_RDONLY == 0 {
			forbidden.Written = append(forbidden.Written, other.ID)
		}
		if shares {
			other.System.ReadOnly, other.System.Options = e.ReadOnly, cmp.Or(e.Options, other.System.Options)
		}
	}
	m.Flags = e.Flags
	return forbidden, nil
}

func (m *mount) sharesSystem(o *mount) bool {
	return m.System.First == o.System.First && m.Root.Volume == o.Root.Volume
}

// reachesGiven reports whether it changes a mount that the job was given.
func (e remount) reachesGiven(tb *mountTable) bool {
	m := tb.find(e.Mount)
	return m.Given || e.OfSystem && slices.ContainsFunc(tb.Mounts, func(other *mount) bool { return other.Given && other.sharesSystem(m) })
}

func (e remount) permit(m *mount) error {
	if m.Locked&^e.Flags != 0 || e.OfSystem && !e.By.CapableIn(m.System.Owner, abi.CAP_SYS_ADMIN) {
		return abi.EPERM
	}
	return nil
}

// setUnbindable is a change of propagation.
type setUnbindable struct {
	Mount                 int32
	Unbindable, Recursive bool
	// Keep is for MS_SLAVE, which changes nothing of a mount that is not shared.
	Keep bool
}

func (e setUnbindable) apply(tb *mountTable) (none mountsInUse, _ error) {
	top, err := tb.attached(e.Mount)
	if err != nil {
		return none, err
	}
	for _, m := range subtree(tb.children(), top) {
		if !e.Keep && (m == top || e.Recursive) {
			m.Unbindable = e.Unbindable
		}
	}
	return none, nil
}

type unmount struct {
	Mount int32
	Lazy  bool
}

func (e unmount) apply(tb *mountTable) (forbidden mountsInUse, _ error) {
	m, err := tb.attached(e.Mount)
	if err != nil || m.Pinned {
		return forbidden, abi.EINVAL
	}
	tree := subtree(tb.children(), m)
	if m.ID == tb.Root || !e.Lazy && (len(tree) > 1 || m.Given) {
		return forbidden, abi.EBUSY
	}
	if detach(tree); !e.Lazy {
		forbidden.Used = []int32{m.ID}
	}
	return forbidden, nil
}

// detach parts mounts from their parents, but for those that hide something.
func detach(mounts []*mount) {
	for _, m := range mounts {
		if !m.Pinned {
			m.Parent, m.Point = 0, site{}
		}
	}
}

// pivotRoot puts the mount New in the place of Root, and that on Old.
type pivotRoot struct {
	Root, New, Old target
}

func (e pivotRoot) apply(tb *mountTable) (none mountsInUse, _ error) {
	root, rootErr := tb.attached(e.Root.Mount)
	next, nextErr := tb.attached(e.New.Mount)
	if rootErr != nil || nextErr != nil || next.Pinned {
		return none, abi.EINVAL
	}
	moved := *root
	switch err := tb.attach(&moved, e.Old); {
	case err != nil:
		return none, err
	case next == root || moved.Parent == root.ID:
		return none, abi.EBUSY
	case root.Root.Ref != e.Root.Ref, next.Root.Ref != e.New.Ref, !tb.isWithin(tb.find(moved.Parent), next.ID), !tb.isWithin(next, root.ID):
		return none, abi.EINVAL
	case len(tb.Pivots) == MostMounts:
		return none, abi.ENOMEM
	}
	next.Parent, next.Point, next.Pinned = root.Parent, root.Point, root.Pinned
	*root, root.Pinned = moved, false
	if tb.Pivots = append(tb.Pivots, pivot{root.ID, next.ID}); tb.Root == root.ID {
		tb.Root = next.ID
	}
	return none, nil
}

// sweepMounts changes nothing. Like any edit, it frees the mounts that are neither attached nor in use.
type sweepMounts struct{}

func (sweepMounts) apply(*mountTable) (none mountsInUse, _ error) { return none, nil }

// endMounts unmounts everything, in a namespace that no process is in.
type endMounts struct{}

func (endMounts) apply(tb *mountTable) (none mountsInUse, _ error) {
	detach(tb.Mounts)
	for _, m := range tb.Mounts {
		m.Given = false
	}
	tb.Root = 0
	return none, nil
}

// detached lists the trees of mounts that have been unmounted.
func (tb *mountTable) detached() (trees [][]*mount) {
	children := tb.children()
	for _, top := range children[0] {
		if top.ID != tb.Root {
			trees = append(trees, subtree(children, top))
		}
	}
	return trees
}

// free takes those of them out of a draft of which no mount is used.
func (tb *mountTable) free(trees [][]*mount, used []int32) {
	unused := map[*mount]bool{}
	for _, tree := range trees {
		if !slices.ContainsFunc(tree, func(m *mount) bool { return m.Given || slices.Contains(used, m.ID) }) {
			for _, m := range tree {
				unused[m] = true
			}
		}
	}
	tb.Mounts = slices.DeleteFunc(tb.Mounts, func(m *mount) bool { return unused[m] })
	tb.reindex()
}
