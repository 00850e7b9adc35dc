package fs

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// A MountCall is a mount, an umount2 or a pivot_root. Set its exported fields, and call one of its methods until that no longer waits.
// It walks the paths and holds the files on the caller's kernel, and then has the namespace's home apply a mountEdit.
type MountCall struct {
	Caller Caller
	// Source is a path too, but for a new file system.
	Target, Source, Type, Options string
	Flags                         uint32

	paths    [2]*Path
	holdings [2]Holding
	holds    fileHolds
	// beneath and examined are how far a bind has got with the children of its source's mount.
	beneath  []int32
	examined int
	ascent   ascent
	// origins and finders are for requireName.
	origins        [2]rootNamer
	finders        [2]finder
	system, change node.Ask
	// forAll is what a remount of a tmpfs changes in every namespace.
	forAll *setSystem
	trial  node.Ask
}

// The places of the two paths.
const (
	theTarget = iota
	theSource
)

func (m *MountCall) walk(t *node.Task, which, flags int) (*station, error) {
	if m.paths[which] == nil {
		m.paths[which] = new(NewPath(m.Caller, abi.AT_FDCWD, [...]string{m.Target, m.Source}[which], flags))
		m.paths[which].mounts = new(mountWalk)
	}
	p := m.paths[which]
	return &p.mounts.found, p.find(t, wantName)
}

func (m *MountCall) namespace() namespace.ID {
	return namespace.Of(m.Caller.Job.Name(), m.Caller.Credentials, cred.MountKind)
}

// targetOf has no Mount for a station of another namespace.
func (m *MountCall) targetOf(at *station) target {
	if at.table.ID != m.namespace() {
		return target{site: at.site}
	}
	return target{at.mount.ID, at.site}
}

// mountAt returns the mount whose root a station is, or 0.
func (m *MountCall) mountAt(at *station) int32 {
	return m.targetOf(at).Mount * int32(count(at.isMountRoot()))
}

// run walks to the target, and sees through the edit that plan returns.
func (m *MountCall) run(t *node.Task, walkFlags int, plan func(t *node.Task, on *station) (mountEdit, error)) error {
	var request *changeMounts
	if !m.change.Begun() {
		on, err := m.walk(t, theTarget, walkFlags)
		if err != nil {
			return err
		} else if !m.Caller.Credentials.Administers(cred.MountKind) {
			return abi.EPERM
		}
		m.holds = nil // each step finds them all again
		edit, err := plan(t, on)
		if err != nil {
			if err != node.ErrWait {
				m.holds.drop(t.Node)
			}
			return err
		}
		if request = (&changeMounts{Namespace: m.namespace(), Edit: edit, Holds: m.holds}); namespace.IsFirst(request.Namespace) && !part.Of(t.Node).changedFirsts[request.Namespace] {
			request.Given = m.Caller.givenTable(t.Node)
		}
	}
	if m.forAll != nil {
		return m.change.Do(t, m.forAll.Volume.Anchor, &remountSystem{Namespace: m.namespace(), Own: request, ForAll: *m.forAll})
	}
	return m.change.Do(t, namespace.Home(m.namespace()), request)
}

// planForAll is the end of the plan of a remount that is permitted. Its trial spares one that is busy its change of size, and its writers a wait.
func (m *MountCall) planForAll(t *node.Task, e remount, on *station) error {
	if !e.OfSystem || e.Mount == 0 || !on.Volume.isTmpfs() {
		return nil
	}
	if m.forAll = (&setSystem{Volume: on.Volume, ReadOnly: e.ReadOnly, Options: e.Options}); !e.ReadOnly {
		return nil
	}
	return setSystem{Volume: on.Volume, Trial: true}.spread(t, &m.trial)
}

