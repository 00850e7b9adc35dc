package fs

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

// Extended attributes are kept with the inode, and are not granted. Attributes.Extended is, so that asking a file which has
// none, as cp, tar and ls do of every file, takes no more messages than a stat.

func init() { codec.Register(SetXattr{}, readXattrs{}, protocolOf{}, []Xattr(nil)) }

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
	bytes int // reserved for them, which those of the base are not until they change
}

func (x *xattrs) size() int {
	if x == nil {
		return 0
	}
	return x.bytes
}

func (x Xattr) cost() int { return len(x.Name) + len(x.Value) + xattrOverhead }

// checkXattr refuses the names of no namespace that a writable volume has. Those of ACLs are among them.
func checkXattr(name string) error {
	switch _, rest, _ := strings.Cut(name, "."); {
	case !image.IsXattrName(name):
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
	By                           *cred.Credentials
}

// permit refuses the caller.
func (e SetXattr) permit(file cred.File) error {
	switch space, _, spaced := strings.Cut(e.Name, "."); {
	case !spaced:
	case e.Name == cred.FileCapabilities:
		if _, valid := cred.ParseGranted(e.Value); !valid && !e.Remove {
			return abi.EINVAL
		} else if !e.By.Capable(abi.CAP_SETFCAP) {
			return abi.EPERM
		}
		return nil
	case space == "trusted" || space == "security":
		if !e.By.Capable(abi.CAP_SYS_ADMIN) {
			return abi.EPERM
		}
		return nil
	case space == "system":
		return nil
	case space != "user", file.Mode&abi.S_IFMT == abi.S_IFREG:
	case file.Mode&abi.S_IFMT != abi.S_IFDIR, e.By.BoundBySticky(file):
		return abi.EPERM
	}
	return e.By.Permit(file, abi.W_OK)
}

func (e SetXattr) apply(t *node.Task, in *inode) (any, error) {
	if err := e.permit(in.ownership()); err != nil {
		return nil, err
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
		next.list = slices.Concat(next.list[:i], next.list[i+1:])
	}
	if !e.Remove {
		next.list = append(slices.Clip(next.list), e.Xattr)
	}
	names := 0
	next.bytes = 0
	for _, x := range next.list {
		next.bytes, names = next.bytes+x.cost(), names+len(x.Name)+1
	}
	if i < 0 && !e.Remove && names > LargestXattr { // nobody could list them, not even an export
		return nil, abi.ENOSPC
	}
	if next.bytes > old && next.bytes <= mostXattrBytes {
		if err := in.awaitRecords(t, in.Links, next.bytes); err != nil {
			return nil, err
		}
		if err := vm.Of(t.Node).AwaitKeep(t, uint64(next.bytes-old)); err != nil {
			return nil, err
		}
	}
	if next.bytes > mostXattrBytes || !caps.Reserve(t.Node, next.bytes-old) {
		return nil, abi.ENOSPC
	}
	vm.Of(t.Node).Keep(int64(next.bytes - old))
	in.xattrs, in.Extended = &next, len(next.list) > 0
	in.changed(t.Node)
	return nil, nil
}

// dropCapabilities is for a file that has been written or given away.
func (in *inode) dropCapabilities() {
	if !in.Extended || in.directory != nil {
		return
	}
	list := slices.DeleteFunc(slices.Clone(in.xattrs.list), func(x Xattr) bool { return x.Name == cred.FileCapabilities })
	in.xattrs, in.Extended = &xattrs{list, in.xattrs.bytes}, len(list) > 0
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
	if p.found.Type == foreign && (name == "" || name == protocolXattr) {
		return caps.DoCap[[]Xattr](t, &p.ask, p.via, protocolOf{Value: name != ""})
	}
	supported := p.found.Type != foreign && !p.found.Volume.computed()
	switch {
	case name == "" && !supported:
		return nil, nil
	case strings.HasPrefix(name, "user.") && p.found.Type != abi.S_IFREG && p.found.Type != abi.S_IFDIR:
		return nil, abi.ENODATA
	case !supported:
		return nil, abi.EOPNOTSUPP
	}
	if space, _, spaced := strings.Cut(name, "."); name != "" && (!spaced || space != "trusted" && space != "security" && space != "system") {
		if err := p.require(t, abi.R_OK, wantAttributes); err != nil {
			return nil, err
		}
	}
	if err := checkXattr(name); name != "" && err != nil {
		return nil, err
	}
	if a, known := part.Of(t.Node).peekAttributes(t.Node, p.found); p.ask.Begun() || !known || a.Extended {
		list, err = askXattrs(t, &p.ask, readXattrs{File: p.found.Ref, Name: name})
	}
	if err == nil && name != "" && len(list) == 0 {
		err = abi.ENODATA
	}
	return list, err
}

const protocolXattr = "system.sockprotoname"

// protocolOf is the Operation that gives a socket's one extended attribute. The other files that are not of the tree have none.
type protocolOf struct{ Value bool }

func (op protocolOf) Apply(_ *node.Task, d *caps.Description) (any, error) {
	if socket, is := d.File().(interface{ Protocol() string }); is {
		return []Xattr{{protocolXattr, []byte(socket.Protocol() + "\x00")}}, nil
	} else if op.Value {
		return nil, abi.EOPNOTSUPP
	}
	return []Xattr(nil), nil
}

// readXattrs asks for one attribute, or with no Name for all the names.
type readXattrs struct {
	File Ref
	Name string
	// Values asks for those with all the names.
	Values bool
}

func askXattrs(t *node.Task, ask *node.Ask, r readXattrs) ([]Xattr, error) {
	if r.File.Volume.Kind == Image {
		return r.choose(part.Of(t.Node).treeXattrs(t.Node, r.File)), nil
	}
	return node.Do[[]Xattr](t, ask, r.File.Inode.Home, r)
}

func (r readXattrs) Serve(t *node.Task) (any, error) {
	in, err := part.Of(t.Node).inode(t.Node, r.File)
	if err != nil || !in.Extended {
		return nil, err
	}
	return r.choose(in.xattrs.list), nil
}

func (r readXattrs) choose(all []Xattr) (list []Xattr) {
	for _, x := range all {
		if r.Values || r.Name == x.Name {
			list = append(list, x)
		} else if r.Name == "" {
			list = append(list, Xattr{Name: x.Name})
		}
	}
	return list
}

// treeXattrs returns those that a file has in the image, or in its volume's base.
func (s *state) treeXattrs(n *node.Node, r Ref) (list []Xattr) {
	for name, value := range s.tree(n, r.Volume).Xattrs(r.node()).All() {
		list = append(list, Xattr{name, []byte(value)})
	}
	return list
}

func packXattrs(list []Xattr) image.Xattrs {
	values := map[string]string{}
	for _, x := range list {
		values[x.Name] = string(x.Value)
	}
	return image.MakeXattrs(values)
}
