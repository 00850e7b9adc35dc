package fs

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// How a walk goes through the mounts that guests have made. It uses each table as that was when it first got there,
// until secureMount.

// A station is a file, as it is reached through one mount.
type station struct {
	table *mountTable
	mount *mount
	site
}

func (s *station) sameMount(o *station) bool {
	return s.table.ID == o.table.ID && s.mount.ID == o.mount.ID
}
func (s *station) is(o *station) bool { return s.sameMount(o) && s.Ref == o.Ref }
func (s *station) isMountRoot() bool  { return s.Ref == s.mount.Root.Ref }

func (s *station) name() *MountName {
	if s.table.Private || s.mount.ID == 0 {
		return nil
	}
	return &MountName{s.table.Job, s.table.ID, s.mount.ID, int32(len(s.table.Pivots))}
}

// descend enters what is mounted here, and reports whether anything is.
func (s *station) descend() bool {
	top := s.table.topmost(s.mount, s.Ref)
	if top != nil {
		s.mount, s.site = top, top.Root
	}
	return top != nil
}

// leave goes from the root of a mount to the file that it covers. It reports false if there is nothing above, for a process with this root.
func (s *station) leave(root *station) bool {
	for !s.is(root) && s.isMountRoot() && s.mount.Parent != 0 {
		s.site, s.mount = s.mount.Point, s.table.find(s.mount.Parent)
	}
	return !s.is(root) && !s.isMountRoot()
}

// isCarried reports whether it is /host, which no table lists, since a visitor brings its own.
func (r *Ref) isCarried() bool {
	return r.Volume.Kind == Image && r.Volume.Number == 0 && r.Volume.Base != image.Hash{} && r.Inode.Serial == 0
}

// fixedParent returns a directory's "..", unless that has to be looked up. It has no Type for the top of a file system.
func (tb *mountTable) fixedParent(n *node.Node, dir Ref) (up Node, fixed bool) {
	at := Location{tb.Top, "host"}
	switch {
	case dir == madeUpVar:
		at = Location{Name: "var"}
	case dir.isMadeUp():
		for i, hidden := range tb.Hidden {
			if dir == beneath(i) {
				at = hidden
			}
		}
	case !dir.isCarried():
		_, fixed = part.Of(n).mountPoint(n, nil, dir)
		return Node{}, fixed
	}
	return Node{Ref: at.Dir, Type: abi.S_IFDIR, Target: at.Name}, true
}

// parent is fixedParent, for any directory. It may return ErrWait.
func (f *finder) parent(t *node.Task, tb *mountTable, dir Ref) (up Node, removed bool, _ error) {
	if up, fixed := tb.fixedParent(t.Node, dir); fixed {
		return up, false, nil
	} else if !f.ask.Begun() && dir.Volume.checkIndex(t.Node) != nil {
		return Node{}, false, abi.EIO
	}
	return f.lookupEvenIfRemoved(t, &Caller{}, dir, "..", wantName)
}

// An ascent follows ".." within a file system. Its zero value is ready, and so it is after each answer.
type ascent struct {
	at     *Ref
	finder finder
}

// to returns goal if it is at or above a directory, and else the highest that can be reached. Its only error is ErrWait.
func (a *ascent) to(t *node.Task, tb *mountTable, from, goal Ref) (Ref, error) {
	if a.at != nil {
		from = *a.at
	}
	for a.at = nil; from != goal; {
		up, _, err := a.finder.parent(t, tb, from)
		if err == node.ErrWait {
			a.at = new(from)
			return from, err
		} else if err != nil || up.Type == 0 {
			break
		}
		from = up.Ref
	}
	return from, nil
}

// hasTable reports whether a walk of the process must go by a table. For a job that has none it is two comparisons and a length.
func (c *Context) hasTable(n *node.Node) bool {
	if c.RootMount != nil || c.CwdMount != nil {
		return true
	}
	changed := part.Of(n).changedFirsts
	return len(changed) > 0 && changed[c.firstNamespace()]
}

