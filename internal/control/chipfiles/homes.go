package chipfiles

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"rookery/internal/progress"
	"rookery/internal/storage/archive"
)

// A call on a file of another kernel takes a round trip, and a proxy makes its calls one after another. So one that roams takes the files
// of each kernel together, and goes there for them. Only speed depends on that. See journal/a-million-files.md.

const (
	// worthAMove is how many files a kernel must have for that.
	worthAMove = 32
	// smallFile is the most that a file may have to be read out of turn.
	smallFile = 256 << 10
	noHome    = -1
)

// home is the kernel that has a file. Every release puts that in the inode numbers of the files that guests have made.
func (f *file) home() int {
	const made, kernelBits = 1 << 48, 16
	if inode := cmp.Or(f.Inode, f.listed); inode >= made {
		return int(inode % (1 << kernelBits))
	}
	return noHome
}

// moveTo queues a move. A kernel with no room refuses it, and then it is right to stay.
func (p *Proxy) moveTo(kernel int) {
	cpus := make([]byte, max(128, kernel/8+1))
	cpus[kernel/8] = 1 << (kernel % 8)
	p.call(ignore, sysSchedSetaffinity, 0, len(cpus), cpus)
}

// byHome yields some files in groups, and goes to each group's kernel before. No file may be open in between.
func (p *Proxy) byHome(files []*file) iter.Seq[[]*file] {
	return func(yield func([]*file) bool) {
		if !p.roams {
			yield(files)
			return
		}
		var scattered []*file
		for rest := slices.SortedStableFunc(slices.Values(files), func(a, b *file) int { return cmp.Compare(a.home(), b.home()) }); len(rest) > 0; {
			home := rest[0].home()
			count, _ := slices.BinarySearchFunc(rest, home+1, func(f *file, home int) int { return cmp.Compare(f.home(), home) })
			group := rest[:count]
			if rest = rest[count:]; home == noHome || count < worthAMove {
				scattered = append(scattered, group...)
				continue
			}
			if p.moveTo(home); !yield(group) {
				return
			}
		}
		yield(scattered)
	}
}

// eachAtHome queues some calls for each file, in any order.
func (p *Proxy) eachAtHome(files []*file, queue func(*file)) {
	for group := range p.byHome(files) {
		for _, f := range group {
			queue(f)
			p.counter.Add(1)
		}
	}
}

// count makes the report say how many files eachAtHome has come to, if the proxy roams. A total of 0 is unknown.
func (p *Proxy) count(what string, total int) {
	if p.roams {
		p.counter = progress.CountFiles(what, total)
	}
}

// readRun is readFiles for a run. It reads the small files first, and keeps their records until it is their turn.
func (p *Proxy) readRun(files []*file, sink archive.Sink) error {
	kept := keptRecords{byPath: map[string][]proto.Message{}}
	for group := range p.byHome(slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return f.Size > smallFile })) {
		if err := p.readFiles(group, &kept); err != nil {
			return err
		}
	}
	for i, f := range files {
		if f.Size > smallFile {
			if err := p.readFiles(files[i:i+1], sink); err != nil {
				return err
			}
		}
		for _, record := range kept.byPath[f.path] {
			if err := sink.Put(record); err != nil {
				return err
			}
		}
	}
	return nil
}

// keptRecords is a Sink for entries and their data.
type keptRecords struct {
	byPath map[string][]proto.Message
	last   string
}

func (k *keptRecords) Put(record proto.Message) error {
	switch r := record.(type) {
	case *archive.Entry:
		k.last = string(r.Path)
	case *archive.Data:
		r.Bytes = bytes.Clone(r.Bytes) // they are in the proxy's buffer
	}
	k.byPath[k.last] = append(k.byPath[k.last], record)
	return nil
}