// hold keeps what a path has found alive for the edit.
func (m *MountCall) hold(t *node.Task, which int) error {
	n, h, file := t.Node, &m.holdings[which], m.paths[which].found
	if !h.begun && file.Type != abi.S_IFDIR && file.canCease() {
		ticket := caps.NewRoot(n, &pathOnly{part.Of(n).held(n, opened{Node: file})}, abi.O_PATH, "")
		if file.Volume.Kind == Live { // see folder_unlink.go
			_ = recallAll(t, &h.alive, file.Inode) // wait has the answer
		}
		h.begin(t, file.Ref, ticket)
	}
	ticket, err := h.wait(t)
	if file.Type == abi.S_IFDIR {
		ticket, err = h.Directory(t, file.Ref)
	}
	if m.holds.add(file.Ref, ticket); err == abi.ESTALE {
		return abi.ENOENT
	}
	return err
}

// holdPoint is hold for the target.
func (m *MountCall) holdPoint(t *node.Task) error {
	if err := m.requireInTree(t, theTarget); err != nil {
		return err
	}
	return m.hold(t, theTarget)
}

// requireInTree refuses to mount on a file that has no name, or whose own mount has been taken away.
func (m *MountCall) requireInTree(t *node.Task, which int) error {
	p := m.paths[which]
	on := p.mounts.found
	if on.descend(); p.found.Type == foreign || p.found.Type == abi.S_IFLNK && on.Volume.Kind == Proc || !on.table.isWithin(on.mount, on.table.Root) {
		return abi.ENOENT
	}
	return m.requireName(t, which, on)
}

// requireName refuses a directory, or the root of a mount, that has been removed.
func (m *MountCall) requireName(t *node.Task, which int, at station) error {
	return m.paths[which].checks().file.of(func() (err error) {
		removed := false
		switch {
		case at.isMountRoot():
			err = m.origins[which].step(t, &at)
			removed = m.origins[which].removed
		case at.IsDir:
			_, removed, err = m.finders[which].parent(t, at.table, at.Ref)
		}
		if removed && err == nil {
			return abi.ENOENT
		}
		return err
	})
}

// Mount is mount.
func (m *MountCall) Mount(t *node.Task) error {
	const propagation = abi.MS_SHARED | abi.MS_PRIVATE | abi.MS_SLAVE | abi.MS_UNBINDABLE
	plan := m.planNew
	switch {
	case m.Flags&abi.MS_REMOUNT != 0:
		plan = m.planRemount
	case m.Flags&abi.MS_BIND != 0:
		plan = m.planBind
	case m.Flags&propagation != 0:
		plan = m.planPropagation
	case m.Flags&abi.MS_MOVE != 0:
		plan = m.planMove
	}
	return m.run(t, 0, plan)
}

func (m *MountCall) planNew(t *node.Task, on *station) (mountEdit, error) {
	made, err := m.newSystem(t)
	if err != nil {
		return nil, err
	}
	return addMount{made, m.targetOf(on)}, m.holdPoint(t)
}

func (m *MountCall) planRemount(t *node.Task, on *station) (mountEdit, error) {
	e := remount{Mount: m.mountAt(on), Flags: m.Flags & restrictions, OfSystem: m.Flags&abi.MS_BIND == 0, By: m.Caller.Credentials}
	if e.ReadOnly = m.Flags&abi.MS_RDONLY != 0; e.Mount == 0 {
		return nil, abi.EINVAL
	}
	var resize *resizeTmpfs
	err := e.permit(on.mount)
	if err == nil && e.OfSystem && on.Volume.isTmpfs() {
		resize, e.Options, err = m.planResize(t, on)
	}
	if err == nil {
		err = m.planForAll(t, e, on)
	}
	if err != nil || resize == nil {
		return e, err
	}
	return e, m.system.Do(t, on.Volume.Anchor, resize) // last, since it is not undone
}

func (m *MountCall) planPropagation(_ *node.Task, on *station) (mountEdit, error) {
	kind := m.Flags &^ (abi.MS_REC | abi.MS_SILENT)
	if kind != abi.MS_PRIVATE && kind != abi.MS_SLAVE && kind != abi.MS_UNBINDABLE {
		return nil, abi.EINVAL
	}
	return setUnbindable{m.mountAt(on), kind == abi.MS_UNBINDABLE, m.Flags&abi.MS_REC != 0, kind == abi.MS_SLAVE}, nil
}

