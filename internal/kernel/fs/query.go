package fs

import (
	"cmp"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// The calls on a path that change nothing.

// Stat describes the file.
func (p *Path) Stat(t *node.Task) (abi.Stat, error) {
	if err := p.find(t, wantAttributes); err != nil {
		return abi.Stat{}, err
	}
	if p.via != (caps.Cap{}) {
		return caps.DoCap[abi.Stat](t, &p.ask, p.via, new(caps.Stat))
	}
	s := part.Of(t.Node)
	if !p.byName() {
		return s.statOf(t, &p.ask, p.found)
	}
	a, err := s.acquire(t, &p.ask, p.found, wantTimes)
	if p.stale(err) {
		return p.Stat(t)
	}
	return a.stat(p.found.Ref), err
}

// Access checks mode, which is made of R_OK, W_OK and X_OK.
func (p *Path) Access(t *node.Task, mode uint32) error {
	for {
		if err := p.find(t, [...]want{wantName, abi.X_OK: wantAttributes}[mode&abi.X_OK]); err != nil || mode == 0 {
			return err
		}
		if mode&abi.X_OK != 0 && p.found.Type == abi.S_IFREG && p.restricted(abi.MS_NOEXEC) {
			return abi.EACCES
		}
		asksMode := p.caller.Credentials != nil || mode&abi.X_OK != 0 && p.found.Type != abi.S_IFDIR
		var err error
		if asksMode || !p.mayChangeFound() && mode&abi.W_OK != 0 {
			err = p.checks().file.of(func() error { return p.permit(t, p.found, mode, wantAttributes) })
		}
		if err == nil && p.found.Volume.Kind == Live {
			err = p.permitOnHost(t, mode)
		}
		if !p.stale(err) {
			return err
		}
	}
}

func (p *Path) permitOnHost(t *node.Task, mode uint32) error {
	a, err := part.Of(t.Node).attributesOf(t, &p.ask, p.found)
	if err == nil && p.found.Volume.Offline {
		err = p.checkCached(t, &a)
	}
	return cmp.Or(err, a.permitOnHost(mode))
}

// Readlink returns what a symbolic link says.
func (p *Path) Readlink(t *node.Task) (string, error) {
	if err := p.find(t, wantName); err != nil {
		return "", err
	}
	switch {
	case p.found.Type != abi.S_IFLNK && p.whole == "":
		return "", abi.ENOENT
	case p.found.Type != abi.S_IFLNK:
		return "", abi.EINVAL
	case p.found.Target != "":
		return p.found.Target, nil
	}
	m := p.progress()
	if !m.followed {
		link, err := p.link(t)
		switch {
		case err != nil:
			return "", err
		case link.At.Dir.Volume.writable() && p.caller.admits(&link.At.Dir.Volume):
			m.open = opened{Node: link.File, Dir: link.At.Dir, Name: link.At.Name, Since: link.At.Since, Mount: link.At.Mount, Path: link.Path}
		case link.Path != "":
			return link.Path, nil
		case link.Cap == caps.Cap{}:
			m.open = opened{Node: directory(link.Dir), Mount: link.Mount}
			m.namer.useTable(t.Node, &p.caller.Context, link.Mount, true)
		default:
			if m.open, err = p.identify(t, link.Cap, identify{ForName: true}); err != nil {
				return "", err
			}
		}
		m.followed = true
		m.namer.useTable(t.Node, &p.caller.Context, m.open.Mount, false)
	}
	m.namer.Root, m.namer.Mounts = p.caller.Root, p.caller.Mounts
	return m.open.presentPath(t, &m.locator, &m.namer)
}

// Directory returns the directory that the path names, as chdir needs.
func (p *Path) Directory(t *node.Task) (Ref, error) { return p.directory(t, abi.X_OK) }

func (p *Path) directory(t *node.Task, access uint32) (Ref, error) {
	if err := p.find(t, wantName); err != nil {
		return Ref{}, err
	}
	if p.found.Type != abi.S_IFDIR {
		return Ref{}, abi.ENOTDIR
	}
	return p.found.Ref, p.require(t, access, wantName)
}

// Endpoint returns what was bound to the socket's node that the path names.
func (p *Path) Endpoint(t *node.Task) (node.Name, error) {
	a, err := p.attributes(t)
	if err == nil {
		err = p.caller.Credentials.Permit(a.ownership(), abi.W_OK)
	}
	if err == nil && a.Endpoint == (node.Name{}) {
		err = abi.ECONNREFUSED
	}
	return a.Endpoint, err
}

// systemOf is the type of the file system that Linux has for an open file outside the tree, by what /proc/PID/fd shows for that.
func systemOf(name string) int64 {
	for _, kind := range []struct {
		prefix string
		magic  int64
	}{
		{"socket:", abi.SOCKFS_MAGIC}, {"anon_inode:[pidfd]", abi.PID_FS_MAGIC}, {"anon_inode:", abi.ANON_INODE_FS_MAGIC},
		{"/dev/pts/", abi.DEVPTS_SUPER_MAGIC}, {"/dev/", abi.TMPFS_MAGIC}, {"/", abi.MQUEUE_MAGIC},
	} {
		if strings.HasPrefix(name, kind.prefix) {
			return kind.magic
		}
	}
	return abi.PIPEFS_MAGIC
}

// Statfs describes the file's volume.
func (p *Path) Statfs(t *node.Task) (abi.Statfs, error) {
	if err := p.find(t, wantName); err != nil {
		return abi.Statfs{}, err
	}
	var shownAs string
	if p.found.Type == foreign {
		open, err := p.identify(t, p.via, identify{ForName: true}) // a FIFO is in the tree after all
		if err != nil {
			return abi.Statfs{}, err
		}
		p.found, shownAs = open.Node, open.Path
	}
	v := p.found.Volume
	st := abi.Statfs{
		Type: abi.TMPFS_MAGIC, BlockSize: abi.BlockSize, FragmentSize: abi.BlockSize, ID: v.device(),
		NameLength: abi.NAME_MAX, Flags: abi.ST_VALID | abi.ST_NOATIME,
	}
	if p.mounts != nil {
		flags := p.mounts.found.mount.inForce()
		st.Flags |= int64(flags&^abi.MS_NOSYMFOLLOW) | int64(count(flags&abi.MS_NOSYMFOLLOW != 0))*abi.ST_NOSYMFOLLOW
	}
	switch {
	case v.Kind == Namespaces:
		st.Type = abi.NSFS_MAGIC
	case v.Kind == Dev && (v.Number != 0 || p.found.Inode.Serial == ptsDirectory || p.found.Inode.Serial >= firstTerminal):
		st.Type = abi.DEVPTS_SUPER_MAGIC
	case p.found.Type == foreign:
		st.Type = systemOf(shownAs)
	case v.Kind == Image:
		st.Type, st.Flags = abi.EROFS_SUPER_MAGIC, st.Flags|abi.ST_RDONLY
		tree := part.Of(t.Node).tree(t.Node, v)
		for at := range image.Node(tree.Len()) {
			st.Blocks += uint64(tree.Size(at)+abi.BlockSize-1) / abi.BlockSize
		}
		st.Files, t.Node.Ticks = uint64(tree.Len()), t.Node.Ticks+uint64(tree.Len())
	case v.Kind == Proc:
		st.Type = abi.PROC_SUPER_MAGIC
	case v.Kind == Sys:
		st.Type = abi.SYSFS_MAGIC
	case v.Kind == Live:
		if err := addHostUsage(t, &p.ask, v, &st); err != nil {
			return abi.Statfs{}, err
		}
	case v.writable():
		if err := addUsage(t, &p.progress().round, !p.found.isInShm(), &st); err != nil {
			return abi.Statfs{}, err
		}
	}
	if v.isNamed() {
		err := applyQuota(t, &p.ask, v, &st)
		return st, err
	}
	return st, nil
}
