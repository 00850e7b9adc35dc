package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/namespace"
	"rookery/internal/kernel/node"
)

// What a job was given, as a table of mounts.
//
// Invariant: beneath each of those mounts is an empty directory that is made up. So neither an unmount nor a bind of its parent
// shows what a folder has there, which may be the very files that were given read-only.

// beneath is the directory under the mounts at a table's Hidden[i].
func beneath(i int) Ref { return Ref{Inode: node.Name{Serial: uint64(2+i) * madeUpVar.Inode.Serial}} }

// firstNamespace names the mount namespace in which the job began.
func (c *Context) firstNamespace() namespace.ID { return namespace.First(c.Job.Name(), cred.MountKind) }

// given lists the job's mounts, each after any that it is in, and all with a Path.
func (c *Context) given(n *node.Node) []Mount {
	s, list := part.Of(n), []Mount{{Path: "/"}}
	if c.Mounts != nil {
		list[0].Top = c.Mounts.Root
	}
	for _, path := range []string{"/dev", "/proc", "/sys", "/tmp", "/var/tmp", "/dev/shm", "/root", "/job"} {
		m := Mount{Name: path[strings.LastIndexByte(path, '/')+1:], Path: path}
		switch path {
		case "/var/tmp":
			m.Dir = s.varDirectory(n)
		case "/dev/shm":
			m.Dir.Volume.Kind = Dev
		}
		top, has := s.mounted(n, c, m.Dir, m.Name)
		if m.Top = top.Ref; has && c.Mounts != nil && m.Dir.Volume.Kind != Dev {
			var above Node
			above, has = c.Mounts.above(m.Top)
			m.Dir = above.Ref
		}
		if has {
			list = append(list, m)
		}
	}
	for _, m := range slices.Backward(c.Mounts.all()) {
		if m.Path != "" {
			list = append(list, m)
		}
	}
	return list
}

var systemTypes = [kinds]string{Image: "erofs", Shared: "tmpfs", Job: "tmpfs", Live: "hostfs", Dev: "devtmpfs", Proc: "proc", Sys: "sysfs", Namespaces: "nsfs"}

// givenTable is the job's first namespace, as it is until a guest changes it. Its mounts are in the order of given.
func (c *Context) givenTable(n *node.Node) *mountTable {
	list := c.given(n)
	tb := &mountTable{ID: c.firstNamespace(), Job: c.Job.Name(), Top: list[0].Top, Private: true}
	tb.index()
	for i, g := range list {
		v := g.Top.Volume
		m := &mount{ID: MountID(v.device()), Root: directorySite(g.Top), Given: true}
		for tb.find(m.ID) != nil {
			m.ID++
		}
		m.System = fileSystem{First: m.ID, Type: systemTypes[v.Kind], Source: systemTypes[v.Kind], ReadOnly: !v.mayChange() && v.Kind != Proc}
		if m.System.ReadOnly {
			m.Flags, m.Locked = abi.MS_RDONLY, abi.MS_RDONLY
		}
		if i > 0 {
			tb.placeGiven(m, list[:i+1])
		}
		tb.Mounts = append(tb.Mounts, m)
		tb.enter(m)
	}
	tb.Root = tb.Mounts[0].ID
	return tb
}

// placeGiven sets the parent and the point of the last of a list.
func (tb *mountTable) placeGiven(m *mount, list []Mount) {
	g, parent := list[len(list)-1], (*mount)(nil)
	for i, earlier := range tb.Mounts {
		hasPoint := earlier.Root.Volume == g.Dir.Volume && (!earlier.Root.isTop() || earlier.Root.Inode == g.Under)
		if hasPoint && (parent == nil || strings.HasPrefix(g.Path, list[i].Path+"/")) { // a volume may be mounted twice
			parent = earlier
		}
	}
	if parent == nil {
		parent = tb.Mounts[0]
	}
	at := Location{g.Dir, g.Name}
	if !slices.Contains(tb.Hidden, at) {
		tb.Hidden = append(tb.Hidden, at)
	}
	m.Parent, m.Point = tb.onTop(parent, site{beneath(slices.Index(tb.Hidden, at)), true, at})
}

// onTop returns the parent and the point for a new mount at a file of m, which others may cover already.
func (tb *mountTable) onTop(m *mount, file site) (int32, site) {
	if top := tb.topmost(m, file.Ref); top != nil {
		return top.ID, top.Root
	}
	return m.ID, file
}
