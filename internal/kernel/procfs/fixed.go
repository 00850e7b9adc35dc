// Package procfs computes /proc and /sys: the parts that C libraries and the usual tools read.
// What is not known is left out, and not shown as zero. docs/proc.md lists both.
//
// Nothing is kept. A file's number says what it is, and its text is made when it is read, by asking the
// homes of what it describes. Only a few settings (settings.go), and a few files of a process, can be written.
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
	varying := unrepeatable("/proc/", slices.Concat(usageFiles, networkFiles, sysvTables, []fixedFile{bootID})...)
	fs.Provide(fs.Proc, processes{newFixed(slices.Concat(chipFiles, varying, networkLimits, sysvLimits, settingFiles()), nil)})
	fs.Provide(fs.Sys, newFixed(slices.Concat(cpuFiles, unrepeatable("/sys/", nodeUsageFiles...), interfaceFiles(), deviceFolders), slices.Concat(cpuLinks, interfaceLinks)))
}

// A reader makes a file's text, in steps. cpu is the number that stood for the "#" in its path.
type reader func(t *node.Task, q *fs.Query, cpu int) (string, error)

// text is a reader that asks no other kernel.
func text(f func(n *node.Node, cpu int) string) reader {
	return func(t *node.Task, _ *fs.Query, cpu int) (string, error) { return f(t.Node, cpu) + "\n", nil }
}

func constant(s string) reader { return text(func(*node.Node, int) string { return s }) }

func number(value int) reader { return constant(strconv.Itoa(value)) }

// A fixedFile is at a path in which one name may end in "#", which stands for the number of each CPU.
type fixedFile struct {
	path string
	read reader
}

// A fixedLink is a symbolic link. A "#" in its target stands for the same CPU as that in its path.
type fixedLink struct{ path, target string }

// A fixedNode is a file, a link, or else a directory.
type fixedNode struct {
	fixedFile
	target string
}

// fixed is a Provider whose names never change. It is sorted by path. A file's number is its place, with its CPU above that.
type fixed []fixedNode

const (
	cpuShift  = 12
	placeMask = 1<<cpuShift - 1
)

// newFixed adds the directories that the paths imply. A file without a reader is an empty directory.
func newFixed(files []fixedFile, links []fixedLink) (all fixed) {
	for _, file := range files {
		all = append(all, fixedNode{fixedFile: file})
	}
	for _, link := range links {
		all = append(all, fixedNode{fixedFile{path: link.path}, link.target})
	}
	implied := map[string]bool{}
	for _, leaf := range all {
		for dir := path.Dir(leaf.path); !implied[dir]; dir = path.Dir(dir) {
			implied[dir] = true
			all = append(all, fixedNode{fixedFile: fixedFile{path: dir}})
		}
	}
	slices.SortFunc(all, func(a, b fixedNode) int { return strings.Compare(a.path, b.path) })
	return slices.CompactFunc(all, func(a, b fixedNode) bool { return a.path == b.path })
}

// find returns the place of a path, or -1.
func (f fixed) find(path string) int {
	place, found := slices.BinarySearchFunc(f, path, func(n fixedNode, path string) int { return strings.Compare(n.path, path) })
	if !found {
		return -1
	}
	return place
}

func (f fixed) split(file uint64) (fixedNode, int) { return f[file&placeMask], int(file >> cpuShift) }

func (f fixed) entry(place, cpu int) fs.Entry {
	if !strings.Contains(f[place].path, "#") {
		cpu = 0
	}
	file := uint64(place | cpu<<cpuShift)
	return fs.Entry{Inode: node.Name{Serial: file}, Type: f.Attributes(file).Mode & abi.S_IFMT, Target: forCPU(f[place].target, cpu)}
}

func forCPU(pattern string, cpu int) string {
	return strings.Replace(pattern, "#", strconv.Itoa(cpu), 1)
}

func (f fixed) name(place, cpu int) string {
	return forCPU(path.Base(f[place].path), cpu)
}

func (f fixed) Lookup(t *node.Task, _ *fs.Query, dir uint64, name string) (fs.Entry, error) {
	in, cpu := f.split(dir)
	if name == ".." {
		up := f.entry(f.find(path.Dir(in.path)), cpu)
		up.Target = f.name(int(dir&placeMask), cpu)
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
	if found, _ := f.split(file); found.target != "" {
		return fs.Attributes{Mode: linkMode}
	} else if found.read == nil {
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

// Polling implements fs.Polled.
func (fixed) Polling(*node.Task, *fs.Query, uint64) (*fs.Polling, error) { return new(fs.Polling), nil }
