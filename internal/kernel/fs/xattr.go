package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

// Extended attributes are kept with the inode, and are not granted. Attributes.Extended is, so that asking a file which has
// none, as cp, tar and ls do of every file, takes no more messages than a stat.

func init() { codec.Register(SetXattr{}, readXattrs{}, []Xattr(nil)) }

const (
	// LargestXattr bounds a value, and a list of names.
	LargestXattr = 64 << 10
	// mostXattrBytes bounds all of one file's.
	mostXattrBytes = 4 * LargestXattr
	xattrOverhead  = 64
)

// An Xattr is an extended attribute. Its Value is never changed in place.
type Xattr struct {
	Name  string
	Value []byte
}

type xattrs struct {
	list  []Xattr
	bytes int
}

func (x Xattr) cost() int { return len(x.Name) + len(x.Value) + xattrOverhead }

// checkXattr refuses the names of no namespace that a writable volume has. Those of ACLs are among them.
func checkXattr(name string) error {
	switch space, rest, dotted := strings.Cut(name, "."); {
	case !dotted || space != "user" && space != "trusted" && space != "security":
		return abi.EOPNOTSUPP
	case rest == "":
		return abi.EINVAL
	}
	return nil
}

// SetXattr is the Edit that sets an extended attribute, or removes it.
type SetXattr struct {
	Xattr
	MustBeNew, MustExist, Remove bool
}

func (e SetXattr) apply(t *node.Task, in *inode) (any, error) {
	if kind := in.Mode & abi.S_IFMT; kind != abi.S_IFREG && kind != abi.S_IFDIR && strings.HasPrefix(e.Name, "user.") {
		return nil, abi.EPERM
	} else if err := checkXattr(e.Name); err != nil {
		return nil, err
	}
	var next xattrs
	if in.xattrs != nil {
		next = *in.xattrs
	}
	i, old := slices.IndexFunc(next.list, func(x Xattr) bool { return x.Name == e.Name }), next.bytes
	switch {
	case i >= 0 && e.MustBeNew:
		return nil, abi.EEXIST
	case i < 0 && e.MustExist:
		return nil, abi.ENODATA
	case i >= 0:
		next = xattrs{slices.Concat(next.list[:i], next.list[i+1:]), next.bytes - next.list[i].cost()}
	}
	if !e.Remove {
		next = xattrs{append(slices.Clip(next.list), e.Xattr), next.bytes + e.cost()}
	}
	if next.bytes > mostXattrBytes || !caps.Reserve(t.Node, next.bytes-old) {
		return nil, abi.ENOSPC
	}
	in.xattrs, in.Extended, in.Ctime = &next, len(next.list) > 0, t.Node.ChangeTime()
	return nil, nil
}

// Xattrs returns the file's extended attribute of that name, or with no name all of them without their values.
func (p *Path) Xattrs(t *node.Task, name string) ([]Xattr, error) {
	for {
		list, err := p.xattrs(t, name)
		if !p.stale(err) {
			return list, err
		}
	}
}

func (p *Path) xattrs(t *node.Task, name string) (list []Xattr, err error) {
	if err := p.find(t, wantAttributes); err != nil {
		return nil, err
	}
	supported := p.found.Type != foreign && p.found.Volume.writable()
	switch {
	case name == "" && !supported:
		return nil, nil
	case strings.HasPrefix(name, "user.") && p.found.Type != abi.S_IFREG && p.found.Type != abi.S_IFDIR:
		return nil, abi.ENODATA
	case !supported:
		return nil, abi.EOPNOTSUPP
	case name != "" && checkXattr(name) != nil:
		return nil, checkXattr(name)
	}
	if a, known := part.Of(t.Node).peekAttributes(t.Node, p.found); p.ask.Begun() || !known || a.Extended {
		list, err = node.Do[[]Xattr](t, &p.ask, p.found.Inode.Home, readXattrs{p.found.Ref, name})
	}
	if err == nil && name != "" && len(list) == 0 {
		err = abi.ENODATA
	}
	return list, err
}

type readXattrs struct {
	File Ref
	Name string
}

func (r readXattrs) Serve(t *node.Task) (any, error) {
	in, err := part.Of(t.Node).inode(t.Node, r.File)
	if err != nil || !in.Extended {
		return nil, err
	}
	var list []Xattr
	for _, x := range in.xattrs.list {
		if r.Name == "" {
			list = append(list, Xattr{Name: x.Name})
		} else if r.Name == x.Name {
			list = append(list, x)
		}
	}
	return list, nil
}
