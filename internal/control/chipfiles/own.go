package chipfiles

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// A FileID tells a file from all others of a chip.
type FileID struct{ Device, Inode uint64 }

// Identify returns that of a file.
func (p *Proxy) Identify(file string) (FileID, error) {
	var st stat
	p.lstat(file, &st)
	err := p.flush()
	return FileID{st.Device, st.Inode}, err
}

// MountedDevices lists those of the program's mounts. A volume keeps its device when it is removed, and no later one gets that.
// It mounts /proc again if a job has taken that away. If it cannot, it lists none, and the Proxy can still be used.
func (p *Proxy) MountedDevices() (devices []uint64, _ error) {
	const mountinfo = "/proc/self/mountinfo"
	isThere := func() (is bool) {
		p.call(func(_ int64, _ []byte, errno error) error { is = errno == nil; return nil },
			sysFstatat, abi.AT_FDCWD, mountinfo, structOutput(unsafe.Sizeof(stat{})), 0)
		return p.flush() == nil && is
	}
	if !isThere() {
		if p.call(func(int64, []byte, error) error { return nil }, sysMount, "proc", "/proc", "proc", 0, 0); !isThere() {
			return nil, p.flush()
		}
	}
	var table strings.Builder
	if err := p.readToEnd(&file{path: mountinfo}, abi.O_RDONLY, &table); err != nil {
		return nil, err
	}
	for line := range strings.Lines(table.String()) {
		var id, parent, major, minor uint32
		if _, err := fmt.Sscanf(line, "%d %d %d:%d", &id, &parent, &major, &minor); err != nil {
			return nil, fmt.Errorf("the mount %q: %w", line, err)
		}
		devices = append(devices, abi.Device(major, minor))
	}
	return devices, nil
}

// An OwnTree is the listing of one of a job's own file systems. It is for a chip whose kernels cannot list that themselves.
type OwnTree struct {
	// Mounts has what is mounted in it, by where that is now. A volume that has been removed has the zero FileID.
	Mounts map[string]FileID

	top   string
	first *file
	files []*file
}

// ListOwn lists the one at top. It enters no other file system.
func (p *Proxy) ListOwn(top string) (*OwnTree, error) {
	p.inView, top = true, strings.TrimSuffix(top, "/")
	tree := &OwnTree{Mounts: map[string]FileID{}, top: top, first: &file{path: top + "/."}}
	look := func(file string, into *stat) {
		if file == tree.first.path {
			p.lstat(file, into)
		} else {
			p.lstatOr(abi.ESTALE, file, into)
		}
	}
	var err error
	tree.files, err = p.listWithin([]*file{tree.first}, look, func(f *file) bool {
		if f.Device != tree.first.Device {
			tree.Mounts[path.Clean(f.path)] = FileID{f.Device, f.Inode}
		}
		return f.Device == tree.first.Device
	})
	return tree, err
}

// ReadOwn gives a sink what differs between such a file system and the tree that it began as: the entries that follow an archive.View.
func (p *Proxy) ReadOwn(tree *OwnTree, base *image.Tree, sink archive.Sink) error {
	top, first, files, there := tree.top, tree.first, tree.files, map[string]bool{}
	relative := func(file string) string { return path.Clean("/" + strings.TrimPrefix(file, top+"/"))[1:] }
	for _, f := range files {
		there[relative(f.path)] = true
	}
	for point := range tree.Mounts {
		there[relative(point)] = true
	}
	var changed []*file
	var gone []*archive.Entry
	for _, f := range files {
		node, existed := base.Find(relative(f.path))
		if !slices.Contains([]uint32{abi.S_IFREG, abi.S_IFDIR, abi.S_IFLNK}, f.Mode&abi.S_IFMT) {
			if existed {
				gone = append(gone, &archive.Entry{Path: []byte(f.path)})
			}
			continue
		}
		existed = existed && base.Mode(node).Type() == image.Mode(f.Mode).Type()
		if existed && f.is(abi.S_IFDIR) {
			child, count := base.Children(node)
			for i := range image.Node(count) {
				if name := base.Path(child + i); !there[name] {
					gone = append(gone, &archive.Entry{Path: []byte(top + "/" + name)})
				}
			}
		}
		// A file of the tree has its place there for a number, and its mtime for a ctime until it is changed.
		const firstInode = 2
		isSame := existed && f.Inode == uint64(base.FirstName(node))+firstInode && nanoseconds(f.Ctime) == base.Mtime(node)
		if f == first || !isSame {
			changed = append(changed, f)
		}
	}
	if err := p.describe(changed); err != nil {
		return err
	}
	noteLinks(changed)
	err := p.readFiles(changed, fromRoot{sink})
	for i := 0; i < len(gone) && err == nil; i++ {
		err = fromRoot{sink}.Put(gone[i])
	}
	return err
}

// fromRoot makes the paths of entries relative.
type fromRoot struct{ archive.Sink }

func (s fromRoot) Put(record proto.Message) error {
	if e, isEntry := record.(*archive.Entry); isEntry {
		if e.Path = []byte(path.Clean(string(e.Path))[1:]); len(e.Link) > 0 {
			e.Link = []byte(path.Clean(string(e.Link))[1:])
		}
	}
	return s.Sink.Put(record)
}