// table returns that of one of the job's namespaces, or ErrWait, or ENOENT.
func (c *Context) table(t *node.Task, id namespace.ID) (*mountTable, error) {
	if namespace.IsFirst(id) && !part.Of(t.Node).changedFirsts[id] {
		return c.givenTable(t.Node), nil
	}
	tb, err := namespace.Value[*mountTable](t, id)
	if err == abi.ENOENT && namespace.IsFirst(id) { // the process has outlived its job
		return c.givenTable(t.Node), nil
	}
	return tb, err
}

// A mark is a file as a process or a description keeps it.
type mark struct {
	Mount *MountName
	site
	// Entered says that it is a root or a working directory, which pivot_root may have moved.
	Entered bool
}

func (c *Context) cwdMark() mark { return mark{c.CwdMount, directorySite(c.Cwd), true} }

func (c *Context) rootMark() mark {
	if c.Root == nil {
		return mark{nil, directorySite(Ref{}), true}
	}
	return mark{c.RootMount, directorySite(*c.Root), true}
}

// namespaceOf returns the namespace that has the mark's mount. Another job's names mean nothing here.
func (c *Context) namespaceOf(m *mark) namespace.ID {
	if m.Mount == nil || m.Mount.Job != c.Job.Name() {
		m.Mount = nil
		return c.firstNamespace()
	}
	return m.Mount.Namespace
}

// A settling finds the station of a mark, once. Its zero value is ready, and it may be given the table.
type settling struct {
	station
	ascent ascent
}

// step has no error but ErrWait.
func (s *settling) step(t *node.Task, c *Context, at mark) error {
	if s.mount != nil {
		return nil
	}
	if id := c.namespaceOf(&at); s.table == nil {
		tb, err := c.table(t, id)
		if err == node.ErrWait {
			return err
		} else if err != nil {
			given := c.givenTable(t.Node)
			tb = &mountTable{ID: id, Job: given.Job, Top: given.Top, Hidden: given.Hidden}
		}
		s.table = tb
	}
	if at.Mount == nil {
		id, err := s.givenFor(t, &at.site)
		if err != nil {
			return err
		}
		at.Mount = &MountName{ID: id}
	}
	s.mount, s.site = s.table.find(at.Mount.ID), at.site
	if to := s.table.Pivots.follow(*at.Mount); at.Entered && to != at.Mount.ID && (s.mount == nil || s.isMountRoot()) {
		if s.mount = s.table.find(to); s.mount != nil {
			s.site = s.mount.Root
		}
	}
	if s.mount == nil { // it never had one, or that went while it was being opened
		s.mount = &mount{ID: at.Mount.ID, Root: directorySite(s.directory()), Flags: uint32(count(at.Mount.ID != 0)) * abi.MS_RDONLY}
	}
	return nil
}

// givenFor returns which of the mounts that the job was given has a file, or 0.
func (s *settling) givenFor(t *node.Task, file *site) (_ int32, err error) {
	var top Ref
	v := file.Volume
	if v.Kind == Shared && !v.isNamed() {
		if top, err = s.ascent.to(t, s.table, file.directory(), Ref{}); err != nil {
			return 0, err
		}
	}
	for _, m := range slices.Backward(s.table.Mounts) {
		if m.Given && (m.Root.Volume == v && (!top.isTop() || m.Root.Ref == top) || v.Kind == Image && m.Root.Ref == s.table.Top) {
			return m.ID, nil
		}
	}
	return 0, nil
}

// A mountWalk is the part of a Path that only a walk by a table has.
type mountWalk struct {
	root, landing settling
	// to is where landing leads: the start of the walk, unless a link of /proc has jumped there.
	to     mark
	jumped bool
	// dir and found go with those of the Path.
	dir, found station
	secured    *mount // see secureMount
	// up is where a ".." leads, while ascent makes sure that it is still in its mount.
	up     *Ref
	ascent ascent
	// beneath is the answer of isBeneath.
	beneath *bool
}

// land has the walk go on from a file that it has not reached by a name, once its mount is known.
func (p *Path) land(to Node, mount *MountName, entered, jumped bool) {
	m := allocate(&p.mounts)
	m.landing, m.to, m.jumped = settling{}, mark{mount, site{to.Ref, to.Type == abi.S_IFDIR, Location{p.dir, p.name}}, entered}, jumped
	if p.found, p.stage = to, atMount; to.Type == foreign {
		m.to.Volume.Kind = Anonymous
	}
}

