package image

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
)

// Entry describes one node to a Builder.
type Entry struct {
	Mode    Mode
	Mtime   int64  // Unix nanoseconds
	Size    int64  // of a file
	Content Hash   // of a file that is not empty
	Target  string // of a symbolic link

	UID, GID uint32
	Xattrs   Xattrs

	// Inode, unless it is zero, makes one file or link of all the entries that have it and are equal. Any number will do.
	Inode uint64
}

// Linux's limits on a name and on the target of a link.
const (
	maxName   = 255
	maxTarget = 4095
)

// Builder makes the index of a Tree. Equal trees give equal bytes, in whatever order they were
// added. The zero Builder holds an empty root.
type Builder struct {
	// Env is the KEY=VALUE pairs that the tree gives its programs, if it is an image.
	Env     []string
	root    draft
	linked  uint64 // how many files Link has given a number
	implied int
}

type draft struct {
	Entry
	children map[string]*draft
}

var impliedDir = Entry{Mode: Dir | 0o755}

// Add puts e at a slash-separated path from the root, and makes any missing directories above it.
// It replaces what was there, except that a directory keeps its children. It refuses a path that
// has ".." or leads through anything but directories, so no name can reach out of the tree.
func (b *Builder) Add(path string, e Entry) error {
	if err := e.check(); err != nil {
		return fmt.Errorf("%q: %w", path, err)
	}
	if b.root.Mode == 0 {
		b.root.Entry = impliedDir
	}
	at, made := &b.root, 0
	for name := range strings.SplitSeq(path, "/") {
		switch {
		case name == "" || name == ".":
			continue
		case name == ".." || len(name) > maxName || strings.IndexByte(name, 0) >= 0:
			return fmt.Errorf("%q: %q cannot be the name of a file", path, name)
		case at.Mode.Type() != Dir:
			return fmt.Errorf("%q: what holds %q is not a directory", path, name)
		}
		if at.children[name] == nil {
			made++
		}
		at = at.child(name)
	}
	b.implied += max(0, made-1)
	if e.Mode.Type() != Dir {
		if at == &b.root {
			return fmt.Errorf("%q: the root must be a directory", path)
		}
		at.children = nil
	}
	at.Entry = e
	return nil
}

// Link is Add for another name of what is at target, which must not be a directory. It follows no link.
func (b *Builder) Link(path, target string) error {
	const firstNumber = 1 << 32 // above those of BuilderOf
	file := b.find(target)
	if file == nil || file.Mode == 0 || file.Mode.Type() == Dir {
		return fmt.Errorf("%q is a hard link to %q, which is no earlier file", path, target)
	}
	if file.Inode == 0 {
		file.Inode = firstNumber + b.linked
		b.linked++
	}
	return b.Add(path, file.Entry)
}

// BuilderOf returns a Builder that holds what a tree has at and below a directory.
func BuilderOf(t *Tree, dir Node) *Builder {
	b := &Builder{root: *draftOf(t, dir)}
	if dir == Root {
		b.Env = t.Env()
	}
	return b
}

func draftOf(t *Tree, n Node) *draft {
	d := &draft{Entry: Entry{Mode: t.Mode(n), Mtime: t.Mtime(n), Size: t.Size(n), Content: t.Content(n), Target: t.Target(n), Xattrs: t.Xattrs(n)}}
	if d.UID, d.GID = t.Owner(n); t.Names(n) > 1 {
		d.Inode = uint64(t.FirstName(n))
	}
	if first, count := t.Children(n); count > 0 {
		d.children = make(map[string]*draft, count)
		for child := first; child < first+Node(count); child++ {
			d.children[t.Name(child)] = draftOf(t, child)
		}
	}
	return d
}

// Get returns what was added at path. It follows no link.
func (b *Builder) Get(path string) (Entry, bool) {
	at := b.find(path)
	if at == nil {
		return Entry{}, false
	}
	return at.Entry, true
}

func (b *Builder) find(path string) *draft {
	at := &b.root
	for name := range strings.SplitSeq(path, "/") {
		if at != nil && name != "" && name != "." {
			at = at.children[name]
		}
	}
	return at
}

// Names lists what is in the directory at path, in order. It follows no link.
func (b *Builder) Names(path string) []string {
	if dir := b.find(path); dir != nil {
		return slices.Sorted(maps.Keys(dir.children))
	}
	return nil
}

// Remove takes away what is at path, if anything, and all below it. It follows no link.
func (b *Builder) Remove(path string) {
	slash := strings.LastIndexByte(path, '/')
	if dir := b.find(path[:slash+1]); dir != nil {
		delete(dir.children, path[slash+1:])
	}
}

// mostLinks is how many symbolic links Linux follows in one path.
const mostLinks = 40

// Resolve follows the links in a path as a program would whose root is the tree. Names that are not there
// stay as they are. It fails if the links make a loop.
func (b *Builder) Resolve(path string) (string, error) {
	return Follow(path, &b.root, func(dir *draft, name string) (*draft, string) {
		if dir == nil {
			return nil, ""
		}
		child := dir.children[name]
		if child != nil && child.Mode.Type() == Symlink {
			return nil, child.Target
		}
		return child, ""
	})
}

// Follow follows the links in a path of a root file system, and fails if they make a loop. As on Linux, ".." of the root
// is the root. lookUp gives the target of a name that is a link, and otherwise its place, even if nothing is there.
func Follow[Place any](path string, root Place, lookUp func(dir Place, name string) (_ Place, target string)) (real string, _ error) {
	var names []string
	places := []Place{root} // and then that of each of the names
	for links, rest := 0, path; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		switch name {
		case "", ".":
			continue
		case "..":
			names = names[:max(0, len(names)-1)]
			continue
		}
		place, target := lookUp(places[len(names)], name)
		if target == "" {
			names = append(names, name)
			places = append(places[:len(names)], place)
			continue
		}
		links++
		if links > mostLinks {
			return "", fmt.Errorf("%q leads through a loop of symbolic links", path)
		}
		rest = target + "/" + rest
		if target[0] == '/' {
			names = nil
		}
	}
	return strings.Join(names, "/"), nil
}

