package chipfiles

import (
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// ReadOwn gives a sink what differs between one of a job's own file systems, which is at top, and the tree that it began as: the entries
// that follow an archive.View. It enters no other file system, and does not look at a path that isCovered.
//
// It is for a chip whose kernels cannot list that themselves.
func (p *Proxy) ReadOwn(top string, base *image.Tree, isCovered func(string) bool, sink archive.Sink) error {
	top = strings.TrimSuffix(top, "/")
	first, there := &file{path: top + "/."}, map[string]bool{}
	relative := func(file string) string { return path.Clean("/" + strings.TrimPrefix(file, top+"/"))[1:] }
	files, err := p.listWithin([]*file{first}, func(f *file) bool {
		there[relative(f.path)] = true
		return f == first || !isCovered(path.Clean(f.path)) && (f.Mode == 0 || f.Device == first.Device)
	})
	if err != nil {
		return err
	}
	var changed []*file
	var gone []*archive.Entry
	for _, f := range files {
		node, existed := base.Find(relative(f.path))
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
		if (f == first || !isSame) && slices.Contains([]uint32{abi.S_IFREG, abi.S_IFDIR, abi.S_IFLNK}, f.Mode&abi.S_IFMT) {
			changed = append(changed, f)
		}
	}
	if err := p.describe(changed); err != nil {
		return err
	}
	noteLinks(changed)
	err = p.readFiles(changed, fromRoot{sink})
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