// settle follows land.
func (p *Path) settle(t *node.Task) error {
	m, c := p.mounts, &p.caller.Context
	if err := m.root.step(t, c, c.rootMark()); err != nil {
		return err
	}
	if !m.jumped && p.isAbsolute() {
		m.landing.station = m.root.station
	} else if err := m.landing.step(t, c, m.to); err != nil {
		return err
	}
	if m.dir, m.found = m.landing.station, m.landing.station; m.to.Entered {
		p.found.Ref = m.found.Ref
	}
	if m.jumped {
		return p.arriveByJump(t.Node, p.found)
	}
	return p.startFrom(t, &p.found)
}

// cross takes in what the next name stands for in its directory, and returns what is mounted there, or else the same.
func (p *Path) cross(found Node) Node {
	m := p.mounts
	if m == nil || found.Type == 0 {
		return found
	}
	if m.found = m.dir; p.namesNoEntry() {
		return found
	}
	at := Location{p.dir, p.name}
	if i := slices.IndexFunc(m.dir.table.Hidden, func(h Location) bool { return h.Name == at.Name && h == at }); i >= 0 {
		found = directory(beneath(i))
	}
	if m.found.site = (site{found.Ref, found.Type == abi.S_IFDIR, at}); !m.found.descend() {
		return found
	} else if m.found.IsDir {
		return directory(m.found.Ref)
	}
	p.dir, p.name, p.since = m.found.At.Dir, m.found.At.Name, m.found.mount.Since // which is where its watchers and its trail know it
	return Node{Ref: m.found.Ref, Type: m.found.mount.RootType}
}

// lookupByTable finds what the next name leads to.
func (p *Path) lookupByTable(t *node.Task, w want) (Node, error) {
	if p.name != ".." {
		found, err := p.finder.lookup(t, &p.caller, p.dir, p.name, w)
		if err != nil {
			return Node{}, err
		}
		return p.cross(found), nil
	}
	m := p.mounts
	if m.found = m.dir; !m.found.leave(&m.root.station) {
		m.found = m.dir
	} else if err := m.stepUp(t, &p.finder); err != nil {
		return Node{}, err
	}
	m.found.descend()
	return directory(m.found.Ref), nil
}

// stepUp moves found to its parent. One that has been moved out of the directory that was bound has none, as on Linux.
func (m *mountWalk) stepUp(t *node.Task, f *finder) error {
	tb, root := m.found.table, m.found.mount.Root.Ref
	if m.up == nil {
		up, _, err := f.parent(t, tb, m.found.Ref)
		if err != nil || up.Type == 0 {
			return cmp.Or[error](err, abi.ENOENT)
		}
		m.up = new(up.Ref)
	}
	reached := root
	if above, fixed := tb.fixedParent(t.Node, root); !fixed || above.Type != 0 {
		var err error
		if reached, err = m.ascent.to(t, tb, *m.up, root); err != nil {
			return err
		}
	}
	if m.found.site, m.up = directorySite(*m.up), nil; reached != root {
		return abi.ENOENT
	}
	return nil
}

// crossed reports whether the last name has led into another mount.
func (p *Path) crossed() bool { return p.mounts != nil && !p.mounts.dir.sameMount(&p.mounts.found) }

// restricted reports whether the mount of what was found has one of some flags.
func (p *Path) restricted(flags uint32) bool {
	return p.found.Traits.MountFlags()&flags != 0 || p.mounts != nil && p.mounts.found.mount.inForce()&flags != 0
}

// inReadOnlyMount is about the directory that the walk has reached.
func (p *Path) inReadOnlyMount() bool {
	return p.mounts != nil && p.mounts.dir.mount.inForce()&abi.MS_RDONLY != 0
}

// mayChangeNames reports whether that directory can be changed by this path, and mayChangeFound the same of what was found.
func (p *Path) mayChangeNames() bool { return p.dir.Volume.mayChange() && !p.inReadOnlyMount() }
func (p *Path) mayChangeFound() bool {
	return p.found.Volume.mayChange() && !p.restricted(abi.MS_RDONLY)
}

