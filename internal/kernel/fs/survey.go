package fs

import (
	"errors"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

func init() { codec.Register((*surveyFile)(nil)) }

// A Change is one way in which a job's volume differs from the tree that it started as.
type Change struct {
	// Path is relative to the top of its volume, and "." for that itself.
	Path string
	// Removed says that what the tree has at Path is gone with all below it, and nothing that can be saved has taken its place.
	Removed bool
	// Skipped says why what is at Path cannot be saved, if it cannot.
	Skipped string
	// Link is the Path of the first Change of the same file, if this is a later one.
	Link string

	Mode     image.Mode
	UID, GID uint32
	Xattrs   image.Xattrs
	Mtime    int64
	Ctime    int64
	Size     int64
	Target   string
	// A regular file's bytes are the immutable Content, if that is set. Otherwise Read them from File.
	Content image.Hash
	File    Ref
}

// TooLong is the Skipped of a file or directory whose path is longer than longestPath, or has more names than deepestPath.
// Linux has no such bounds, but every Change is sent with its whole path.
const TooLong = "its path is too long"

const (
	longestPath = 8 * abi.PATH_MAX
	deepestPath = abi.PATH_MAX / 2
)

// errIndexLost is Survey's name for the failure of checkIndex.
var errIndexLost = errors.New("the store has lost the index of its folder, and there is no other copy")

// A Survey lists what a job has changed, at its anchor. Its zero value is ready.
//
// No path is listed twice. A directory comes before what is in it, and what replaces one comes after the removals of
// what was in it. The cost is that of the directories that were changed: the rest of the base is never looked at.
type Survey struct {
	ask  node.Ask
	top  *finding
	list node.Round
}

// Step returns the changes below the top of one of the job's volumes, and is then ready for another.
func (s *Survey) Step(t *node.Task, top Ref) (Findings, error) {
	if !s.ask.Begun() {
		if !part.Of(t.Node).job(t.Node, top.Volume).touched[image.Root] {
			return Findings{}, nil
		}
		if top.Volume.checkIndex(t.Node) != nil {
			return Findings{}, errIndexLost
		}
		s.top = &finding{Change: Change{Path: "."}}
	}
	err := s.ask.Do(t, t.Node.ID, &surveyFile{File: directory(top), Was: top, found: s.top})
	if err == node.ErrWait {
		return Findings{}, err
	}
	found := s.top
	if s.ask, s.top = (node.Ask{}), nil; err != nil {
		return Findings{}, err
	}
	return newFindings(part.Of(t.Node).tree(t.Node, top.Volume), top.Volume, found), nil
}

// Names returns the first few in the top of a volume that began empty.
func (s *Survey) Names(t *node.Task, top Ref) (names []string, _ error) {
	if job := part.Of(t.Node).job(t.Node, top.Volume); !job.touched[image.Root] {
		return nil, nil
	}
	p, err := part.Of(t.Node).listWritable(t, &s.list, top, parentPosition)
	for _, l := range p.Names {
		names = append(names, l.Name)
	}
	return names, err
}

// surveyFile fills in the finding of one file that may differ from the base, and those of all that differs beneath it.
// It is served where it is made.
type surveyFile struct {
	File Node
	Was  Ref // the directory that the base has at its path, if both have one

	found    *finding
	length   int // of its path, with a slash before it
	depth    int
	begun    bool
	ask      node.Ask
	after    uint64
	listed   bool
	extended bool                // its extended attributes have yet to be read
	present  map[image.Node]bool // children of Was whose names are still there
	list     node.Round
	children node.Round
}

func (r *surveyFile) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	if !r.begun {
		a, err := s.acquire(t, &r.ask, r.File, wantTimes)
		if err != nil {
			return nil, err
		}
		r.found.Change = Change{
			Path: r.found.Path, Mode: image.Mode(a.Mode), Mtime: a.Mtime, Ctime: a.Ctime, Size: a.Size, Target: r.File.Target,
			Content: a.ownContent(), File: r.File.Ref, UID: a.UID, GID: a.GID,
		}
		r.listed, r.present = r.File.Type != abi.S_IFDIR, map[image.Node]bool{}
		r.begun, r.extended = true, a.Extended
	}
	if r.extended {
		list, err := askXattrs(t, &r.ask, readXattrs{File: r.File.Ref, Values: true})
		if err != nil {
			return nil, err
		}
		r.found.Xattrs, r.extended = packXattrs(list), false
	}
	for {
		if err := r.gather(); err != nil {
			return nil, err
		}
		if r.listed {
			r.noteMissing(t.Node)
			return nil, nil
		}
		p, err := s.listWritable(t, &r.list, r.File.Ref, max(r.after, parentPosition))
		if err != nil { // a directory that cannot be listed must not pass for an empty one
			return nil, err
		}
		for _, l := range p.Names {
			r.visit(t, l.Name, l.Entry)
			r.after = l.Position
		}
		r.listed = !p.More
	}
}

func (r *surveyFile) gather() error {
	if err := r.children.Wait(); err != nil {
		return err
	}
	for i := range r.children.Len() {
		if _, err := r.children.Answer(i); err != nil {
			return err
		}
	}
	r.children = node.Round{}
	return nil
}

func (r *surveyFile) visit(t *node.Task, name string, e Entry) {
	n, s, v := t.Node, part.Of(t.Node), r.File.Volume
	found := &finding{Change: Change{Path: name}, above: r.found}
	child := &surveyFile{File: v.node(e), found: found, length: r.length + 1 + len(name), depth: r.depth + 1}
	was := v.node(s.lookupBase(n, r.Was, name))
	if was.Type != 0 {
		found.at, _ = s.tree(n, v).Lookup(r.Was.node(), name)
		r.present[found.at] = true
		switch {
		case was.Inode == e.Inode && !s.differs(n, was):
			return
		case was.Type != e.Type:
			for at := range children(s.tree(n, v), was.node()) {
				r.remove(at)
			}
		case e.isDir():
			child.Was = was.Ref
		}
	}
	r.found.below = append(r.found.below, found)
	switch {
	case e.Type != abi.S_IFREG && e.Type != abi.S_IFDIR && e.Type != abi.S_IFLNK:
		found.Removed, found.Skipped = was.Type != 0, "it is a FIFO, socket or device"
	case child.length-1 > longestPath || child.depth > deepestPath:
		found.Skipped = TooLong
	default:
		r.children.Ask(t, n.ID, child)
	}
}

// differs reports whether a file of the base, or anything beneath it, may have changed.
func (s *state) differs(n *node.Node, file Node) bool {
	if file.Type == abi.S_IFDIR {
		job := s.job(n, file.Volume)
		return job != nil && job.touched[file.node()]
	}
	in := s.inodes.Get(file.Inode)
	return in != nil && in.modified
}

func (r *surveyFile) noteMissing(n *node.Node) {
	if !r.Was.inBase() {
		return
	}
	for child := range children(part.Of(n).tree(n, r.Was.Volume), r.Was.node()) {
		if !r.present[child] {
			r.remove(child)
		}
	}
}

func (r *surveyFile) remove(at image.Node) {
	r.found.below = append(r.found.below, &finding{Change: Change{Removed: true}, at: at})
}
