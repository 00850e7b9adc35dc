package chipfiles

import (
	"bytes"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

// A file is all that is known of a name, but its bytes.
type file struct {
	path string
	stat
	// listed is the inode number that its directory gave, before there was a stat.
	listed uint64
	target []byte
	xattrs []*archive.Xattr
	// link is an earlier name of the same file, if it has one.
	link []byte
}

func (f *file) is(kind uint32) bool { return f.Mode&abi.S_IFMT == kind }

// list returns all the chip's own files with their stats, in the order of their paths. It goes a level at a time, so that
// the number of round trips depends on the depth of the tree and not on its directories.
func (p *Proxy) list() ([]*file, error) {
	if err := p.checkRootIsShared(); err != nil {
		return nil, err
	}
	var level []*file
	for _, top := range archive.Tops {
		level = append(level, &file{path: top})
	}
	for _, name := range p.volumes {
		level = append(level, &file{path: archive.VolumesDir + name})
	}
	return p.listBelow(level)
}

// listBelow is list for some paths, and all that is in them.
func (p *Proxy) listBelow(level []*file) ([]*file, error) {
	return p.listWithin(level, p.lstat, func(*file) bool { return true })
}

// listWithin is listBelow for only the files that are wanted. It asks about each once look has given its stat.
func (p *Proxy) listWithin(level []*file, look func(string, *stat), wanted func(*file) bool) (all []*file, err error) {
	unwanted := func(f *file) bool { return p.vanishing.has(f.path) || !wanted(f) }
	for len(level) > 0 && err == nil {
		p.eachAtHome(level, func(f *file) { look(f.path, &f.stat) })
		err = p.flush()
		level = slices.DeleteFunc(level, unwanted)
		all = append(all, level...)
		dirs := slices.DeleteFunc(level, func(f *file) bool { return !f.is(abi.S_IFDIR) })
		level = nil
		const openAtOnce = 256
		for group := range p.byHome(dirs) {
			for some := range slices.Chunk(group, openAtOnce) {
				level = append(level, p.children(some)...)
			}
		}
	}
	slices.SortFunc(all, func(a, b *file) int { return strings.Compare(a.path, b.path) })
	return all, p.flush()
}

// noteLinks is for files in the order in which they are to be read.
func noteLinks(files []*file) {
	firstNames := map[uint64]string{} // by inode
	for _, f := range files {
		if first, known := firstNames[f.Inode]; known {
			f.link = []byte(first)
		} else if f.Links > 1 && !f.is(abi.S_IFDIR) {
			firstNames[f.Inode] = f.path
		}
	}
}

// children reads some directories side by side. A failure is left for the next flush.
func (p *Proxy) children(dirs []*file) (found []*file) {
	var unfinished []int
	fds := p.openAll(dirs, abi.O_RDONLY|abi.O_DIRECTORY)
	for i, fd := range fds {
		if fd != 0 {
			unfinished = append(unfinished, i)
		}
	}
	opened := unfinished
	for len(unfinished) > 0 && p.failure == nil {
		round := unfinished
		unfinished = nil
		for _, i := range round {
			p.call(p.vanishing.sparing(dirs[i].path, expect("listing", dirs[i].path, func(_ int64, entries []byte) error {
				if len(entries) > 0 {
					unfinished = append(unfinished, i)
				}
				found = appendDirents(found, dirs[i].path, entries)
				return nil
			})), sysGetdents, fds[i], countedOutput(maxTransfer/len(round)), maxTransfer/len(round))
		}
		_ = p.flush()
	}
	for _, i := range opened {
		p.close(dirs[i].path, fds[i])
	}
	return found
}

// appendDirents parses what getdents64 gives for a directory.
func appendDirents(files []*file, dir string, entries []byte) []*file {
	const lengthAt, nameAt = 16, 19
	for ; len(entries) > 0; entries = entries[le.Uint16(entries[lengthAt:]):] {
		name, _, _ := bytes.Cut(entries[nameAt:], []byte{0})
		if string(name) != "." && string(name) != ".." {
			files = append(files, &file{path: dir + "/" + string(name), listed: le.Uint64(entries)})
		}
	}
	return files
}

// describe fills in the targets of links and the extended attributes. It asks for sizes first, so that a batch holds many calls.
func (p *Proxy) describe(files []*file) error {
	listSizes := map[*file]countedOutput{}
	p.eachAtHome(files, func(f *file) {
		name := p.enter(f.path)
		p.call(func(size int64, _ []byte, errno error) error {
			if size > 0 {
				listSizes[f] = countedOutput(size)
			}
			if errno == abi.EOPNOTSUPP {
				return nil
			}
			return expect("reading the attributes of", f.path, nil)(size, nil, errno)
		}, sysLlistxattr, name, 0, 0)
		if f.is(abi.S_IFLNK) {
			p.readLink(f)
		}
	})
	if err := p.flush(); err != nil {
		return err
	}
	files, p.counter = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return listSizes[f] == 0 }), nil
	p.eachAtHome(files, func(f *file) { p.listXattrs(f, listSizes[f]) })
	if err := p.flush(); err != nil {
		return err
	}
	// With no buffer, a call gives the size. So the first round makes the buffers, and the second fills them.
	for range 2 {
		p.eachAtHome(files, func(f *file) {
			for _, x := range f.xattrs {
				p.getXattr(f, x)
			}
		})
		if err := p.flush(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Proxy) listXattrs(f *file, size countedOutput) {
	name := p.enter(f.path)
	p.call(expect("reading the attributes of", f.path, func(_ int64, names []byte) error {
		for _, key := range slices.Sorted(strings.FieldsFuncSeq(string(names), func(r rune) bool { return r == 0 })) {
			f.xattrs = append(f.xattrs, &archive.Xattr{Name: []byte(key)})
		}
		return nil
	}), sysLlistxattr, name, size, int(size))
}

func (p *Proxy) getXattr(f *file, x *archive.Xattr) {
	name := p.enter(f.path)
	p.call(expect("reading an attribute of", f.path, func(size int64, value []byte) error {
		x.Value = make([]byte, size)
		copy(x.Value, value)
		return nil
	}), sysLgetxattr, name, x.Name, structOutput(len(x.Value)), len(x.Value))
}

// readLink queues the reading of a link's target.
func (p *Proxy) readLink(f *file) {
	take := expect("reading the link", f.path, func(_ int64, target []byte) error {
		f.target = slices.Clone(target)
		return nil
	})
	p.call(p.unlessGone(f.path, func(size int64, target []byte, errno error) error {
		if errno == abi.EINVAL { // the name is no link any more
			errno = abi.ENOENT
		}
		return take(size, target, errno)
	}), sysReadlinkat, abi.AT_FDCWD, p.enter(f.path), countedOutput(maxPath), maxPath)
}