// Below returns a Builder whose root is the directory at path, which must exist. The two share what is in that.
func (b *Builder) Below(path string) *Builder {
	below := *b
	below.root = *b.find(path)
	return &below
}

// Implied counts the missing directories that Add has made.
func (b *Builder) Implied() int { return b.implied }

// MakeDirectories is mkdir -p. It does nothing if a file is in the way.
func (b *Builder) MakeDirectories(path string) {
	if resolved, err := b.Resolve(path); err == nil && b.find(resolved) == nil {
		_ = b.Add(resolved, impliedDir)
	}
}

func (e Entry) check() error {
	switch e.Mode.Type() {
	case Dir:
	case Regular:
		if e.Size < 0 || (e.Size == 0) != (e.Content == Hash{}) {
			return fmt.Errorf("a size of %d does not go with content %v", e.Size, e.Content)
		}
	case Symlink:
		if e.Target == "" || len(e.Target) > maxTarget || strings.IndexByte(e.Target, 0) >= 0 {
			return fmt.Errorf("%q cannot be the target of a link", e.Target)
		}
	default:
		return fmt.Errorf("mode %#o is not that of a file, directory or symbolic link", e.Mode)
	}
	return nil
}

func (d *draft) child(name string) *draft {
	c := d.children[name]
	if c == nil {
		if d.children == nil {
			d.children = map[string]*draft{}
		}
		c = &draft{Entry: impliedDir}
		d.children[name] = c
	}
	return c
}

// placed is a draft that has been given its number.
type placed struct {
	*draft
	name          string
	parent, first Node
	subdirs       uint32
}

func (b *Builder) breadthFirst() []placed {
	if b.root.Mode == 0 {
		b.root.Entry = impliedDir
	}
	nodes := []placed{{draft: &b.root}}
	for n := 0; n < len(nodes); n++ {
		children := nodes[n].children
		if len(children) == 0 {
			continue
		}
		nodes[n].first = Node(len(nodes))
		for _, name := range slices.Sorted(maps.Keys(children)) {
			nodes = append(nodes, placed{draft: children[name], name: name, parent: Node(n)})
			if children[name].Mode.Type() == Dir {
				nodes[n].subdirs++
			}
		}
	}
	return nodes
}

// Index returns the bytes that Open reads. Their Sum names the tree.
func (b *Builder) Index() []byte {
	nodes := b.breadthFirst()
	slots := 2 << bits.Len(uint(len(nodes))) // at most half full
	slotsAt := headerSize + len(nodes)*recordSize
	index := make([]byte, slotsAt+slots*4)
	var text []byte
	for n, p := range nodes {
		text = p.encode(index[headerSize+n*recordSize:], text)
		if n == 0 {
			continue
		}
		slot := int(firstSlot(p.parent, p.name)) & (slots - 1)
		for le.Uint32(index[slotsAt+slot*4:]) != 0 {
			slot = (slot + 1) & (slots - 1)
		}
		le.PutUint32(index[slotsAt+slot*4:], uint32(n))
	}
	encodeNames(nodes, index[headerSize:])
	copy(index, IndexMagic)
	le.PutUint32(index[8:], uint32(len(nodes)))
	le.PutUint32(index[12:], uint32(slots))
	le.PutUint32(index[16:], uint32(len(text)))
	annex := encodeAnnex(nodes, b.Env)
	le.PutUint32(index[20:], uint32(len(annex)))
	return append(append(index, text...), annex...)
}

// encodeNames joins the records of each file that has more names than one.
func encodeNames(nodes []placed, records []byte) {
	files := map[Entry][]Node{}
	for n, p := range nodes {
		if p.Inode != 0 && p.Mode.Type() != Dir {
			files[p.Entry] = append(files[p.Entry], Node(n))
		}
	}
	for _, p := range nodes {
		if p.Inode == 0 {
			continue
		}
		names := files[p.Entry]
		for i := 0; i < len(names) && len(names) > 1; i++ {
			record := records[int(names[i])*recordSize:]
			le.PutUint32(record[firstNameAt(p.Mode):], uint32(names[0]))
			le.PutUint32(record[atNames:], uint32(len(names)))
			if i+1 < len(names) {
				le.PutUint32(record[atNextName:], uint32(names[i+1]))
			}
		}
		delete(files, p.Entry)
	}
}

func (p placed) encode(record, text []byte) []byte {
	le.PutUint32(record[atParent:], uint32(p.parent))
	le.PutUint32(record[atName:], uint32(len(text)))
	le.PutUint16(record[atNameLen:], uint16(len(p.name)))
	le.PutUint16(record[atMode:], uint16(p.Mode))
	le.PutUint64(record[atMtime:], uint64(p.Mtime))
	text = append(text, p.name...)
	switch p.Mode.Type() {
	case Dir:
		le.PutUint32(record[atFirst:], uint32(p.first))
		le.PutUint32(record[atChildren:], uint32(len(p.children)))
		le.PutUint32(record[atSubdirs:], p.subdirs)
	case Regular:
		le.PutUint64(record[atSize:], uint64(p.Size))
		copy(record[atContent:], p.Content[:])
	case Symlink:
		le.PutUint32(record[atFirst:], uint32(len(text)))
		le.PutUint64(record[atSize:], uint64(len(p.Target)))
		text = append(text, p.Target...)
	}
	return text
}