// sharesMount reports whether a link or a rename may lead to the directory of another path, from this one's or from what it found.
func (p *Path) sharesMount(to *Path, fromFound bool) bool {
	from := p.dir
	if fromFound && !(p.byName() && p.dir.Volume == p.found.Volume) { // a file from an archive may have names on both sides
		from = p.found.Ref
	}
	if from.isInShm() != to.dir.isInShm() && !p.AcrossShm { // whether a file may leave memory is settled where it is made
		return false
	}
	var stations []*station
	if p.mounts != nil && fromFound {
		stations = append(stations, &p.mounts.found)
	} else if p.mounts != nil {
		stations = append(stations, &p.mounts.dir)
	}
	if to.mounts != nil {
		stations = append(stations, &to.mounts.dir)
	}
	if len(stations) == 2 && stations[0].sameMount(stations[1]) {
		return true
	}
	// /tmp and its like are one file system to a job with no table, and stay so until a remount tells them apart.
	return !slices.ContainsFunc(stations, func(s *station) bool { return !s.mount.Given || s.mount.inForce() != stations[0].mount.inForce() })
}

// isFixedMountPoint reports whether the job was given a mount at the last name, and the host cannot move that.
func (p *Path) isFixedMountPoint() bool {
	return p.dir.Volume.Kind != Live && p.caller.Mounts.covers(p.dir, p.name)
}

// isMountPoint reports whether anything else is mounted on the last name, in this namespace. It looks among the
// directories that are covered, among the other files, or both. It may return ErrWait.
func (p *Path) isMountPoint(t *node.Task, directories, others bool) (bool, error) {
	given := p.caller.Mounts
	if directories && p.dir.Volume.Kind == Live && slices.ContainsFunc(given.all(), func(m Mount) bool { return m.Dir.Volume == p.dir.Volume }) {
		if found, err := p.lookAtLast(t); err != nil || given.withTop(found.Ref) != nil {
			return err == nil, err
		}
	}
	if p.mounts == nil {
		return false, nil
	}
	for _, m := range p.mounts.dir.table.Mounts {
		point := &m.Point
		if point.IsDir && directories && point.Volume == p.dir.Volume || !point.IsDir && others && point.At == (Location{p.dir, p.name}) {
			if found, err := p.lookAtLast(t); err != nil || found.Type != 0 && found.Ref == point.Ref {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// isBeneath reports whether the directory that a walk by a table has reached is a certain one, or lies under it. It may return ErrWait.
func (p *Path) isBeneath(t *node.Task, dir Node) (bool, error) {
	m := p.mounts
	if m == nil || dir.Type != abi.S_IFDIR {
		return false, nil
	}
	if m.beneath == nil {
		reached, err := m.ascent.to(t, m.dir.table, p.dir, dir.Ref)
		if err != nil {
			return false, err
		}
		m.beneath = new(reached == dir.Ref)
	}
	return *m.beneath, nil
}

// foundMount names the mount of what was found.
func (p *Path) foundMount() *MountName {
	if p.mounts == nil {
		return nil
	}
	return p.mounts.found.name()
}

// MountID follows Stat, and returns the number that /proc/PID/mountinfo has for the file's mount.
func (p *Path) MountID(stat *abi.Stat) int32 {
	if p.mounts == nil || p.mounts.found.mount.ID == 0 {
		return MountID(stat.Dev)
	}
	return p.mounts.found.mount.ID
}

// restricted is that of Path, as the mount of an open file is now. It may return ErrWait.
func (o *opened) restricted(t *node.Task, flags uint32) (bool, error) {
	if onHost := o.Traits.MountFlags()&flags != 0; onHost || o.Mount == nil {
		return onHost, nil
	}
	tb, err := namespace.Value[*mountTable](t, o.Mount.Namespace)
	if err == node.ErrWait {
		return false, err
	} else if err != nil || tb.find(o.Mount.ID) == nil {
		return flags&abi.MS_RDONLY != 0, nil
	}
	return tb.find(o.Mount.ID).inForce()&flags != 0, nil
}
