package fs

import (
	"path"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/image"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*surveyFile)(nil), []Change(nil)) }

// A Change is one way in which a job's folder differs from the tree that it started as.
type Change struct {
	// Path is relative to the top of its volume, and "." for that itself.
	Path string
	// Removed says that what the tree has at Path is gone, and nothing that can be copied back has taken its place.
	Removed bool
	// Skipped says why what is at Path cannot be copied back, if it cannot.
	Skipped string
	// Origin is the path that the tree has it at, if that is another.
	Origin string

	Mode     image.Mode
	UID, GID uint32
	Xattrs   image.Xattrs
	Mtime    int64
	Size     int64
	Target   string
	// A regular file's bytes are the immutable Content, if that is set. Otherwise Read them from File.
	Content image.Hash
	File    Ref
}

// TooLong is the Skipped of a file or directory whose path is longer than longestPath, or has more names than deepestPath.
// Linux has no such bounds, but every Change holds its whole path.
const TooLong = "its path is too long"

const (
	longestPath = 8 * abi.PATH_MAX
	deepestPath = abi.PATH_MAX / 2
)

// A Survey lists what a job has changed, at its anchor. Its zero value is ready.
//
// No path is listed twice. A directory comes before what is in it, and after what was in it if it is
// gone. The cost is that of the directories that were changed: the rest of the base is never looked at.
type Survey struct {
	ask  node.Ask
	list node.Round
}

// Step returns the changes below the top of one of the job's volumes, and is then ready for another.
func (s *Survey) Step(t *node.Task, top Ref) ([]Change, error) {
	if job := part.Of(t.Node).job(t.Node, top.Volume); !s.ask.Begun() && !job.touched[image.Root] {
		return nil, nil
	}
	changes, err := node.Do[[]Change](t, &s.ask, t.Node.ID, &surveyFile{File: directory(top), Path: ".", Was: top})
	if err != node.ErrWait {
		s.ask = node.Ask{}
	}
	if err != nil {
		return nil, err
	}
	return withOtherNames(part.Of(t.Node).tree(t.Node, top.Volume), changes), nil
}

// withOtherNames adds the names that files of the base still have there, if they are listed under another. A client
// can keep two names one file only if it is told of both.
func withOtherNames(tree *image.Tree, changes []Change) []Change {
	var listed map[string]bool
	done := map[image.Node]bool{}
	for _, c := range changes {
		file := c.File.node()
		if !c.File.inBase() || c.Mode.Type() == image.Dir || c.Origin == "" && tree.Names(file) == 1 || done[file] {
			continue
		}
		if done[file] = true; listed == nil {
			listed = make(map[string]bool, len(changes))
			for _, c := range changes {
				listed[c.Path] = true
			}
		}
		for name := range tree.AllNames(file) {
			if c.Path, c.Origin = tree.Path(name), ""; !listed[c.Path] { // so it is neither removed nor replaced
				changes = append(changes, c)
			}
		}
	}
	return changes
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

// surveyFile describes one file that may differ from the base, and all that differs beneath it.
type surveyFile struct {
	File Node
	Path string
	Was  Ref // the directory that the base has at Path, if both have one

	changes  []Change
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
	if r.changes == nil {
		a, err := s.acquire(t, &r.ask, r.File, wantTimes)
		if err != nil {
			return nil, err
		}
		r.changes = []Change{{
			Path: r.Path, Mode: image.Mode(a.Mode), Mtime: a.Mtime, Size: a.Size, Target: r.File.Target,
			Content: a.Content, File: r.File.Ref, UID: a.UID, GID: a.GID,
		}}
		r.listed, r.present = r.File.Type != abi.S_IFDIR, map[image.Node]bool{}
		r.extended = a.Extended
		if r.File.inBase() && r.Path != "." {
			if origin := s.tree(t.Node, r.File.Volume).Path(r.File.node()); origin != r.Path {
				r.changes[0].Origin = origin
			}
		}
	}
	if r.extended {
		list, err := askXattrs(t, &r.ask, readXattrs{File: r.File.Ref, Values: true})
		if err != nil {
			return nil, err
		}
		r.changes[0].Xattrs, r.extended = packXattrs(list), false
	}
	for {
		if err := r.gather(); err != nil {
			return nil, err
		}
		if r.listed {
			r.noteMissing(t.Node)
			return r.changes, nil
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
		answer, err := r.children.Answer(i)
		if err != nil {
			return err
		}
		changes, _ := answer.([]Change)
		r.changes = append(r.changes, changes...)
	}
	r.children = node.Round{}
	return nil
}

func (r *surveyFile) visit(t *node.Task, name string, e Entry) {
	n, s, v := t.Node, part.Of(t.Node), r.File.Volume
	child := &surveyFile{File: v.node(e), Path: path.Join(r.Path, name)}
	was := v.node(s.lookupBase(n, r.Was, name))
	if was.Type != 0 {
		at, _ := s.tree(n, v).Lookup(r.Was.node(), name)
		r.present[at] = true
		switch {
		case was.Inode == e.Inode && !s.differs(n, was):
			return
		case was.Type != e.Type:
			r.removeBeneath(s.tree(n, v), was.node())
		case e.isDir():
			child.Was = was.Ref
		}
	}
	switch {
	case e.Type != abi.S_IFREG && e.Type != abi.S_IFDIR && e.Type != abi.S_IFLNK:
		r.changes = append(r.changes, Change{Path: child.Path, Removed: was.Type != 0, Skipped: "it is a FIFO, socket or device"})
	case len(child.Path) > longestPath || strings.Count(child.Path, "/") >= deepestPath:
		r.changes = append(r.changes, Change{Path: child.Path, Skipped: TooLong})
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
	tree := part.Of(n).tree(n, r.Was.Volume)
	for child := range children(tree, r.Was.node()) {
		if !r.present[child] {
			r.remove(tree, child)
		}
	}
}

func (r *surveyFile) remove(tree *image.Tree, at image.Node) {
	r.removeBeneath(tree, at)
	r.changes = append(r.changes, Change{Path: tree.Path(at), Removed: true, Mode: tree.Mode(at)})
}

func (r *surveyFile) removeBeneath(tree *image.Tree, at image.Node) {
	for child := range children(tree, at) {
		r.remove(tree, child)
	}
}