func (m *MountCall) walkSource(t *node.Task) (*station, error) {
	if m.Source == "" {
		return nil, abi.EINVAL
	}
	return m.walk(t, theSource, 0)
}

func (m *MountCall) planMove(t *node.Task, on *station) (mountEdit, error) {
	from, err := m.walkSource(t)
	if err != nil {
		return nil, err
	} else if !from.isMountRoot() || from.IsDir != on.IsDir {
		return nil, abi.EINVAL
	} else if err := m.requireInTree(t, theTarget); err != nil {
		return nil, err
	} else if m.targetOf(from).Mount == 0 || !from.table.isWithin(from.mount, from.table.Root) {
		return nil, abi.EINVAL
	} else if err := m.requireName(t, theSource, *from); err != nil {
		return nil, err
	}
	return moveMount{m.mountAt(from), m.targetOf(on)}, m.holdPoint(t)
}

func (m *MountCall) planBind(t *node.Task, on *station) (mountEdit, error) {
	from, err := m.walkSource(t)
	if err == nil {
		err = m.holdPoint(t)
	}
	switch source := m.paths[theSource]; {
	case err != nil:
		return nil, err
	case source.via.Lent(): // a mount would outlive the capability's revocation
		return nil, abi.EPERM
	case source.found.Type == abi.S_IFLNK:
		return nil, abi.EINVAL
	case source.found.Volume.Kind == Namespaces:
		made, err := m.keepNamespace(t, source.found.Ref)
		return addMount{made, m.targetOf(on)}, err
	}
	for tb := from.table; from.IsDir && m.examined < len(tb.Mounts); m.examined++ {
		child, above := tb.Mounts[m.examined], from.Ref
		if child.Parent != from.mount.ID {
			continue
		} else if !from.isMountRoot() {
			if above, err = m.ascent.to(t, tb, child.Point.directory(), from.Ref); err != nil {
				return nil, err
			}
		}
		if above == from.Ref {
			m.beneath = append(m.beneath, child.ID)
		}
	}
	if err = m.requireName(t, theSource, *from); err != nil && err != abi.ENOENT {
		return nil, err
	}
	source := m.paths[theSource]
	return bindMount{m.targetOf(from), m.targetOf(on), source.found.Type, source.since, m.beneath, m.Flags&abi.MS_REC != 0, err != nil}, m.hold(t, theSource)
}

// Unmount is umount2.
func (m *MountCall) Unmount(t *node.Task) error {
	return m.run(t, count(m.Flags&abi.UMOUNT_NOFOLLOW != 0)*abi.AT_SYMLINK_NOFOLLOW, func(_ *node.Task, on *station) (mountEdit, error) {
		if on.descend(); m.Flags&abi.MNT_DETACH == 0 && on.sameMount(&m.paths[theTarget].mounts.root.station) && !on.mount.Pinned {
			// As on Linux, to unmount one's own root is to make it read-only.
			e := remount{Mount: m.mountAt(on), Flags: on.mount.Flags, OfSystem: true, ReadOnly: true, By: m.Caller.Credentials}
			if e.permit(on.mount) != nil {
				return e, nil // which fails at its home
			}
			return e, m.planForAll(t, e, on)
		}
		return unmount{m.mountAt(on), m.Flags&abi.MNT_DETACH != 0}, nil
	})
}

// PivotRoot is pivot_root, whose new root is the Target.
func (m *MountCall) PivotRoot(t *node.Task) error {
	return m.run(t, 0, func(t *node.Task, next *station) (mountEdit, error) {
		if !next.IsDir {
			return nil, abi.ENOTDIR
		}
		old, err := m.walk(t, theSource, 0)
		if err != nil {
			return nil, err
		} else if !old.IsDir {
			return nil, abi.ENOTDIR
		} else if err := m.requireInTree(t, theSource); err != nil {
			return nil, err
		} else if err := m.requireName(t, theTarget, *next); err != nil {
			return nil, err
		}
		return pivotRoot{m.targetOf(&m.paths[theTarget].mounts.root.station), m.targetOf(next), m.targetOf(old)}, m.hold(t, theSource)
	})
}
