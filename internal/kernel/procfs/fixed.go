// Package procfs computes /proc and /sys: the parts that libc, Go, nproc and ps read.
//
// Nothing is kept. A file's number says what it is, and its text is made when it is read, by asking the
// homes of what it describes. Only a few settings (settings.go), and a thread's name, can be written.
package procfs

import (
	"path"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() {
	fs.Provide(fs.Proc, processes{newFixed(slices.Concat(chipFiles, sysvFiles, settingFiles()))})
	fs.Provide(fs.Sys, newFixed(sysFiles))
}

// A reader makes a file's text, in steps. cpu is the number that stood for the "#" in its path.
type reader func(t *node.Task, q *fs.Query, cpu int) (string, error)

// text is a reader that asks no other kernel.
func text(f func(n *node.Node, cpu int) string) reader {
	return func(t *node.Task, _ *fs.Query, cpu int) (string, error) { return f(t.Node, cpu) + "\n", nil }
}

func constant(s string) reader { return text(func(*node.Node, int) string { return s }) }

// A fixedFile is at a path in which one name may end in "#", which stands for the number of each CPU.
// Without a reader it is a directory.
type fixedFile struct {
	path string
	read reader
}

// fixed is a Provider whose names never change. A file's number is its place, with its CPU above that.
type fixed []fixedFile

const cpuShift = 8

// newFixed adds the directories that the paths imply.
func newFixed(files []fixedFile) fixed {
	all := fixed{{path: "."}}
	for _, f := range files {
		for dir := path.Dir(f.path); all.find(dir) < 0; dir = path.Dir(dir) {
			all = append(all, fixedFile{path: dir})
		}
		all = append(all, f)
	}
	return all
}

func (f fixed) find(path string) int {
	return slices.IndexFunc(f, func(file fixedFile) bool { return file.path == path })
}

func (f fixed) split(file uint64) (fixedFile, int) { return f[uint8(file)], int(file >> cpuShift) }

func (f fixed) entry(place, cpu int) fs.Entry {
	if !strings.Contains(f[place].path, "#") {
		cpu = 0
	}
	file := uint64(place | cpu<<cpuShift)
	return fs.Entry{Inode: node.Name{Serial: file}, Type: f.Attributes(file).Mode & abi.S_IFMT}
}

func (f fixed) name(place, cpu int) string {
	return strings.Replace(path.Base(f[place].path), "#", strconv.Itoa(cpu), 1)
}

func (f fixed) Lookup(t *node.Task, _ *fs.Query, dir uint64, name string) (fs.Entry, error) {
	in, cpu := f.split(dir)
	if name == ".." {
		up := f.entry(f.find(path.Dir(in.path)), cpu)
		up.Target = f.name(int(uint8(dir)), cpu)
		return up, nil
	}
	if strings.Contains(name, "#") {
		return fs.Entry{}, nil
	}
	stem := strings.TrimRight(name, "0123456789")
	if number, ok := parseNumber(name[len(stem):]); ok && number < t.Node.Kernels() {
		if place := f.find(path.Join(in.path, stem+"#")); place >= 0 {
			return f.entry(place, number), nil
		}
	}
	if place := f.find(path.Join(in.path, name)); place >= 0 {
		return f.entry(place, cpu), nil
	}
	return fs.Entry{}, nil
}

// parseNumber reads a number of at most 30 bits, written in the one usual way.
func parseNumber(s string) (int, bool) {
	number, err := strconv.ParseUint(s, 10, 30)
	return int(number), err == nil && (s[0] != '0' || s == "0")
}

func (f fixed) List(t *node.Task, _ *fs.Query, dir uint64) (names []fs.Listed, _ error) {
	in, cpu := f.split(dir)
	for place := 1; place < len(f); place++ {
		if path.Dir(f[place].path) != in.path {
			continue
		}
		first, last := cpu, cpu
		if strings.HasSuffix(f[place].path, "#") {
			first, last = 0, t.Node.Kernels()-1
		}
		for cpu := first; cpu <= last; cpu++ {
			names = append(names, fs.Listed{Name: f.name(place, cpu), Entry: f.entry(place, cpu)})
		}
	}
	return names, nil
}

const (
	directoryMode = abi.S_IFDIR | 0o555
	fileMode      = abi.S_IFREG | 0o444
	ownerWrites   = 0o200
	linkMode      = abi.S_IFLNK | 0o777
)

func (f fixed) Attributes(file uint64) fs.Attributes {
	if found, _ := f.split(file); found.read == nil {
		return fs.Attributes{Mode: directoryMode}
	} else if writerOf(found.path) != nil {
		return fs.Attributes{Mode: fileMode | ownerWrites}
	}
	return fs.Attributes{Mode: fileMode}
}

func (f fixed) Read(t *node.Task, q *fs.Query, file uint64) ([]byte, error) {
	found, cpu := f.split(file)
	s, err := found.read(t, q, cpu)
	return []byte(s), err
}

func (f fixed) Write(t *node.Task, q *fs.Query, file uint64, text []byte) error {
	found, _ := f.split(file)
	return writerOf(found.path)(t, q, string(text))
}

func (fixed) Link(*node.Task, *fs.Query, uint64) (fs.Link, error) { return fs.Link{}, abi.EINVAL }
